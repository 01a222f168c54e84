package com.lucerna.exchange.engine.trading.order;

import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.OpenOrders;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.state.Trade;
import com.lucerna.exchange.engine.trading.account.Ledger;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.protocol.sbe.BookAction;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import org.jspecify.annotations.Nullable;

/** Executes an order against the book, and offers the parts of a step that a liquidation and a dry run share. */
public final class Matcher {
    private final ExchangeState state;
    private final StepBudget budget;

    private final long global;
    private final OpenOrders openOrders;
    private final MarginCalculator margin;
    private final Ledger ledger;
    private final OrderRemover remover;
    private final Trimmer trimmer;
    private final EventWriter events;
    private final CommandResult result;
    private final Trade trade;
    private final RestingFillCheck restingCheck;
    private final long[] counterpartyPositions = new long[StepBudget.MAX_ORDER_STEPS];
    private int counterpartyCount;
    private int stepCount;
    /** The voided and expired orders that the order removed. Before rules version 3 they are steps. */
    private int lapsedCount;

    public Matcher(
            ExchangeState state,
            MarginCalculator margin,
            Ledger ledger,
            OrderRemover remover,
            Trimmer trimmer,
            EventWriter events,
            CommandResult result,
            StepBudget budget) {
        this.state = state;
        this.budget = budget;
        global = state.global;
        trade = new Trade();
        restingCheck = new RestingFillCheck(margin, state.feeTiers);
        this.margin = margin;
        this.ledger = ledger;
        this.remover = remover;
        this.trimmer = trimmer;
        this.events = events;
        this.result = result;
        openOrders = state.openOrders;
    }

    /**
     * Executes a writable order that is not in the book, and returns the number of steps and lapsed orders.
     *
     * @param restReason the reason of the event if the order rests
     * @param oldPriceTicks the price at which the feed still shows an amended order, or 0
     */
    int executeOrder(long order, Market market, OrderReason restReason, int oldPriceTicks) {
        long position = openOrders.getPosition(order);
        int attributes = OrderRecord.ATTRIBUTES.get(order);
        BookSide oppositeBook = market.getBook(Sides.getOpposite(OrderRecord.unpackSide(attributes)));
        int accountId = OrderRecord.ACCOUNT_ID.get(order);
        int oldFilledLots = OrderRecord.FILLED_LOTS.get(order);
        stepCount = 0;
        lapsedCount = 0;
        OrderReason closeReason = oppositeBook.isReachedBy(OrderRecord.PRICE_TICKS.get(order))
                ? takeSteps(order, market, oppositeBook)
                : null;
        boolean hasTraded = OrderRecord.FILLED_LOTS.get(order) > oldFilledLots;
        if (closeReason == null && !OrderRecord.canRest(attributes)) {
            closeReason = OrderReason.UNFILLED_REMAINDER;
        } else if (closeReason == null && hasTraded && !canRemainderTrade(order, position, market)) {
            closeReason = OrderReason.MARGIN;
        }
        if (closeReason != null && oldPriceTicks != 0) {
            events.emitBookEvent(market, BookAction.REMOVE, order, oldPriceTicks, 0);
        }
        if (closeReason == null) {
            restOrder(order, market, restReason);
            result.describeOrder(order, OrderRecord.STATUS_OPEN);
        } else if (restReason != OrderReason.PLACED && StopRemainders.shouldKeep(state, margin, order, closeReason)) {
            StopRemainders.keepRemainder(state, order, market);
            if (hasTraded || oldPriceTicks != 0) {
                events.emitOrderEvent(
                        order, OrderRecord.STATUS_UNTRIGGERED, oldPriceTicks == 0 ? OrderReason.TRADED : restReason);
            }
            result.describeOrder(order, OrderRecord.STATUS_UNTRIGGERED);
        } else {
            closeTaker(order, market, closeReason);
        }
        if (stepCount > 0 || (attributes & OrderRecord.REDUCE_ONLY) != 0) {
            trimCounterparties(market);
            trimmer.trimPosition(position, market);
        }
        result.setWorkCount(stepCount);
        budget.chargeOrder(accountId, attributes, stepCount + lapsedCount);
        return stepCount + lapsedCount;
    }

    private boolean canRemainderTrade(long order, long position, Market market) {
        return !state.getRules().checksFillsOnEntry()
                || restingCheck.passesAnyFill(
                        position,
                        market,
                        OrderRecord.getSide(order),
                        OrderRecord.PRICE_TICKS.get(order),
                        OrderRecord.getRemainingLots(order),
                        0,
                        0);
    }

    /** Returns the reason for which a maker order is removed instead of trading, or null. */
    static @Nullable OrderReason findRestriction(ExchangeState state, long maker) {
        if (RiskChecks.isMakerRestricted(state, maker)) {
            return OrderReason.RISK_CONTROL;
        }
        return state.sessions.silent.coversOrder(state, maker) ? OrderReason.DISCONNECT : null;
    }

