package com.lucerna.exchange.operator.sequencer;

/**
 * How many unverified batches the leader keeps in flight. Every batch also runs a slice of the engine's pending work, so
 * small batches could queue slices faster than they execute, and orders would wait behind that queue.
 */
final class BatchWindow {
    /** Beyond this, inputs wait and form a larger batch, which costs less and is not acknowledged any later. */
    private static final int MAX_BATCH_COUNT = 64;
    /** Keeps the engine busy while earlier batches are synced and verified. Empty batches fill up to it. */
    static final int MIN_BATCH_COUNT = 4;

    private static final long MAX_QUEUED_EXECUTION_NS = 1_000_000;

    private static final long MIN_BACKLOG_NS = 2_000_000;
    private static final long MAX_BATCH_INTERVAL_NS = 3_000_000;
    private static final int BATCHES_PER_BACKLOG = 6;

    private BatchWindow() {}

    /**
     * Returns the least time between two partial batches. Inputs that would wait for the engine anyway form fewer batches, each of
     * which has a fixed cost (journal/admission-credit.md).
     */
    static long getMinIntervalNs(long executionWaitNs) {
        return executionWaitNs < MIN_BACKLOG_NS
                ? 0
                : Math.min(MAX_BATCH_INTERVAL_NS, executionWaitNs / BATCHES_PER_BACKLOG);
    }

    /** Returns the count from which only full batches are appended, given the duration of the last one. */
    static int getMaxPartialCount(boolean hasPendingWork, long executionNs) {
        return hasPendingWork
                ? Math.clamp(MAX_QUEUED_EXECUTION_NS / Math.max(1, executionNs), MIN_BATCH_COUNT, MAX_BATCH_COUNT)
                : MAX_BATCH_COUNT;
    }
}
