package com.lucerna.exchange.engine.trading.order;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.MarketTriggers;
import com.lucerna.exchange.engine.state.OrderExtensionRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.OutagePrices;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.state.UntriggeredOrders;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.protocol.StopPrices;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.util.Arrays;

/** Fires stop and take-profit orders in bounded slices. */
public final class Triggers {
    private static final int SLICE_BUDGET = 512;
    private static final int ORDER_COST = 16;
    private static final int STEP_COST = 8;
    private static final int TRAILING_MOVES_PER_SLICE = 1_024;
    private static final int READY_ORDERS_PER_SLICE = 1_024;
    private static final int FREE_LATCHES_PER_SLICE = 1_024;

    /** Bounds the work with which one account can delay the risk scan. */
    private static final int MAX_STOPS_BEFORE_LIQUIDATION = 256;

    private static final int SEARCHED_STOPS_PER_COST = 16;

    private final ExchangeState state;
    private final MarginCalculator margin;
    private final LegacyTriggerDeferral legacyDeferral;
    private final EntryChecks entryChecks;
    private final Matcher matcher;
    private final OrderRemover remover;
    private final CommandResult result;
    private final OrderRequest request = new OrderRequest();
    /** False only if no order is due and no trailing stop has a price to follow. It spares most batches a pass over the markets. */
    private boolean mayHaveDueOrders = true;

    /**
     * By market and slot, the last order that a search skipped during an unconfirmed step, or a price key of 0. No
     * order up to it can fire until a price moves, the step ends or its time goes back.
     */
    private final long[] skippedPriceKeys = new long[MarketTriggers.SLOT_COUNT * (EngineLimits.MAX_MARKET_ID + 1)];

    private final long[] skippedOrderIds = new long[skippedPriceKeys.length];
    /** The latest time at which a search skipped an order, or 0 if none is skipped. */
    private long skipTimeMs;

    public Triggers(
            ExchangeState state,
            MarginCalculator margin,
            EntryChecks entryChecks,
            Matcher matcher,
            OrderRemover remover,
            CommandResult result) {
        this.result = result;
        this.state = state;
        this.entryChecks = entryChecks;
        this.matcher = matcher;
        this.remover = remover;
        this.margin = margin;
        legacyDeferral = new LegacyTriggerDeferral(state, margin, entryChecks.simulator);
    }

    /** Must follow whatever can move a mark or make a market live. */
    public void beginRetryRound() {
        if (state.getRules().defersTriggersForCollateral()) {
            GlobalRecord.RETRY_ROUND.add(state.global, 1);
        }
        recheckMarkets();
    }

    /** Discards the cached results of earlier searches. */
    public void recheckMarkets() {
        mayHaveDueOrders = true;
        if (skipTimeMs != 0) {
            skipTimeMs = 0;
            Arrays.fill(skippedPriceKeys, 0);
        }
    }

    private void recheckChanges() {
        if (state.markets.takeLastPriceMove()
                || (skipTimeMs != 0
                        && (!RuleClocks.withholdsOrders(state) || RuleClocks.getLatestMs(state.global) < skipTimeMs))) {
            recheckMarkets();
        }
    }

    public boolean hasDueOrders() {
        recheckChanges();
        return !OutagePrices.pausesTriggers(state)
                && (findNextRetry() != NO_RECORD
                        || (mayHaveDueOrders && (findNextDueOrder() != NO_RECORD || hasTrailingMoves())));
    }

