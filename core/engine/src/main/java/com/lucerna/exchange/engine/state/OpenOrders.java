package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.ListSeekIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import java.util.function.IntConsumer;

/**
 * Keeps everything that is derived from open orders consistent: the books, each position's lists and sums, the index of
 * expiries, and the {@link UntriggeredOrders} and {@link VoidedOrders}. It emits no events.
 */
public final class OpenOrders {
    public final UntriggeredOrders untriggered;
    public final VoidedOrders voided;
    public final PendingTrims pendingTrims;
    private final KnownOrders knownOrders;
    private final OwnedOrders ownedOrders;
    private final StopSides stopSides;
    private final LastOrderEvents lastEvents;
    private final Table orders;

    private final long global;
    private final long ordersAddress;
    private final long positionsAddress;

    private final AccountState accounts;
    private final Markets markets;
    private final MarginSums marginSums;
    /** Over the orders of each side of a position. The list id is the address of the side block. */
    private final ListSeekIndex sideSeekIndex;

    private final ExpiryQueue expiries;

    OpenOrders(
            Store store,
            KnownOrders knownOrders,
            OwnedOrders ownedOrders,
            StopSides stopSides,
            LastOrderEvents lastEvents,
            AccountState accounts,
            Markets markets,
            MarginSums marginSums,
            Table treeNodes,
            long global,
            IntConsumer cancelListener) {
        this.global = global;
        this.lastEvents = lastEvents;
        this.knownOrders = knownOrders;
        this.ownedOrders = ownedOrders;
        this.stopSides = stopSides;
        this.accounts = accounts;
        this.markets = markets;
        this.marginSums = marginSums;
        orders = knownOrders.table;

        ordersAddress = orders.getAddress();
        positionsAddress = accounts.positions.getAddress();
        sideSeekIndex = new ListSeekIndex(
                store,
                orders,
                PositionRecord.ORDERS,
                OrderRecord.ORDER_ID,
                OrderRecord.ORDER_ID,
                EngineLimits.MAX_OPEN_ORDERS);
        expiries = new ExpiryQueue(store, knownOrders);
        untriggered = new UntriggeredOrders(store, this, knownOrders, markets, treeNodes);
        pendingTrims = new PendingTrims(store, knownOrders, global);
        voided = new VoidedOrders(
                this, orders, ownedOrders, stopSides, accounts, marginSums, treeNodes, global, cancelListener);
    }

    public long getPosition(long order) {
        return PositionRecord.TYPE.getRecord(positionsAddress, OrderRecord.POSITION.get(order));
    }

    public long getAccount(long order) {
        return accounts.getAccount(OrderRecord.ACCOUNT_ID.get(order));
    }

    /** Returns the first open order of a position's side with an id above {@code orderId}, or no record. */
    public long findOrderAfter(long position, int side, long orderId) {
        long sideBlock = PositionRecord.getSideBlock(position, side);
        return sideSeekIndex.findFirstAbove(sideBlock, sideBlock, orderId);
    }

    /** Returns whether a mass cancel has covered an open order. */
    public boolean isVoided(long order) {
        long position = getPosition(order);
        int side = OrderRecord.getSide(order);
        return PositionRecord.getVoidReason(position, side) != 0
                && OrderRecord.ORDER_ID.get(order) <= PositionRecord.getVoidOrderId(position, side)
                && !stopSides.isSpared(order);
    }

    /** Returns whether an open order is voided or {@link OwnedOrders invalidated}, so that only its last events are due. */
    private boolean isCancelled(long order) {
        return isVoided(order) || ownedOrders.isInvalidated(order);
    }

    /** An order that is invalidated, or has lapsed with its position, counts as expired. */
    public boolean isVoidedOrExpired(long order, long nowMs) {
        return isCancelled(order)
                || pendingTrims.hasLapsed(order)
                || (OrderRecord.hasAttribute(order, OrderRecord.HAS_EXPIRY) && getExpiryMs(order) <= nowMs);
    }

    /** Returns whether an open order is neither voided, expired at {@code nowMs} nor suspended. */
    public boolean canTrade(long order, long nowMs) {
        return !isVoidedOrExpired(order, nowMs) && (LegacyClockStep.getStepMs(global) == 0 || !isSuspended(order));
    }

    private boolean isSuspended(long order) {
        long allMarketsPosition = accounts.getPosition(OrderRecord.ACCOUNT_ID.get(order), 0);
        return OrderRecord.ORDER_ID.get(order)
                <= Math.max(
                        LegacyClockStep.getSuspendedOrderId(global, getPosition(order)),
                        LegacyClockStep.getSuspendedOrderId(global, allMarketsPosition));
    }

