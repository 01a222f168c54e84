package com.lucerna.exchange.operator.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The clocks of three operators exchange their statuses in simulated time, while operators restart. */
class LogClockRestartTest {
    private static final int OPERATOR_COUNT = 3;
    private static final long START_TIME_MS = 1_800_000_000_000L;
    private static final long STATUS_INTERVAL_MS = 50;

    private final Map<Integer, LogClock> clocks = new TreeMap<>();
    private long[] errorsMs = new long[OPERATOR_COUNT];
    private long elapsedMs;

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            all are set ahead, one was slow     | -3600000 |  3600000 |  3600020 |  3600020
            all are set ahead, one was fast     |  1800000 |  3600000 |  3600020 |  3600020
            all are set back, one was slow      | -1800000 | -3600000 | -3600020 | -3600020
            all step by more than the error     |  3600000 | 36000000 | 39600000 | 36000000
            all step by less than the error     |  7200000 |  3600000 | 10800000 |  3600000
            two step beyond a fast clock        |  3600000 | 36000000 |  3600000 | 36000000
            one is corrected, another goes fast | -3600000 |        0 |       20 |     2000
            """)
    void restartDuringAStepMovesNoOperatorsMedian(
            String scenario, long initialErrorMs, long firstErrorMs, long secondErrorMs, long thirdErrorMs) {
        startClusterWithOneWrongClock(initialErrorMs);
        errorsMs = new long[] {firstErrorMs, secondErrorMs, thirdErrorMs};
        exchangeStatuses(2_000);

        for (int restartedId : new int[] {2, 0, 1}) {
            startOperator(restartedId);
            for (int round = 0; round < 10; round++) {
                exchangeStatuses(STATUS_INTERVAL_MS);
                clocks.forEach((id, clock) -> assertThat(clock.getClusterTimeMs() - getTrueTimeMs())
                        .as("the median's error at operatorId=%d after restartedId=%d", id, restartedId)
                        .isBetween(0L, 20L));
            }
        }
    }

    @ParameterizedTest(name = "initialErrorMs={0}")
    @ValueSource(longs = {300_000, -300_000})
    void correctedClockOfARestartedPeerCountsAlthoughNoMajorityAgrees(long initialErrorMs) {
        LogClock leader = startOperator(0);
        startOperator(1);
        exchangeStatuses(1_000);
        errorsMs[1] = initialErrorMs;
        exchangeStatuses(7_000);
        errorsMs[1] = 700;
        LogClock restarted = startOperator(1);
        exchangeStatuses(STATUS_INTERVAL_MS);

        assertThat(restarted.getClusterTimeMs()).isEqualTo(getTrueTimeMs());
        assertThat(leader.advanceLogTimeMs(getTrueTimeMs() - 3_000)).isEqualTo(getTrueTimeMs());
        assertThat(leader.getLatestOffsetMs()).isZero();
        assertThat(leader.getClusterTimeMs()).isEqualTo(getTrueTimeMs());
    }

    @Test
    void slowRestartWithAClockBeyondAFastOneMovesNoMedian() {
        startClusterWithOneWrongClock(500_000);
        clocks.remove(2);
        exchangeStatuses(3_000);
        errorsMs[2] = 36_000_000;
        startOperator(2);
        exchangeStatuses(500);

        assertThat(clocks.get(0).getClusterTimeMs() - getTrueTimeMs())
                .as("the median's error")
                .isBetween(0L, 20L);
    }

    private void startClusterWithOneWrongClock(long errorMs) {
        for (int id = 0; id < OPERATOR_COUNT; id++) {
            startOperator(id);
        }
        exchangeStatuses(1_000);
        errorsMs[1] = errorMs;
        exchangeStatuses(80_000);
    }

    private LogClock startOperator(int id) {
        var clock = new LogClock(id, OPERATOR_COUNT, () -> getTrueTimeMs() + errorsMs[id], () -> elapsedMs * 1_000_000);
        clocks.put(id, clock);
        sendStatus(id, clock);
        return clock;
    }

    private void exchangeStatuses(long durationMs) {
        for (long endMs = elapsedMs + durationMs; elapsedMs < endMs; elapsedMs += STATUS_INTERVAL_MS) {
            clocks.forEach(this::sendStatus);
        }
    }

    private void sendStatus(int senderId, LogClock sender) {
        clocks.forEach((receiverId, receiver) -> {
            if (receiverId != senderId) {
                receiver.recordPeerSample(senderId, /* isLeader= */ false, sender.readSample(), 0);
            }
        });
    }

    private long getTrueTimeMs() {
        return START_TIME_MS + elapsedMs;
    }
}
