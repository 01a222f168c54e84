package com.lucerna.exchange.operator.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardLeaseTest {
    private final ShardLease lease = new ShardLease(5_000);
    private long lastCheckMs;

    @BeforeEach
    void closeAnsweringLink() {
        lease.recordProbeReply(0, /* isDiskStalled= */ false);
        lease.recordOrderLinkClose();
    }

    private long pollAt(long timeMs, boolean wasServing) {
        long elapsedMs = wasServing ? timeMs - lastCheckMs : 0;
        lastCheckMs = timeMs;
        lease.advanceTime(/* isHeard= */ false, MILLISECONDS.toNanos(elapsedMs), MILLISECONDS.toNanos(timeMs));
        return lease.pollExpiry() ? lease.getTimeSinceExitMs() : 0;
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
        lease.recordOrderLinkOpen();
        assertThat(pollAt(5_000, true)).isZero();
    }

    /** A running shard resets its order link if a login is unanswered and that link has been silent for 300 ms. */
    @ParameterizedTest
    @CsvSource({"false, 0", "true, 800"})
    void reportsAnExitAfterABriefSilenceOnlyIfTheControlLinkClosesToo(boolean isControlLinkClosed, long expectedMs) {
        pollAt(300, true);
        lease.setControlLinkClosed(isControlLinkClosed);
        assertThat(pollAt(1_100, true)).isEqualTo(expectedMs);
    }

    @Test
    void reportsNoExitOfAShardThatClosedASilentLink() {
        lease.setControlLinkClosed(true);
        pollAt(3_000, true);
        assertThat(pollAt(5_000, true)).isZero();
    }

    @Test
    void newLeaderGivesAnExitedShardTheWholeReconnectTimeout() {
        pollAt(50, true);
        assertThat(pollAt(800, true)).isEqualTo(750);
        lease.postponeExpiry();
        assertThat(pollAt(1_549, true)).isZero();
        assertThat(pollAt(1_550, true)).isEqualTo(750);
    }
}
