package com.lucerna.exchange.consensus;

/** The append requests sent to one follower and not yet acknowledged as durable, bounded in count and bytes. */
final class InFlightWindow {
    private static final int CAPACITY = 1024;

    private final long[] lastIndexes = new long[CAPACITY];
    private final int[] byteCounts = new int[CAPACITY];
    private final int maxBytes;
    private int head;
    private int requestCount;
    private long totalBytes;

    InFlightWindow(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    boolean isFull() {
        return requestCount == CAPACITY || totalBytes >= maxBytes;
    }

    void addRequest(long lastIndex, int byteCount) {
        int slot = (head + requestCount++) % CAPACITY;
        lastIndexes[slot] = lastIndex;
        byteCounts[slot] = byteCount;
        totalBytes += byteCount;
    }

    void removeThrough(long acknowledgedIndex) {
        while (requestCount > 0 && lastIndexes[head] <= acknowledgedIndex) {
            totalBytes -= byteCounts[head];
            head = (head + 1) % CAPACITY;
            requestCount--;
        }
    }

    void clear() {
        requestCount = 0;
        totalBytes = 0;
    }
}
