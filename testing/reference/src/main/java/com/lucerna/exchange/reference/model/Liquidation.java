package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Arithmetic.divideCeil;
import static com.lucerna.exchange.reference.model.Arithmetic.divideFloor;
import static com.lucerna.exchange.reference.model.Arithmetic.multiply;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Runs one liquidation order, in the book or against the deleveraging queue. */
final class Liquidation {
    private static final int MAX_STEPS = 64;

    private record Prices(long bankruptcyTicks, long lossLimitTicks, long deleveragingTicks) {}

    private final ExchangeState state;
    private final EventWriter events;
    private final OrderRegistry registry;
    private final Ledger ledger;
    private final Matching matching;

    Liquidation(ExchangeState state, EventWriter events, OrderRegistry registry, Ledger ledger, Matching matching) {
        this.state = state;
        this.events = events;
        this.registry = registry;
        this.ledger = ledger;
        this.matching = matching;
    }

    /** Returns the largest position that can be liquidated now. */
    Optional<Position> selectPosition(Account account) {
        List<Position> livePositions = account.getNonzeroPositions().stream()
                .filter(position -> position.market.isLive(state.steadyMs))
                .filter(position -> !state.staleMarks.isStale(position.market))
                .toList();
        return livePositions.stream()
                .max(Comparator.comparingLong(Position::computeNotional)
                        .thenComparingInt(candidate -> -candidate.market.id))
                .filter(_ -> state.hasRules(RulesVersion.V3)
                        || livePositions.size() == account.getNonzeroPositions().size());
    }

    /** Returns the number of steps, which is 0 only if the order is blocked. */
    int runLiquidationOrder(Account account, Position position) {
        Market market = position.market;
        Prices prices = state.hasRules(RulesVersion.V3)
                ? computePrices(account, position)
                : computeVersion2Prices(account, position);
        var order = new Order(account, market, Arithmetic.getOpposite(position.getSide()));
        long slippageLimitTicks = market.computeEdgePrice(order.side, market.parameters.liquidationSlippagePpm);
        order.priceTicks = position.lots > 0
                ? Math.max(prices.lossLimitTicks(), slippageLimitTicks)
                : Math.min(prices.lossLimitTicks(), slippageLimitTicks);
        boolean isInBook = findMaker(order).isPresent();
        if (!isInBook) {
            order.priceTicks = prices.deleveragingTicks();
        }
        return runSteps(order, isInBook, prices.bankruptcyTicks());
    }

    int runSettlementOrder(Account account, Position position) {
        var order = new Order(account, position.market, Arithmetic.getOpposite(position.getSide()));
        order.priceTicks = position.market.markTicks;
        return runSteps(order, false, order.priceTicks);
    }

