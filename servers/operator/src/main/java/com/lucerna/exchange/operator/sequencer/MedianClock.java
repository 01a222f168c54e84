package com.lucerna.exchange.operator.sequencer;

import java.util.Arrays;

/**
 * The median of one clock of each operator. A sample has an unknown age, so each clock is kept as a lower and an upper
 * bound of its offset from the local monotonic clock. A delayed sample has wide bounds, and leaves narrower ones in force.
 */
final class MedianClock {
    static final long TOLERANCE_MS = 250;
    private static final long UNKNOWN = Long.MAX_VALUE;

    /** Two clocks drift apart by at most 1 ms in this time. */
    private static final long DRIFT_INTERVAL_MS = 1_000;

    /** A running peer sends its time every 50 ms. */
    private static final long STALE_SAMPLE_MS = 10_000;

    private final long[] minOffsetsMs;
    private final long[] maxOffsetsMs;
    private final long[] sampleTimesMs;
    private final long[] sortedMinOffsetsMs;
    private final long[] sortedMaxOffsetsMs;
    private int knownCount;

    MedianClock(int operatorCount) {
        minOffsetsMs = new long[operatorCount];
        Arrays.fill(minOffsetsMs, UNKNOWN);
        maxOffsetsMs = minOffsetsMs.clone();
        sampleTimesMs = new long[operatorCount];
        sortedMinOffsetsMs = new long[operatorCount];
        sortedMaxOffsetsMs = new long[operatorCount];
    }

    /** Records that a clock showed {@code timeMs} at most {@code maxAgeMs} before {@code monotonicMs}. */
    void recordTime(int operatorId, long timeMs, long monotonicMs, long maxAgeMs) {
        long minOffsetMs = timeMs - monotonicMs;
        long maxOffsetMs = minOffsetMs + maxAgeMs;
        if (minOffsetsMs[operatorId] == UNKNOWN) {
            knownCount++;
        } else {
            long driftMs = Math.ceilDiv(monotonicMs - sampleTimesMs[operatorId], DRIFT_INTERVAL_MS);
            long commonMinMs = Math.max(minOffsetMs, minOffsetsMs[operatorId] - driftMs);
            long commonMaxMs = Math.min(maxOffsetMs, maxOffsetsMs[operatorId] + driftMs);
            // Bounds with nothing in common mean that the clock has stepped.
            if (commonMinMs <= commonMaxMs) {
                minOffsetMs = commonMinMs;
                maxOffsetMs = commonMaxMs;
            }
        }
        minOffsetsMs[operatorId] = minOffsetMs;
        maxOffsetsMs[operatorId] = maxOffsetMs;
        sampleTimesMs[operatorId] = monotonicMs;
        sortOffsets();
        dropOutvotedStaleSamples(monotonicMs);
    }

    /** A stopped operator's last sample can help to outvote a wrong clock, but a wrong one would vote with it. */
    private void dropOutvotedStaleSamples(long monotonicMs) {
        for (int id = 0; id < minOffsetsMs.length; id++) {
            if (minOffsetsMs[id] != UNKNOWN
                    && monotonicMs - sampleTimesMs[id] > STALE_SAMPLE_MS
                    && (maxOffsetsMs[id] < sortedMinOffsetsMs[(knownCount - 1) / 2] - TOLERANCE_MS
                            || minOffsetsMs[id] > sortedMaxOffsetsMs[knownCount / 2] + TOLERANCE_MS)) {
                minOffsetsMs[id] = UNKNOWN;
                maxOffsetsMs[id] = UNKNOWN;
                knownCount--;
                sortOffsets();
            }
        }
    }

    /** Returns whether the median is certain: a majority of all operators agrees, or all are known and the middle ones agree. */
    boolean isDetermined() {
        int majorityCount = minOffsetsMs.length / 2 + 1;
        for (int index = 0; index + majorityCount <= knownCount; index++) {
            if (sortedMinOffsetsMs[index + majorityCount - 1] - sortedMinOffsetsMs[index] <= 2 * TOLERANCE_MS) {
                return true;
            }
        }
        return knownCount == minOffsetsMs.length
                && sortedMinOffsetsMs[knownCount / 2] - sortedMinOffsetsMs[(knownCount - 1) / 2] <= 2 * TOLERANCE_MS;
    }

    private void sortOffsets() {
        copySorted(minOffsetsMs, sortedMinOffsetsMs);
        copySorted(maxOffsetsMs, sortedMaxOffsetsMs);
    }

    /** Returns the time within the bounds of the middle clocks that is nearest to {@code timeMs}. */
    long clampToMedianMs(long timeMs, long monotonicMs) {
        return Math.clamp(
                timeMs,
                monotonicMs + sortedMinOffsetsMs[(knownCount - 1) / 2],
                monotonicMs + sortedMaxOffsetsMs[knownCount / 2]);
    }

    /** Returns {@code ownTimeMs} unless the samples prove that it is far from the median, and then its lower bound. */
    long selectTimeMs(long ownTimeMs, long monotonicMs, long expectedTimeMs) {
        // Of two middle clocks the earlier is the safe one, because log time cannot go back, unless expectedTimeMs
        // refutes it.
        int index = (knownCount - 1) / 2;
        long leadMs = expectedTimeMs - monotonicMs - sortedMinOffsetsMs[index];
        if (leadMs > 4 * TOLERANCE_MS && monotonicMs + sortedMinOffsetsMs[knownCount / 2] - expectedTimeMs < leadMs) {
            index = knownCount / 2;
        }
        return Math.abs(ownTimeMs - clampToBoundsMs(ownTimeMs, monotonicMs, index)) <= TOLERANCE_MS
                ? ownTimeMs
                : monotonicMs + sortedMinOffsetsMs[index];
    }

    /** Returns a time that the later of the two middle clocks has certainly reached, or that of the only one. */
    long getUpperMedianMs(long monotonicMs) {
        return monotonicMs + sortedMinOffsetsMs[knownCount / 2];
    }

    private long clampToBoundsMs(long timeMs, long monotonicMs, int index) {
        return monotonicMs + Math.clamp(timeMs - monotonicMs, sortedMinOffsetsMs[index], sortedMaxOffsetsMs[index]);
    }

    private static void copySorted(long[] source, long[] target) {
        System.arraycopy(source, 0, target, 0, source.length);
        Arrays.sort(target);
    }
}
