package com.lucerna.exchange.engine;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A reusable copy of consecutive batches for {@link Engine#executeBatches}, which records where each one's outputs end. One thread
 * may fill it and another execute it, with a handoff between them.
 */
public final class BatchList {
    /** The outputs after which {@link Engine#executeBatches} stops, because even an empty batch can emit megabytes. */
    public static final int MAX_OUTPUT_BYTES = 8 << 20;

    private static final int PREFETCH_BYTES = 8 << 10;
    private static final int INITIAL_BATCH_CAPACITY = 64;

    private final UnsafeBuffer inputs = new UnsafeBuffer(new byte[4 << 10]);
    private long[] positions = new long[INITIAL_BATCH_CAPACITY];
    private long[] timesMs = new long[INITIAL_BATCH_CAPACITY];
    private int[] inputEnds = new int[INITIAL_BATCH_CAPACITY];
    private int[] outputEnds = new int[INITIAL_BATCH_CAPACITY];
    private int batchCount;

    /** Appends a batch. The parameters are those of {@link Engine#execute}. */
    public void addBatch(long position, long timeMs, DirectBuffer source, int offset, int length) {
        int inputOffset = getInputBytes();
        int inputEnd = Math.addExact(inputOffset, length);
        if (inputEnd > inputs.capacity()) {
            inputs.wrap(Arrays.copyOf(inputs.byteArray(), Math.max(inputEnd, 2 * inputs.capacity())));
        }
        if (batchCount == positions.length) {
            positions = Arrays.copyOf(positions, 2 * batchCount);
            timesMs = Arrays.copyOf(timesMs, 2 * batchCount);
            inputEnds = Arrays.copyOf(inputEnds, 2 * batchCount);
            outputEnds = Arrays.copyOf(outputEnds, 2 * batchCount);
        }
        inputs.putBytes(inputOffset, source, offset, length);
        positions[batchCount] = position;
        timesMs[batchCount] = timeMs;
        inputEnds[batchCount++] = inputEnd;
    }

    public void clear() {
        batchCount = 0;
    }

    public int getBatchCount() {
        return batchCount;
    }

    /** Returns the concatenated message lists. The instance never changes. */
    public DirectBuffer getInputs() {
        return inputs;
    }

    public int getInputBytes() {
        return getInputOffset(batchCount);
    }

    /** {@code batchIndex} may equal the batch count. */
    public int getInputOffset(int batchIndex) {
        return batchIndex == 0 ? 0 : inputEnds[batchIndex - 1];
    }

    public int getInputLength(int batchIndex) {
        return inputEnds[batchIndex] - getInputOffset(batchIndex);
    }

    /** Returns the index after the batches from {@code batchIndex} on that are worth one call of {@link Engine#prefetchBatches}. */
    int findPrefetchEnd(int batchIndex) {
        int endIndex = batchIndex + 1;
        while (endIndex < batchCount && inputEnds[endIndex] - getInputOffset(batchIndex) <= PREFETCH_BYTES) {
            endIndex++;
        }
        return endIndex;
    }

    public long getPosition(int batchIndex) {
        return positions[batchIndex];
    }

    public long getTimeMs(int batchIndex) {
        return timesMs[batchIndex];
    }

    /** Returns the length that the output buffer had after an executed batch. */
    public int getOutputEnd(int batchIndex) {
        return outputEnds[batchIndex];
    }

    /** Only an engine calls it. */
    public void setOutputEnd(int batchIndex, int outputLength) {
        outputEnds[batchIndex] = outputLength;
    }
}
