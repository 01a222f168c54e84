package com.lucerna.exchange.operator.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogClockTest {
    private static final long TRUE_TIME_MS = 1_800_000_000_000L;

    private long ownErrorMs;
    private long elapsedMs;
    private LogClock clock = startClock();

    private LogClock startClock() {
        return new LogClock(0, 3, () -> TRUE_TIME_MS + elapsedMs + ownErrorMs, () -> elapsedMs * 1_000_000);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            small error is kept   |       40 |        0 |       0 |  40
            own clock ahead       |  3600000 |        0 |       5 |   5
            own clock behind      | -3600000 |        0 |       5 |   0
            one peer ahead        |        0 |  3600000 |       0 |   0
            two clocks, own ahead |  3600000 |        0 |         |   0
            two clocks, own behind| -3600000 |        0 |         |   0
            two clocks, peer ahead|        0 |  3600000 |         |   0
            two clocks, peer behind|       0 | -3600000 |         |   0
            """)
    void oneWrongClockDoesNotMoveLogTime(
            String scenario, long ownError, long firstPeerError, @Nullable Long secondPeerError, long expectedError) {
        ownErrorMs = ownError;
        clock = startClock();
        clock.recordPeerTime(1, TRUE_TIME_MS + firstPeerError);
        if (secondPeerError != null) {
            clock.recordPeerTime(2, TRUE_TIME_MS + secondPeerError);
        }
        assertThat(clock.getLogTimeMs(TRUE_TIME_MS - 10)).isEqualTo(TRUE_TIME_MS + expectedError);
    }

    @Test
    void ignoresAJumpOfTheOwnClockBetweenSamples() {
        clock.recordPeerTime(1, TRUE_TIME_MS);
        clock.recordPeerTime(2, TRUE_TIME_MS);
        elapsedMs = 30;
        ownErrorMs = 86_400_000;
        assertThat(clock.getLogTimeMs(TRUE_TIME_MS)).isEqualTo(TRUE_TIME_MS + 30);
    }

    @Test
    void losesOnePercentAndReportsTheOffsetWhileTheLogIsAheadOfTheClocks() {
        assertThat(clock.getLogTimeMs(TRUE_TIME_MS + 5_000)).isEqualTo(TRUE_TIME_MS + 5_000);
        elapsedMs = 2_000;
        assertThat(clock.getLogTimeMs(TRUE_TIME_MS + 5_000)).isEqualTo(TRUE_TIME_MS + 6_980);
        assertThat(clock.getClockOffsetMs()).isEqualTo(-4_980);
        elapsedMs = 600_000;
        assertThat(clock.getLogTimeMs(TRUE_TIME_MS + 6_980)).isEqualTo(TRUE_TIME_MS + 600_000);
        assertThat(clock.getClockOffsetMs()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"86400000", "-86400000", "3000"})
    void returnsToTheTrueTimeAfterAShortStepOfEveryClock(long stepMs) {
        ownErrorMs = stepMs;
        assertThat(exchangeTimes(TRUE_TIME_MS)).isEqualTo(TRUE_TIME_MS);
        elapsedMs = 2_000;
        assertThat(exchangeTimes(TRUE_TIME_MS)).isBetween(TRUE_TIME_MS + 1_980, TRUE_TIME_MS + 2_000);
        assertThat(clock.getClockOffsetMs()).isBetween(stepMs, stepMs + 20);
        ownErrorMs = 0;
        assertThat(exchangeTimes(TRUE_TIME_MS + 1_980)).isEqualTo(TRUE_TIME_MS + 2_000);
        assertThat(clock.getClockOffsetMs()).isZero();
    }

    @Test
    void followsAForwardStepOnceItHasLasted() {
        ownErrorMs = 60_000;
        exchangeTimes(TRUE_TIME_MS);
        elapsedMs = ownErrorMs - 1;
        assertThat(exchangeTimes(TRUE_TIME_MS)).isEqualTo(TRUE_TIME_MS + elapsedMs);
        elapsedMs++;
        assertThat(exchangeTimes(TRUE_TIME_MS)).isEqualTo(TRUE_TIME_MS + elapsedMs + 60_000);
    }

    /** Gives both peers this operator's clock, and returns the log time. */
    private long exchangeTimes(long previousTimeMs) {
        clock.recordPeerTime(1, clock.getWallTimeMs());
        clock.recordPeerTime(2, clock.getWallTimeMs());
        return clock.getLogTimeMs(previousTimeMs);
    }
}
