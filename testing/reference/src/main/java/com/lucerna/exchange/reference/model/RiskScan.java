package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Arithmetic.divideFloor;
import static com.lucerna.exchange.reference.model.Arithmetic.multiply;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Visits the accounts in slices: settles funding, starts liquidations and ranks positions for deleveraging. */
final class RiskScan {
    private static final int ROUTINE_SLICE_BUDGET = 256;
    private static final long MAX_TOTAL = 1L << 60;
    private static final int FIRST_ACCOUNT_ID = 2;
    private static final int RANKING_COST = 3;
    private static final int SETTLEMENT_COST = 4;
    private static final int STEP_COST = 12;

    private enum Phase {
        IDLE,
        SCANNING,
        RANKING,
        MEASURING,
        COLLECTING
    }

    private final ExchangeState state;
    private final OrderRegistry registry;
    private final Ledger ledger;
    private final Liquidation liquidation;
    private final Pricing pricing;
    private final OrderEntry orderEntry;
    private final Haircut haircut;
    private Phase phase = Phase.IDLE;
    private int cursor;
    private int fundingCursor;
    private int budget;
    private long scanDeficit;
    private long scanCount;
    private int scanLevel;

    RiskScan(
            ExchangeState state,
            OrderRegistry registry,
            Ledger ledger,
            Liquidation liquidation,
            Pricing pricing,
            OrderEntry orderEntry) {
        this.orderEntry = orderEntry;
        this.pricing = pricing;
        this.state = state;
        this.registry = registry;
        this.ledger = ledger;
        this.liquidation = liquidation;
        haircut = new Haircut(state, ledger);
    }

    boolean hasPendingWork() {
        return hasScanWork() || hasFundingWork();
    }

    private boolean hasFundingWork() {
        return state.hasRules(RulesVersion.V7)
                && (fundingCursor != 0
                        || state.markets.values().stream().anyMatch(market -> market.unsettledFunding != 0));
    }

    private boolean hasScanWork() {
        return (phase != Phase.IDLE || state.isScanRequested) && !state.pausesTriggers() && !hasOutdatedOpenInterest();
    }

    private boolean hasOutdatedOpenInterest() {
        return state.markets.values().stream()
                .anyMatch(market -> state.isOutdated(market) && state.computeOpenInterestLots(market) > 0);
    }

    void runSlice() {
        budget = state.hasRules(RulesVersion.V3) && !state.solvency.isHolding
                ? ROUTINE_SLICE_BUDGET
                : state.urgentSliceBudget;
        if (hasScanWork()) {
            scanAccounts();
        }
        budget = Math.max(budget, 64);
        state.outputCount = 0;
        while (budget > 0 && !state.isOutputBudgetSpent() && hasFundingWork()) {
            settleNextAccount();
        }
    }

    private void settleNextAccount() {
        if (fundingCursor == 0) {
            state.markets.values().forEach(market -> market.scanFunding = 0);
        }
        Optional<Account> account = state.accounts.tailMap(Math.max(fundingCursor, FIRST_ACCOUNT_ID)).values().stream()
                .filter(candidate -> candidate.scanLevel != ScanLevels.IDLE)
                .findFirst();
        if (account.isEmpty()) {
            state.markets.values().forEach(market -> market.unsettledFunding = market.scanFunding);
            fundingCursor = 0;
            return;
        }
        budget -= 1 + computePositionCost(account.get(), 1);
        settleFunding(account.get());
        fundingCursor = account.get().id + 1;
    }

    private void settleFunding(Account account) {
        for (Position position : account.getNonzeroPositions()) {
            if (position.fundingIndex != position.market.fundingIndex) {
                budget -= SETTLEMENT_COST;
                ledger.settleFunding(account, position);
            }
        }
    }