    /** Returns how many lots a maker order can trade if its position has {@code positionLots}. */
    static int getTradableLots(long maker, int positionLots) {
        int remainingLots = OrderRecord.getRemainingLots(maker);
        return OrderRecord.hasAttribute(maker, OrderRecord.REDUCE_ONLY)
                ? Math.min(remainingLots, Sides.getReducibleLots(positionLots, OrderRecord.getSide(maker)))
                : remainingLots;
    }

    /**
     * Sets the terms of a trade of at most {@code takerLots} with a maker order. If the maker cannot trade, it removes the
     * order and returns false.
     */
    public boolean prepareTrade(Trade terms, long maker, Market market, int takerLots, long minMakerFee) {
        OrderReason restriction = findRestriction(state, maker);
        if (restriction != null) {
            remover.removeOrder(maker, market, restriction);
            return false;
        }
        long position = openOrders.getPosition(maker);
        int makerSide = OrderRecord.getSide(maker);
        int lots = Math.min(takerLots, getTradableLots(maker, PositionRecord.LOTS.get(position)));
        terms.setTerms(market, Sides.getOpposite(makerSide), OrderRecord.PRICE_TICKS.get(maker), lots);
        terms.makerFee = Math.max(
                minMakerFee,
                terms.computeFee(state.feeTiers.getMakerFeePpm(OrderRecord.ACCOUNT_ID.get(maker), market)));
        if (lots > 0 && margin.passesFillCheck(terms, position, makerSide, terms.makerFee, 0, 0)) {
            return true;
        }
        OrderReason reason = lots == 0 ? OrderReason.REDUCE_ONLY : OrderReason.MARGIN;
        if (StopRemainders.shouldKeep(state, margin, maker, reason)) {
            events.emitBookEvent(market, BookAction.REMOVE, maker, terms.priceTicks, 0);
            openOrders.removeFromBook(maker, market);
            StopRemainders.keepRemainder(state, maker, market);
            events.emitOrderEvent(maker, OrderRecord.STATUS_UNTRIGGERED, reason);
        } else {
            remover.removeOrder(maker, market, reason);
        }
        return false;
    }

    /** Emits a prepared trade and books the maker's side of it. */
    public void fillMaker(Trade terms, long maker, FillKind tradeKind, long takerOrderId) {
        Market market = terms.market;
        long position = openOrders.getPosition(maker);
        long makerOrderId = OrderRecord.ORDER_ID.get(maker);
        margin.holdGainsIfUnderMargin(position);
        openOrders.fillOrder(maker, market, terms.lots, terms.priceTicks);
        int remainingLots = OrderRecord.getRemainingLots(maker);
        events.emitTradeEvent(terms, tradeKind, makerOrderId, takerOrderId, remainingLots);
        state.markets.setLastPrice(market, terms.priceTicks, state.queuesPrices(market));
        ledger.applyFill(
                terms, position, Sides.getOpposite(terms.takerSide), FillKind.MAKER, makerOrderId, terms.makerFee);
        int status = remainingLots == 0 ? OrderRecord.STATUS_FILLED : OrderRecord.STATUS_OPEN;
        events.emitOrderEvent(maker, status, OrderReason.TRADED);
        if (OrderRecord.hasAttribute(maker, OrderRecord.HAS_OWNER)) {
            state.ownedOrders.recordFill(maker, market.getNotional(terms.lots, terms.priceTicks), state.getSteadyMs());
        }
        if (remainingLots == 0) {
            openOrders.closeOrder(maker, market, status, OrderReason.TRADED);
        }
        addCounterparty(position);
    }

    public void addCounterparty(long position) {
        counterpartyPositions[counterpartyCount++] = position;
    }

    /** Trims the positions that traded since the last call, in trade order. */
    public void trimCounterparties(Market market) {
        for (int i = 0; i < counterpartyCount; i++) {
            trimmer.trimCounterparty(counterpartyPositions[i], market);
        }
        counterpartyCount = 0;
    }

