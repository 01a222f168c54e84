package com.lucerna.exchange.operator.sequencer;

/**
 * A time of the cluster, kept as an offset from the local monotonic clock. The leader sets it and the others copy it, so
 * it continues through leader changes and restarts for as long as one operator that has it keeps running.
 */
final class SharedClock {
    /** The time of a clock that is not set. */
    static final long NO_TIME = 0;

    private static final long NO_OFFSET = Long.MIN_VALUE;
    private static final int NO_PEER = -1;

    private long offsetMs = NO_OFFSET;

    /** The peer whose samples count: the last leader, or else the first peer that sent one. */
    private int sourceId = NO_PEER;

    boolean isSet() {
        return offsetMs != NO_OFFSET;
    }

    long getTimeMs(long monotonicMs) {
        return isSet() ? monotonicMs + offsetMs : NO_TIME;
    }

    /** From now on, only a leader's samples count. */
    void setTime(long timeMs, long monotonicMs) {
        offsetMs = timeMs - monotonicMs;
        sourceId = NO_PEER;
    }

    void clearTime() {
        offsetMs = NO_OFFSET;
    }

    /** Records that a peer's clock showed {@code timeMs} at most {@code maxAgeMs} before {@code monotonicMs}. */
    void recordPeerTime(int peerId, boolean isLeader, long timeMs, long monotonicMs, long maxAgeMs) {
        if (timeMs <= NO_TIME || (isSet() && !isLeader && peerId != sourceId)) {
            return;
        }
        // Without the decay, a faster monotonic clock would settle at the upper bound, and its timers would be early.
        long decayedOffsetMs = isSet() && isLeader ? offsetMs - 1 : offsetMs;
        offsetMs = Math.clamp(decayedOffsetMs, timeMs - monotonicMs, timeMs - monotonicMs + maxAgeMs);
        sourceId = peerId;
    }
}
