package com.lucerna.exchange.gateway.feed;

import java.util.ArrayDeque;

/** Lends blocks to the streams that have new events, and has those streams publish them together. */
final class BlockPublisher {
    private static final int MAX_POOLED_BLOCK_COUNT = 1_024;

    private final ArrayDeque<EventBlock> pool = new ArrayDeque<>();
    private final ArrayDeque<ResumableStream> pendingStreams = new ArrayDeque<>();
    private int eventCount;

    /** Returns an empty block, which {@code stream} will be asked to publish. */
    EventBlock acquireBlock(ResumableStream stream) {
        pendingStreams.add(stream);
        return pool.isEmpty() ? new EventBlock() : pool.removeLast();
    }

    void releaseBlock(EventBlock block) {
        eventCount += block.getEventCount();
        if (pool.size() < MAX_POOLED_BLOCK_COUNT) {
            block.clear();
            pool.add(block);
        }
    }

    /** Returns the number of events that were published since the last call. */
    int publishBlocks() {
        while (!pendingStreams.isEmpty()) {
            pendingStreams.removeFirst().publishBlocks();
        }
        int publishedCount = eventCount;
        eventCount = 0;
        return publishedCount;
    }
}
