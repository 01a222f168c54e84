package com.lucerna.exchange.operator.sequencer;

import java.util.concurrent.TimeUnit;

/** Detects the steps of a wall clock, as changes in its offset from the monotonic clock, and delays each until it has lasted. */
final class StepFilter {
    static final long NO_STEP = Long.MIN_VALUE;

    /** Below the documented 1 s, because a step of exactly that size measures less after rounding. */
    private static final long MIN_STEP_MS = 900;

    private static final long MIN_CONFIRMATION_MS = TimeUnit.SECONDS.toMillis(5);
    private static final long MAX_CONFIRMATION_MS = TimeUnit.MINUTES.toMillis(10);

    /** Log time needs longer to recover from a larger wrong step, so such a step must last longer. */
    private static final long CONFIRMATION_DIVISOR = 100;

    private long offsetMs;
    private long stepMs;
    private long lastStepMonotonicMs = NO_STEP;

    StepFilter(long wallTimeMs, long monotonicMs) {
        offsetMs = wallTimeMs - monotonicMs;
    }

    void recordTime(long wallTimeMs, long monotonicMs) {
        if (Math.abs(wallTimeMs - monotonicMs - offsetMs) >= MIN_STEP_MS) {
            lastStepMonotonicMs = monotonicMs;
        }
        offsetMs = wallTimeMs - monotonicMs;
    }

    /** Records and returns {@code wallTimeMs}, but returns {@code expectedTimeMs} while the two differ by an unconfirmed step. */
    long filterTime(long wallTimeMs, long expectedTimeMs, long monotonicMs) {
        recordTime(wallTimeMs, monotonicMs);
        long distanceMs = Math.abs(wallTimeMs - expectedTimeMs);
        if (stepMs == 0 && distanceMs >= MIN_STEP_MS) {
            lastStepMonotonicMs = monotonicMs;
        }
        // A pending step must not be confirmed because its measurement falls just below the threshold.
        long minStepMs = stepMs == 0 ? MIN_STEP_MS : MIN_STEP_MS / 2;
        long confirmationMs = Math.clamp(distanceMs / CONFIRMATION_DIVISOR, MIN_CONFIRMATION_MS, MAX_CONFIRMATION_MS);
        boolean isPending = distanceMs >= minStepMs && monotonicMs < lastStepMonotonicMs + confirmationMs;
        stepMs = isPending ? wallTimeMs - expectedTimeMs : 0;
        return wallTimeMs - stepMs;
    }

    /** Returns the step that the last {@link #filterTime} omitted. */
    long getStepMs() {
        return stepMs;
    }

    /** Returns {@link #NO_STEP} before the first step. */
    long getLastStepMonotonicMs() {
        return lastStepMonotonicMs;
    }
}
