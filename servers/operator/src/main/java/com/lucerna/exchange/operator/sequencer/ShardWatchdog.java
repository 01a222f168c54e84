package com.lucerna.exchange.operator.sequencer;

import java.util.concurrent.TimeUnit;

/**
 * Finds the gateway shards that are lost, and the times in which no client can send a request. Shards answer every operator, so a
 * follower measures their silence too, and a change of leader does not restart it.
 */
final class ShardWatchdog {
    /** A new leader that alone cannot reach a shard hands over within this time. */
    private static final long MIN_TENURE_NS = TimeUnit.SECONDS.toNanos(2);

    /** The frames that an operator reads this soon after a pause may be from before it. */
    private static final long BACKLOG_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Shard[] shards;
    private final long timeoutNs;
    private long lastCheckNs;
    private long lastHeardNs;
    private long tenureStartNs;
    private long lastAdmittingNs;
    private long backlogEndNs;
    private boolean hasProgressed;
    private boolean isInOutage;

    ShardWatchdog(Shard[] shards, long timeoutMs, long nowNs) {
        this.shards = shards;
        timeoutNs = TimeUnit.MILLISECONDS.toNanos(timeoutMs);
        lastCheckNs = nowNs;
        lastHeardNs = nowNs;
        tenureStartNs = nowNs;
        lastAdmittingNs = nowNs;
        backlogEndNs = nowNs;
    }

    /** Must begin each periodic check. {@code stallNs} is for how long no outstanding entry has been verified. */
    void recordProgress(long stallNs, long nowNs) {
        hasProgressed = stallNs <= nowNs - lastCheckNs;
    }

    /**
     * Records which shards have sent a frame since the last check.
     *
     * @param areAllHeard whether every shard is excused for the time since the last check, which does not end an outage
     * @param hasLeader false if this operator may itself be cut off, so that a shard's silence says nothing about it
     */
    void recordFrames(boolean areAllHeard, boolean hasLeader, long nowNs) {
        if (areAllHeard) {
            backlogEndNs = nowNs + BACKLOG_NS;
        }
        for (Shard shard : shards) {
            if (shard.isHeard && nowNs - backlogEndNs >= 0) {
                lastHeardNs = nowNs;
            }
            if (shard.isHeard || areAllHeard) {
                shard.isHeard = false;
                shard.isLossLogged = false;
                shard.silenceNs = 0;
            } else if (hasLeader) {
                shard.silenceNs += nowNs - lastCheckNs;
            }
        }
        lastCheckNs = nowNs;
    }

    /** Records whether this operator has accepted inputs since the last check, and whether it lets gateways admit any. */
    void recordService(boolean isLeading, boolean isAdmitting, long nowNs) {
        if (isAdmitting) {
            lastAdmittingNs = nowNs;
        }
        if (!isLeading) {
            tenureStartNs = nowNs;
            for (Shard shard : shards) {
                // The entry with an earlier loss may have been dropped.
                shard.isLossLogged = false;
            }
        }
    }

    boolean isLossDue(Shard shard, long nowNs) {
        return !shard.isLossLogged && shard.silenceNs > timeoutNs && nowNs - tenureStartNs > MIN_TENURE_NS;
    }

    /** Ends a check. Returns 0 if a client can send a request, and otherwise for how long of this leader's tenure none could, at least 1. */
    long updateOutageMs(long nowNs) {
        long silenceNs = nowNs - lastHeardNs;
        // A stall lasts this long before it ends the admission.
        long refusalNs = nowNs == lastAdmittingNs ? 0 : nowNs - lastAdmittingNs + Sequencer.MAX_STALL_NS;
        long outageNs = Math.max(silenceNs, refusalNs);
        // A stall that has begun meanwhile does not show yet, so only progress ends an outage.
        isInOutage = outageNs > Sequencer.MAX_STALL_NS || (isInOutage && !hasProgressed);
        return isInOutage ? Math.max(1, TimeUnit.NANOSECONDS.toMillis(Math.min(outageNs, nowNs - tenureStartNs))) : 0;
    }
}