    public void fireDueOrders() {
        recheckChanges();
        if (OutagePrices.pausesTriggers(state)) {
            return;
        }
        int budget = SLICE_BUDGET;
        if (mayHaveDueOrders) {
            followPrices();
        }
        int latchCount = 0;
        while (budget > 0 && mayHaveDueOrders) {
            long order = findNextDueOrder();
            if (order == NO_RECORD) {
                mayHaveDueOrders = hasTrailingMoves();
                break;
            }
            Market market = state.markets.getMarket(OrderRecord.MARKET_ID.get(order));
            if (state.getRules().rotatesTriggerMarkets()) {
                GlobalRecord.TRIGGER_CURSOR.set(state.global, market.id);
            }
            boolean isFree = latchCount < FREE_LATCHES_PER_SLICE && latchesTrigger(order);
            latchCount += isFree ? 1 : 0;
            budget -= (isFree ? 0 : ORDER_COST) + STEP_COST * fireOrder(order, market);
        }
        boolean rotatesRetries = state.getRules().rotatesRetries();
        budget = rotatesRetries ? SLICE_BUDGET : budget;
        for (long order; budget > 0 && (order = findNextRetry()) != NO_RECORD; ) {
            budget -= ORDER_COST + STEP_COST * retryOrder(rotatesRetries ? advanceRetryCursor() : order);
        }
    }

    /** Returns the first retry of the next holder that has one. */
    private long advanceRetryCursor() {
        long order = state.openOrders.untriggered.findRetryAfterHolder(
                GlobalRecord.RETRY_CURSOR.get(state.global), GlobalRecord.RETRY_ROUND.get(state.global));
        GlobalRecord.RETRY_CURSOR.set(state.global, state.knownOrders.getHolderId(order));
        return order;
    }

    /**
     * Fires the stops that would reduce the account's positions and whose trigger is reached, deferred or not, and returns the
     * cost. A liquidation voids them, so their place in the queues must not decide whether they trade.
     */
    public int fireReducingStops(long account) {
        int accountId = AccountRecord.ACCOUNT_ID.get(account);
        int cost = 0;
        int firedCount = 0;
        for (int marketId = 0;
                (marketId = AccountState.findNextPositionMarketId(account, marketId)) != AccountState.NO_MARKET; ) {
            Market market = state.markets.getMarket(marketId);
            long position = state.accounts.getPosition(accountId, marketId);
            int side = Sides.getOpposite(Sides.getPositionSide(PositionRecord.LOTS.get(position)));
            cost += PositionRecord.UNTRIGGERED_COUNT.get(position) / SEARCHED_STOPS_PER_COST;
            long orderId = 0;
            for (long order;
                    firedCount < MAX_STOPS_BEFORE_LIQUIDATION
                            && Sides.getReducibleLots(PositionRecord.LOTS.get(position), side) > 0
                            && (order = state.stopSides.findStopAfter(position, side, orderId)) != NO_RECORD; ) {
                orderId = OrderRecord.ORDER_ID.get(order);
                if (OrderRecord.getStatus(order) == OrderRecord.STATUS_UNTRIGGERED
                        && state.openOrders.canTrade(order, RuleClocks.getLatestMs(state.global))
                        && isTriggerReached(order, market)) {
                    firedCount++;
                    cost += ORDER_COST + STEP_COST * retryOrder(order);
                }
            }
        }
        return cost;
    }

    private boolean isTriggerReached(long order, Market market) {
        return state.openOrders.untriggered.isTriggerReached(order, market) && market.isLive(state.getSteadyMs());
    }

    /** It precedes the firing, whose trades move the last price. */
    private void followPrices() {
        int moveCount = 0;
        int readyCount = 0;
        boolean hasQueue = false;
        for (Market market : state.markets.listTriggeredMarkets()) {
            hasQueue |= hasQueuedPrices(market);
            if (hasQueuedPrices(market)
                    && findReadyOrder(market) == NO_RECORD
                    && findTrailingMove(market) == NO_RECORD
                    && findDueOrder(market) == NO_RECORD) {
                // Only withheld orders await the oldest prices, and must not hold back the others.
                market.triggers.dropOldestPrices();
            }
            while (true) {
                long order;
                if (readyCount < READY_ORDERS_PER_SLICE && (order = findReadyOrder(market)) != NO_RECORD) {
                    readyCount++;
                    state.openOrders.untriggered.setRetryRound(order, market, 0);
                } else if (moveCount < TRAILING_MOVES_PER_SLICE && (order = findTrailingMove(market)) != NO_RECORD) {
                    moveCount++;
                    state.openOrders.untriggered.followPrice(order, market);
                } else {
                    break;
                }
            }
        }
        if (hasQueue) {
            // It retries the orders that were placed behind a queued price.
            beginRetryRound();
        }
    }

