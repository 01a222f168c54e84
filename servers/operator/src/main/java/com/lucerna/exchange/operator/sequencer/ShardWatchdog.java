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
    private long lastVerifiedAppendNs;
    private boolean isLeader = true;
    private Service service = Service.AVAILABLE;
    private long recoveryStartNs;
    private boolean needsBatch;

    private enum Service {
        AVAILABLE,
        UNAVAILABLE,
        /** No fault shows, but one takes 700 ms to show. */
        RECOVERING
    }

    ShardWatchdog(Shard[] shards, long timeoutMs, long nowNs) {
        this.shards = shards;
        timeoutNs = TimeUnit.MILLISECONDS.toNanos(timeoutMs);
        lastCheckNs = nowNs;
        lastHeardNs = nowNs;
        tenureStartNs = nowNs;
        lastAdmittingNs = nowNs;
        backlogEndNs = nowNs;
    }

    /** Must begin each periodic check. {@code verifiedAgeNs} is how long ago the last verified entry was appended. */
    void recordProgress(long verifiedAgeNs, long nowNs) {
        lastVerifiedAppendNs = nowNs - verifiedAgeNs;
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
            // A shard that receives nothing still sends hellos, but serves no client.
            if (shard.isHeard
                    && !shard.isDiskUnproven
                    && nowNs - backlogEndNs >= 0
                    && (shard.reach == null || shard.reach.isReceiving(nowNs))) {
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
        isLeader = isLeading;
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
        Service previousService = service;
        if (outageNs > Sequencer.MAX_STALL_NS || !isLeader) {
            service = Service.UNAVAILABLE;
        } else if (service == Service.UNAVAILABLE) {
            service = Service.RECOVERING;
            recoveryStartNs = nowNs;
        } else if (lastHeardNs == nowNs && lastVerifiedAppendNs - recoveryStartNs >= 0) {
            // A shard and a majority have both responded since the recovery began, so no second fault overlaps the
            // first.
            service = Service.AVAILABLE;
        }
        needsBatch = service != previousService && service != Service.UNAVAILABLE;
        return service == Service.AVAILABLE
                ? 0
                : Math.max(1, TimeUnit.NANOSECONDS.toMillis(Math.min(outageNs, nowNs - tenureStartNs)));
    }

    /** Returns whether the last check needs a batch, to test the majority or to log the end of an outage. */
    boolean needsBatch() {
        return needsBatch;
    }
}
