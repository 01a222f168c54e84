package com.lucerna.exchange.operator.sequencer;

import java.util.concurrent.TimeUnit;

/**
 * Separates a step of the wall clock from its time until the step has lasted. A step shows as a change in the wall
 * clock's offset from the monotonic clock, both when the wall clock is set and when the machine was suspended.
 */
final class StepFilter {
    private static final long MAX_CONFIRMATION_MS = TimeUnit.MINUTES.toMillis(10);
    private static final long MIN_CONFIRMATION_MS = TimeUnit.SECONDS.toMillis(5);
    /** Below the documented 1 s, because a step of exactly that size measures less after rounding. */
    static final long MIN_STEP_MS = 900;

    /** Log time needs longer to recover from a larger wrong step, so such a step must last longer. */
    private static final long CONFIRMATION_DIVISOR = 100;

    private long confirmedOffsetMs;
    private long latestOffsetMs;
    private long lastStepMonotonicMs = Long.MIN_VALUE;

    StepFilter(long wallTimeMs, long monotonicMs) {
        confirmedOffsetMs = wallTimeMs - monotonicMs;
        latestOffsetMs = confirmedOffsetMs;
    }

    /** Returns the wall time without an unconfirmed step. */
    long filterTime(long wallTimeMs, long monotonicMs) {
        long offsetMs = wallTimeMs - monotonicMs;
        // A pending step must not be confirmed because its measurement falls just below the threshold.
        long minStepMs = getStepMs() == 0 ? MIN_STEP_MS : MIN_STEP_MS / 2;
        if (Math.abs(offsetMs - latestOffsetMs) >= MIN_STEP_MS) {
            lastStepMonotonicMs = monotonicMs;
        }
        latestOffsetMs = offsetMs;
        long stepMs = Math.abs(getStepMs());
        long confirmationMs = Math.clamp(stepMs / CONFIRMATION_DIVISOR, MIN_CONFIRMATION_MS, MAX_CONFIRMATION_MS);
        if (stepMs < minStepMs || monotonicMs >= lastStepMonotonicMs + confirmationMs) {
            confirmedOffsetMs = offsetMs;
        }
        return monotonicMs + confirmedOffsetMs;
    }

    /** Counts the wall clock's difference from {@code timeMs} as a step that happens now, unless it is too small for one. */
    void assumeStepFrom(long timeMs, long monotonicMs) {
        if (Math.abs(latestOffsetMs - (timeMs - monotonicMs)) >= MIN_STEP_MS && getStepMs() == 0) {
            confirmedOffsetMs = timeMs - monotonicMs;
            lastStepMonotonicMs = monotonicMs;
        }
    }

    /** Returns the step that the last {@link #filterTime} omitted. */
    long getStepMs() {
        return latestOffsetMs - confirmedOffsetMs;
    }

    /** Returns {@link Long#MIN_VALUE} before the first step. */
    long getLastStepMonotonicMs() {
        return lastStepMonotonicMs;
    }
}