    /** Returns the status that results and queries show for a known order: a voided one counts as cancelled. */
    public int getVisibleStatus(long order) {
        return OrderRecord.isOpen(order) && isCancelled(order)
                ? OrderRecord.STATUS_CANCELLED
                : OrderRecord.getStatus(order);
    }

    /** Returns the close reason that goes with {@link #getVisibleStatus}. */
    public OrderReason getVisibleReason(long order) {
        return OrderRecord.isOpen(order) && isCancelled(order)
                ? getLapseReason(order)
                : lastEvents.getCloseReason(order);
    }

    /** Returns why a voided, invalidated or expired order closes. */
    public OrderReason getLapseReason(long order) {
        if (isVoided(order)) {
            return OrderReason.get(
                    (short) PositionRecord.getVoidReason(getPosition(order), OrderRecord.getSide(order)));
        }
        if (ownedOrders.isInvalidated(order)) {
            return ownedOrders.getReason(order);
        }
        if (pendingTrims.hasLapsed(order)) {
            return OrderRecord.isResting(order) ? OrderReason.REDUCE_ONLY : OrderReason.POSITION_CLOSED;
        }
        return OrderReason.EXPIRED;
    }

    public long getNextExpiryMs() {
        return expiries.getFirstExpiryMs();
    }

    /** Returns the expired, voided or invalidated order that is removed next, or no record. */
    public long findNextRemoval(long nowMs, boolean isByMarket) {
        long expiredOrder = expiries.findExpiredOrder(nowMs);
        return expiredOrder != NO_RECORD ? expiredOrder : voided.findNextRemoval(isByMarket);
    }

    /** Counts a side's orders that are neither voided nor invalidated. It visits them only while one is invalidated. */
    public int countUncancelledOrders(long position, int side) {
        if (!ownedOrders.hasInvalidatedOrders(position, side)) {
            return PositionRecord.ACTIVE_ORDER_COUNT.get(PositionRecord.getSideBlock(position, side));
        }
        int orderCount = 0;
        for (long order = findOrderAfter(position, side, 0);
                order != NO_RECORD;
                order = PositionRecord.ORDERS.findNext(ordersAddress, order)) {
            orderCount += isCancelled(order) ? 0 : 1;
        }
        return orderCount;
    }

    /** Starts loading the indexes that the removal of an order with an extension touches. It reads that extension. */
    public void prefetchExtensionRemoval(long order) {
        ownedOrders.prefetchRemoval(order);
        expiries.prefetchRemoval(order);
    }

    /** For tests: returns whether an open order is in the indexes that its extension requires. */
    public boolean isExtensionIndexed(long order) {
        return ownedOrders.isListed(order)
                && (!OrderRecord.hasAttribute(order, OrderRecord.HAS_EXPIRY) || expiries.isQueued(order));
    }

    long getLiveBytes() {
        return expiries.getLiveBytes();
    }

    /** Opens a writable order that has the highest id of its position. Its extension, if any, must be set. */
    public void openOrder(long order, Market market, int status) {
        OrderRecord.setStatus(order, status);
        indexOrder(order, market);
        linkOrder(order, market);
        if (OrderRecord.EXTENSION.get(order) != NO_INDEX) {
            indexExtension(order, market);
        }
    }

    /** The part of {@link #openOrder} that concerns the position and the account. */
    public void linkOrder(long order, Market market) {
        long sideBlock = getSideBlock(order);
        PositionRecord.ORDERS.appendRecord(ordersAddress, sideBlock, order);
        sideSeekIndex.addRecord(sideBlock, order);
        PositionRecord.ACTIVE_ORDER_COUNT.add(sideBlock, isVoided(order) ? 0 : 1);
        AccountRecord.OPEN_ORDER_COUNT.add(getAccount(order), 1);
    }

    /** The part of {@link #openOrder} that concerns the id indexes and the count. */
    public void indexOrder(long order, Market market) {
        knownOrders.indexOrder(order);
        markets.openOrderCount++;
    }

    /** The part of {@link #openOrder} that concerns the extension. */
    public void indexExtension(long order, Market market) {
        if (OrderRecord.hasAttribute(order, OrderRecord.HAS_OWNER)) {
            ownedOrders.addOrder(order);
        }
        if (OrderExtensionRecord.TRIGGER_KIND.get(knownOrders.getExtension(order)) != 0) {
            addStop(order);
        }
        if (OrderRecord.hasAttribute(order, OrderRecord.HAS_EXPIRY)) {
            expiries.addOrder(order);
        }
        if (OrderRecord.getStatus(order) == OrderRecord.STATUS_UNTRIGGERED) {
            PositionRecord.UNTRIGGERED_COUNT.add(getPosition(order), 1);
            untriggered.indexTrigger(order, market);
        }
    }

