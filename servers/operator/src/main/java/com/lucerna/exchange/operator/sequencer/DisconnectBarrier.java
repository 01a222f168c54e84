package com.lucerna.exchange.operator.sequencer;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * After an outage, holds the leader's next entry until the gateway shards have sent the disconnects that waited in them.
 * Those are logged first, so no other shard's input meets the orders of a session whose grace period has ended.
 */
final class DisconnectBarrier {
    /** The engine does not count this much of a disconnect's delay, so after a shorter gap in the log none is overdue. */
    private static final long MAX_LOG_GAP_MS = 1_000;

    /** A running shard reconnects within 250 ms and a handshake. */
    private static final long TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(400);

    /** If the leader still appends nothing for this long, it asks again. */
    private static final long MAX_ANSWER_AGE_MS = 500;

    private enum Phase {
        IDLE,
        REQUESTED,
        HOLDING,
        PASSED,
        OPEN
    }

    private final Set<Integer> awaitedShardIds = new HashSet<>();
    private Phase phase = Phase.IDLE;
    private long requestId;
    private long deadlineNs;
    private long openTimeMs;

    /** Returns whether an entry at {@code timeMs} may be appended now, {@code logGapMs} after the previous one. */
    boolean tryPass(long logGapMs, long timeMs) {
        if (logGapMs <= MAX_LOG_GAP_MS) {
            phase = Phase.IDLE;
            return true;
        }
        if (phase == Phase.PASSED) {
            phase = Phase.OPEN;
            openTimeMs = timeMs;
        } else if (phase == Phase.IDLE || (phase == Phase.OPEN && timeMs - openTimeMs > MAX_ANSWER_AGE_MS)) {
            phase = Phase.REQUESTED;
        }
        return phase == Phase.OPEN;
    }

    /** Returns whether a request has begun, which the caller must then send to every shard. */
    boolean pollRequest(Shard[] shards, long nowNs) {
        boolean isNew = phase == Phase.REQUESTED;
        if (isNew) {
            phase = Phase.HOLDING;
            requestId++;
            deadlineNs = nowNs + TIMEOUT_NS;
            awaitedShardIds.clear();
            for (Shard shard : shards) {
                if (!shard.lease.isExpired()) {
                    awaitedShardIds.add(shard.id);
                }
            }
        }
        if (phase == Phase.HOLDING && (awaitedShardIds.isEmpty() || nowNs - deadlineNs >= 0)) {
            phase = Phase.PASSED;
        }
        return isNew;
    }

    /** Returns the id of the request that shards must answer, or 0. */
    long getRequestId() {
        return phase == Phase.HOLDING ? requestId : 0;
    }

    /** Returns whether a frame of this shard's answer is still awaited. */
    boolean recordAnswer(int shardId, long answeredRequestId, boolean isLastFrame) {
        return phase == Phase.HOLDING
                && answeredRequestId == requestId
                && (isLastFrame ? awaitedShardIds.remove(shardId) : awaitedShardIds.contains(shardId));
    }

    void reset() {
        phase = Phase.IDLE;
    }
}
