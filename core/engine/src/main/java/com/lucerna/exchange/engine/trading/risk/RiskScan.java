package com.lucerna.exchange.engine.trading.risk;

import static com.lucerna.exchange.engine.state.ScanPhases.COLLECTING;
import static com.lucerna.exchange.engine.state.ScanPhases.IDLE;
import static com.lucerna.exchange.engine.state.ScanPhases.MEASURING;
import static com.lucerna.exchange.engine.state.ScanPhases.RANKING;
import static com.lucerna.exchange.engine.state.ScanPhases.SCANNING;

import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.OutageGrace;
import com.lucerna.exchange.engine.state.OutagePrices;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.ScanLevels;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.account.GainHold;
import com.lucerna.exchange.engine.trading.account.Ledger;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import com.lucerna.exchange.engine.trading.market.MarketModes;
import com.lucerna.exchange.engine.trading.order.OrderRemover;
import com.lucerna.exchange.engine.trading.order.Triggers;
import com.lucerna.exchange.engine.trading.wire.OutputBudget;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.SideFilter;

/** Walks the accounts in bounded slices: liquidates, ranks positions for deleveraging and cuts gains. */
public final class RiskScan {
    static final int FIRST_ACCOUNT_ID = 2;

    /** Keeps a routine scan out of the latency of orders. */
    private static final int ROUTINE_SLICE_BUDGET = 256;

    /** Applies during a gain hold, when accounts may await liquidation, unless the leader has logged another budget. */
    private static final int DEFAULT_URGENT_BUDGET = 2_048;

    private static final int MAX_URGENT_BUDGET = 65_536;

    /** With scan levels, a visit costs 1 for this many positions. Earlier rules charge 1 or {@link #RANK_COST} for each. */
    private static final int POSITIONS_PER_COST = 4;

    /** An account that is unused only briefly rarely becomes idle. */
    private static final int IDLE_CHECK_INTERVAL_SCANS = 1_024;

    private static final int RANK_COST = 3;
    private static final int ORDER_COST = 12;
    private static final int STEP_COST = 12;
    private static final long MAX_SCORE_FACTOR = 1_000_000_000;

    private final ExchangeState state;
    private final long global;
    private final AccountState accounts;
    private final MarginCalculator margin;
    private final Ledger ledger;
    private final OrderRemover remover;
    private final Triggers triggers;
    private final Liquidator liquidator;
    private final GainHold hold;
    private final Haircut haircut;
    private final MarketModes modes;
    private final ScanPrefetcher prefetcher;
    private final FundingSweep fundingSweep;
    private final OutputBudget outputBudget;
    private final int[] positionIndexes = AccountState.createPositionList();
    private int urgentBudget = DEFAULT_URGENT_BUDGET;
    private int budget;

    public RiskScan(
            ExchangeState state,
            MarginCalculator margin,
            Ledger ledger,
            OrderRemover remover,
            Triggers triggers,
            Liquidator liquidator,
            GainHold hold,
            MarketModes modes,
            OutputBudget outputBudget) {
        this.outputBudget = outputBudget;
        this.hold = hold;
        this.modes = modes;
        haircut = new Haircut(state, margin, hold, ledger);
        this.state = state;
        this.margin = margin;
        this.ledger = ledger;
        this.remover = remover;
        this.triggers = triggers;
        this.liquidator = liquidator;
        global = state.global;
        accounts = state.accounts;
        prefetcher = new ScanPrefetcher(state, margin);
        fundingSweep = new FundingSweep(state, ledger, outputBudget, new ScanPrefetcher(state, margin));
    }

    /** A {@code loggedBudget} that is not positive selects the default. */
    public void setUrgentBudget(int loggedBudget) {
        urgentBudget = loggedBudget <= 0 ? DEFAULT_URGENT_BUDGET : Math.min(loggedBudget, MAX_URGENT_BUDGET);
    }

    public boolean hasWork() {
        return hasScanWork() || fundingSweep.hasWork();
    }

    /**
     * The whole scan pauses while any position has an outdated mark: all accounts share the fund, the haircut and the
     * deleveraging queues, so the outcome for one depends on the equity of the others.
     */
    private boolean hasScanWork() {
        return isInProgressOrRequested() && !OutagePrices.pausesRiskScan(state);
    }

    private boolean isInProgressOrRequested() {
        return GlobalRecord.SCAN_PHASE.get(global) != IDLE || GlobalRecord.IS_SCAN_REQUESTED.get(global) != 0;
    }

    public void runSlice() {
        budget = hold.isActive() || !state.getRules().hasRoutineScanSlices() ? urgentBudget : ROUTINE_SLICE_BUDGET;
        if (hasScanWork()) {
            scanAccounts();
        }
        if (fundingSweep.hasWork()) {
            fundingSweep.runSlice(budget);
        }
    }

