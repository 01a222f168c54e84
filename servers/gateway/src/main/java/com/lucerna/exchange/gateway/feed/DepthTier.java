package com.lucerna.exchange.gateway.feed;

/** Deeper snapshots are taken less often, so that a market costs its source the same in each tier. */
public enum DepthTier {
    SHALLOW(40, 20),
    MEDIUM(200, 100),
    DEEP(1_000, 500);

    public static final int MAX_LEVEL_COUNT = 1_000;

    private final int maxLevelCount;
    final int minIntervalMs;

    DepthTier(int maxLevelCount, int minIntervalMs) {
        this.maxLevelCount = maxLevelCount;
        this.minIntervalMs = minIntervalMs;
    }

    static DepthTier selectTier(int levelCount) {
        if (levelCount <= SHALLOW.maxLevelCount) {
            return SHALLOW;
        }
        return levelCount <= MEDIUM.maxLevelCount ? MEDIUM : DEEP;
    }

    /** Returns the interval at which a subscription is served. */
    public static int limitIntervalMs(int levelCount, int requestedIntervalMs) {
        return Math.max(requestedIntervalMs, selectTier(levelCount).minIntervalMs);
    }

    /** Returns a positive 18-bit key that differs for each market and tier. */
    @SuppressWarnings("EnumOrdinal")
    static int computeKey(int marketId, int levelCount) {
        return selectTier(levelCount).ordinal() << Short.SIZE | marketId;
    }
}
