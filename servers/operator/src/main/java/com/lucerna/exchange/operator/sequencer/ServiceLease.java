package com.lucerna.exchange.operator.sequencer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The leader's proof that clients can send requests. Without a live lease there is an outage, whatever its cause.
 *
 * <p>A renewal takes the path of a request: a serving shard is heard, a majority verifies an entry that was appended
 * afterwards, and a serving shard is heard again. So two overlapping faults cannot renew the lease between them. Any entry
 * counts, and an idle leader appends one more often than the lease expires.
 */
final class ServiceLease {
    private static final long DURATION_NS = Sequencer.MAX_STALL_NS;

    /** Covers the previous leader's lease and an election. A longer silence may be a fault of this operator's links alone. */
    private static final long MAX_INHERITED_OUTAGE_NS = SECONDS.toNanos(2);

    private long renewalTimeNs;
    private long lastHeardNs;
    private boolean isLive;
    private boolean isRenewing;
    private long renewalStartNs;

    ServiceLease(long nowNs) {
        renewalTimeNs = nowNs;
        lastHeardNs = nowNs;
    }

    /** Call it while this operator does not lead. The shards' silence counts, because a leader can end before it logs an outage. */
    void revokeLease(boolean isHeard, long nowNs) {
        isLive = false;
        renewalTimeNs = isHeard ? nowNs : nowNs - Math.min(nowNs - renewalTimeNs, MAX_INHERITED_OUTAGE_NS);
    }

    /**
     * Applies one periodic check. Returns whether a batch is due, to renew an expired lease or to log the end of an outage.
     *
     * @param isAdmitting whether this operator has led, run and admitted requests since the previous check
     * @param isHeard whether a shard that can serve clients has sent a frame since then
     * @param verifiedAgeNs how long ago the last verified entry was appended
     */
    boolean advanceTime(boolean isAdmitting, boolean isHeard, long verifiedAgeNs, long nowNs) {
        isLive &= nowNs - renewalTimeNs <= DURATION_NS;
        isRenewing &= isAdmitting && nowNs - lastHeardNs <= DURATION_NS;
        if (!isAdmitting || !isHeard) {
            return false;
        }
        lastHeardNs = nowNs;
        if (isRenewing && verifiedAgeNs > nowNs - renewalStartNs) {
            return false;
        }
        boolean isBatchDue = !isLive;
        if (isRenewing) {
            isLive = true;
            renewalTimeNs = nowNs;
        }
        isRenewing = true;
        renewalStartNs = nowNs;
        return isBatchDue;
    }

    /** Returns 0 while the lease is live, and otherwise the time since clients were last served, at least 1. */
    long getOutageMs(long nowNs) {
        return isLive ? 0 : Math.max(1, NANOSECONDS.toMillis(nowNs - renewalTimeNs));
    }
}
