package com.lucerna.exchange.operator.execution;

import com.lucerna.exchange.engine.OutputBuffer;
import java.util.ArrayDeque;

/**
 * The memory for the inputs, or for the outputs, of a {@link Pipeline}'s slots. Consecutive slots share a block, so that every
 * stage reads a backlog sequentially. One thread writes, and a block is reused once its last slot is published.
 */
final class BlockPool {
    private static final int FULL_BLOCK_BYTES = 64 << 10;
    private static final long MAX_FREE_BYTES = 32L << 20;

    private final Cursor published;
    private final ArrayDeque<FullBlock> fullBlocks = new ArrayDeque<>();
    private final ArrayDeque<OutputBuffer> freeBlocks = new ArrayDeque<>();
    private OutputBuffer openBlock = new OutputBuffer(0);
    private long freeBytes;

    /** The slots before {@code endSequence} may refer to {@code block}. */
    private record FullBlock(OutputBuffer block, long endSequence) {}

    BlockPool(Cursor published) {
        this.published = published;
    }

    /** Returns the block to append to for the slots from {@code sequence} on. If it grows, earlier slots keep its old array. */
    OutputBuffer claimBlock(long sequence) {
        if (openBlock.getLength() >= FULL_BLOCK_BYTES) {
            fullBlocks.addLast(new FullBlock(openBlock, sequence));
            freePublishedBlocks();
            openBlock = freeBlocks.isEmpty() ? new OutputBuffer(2 * FULL_BLOCK_BYTES) : takeFreeBlock();
        }
        return openBlock;
    }

    private void freePublishedBlocks() {
        while (!fullBlocks.isEmpty() && fullBlocks.getFirst().endSequence <= published.getValue()) {
            OutputBuffer block = fullBlocks.removeFirst().block;
            if (freeBytes + block.getArray().length <= MAX_FREE_BYTES) {
                freeBlocks.addLast(block);
                freeBytes += block.getArray().length;
            }
        }
    }

    private OutputBuffer takeFreeBlock() {
        OutputBuffer block = freeBlocks.removeLast();
        freeBytes -= block.getArray().length;
        block.clear();
        return block;
    }
}
