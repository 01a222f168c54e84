package com.lucerna.exchange.operator.replica;

/**
 * Bounds the log that a restart replays, by dividing a busy epoch into equal parts that each end with a checkpoint. Equal
 * parts keep an early checkpoint from still being saved at the scheduled one, which would then be skipped.
 *
 * @param maxEpochBytes the entry bytes that a part should not exceed
 */
record EpochSplitter(long maxEpochBytes) {
    /** Bounds the rate of checkpoints at the registry, and applies before the duration of a save is known. */
    private static final long MIN_PART_MS = 40_000;

    /** Saving adds some latency, so it may occupy at most the inverse of this as a share of the time. */
    private static final int MIN_SAVE_DURATIONS_PER_PART = 3;

    /** Returns whether an epoch that has {@code entryBytes} after {@code elapsedMs} should end now. */
    boolean isSplitDue(long entryBytes, long elapsedMs, long remainingMs, long saveDurationMs) {
        long minPartMs = Math.max(MIN_PART_MS, MIN_SAVE_DURATIONS_PER_PART * saveDurationMs);
        if (elapsedMs <= 0 || remainingMs < minPartMs * 2 / 3) {
            return false;
        }
        long totalMs = elapsedMs + remainingMs;
        long neededCount = (long) Math.ceil((double) entryBytes * totalMs / elapsedMs / maxEpochBytes);
        long partCount = Math.min(neededCount, totalMs / minPartMs);
        return partCount > 1 && elapsedMs >= totalMs / partCount;
    }
}
