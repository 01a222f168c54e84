package com.lucerna.exchange.operator.handoff;

/** Blue's time, from its leader's statuses. A delay only lowers a sample, so the highest recent one counts. */
final class SourceClock {
    /** A smaller difference is no step of the clocks either. */
    private static final long TOLERANCE_MS = 1_000;

    private static final long WINDOW_MS = 5_000;
    private static final long NO_SAMPLE = Long.MIN_VALUE;

    // The highest offsets from the monotonic clock, in the present window and in the one before.
    private long offsetMs = NO_SAMPLE;
    private long previousOffsetMs = NO_SAMPLE;
    private long windowStartMs;
    private long lastTimeMs;

    /** Ignores a repeated {@code timeMs}, which is a later reading of the same millisecond. */
    void recordTime(long timeMs, long monotonicMs) {
        if (timeMs == lastTimeMs || timeMs == 0) {
            return;
        }
        lastTimeMs = timeMs;
        if (offsetMs == NO_SAMPLE || monotonicMs - windowStartMs >= WINDOW_MS) {
            previousOffsetMs = offsetMs;
            offsetMs = NO_SAMPLE;
            windowStartMs = monotonicMs;
        }
        offsetMs = Math.max(offsetMs, timeMs - monotonicMs);
    }

    /** Returns false until there is a sample. */
    boolean differsFrom(long timeMs, long monotonicMs) {
        long sourceTimeMs = monotonicMs + Math.max(offsetMs, previousOffsetMs);
        return offsetMs != NO_SAMPLE && Math.abs(timeMs - sourceTimeMs) > TOLERANCE_MS;
    }
}
