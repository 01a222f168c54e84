package com.lucerna.exchange.webapi.account;

/** The copies of events that an owner's user data streams may get beyond the free ones of each account. */
final class CopyBudget {
    static final int COPIES_PER_MS = 2;
    static final int MAX_COPY_COUNT = 20_000;

    private long copyCount = MAX_COPY_COUNT;
    private long refillTimeMs;

    /** Takes up to {@code requestedCount} copies, and returns their number. */
    int acquireCopies(int requestedCount, long nowMs) {
        copyCount = Math.min(MAX_COPY_COUNT, copyCount + Math.max(0, nowMs - refillTimeMs) * COPIES_PER_MS);
        refillTimeMs = nowMs;
        int grantedCount = Math.clamp(copyCount, 0, requestedCount);
        copyCount -= grantedCount;
        return grantedCount;
    }
}
