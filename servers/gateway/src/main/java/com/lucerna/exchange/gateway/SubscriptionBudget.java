package com.lucerna.exchange.gateway;

/** A limit on the total cost of one account's subscriptions. Thread-safe. */
final class SubscriptionBudget {
    private long maxCost;
    private long usedCost;

    synchronized void setLimit(long cost) {
        maxCost = cost;
    }

    synchronized boolean tryAcquire(int cost) {
        if (usedCost + cost > maxCost) {
            return false;
        }
        usedCost += cost;
        return true;
    }

    synchronized void release(int cost) {
        usedCost -= cost;
    }
}