    /** Returns the reason for which the order closes, or null if it has lots left and reaches no more orders. */
    private @Nullable OrderReason takeSteps(long order, Market market, BookSide oppositeBook) {
        int accountId = OrderRecord.ACCOUNT_ID.get(order);
        int attributes = OrderRecord.ATTRIBUTES.get(order);
        long nowMs = RuleClocks.getLatestMs(global);
        do {
            long maker = oppositeBook.findFirstOrder(oppositeBook.getBestLevelId());
            if (!openOrders.canTrade(maker, nowMs) && state.getRules().skipsLapsedMakers()) {
                long lapsedMaker = maker;
                boolean isWithheld = !openOrders.isVoidedOrExpired(maker, RuleClocks.getConfirmedMs(state));
                if (!isWithheld && tryRemoveLapsedMaker(order, lapsedMaker, market)) {
                    continue;
                }
                maker = oppositeBook.getLiveOrders().findLiveOrderAfter(maker, openOrders, nowMs);
                if (maker == Table.NO_RECORD
                        || oppositeBook.isWorsePrice(
                                OrderRecord.PRICE_TICKS.get(maker), OrderRecord.PRICE_TICKS.get(order))) {
                    if (isWithheld
                            && OrderRecord.canRest(attributes)
                            && state.getRules().removesCrossedWithheldOrders()
                            && tryRemoveLapsedMaker(order, lapsedMaker, market)) {
                        continue;
                    }
                    // The remainder cannot rest, because it would cross the lapsed orders that the feed still shows.
                    return OrderRecord.canRest(attributes) ? OrderReason.MATCH_LIMIT : null;
                }
            }
            if (!budget.allowsStep(accountId, attributes, stepCount)) {
                return OrderReason.MATCH_LIMIT;
            }
            stepCount++;
            OrderReason stopReason = takeStep(order, maker, market);
            if (stopReason != null) {
                return stopReason;
            }
        } while (oppositeBook.isReachedBy(OrderRecord.PRICE_TICKS.get(order)));
        return null;
    }

    private boolean tryRemoveLapsedMaker(long taker, long maker, Market market) {
        int attributes = OrderRecord.ATTRIBUTES.get(taker);
        if (!budget.allowsStep(OrderRecord.ACCOUNT_ID.get(taker), attributes, lapsedCount)
                && !(OrderRecord.canRest(attributes) && budget.claimExtraRemoval())) {
            return false;
        }
        lapsedCount++;
        remover.removeVoidedOrExpired(maker, market);
        return true;
    }

    private @Nullable OrderReason takeStep(long taker, long maker, Market market) {
        if (openOrders.isVoidedOrExpired(maker, RuleClocks.getLatestMs(global))) {
            remover.removeVoidedOrExpired(maker, market);
            return null;
        }
        if (state.owners.isSelfTrade(OrderRecord.ACCOUNT_ID.get(taker), OrderRecord.ACCOUNT_ID.get(maker))) {
            int mode = OrderRecord.unpackSelfTradeMode(OrderRecord.ATTRIBUTES.get(taker));
            if (mode != SelfTradeMode.CANCEL_TAKER.value()) {
                remover.removeOrder(maker, market, OrderReason.SELF_TRADE);
            }
            return mode == SelfTradeMode.CANCEL_MAKER.value() ? null : OrderReason.SELF_TRADE;
        }
        if (!prepareTrade(trade, maker, market, OrderRecord.getRemainingLots(taker), Long.MIN_VALUE)) {
            return null;
        }
        long position = openOrders.getPosition(taker);
        long fee = trade.computeFee(state.feeTiers.getTakerFeePpm(OrderRecord.ACCOUNT_ID.get(taker), market));
        if (!margin.passesFillCheck(trade, position, trade.takerSide, fee, 0, 0)) {
            return OrderReason.MARGIN;
        }
        long takerOrderId = OrderRecord.ORDER_ID.get(taker);
        margin.holdGainsIfUnderMargin(position);
        fillMaker(trade, maker, FillKind.TAKER, takerOrderId);
        openOrders.fillOrder(taker, market, trade.lots, trade.priceTicks);
        ledger.applyFill(trade, position, trade.takerSide, FillKind.TAKER, takerOrderId, fee);
        return OrderRecord.getRemainingLots(taker) == 0 ? OrderReason.TRADED : null;
    }

    /** Puts a writable order that reaches no other at the back of its level. */
    void restOrder(long order, Market market, OrderReason reason) {
        if (OrderRecord.getStatus(order) == OrderRecord.STATUS_NONE) {
            openOrders.openOrder(order, market, OrderRecord.STATUS_OPEN);
        }
        long priority = events.emitBookEvent(
                market, BookAction.ADD, order, OrderRecord.PRICE_TICKS.get(order), OrderRecord.getRemainingLots(order));
        OrderRecord.PRIORITY.set(order, priority);
        openOrders.addToBook(order, market);
        events.emitOrderEvent(order, OrderRecord.STATUS_OPEN, reason);
    }

    private void closeTaker(long order, Market market, OrderReason reason) {
        int status = reason == OrderReason.TRADED ? OrderRecord.STATUS_FILLED : OrderRecord.STATUS_CANCELLED;
        events.emitOrderEvent(order, status, reason);
        result.describeOrder(order, status, reason);
        openOrders.closeOrder(order, market, status, reason);
    }
}
