package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Arithmetic.multiply;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.BookAction;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Executes orders against the book, step by step. */
final class Matching {
    private static final int MAX_STEPS = 512;
    private static final int FREE_STEPS = 16;
    private static final int ACCOUNT_STEPS = 2048;
    private static final int BATCH_STEPS = 16_384;

    /** What one step does: it removes the maker order, stops the taker, both, or trades {@code lots}. */
    record Step(
            @Nullable OrderReason removeReason, @Nullable OrderReason stopReason, long lots) {
        static Step createRemoval(OrderReason reason) {
            return new Step(reason, null, 0);
        }
    }

    /** What an order would do. */
    record DryRun(long filledLots, int stepCount, @Nullable OrderReason stopReason) {}

    private final ExchangeState state;
    private final EventWriter events;
    private final OrderRegistry registry;
    private final Ledger ledger;

    /** True while a stop fires under rules version 6. */
    boolean isFiringStop;

    Matching(ExchangeState state, EventWriter events, OrderRegistry registry, Ledger ledger) {
        this.state = state;
        this.events = events;
        this.registry = registry;
        this.ledger = ledger;
    }

    /**
     * Matches {@code order}, which is not in the book, then rests or closes it.
     *
     * @param listedPriceTicks the price at which the feed still shows the order, or 0
     * @return the number of steps
     */
    int executeOrder(Order order, OrderReason restReason, long listedPriceTicks) {
        List<Account> tradedAccounts = new ArrayList<>();
        OrderReason stopReason = null;
        int stepCount = 0;
        int lapsedCount = 0;
        int stepLimit = computeStepLimit(order);
        while (stopReason == null && order.getRemainingLots() > 0) {
            Optional<Order> reachedOrder =
                    order.market.findReachedOrders(order.side, order.priceTicks).findFirst();
            if (reachedOrder.isEmpty()) {
                break;
            }
            boolean isRemovable = isRemovable(reachedOrder.get())
                    || (state.hasRules(RulesVersion.V6)
                            && order.canRest()
                            && order.market
                                    .findReachedOrders(order.side, order.priceTicks)
                                    .noneMatch(this::isStep));
            boolean hasExtraBudget =
                    state.hasRules(RulesVersion.V4) && order.canRest() && state.extraRemovalCount < 32_768;
            if (!isStep(reachedOrder.get()) && isRemovable && (lapsedCount < stepLimit || hasExtraBudget)) {
                state.extraRemovalCount += lapsedCount < stepLimit ? 0 : 1;
                lapsedCount++;
                registry.removeOrder(
                        reachedOrder.get(),
                        registry.findLapseReason(reachedOrder.get()).orElseThrow());
                continue;
            }
            reachedOrder = order.market
                    .findReachedOrders(order.side, order.priceTicks)
                    .filter(this::isStep)
                    .findFirst();
            if (reachedOrder.isEmpty()) {
                stopReason = order.canRest() ? OrderReason.MATCH_LIMIT : null;
                break;
            }
            if (stepCount == stepLimit) {
                stopReason = OrderReason.MATCH_LIMIT;
                break;
            }
            stepCount++;
            Order maker = reachedOrder.get();
            Step step = planStep(
                    order, order.account, order.getRemainingLots(), maker, maker.account, maker.getRemainingLots());
            stopReason = step.stopReason();
            if (step.removeReason() != null) {
                removeMaker(maker, step.removeReason());
            } else if (step.lots() > 0) {
                recordFill(order, maker.priceTicks, step.lots());
                executeTrade(
                        maker,
                        new EventWriter.Fill(
                                order.account,
                                order.market,
                                order.side,
                                FillKind.TAKER,
                                order.id,
                                maker.priceTicks,
                                step.lots(),
                                computeTakerFee(order, maker, step.lots())));
                tradedAccounts.add(maker.account);
            }
        }
        boolean hasTraded = !tradedAccounts.isEmpty();
        if (stopReason == null
                && hasTraded
                && !canRemainderTrade(order, order.account, order.priceTicks, order.getRemainingLots())) {
            stopReason = OrderReason.MARGIN;
        }
        if (order.getRemainingLots() > 0
                && keepsRemainder(order, stopReason == null ? OrderReason.UNFILLED_REMAINDER : stopReason)) {
            deferOrder(order);
            if (listedPriceTicks != 0) {
                events.emitBookEvent(order, BookAction.REMOVE, listedPriceTicks);
                events.emitOrderEvent(order, restReason);
            } else if (hasTraded) {
                events.emitOrderEvent(order, OrderReason.TRADED);
            }
        } else {
            finishOrder(order, stopReason, restReason, listedPriceTicks);
        }
        tradedAccounts.forEach(account -> registry.trimCounterparty(account, order.market));
        if (stepCount > 0 || order.isReduceOnly || !state.hasRules(RulesVersion.V6)) {
            registry.trimReduceOnlyOrders(order.account, order.market);
        }
        state.workCount = stepCount;
        chargeSteps(order, stepCount + lapsedCount);
        return stepCount + lapsedCount;
    }

