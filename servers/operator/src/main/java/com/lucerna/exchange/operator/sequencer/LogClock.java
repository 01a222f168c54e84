package com.lucerna.exchange.operator.sequencer;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochClock;
import org.agrona.concurrent.NanoClock;

/**
 * The time that a leader assigns to entries: its own wall clock while that is near the median of the cluster's clocks,
 * and otherwise the median. Each clock is kept as an offset from the local monotonic clock, so a sample stays usable.
 */
public final class LogClock {
    static final long TOLERANCE_MS = 250;
    private static final long UNKNOWN = Long.MAX_VALUE;

    private final int operatorId;
    private final EpochClock wallClock;
    private final NanoClock monotonicClock;
    private final long[] offsetsMs;
    private final long[] sortedOffsetsMs;
    private long lowerMedianMs;
    private long upperMedianMs;
    private long slewStartTimeMs;
    private long slewStartMonotonicMs;

    public LogClock(int operatorId, int operatorCount, EpochClock wallClock, NanoClock monotonicClock) {
        this.operatorId = operatorId;
        this.wallClock = wallClock;
        this.monotonicClock = monotonicClock;
        offsetsMs = new long[operatorCount];
        sortedOffsetsMs = new long[operatorCount];
        slewStartMonotonicMs = getMonotonicMs();
        Arrays.fill(offsetsMs, UNKNOWN);
        recordPeerTime(operatorId, wallClock.time());
    }

    public long getWallTimeMs() {
        return wallClock.time();
    }

    /** Records the wall clock that a peer has just sent. */
    public void recordPeerTime(int peerId, long peerTimeMs) {
        long monotonicMs = getMonotonicMs();
        offsetsMs[peerId] = peerTimeMs - monotonicMs;
        offsetsMs[operatorId] = wallClock.time() - monotonicMs;
        System.arraycopy(offsetsMs, 0, sortedOffsetsMs, 0, offsetsMs.length);
        Arrays.sort(sortedOffsetsMs);
        int knownCount = sortedOffsetsMs.length;
        while (knownCount > 1 && sortedOffsetsMs[knownCount - 1] == UNKNOWN) {
            knownCount--;
        }
        lowerMedianMs = sortedOffsetsMs[(knownCount - 1) / 2];
        upperMedianMs = sortedOffsetsMs[knownCount / 2];
    }

    /** Returns the log time for an entry that follows one at {@code previousTimeMs}. */
    public long getLogTimeMs(long previousTimeMs) {
        long monotonicMs = getMonotonicMs();
        // Of two middle clocks the earlier is the safe one, because log time cannot go back, unless the log refutes it.
        long referenceMs = monotonicMs + lowerMedianMs;
        if (referenceMs < previousTimeMs - 4 * TOLERANCE_MS
                && monotonicMs + upperMedianMs - previousTimeMs < previousTimeMs - referenceMs) {
            referenceMs = monotonicMs + upperMedianMs;
        }
        long ownMs = wallClock.time();
        long clockMs = Math.abs(ownMs - referenceMs) <= TOLERANCE_MS ? ownMs : referenceMs;
        // A log that is ahead of the clocks advances at half speed until they catch up. If it stood still, no epoch
        // would end.
        long timeMs = Math.max(clockMs, slewStartTimeMs + (monotonicMs - slewStartMonotonicMs) / 2);
        if (timeMs < previousTimeMs) {
            slewStartTimeMs = previousTimeMs;
            slewStartMonotonicMs = monotonicMs;
            return previousTimeMs;
        }
        return timeMs;
    }

    /** Returns how far this operator's wall clock is ahead of the median. */
    public long getClockOffsetMs() {
        return wallClock.time() - getMonotonicMs() - lowerMedianMs;
    }

    private long getMonotonicMs() {
        return Math.floorDiv(monotonicClock.nanoTime(), TimeUnit.MILLISECONDS.toNanos(1));
    }
}