    private void scanAccounts() {
        while (budget > 0 && !outputBudget.isSpent() && isInProgressOrRequested()) {
            int phase = GlobalRecord.SCAN_PHASE.get(global);
            int maxLevel = phase == SCANNING ? GlobalRecord.SCAN_LEVEL.get(global) : ScanLevels.ALL_ACTIVE;
            int accountId =
                    phase == IDLE ? IdSet.NO_ID : findAccountIdFrom(GlobalRecord.SCAN_CURSOR.get(global), maxLevel);
            if (accountId == IdSet.NO_ID) {
                endPhase(phase);
                continue;
            }
            GlobalRecord.SCAN_CURSOR.set(global, accountId);
            prefetcher.prefetchFrom(accountId, maxLevel, phase != SCANNING);
            long account = accounts.getAccount(accountId);
            // Under rules version 2 an unused id is visited too. Its zero record costs 1 and has no effect.
            int positionCount = AccountRecord.POSITION_COUNT.get(account);
            budget -= computeVisitCost(phase, positionCount);
            switch (phase) {
                case RANKING -> rankPositions(account);
                case MEASURING -> budget -= haircut.measureGain(account);
                case COLLECTING -> budget -= haircut.collectShare(account);
                default -> {}
            }
            if (phase != SCANNING || visitAccount(account, positionCount)) {
                GlobalRecord.SCAN_CURSOR.set(global, accountId + 1);
            }
            if (phase == SCANNING && positionCount == 0 && becomesIdle(account)) {
                accounts.setScanLevel(account, ScanLevels.IDLE);
            }
        }
    }

    private int findAccountIdFrom(int minId, int maxLevel) {
        if (state.getRules().skipsUnusedAccountIds()) {
            return accounts.findScannedIdFrom(minId, maxLevel);
        }
        return minId <= accounts.getMaxAccountId() ? minId : IdSet.NO_ID;
    }

    private int computeVisitCost(int phase, int positionCount) {
        if (state.getRules().hasScanLevels()) {
            return computeVisitCost(positionCount);
        }
        return 1 + positionCount * (phase == SCANNING ? 1 : RANK_COST);
    }

    static int computeVisitCost(int positionCount) {
        return 1 + Math.ceilDiv(positionCount, POSITIONS_PER_COST);
    }

    /** For an account without positions that has just been visited. */
    private boolean becomesIdle(long account) {
        return GlobalRecord.RANKING_NUMBER.get(global) % IDLE_CHECK_INTERVAL_SCANS == 0
                && state.getRules().skipsIdleAccounts()
                && AccountRecord.OPEN_ORDER_COUNT.get(account) == 0
                && AccountRecord.CASH.get(account) >= 0
                && hold.computeHeldGain(account) == 0;
    }

    private void endPhase(int phase) {
        int nextPhase = switch (phase) {
            case SCANNING -> endScanning();
            case MEASURING -> haircut.endMeasuring();
            default -> beginScanning();
        };
        GlobalRecord.SCAN_PHASE.set(global, nextPhase);
        GlobalRecord.SCAN_CURSOR.set(global, nextPhase == IDLE ? 0 : FIRST_ACCOUNT_ID);
    }

    private int beginScanning() {
        GlobalRecord.IS_SCAN_REQUESTED.set(global, 0);
        int level = GlobalRecord.REQUESTED_SCAN_LEVEL.get(global);
        GlobalRecord.SCAN_LEVEL.set(global, level);
        GlobalRecord.REQUESTED_SCAN_LEVEL.set(global, ScanLevels.AT_RISK);
        if (level > ScanLevels.AT_RISK) {
            for (Market market : state.markets.getListedMarkets()) {
                ScanLevels.centerBands(market, level);
            }
        }
        for (Market market : state.markets.changedMarkets.listMarkets()) {
            if (MarketRecord.REQUESTED_QUEUES.get(market.record) != 0) {
                market.prepareWrite();
                MarketRecord.REQUESTED_QUEUES.set(market.record, 0);
            }
        }
        if (!state.getRules().sweepsFundingSeparately()) {
            fundingSweep.beginSweep();
        }
        hold.beginScan();
        state.markets.pruneChangedMarkets();
        return SCANNING;
    }

    /** Returns the next phase. */
    private int endScanning() {
        state.markets.discardDeleveragingQueues();
        GlobalRecord.RANKING_NUMBER.add(global, 1);
        haircut.endScan();
        modes.delistSettledMarkets();
        if (!state.getRules().sweepsFundingSeparately()) {
            fundingSweep.endSweep();
        }

        for (Market market : state.markets.changedMarkets.listMarkets()) {
            if (MarketRecord.REQUESTED_QUEUES.get(market.record) != 0) {
                return RANKING;
            }
        }
        if (haircut.getShortfall() > 0) {
            hold.holdForThisScan();
            return MEASURING;
        }
        hold.confirmSolvency();
        return IDLE;
    }