    boolean keepsRemainder(Order order, OrderReason reason) {
        return state.hasRules(RulesVersion.V5)
                && order.triggerKind != TriggerKind.NONE
                && switch (reason) {
                    case MATCH_LIMIT -> true;
                    case UNFILLED_REMAINDER -> order.isMarket;
                    case MARGIN ->
                        order.account.hasNonLivePosition(state.steadyMs)
                                || (order.account.isIsolated()
                                        && state.hasRules(RulesVersion.V6)
                                        && (order.account.getHolder().hasNonLivePosition(state.steadyMs)
                                                || state.hasOutdatedPosition(order.account.getHolder())))
                                || order.account.getPosition(order.market).getReducibleLots(order.side) > 0;
                    default -> false;
                };
    }

    void deferOrder(Order order) {
        order.status = OrderStatus.UNTRIGGERED;
        order.hasTriggered = false;
        order.priceTicks = order.isMarket ? 0 : order.priceTicks;
        order.isDeferred = true;
        order.deferralRound = state.retryRound;
    }

    /** Takes a maker order out of the book in a step. */
    void removeMaker(Order maker, OrderReason reason) {
        if (!keepsRemainder(maker, reason)) {
            registry.removeOrder(maker, reason);
            return;
        }
        maker.market.getBook(maker.side).remove(maker);
        events.emitBookEvent(maker, BookAction.REMOVE, maker.priceTicks);
        deferOrder(maker);
        events.emitOrderEvent(maker, reason);
    }

    /** Returns false if {@code lots} of the order would rest, and could fail the fill check with this account. */
    boolean canRemainderTrade(Order order, Account account, long priceTicks, long lots) {
        if (!state.hasRules(RulesVersion.V5) || !order.canRest()) {
            return true;
        }
        long reducibleLots = account.getPosition(order.market).getReducibleLots(order.side);
        int feePpm = Math.max(0, state.ownership.computeRates(order).makerPpm());
        return LongStream.of(1, reducibleLots, reducibleLots + 1, lots)
                .filter(fillLots -> fillLots >= 1 && fillLots <= lots)
                .allMatch(fillLots -> isFillAllowed(
                        account,
                        order,
                        priceTicks,
                        fillLots,
                        Arithmetic.applyPpmCeil(order.market.computeNotional(priceTicks, fillLots), feePpm),
                        0,
                        false));
    }

    /** Returns whether the order has lapsed even if an unconfirmed step is wrong. */
    boolean isRemovable(Order order) {
        return !order.isActive()
                || order.trimReason != null
                || order.isExpired(Math.max(state.earliestMs, state.latestMs - state.getUncertaintyMs()));
    }

    /** Returns whether meeting {@code maker} counts as a step. */
    boolean isStep(Order maker) {
        return !state.hasRules(RulesVersion.V3)
                || registry.findLapseReason(maker).isEmpty();
    }

    private int computeStepLimit(Order order) {
        int reduceOnlySteps = state.hasRules(RulesVersion.V7) ? 32_768 : 131_072;
        int batchSteps = order.isReduceOnly && state.hasRules(RulesVersion.V6) ? reduceOnlySteps : BATCH_STEPS;
        boolean hasBudget = getChargedSteps(order).getOrDefault(order.account.id, 0) < ACCOUNT_STEPS
                && getChargedSteps(order).values().stream().reduce(0, Integer::sum) < batchSteps;
        return hasBudget ? MAX_STEPS : FREE_STEPS;
    }

    private Map<Integer, Integer> getChargedSteps(Order order) {
        return order.isReduceOnly && state.hasRules(RulesVersion.V7)
                ? state.chargedReduceOnlySteps
                : state.chargedSteps;
    }

    private void chargeSteps(Order order, int stepCount) {
        if (state.hasRules(RulesVersion.V3) && stepCount > FREE_STEPS) {
            getChargedSteps(order).merge(order.account.id, stepCount, Integer::sum);
        }
    }

