package com.lucerna.exchange.gateway;

/** The price levels a second that the depth subscriptions of one account may add up to. Thread-safe. */
final class DepthBudget {
    /** At the default rate limit, enough for the fastest subscription in each of 120 markets. */
    private static final int LEVELS_PER_REQUEST = 250;

    private long maxLevelsPerSecond;
    private long usedLevelsPerSecond;

    synchronized void setLimit(long requestsPerSecond) {
        maxLevelsPerSecond = requestsPerSecond * LEVELS_PER_REQUEST;
    }

    synchronized boolean tryAcquire(int levelsPerSecond) {
        if (usedLevelsPerSecond + levelsPerSecond > maxLevelsPerSecond) {
            return false;
        }
        usedLevelsPerSecond += levelsPerSecond;
        return true;
    }

    synchronized void release(int levelsPerSecond) {
        usedLevelsPerSecond -= levelsPerSecond;
    }
}
