package com.lucerna.exchange.registry.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeaderPreferenceTest {
    private final LeaderPreference preference = new LeaderPreference(1, 0);

    private List<Integer> listPreferredIds(long timeMs, int... priorities) {
        long nowNs = TimeUnit.MILLISECONDS.toNanos(timeMs);
        preference.samplePriorities(id -> priorities[id], nowNs);
        return IntStream.range(0, priorities.length)
                .filter(id -> preference.isPreferred(id, nowNs))
                .boxed()
                .toList();
    }

    @Test
    void ignoresContactsOfALostSiteThatExpireAtDifferentTimes() {
        assertThat(listPreferredIds(10_000, TermProbes.UNELECTABLE, 5, 5)).isEmpty();
        assertThat(listPreferredIds(10_001, TermProbes.UNELECTABLE, 3, 5)).isEmpty();
        assertThat(listPreferredIds(11_250, TermProbes.UNELECTABLE, 3, 4)).isEmpty();
        assertThat(listPreferredIds(13_000, TermProbes.UNELECTABLE, 3, 3)).isEmpty();
    }

    @Test
    void prefersALastingAdvantageAndTheFirstReplicaInATie() {
        assertThat(listPreferredIds(10_000, 2, 3, 3)).isEmpty();
        assertThat(listPreferredIds(10_001, 3, 3, 4)).isEmpty();
        assertThat(listPreferredIds(12_001, 3, 3, 4)).containsExactly(0, 2);
    }
}