    /** Returns whether the cursor advances. */
    private boolean visitAccount(long account, int positionCount) {
        ledger.getInsuranceFund().updateClaim(account);
        if (positionCount == 0) {
            ledger.payInsurance(account, 0, -AccountRecord.CASH.get(account));
            haircut.recordEquity(AccountRecord.CASH.get(account));
        } else if (!state.getRules().sweepsFundingSeparately()) {
            budget -= fundingSweep.settleAccount(account);
        }
        long settledPosition =
                state.markets.getSettlingMarkets().length == 0 ? Table.NO_RECORD : leaveSettlingMarkets(account);
        if (settledPosition != Table.NO_RECORD) {
            accounts.setScanLevel(account, ScanLevels.AT_RISK);
            boolean isBlocked = chargeOrder(liquidator.settlePosition(settledPosition));
            if (isBlocked && state.getRules().countsDeficitOfBlockedSettlement()) {
                margin.evaluateAccount(account);
                haircut.recordEquity(margin.equity);
            }
            return isBlocked;
        }
        if (positionCount == 0 || margin.meetsMaintenanceMargin(account)) {
            endLiquidation(account);
            updateScanLevel(account);
            return true;
        }
        accounts.setScanLevel(account, ScanLevels.AT_RISK);
        if (defersLiquidation(account)) {
            if (state.getRules().holdsGainsUnderMargin()) {
                // Any move can bankrupt the account. The end of the grace period requests the next scan.
                hold.holdForNextScan();
            }
            return true;
        }
        if (AccountRecord.IS_LIQUIDATING.get(account) == 0 && state.getRules().firesStopsBeforeLiquidation()) {
            budget -= triggers.fireReducingStops(account);
            margin.evaluateAccount(account);
            if (margin.equity >= margin.maintenanceMargin || defersLiquidation(account)) {
                return false;
            }
        }
        long position = liquidator.findLiquidatablePosition(account);
        if (position != Table.NO_RECORD) {
            beginLiquidation(account);
            if (!chargeOrder(liquidator.liquidatePosition(position))) {
                return false;
            }
        }
        haircut.recordEquity(margin.equity);
        return true;
    }

    /** The account must be the one that was evaluated last. */
    private boolean defersLiquidation(long account) {
        return AccountRecord.IS_LIQUIDATING.get(account) == 0 && OutageGrace.isActive(state) && margin.equity >= 0;
    }

    /** An account without positions and orders stays in every scan, so that the idle check finds it. */
    private void updateScanLevel(long account) {
        if (!state.getRules().hasScanLevels()) {
            return;
        }
        if (AccountRecord.POSITION_COUNT.get(account) > 0) {
            margin.updateScanLevel(account, ScanLevels.MAX_BANDED);
        } else {
            boolean hasOnlyOrders =
                    AccountRecord.OPEN_ORDER_COUNT.get(account) > 0 && AccountRecord.CASH.get(account) >= 0;
            accounts.setScanLevel(account, hasOnlyOrders ? ScanLevels.ALL_ACTIVE : ScanLevels.AT_RISK);
        }
    }

    /** Voids the account's orders in the settling markets, and returns its first position there, or no record. */
    private long leaveSettlingMarkets(long account) {
        long firstPosition = Table.NO_RECORD;
        int firstMarketId = Integer.MAX_VALUE;
        for (int i = 0, count = accounts.listPositions(account, positionIndexes); i < count; i++) {
            long position = accounts.getPositionAt(positionIndexes[i]);
            int marketId = PositionRecord.MARKET_ID.get(position);
            if (state.markets.getMarket(marketId).hasMode(MarketMode.SETTLING)) {
                remover.voidPositionOrders(position, SideFilter.BOTH, OrderReason.DELISTING);
                if (PositionRecord.LOTS.get(position) != 0 && marketId < firstMarketId) {
                    firstPosition = position;
                    firstMarketId = marketId;
                }
            }
        }
        return firstPosition;
    }

    /** Takes the cost of an order from the budget, and returns whether the order was blocked. */
    private boolean chargeOrder(int stepCount) {
        budget -= ORDER_COST + STEP_COST * stepCount;
        return stepCount == 0;
    }

    /** The account must be the one that was evaluated last. */
    private void beginLiquidation(long account) {
        hold.holdForThisScan();
        if (AccountRecord.IS_LIQUIDATING.get(account) == 0) {
            accounts.table.prepareWrite(account);
            AccountRecord.IS_LIQUIDATING.set(account, 1);
            remover.voidAllOrders(AccountRecord.ACCOUNT_ID.get(account), OrderReason.LIQUIDATION);
            GlobalRecord.LIQUIDATION_COUNT.add(global, 1);
            GlobalRecord.BANKRUPTCY_COUNT.add(global, margin.equity < 0 ? 1 : 0);
        }
    }

    private void endLiquidation(long account) {
        if (AccountRecord.IS_LIQUIDATING.get(account) != 0) {
            accounts.table.prepareWrite(account);
            AccountRecord.IS_LIQUIDATING.set(account, 0);
        }
    }

    private void rankPositions(long account) {
        int accountId = AccountRecord.ACCOUNT_ID.get(account);
        boolean isEvaluated = false;
        for (int marketId = 0;
                (marketId = AccountState.findNextPositionMarketId(account, marketId)) != AccountState.NO_MARKET; ) {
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
            market.enqueuePosition(position, accounts.getPositionIndex(position));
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
