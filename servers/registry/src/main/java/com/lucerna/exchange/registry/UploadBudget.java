package com.lucerna.exchange.registry;

import java.util.HashMap;
import java.util.Map;

/** Bounds the heap that large request bodies hold, in total and for each source. Thread-safe. */
final class UploadBudget {
    private static final int MAX_FULL_SIZE_BODY_COUNT = 4;

    private final long maxSourceBytes;
    private final long maxTotalBytes;
    private final Map<Object, Long> bytesBySource = new HashMap<>();
    private long totalBytes;

    UploadBudget() {
        this(RequestHandler.MAX_BODY_BYTES, (long) MAX_FULL_SIZE_BODY_COUNT * RequestHandler.MAX_BODY_BYTES);
    }

    UploadBudget(long maxSourceBytes, long maxTotalBytes) {
        this.maxSourceBytes = maxSourceBytes;
        this.maxTotalBytes = maxTotalBytes;
    }

    synchronized boolean tryReserveBytes(Object source, long byteCount) {
        if (totalBytes + byteCount > maxTotalBytes
                || bytesBySource.getOrDefault(source, 0L) + byteCount > maxSourceBytes) {
            return false;
        }
        totalBytes += byteCount;
        bytesBySource.merge(source, byteCount, Long::sum);
        return true;
    }

    synchronized void releaseBytes(Object source, long byteCount) {
        totalBytes -= byteCount;
        bytesBySource.merge(source, -byteCount, Long::sum);
        bytesBySource.remove(source, 0L);
    }

    synchronized long getTotalBytes() {
        return totalBytes;
    }
}
