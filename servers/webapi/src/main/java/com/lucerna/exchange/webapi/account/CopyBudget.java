package com.lucerna.exchange.webapi.account;

/** The copies of events that an owner's user data streams may get beyond the free ones of each account. Thread-safe. */
final class CopyBudget {
    static final int COPIES_PER_MS = 2;
    static final int MAX_COPY_COUNT = 20_000;

    /** The part of a full budget for copies that need their own JSON, which takes the thread far longer than a write. */
    static final int MAX_FORMATTED_COPY_COUNT = 4_000;

    private long copyCount = MAX_COPY_COUNT;
    private long refillTimeMs;

    /** Takes up to {@code requestedCount} copies, and returns their number. */
    synchronized int acquireCopies(int requestedCount, boolean needsFormatting, long nowMs) {
        copyCount = Math.min(MAX_COPY_COUNT, copyCount + Math.max(0, nowMs - refillTimeMs) * COPIES_PER_MS);
        refillTimeMs = nowMs;
        int reservedCount = needsFormatting ? MAX_COPY_COUNT - MAX_FORMATTED_COPY_COUNT : 0;
        int grantedCount = Math.clamp(copyCount - reservedCount, 0, requestedCount);
        copyCount -= grantedCount;
        return grantedCount;
    }
}