    private Prices computePrices(Account account, Position position) {
        Market market = position.market;
        int sign = Long.signum(position.lots);
        long equity = account.computeEquity();
        long tickValue = market.computeNotional(1, Math.abs(position.lots));
        long share = divideFloor(
                        multiply(Math.abs(equity), market.computeMargin(position.computeNotional()) / 2),
                        Math.max(1, account.computeMaintenanceMargin()))
                .longValueExact();
        if (equity > 0) {
            share = Math.min(share, Math.max(0, equity - state.staleMarks.computeStaleMargin(account, market)));
        }
        if (state.hasRules(RulesVersion.V4)) {
            long nonLiveNotional = account.getNonzeroPositions().stream()
                    .filter(other -> !other.market.isLive(state.steadyMs))
                    .mapToLong(Position::computeNotional)
                    .sum();
            long allowance = Math.min(share, Math.max(0, equity - nonLiveNotional));
            long lossTicks = allowance / tickValue;
            if (nonLiveNotional > 0) {
                long basisGain = account.getNonzeroPositions().stream()
                        .filter(other -> other.market.isLive(state.steadyMs))
                        .mapToLong(other -> other.market.computeNotional(
                                other.market.markTicks - other.market.indexTicks, other.lots))
                        .sum();
                long freeTicks = Math.max(0, equity - basisGain - nonLiveNotional) / tickValue;
                lossTicks = Math.min(
                        lossTicks,
                        Math.max(
                                freeTicks + sign * (market.markTicks - market.indexTicks),
                                -(nonLiveNotional / tickValue)));
            }
            return new Prices(
                    market.offsetPrice(
                            market.markTicks, multiply(-sign, Math.floorDiv(equity < 0 ? -share : share, tickValue))),
                    market.offsetPrice(market.markTicks, multiply(-sign, lossTicks)),
                    market.offsetPrice(market.markTicks, multiply(-sign, Math.min(0, lossTicks))));
        }
        if (equity >= 0) {
            long bankruptcyTicks = market.offsetPrice(market.markTicks, multiply(-sign, share / tickValue));
            return new Prices(bankruptcyTicks, bankruptcyTicks, market.markTicks);
        }
        long allowance = Math.min(share, Math.max(0, state.fund.cash + equity));
        return new Prices(
                market.offsetPrice(market.markTicks, multiply(sign, Math.ceilDiv(share, tickValue))),
                market.offsetPrice(market.markTicks, multiply(-sign, allowance / tickValue)),
                market.markTicks);
    }

    private Prices computeVersion2Prices(Account account, Position position) {
        Market market = position.market;
        int sign = Long.signum(position.lots);
        long equity = account.computeEquity();
        long tickValue = market.computeNotional(1, Math.abs(position.lots));
        BigInteger deficitTicks =
                divideCeil(multiply(Math.max(0, -equity), market.markTicks), account.computeGrossNotional());
        long bankruptcyTicks = market.offsetPrice(market.markTicks, deficitTicks.multiply(BigInteger.valueOf(sign)));
        long lossLimitTicks = market.offsetPrice(
                bankruptcyTicks, multiply(-sign, Math.addExact(Math.max(0, equity), state.fund.cash) / tickValue));
        boolean isFundSufficient =
                state.fund.cash >= Math.multiplyExact(Math.abs(bankruptcyTicks - market.markTicks), tickValue);
        return new Prices(bankruptcyTicks, lossLimitTicks, isFundSufficient ? market.markTicks : bankruptcyTicks);
    }

    private int runSteps(Order order, boolean isInBook, long bankruptcyTicks) {
        Account account = order.account;
        Market market = order.market;
        Position position = account.getPosition(market);
        List<Account> counterparties = new ArrayList<>();
        int stepCount = 0;
        while (stepCount < MAX_STEPS
                && position.lots != 0
                && (market.mode == MarketMode.SETTLING || account.computeEquity() < account.computeMaintenanceMargin())
                && (isInBook
                        ? stepInBook(order, bankruptcyTicks, counterparties)
                        : stepInQueue(order, bankruptcyTicks, counterparties))) {
            stepCount++;
        }
        counterparties.forEach(counterparty -> registry.trimCounterparty(counterparty, market));
        if (stepCount == 0) {
            account.getNonzeroPositions()
                    .forEach(blocked -> blocked.market.requestedQueues.add(Arithmetic.getOpposite(blocked.getSide())));
        }
        return stepCount;
    }

    /** Returns the first reached order if it can be removed, and otherwise the first that can trade. */
    private Optional<Order> findMaker(Order order) {
        List<Order> makers =
                order.market.findReachedOrders(order.side, order.priceTicks).toList();
        return makers.stream()
                .findFirst()
                .filter(matching::isRemovable)
                .or(() -> makers.stream().filter(matching::isStep).findFirst());
    }

