package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Arithmetic.divideFloor;
import static com.lucerna.exchange.reference.model.Arithmetic.multiply;

import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import java.util.List;

/** Visits the accounts in slices: settles funding, starts liquidations and ranks positions for deleveraging. */
final class RiskScan {
    private static final int SLICE_BUDGET = 2048;
    private static final int FIRST_ACCOUNT_ID = 2;
    private static final int RANKING_COST = 3;
    private static final int SETTLEMENT_COST = 4;
    private static final int STEP_COST = 12;

    private enum Phase {
        IDLE,
        SCANNING,
        RANKING
    }

    private final ExchangeState state;
    private final OrderRegistry registry;
    private final Ledger ledger;
    private final Liquidation liquidation;
    private Phase phase = Phase.IDLE;
    private int cursor;
    private int budget;

    RiskScan(ExchangeState state, OrderRegistry registry, Ledger ledger, Liquidation liquidation) {
        this.state = state;
        this.registry = registry;
        this.ledger = ledger;
        this.liquidation = liquidation;
    }

    boolean hasPendingWork() {
        return phase != Phase.IDLE || state.isScanRequested;
    }

    void runSlice() {
        budget = SLICE_BUDGET;
        while (budget > 0 && hasPendingWork()) {
            if (phase == Phase.IDLE || cursor > state.accounts.lastKey()) {
                startNextPhase();
                continue;
            }
            budget--;
            Account account = state.accounts.get(cursor);
            if (account != null && phase == Phase.RANKING) {
                rankPositions(account);
            }
            if (account == null || phase == Phase.RANKING || visitAccount(account)) {
                cursor++;
            }
        }
    }

    private void startNextPhase() {
        cursor = FIRST_ACCOUNT_ID;
        if (phase == Phase.SCANNING) {
            phase = Phase.IDLE;
            for (Market market : state.markets.values()) {
                market.getDeleverageQueue(Side.BUY).clear();
                market.getDeleverageQueue(Side.SELL).clear();
                if (!market.requestedQueues.isEmpty()) {
                    phase = Phase.RANKING;
                }
            }
        } else {
            state.markets.values().forEach(market -> market.requestedQueues.clear());
            state.isScanRequested = false;
            phase = Phase.SCANNING;
        }
    }

    private void rankPositions(Account account) {
        for (Position position : account.getNonzeroPositions()) {
            budget -= RANKING_COST;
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
        List<Position> positions = account.getNonzeroPositions();
        budget -= positions.size();
        for (Position position : positions) {
            if (position.fundingIndex != position.market.fundingIndex) {
                budget -= SETTLEMENT_COST;
                ledger.settleFunding(account, position);
            }
        }
        if (positions.isEmpty()) {
            ledger.payInsurance(account, 0, Long.MAX_VALUE);
        }
        if (positions.isEmpty() || account.computeEquity() >= account.computeMaintenanceMargin()) {
            account.isLiquidating = false;
            return true;
        }
        if (!positions.stream().allMatch(position -> position.market.isLive(state.nowMs))) {
            return true;
        }
        if (!account.isLiquidating) {
            account.isLiquidating = true;
            registry.voidOrders(account, 0, SideFilter.BOTH, OrderReason.LIQUIDATION);
            state.liquidationCount++;
            state.bankruptcyCount += account.computeEquity() < 0 ? 1 : 0;
        }
        int stepCount = liquidation.runLiquidationOrder(account);
        budget -= STEP_COST * (1 + stepCount);
        return stepCount == 0;
    }
}