    /** Returns whether the fills of the order would pass their checks, and charges it for its steps if not. */
    boolean checkFills(Order order, long priceTicks, long lots) {
        DryRun dryRun = simulateOrder(order, priceTicks, lots);
        boolean reducesInPart = dryRun.filledLots() > 0
                && order.account.getPosition(order.market).getReducibleLots(order.side) > 0;
        if (dryRun.stopReason() != OrderReason.MARGIN || reducesInPart) {
            return true;
        }
        state.workCount = dryRun.stepCount();
        chargeSteps(order, state.workCount);
        return false;
    }

    /** Returns whether the order would fill whole, and charges it for the orders within its reach if not. */
    boolean checkFillOrKill(Order order, long priceTicks, long quantityLots) {
        if (simulateOrder(order, priceTicks, quantityLots).filledLots() == quantityLots) {
            return true;
        }
        state.workCount = (int) order.market
                .findReachedOrders(order.side, priceTicks)
                .filter(this::isStep)
                .limit(computeStepLimit(order))
                .count();
        chargeSteps(order, state.workCount);
        return false;
    }

    void finishOrder(Order order, @Nullable OrderReason stopReason, OrderReason restReason, long listedPriceTicks) {
        if (stopReason == null && order.getRemainingLots() > 0 && order.canRest()) {
            order.status = OrderStatus.OPEN;
            events.emitBookEvent(order, BookAction.ADD, order.priceTicks);
            order.priority = order.market.sequence;
            order.market.getBook(order.side).add(order);
            events.emitOrderEvent(order, restReason);
            return;
        }
        if (listedPriceTicks != 0) {
            events.emitBookEvent(order, BookAction.REMOVE, listedPriceTicks);
        }
        if (order.getRemainingLots() == 0) {
            registry.closeOrder(order, OrderStatus.FILLED, OrderReason.TRADED);
        } else {
            registry.closeOrder(
                    order, OrderStatus.CANCELLED, stopReason == null ? OrderReason.UNFILLED_REMAINDER : stopReason);
        }
    }

    /** Runs the steps on copies of the accounts. */
    DryRun simulateOrder(Order order, long priceTicks, long quantityLots) {
        Map<Integer, Account> makerCopies = new TreeMap<>();
        Map<QuoteGroup, QuoteGroup> groupCopies = new HashMap<>();
        Account takerCopy = order.account;
        long remainingLots = quantityLots;
        int stepCount = 0;
        for (Order maker : order.market
                .findReachedOrders(order.side, priceTicks)
                .filter(this::isStep)
                .toList()) {
            long makerLots = maker.getRemainingLots();
            QuoteGroup groupCopy = maker.quoteGroup == null
                    ? new QuoteGroup(0)
                    : groupCopies.computeIfAbsent(maker.quoteGroup, QuoteGroup::createCopy);
            while (makerLots > 0 && remainingLots > 0) {
                Account makerCopy = makerCopies.getOrDefault(maker.account.id, maker.account);
                Step step = groupCopy.isFrozen(state.steadyMs)
                        ? Step.createRemoval(OrderReason.QUOTE_PROTECTION)
                        : planStep(order, takerCopy, remainingLots, maker, makerCopy, makerLots);
                OrderReason stopReason =
                        ++stepCount > computeStepLimit(order) ? OrderReason.MATCH_LIMIT : step.stopReason();
                if (stopReason != null) {
                    return new DryRun(quantityLots - remainingLots, stepCount, stopReason);
                }
                if (step.removeReason() != null) {
                    break;
                }
                long lots = step.lots();
                makerCopies.put(
                        maker.account.id,
                        makerCopy.simulateFill(
                                order.market, maker.side, maker.priceTicks, lots, computeMakerFee(maker, lots, false)));
                takerCopy = takerCopy.simulateFill(
                        order.market, order.side, maker.priceTicks, lots, computeTakerFee(order, maker, lots));
                groupCopy.recordFill(maker, lots, state.steadyMs);
                makerLots -= lots;
                remainingLots -= lots;
            }
        }
        return new DryRun(
                quantityLots - remainingLots,
                stepCount,
                canRemainderTrade(order, takerCopy, priceTicks, remainingLots) ? null : OrderReason.MARGIN);
    }

