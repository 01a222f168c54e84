package com.lucerna.exchange.engine.trading;

import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.Accounts;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.protocol.sbe.OrderReason;

/** Walks the accounts in bounded slices: settles funding, liquidates, and ranks positions for deleveraging. */
final class RiskScan {
    private static final int IDLE = 0;
    private static final int SCANNING = 1;
    private static final int RANKING = 2;
    private static final int FIRST_ACCOUNT_ID = 2;
    private static final int SLICE_BUDGET = 2_048;
    private static final int SETTLE_COST = 4;
    private static final int RANK_COST = 3;
    private static final int ORDER_COST = 12;
    private static final int STEP_COST = 12;
    private static final long MAX_SCORE_FACTOR = 1_000_000_000;

    private final ExchangeState state;
    private final long global;
    private final Accounts accounts;
    private final MarginCalculator margin;
    private final Ledger ledger;
    private final OrderRemover remover;
    private final Liquidator liquidator;
    private final ScanPrefetcher prefetcher;
    private int budget;

    RiskScan(ExchangeState state, MarginCalculator margin, Ledger ledger, OrderRemover remover, Liquidator liquidator) {
        this.state = state;
        this.margin = margin;
        this.ledger = ledger;
        this.remover = remover;
        this.liquidator = liquidator;
        global = state.global;
        accounts = state.accounts;
        prefetcher = new ScanPrefetcher(state, margin);
    }

    boolean hasWork() {
        return GlobalRecord.SCAN_PHASE.get(global) != IDLE || GlobalRecord.IS_SCAN_REQUESTED.get(global) != 0;
    }

    void runSlice() {
        for (budget = SLICE_BUDGET; budget > 0 && hasWork(); ) {
            int phase = GlobalRecord.SCAN_PHASE.get(global);
            int accountId = GlobalRecord.SCAN_CURSOR.get(global);
            if (phase == IDLE || accountId > accounts.getMaxAccountId()) {
                endPhase(phase);
                continue;
            }
            prefetcher.prefetchFrom(accountId, phase == RANKING);
            long account = accounts.getAccount(accountId);
            // An id without an account has a zero record, for which both phases cost 1 and do nothing.
            int positionCount = AccountRecord.POSITION_COUNT.get(account);
            budget -= 1 + positionCount * (phase == RANKING ? RANK_COST : 1);
            if (phase == RANKING) {
                rankPositions(account);
            }
            if (phase == RANKING || visitAccount(account, positionCount)) {
                GlobalRecord.SCAN_CURSOR.set(global, accountId + 1);
            }
        }
    }

    private void endPhase(int phase) {
        int nextPhase = phase == SCANNING ? IDLE : SCANNING;
        if (phase == SCANNING) {
            state.markets.discardDeleveragingQueues();
            GlobalRecord.RANKING_NUMBER.add(global, 1);
        } else {
            GlobalRecord.IS_SCAN_REQUESTED.set(global, 0);
        }
        for (Market market : state.markets.getListedMarkets()) {
            if (MarketRecord.REQUESTED_QUEUES.get(market.record) == 0) {
                continue;
            }
            if (phase == SCANNING) {
                nextPhase = RANKING;
            } else {
                market.prepareWrite();
                MarketRecord.REQUESTED_QUEUES.set(market.record, 0);
            }
        }
        GlobalRecord.SCAN_PHASE.set(global, nextPhase);
        GlobalRecord.SCAN_CURSOR.set(global, nextPhase == IDLE ? 0 : FIRST_ACCOUNT_ID);
    }

