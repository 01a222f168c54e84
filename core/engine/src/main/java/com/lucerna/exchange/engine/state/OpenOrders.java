package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.memory.Counter;
import com.lucerna.exchange.engine.memory.ListSeekIndex;
import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.protocol.sbe.OrderReason;

/**
 * Keeps everything that is derived from open orders consistent: the books, each position's lists and sums, and the
 * indexes of expiries, triggers and voided orders. It emits no events.
 */
public final class OpenOrders {
    public final TiedOrders tiedOrders;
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
    /** Workers change this index and {@link #deferredTriggers} under its monitor, and never read either. */
    private final SortedIndex orderByExpiry;
    /** The key is (id of the holder, 2 * market id + side), and the value the position. */
    private final SortedIndex voidedSides;
    /** The same entries under the key (market id, 2 * account id + side). */
    private final SortedIndex voidedSidesByMarket;

    /** The key is (retry round, order id). */
    private final SortedIndex deferredTriggers;

    /** The untriggered orders that have fills. No order is filled while it is untriggered. */
    private final Counter untriggeredRemainderCount;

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
            long global) {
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
        untriggeredRemainderCount = new Counter(store);
        orderByExpiry = new SortedIndex(treeNodes);
        voidedSides = new SortedIndex(treeNodes);
        voidedSidesByMarket = new SortedIndex(treeNodes);
        deferredTriggers = new SortedIndex(treeNodes);
        tiedOrders = new TiedOrders(orders, treeNodes);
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

    /** Returns the side's first stop above {@code orderId} that its pending mass cancel spares, or no record. */
    public long findSparedStopAfter(long position, int side, long orderId) {
        long voidId = PositionRecord.getVoidOrderId(position, side);
        long stop =
                voidId == 0 ? NO_RECORD : stopSides.findSparedOrderAfter(stopSides.getSide(position, side), orderId);
        return stop != NO_RECORD && OrderRecord.ORDER_ID.get(stop) <= voidId ? stop : NO_RECORD;
    }

    /** Returns whether a pending mass cancel spares an order, which earlier rules would take for voided. */
    boolean hasSparedStops() {
        SortedIndex sides = stopSides.sparingSides;
        for (long node = sides.getFirstNode(); node != NO_RECORD; node = sides.findNextNode(node)) {
            long stop = stopSides.findSparedOrderAfter(stopSides.table.getRecord(SortedIndex.getValue(node)), 0);
            if (stop != NO_RECORD
                    && OrderRecord.ORDER_ID.get(stop)
                            <= PositionRecord.getVoidOrderId(getPosition(stop), OrderRecord.getSide(stop))) {
                return true;
            }
        }
        return false;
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

    /** An invalidated order counts as expired. */
    public boolean isVoidedOrExpired(long order, long nowMs) {
        return isCancelled(order)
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
        if (!isVoided(order)) {
            return ownedOrders.isInvalidated(order) ? ownedOrders.getReason(order) : OrderReason.EXPIRED;
        }
        return OrderReason.get((short) PositionRecord.getVoidReason(getPosition(order), OrderRecord.getSide(order)));
    }

    public long getNextExpiryMs() {
        return orderByExpiry.isEmpty() ? Engine.NO_DEADLINE : orderByExpiry.getFirstMajor();
    }

    /** Returns the expired, voided or invalidated order that is removed next, or no record. */
    public long findNextRemoval(long nowMs, boolean isByMarket) {
        if (!orderByExpiry.isEmpty() && orderByExpiry.getFirstMajor() <= nowMs) {
            return orders.getRecord(orderByExpiry.getFirstValue());
        }
        long node = findFirstVoidedSide(isByMarket);
        long voidedOrder = node == NO_RECORD ? NO_RECORD : findFirstVoidedOrder(getVoidedSideBlock(node));
        long invalidatedOrder = ownedOrders.findNextRemoval(GlobalRecord.REMOVAL_CURSOR.get(global));
        return getCursorDistance(invalidatedOrder) < getCursorDistance(voidedOrder) ? invalidatedOrder : voidedOrder;
    }

    /** Returns the number of market ids between the removal cursor and the order's market. No record is farthest. */
    private int getCursorDistance(long order) {
        return order == NO_RECORD
                ? Integer.MAX_VALUE
                : Math.floorMod(
                        OrderRecord.MARKET_ID.get(order) - GlobalRecord.REMOVAL_CURSOR.get(global) - 1,
                        EngineLimits.MAX_MARKET_ID);
    }

    /** The side's list is in id order, so only spared stops can precede a voided order. Each is skipped once. */
    private long findFirstVoidedOrder(long sideBlock) {
        long order = PositionRecord.ORDERS.findFirst(ordersAddress, sideBlock);
        long stops = order == NO_RECORD ? NO_RECORD : stopSides.findSideOf(order);
        if (stops != NO_RECORD && StopSideRecord.LAST_SKIPPED.get(stops) != NO_INDEX) {
            order = PositionRecord.ORDERS.findNext(
                    ordersAddress, orders.getRecord(StopSideRecord.LAST_SKIPPED.get(stops)));
        }
        for (; order != NO_RECORD && !isVoided(order); order = PositionRecord.ORDERS.findNext(ordersAddress, order)) {
            if (stopSides.findSideOf(order) == NO_RECORD) {
                return NO_RECORD;
            }
            StopSideRecord.LAST_SKIPPED.set(stops, orders.getIndex(order));
        }
        return order;
    }

    /** By market, the removal starts after the market that had the last turn. */
    private long findFirstVoidedSide(boolean isByMarket) {
        if (!isByMarket) {
            return voidedSides.getFirstNode();
        }
        int cursor = GlobalRecord.REMOVAL_CURSOR.get(global);
        long node = cursor == 0 ? NO_RECORD : voidedSidesByMarket.findHigherNode(cursor, Long.MAX_VALUE);
        return node == NO_RECORD ? voidedSidesByMarket.getFirstNode() : node;
    }

    private long getVoidedSideBlock(long node) {
        return PositionRecord.getSideBlock(
                accounts.getPositionAt(SortedIndex.getValue(node)), (int) SortedIndex.getMinor(node) & 1);
    }

    /** Returns whether a voided or invalidated order awaits removal. */
    public boolean hasCancelledOrders() {
        return !voidedSides.isEmpty() || ownedOrders.hasInvalidatedOrders();
    }

    public boolean hasCancelledOrders(int marketId) {
        long node = voidedSidesByMarket.findHigherNode(marketId, -1);
        return (node != NO_RECORD && SortedIndex.getMajor(node) == marketId)
                || ownedOrders.hasInvalidatedOrders(marketId);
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

    /** Fills {@code sideBlocks} with the first voided sides in removal order, and returns their count. */
    public int listVoidedSides(long[] sideBlocks, boolean isByMarket) {
        SortedIndex sides = isByMarket ? voidedSidesByMarket : voidedSides;
        int sideCount = 0;
        for (long node = findFirstVoidedSide(isByMarket);
                sideCount < sideBlocks.length && node != NO_RECORD;
                node = sides.findNextNode(node)) {
            sideBlocks[sideCount++] = getVoidedSideBlock(node);
        }
        return sideCount;
    }

    /** Returns the first such account from {@code minAccountId} on, or -1. */
    public int findAccountWithCancelledOrders(int minAccountId) {
        int positionIndex = voidedSides.findHigherValue(minAccountId, -1);
        int voidedId = positionIndex == 0 ? -1 : getHolderId(accounts.getPositionAt(positionIndex));
        int invalidatedId = ownedOrders.findAccountWithInvalidatedOrders(minAccountId);
        return Integer.compareUnsigned(voidedId, invalidatedId) < 0 ? voidedId : invalidatedId;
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
        WindowWorker worker = accounts.findWorker();
        if (worker == null) {
            knownOrders.indexOrder(order);
        } else {
            worker.deferIndexing(order);
        }
        markets.openOrderCount.addAmount(1);
    }

    /** The part of {@link #openOrder} that concerns the extension. */
    public void indexExtension(long order, Market market) {
        if (OrderRecord.hasAttribute(order, OrderRecord.HAS_OWNER)) {
            ownedOrders.addOrder(order);
        }
        if (OrderExtensionRecord.TRIGGER_KIND.get(knownOrders.getExtension(order)) != 0) {
            addStop(order);
        }
        long orderId = OrderRecord.ORDER_ID.get(order);
        if (OrderRecord.hasAttribute(order, OrderRecord.HAS_EXPIRY)) {
            synchronized (orderByExpiry) {
                orderByExpiry.addEntry(getExpiryMs(order), orderId, orders.getIndex(order));
            }
        }
        if (OrderRecord.getStatus(order) == OrderRecord.STATUS_UNTRIGGERED) {
            PositionRecord.UNTRIGGERED_COUNT.add(getPosition(order), 1);
            indexTrigger(order, market);
        }
    }

    /** A restore links an order before it has the trigger, and so has taken a spared stop for a voided order. */
    private void addStop(long order) {
        boolean isInPosition = !isVoided(order);
        long stops = stopSides.addOrder(order, getPosition(order));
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
    private void recountOrder(long order) {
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

    /** Turns an untriggered order into a writable open one that does not rest yet. */
    public void releaseTrigger(long order, Market market) {
        orders.prepareWrite(order);
        PositionRecord.UNTRIGGERED_COUNT.add(getPosition(order), -1);
        unindexTrigger(order, market);
        OrderRecord.setStatus(order, OrderRecord.STATUS_OPEN);
    }

    /** Undoes {@link #releaseTrigger} for an order that is not in the book, and defers it until {@code retryRound}. */
    public void restoreTrigger(long order, Market market, long retryRound) {
        orders.prepareWrite(order);
        PositionRecord.UNTRIGGERED_COUNT.add(getPosition(order), 1);
        OrderRecord.setStatus(order, OrderRecord.STATUS_UNTRIGGERED);
        storeRetryRound(order, retryRound);
        indexTrigger(order, market);
    }

    /** Defers an untriggered order until {@code retryRound}, or with 0 makes it await its trigger price again. */
    public void setRetryRound(long order, Market market, long retryRound) {
        orders.prepareWrite(order);
        unindexTrigger(order, market);
        storeRetryRound(order, retryRound);
        indexTrigger(order, market);
    }

    /** Returns the first deferred order whose retry round is at most {@code maxRound}, or no record. */
    public long findDeferredOrder(long maxRound) {
        return deferredTriggers.isEmpty() || deferredTriggers.getFirstMajor() > maxRound
                ? NO_RECORD
                : orders.getRecord(deferredTriggers.getFirstValue());
    }

    public boolean isTriggerReached(long order, Market market) {
        return market.triggers.isFiringPriceReached(knownOrders.getExtension(order));
    }

    /** Makes the present price the extreme of a trailing stop that is not deferred. */
    public void followPrice(long order, Market market) {
        long extension = knownOrders.getExtension(order);
        market.triggers.removeOrder(extension);
        knownOrders.extensions.prepareWrite(extension);
        OrderExtensionRecord.EXTREME_TICKS.set(
                extension, market.triggers.getPriceTicks(MarketTriggers.getSlot(extension)));
        market.triggers.addOrder(extension, orders.getIndex(order));
    }

    private boolean isTied(long order) {
        return OrderExtensionRecord.hasStopFlag(
                knownOrders.getExtension(order), OrderExtensionRecord.ENDS_WITH_POSITION);
    }

    boolean hasUntriggeredRemainder() {
        return untriggeredRemainderCount.getValue() != 0;
    }

    private void indexTrigger(long order, Market market) {
        if (isTied(order)) {
            tiedOrders.addOrder(order, getPosition(order));
        }
        markets.untriggeredOrderCount.addAmount(1);
        untriggeredRemainderCount.addAmount(Long.signum(OrderRecord.FILLED_LOTS.get(order)));
        long orderId = OrderRecord.ORDER_ID.get(order);
        if (getRetryRound(order) == 0) {
            market.triggers.addOrder(knownOrders.getExtension(order), orders.getIndex(order));
            market.checkTriggers();
        } else {
            synchronized (deferredTriggers) {
                deferredTriggers.addEntry(getRetryRound(order), orderId, orders.getIndex(order));
            }
            market.deferredOrderCount++;
        }
    }

    private void unindexTrigger(long order, Market market) {
        if (isTied(order)) {
            tiedOrders.removeOrder(order, getPosition(order));
        }
        markets.untriggeredOrderCount.addAmount(-1);
        untriggeredRemainderCount.addAmount(-Long.signum(OrderRecord.FILLED_LOTS.get(order)));
        long orderId = OrderRecord.ORDER_ID.get(order);
        if (getRetryRound(order) == 0) {
            market.triggers.removeOrder(knownOrders.getExtension(order));
        } else {
            synchronized (deferredTriggers) {
                deferredTriggers.removeEntry(getRetryRound(order), orderId);
            }
            market.deferredOrderCount--;
        }
    }

    private long getRetryRound(long order) {
        return OrderExtensionRecord.RETRY_ROUND.get(knownOrders.getExtension(order));
    }

    private void storeRetryRound(long order, long retryRound) {
        knownOrders.extensions.prepareWrite(knownOrders.getExtension(order));
        OrderExtensionRecord.RETRY_ROUND.set(knownOrders.getExtension(order), retryRound);
    }

    public void addToBook(long order, Market market) {
        market.getBook(OrderRecord.getSide(order)).appendOrder(order);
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
            AccountRecord.REDUCE_ONLY_COUNT.add(getAccount(order), 1);
        } else {
            addOpenLots(order, OrderRecord.getRemainingLots(order));
        }
    }

    public void removeFromBook(long order, Market market) {
        market.getBook(OrderRecord.getSide(order)).removeOrder(order);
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
        WindowWorker worker = accounts.findWorker();
        if (worker == null) {
            knownOrders.releaseClosedOrder(order, isIndexed);
        } else {
            worker.deferRelease(order, isIndexed);
        }
    }

    /** Voids one side of a position in O(log n), and returns the number of orders that were not voided yet. */
    public int voidOrders(long position, int side, OrderReason reason, boolean sparesStops) {
        long lastOrderId = GlobalRecord.LAST_ORDER_ID.get(global);
        return voidOrdersUpTo(position, side, reason, lastOrderId, sparesStops);
    }

    /** As {@link #voidOrders}, but leaves the orders after {@code lastOrderId} open, and takes time for each of those. */
    public int voidOrdersUpTo(long position, int side, OrderReason reason, long lastOrderId, boolean sparesStops) {
        long sideBlock = PositionRecord.getSideBlock(position, side);
        int oldCount = PositionRecord.ACTIVE_ORDER_COUNT.get(sideBlock);
        if (oldCount == 0) {
            return 0;
        }
        long stops = stopSides.getSide(position, side);
        boolean isSparing = sparesStops && StopSideRecord.ACTIVE_COUNT.get(stops) > 0;
        long firstLater = lastOrderId == GlobalRecord.LAST_ORDER_ID.get(global)
                ? NO_RECORD
                : findOrderAfter(position, side, lastOrderId);
        int keptCount = isSparing ? StopSideRecord.ACTIVE_COUNT.get(stops) : 0;
        for (long order = firstLater;
                order != NO_RECORD;
                order = PositionRecord.ORDERS.findNext(ordersAddress, order)) {
            keptCount += isVoided(order) || (isSparing && stopSides.findSideOf(order) != NO_RECORD) ? 0 : 1;
        }
        if (keptCount == oldCount) {
            return 0;
        }
        long oldVoidId = PositionRecord.getVoidOrderId(position, side);
        long voidId = Math.max(oldVoidId, lastOrderId);
        long firstSparedId = StopSideRecord.FIRST_SPARED_ID.get(stops);
        if (isSparing) {
            stopSides.setFirstSparedId(stops, firstSparedId == 0 ? oldVoidId + 1 : firstSparedId);
        } else {
            stopSides.setFirstSparedId(
                    stops, firstSparedId == 0 || lastOrderId == voidId ? 0 : Math.max(firstSparedId, lastOrderId + 1));
            StopSides.clearSums(stops);
        }
        if (PositionRecord.getVoidReason(position, side) == 0) {
            indexVoidedSide(position, side);
        }
        accounts.positions.prepareWrite(position);
        PositionRecord.setVoided(position, side, reason.value(), voidId);
        retainStops(position, side, stops);
        for (long order = firstLater;
                order != NO_RECORD;
                order = PositionRecord.ORDERS.findNext(ordersAddress, order)) {
            if (!isSparing || stopSides.findSideOf(order) == NO_RECORD) {
                recountOrder(order);
            }
        }
        marginSums.updateExposure(accounts.getAccount(PositionRecord.ACCOUNT_ID.get(position)), position);
        return oldCount - keptCount;
    }

    /** Reduces the sums and the reduce-only list of a side to the orders that {@code stops} counts as active. */
    private void retainStops(long position, int side, long stops) {
        long sideBlock = PositionRecord.getSideBlock(position, side);
        long order = findFirstReduceOnly(position, side);
        PositionRecord.ACTIVE_ORDER_COUNT.set(sideBlock, StopSideRecord.ACTIVE_COUNT.get(stops));
        PositionRecord.OPEN_LOTS.set(sideBlock, StopSideRecord.OPEN_LOTS.get(stops));
        PositionRecord.FIRST_REDUCE_ONLY.set(sideBlock, NO_INDEX);
        while (order != NO_RECORD) {
            long nextOrder = findNextReduceOnly(order);
            AccountRecord.REDUCE_ONLY_COUNT.add(getAccount(order), -1);
            if (StopSideRecord.ACTIVE_COUNT.get(stops) != 0 && stopSides.findSideOf(order) != NO_RECORD) {
                addToPosition(order);
            }
            order = nextOrder;
        }
    }

    public void indexVoidedSide(long position, int side) {
        voidedSidesByMarket.addEntry(
                PositionRecord.MARKET_ID.get(position),
                getAccountSideKey(position, side),
                accounts.positions.getIndex(position));
        voidedSides.addEntry(getHolderId(position), getSideKey(position, side), accounts.positions.getIndex(position));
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
            releaseTrigger(order, market);
        }
        if (OrderRecord.hasAttribute(order, OrderRecord.HAS_EXPIRY)) {
            synchronized (orderByExpiry) {
                orderByExpiry.removeEntry(getExpiryMs(order), OrderRecord.ORDER_ID.get(order));
            }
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
        markets.openOrderCount.addAmount(-1);
        if (isVoided) {
            endMassCancelIfDone(getPosition(order), OrderRecord.getSide(order));
        } else {
            PositionRecord.ACTIVE_ORDER_COUNT.add(sideBlock, -1);
        }
    }

    private void endMassCancelIfDone(long position, int side) {
        if (findFirstVoidedOrder(PositionRecord.getSideBlock(position, side)) == NO_RECORD) {
            voidedSides.removeEntry(getHolderId(position), getSideKey(position, side));
            voidedSidesByMarket.removeEntry(PositionRecord.MARKET_ID.get(position), getAccountSideKey(position, side));
            accounts.positions.prepareWrite(position);
            PositionRecord.setVoided(position, side, 0, 0);
            stopSides.setFirstSparedId(stopSides.getSide(position, side), 0);
        }
    }

    private void unlinkReduceOnly(long order) {
        AccountRecord.REDUCE_ONLY_COUNT.add(getAccount(order), -1);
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

    private int getHolderId(long position) {
        return accounts.marginSettings.getHolderId(PositionRecord.ACCOUNT_ID.get(position));
    }

    private static long getSideKey(long position, int side) {
        return 2L * PositionRecord.MARKET_ID.get(position) + side;
    }

    private static long getAccountSideKey(long position, int side) {
        return 2L * PositionRecord.ACCOUNT_ID.get(position) + side;
    }

    private long getExpiryMs(long order) {
        return OrderExtensionRecord.EXPIRE_TIME_MS.get(knownOrders.getExtension(order));
    }
}