    /** Decides one step without changing anything. A {@code taker} with a liquidating account is a liquidation order. */
    Step planStep(
            Order taker, Account takerAccount, long takerLots, Order maker, Account makerAccount, long makerLots) {
        Optional<OrderReason> lapseReason = registry.findLapseReason(maker);
        if (lapseReason.isPresent()) {
            return Step.createRemoval(lapseReason.get());
        }
        if (!taker.account.isLiquidating && state.ownership.isSelfTrade(makerAccount.id, takerAccount.id)) {
            return new Step(
                    taker.selfTrade == SelfTradeMode.CANCEL_TAKER ? null : OrderReason.SELF_TRADE,
                    taker.selfTrade == SelfTradeMode.CANCEL_MAKER ? null : OrderReason.SELF_TRADE,
                    0);
        }
        if (state.ownership.isRestricted(maker)) {
            return Step.createRemoval(OrderReason.RISK_CONTROL);
        }
        if (state.sessions.stream().anyMatch(session -> session.suspendsOrder(state, maker))) {
            return Step.createRemoval(OrderReason.DISCONNECT);
        }
        long lots = Math.min(takerLots, makerLots);
        if (maker.isReduceOnly) {
            lots = Math.min(lots, makerAccount.getPosition(maker.market).getReducibleLots(maker.side));
        }
        if (lots == 0) {
            return Step.createRemoval(OrderReason.REDUCE_ONLY);
        }
        boolean isLiquidation = taker.account.isLiquidating;
        if (!isFillAllowed(
                makerAccount, maker, maker.priceTicks, lots, computeMakerFee(maker, lots, isLiquidation), 0, false)) {
            return Step.createRemoval(OrderReason.MARGIN);
        }
        long rebate = Math.max(0, -computeMakerFee(maker, lots, false));
        if (!isLiquidation
                && !isFillAllowed(
                        takerAccount,
                        taker,
                        maker.priceTicks,
                        lots,
                        computeTakerFee(taker, maker, lots),
                        rebate,
                        isFiringStop)) {
            return new Step(null, OrderReason.MARGIN, 0);
        }
        return new Step(null, null, lots);
    }

    private boolean isFillAllowed(
            Account account,
            Order order,
            long priceTicks,
            long lots,
            long fee,
            long otherPartyRebate,
            boolean crossesSpread) {
        Market market = order.market;
        Account filled = account.simulateFill(market, order.side, priceTicks, lots, fee);
        long equity = filled.computeEquity();
        long maintenanceMargin = filled.computeMaintenanceMargin();
        boolean hasCollateral = !state.hasRules(RulesVersion.V3) || equity >= filled.computeCollateral(state.steadyMs);
        if (lots <= account.getPosition(market).getReducibleLots(order.side)) {
            long previousMargin = account.computeMaintenanceMargin();
            boolean keepsMarginRatio = multiply(equity, previousMargin)
                            .compareTo(multiply(Math.min(account.computeEquity(), previousMargin), maintenanceMargin))
                    >= 0;
            long priceLoss =
                    market.computeNotional(priceTicks - getFairTicks(market), Arithmetic.getSign(order.side) * lots);
            if (state.hasRules(RulesVersion.V4)
                    && priceLoss + otherPartyRebate
                            > (market.isLive(state.steadyMs) && !crossesSpread
                                    ? 0
                                    : (previousMargin - maintenanceMargin) / 10)
                    && !keepsOtherCollateral(account, filled, market)) {
                return false;
            }
            long staleMargin = state.staleMarks.computeStaleMargin(account, market);
            return equity >= 0
                    && (equity >= staleMargin || account.computeEquity() < staleMargin)
                    && (hasCollateral || account.computeEquity() - equity <= previousMargin - maintenanceMargin)
                    && (keepsMarginRatio || !state.hasRules(RulesVersion.V3))
                    && equity - maintenanceMargin
                            >= Math.min(0, account.computeEquity() - account.computeMaintenanceMargin());
        }
        boolean isLagging = state.hasRules(RulesVersion.V7) && market.guard.hasWaitingReports();
        return hasCollateral
                && !(isLagging && account.isIsolated() && market.isLive(state.steadyMs))
                && (!isLagging || equity >= filled.computeLaggingNotional(state.steadyMs))
                && Arithmetic.isInRange(equity, 2 * maintenanceMargin, ExchangeState.BALANCE_LIMIT)
                && !filled.exceedsNotionalLimit()
                && Math.abs(filled.getPosition(market).lots) <= market.parameters.maxPositionLots;
    }

