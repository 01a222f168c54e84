package com.lucerna.exchange.webapi.account;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OwnerTableTest {
    private final OwnerTable owners = new OwnerTable();
    private final FeedGroups firstThread = new FeedGroups(owners);
    private final FeedGroups secondThread = new FeedGroups(owners);

    @Test
    void theThreadsShareAnOwnersBudgetsUntilItsLastKeyLeaves() {
        FeedGroups.Group first = firstThread.joinGroup(5, 2);
        FeedGroups.Group second = secondThread.joinGroup(6, 2);
        assertThat(second.budgets).isSameAs(first.budgets);

        firstThread.leaveGroup(first);
        FeedGroups.Group third = firstThread.joinGroup(5, 2);
        assertThat(third.budgets).isSameAs(first.budgets);

        firstThread.leaveGroup(third);
        secondThread.leaveGroup(second);
        assertThat(firstThread.joinGroup(5, 2).budgets).isNotSameAs(first.budgets);
    }

    @Test
    void anAccountsFreeCopiesGoToItsOldestStreams() {
        OwnerBudgets budgets = firstThread.joinGroup(5, 2).budgets;
        budgets.setStreamCount(5, 70, 1);
        budgets.setStreamCount(5, 60, 2);
        budgets.setStreamCount(5, 80, 1);
        budgets.setStreamCount(6, 90, 1);

        assertThat(new int[] {
                    budgets.countFreeCopies(5, 70),
                    budgets.countFreeCopies(5, 60),
                    budgets.countFreeCopies(5, 80),
                    budgets.countFreeCopies(6, 90)
                })
                .containsExactly(2, 1, 0, 2);
        budgets.setStreamCount(5, 60, 0);
        assertThat(budgets.countFreeCopies(5, 80)).isOne();
    }
}
