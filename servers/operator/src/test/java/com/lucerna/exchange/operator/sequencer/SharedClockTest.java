package com.lucerna.exchange.operator.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedClockTest {
    private static final long START_TIME_MS = 1_000_000;

    private final SharedClock clock = new SharedClock();

    @ParameterizedTest
    @ValueSource(longs = {990, 1_000, 1_010})
    void followerWithADriftingMonotonicClockIsNeverAheadOfTheLeader(long speedPermille) {
        for (long elapsedMs = 0; elapsedMs < 60_000; elapsedMs += 50) {
            long monotonicMs = elapsedMs * speedPermille / 1_000;
            clock.recordPeerTime(1, /* isLeader= */ true, START_TIME_MS + elapsedMs, monotonicMs, 51);

            assertThat(clock.getTimeMs(monotonicMs)).isEqualTo(START_TIME_MS + elapsedMs);
        }
    }

    @Test
    void sampleThatWaitedDuringAPauseDoesNotSetTheTimeBack() {
        clock.recordPeerTime(1, /* isLeader= */ true, START_TIME_MS, 0, 0);
        clock.recordPeerTime(1, /* isLeader= */ true, START_TIME_MS + 50, 6_000, 6_000);

        assertThat(clock.getTimeMs(6_000) - START_TIME_MS).isBetween(5_999L, 6_000L);
    }

    @Test
    void onlyALeaderReplacesTheFirstPeer() {
        clock.recordPeerTime(1, /* isLeader= */ false, START_TIME_MS, 0, 0);
        clock.recordPeerTime(2, /* isLeader= */ false, START_TIME_MS + 9_000, 0, 0);
        clock.recordPeerTime(2, /* isLeader= */ true, SharedClock.NO_TIME, 0, 0);
        assertThat(clock.getTimeMs(0)).isEqualTo(START_TIME_MS);

        clock.recordPeerTime(2, /* isLeader= */ true, START_TIME_MS - 9_000, 0, 0);
        assertThat(clock.getTimeMs(0)).isEqualTo(START_TIME_MS - 9_000);
    }
}
