package com.lucerna.exchange.operator.handoff;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SourceClockTest {
    private static final long START_MS = 1_800_000_000_000L;

    private final SourceClock clock = new SourceClock();

    @Test
    void detectsADifferenceOfOverOneSecondInBothDirections() {
        assertThat(clock.differsFrom(START_MS, 0)).isFalse();
        clock.recordTime(START_MS, 0);

        assertThat(clock.differsFrom(START_MS + 1_100, 100)).isFalse();
        assertThat(clock.differsFrom(START_MS + 1_101, 100)).isTrue();
        assertThat(clock.differsFrom(START_MS - 901, 100)).isTrue();
    }

    @Test
    void delayedSamplesAndALogTimeThatStandsStillAreNoDifference() {
        clock.recordTime(START_MS, 0);
        for (long monotonicMs = 4_000; monotonicMs < 60_000; monotonicMs += 100) {
            clock.recordTime(START_MS + 1, monotonicMs);
            assertThat(clock.differsFrom(START_MS + monotonicMs, monotonicMs)).isFalse();
        }
    }

    @Test
    void followsACorrectionOfTheSourceWithinTenSeconds() {
        clock.recordTime(START_MS + 3_600_000, 0);
        for (long monotonicMs = 100; monotonicMs <= 10_000; monotonicMs += 100) {
            clock.recordTime(START_MS + monotonicMs, monotonicMs);
        }
        assertThat(clock.differsFrom(START_MS + 10_000, 10_000)).isFalse();
    }
}