    /** A restore links an order before it has the trigger, and so has taken a spared stop for a voided order. */
    private void addStop(long order) {
        boolean isInPosition = !isVoided(order);
        long stops = stopSides.addOrder(order, getPosition(order));
        if (OrderRecord.isResting(order)) {
            stopSides.restingStops.addOrder(order);
        }
        if (isInPosition) {
            boolean hasOpenLots =
                    OrderRecord.isResting(order) && !OrderRecord.hasAttribute(order, OrderRecord.REDUCE_ONLY);
            StopSideRecord.ACTIVE_COUNT.add(stops, 1);
            StopSideRecord.OPEN_LOTS.add(stops, hasOpenLots ? OrderRecord.getRemainingLots(order) : 0);
        } else {
            recountOrder(order);
        }
    }

    /** Adds an open order to the sums of its side, unless it is voided. */
    void recountOrder(long order) {
        if (isVoided(order)) {
            return;
        }
        PositionRecord.ACTIVE_ORDER_COUNT.add(getSideBlock(order), 1);
        if (stopSides.findSideOf(order) != NO_RECORD) {
            StopSideRecord.ACTIVE_COUNT.add(stopSides.findSideOf(order), 1);
        }
        if (OrderRecord.isResting(order)) {
            addToPosition(order);
        }
    }

    private void addOpenLots(long order, int lots) {
        PositionRecord.OPEN_LOTS.add(getSideBlock(order), lots);
        long stops = stopSides.findSideOf(order);
        if (stops != NO_RECORD) {
            StopSideRecord.OPEN_LOTS.add(stops, lots);
        }
    }

    public void addToBook(long order, Market market) {
        market.getBook(OrderRecord.getSide(order)).appendOrder(order);
        if (stopSides.findSideOf(order) != NO_RECORD) {
            stopSides.restingStops.addOrder(order);
        }
        addToPosition(order);
        marginSums.updateExposure(getAccount(order), getPosition(order));
    }

    /** The part of {@link #addToBook} that concerns the position. */
    public void addToPosition(long order) {
        if (isVoided(order)) {
            return;
        }
        long sideBlock = getSideBlock(order);
        if (OrderRecord.hasAttribute(order, OrderRecord.REDUCE_ONLY)) {
            int firstIndex = PositionRecord.FIRST_REDUCE_ONLY.get(sideBlock);
            OrderExtensionRecord.NEXT_REDUCE_ONLY.set(knownOrders.claimExtension(order), firstIndex);
            PositionRecord.FIRST_REDUCE_ONLY.set(sideBlock, orders.getIndex(order));
        } else {
            addOpenLots(order, OrderRecord.getRemainingLots(order));
        }
    }

    public void removeFromBook(long order, Market market) {
        market.getBook(OrderRecord.getSide(order)).removeOrder(order);
        if (stopSides.findSideOf(order) != NO_RECORD) {
            stopSides.restingStops.removeOrder(order);
        }
        if (isVoided(order)) {
            return;
        }
        if (OrderRecord.hasAttribute(order, OrderRecord.REDUCE_ONLY)) {
            unlinkReduceOnly(order);
        } else {
            addOpenLots(order, -OrderRecord.getRemainingLots(order));
            marginSums.releaseExposure(getAccount(order), getPosition(order));
        }
    }

    /**
     * Gives a quote that is not voided and has no fill new terms, at the back of a level. A quote is neither a stop nor reduce-only, which
     * saves the tests of {@link #removeFromBook} and {@link #addToBook}. {@link #updateExposure} must follow the last change of its position.
     */
    public void requeueQuote(long quote, BookSide book, int priceTicks, int lots, long priority) {
        book.removeOrder(quote);
        orders.prepareWrite(quote);
        PositionRecord.OPEN_LOTS.add(getSideBlock(quote), lots - OrderRecord.QUANTITY_LOTS.get(quote));
        OrderRecord.PRICE_TICKS.set(quote, priceTicks);
        OrderRecord.QUANTITY_LOTS.set(quote, lots);
        OrderRecord.PRIORITY.set(quote, priority);
        book.appendOrder(quote);
    }

    public void updateExposure(long position) {
        marginSums.updateExposure(accounts.getAccount(PositionRecord.ACCOUNT_ID.get(position)), position);
    }

