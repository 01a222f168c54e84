package com.lucerna.exchange.operator.sequencer;

import java.util.Arrays;
import java.util.Comparator;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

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

    /** Returns the lower median if no unknown clock can move it: all are known, or a majority of all operators agrees with it. */
    OptionalLong findMajorityTimeMs(long monotonicMs) {
        int majorityCount = minOffsetsMs.length / 2 + 1;
        for (int index = 0; index + majorityCount <= knownCount; index++) {
            if (knownCount == minOffsetsMs.length
                    || sortedMinOffsetsMs[index + majorityCount - 1] - sortedMinOffsetsMs[index] <= 2 * TOLERANCE_MS) {
                return OptionalLong.of(monotonicMs + sortedMinOffsetsMs[(knownCount - 1) / 2]);
            }
        }
        return OptionalLong.empty();
    }

    /** Returns the latest time of the earliest majority of all operators, if it is certainly far behind that operator's. */
    OptionalLong findMajorityTimeBehindMs(int operatorId, long monotonicMs) {
        int index = minOffsetsMs.length / 2;
        return index < knownCount && minOffsetsMs[operatorId] - sortedMaxOffsetsMs[index] >= StepFilter.MIN_STEP_MS
                ? OptionalLong.of(monotonicMs + sortedMinOffsetsMs[index])
                : OptionalLong.empty();
    }

    /** Returns whether the samples allow that a majority of all operators, with that operator, agrees with its clock. */
    boolean canAgreeWithMajority(int operatorId) {
        long agreeingCount = IntStream.range(0, minOffsetsMs.length)
                .filter(id -> isKnown(id)
                        && minOffsetsMs[id] - maxOffsetsMs[operatorId] <= 2 * TOLERANCE_MS
                        && minOffsetsMs[operatorId] - maxOffsetsMs[id] <= 2 * TOLERANCE_MS)
                .count();
        return agreeingCount > minOffsetsMs.length / 2;
    }

    boolean isEmpty() {
        return knownCount == 0;
    }

    boolean isKnown(int operatorId) {
        return minOffsetsMs[operatorId] != UNKNOWN;
    }

    /** Returns the other operator whose clock is nearest to that operator's, among those that pass {@code idFilter}. One must be known. */
    int findNearestPeerId(int operatorId, IntPredicate idFilter) {
        return IntStream.range(0, minOffsetsMs.length)
                .filter(id -> id != operatorId && isKnown(id) && idFilter.test(id))
                .boxed()
                .min(Comparator.comparingLong(id -> Math.abs(minOffsetsMs[id] - minOffsetsMs[operatorId])))
                .orElseThrow();
    }

    /** Returns a time that a known clock has certainly reached. */
    long getTimeMs(int operatorId, long monotonicMs) {
        return monotonicMs + minOffsetsMs[operatorId];
    }

    private void sortOffsets() {
        copySorted(minOffsetsMs, sortedMinOffsetsMs);
        copySorted(maxOffsetsMs, sortedMaxOffsetsMs);
    }

    /** Returns the time within the bounds of the lower median that is nearest to {@code ownTimeMs}. */
    long clampToLowerMedianMs(long ownTimeMs, long monotonicMs) {
        return clampToBoundsMs(ownTimeMs, monotonicMs, (knownCount - 1) / 2);
    }

    /** Returns {@code ownTimeMs} unless the samples prove that it is far from the median, and then its lower bound. */
    long selectTimeMs(long ownTimeMs, long monotonicMs, long logTimeMs) {
        // Of two middle clocks the earlier is the safe one, because log time cannot go back, unless the log refutes it.
        int index = (knownCount - 1) / 2;
        long logLeadMs = logTimeMs - monotonicMs - sortedMinOffsetsMs[index];
        if (logLeadMs > 4 * TOLERANCE_MS && monotonicMs + sortedMinOffsetsMs[knownCount / 2] - logTimeMs < logLeadMs) {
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
