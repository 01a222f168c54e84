package com.lucerna.exchange.operator.execution;

import org.agrona.BitUtil;

/**
 * Moves a group of waiting slots and their buffers from the consensus agent's cache to the engine's. Each loop follows
 * one level of references, so that its cache misses overlap.
 */
final class SlotPrefetcher {
    private static final int GROUP_SIZE = 16;

    /** The engine reads about this many small entries ahead. */
    private static final int MIN_DISTANCE = 32;

    /** The hardware's prefetcher follows a longer buffer. */
    private static final int MAX_PREFETCHED_BYTES = 2048;

    private static final int OUTPUT_BYTES_PER_INPUT_BYTE = 4;

    private final Pipeline pipeline;
    private final Slot[] group = new Slot[GROUP_SIZE];

    /** The sequence number of the first slot that is not prefetched. */
    private long nextSequence;

    /** Keeps the JIT compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private int checksum;

    SlotPrefetcher(Pipeline pipeline) {
        this.pipeline = pipeline;
    }

    /** Must precede the execution of each slot. */
    void prefetchSlots() {
        long executedCount = pipeline.getExecutedCount();
        nextSequence = Math.max(nextSequence, executedCount);
        if (nextSequence - executedCount <= MIN_DISTANCE && pipeline.tryPeekSubmitted(nextSequence, group)) {
            nextSequence += GROUP_SIZE;
            prefetchGroup();
        }
    }

    private void prefetchGroup() {
        int sum = 0;
        for (Slot slot : group) {
            slot.hasEffect = false;
            sum += slot.getInput().capacity() + slot.getOutput().getArray().length;
        }
        for (Slot slot : group) {
            byte[] input = slot.buffers.input().byteArray();
            for (int offset = Math.min(slot.inputLength, MAX_PREFETCHED_BYTES) - 1;
                    offset >= 0;
                    offset -= BitUtil.CACHE_LINE_LENGTH) {
                sum += input[offset];
            }
        }
        checksum = sum;

        // The outputs are still empty.
        for (Slot slot : group) {
            byte[] output = slot.getOutput().getArray();
            int length = Math.min(
                    Math.min(output.length, MAX_PREFETCHED_BYTES), OUTPUT_BYTES_PER_INPUT_BYTE * slot.inputLength);
            for (int offset = 0; offset < length; offset += BitUtil.CACHE_LINE_LENGTH) {
                output[offset] = 0;
            }
        }
    }
}
