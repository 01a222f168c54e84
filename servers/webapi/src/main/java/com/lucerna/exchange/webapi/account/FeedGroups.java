package com.lucerna.exchange.webapi.account;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Groups the keys in use by account, so that the work for an account's events does not grow with the number of its keys. A key
 * with a user data stream has a subscription of its own, because its revocation must end exactly that. All others share one.
 */
public final class FeedGroups {
    /** A trading program and its standby, whose events the account's rate limit already bounds. */
    static final int FREE_COPY_COUNT = 2;

    /** The keys of one account. */
    static final class Group {
        final int accountId;
        final int ownerId;
        final OwnerBudgets budgets;
        final ClosedOrders closedOrders = new ClosedOrders();

        /** Oldest first. */
        final List<AccountFeed> subscribedFeeds = new ArrayList<>();

        private int keyCount;

        Group(int accountId, int ownerId, OwnerBudgets budgets) {
            this.accountId = accountId;
            this.ownerId = ownerId;
            this.budgets = budgets;
        }

        /** Returns how many of the account's free copies the feeds before {@code feed} leave. */
        int countFreeCopies(AccountFeed feed) {
            int freeCount = FREE_COPY_COUNT;
            for (AccountFeed other : subscribedFeeds) {
                if (other.equals(feed) || freeCount <= 0) {
                    break;
                }
                freeCount -= other.getStreamCount();
            }
            return Math.max(0, freeCount);
        }
    }

    private final Map<Integer, Group> groupsByAccountId = new HashMap<>();

    /** Each call needs one of {@link #leaveGroup}. */
    Group joinGroup(int accountId, int ownerId) {
        Group group = groupsByAccountId.get(accountId);
        if (group == null) {
            OwnerBudgets budgets = groupsByAccountId.values().stream()
                    .filter(other -> other.ownerId == ownerId)
                    .map(other -> other.budgets)
                    .findAny()
                    .orElseGet(OwnerBudgets::new);
            group = new Group(accountId, ownerId, budgets);
            groupsByAccountId.put(accountId, group);
        }
        group.keyCount++;
        return group;
    }

    void leaveGroup(Group group) {
        if (--group.keyCount == 0) {
            groupsByAccountId.remove(group.accountId);
        }
    }
}