    /** Returns whether the cursor advances. */
    private boolean visitAccount(long account, int positionCount) {
        if (positionCount == 0) {
            ledger.payInsurance(account, 0, -AccountRecord.CASH.get(account));
        } else if (AccountRecord.SETTLED_FUNDING_VERSION.get(account) != state.markets.getFundingVersion()) {
            settleFunding(account);
        }
        if (positionCount == 0 || margin.meetsMaintenanceMargin(account)) {
            if (AccountRecord.IS_LIQUIDATING.get(account) != 0) {
                accounts.table.prepareWrite(account);
                AccountRecord.IS_LIQUIDATING.set(account, 0);
            }
            return true;
        }
        return !areAllMarketsLive(account) || !liquidateAccount(account);
    }

    private void settleFunding(long account) {
        int accountId = AccountRecord.ACCOUNT_ID.get(account);
        for (int marketId = 0;
                (marketId = Accounts.findNextPositionMarketId(account, marketId)) != Accounts.NO_MARKET; ) {
            if (ledger.settleFunding(
                    account, accounts.getPosition(accountId, marketId), state.markets.getMarket(marketId))) {
                budget -= SETTLE_COST;
            }
        }
        AccountRecord.SETTLED_FUNDING_VERSION.set(account, state.markets.getFundingVersion());
    }

    private boolean areAllMarketsLive(long account) {
        for (int marketId = 0;
                (marketId = Accounts.findNextPositionMarketId(account, marketId)) != Accounts.NO_MARKET; ) {
            if (!state.markets.getMarket(marketId).isLive(state.getNowMs())) {
                return false;
            }
        }
        return true;
    }

    /** Sends one liquidation order for the account that was evaluated last, and returns false if it was blocked. */
    private boolean liquidateAccount(long account) {
        if (AccountRecord.IS_LIQUIDATING.get(account) == 0) {
            accounts.table.prepareWrite(account);
            AccountRecord.IS_LIQUIDATING.set(account, 1);
            remover.voidAllOrders(AccountRecord.ACCOUNT_ID.get(account), OrderReason.LIQUIDATION);
            GlobalRecord.LIQUIDATION_COUNT.add(global, 1);
            GlobalRecord.BANKRUPTCY_COUNT.add(global, margin.equity < 0 ? 1 : 0);
        }
        int stepCount = liquidator.sendOrder(account);
        budget -= ORDER_COST + STEP_COST * stepCount;
        return stepCount > 0;
    }

    private void rankPositions(long account) {
        int accountId = AccountRecord.ACCOUNT_ID.get(account);
        boolean isEvaluated = false;
        for (int marketId = 0;
                (marketId = Accounts.findNextPositionMarketId(account, marketId)) != Accounts.NO_MARKET; ) {
            Market market = state.markets.getMarket(marketId);
            int requestedQueues = MarketRecord.REQUESTED_QUEUES.get(market.record);
            long position = accounts.getPosition(accountId, marketId);
            if (requestedQueues == 0
                    || (requestedQueues & (1 << Sides.getPositionSide(PositionRecord.LOTS.get(position)))) == 0) {
                continue;
            }
            if (!isEvaluated) {
                margin.evaluateAccount(account);
                isEvaluated = true;
            }
            accounts.positions.prepareWrite(position);
            PositionRecord.RANKING_SCORE.set(position, computeScore(position, market, margin.equity));
            PositionRecord.RANKING_NUMBER.set(position, GlobalRecord.RANKING_NUMBER.get(global));
            market.enqueuePosition(position, accounts.positions.getIndex(position));
        }
    }

    private static long computeScore(long position, Market market, long equity) {
        if (equity <= 0) {
            return 0;
        }
        int lots = PositionRecord.LOTS.get(position);
        long cost = PositionRecord.COST.get(position);
        long notional = market.getNotional(Math.abs(lots), market.getMarkTicks());
        long profit = lots > 0 ? computeFactor(notional, cost) : computeFactor(-cost, notional);
        return profit * computeFactor(notional, equity);
    }

    private static long computeFactor(long dividend, long divisor) {
        return Math.min(MAX_SCORE_FACTOR, Arithmetic.multiplyDivideDown(Arithmetic.MILLION, dividend, divisor));
    }
}
