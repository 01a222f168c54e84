package com.lucerna.exchange.operator.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardExitDetectorTest {
    private final ShardExitDetector detector = new ShardExitDetector();

    @BeforeEach
    void closeAnsweringLink() {
        detector.recordProbeReply(0);
        detector.recordClose();
    }

    private long pollAt(long timeMs, boolean wasServing) {
        return detector.pollDownTimeMs(wasServing, MILLISECONDS.toNanos(timeMs));
    }

    @Test
    void reportsAnExitOnceAndCountsOnlyTheTimeInWhichClientsCouldLogIn() {
        assertThat(pollAt(50, true)).isZero();
        assertThat(pollAt(2_000, false)).isZero();
        assertThat(pollAt(2_749, true)).isZero();
        assertThat(pollAt(2_800, true)).isEqualTo(800);
        assertThat(pollAt(2_850, true)).isZero();
    }

    @Test
    void reportsNoExitOfAShardThatReconnects() {
        pollAt(50, true);
        detector.recordOpen();
        assertThat(pollAt(5_000, true)).isZero();
    }

    @Test
    void reportsNoExitOfAShardThatClosedASilentLink() {
        pollAt(3_000, true);
        assertThat(pollAt(5_000, true)).isZero();
    }
}
