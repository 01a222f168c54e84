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
    private final LogClock clock =
            new LogClock(0, 3, () -> TRUE_TIME_MS + elapsedMs + ownErrorMs, () -> elapsedMs * 1_000_000);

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
    void advancesAtHalfSpeedWhileTheLogIsAheadOfTheClocks() {
        assertThat(clock.getLogTimeMs(TRUE_TIME_MS + 100)).isEqualTo(TRUE_TIME_MS + 100);
        elapsedMs = 80;
        assertThat(clock.getLogTimeMs(TRUE_TIME_MS + 100)).isEqualTo(TRUE_TIME_MS + 140);
        elapsedMs = 300;
        assertThat(clock.getLogTimeMs(TRUE_TIME_MS + 140)).isEqualTo(TRUE_TIME_MS + 300);
    }
}
