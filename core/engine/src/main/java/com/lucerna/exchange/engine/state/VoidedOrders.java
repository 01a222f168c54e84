package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import java.util.function.IntConsumer;

/** Voids the orders of a position's side for a mass cancel, and decides in which order they and the invalidated ones are removed. */
public final class VoidedOrders {
    private final OpenOrders openOrders;
    private final Table orders;
    private final OwnedOrders ownedOrders;
    private final StopSides stopSides;
    private final AccountState accounts;
    private final MarginSums marginSums;
    private final IntConsumer cancelListener;
    private final long global;
    private final long ordersAddress;

    /** The key is (id of the holder, 2 * market id + side), and the value the position. */
    private final SortedIndex voidedSides;
    /** The same entries under the key (market id, 2 * account id + side). */
    private final SortedIndex voidedSidesByMarket;

    VoidedOrders(
            OpenOrders openOrders,
            Table orders,
            OwnedOrders ownedOrders,
            StopSides stopSides,
            AccountState accounts,
            MarginSums marginSums,
            Table treeNodes,
            long global,
            IntConsumer cancelListener) {
        this.cancelListener = cancelListener;
        this.openOrders = openOrders;
        this.orders = orders;
        this.ownedOrders = ownedOrders;
        this.stopSides = stopSides;
        this.accounts = accounts;
        this.marginSums = marginSums;
        this.global = global;
        ordersAddress = orders.getAddress();
        voidedSides = new SortedIndex(treeNodes);
        voidedSidesByMarket = new SortedIndex(treeNodes);
    }

    /** Voids one side of a position in O(log n), and returns the number of orders that were not voided yet. */
    public int voidOrders(long position, int side, OrderReason reason, boolean sparesStops) {
        long lastOrderId = GlobalRecord.LAST_ORDER_ID.get(global);
        return voidOrdersUpTo(position, side, reason, lastOrderId, sparesStops);
    }

    /** Returns the result that {@link #voidOrders} would have. */
    public int countUnvoidedOrders(long position, int side, boolean sparesStops) {
        int orderCount = PositionRecord.ACTIVE_ORDER_COUNT.get(PositionRecord.getSideBlock(position, side));
        return orderCount > 0 && sparesStops
                ? orderCount - StopSideRecord.ACTIVE_COUNT.get(stopSides.getSide(position, side))
                : orderCount;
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
                : openOrders.findOrderAfter(position, side, lastOrderId);
        int keptCount = isSparing ? StopSideRecord.ACTIVE_COUNT.get(stops) : 0;
        for (long order = firstLater;
                order != NO_RECORD;
                order = PositionRecord.ORDERS.findNext(ordersAddress, order)) {
            keptCount += openOrders.isVoided(order) || (isSparing && stopSides.findSideOf(order) != NO_RECORD) ? 0 : 1;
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
                openOrders.recountOrder(order);
            }
        }
        marginSums.updateExposure(accounts.getAccount(PositionRecord.ACCOUNT_ID.get(position)), position);
        cancelListener.accept(PositionRecord.ACCOUNT_ID.get(position));
        return oldCount - keptCount;
    }

    /** Reduces the sums and the reduce-only list of a side to the orders that {@code stops} counts as active. */
    private void retainStops(long position, int side, long stops) {
        long sideBlock = PositionRecord.getSideBlock(position, side);
        long order = openOrders.findFirstReduceOnly(position, side);
        PositionRecord.ACTIVE_ORDER_COUNT.set(sideBlock, StopSideRecord.ACTIVE_COUNT.get(stops));
        PositionRecord.OPEN_LOTS.set(sideBlock, StopSideRecord.OPEN_LOTS.get(stops));
        PositionRecord.FIRST_REDUCE_ONLY.set(sideBlock, NO_INDEX);
        while (order != NO_RECORD) {
            long nextOrder = openOrders.findNextReduceOnly(order);
            if (StopSideRecord.ACTIVE_COUNT.get(stops) != 0 && stopSides.findSideOf(order) != NO_RECORD) {
                openOrders.addToPosition(order);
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

    void endMassCancelIfDone(long position, int side) {
        if (findFirstVoidedOrder(PositionRecord.getSideBlock(position, side)) == NO_RECORD) {
            voidedSides.removeEntry(getHolderId(position), getSideKey(position, side));
            voidedSidesByMarket.removeEntry(PositionRecord.MARKET_ID.get(position), getAccountSideKey(position, side));
            accounts.positions.prepareWrite(position);
            PositionRecord.setVoided(position, side, 0, 0);
            stopSides.setFirstSparedId(stopSides.getSide(position, side), 0);
        }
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
                            <= PositionRecord.getVoidOrderId(openOrders.getPosition(stop), OrderRecord.getSide(stop))) {
                return true;
            }
        }
        return false;
    }

    /** Returns the voided or invalidated order that is removed next, or no record. */
    long findNextRemoval(boolean isByMarket) {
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
        for (;
                order != NO_RECORD && !openOrders.isVoided(order);
                order = PositionRecord.ORDERS.findNext(ordersAddress, order)) {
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

    private int getHolderId(long position) {
        return accounts.marginSettings.getHolderId(PositionRecord.ACCOUNT_ID.get(position));
    }

    private static long getSideKey(long position, int side) {
        return 2L * PositionRecord.MARKET_ID.get(position) + side;
    }

    private static long getAccountSideKey(long position, int side) {
        return 2L * PositionRecord.ACCOUNT_ID.get(position) + side;
    }
}
