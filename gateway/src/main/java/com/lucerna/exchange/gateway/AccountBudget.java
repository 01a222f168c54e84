package com.lucerna.exchange.gateway;

/** An account's rate limits: for commands that may add risk, for those that reduce it, and for reads. */
record AccountBudget(TokenBucket orders, TokenBucket cancels, TokenBucket reads) {
    static AccountBudget createFull(long nowNs) {
        return new AccountBudget(new TokenBucket(nowNs), new TokenBucket(nowNs), new TokenBucket(nowNs));
    }
}
