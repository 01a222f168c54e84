package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.BalanceEventDecoder;
import com.lucerna.exchange.protocol.sbe.BalanceReason;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.MarginEventDecoder;
import com.lucerna.exchange.reference.driver.BatchExecutor;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.Queries;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks that a haircut takes only gains, without the engine's formula for them: it must not lower an account's profit
 * below the lowest profit that the account had after an earlier batch. An isolated position counts apart from the cross
 * margin. A haircut's event names no market, so an audited account may isolate only one.
 */
final class HaircutAuditor implements BatchExecutor {
    private record Balance(int accountId, boolean isIsolated) {}

    /** Gains and funding payments are rounded up for each fill and position. */
    private static final long ROUNDING_UNITS = 100;

    private final BatchExecutor executor;
    private final Map<Balance, Long> lowestProfits = new HashMap<>();
    private final Map<Integer, Long> transferredTotals = new TreeMap<>();
    private final Map<Integer, Long> movedMarginTotals = new TreeMap<>();
    private final Map<Integer, Long> isolatedCashBalances = new TreeMap<>();
    private long isolatedHaircutCount;

    HaircutAuditor(BatchExecutor executor) {
        this.executor = executor;
    }

    void addAccount(int accountId) {
        for (Balance balance : List.of(new Balance(accountId, false), new Balance(accountId, true))) {
            lowestProfits.put(balance, computeProfit(balance));
        }
    }

    long getIsolatedHaircutCount() {
        return isolatedHaircutCount;
    }

    @Override
    public byte[] executeBatch(long position, long timeMs, byte[] inputs) {
        byte[] records = executor.executeBatch(position, timeMs, inputs);
        if (lowestProfits.isEmpty()) {
            return records;
        }
        List<Balance> haircuts = new ArrayList<>();
        Output.splitRecords(records).forEach(output -> recordOutput(output, haircuts));
        for (Balance balance : haircuts) {
            Long lowestProfit = lowestProfits.get(balance);
            if (lowestProfit != null) {
                isolatedHaircutCount += balance.isIsolated() ? 1 : 0;
                assertThat(computeProfit(balance))
                        .as("profit after a haircut of %s", balance)
                        .isGreaterThanOrEqualTo(lowestProfit - ROUNDING_UNITS);
            }
        }
        lowestProfits.replaceAll((balance, profit) -> Math.min(profit, computeProfit(balance)));
        return records;
    }

    private void recordOutput(Output output, List<Balance> haircuts) {
        int accountId = output.key();
        switch (output.message().createDecoder()) {
            case MarginEventDecoder event -> {
                movedMarginTotals.merge(accountId, event.amount(), Long::sum);
                isolatedCashBalances.put(accountId, event.isolatedCash());
            }
            case FillEventDecoder event -> isolatedCashBalances.replace(accountId, event.isolatedCash());
            case BalanceEventDecoder event -> {
                Long previousCash = isolatedCashBalances.replace(accountId, event.isolatedCash());
                if (event.reason() == BalanceReason.TRANSFER) {
                    transferredTotals.merge(accountId, event.amount(), Long::sum);
                } else if (event.reason() == BalanceReason.HAIRCUT) {
                    haircuts.add(new Balance(accountId, previousCash != null && previousCash != event.isolatedCash()));
                }
            }
            default -> {}
        }
    }

    private long computeProfit(Balance balance) {
        int accountId = balance.accountId();
        if (balance.isIsolated() && !movedMarginTotals.containsKey(accountId)) {
            return 0;
        }
        AccountReplyDecoder account = answerQuery(accountId, Queries.ACCOUNT).decodeAs(AccountReplyDecoder.class);
        long isolatedProfit = -movedMarginTotals.getOrDefault(accountId, 0L);
        account.positions().forEach(_ -> {});
        for (AccountReplyDecoder.MarginsDecoder margin : account.margins()) {
            isolatedProfit += margin.equity();
        }
        return balance.isIsolated()
                ? isolatedProfit
                : account.equity()
                        + account.withdrawnTotal()
                        - account.depositedTotal()
                        - transferredTotals.getOrDefault(accountId, 0L)
                        - isolatedProfit;
    }

    @Override
    public EncodedMessage answerQuery(int accountId, EncodedMessage query) {
        return executor.answerQuery(accountId, query);
    }

    @Override
    public boolean hasPendingWork() {
        return executor.hasPendingWork();
    }

    @Override
    public long getNextDeadlineMs() {
        return executor.getNextDeadlineMs();
    }

    @Override
    public int getMinRulesVersion() {
        return executor.getMinRulesVersion();
    }

    @Override
    public void setRulesVersion(int rulesVersion) {
        executor.setRulesVersion(rulesVersion);
    }

    @Override
    public void close() {
        executor.close();
    }
}
