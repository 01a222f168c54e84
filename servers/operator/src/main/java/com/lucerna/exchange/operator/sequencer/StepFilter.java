package com.lucerna.exchange.operator.sequencer;

import java.util.concurrent.TimeUnit;

/**
 * Delays a forward step of the wall clock until it has lasted, because log time could not follow it back. A step shows
 * as a change in the wall clock's offset from the monotonic clock.
 */
final class StepFilter {
    static final long CONFIRMATION_MS = TimeUnit.MINUTES.toMillis(10);
    private static final long MIN_STEP_MS = 1_000;

    private long confirmedOffsetMs;
    private long latestOffsetMs;
    private long lastStepMonotonicMs;

    StepFilter(long wallTimeMs, long monotonicMs) {
        confirmedOffsetMs = wallTimeMs - monotonicMs;
        latestOffsetMs = confirmedOffsetMs;
    }

    /** Returns the wall time without an unconfirmed forward step. The end of a short backward step is no such step. */
    long filterTime(long wallTimeMs, long monotonicMs) {
        long offsetMs = wallTimeMs - monotonicMs;
        if (Math.abs(offsetMs - latestOffsetMs) >= MIN_STEP_MS) {
            lastStepMonotonicMs = monotonicMs;
        }
        latestOffsetMs = offsetMs;
        if (Math.abs(offsetMs - confirmedOffsetMs) < MIN_STEP_MS
                || monotonicMs - lastStepMonotonicMs >= CONFIRMATION_MS) {
            confirmedOffsetMs = offsetMs;
        }
        return monotonicMs + Math.min(offsetMs, confirmedOffsetMs);
    }
}