    private boolean hasQueuedPrices(Market market) {
        return market.triggers.hasQueuedPrices() && market.isLive(state.getSteadyMs());
    }

    private boolean hasTrailingMoves() {
        for (Market market : state.markets.listTriggeredMarkets()) {
            if (findTrailingMove(market) != NO_RECORD
                    || findReadyOrder(market) != NO_RECORD
                    || hasQueuedPrices(market)) {
                return true;
            }
        }
        return false;
    }

    private long findTrailingMove(Market market) {
        return market.isLive(state.getSteadyMs())
                ? state.knownOrders.table.findRecord(market.triggers.findTrailingOrderIndex())
                : NO_RECORD;
    }

    private long findReadyOrder(Market market) {
        return market.isLive(state.getSteadyMs())
                ? state.knownOrders.table.findRecord(market.triggers.findReadyOrderIndex())
                : NO_RECORD;
    }

    private long findNextRetry() {
        return state.openOrders.untriggered.findDeferredOrder(GlobalRecord.RETRY_ROUND.get(state.global));
    }

    /** Ends an order's deferral, fires it if it is due, and returns the number of steps. */
    private int retryOrder(long order) {
        Market market = state.markets.getMarket(OrderRecord.MARKET_ID.get(order));
        UntriggeredOrders untriggered = state.openOrders.untriggered;
        if (market.hasMode(MarketMode.HALTED)) {
            // A halt discards the past prices, which may be wrong.
            untriggered.setTriggerLatched(order, false);
        } else if (untriggered.isTriggerLatched(order)
                && (!market.isLive(state.getSteadyMs()) || skipWithheldOrder(order))) {
            deferOrder(order, market);
            return 0;
        }
        if (untriggered.isDeferred(order)
                && market.triggers.isReachedByQueue(state.knownOrders.getExtension(order))
                && !(isTriggerReached(order, market) && !skipWithheldOrder(order))) {
            untriggered.deferBehindQueue(
                    order, market, GlobalRecord.RETRY_ROUND.get(state.global) + 1, market.isLive(state.getSteadyMs()));
            return 0;
        }
        if (untriggered.isDeferred(order)) {
            untriggered.setRetryRound(order, market, 0);
        }
        if (!state.getRules().keepsStopRemainders() && legacyDeferral.renewDeferral(order, market)) {
            deferOrder(order, market);
            return 0;
        }
        // A trailing stop may have missed a better price.
        mayHaveDueOrders |= OrderExtensionRecord.CALLBACK_PPM.get(state.knownOrders.getExtension(order)) != 0;
        return isTriggerReached(order, market) && !skipWithheldOrder(order) ? fireOrder(order, market) : 0;
    }

    private void deferOrder(long order, Market market) {
        state.openOrders.untriggered.setRetryRound(order, market, GlobalRecord.RETRY_ROUND.get(state.global) + 1);
    }

    /** Returns whether the order is not due because the clocks disagree, and if so records the time of the skip. */
    private boolean skipWithheldOrder(long order) {
        long latestMs = RuleClocks.getLatestMs(state.global);
        long expiredByMs =
                state.getRules().latchesWithheldTriggers() ? RuleClocks.getEarliestMs(state.global) : latestMs;
        if (!RuleClocks.withholdsOrders(state) || state.openOrders.canTrade(order, expiredByMs)) {
            return false;
        }
        skipTimeMs = latestMs;
        return true;
    }

