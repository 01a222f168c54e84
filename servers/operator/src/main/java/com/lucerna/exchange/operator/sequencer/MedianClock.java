package com.lucerna.exchange.operator.sequencer;

import java.util.Arrays;

/** The median of one clock of each operator. Each is kept as an offset from the local monotonic clock. */
final class MedianClock {
    static final long TOLERANCE_MS = 250;
    private static final long UNKNOWN = Long.MAX_VALUE;

    private final long[] offsetsMs;
    private final long[] sortedOffsetsMs;
    private long lowerMedianMs;
    private long upperMedianMs;

    MedianClock(int operatorCount) {
        offsetsMs = new long[operatorCount];
        sortedOffsetsMs = new long[operatorCount];
        Arrays.fill(offsetsMs, UNKNOWN);
    }

    void recordTime(int operatorId, long timeMs, long monotonicMs) {
        offsetsMs[operatorId] = timeMs - monotonicMs;
        System.arraycopy(offsetsMs, 0, sortedOffsetsMs, 0, offsetsMs.length);
        Arrays.sort(sortedOffsetsMs);
        int knownCount = sortedOffsetsMs.length;
        while (knownCount > 1 && sortedOffsetsMs[knownCount - 1] == UNKNOWN) {
            knownCount--;
        }
        lowerMedianMs = sortedOffsetsMs[(knownCount - 1) / 2];
        upperMedianMs = sortedOffsetsMs[knownCount / 2];
    }

    long getLowerMedianMs(long monotonicMs) {
        return monotonicMs + lowerMedianMs;
    }

    /** Returns {@code ownTimeMs} if that is near the median, and otherwise the median. */
    long selectTimeMs(long ownTimeMs, long monotonicMs, long logTimeMs) {
        // Of two middle clocks the earlier is the safe one, because log time cannot go back, unless the log refutes it.
        long medianMs = getLowerMedianMs(monotonicMs);
        if (medianMs < logTimeMs - 4 * TOLERANCE_MS && monotonicMs + upperMedianMs - logTimeMs < logTimeMs - medianMs) {
            medianMs = monotonicMs + upperMedianMs;
        }
        return Math.abs(ownTimeMs - medianMs) <= TOLERANCE_MS ? ownTimeMs : medianMs;
    }
}
