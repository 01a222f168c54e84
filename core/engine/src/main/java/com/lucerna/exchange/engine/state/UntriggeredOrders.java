package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;

/** Indexes each untriggered order: in its market's triggers while it awaits a price, or else among the deferred orders. */
public final class UntriggeredOrders {
    public final TiedOrders tiedOrders;
    private final OpenOrders openOrders;
    private final KnownOrders knownOrders;
    private final Table orders;
    private final Markets markets;

    /** The key is (retry round, order id). */
    private final SortedIndex deferredTriggers;

    /** The same orders, under the same monitor. */
    final RetryQueues retryQueues;

    /** The untriggered orders that have fills. No order is filled while it is untriggered. */
    private int untriggeredRemainderCount;

    UntriggeredOrders(Store store, OpenOrders openOrders, KnownOrders knownOrders, Markets markets, Table treeNodes) {
        this.openOrders = openOrders;
        this.knownOrders = knownOrders;
        this.markets = markets;
        orders = knownOrders.table;
        deferredTriggers = new SortedIndex(treeNodes);
        retryQueues = new RetryQueues(store, knownOrders);
        tiedOrders = new TiedOrders(orders, treeNodes);
    }

    /** Turns an untriggered order into a writable open one that does not rest yet. */
    public void releaseTrigger(long order, Market market) {
        orders.prepareWrite(order);
        PositionRecord.UNTRIGGERED_COUNT.add(openOrders.getPosition(order), -1);
        unindexTrigger(order, market);
        clearFirstPriceNumber(order);
        dropSeenPrices(order, market);
        OrderRecord.setStatus(order, OrderRecord.STATUS_OPEN);
    }

    /** Undoes {@link #releaseTrigger} for an order that is not in the book, and defers it until {@code retryRound}. */
    public void restoreTrigger(long order, Market market, long retryRound) {
        orders.prepareWrite(order);
        PositionRecord.UNTRIGGERED_COUNT.add(openOrders.getPosition(order), 1);
        OrderRecord.setStatus(order, OrderRecord.STATUS_UNTRIGGERED);
        storeRetryRound(order, retryRound);
        indexTrigger(order, market);
    }

    /** Defers an untriggered order until {@code retryRound}, or with 0 makes it await its trigger price again. */
    public void setRetryRound(long order, Market market, long retryRound) {
        orders.prepareWrite(order);
        unindexTrigger(order, market);
        clearFirstPriceNumber(order);
        storeRetryRound(order, retryRound);
        indexTrigger(order, market);
        dropSeenPrices(order, market);
    }

    private void clearFirstPriceNumber(long order) {
        long extension = knownOrders.getExtension(order);
        if (MarketTriggers.isWaiting(extension)) {
            knownOrders.extensions.prepareWrite(extension);
            OrderExtensionRecord.FIRST_PRICE_NUMBER.set(extension, 0);
        }
    }

    private void dropSeenPrices(long order, Market market) {
        market.triggers.dropSeenPrices(MarketTriggers.getSlot(knownOrders.getExtension(order)));
    }

    /** Returns the first deferred order whose retry round is at most {@code maxRound}, or no record. */
    public long findDeferredOrder(long maxRound) {
        return deferredTriggers.isEmpty() || deferredTriggers.getFirstMajor() > maxRound
                ? NO_RECORD
                : orders.getRecord(deferredTriggers.getFirstValue());
    }

    /** See {@link RetryQueues#findOrderAfterHolder}. */
    public long findRetryAfterHolder(int holderId, long maxRound) {
        return retryQueues.findOrderAfterHolder(holderId, maxRound);
    }

    public boolean isTriggerLatched(long order) {
        return OrderExtensionRecord.IS_TRIGGER_LATCHED.get(knownOrders.getExtension(order)) != 0;
    }

    public void setTriggerLatched(long order, boolean isLatched) {
        if (isLatched != isTriggerLatched(order)) {
            knownOrders.extensions.prepareWrite(knownOrders.getExtension(order));
            OrderExtensionRecord.IS_TRIGGER_LATCHED.set(knownOrders.getExtension(order), isLatched ? 1 : 0);
        }
    }

    /** A deferred order sees only the present price. */
    public boolean isTriggerReached(long order, Market market) {
        if (isTriggerLatched(order)) {
            return true;
        }
        long extension = knownOrders.getExtension(order);
        return isDeferred(order)
                ? market.triggers.isFiringAtPresentPrice(extension)
                : market.triggers.isFiringPriceReached(extension);
    }