    /** Searches the markets in a cycle that starts after the cursor, so that they take turns. */
    private long findNextDueOrder() {
        int cursor = GlobalRecord.TRIGGER_CURSOR.get(state.global);
        long firstOrder = NO_RECORD;
        for (Market market : state.markets.listTriggeredMarkets()) {
            long order = findDueOrder(market);
            if (order != NO_RECORD && market.id > cursor) {
                return order;
            }
            firstOrder = firstOrder == NO_RECORD ? order : firstOrder;
        }
        return firstOrder;
    }

    private long findDueOrder(Market market) {
        long order = NO_RECORD;
        for (int slot = 0; slot < MarketTriggers.SLOT_COUNT && order == NO_RECORD; slot++) {
            order = findDueOrder(market, slot);
        }
        return order;
    }

    private long findDueOrder(Market market, int slot) {
        SortedIndex triggers = market.triggers.getFiringIndex(slot);
        int skipIndex = MarketTriggers.SLOT_COUNT * market.id + slot;
        long node = skippedPriceKeys[skipIndex] == 0
                ? triggers.getFirstNode()
                : triggers.findHigherNode(skippedPriceKeys[skipIndex], skippedOrderIds[skipIndex]);
        for (;
                node != NO_RECORD
                        && SortedIndex.getMajor(node) <= market.triggers.getReachedKey(slot)
                        && market.isLive(state.getSteadyMs());
                node = triggers.findNextNode(node)) {
            long order = state.knownOrders.table.getRecord(SortedIndex.getValue(node));
            if (!skipWithheldOrder(order)) {
                return order;
            }
            skippedPriceKeys[skipIndex] = SortedIndex.getMajor(node);
            skippedOrderIds[skipIndex] = SortedIndex.getMinor(node);
        }
        return NO_RECORD;
    }

    private boolean latchesTrigger(long order) {
        return state.getRules().latchesWithheldTriggers()
                && !state.openOrders.canTrade(order, RuleClocks.getLatestMs(state.global))
                && state.openOrders.canTrade(order, RuleClocks.getEarliestMs(state.global));
    }

    /** Returns the number of steps. */
    private int fireOrder(long order, Market market) {
        boolean isWithheld = latchesTrigger(order);
        state.openOrders.untriggered.setTriggerLatched(order, isWithheld);
        if (isWithheld) {
            deferOrder(order, market);
            return 0;
        }
        if (!state.openOrders.canTrade(order, RuleClocks.getLatestMs(state.global))) {
            remover.removeVoidedOrExpired(order, market);
            return 0;
        }
        if (state.sessions.silent.coversOrder(state, order)) {
            remover.removeOrder(order, market, OrderReason.DISCONNECT);
            return 0;
        }
        long extension = state.knownOrders.getExtension(order);
        if (isPriceProtected(extension, market) || OutagePrices.defersOrder(state, order, market)) {
            deferOrder(order, market);
            return 0;
        }
        margin.isFiringStop = true;
        int stepCount = enterOrder(order, extension, market);
        margin.isFiringStop = false;
        return stepCount;
    }

    private int enterOrder(long order, long extension, Market market) {
        request.setTerms(
                OrderRecord.ACCOUNT_ID.get(order),
                OrderRecord.ATTRIBUTES.get(order),
                OrderRecord.PRICE_TICKS.get(order),
                getFiringLots(order, extension),
                0);
        result.setWorkCount(0);
        entryChecks.risk.selectKey(OrderExtensionRecord.KEY_ID.get(extension));
        ResultCode code = entryChecks.checkEntry(request, state.openOrders.getPosition(order), market);
        boolean isDeferred = state.getRules().keepsStopRemainders()
                ? code != ResultCode.OK && StopRemainders.shouldKeep(state, margin, order, toCloseReason(code))
                : legacyDeferral.claimDeferral(order, request, market, code);
        if (isDeferred) {
            deferOrder(order, market);
        } else if (code == ResultCode.OK) {
            return executeOrder(order, market);
        } else {
            remover.removeOrder(
                    order,
                    market,
                    state.getRules().reportsCloseReasons() ? toCloseReason(code) : OrderReason.TRIGGER_REJECTED);
        }
        return state.getRules().chargesRejectedTriggers() ? result.getWorkCount() : 0;
    }

