package com.lucerna.exchange.gateway;

/**
 * An account's rate limits.
 *
 * @param orders for commands that may add risk
 * @param cancels for commands that reduce it
 * @param resumes for what a client repeats after a reconnect and must not be refused: resends and subscribes
 */
record AccountBudget(
        TokenBucket orders, TokenBucket cancels, TokenBucket reads, TokenBucket resumes, DepthBudget depthLevels) {
    static AccountBudget createFull(long nowNs) {
        return new AccountBudget(
                new TokenBucket(nowNs),
                new TokenBucket(nowNs),
                new TokenBucket(nowNs),
                new TokenBucket(nowNs),
                new DepthBudget());
    }
}
