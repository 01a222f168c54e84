package com.lucerna.exchange.webapi.account;

import org.agrona.collections.Int2ObjectHashMap;

/** The budgets of the owners that have a session on any thread of this gateway. Thread-safe. */
public final class OwnerTable {
    private final Int2ObjectHashMap<OwnerBudgets> budgetsByOwnerId = new Int2ObjectHashMap<>();

    /** Each call needs one of {@link #releaseBudgets}. */
    synchronized OwnerBudgets acquireBudgets(int ownerId) {
        OwnerBudgets budgets = budgetsByOwnerId.computeIfAbsent(ownerId, _ -> new OwnerBudgets());
        budgets.userCount++;
        return budgets;
    }

    synchronized void releaseBudgets(int ownerId, OwnerBudgets budgets) {
        if (--budgets.userCount == 0) {
            budgetsByOwnerId.remove(ownerId);
        }
    }
}