    /** A last price that has returned must pass this check too, or one trade far from the mark would fire the order. */
    private static boolean isPriceProtected(long extension, Market market) {
        int lastTicks = MarketRecord.LAST_PRICE_TICKS.get(market.record);
        if (lastTicks != 0
                && OrderExtensionRecord.hasStopFlag(extension, OrderExtensionRecord.LAST_PRICE)
                && !market.triggers.isFiringAtPresentPrice(extension)) {
            lastTicks = (int) Math.abs(market.triggers.getReachedKey(MarketTriggers.getSlot(extension)));
        }
        return OrderExtensionRecord.hasStopFlag(extension, OrderExtensionRecord.PRICE_PROTECT)
                && lastTicks != 0
                && StopPrices.exceedsProtectedDeviation(lastTicks, market.getMarkTicks());
    }

    /** An order that closes its position has no quantity until its first fill. Earlier rules keep that quantity. */
    private int getFiringLots(long order, long extension) {
        boolean closesPosition = OrderExtensionRecord.hasStopFlag(extension, OrderExtensionRecord.CLOSE_POSITION)
                && (OrderRecord.QUANTITY_LOTS.get(order) == 0
                        || state.getRules().resizesClosePositionStops());
        return closesPosition
                ? Math.min(
                        Math.abs(PositionRecord.LOTS.get(state.openOrders.getPosition(order))),
                        Integer.MAX_VALUE - OrderRecord.FILLED_LOTS.get(order))
                : OrderRecord.getRemainingLots(order);
    }

    private int executeOrder(long order, Market market) {
        int quantityLots = OrderRecord.QUANTITY_LOTS.get(order);
        int filledLots = OrderRecord.FILLED_LOTS.get(order);
        state.openOrders.untriggered.releaseTrigger(order, market);
        OrderRecord.PRICE_TICKS.set(order, request.priceTicks);
        OrderRecord.QUANTITY_LOTS.set(order, filledLots + request.lots);
        int stepCount = matcher.executeOrder(order, market, OrderReason.TRIGGERED, 0);
        // An attempt without a fill has no event, so it must not cut the order. A freed record has no status.
        if (OrderRecord.getStatus(order) == OrderRecord.STATUS_UNTRIGGERED
                && OrderRecord.FILLED_LOTS.get(order) == filledLots) {
            OrderRecord.QUANTITY_LOTS.set(order, quantityLots);
        }
        return stepCount;
    }

    private static OrderReason toCloseReason(ResultCode entryCode) {
        return switch (entryCode) {
            case PRICE_BAND -> OrderReason.PRICE_BAND;
            case REDUCE_ONLY_WOULD_INCREASE -> OrderReason.REDUCE_ONLY;
            case LIMIT_EXCEEDED, POSITION_LIMIT_EXCEEDED -> OrderReason.LIMIT_EXCEEDED;
            case POST_ONLY_WOULD_CROSS -> OrderReason.POST_ONLY_WOULD_CROSS;
            case INSUFFICIENT_MARGIN -> OrderReason.MARGIN;
            case FILL_OR_KILL_UNFILLED -> OrderReason.UNFILLED_REMAINDER;
            case TRADING_BLOCKED, REDUCE_ONLY_REQUIRED, ORDER_NOTIONAL_LIMIT, POSITION_NOTIONAL_LIMIT ->
                OrderReason.RISK_CONTROL;
            default -> OrderReason.TRIGGER_REJECTED;
        };
    }
}
