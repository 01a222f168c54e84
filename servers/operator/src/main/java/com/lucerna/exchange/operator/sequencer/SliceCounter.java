package com.lucerna.exchange.operator.sequencer;

/**
 * Counts the unverified batches that may each run a slice of the engine's pending work. The engine reports such work
 * only after it has executed the input that starts it, and by then dozens of small batches can have followed that input.
 */
final class SliceCounter {
    private static final long NO_INPUT = Long.MAX_VALUE;

    /** The value of {@link InputQueue#getAddedBytes()} after the first queued input that may start work. */
    private long startInputBytes = NO_INPUT;
    /** The log index of the batch with such an input. */
    private long startIndex;

    private long lastIndex;

    void onStartInputQueued(long addedBytes) {
        startInputBytes = Math.min(startInputBytes, addedBytes);
    }

    /** {@code hashedIndex} is the last entry after which it is known whether work is pending. */
    void onBatchAppended(long index, long removedBytes, long hashedIndex) {
        lastIndex = index;
        if (removedBytes >= startInputBytes) {
            startInputBytes = NO_INPUT;
            startIndex = startIndex > hashedIndex && startIndex < index ? startIndex : index;
        }
    }

    long countSlices(int outstandingCount, long hashedIndex, boolean hasPendingWork) {
        if (hasPendingWork) {
            return outstandingCount;
        }
        return startIndex > hashedIndex ? Math.min(outstandingCount, lastIndex - startIndex + 1) : 0;
    }
}
