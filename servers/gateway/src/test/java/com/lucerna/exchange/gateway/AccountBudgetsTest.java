package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AccountBudgetsTest {
    private static final int CONNECTED_ID = 1;
    private static final int INDEBTED_ID = 2;

    private final AccountBudgets budgets = new AccountBudgets();

    @Test
    void keepsOnlyTheBudgetsWithAConnectionOrADebt() {
        budgets.acquireBudget(CONNECTED_ID, 0);
        visitAccount(CONNECTED_ID, 1, 0);
        visitAccount(INDEBTED_ID, 5_000, 0);

        IntStream.range(3, 1_000).forEach(id -> visitAccount(id, 1, MILLISECONDS.toNanos(id)));
        assertThat(IntStream.range(0, 990).filter(id -> budgets.findBudget(id) != null))
                .containsExactly(CONNECTED_ID, INDEBTED_ID);

        IntStream.range(5_000, 5_010).forEach(id -> visitAccount(id, 1, MILLISECONDS.toNanos(id)));
        assertThat(budgets.findBudget(INDEBTED_ID)).isNull();
    }

    private void visitAccount(int accountId, int orderCount, long nowNs) {
        AccountBudget budget = budgets.acquireBudget(accountId, nowNs);
        budget.setRates(0, 1_000, 1_000, 1_000);
        budget.orders().acquireOnCredit(orderCount, nowNs);
        budgets.releaseBudget(accountId, nowNs);
    }
}