    /** Lowers the quantity of a resting order that is not voided. It keeps its priority. */
    public void reduceQuantity(long order, Market market, int lots) {
        orders.prepareWrite(order);
        OrderRecord.QUANTITY_LOTS.add(order, -lots);
        releaseLots(order, market, lots);
    }

    /** Records a fill of an order that is not voided. */
    public void fillOrder(long order, Market market, int lots, int priceTicks) {
        orders.prepareWrite(order);
        OrderRecord.FILLED_LOTS.add(order, lots);
        OrderRecord.FILLED_NOTIONAL.add(order, market.getNotional(lots, priceTicks));
        if (OrderRecord.isResting(order)) {
            releaseLots(order, market, lots);
        }
    }

    /** Closes an open or executing order. Unless it has a client order id, its record is freed. */
    public void closeOrder(long order, Market market, int status, OrderReason reason) {
        int closeCause = lastEvents.packCloseCause(order, reason);
        boolean isIndexed = OrderRecord.getStatus(order) != OrderRecord.STATUS_NONE;
        orders.prepareWrite(order);
        if (isIndexed) {
            unlinkOrder(order, market);
        }
        if (OrderRecord.hasAttribute(order, OrderRecord.HAS_OWNER)) {
            ownedOrders.removeOrder(order, isIndexed);
        }
        OrderRecord.setStatus(order, status);
        OrderRecord.CLOSE_CAUSE.set(order, closeCause);
        knownOrders.releaseClosedOrder(order, isIndexed);
    }

    /** Returns one of the side's resting reduce-only orders that are not voided, or no record. */
    public long findFirstReduceOnly(long position, int side) {
        return orders.findRecord(PositionRecord.FIRST_REDUCE_ONLY.get(PositionRecord.getSideBlock(position, side)));
    }

    public long findNextReduceOnly(long order) {
        return orders.findRecord(OrderExtensionRecord.NEXT_REDUCE_ONLY.get(knownOrders.getExtension(order)));
    }

    private void unlinkOrder(long order, Market market) {
        if (OrderRecord.isResting(order)) {
            removeFromBook(order, market);
        } else if (OrderRecord.getStatus(order) == OrderRecord.STATUS_UNTRIGGERED) {
            untriggered.releaseTrigger(order, market);
        }
        if (OrderRecord.hasAttribute(order, OrderRecord.HAS_EXPIRY)) {
            expiries.removeOrder(order);
        }
        long sideBlock = getSideBlock(order);
        boolean isVoided = isVoided(order);
        long stops = stopSides.findSideOf(order);
        if (stops != NO_RECORD) {
            stopSides.removeOrder(order, stops, isVoided);
        }
        PositionRecord.ORDERS.removeRecord(ordersAddress, sideBlock, order);
        sideSeekIndex.removeRecord(sideBlock, order);
        AccountRecord.OPEN_ORDER_COUNT.add(getAccount(order), -1);
        markets.openOrderCount--;
        if (isVoided) {
            voided.endMassCancelIfDone(getPosition(order), OrderRecord.getSide(order));
        } else {
            PositionRecord.ACTIVE_ORDER_COUNT.add(sideBlock, -1);
        }
    }

    private void unlinkReduceOnly(long order) {
        int nextIndex = OrderExtensionRecord.NEXT_REDUCE_ONLY.get(knownOrders.getExtension(order));
        long predecessor = findFirstReduceOnly(getPosition(order), OrderRecord.getSide(order));
        if (predecessor == order) {
            PositionRecord.FIRST_REDUCE_ONLY.set(getSideBlock(order), nextIndex);
            return;
        }
        while (findNextReduceOnly(predecessor) != order) {
            predecessor = findNextReduceOnly(predecessor);
        }
        OrderExtensionRecord.NEXT_REDUCE_ONLY.set(knownOrders.getExtension(predecessor), nextIndex);
    }

    private void releaseLots(long order, Market market, int lots) {
        market.getBook(OrderRecord.getSide(order)).reduceLevel(order, lots);
        if (!OrderRecord.hasAttribute(order, OrderRecord.REDUCE_ONLY)) {
            addOpenLots(order, -lots);
            marginSums.releaseExposure(getAccount(order), getPosition(order));
        }
    }

    private long getSideBlock(long order) {
        return PositionRecord.getSideBlock(getPosition(order), OrderRecord.getSide(order));
    }

    private long getExpiryMs(long order) {
        return OrderExtensionRecord.EXPIRE_TIME_MS.get(knownOrders.getExtension(order));
    }
}
