package com.lucerna.exchange.operator.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.EngineTimes;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.replication.state.ClusterState;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchClockTest {
    private static final long START_TIME_MS = 1_800_000_000_000L;
    private static final long NS_PER_MS = 1_000_000;

    private long elapsedNs;

    @ParameterizedTest
    @ValueSource(longs = {0, 100_000, 500_000, 900_000})
    void steadyTimeAndLogTimeMeasureEqualDurationsAtAnyPhaseOfTheWallClock(long phaseNs) {
        var executedTimes = new EngineTimes();
        var clock = new BatchClock(
                new LogClock(0, 1, () -> START_TIME_MS + (elapsedNs + phaseNs) / NS_PER_MS, () -> elapsedNs),
                executedTimes,
                () -> false);
        ClusterState state = ClusterState.createGenesis(1, RulesVersion.V5);
        var random = new SplittableRandom(1);
        Set<Long> offsetsMs = new HashSet<>();

        for (int batchIndex = 0; batchIndex < 1_000; batchIndex++) {
            elapsedNs += random.nextLong(2 * NS_PER_MS);
            long steadyMs = clock.readDisconnectTimeMs(state);
            clock.recordAppend();
            assertThat(steadyMs).isGreaterThanOrEqualTo(executedTimes.steadyMs);
            executedTimes.steadyMs = steadyMs;
            executedTimes.latestMs = clock.getTimeMs();
            if (batchIndex >= 100) {
                offsetsMs.add(steadyMs - clock.getTimeMs());
            }
        }

        assertThat(offsetsMs).hasSize(1);
    }
}