    private boolean keepsOtherCollateral(Account account, Account filled, Market market) {
        Account closed = account.simulateFill(market, Side.BUY, market.markTicks, 0, 0);
        closed.positions.remove(market.id);
        long otherCollateral = closed.getNonzeroPositions().stream()
                .filter(other -> !other.market.isLive(state.steadyMs))
                .mapToLong(Position::computeNotional)
                .sum();
        if (otherCollateral == 0) {
            return true;
        }
        long margin = account.computeMaintenanceMargin() - closed.computeMaintenanceMargin();
        long filledMargin = filled.computeMaintenanceMargin() - closed.computeMaintenanceMargin();
        long freeEquity = computeFairEquity(account) - otherCollateral;
        long filledFreeEquity = computeFairEquity(filled) - otherCollateral;
        return filledFreeEquity >= 0
                && multiply(filledFreeEquity, margin).compareTo(multiply(Math.min(freeEquity, margin), filledMargin))
                        >= 0;
    }

    /** Returns the price that traders cannot steer: the index of a live market, and the mark of another. */
    private long getFairTicks(Market market) {
        return market.isLive(state.steadyMs) ? market.indexTicks : market.markTicks;
    }

    private long computeFairEquity(Account account) {
        return account.getNonzeroPositions().stream()
                .mapToLong(position -> position.market.computeNotional(
                        getFairTicks(position.market) - position.market.markTicks, position.lots))
                .reduce(account.computeEquity(), Math::addExact);
    }

    private static boolean isUnderMargin(Account account) {
        return account.computeEquity() < account.computeMaintenanceMargin();
    }

    void executeTrade(Order maker, EventWriter.Fill takerFill) {
        if (state.hasRules(RulesVersion.V4)
                && (isUnderMargin(maker.account)
                        || (takerFill.kind() == FillKind.TAKER && isUnderMargin(takerFill.account())))) {
            state.solvency.beginHold(true);
            state.isScanRequested = true;
        }
        long lots = takerFill.lots();
        long makerFee = computeMakerFee(maker, lots, false);
        if (takerFill.kind() == FillKind.LIQUIDATION) {
            long maxRebate =
                    state.hasRules(RulesVersion.V6) ? Math.clamp(state.feeAccount.cash, 0, takerFill.fee()) : 0;
            makerFee = Math.max(makerFee, -maxRebate);
        }
        recordFill(maker, maker.priceTicks, lots);
        state.fillCount++;
        PriceQueues.setPrices(
                state,
                maker.market,
                maker.market.markTicks,
                maker.priceTicks,
                PriceQueues.isCurrent(state, maker.market));
        events.emitTradeEvent(takerFill, maker.id, maker.getRemainingLots());
        ledger.applyFill(new EventWriter.Fill(
                maker.account, maker.market, maker.side, FillKind.MAKER, maker.id, maker.priceTicks, lots, makerFee));
        if (maker.getRemainingLots() == 0) {
            maker.market.getBook(maker.side).remove(maker);
            registry.closeOrder(maker, OrderStatus.FILLED, OrderReason.TRADED);
        } else {
            events.emitOrderEvent(maker, OrderReason.TRADED);
        }
        ledger.applyFill(takerFill);
        protectQuotes(maker, lots);
    }

    private void protectQuotes(Order maker, long lots) {
        QuoteGroup group = maker.quoteGroup;
        if (group == null) {
            return;
        }
        group.recordFill(maker, lots, state.steadyMs);
        for (Order order : maker.account.openOrders.values()) {
            if (group.isFrozen(state.steadyMs) && group.equals(order.quoteGroup) && !order.isInvalidatedByGroup) {
                order.isInvalidatedByGroup = true;
                order.invalidatingFillNumber = state.fillCount;
            }
        }
    }

    private static void recordFill(Order order, long priceTicks, long lots) {
        order.filledLots += lots;
        order.filledNotional = Math.addExact(order.filledNotional, order.market.computeNotional(priceTicks, lots));
    }

    private long computeMakerFee(Order maker, long lots, boolean isLiquidation) {
        long fee = Arithmetic.applyPpmCeil(
                maker.market.computeNotional(maker.priceTicks, lots),
                state.ownership.computeRates(maker).makerPpm());
        return isLiquidation ? Math.max(0, fee) : fee;
    }

    private long computeTakerFee(Order taker, Order maker, long lots) {
        return Arithmetic.applyPpmCeil(
                maker.market.computeNotional(maker.priceTicks, lots),
                state.ownership.computeRates(taker).takerPpm());
    }
}
