package com.lucerna.exchange.engine.trading.risk;

import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.ScanLevels;
import com.lucerna.exchange.engine.trading.account.Ledger;
import com.lucerna.exchange.engine.trading.wire.OutputBudget;

/**
 * Settles the funding of all positions, in slices. Equity counts unsettled funding, so no liquidation has to wait for it. Before rules
 * version 7 each scanning phase of the {@link RiskScan} is the sweep.
 */
final class FundingSweep {
    /** Keeps funding from waiting for the end of a crash. */
    private static final int MIN_SLICE_BUDGET = 64;

    private static final int SETTLE_COST = 4;

    private final ExchangeState state;
    private final AccountState accounts;
    private final Ledger ledger;
    private final OutputBudget outputBudget;
    private final ScanPrefetcher prefetcher;

    /** The last funding version at which no market had unsettled funding. It spares most batches a pass over the markets. */
    private long settledVersion = Long.MIN_VALUE;

    FundingSweep(ExchangeState state, Ledger ledger, OutputBudget outputBudget, ScanPrefetcher prefetcher) {
        this.state = state;
        this.ledger = ledger;
        this.outputBudget = outputBudget;
        this.prefetcher = prefetcher;
        accounts = state.accounts;
    }

    boolean hasWork() {
        if (settledVersion == state.markets.getFundingVersion()
                || !state.getRules().sweepsFundingSeparately()) {
            return false;
        }
        // A sweep in progress leaves these amounts until its end.
        for (Market market : state.markets.changedMarkets.listMarkets()) {
            if (MarketRecord.UNSETTLED_FUNDING.get(market.record) != 0) {
                return true;
            }
        }
        settledVersion = state.markets.getFundingVersion();
        return false;
    }

    /** Uses the {@code spareBudget} that the risk scan has left. */
    void runSlice(int spareBudget) {
        outputBudget.beginPart();
        int budget = Math.max(spareBudget, MIN_SLICE_BUDGET);
        int cursor = GlobalRecord.FUNDING_CURSOR.get(state.global);
        while (budget > 0 && !outputBudget.isSpent() && (cursor != 0 || hasWork())) {
            if (cursor == 0) {
                beginSweep();
            }
            int accountId =
                    accounts.findScannedIdFrom(Math.max(cursor, RiskScan.FIRST_ACCOUNT_ID), ScanLevels.ALL_ACTIVE);
            if (accountId == IdSet.NO_ID) {
                endSweep();
                cursor = 0;
            } else {
                prefetcher.prefetchFrom(accountId, ScanLevels.ALL_ACTIVE, /* isRanking= */ true);
                long account = accounts.getAccount(accountId);
                budget -= RiskScan.computeVisitCost(AccountRecord.POSITION_COUNT.get(account)) + settleAccount(account);
                cursor = accountId + 1;
            }
        }
        GlobalRecord.FUNDING_CURSOR.set(state.global, cursor);
    }

    void beginSweep() {
        for (Market market : state.markets.changedMarkets.listMarkets()) {
            market.updateField(MarketRecord.SCAN_FUNDING, 0);
        }
    }

    /** Only the rates that were applied during the sweep remain unsettled. */
    void endSweep() {
        for (Market market : state.markets.changedMarkets.listMarkets()) {
            market.updateField(MarketRecord.UNSETTLED_FUNDING, MarketRecord.SCAN_FUNDING.get(market.record));
        }
    }

    /** Returns the cost. */
    int settleAccount(long account) {
        if (AccountRecord.POSITION_COUNT.get(account) == 0
                || AccountRecord.SETTLED_FUNDING_VERSION.get(account) == state.markets.getFundingVersion()) {
            return 0;
        }
        int accountId = AccountRecord.ACCOUNT_ID.get(account);
        int cost = 0;
        for (int marketId = 0;
                (marketId = AccountState.findNextPositionMarketId(account, marketId)) != AccountState.NO_MARKET; ) {
            if (ledger.settleFunding(
                    account, accounts.getPosition(accountId, marketId), state.markets.getMarket(marketId))) {
                cost += SETTLE_COST;
            }
        }
        AccountRecord.SETTLED_FUNDING_VERSION.set(account, state.markets.getFundingVersion());
        return cost;
    }
}
