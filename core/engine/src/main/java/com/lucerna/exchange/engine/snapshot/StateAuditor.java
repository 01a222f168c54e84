package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.StateAudit;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.protocol.Limits;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks the invariants of a state from its records, which arrive in encoding order. It sums in arbitrary precision and
 * shares no arithmetic with the rules.
 */
final class StateAuditor {
    private static final BigInteger BILLION = BigInteger.TEN.pow(9);
    private static final int MARKET_ID_LIMIT = EngineLimits.MAX_MARKET_ID + 1;

    private final List<StateAudit.WithdrawalTotal> withdrawalTotals = new ArrayList<>();
    private final @Nullable EquityPages equities;
    private final long[] units = new long[MARKET_ID_LIMIT];
    private final long[] fundingIndexes = new long[MARKET_ID_LIMIT];
    private final long[] openInterestLots = new long[MARKET_ID_LIMIT];
    private final long[] longLots = new long[MARKET_ID_LIMIT];
    private final long[] shortLots = new long[MARKET_ID_LIMIT];
    /** All cash less all position costs. */
    private final ExactSum money = new ExactSum();
    /** Funding dust less unsettled funding, in billionths of a cash unit. */
    private BigInteger fundingBillionths = BigInteger.ZERO;

    private long depositCursor;
    private long depositedTotal;
    private long withdrawnTotal;
    private long accountDepositedTotal;
    private long accountWithdrawnTotal;
    private long insuranceCash;

    /** A 128-bit sum, which allocates nothing for each term. */
    private static final class ExactSum {
        private long high;
        private long low;

        void addTerm(long term) {
            low += term;
            high += (term >> 63) + (Long.compareUnsigned(low, term) < 0 ? 1 : 0);
        }

        BigInteger getValue() {
            return BigInteger.valueOf(high).shiftLeft(Long.SIZE).add(new BigInteger(Long.toUnsignedString(low)));
        }
    }

    /** {@code equities} gets each record too. */
    StateAuditor(@Nullable EquityPages equities) {
        this.equities = equities;
    }

    void addRecord(Section section, long record) {
        if (equities != null) {
            equities.addRecord(section, record);
        }
        switch (section) {
            case EXCHANGE -> {
                depositCursor = GlobalRecord.DEPOSIT_CURSOR.get(record);
                depositedTotal = GlobalRecord.DEPOSITED_TOTAL.get(record);
                withdrawnTotal = GlobalRecord.WITHDRAWN_TOTAL.get(record);
            }
            case MARKET -> addMarket(record);
            case ACCOUNT -> addAccount(record);
            case POSITION -> addPosition(record);
            default -> {}
        }
    }

    StateAudit createAudit() {
        List<String> violations = new ArrayList<>();
        BigInteger heldBillionths = money.getValue().multiply(BILLION).add(fundingBillionths);
        BigInteger expectedBillionths =
                BigInteger.valueOf(depositedTotal - withdrawnTotal).multiply(BILLION);
        if (!heldBillionths.equals(expectedBillionths)) {
            violations.add("money is not conserved: heldBillionths=" + heldBillionths + " expectedBillionths="
                    + expectedBillionths);
        }
        if (accountDepositedTotal != depositedTotal
                || accountWithdrawnTotal != withdrawnTotal
                || withdrawnTotal > depositedTotal) {
            violations.add("the transfer totals disagree: depositedTotal=" + depositedTotal + " accountDepositedTotal="
                    + accountDepositedTotal + " withdrawnTotal=" + withdrawnTotal + " accountWithdrawnTotal="
                    + accountWithdrawnTotal);
        }
        if (insuranceCash < 0) {
            violations.add("the insurance fund is negative: cash=" + insuranceCash);
        }
        for (int marketId = 0; marketId < MARKET_ID_LIMIT; marketId++) {
            if (longLots[marketId] != shortLots[marketId] || longLots[marketId] != openInterestLots[marketId]) {
                violations.add("marketId=" + marketId + " is unbalanced: longLots=" + longLots[marketId] + " shortLots="
                        + shortLots[marketId] + " openInterestLots=" + openInterestLots[marketId]);
            }
        }
        return new StateAudit(depositCursor, depositedTotal, withdrawnTotal, violations);
    }

    List<StateAudit.WithdrawalTotal> drainWithdrawalTotals() {
        List<StateAudit.WithdrawalTotal> totals = List.copyOf(withdrawalTotals);
        withdrawalTotals.clear();
        return totals;
    }

    private void addMarket(long market) {
        int marketId = MarketRecord.MARKET_ID.get(market);
        units[marketId] = MarketRecord.computeUnit(
                MarketRecord.TICK_SIZE_NANOS.get(market), MarketRecord.LOT_SIZE_NANOS.get(market));
        fundingIndexes[marketId] = MarketRecord.FUNDING_INDEX.get(market);
        openInterestLots[marketId] = MarketRecord.OPEN_INTEREST_LOTS.get(market);
        fundingBillionths = fundingBillionths.add(BigInteger.valueOf(MarketRecord.FUNDING_DUST.get(market)));
    }

    private void addAccount(long account) {
        int accountId = AccountRecord.ACCOUNT_ID.get(account);
        long withdrawnAmount = AccountRecord.WITHDRAWN_TOTAL.get(account);
        money.addTerm(AccountRecord.CASH.get(account));
        accountDepositedTotal += AccountRecord.DEPOSITED_TOTAL.get(account);
        accountWithdrawnTotal += withdrawnAmount;
        if (withdrawnAmount != 0) {
            withdrawalTotals.add(new StateAudit.WithdrawalTotal(accountId, withdrawnAmount));
        }
        if (accountId == Limits.INSURANCE_ACCOUNT_ID) {
            insuranceCash = AccountRecord.CASH.get(account);
        }
    }

    private void addPosition(long position) {
        int marketId = PositionRecord.MARKET_ID.get(position);
        int lots = PositionRecord.LOTS.get(position);
        longLots[marketId] += Math.max(0, lots);
        shortLots[marketId] += Math.max(0, -lots);
        money.addTerm(-PositionRecord.COST.get(position));
        long indexChange = fundingIndexes[marketId] - PositionRecord.FUNDING_INDEX.get(position);
        if (lots != 0 && indexChange != 0) {
            fundingBillionths = fundingBillionths.subtract(
                    BigInteger.valueOf(lots * units[marketId]).multiply(BigInteger.valueOf(indexChange)));
        }
    }
}
