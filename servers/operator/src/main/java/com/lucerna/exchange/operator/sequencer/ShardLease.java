package com.lucerna.exchange.operator.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * A gateway shard's lease on its sessions. Each frame renews it, and the exit of the shard's process shortens it. It runs
 * only while the log advances, and expires only on the leader. Followers hear the shard too, so it survives an election.
 */
final class ShardLease {
    /** The default grace period. A running shard reconnects within 250 ms and a handshake. */
    private static final long RECONNECT_TIMEOUT_NS = MILLISECONDS.toNanos(750);

    /** A new leader that alone cannot reach a shard transfers leadership within this time. */
    private static final long MIN_INHERITED_NS = SECONDS.toNanos(2);

    /** A running shard closes its order link alone only after it has received nothing for this long. */
    private static final long ORDER_LINK_TIMEOUT_NS = MILLISECONDS.toNanos(300);

    /** It closes both links after 3 s of silence. A killed process frees its memory before it closes its sockets. */
    private static final long MAX_EXIT_DURATION_NS = MILLISECONDS.toNanos(1_500);

    private static final long NOT_CLOSED = Long.MAX_VALUE;

    private final long durationNs;
    private boolean isExpired;

    private boolean isAnswering;
    private long answeredProbeNs;
    private boolean isOrderLinkClosed;
    private boolean isControlLinkClosed;
    private long probeAgeAtCloseNs = NOT_CLOSED;

    // The lease time since the last frame, and since the close of an answering order link.
    private long sinceRenewalNs;
    private long sinceCloseNs;

    /** The lease time since the shard could last pass on a disconnect, on either link. */
    private long sinceReportNs;

    ShardLease(long durationMs) {
        durationNs = MILLISECONDS.toNanos(durationMs);
    }

    void recordOrderLinkOpen() {
        isAnswering = false;
        isOrderLinkClosed = false;
        isControlLinkClosed = false;
        probeAgeAtCloseNs = NOT_CLOSED;
    }

    void recordOrderLinkClose() {
        isOrderLinkClosed = true;
    }

    void setControlLinkClosed(boolean isClosed) {
        isControlLinkClosed = isClosed;
    }

    /**
     * Records the evidence that a later close is an exit.
     *
     * @param probeId the time at which the probe was sent, so that a pause of this operator makes no reply look recent
     * @param isDiskStalled whether the shard may close its links because of its disk
     */
    void recordProbeReply(long probeId, boolean isDiskStalled) {
        isAnswering = !isDiskStalled;
        answeredProbeNs = probeId;
    }

    /** Records that the shard passes on its clients' disconnects without an order link. That does not renew the lease. */
    void recordDisconnectReport() {
        sinceReportNs = 0;
    }

    /** Applies one periodic check. The log has advanced for {@code elapsedNs} since the previous one. */
    void advanceTime(boolean isHeard, long elapsedNs, long nowNs) {
        sinceRenewalNs = isHeard ? 0 : sinceRenewalNs + elapsedNs;
        isExpired &= !isHeard;
        sinceReportNs = isHeard ? 0 : sinceReportNs + elapsedNs;
        sinceCloseNs += elapsedNs;
        if (isOrderLinkClosed && isAnswering) {
            isAnswering = false;
            probeAgeAtCloseNs = nowNs - answeredProbeNs;
            sinceCloseNs = 0;
        }
    }

    private boolean hasExited() {
        return probeAgeAtCloseNs < (isControlLinkClosed ? MAX_EXIT_DURATION_NS : ORDER_LINK_TIMEOUT_NS);
    }

    /** Replaces {@link #pollExpiry} while this operator does not lead. The entry with an earlier expiry may be lost. */
    void postponeExpiry() {
        isExpired = false;
        sinceRenewalNs = Math.min(sinceRenewalNs, durationNs - MIN_INHERITED_NS);
        sinceCloseNs = 0;
        sinceReportNs = Math.min(sinceReportNs, sinceRenewalNs);
    }

    /** Returns true once for each expiry, which the caller must log. */
    boolean pollExpiry() {
        boolean isDue =
                !isExpired && (sinceRenewalNs >= durationNs || (hasExited() && sinceCloseNs >= RECONNECT_TIMEOUT_NS));
        isExpired |= isDue;
        return isDue;
    }

    boolean isExpired() {
        return isExpired;
    }

    /** Returns the lease time since the last frame if the shard has been unable to report a disconnect for 750 ms, and otherwise 0. */
    long getSilenceMs() {
        return sinceReportNs >= RECONNECT_TIMEOUT_NS ? NANOSECONDS.toMillis(sinceReportNs) : 0;
    }

    /** Returns the lease time since the shard's exit closed its clients' connections, or 0 if it is only silent. */
    long getTimeSinceExitMs() {
        return hasExited() ? NANOSECONDS.toMillis(sinceCloseNs) : 0;
    }
}
