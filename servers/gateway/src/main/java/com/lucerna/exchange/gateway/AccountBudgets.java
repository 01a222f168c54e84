package com.lucerna.exchange.gateway;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The budgets of the accounts that use a gateway. A budget stays while it has a connection or a debt, so a reconnect does not
 * refill it, and the memory follows the present users instead of all who ever logged in. Thread-safe.
 */
final class AccountBudgets {
    /** More than one, so that the unused budgets are removed faster than they arise. */
    private static final int EVICTIONS_PER_RELEASE = 2;

    private record Entry(AccountBudget budget, int connectionCount) {}

    private final Map<Integer, Entry> entriesByAccountId = new ConcurrentHashMap<>();
    private final Queue<Integer> releasedAccountIds = new ConcurrentLinkedQueue<>();

    /** Returns the budget that all connections of the account share. Each call needs one of {@link #releaseBudget}. */
    AccountBudget acquireBudget(int accountId, long nowNs) {
        return entriesByAccountId.compute(
                        accountId,
                        (_, entry) -> entry == null
                                ? new Entry(AccountBudget.createFull(nowNs), 1)
                                : new Entry(entry.budget, entry.connectionCount + 1))
                .budget;
    }

    void releaseBudget(int accountId, long nowNs) {
        entriesByAccountId.computeIfPresent(
                accountId, (_, entry) -> new Entry(entry.budget, entry.connectionCount - 1));
        releasedAccountIds.add(accountId);
        for (int count = 0; count < EVICTIONS_PER_RELEASE; count++) {
            Integer oldestId = releasedAccountIds.poll();
            if (oldestId != null) {
                evictIfUnused(oldestId, nowNs);
            }
        }
    }

    @Nullable
    AccountBudget findBudget(int accountId) {
        Entry entry = entriesByAccountId.get(accountId);
        return entry == null ? null : entry.budget;
    }

    private void evictIfUnused(int accountId, long nowNs) {
        Entry kept = entriesByAccountId.computeIfPresent(
                accountId, (_, entry) -> entry.connectionCount == 0 && entry.budget.isFull(nowNs) ? null : entry);
        if (kept != null && kept.connectionCount == 0) {
            releasedAccountIds.add(accountId);
        }
    }
}