    private void scanAccounts() {
        while (budget > 0 && !state.isOutputBudgetSpent() && (phase != Phase.IDLE || state.isScanRequested)) {
            if (phase == Phase.IDLE || cursor > state.accounts.lastKey()) {
                startNextPhase();
                continue;
            }
            cursor = state.hasRules(RulesVersion.V3)
                    ? Objects.requireNonNull(state.accounts.ceilingKey(cursor))
                    : cursor;
            Account account = state.accounts.get(cursor);
            if (account != null && account.scanLevel > (phase == Phase.SCANNING ? scanLevel : ScanLevels.ALL_ACTIVE)) {
                cursor++;
                continue;
            }
            budget--;
            if (account != null && phase != Phase.SCANNING) {
                budget -= computePositionCost(account, RANKING_COST);
                if (phase == Phase.RANKING) {
                    rankPositions(account);
                } else {
                    budget -= haircut.visitAccount(account, phase == Phase.MEASURING);
                }
            }
            if (account == null || phase != Phase.SCANNING || visitAccount(account)) {
                cursor++;
            }
        }
    }

    /** Drops the state that rules version 5 lacks. */
    void returnToVersion5() {
        abandonHaircut();
        haircut.clearMeasurement();
        state.insurance.returnToVersion5();
        state.solvency.clearDriftOffsets();
    }

    private void abandonHaircut() {
        phase = phase == Phase.MEASURING || phase == Phase.COLLECTING ? Phase.RANKING : phase;
    }

    /** Drops the state that rules version 4 lacks. */
    void returnToVersion4() {
        state.scanLevels.returnToVersion4();
        scanLevel = 0;
        state.markets.values().forEach(market -> {
            market.markSourceTimeMs = 0;
            market.outageEndTimeMs = 0;
            market.maxFillDrift = 0;
            market.minFillDrift = 0;
        });
        state.insurance.returnToVersion4();
    }

    /** Drops the state that rules version 2 lacks. */
    void returnToVersion2() {
        abandonHaircut();
        scanDeficit = 0;
        state.solvency.deficit = 0;
        state.markets.values().forEach(market -> {
            market.unsettledFunding = 0;
            market.scanFunding = 0;
        });
        state.solvency.beginScan();
        state.solvency.endHold();
        state.markets.values().stream().filter(Market::isRetired).forEach(market -> market.mode = MarketMode.HALTED);
    }

    private void startNextPhase() {
        cursor = FIRST_ACCOUNT_ID;
        if (phase == Phase.SCANNING) {
            endScanning();
        } else if (phase == Phase.MEASURING) {
            if (haircut.beginCollecting()) {
                phase = Phase.COLLECTING;
            } else if (!haircut.selectNextSource()) {
                phase = Phase.IDLE;
            }
        } else {
            state.markets.values().forEach(market -> market.requestedQueues.clear());
            scanLevel = state.scanLevels.beginScan();
            if (!state.hasRules(RulesVersion.V7)) {
                state.markets.values().forEach(market -> market.scanFunding = 0);
            }
            state.solvency.beginScan();
            phase = Phase.SCANNING;
            scanCount++;
        }
    }

    private void endScanning() {
        phase = Phase.IDLE;
        state.solvency.deficit = scanDeficit;
        scanDeficit = 0;
        haircut.clearMeasurement();
        state.insurance.clearCoveredExcess();
        for (Market market : state.markets.values()) {
            market.unsettledFunding = state.hasRules(RulesVersion.V7) ? market.unsettledFunding : market.scanFunding;
            market.getDeleverageQueue(Side.BUY).clear();
            market.getDeleverageQueue(Side.SELL).clear();
            if (!market.requestedQueues.isEmpty()) {
                phase = Phase.RANKING;
            }
            if (market.mode == MarketMode.SETTLING) {
                if (state.computeOpenInterestLots(market) == 0
                        && state.openOrders.values().stream().noneMatch(order -> order.market.id == market.id)) {
                    pricing.changeMode(market, MarketMode.DELISTED);
                } else {
                    state.scanLevels.requestScan(ScanLevels.ALL_ACTIVE);
                }
            }
        }
        if (phase == Phase.IDLE && state.insurance.computeShortfall() > 0) {
            state.solvency.beginHold(false);
            phase = Phase.MEASURING;
        } else if (phase == Phase.IDLE) {
            state.solvency.endHold();
        }
    }

    private void rankPositions(Account account) {
        for (Position position : account.getNonzeroPositions()) {
            if (position.market.requestedQueues.contains(position.getSide())) {
                position.market
                        .getDeleverageQueue(position.getSide())
                        .put(account.id, computeScore(position, account.computeEquity()));
            }
        }
    }