    /** Takes one step against the book, or returns false if the order reaches no resting order. */
    private boolean stepInBook(Order order, long bankruptcyTicks, List<Account> counterparties) {
        Market market = order.market;
        Account account = order.account;
        Order maker = findMaker(order).orElse(null);
        if (maker == null) {
            return false;
        }
        Matching.Step step = matching.planStep(
                order,
                account,
                Math.abs(account.getPosition(market).lots),
                maker,
                maker.account,
                maker.getRemainingLots());
        if (step.removeReason() != null) {
            matching.removeMaker(maker, step.removeReason());
            return true;
        }
        long fullPenalty = Arithmetic.applyPpmCeil(
                market.computeNotional(maker.priceTicks, step.lots()), market.parameters.liquidationPenaltyPpm);
        long equityAfterFill = account.simulateFill(market, order.side, maker.priceTicks, step.lots(), 0)
                .computeEquity();
        long penalty =
                state.fund.cash > ExchangeState.BALANCE_LIMIT ? 0 : Math.min(fullPenalty, Math.max(0, equityAfterFill));
        if (state.hasRules(RulesVersion.V3)) {
            long surplusTicks = Arithmetic.getSign(order.side) * (bankruptcyTicks - maker.priceTicks);
            penalty = Math.min(penalty, Math.max(0, market.computeNotional(surplusTicks, step.lots())));
        }
        var fill = new EventWriter.Fill(
                account, market, order.side, FillKind.LIQUIDATION, 0, maker.priceTicks, step.lots(), penalty);
        updateClaim(fill);
        matching.executeTrade(maker, fill);
        coverShortfall(fill, bankruptcyTicks);
        counterparties.add(maker.account);
        return true;
    }

    /** Trades with the head of the deleveraging queue, or returns false if the queue is empty. */
    private boolean stepInQueue(Order order, long bankruptcyTicks, List<Account> counterparties) {
        Market market = order.market;
        Map<Integer, Long> scores = market.getDeleverageQueue(order.side);
        if (scores.isEmpty()) {
            return false;
        }
        Account counterparty = state.getAnyAccount(Collections.max(
                        scores.entrySet(),
                        Map.Entry.<Integer, Long>comparingByValue().thenComparingInt(entry -> -entry.getKey()))
                .getKey());
        long lots = Math.min(
                Math.abs(order.account.getPosition(market).lots), Math.abs(counterparty.getPosition(market).lots));
        var fill = new EventWriter.Fill(
                order.account, market, order.side, FillKind.DELEVERAGE, 0, order.priceTicks, lots, 0);
        state.fillCount++;
        state.deleverageCount += market.mode == MarketMode.SETTLING ? 0 : 1;
        state.isScanRequested = true;
        events.emitTradeEvent(fill, 0, 0);
        state.insurance.setClaim(counterparty, -counterparty.computeEquity());
        ledger.applyFill(new EventWriter.Fill(
                counterparty,
                market,
                Arithmetic.getOpposite(order.side),
                FillKind.DELEVERAGE,
                0,
                order.priceTicks,
                lots,
                0));
        if (state.hasRules(RulesVersion.V4)
                && order.priceTicks != market.markTicks
                && counterparty.computeEquity() < counterparty.computeMaintenanceMargin()) {
            state.solvency.beginHold(true);
        }
        updateClaim(fill);
        ledger.applyFill(fill);
        coverShortfall(fill, bankruptcyTicks);
        counterparties.add(counterparty);
        return true;
    }

    /** Must precede the fill. */
    private void updateClaim(EventWriter.Fill fill) {
        Account filledAccount =
                fill.account().simulateFill(fill.market(), fill.side(), fill.priceTicks(), fill.lots(), fill.fee());
        state.insurance.setClaim(fill.account(), -filledAccount.computeEquity());
    }

    private void coverShortfall(EventWriter.Fill fill, long bankruptcyTicks) {
        long shortfallTicks = Arithmetic.getSign(fill.side()) * (fill.priceTicks() - bankruptcyTicks);
        ledger.payInsurance(
                fill.account(), fill.market().id, fill.market().computeNotional(shortfallTicks, fill.lots()));
    }
}
