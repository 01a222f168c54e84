package com.lucerna.exchange.operator.sequencer;

import java.util.concurrent.TimeUnit;

/**
 * Delays a forward step of the wall clock until it has lasted, because log time could not follow it back. A step shows
 * as a change in the wall clock's offset from the monotonic clock.
 */
final class StepFilter {
    private static final long MAX_CONFIRMATION_MS = TimeUnit.MINUTES.toMillis(10);
    private static final long MIN_CONFIRMATION_MS = TimeUnit.SECONDS.toMillis(30);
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
        // A suspended machine also shows as a step. A small one does little harm if it is wrong, so it is confirmed
        // sooner.
        long stepMs = Math.abs(offsetMs - confirmedOffsetMs);
        if (stepMs < MIN_STEP_MS
                || monotonicMs - lastStepMonotonicMs >= Math.clamp(stepMs, MIN_CONFIRMATION_MS, MAX_CONFIRMATION_MS)) {
            confirmedOffsetMs = offsetMs;
        }
        return monotonicMs + Math.min(offsetMs, confirmedOffsetMs);
    }
}