    public boolean isDeferred(long order) {
        return getRetryRound(order) != 0;
    }

    /**
     * Defers a deferred order again, until {@code retryRound}. Unless it already waits, it now waits for the prices after the queued
     * ones, and with {@code followsPresentPrice} a trailing stop first follows the present price.
     */
    public void deferBehindQueue(long order, Market market, long retryRound, boolean followsPresentPrice) {
        long extension = knownOrders.getExtension(order);
        orders.prepareWrite(order);
        unindexTrigger(order, market);
        storeRetryRound(order, retryRound);
        if (!MarketTriggers.isWaiting(extension)) {
            market.triggers.storeFirstPriceNumber(extension);
            if (followsPresentPrice && market.triggers.isMovedByPresentPrice(extension)) {
                OrderExtensionRecord.EXTREME_TICKS.set(
                        extension, market.triggers.getPriceTicks(MarketTriggers.getSlot(extension)));
            }
        }
        indexTrigger(order, market);
    }

    /** Prepares a return to rules without queued prices. The market's waiting orders stay deferred. */
    void clearWaitingOrders(Market market) {
        for (long order; (order = orders.findRecord(market.triggers.findWaitingOrderIndex())) != NO_RECORD; ) {
            setRetryRound(order, market, getRetryRound(order));
        }
    }

    /** Makes the oldest queued price, or else the present one, the extreme of a trailing stop that is not deferred. */
    public void followPrice(long order, Market market) {
        long extension = knownOrders.getExtension(order);
        market.triggers.removeOrder(extension);
        knownOrders.extensions.prepareWrite(extension);
        int slot = MarketTriggers.getSlot(extension);
        OrderExtensionRecord.EXTREME_TICKS.set(extension, market.triggers.getOldestPriceTicks(slot));
        market.triggers.addOrder(extension, orders.getIndex(order));
        market.triggers.dropSeenPrices(slot);
    }

    private boolean isTied(long order) {
        return OrderExtensionRecord.hasStopFlag(
                knownOrders.getExtension(order), OrderExtensionRecord.ENDS_WITH_POSITION);
    }

    boolean hasUntriggeredRemainder() {
        return untriggeredRemainderCount != 0;
    }

    void indexTrigger(long order, Market market) {
        if (isTied(order)) {
            tiedOrders.addOrder(order, openOrders.getPosition(order));
        }
        markets.untriggeredOrderCount++;
        untriggeredRemainderCount += Long.signum(OrderRecord.FILLED_LOTS.get(order));
        long orderId = OrderRecord.ORDER_ID.get(order);
        if (getRetryRound(order) == 0) {
            market.triggers.addOrder(knownOrders.getExtension(order), orders.getIndex(order));
            market.checkTriggers();
        } else {
            deferredTriggers.addEntry(getRetryRound(order), orderId, orders.getIndex(order));
            retryQueues.addOrder(order);
            market.deferredOrderCount++;
            if (MarketTriggers.isWaiting(knownOrders.getExtension(order))) {
                market.triggers.addWaitingOrder(knownOrders.getExtension(order), orders.getIndex(order));
                market.checkTriggers();
            }
        }
    }

    private void unindexTrigger(long order, Market market) {
        if (isTied(order)) {
            tiedOrders.removeOrder(order, openOrders.getPosition(order));
        }
        markets.untriggeredOrderCount--;
        untriggeredRemainderCount -= Long.signum(OrderRecord.FILLED_LOTS.get(order));
        long orderId = OrderRecord.ORDER_ID.get(order);
        if (getRetryRound(order) == 0) {
            market.triggers.removeOrder(knownOrders.getExtension(order));
        } else {
            deferredTriggers.removeEntry(getRetryRound(order), orderId);
            retryQueues.removeOrder(order);
            market.deferredOrderCount--;
            if (MarketTriggers.isWaiting(knownOrders.getExtension(order))) {
                market.triggers.removeWaitingOrder(knownOrders.getExtension(order));
            }
        }
    }

    private long getRetryRound(long order) {
        return OrderExtensionRecord.RETRY_ROUND.get(knownOrders.getExtension(order));
    }

    private void storeRetryRound(long order, long retryRound) {
        knownOrders.extensions.prepareWrite(knownOrders.getExtension(order));
        OrderExtensionRecord.RETRY_ROUND.set(knownOrders.getExtension(order), retryRound);
    }
}
