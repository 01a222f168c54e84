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

    /** A log that is ahead of the clocks loses this fraction of the elapsed time, which lengthens every timer as much. */
    private static final long SLEW_DIVISOR = 100;

    private final int operatorId;
    private final StepFilter stepFilter;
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
        stepFilter = new StepFilter(wallClock.time(), getMonotonicMs());
        Arrays.fill(offsetsMs, UNKNOWN);
        recordPeerTime(operatorId, getWallTimeMs());
    }

    /** Returns the wall clock without a recent forward step. */
    public long getWallTimeMs() {
        return stepFilter.filterTime(wallClock.time(), getMonotonicMs());
    }

    /** Records the wall clock that a peer has just sent. */
    public void recordPeerTime(int peerId, long peerTimeMs) {
        long monotonicMs = getMonotonicMs();
        offsetsMs[peerId] = peerTimeMs - monotonicMs;
        offsetsMs[operatorId] = getWallTimeMs() - monotonicMs;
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
        long ownMs = stepFilter.filterTime(wallClock.time(), monotonicMs);
        long clockMs = Math.abs(ownMs - referenceMs) <= TOLERANCE_MS ? ownMs : referenceMs;
        long timeMs = Math.max(clockMs, getSlewedTimeMs(monotonicMs));
        if (timeMs < previousTimeMs) {
            slewStartTimeMs = previousTimeMs;
            slewStartMonotonicMs = monotonicMs;
            return previousTimeMs;
        }
        return timeMs;
    }

    /** Returns how far this operator's wall clock is ahead of the median, or of the log if that is later. */
    public long getClockOffsetMs() {
        long monotonicMs = getMonotonicMs();
        return wallClock.time() - Math.max(monotonicMs + lowerMedianMs, getSlewedTimeMs(monotonicMs));
    }

    /** Returns the time of a log that was last seen ahead of the clocks. */
    private long getSlewedTimeMs(long monotonicMs) {
        long elapsedMs = monotonicMs - slewStartMonotonicMs;
        return slewStartTimeMs + elapsedMs - elapsedMs / SLEW_DIVISOR;
    }

    private long getMonotonicMs() {
        return Math.floorDiv(monotonicClock.nanoTime(), TimeUnit.MILLISECONDS.toNanos(1));
    }
}
