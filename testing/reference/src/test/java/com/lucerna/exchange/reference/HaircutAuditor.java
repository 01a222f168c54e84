package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.BalanceEventDecoder;
import com.lucerna.exchange.protocol.sbe.BalanceReason;
import com.lucerna.exchange.reference.driver.BatchExecutor;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.Queries;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks that a haircut takes only gains, without the engine's formula for them: it must not lower an account's profit
 * below the lowest profit that the account had after an earlier batch.
 */
final class HaircutAuditor implements BatchExecutor {
    /** Gains and funding payments are rounded up for each fill and position. */
    private static final long ROUNDING_UNITS = 100;

    private final BatchExecutor executor;
    private final Map<Integer, Long> lowestProfits = new TreeMap<>();
    private final Map<Integer, Long> transferredTotals = new TreeMap<>();

    HaircutAuditor(BatchExecutor executor) {
        this.executor = executor;
    }

    void addAccount(int accountId) {
        lowestProfits.put(accountId, computeProfit(accountId));
    }

    @Override
    public byte[] executeBatch(long position, long timeMs, byte[] inputs) {
        byte[] records = executor.executeBatch(position, timeMs, inputs);
        if (lowestProfits.isEmpty()) {
            return records;
        }
        for (Output output : Output.splitRecords(records)) {
            if (output.message().createDecoder() instanceof BalanceEventDecoder event
                    && event.reason() == BalanceReason.TRANSFER) {
                transferredTotals.merge(output.key(), event.amount(), Long::sum);
            }
        }
        for (Output output : Output.splitRecords(records)) {
            Long lowestProfit = lowestProfits.get(output.key());
            if (lowestProfit != null
                    && output.message().createDecoder() instanceof BalanceEventDecoder event
                    && event.reason() == BalanceReason.HAIRCUT) {
                assertThat(computeProfit(output.key()))
                        .as("profit after a haircut of accountId=%d", output.key())
                        .isGreaterThanOrEqualTo(lowestProfit - ROUNDING_UNITS);
            }
        }
        lowestProfits.replaceAll((accountId, profit) -> Math.min(profit, computeProfit(accountId)));
        return records;
    }

    private long computeProfit(int accountId) {
        AccountReplyDecoder account = answerQuery(accountId, Queries.ACCOUNT).decodeAs(AccountReplyDecoder.class);
        return account.equity()
                + account.withdrawnTotal()
                - account.depositedTotal()
                - transferredTotals.getOrDefault(accountId, 0L);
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