    private static long computeScore(Position position, long equity) {
        if (equity <= 0) {
            return 0;
        }
        long notional = position.computeNotional();
        long profitPpm = position.lots > 0
                ? computeRatioPpm(notional, position.cost)
                : computeRatioPpm(-position.cost, notional);
        return profitPpm * computeRatioPpm(notional, equity);
    }

    private static long computeRatioPpm(long numerator, long denominator) {
        return Arithmetic.clampToRange(
                divideFloor(multiply(numerator, Arithmetic.MILLION), denominator), 0, Arithmetic.BILLION);
    }

    /** Returns whether the cursor advances. */
    private boolean visitAccount(Account account) {
        state.insurance.setClaim(account, -account.computeEquity());
        List<Position> positions = account.getNonzeroPositions();
        budget -= computePositionCost(account, 1);
        account.scanLevel = 0;
        if (!state.hasRules(RulesVersion.V7)) {
            settleFunding(account);
        }
        if (positions.isEmpty()) {
            ledger.payInsurance(account, 0, Long.MAX_VALUE);
            countDeficit(account);
        }
        state.markets.values().stream()
                .filter(market -> market.mode == MarketMode.SETTLING)
                .forEach(market -> registry.voidOrders(account, market.id, SideFilter.BOTH, OrderReason.DELISTING));
        for (Position position : positions) {
            if (position.market.mode == MarketMode.SETTLING) {
                boolean isBlocked = chargeOrder(liquidation.runSettlementOrder(account, position));
                if (isBlocked && state.hasRules(RulesVersion.V4)) {
                    countDeficit(account);
                }
                return isBlocked;
            }
        }
        if (positions.isEmpty() || account.computeEquity() >= account.computeMaintenanceMargin()) {
            account.isLiquidating = false;
            boolean isIdle = state.hasRules(RulesVersion.V5)
                    && scanCount % 1_024 == 0
                    && positions.isEmpty()
                    && account.openOrders.isEmpty()
                    && account.cash >= 0
                    && state.solvency.computeHeldGain(account) == 0;
            account.scanLevel = isIdle ? ScanLevels.IDLE : state.scanLevels.computeLevelAfterVisit(account);
            return true;
        }
        if (state.steadyMs < state.graceEndTimeMs && account.computeEquity() >= 0 && !account.isLiquidating) {
            if (state.hasRules(RulesVersion.V4)) {
                state.solvency.beginHold(true);
            }
            return true;
        }
        if (state.hasRules(RulesVersion.V6) && !account.isLiquidating) {
            budget -= orderEntry.fireReducingStops(account);
            if (account.computeEquity() >= account.computeMaintenanceMargin()
                    || (state.steadyMs < state.graceEndTimeMs && account.computeEquity() >= 0)) {
                return false;
            }
        }
        Optional<Position> position = liquidation.selectPosition(account);
        if (position.isEmpty()) {
            countDeficit(account);
            return true;
        }
        state.solvency.beginHold(false);
        if (!account.isLiquidating) {
            account.isLiquidating = true;
            registry.voidOrders(account, 0, SideFilter.BOTH, OrderReason.LIQUIDATION);
            state.liquidationCount++;
            state.bankruptcyCount += account.computeEquity() < 0 ? 1 : 0;
        }
        boolean isBlocked = chargeOrder(liquidation.runLiquidationOrder(account, position.get()));
        if (isBlocked) {
            countDeficit(account);
        }
        return isBlocked;
    }

    private int computePositionCost(Account account, int costBeforeVersion5) {
        int positionCount = account.getNonzeroPositions().size();
        return state.hasRules(RulesVersion.V5) ? Math.ceilDiv(positionCount, 4) : costBeforeVersion5 * positionCount;
    }

    private void countDeficit(Account account) {
        if (state.hasRules(RulesVersion.V3)) {
            scanDeficit = Math.min(MAX_TOTAL, Math.addExact(scanDeficit, Math.max(0, -account.computeEquity())));
        }
    }

    /** Returns whether the order was blocked. */
    private boolean chargeOrder(int stepCount) {
        budget -= STEP_COST * (1 + stepCount);
        return stepCount == 0;
    }
}
