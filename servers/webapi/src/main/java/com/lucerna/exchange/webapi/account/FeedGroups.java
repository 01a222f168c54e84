package com.lucerna.exchange.webapi.account;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Groups the keys of one thread by account, so that the work for an account's events does not grow with the number of its keys. A key
 * with a user data stream has a subscription of its own, because its revocation must end exactly that. All others share one.
 */
final class FeedGroups {

    /** The keys of one account. */
    static final class Group {
        final int accountId;
        final int ownerId;
        final OwnerBudgets budgets;

        final Set<AccountFeed> subscribedFeeds = new LinkedHashSet<>(2);

        private int keyCount;

        Group(int accountId, int ownerId, OwnerBudgets budgets) {
            this.accountId = accountId;
            this.ownerId = ownerId;
            this.budgets = budgets;
        }
    }

    private final Map<Integer, Group> groupsByAccountId = new HashMap<>();

    private final OwnerTable owners;

    FeedGroups(OwnerTable owners) {
        this.owners = owners;
    }

    /** Each call needs one of {@link #leaveGroup}. */
    Group joinGroup(int accountId, int ownerId) {
        Group group = groupsByAccountId.get(accountId);
        if (group == null) {

            group = new Group(accountId, ownerId, owners.acquireBudgets(ownerId));
            groupsByAccountId.put(accountId, group);
        }
        group.keyCount++;
        return group;
    }

    void leaveGroup(Group group) {
        if (--group.keyCount == 0) {
            groupsByAccountId.remove(group.accountId);
            owners.releaseBudgets(group.ownerId, group.budgets);
        }
    }
}
