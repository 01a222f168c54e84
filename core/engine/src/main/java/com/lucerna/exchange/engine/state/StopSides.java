package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;

/** The sums with which a mass cancel spares the orders that have a trigger, without visiting them. */
public final class StopSides {
    public final Table table;
    public final RestingStops restingStops;

    private final KnownOrders knownOrders;
    private final Table nodes;
    private final SortedIndex sideByKey;

    /** The key is (key of the side, order id). */
    private final SortedIndex ordersBySide;

    /** The records with a {@link StopSideRecord#FIRST_SPARED_ID}, by key. */
    final SortedIndex sparingSides;

    StopSides(Store store, KnownOrders knownOrders) {
        this.knownOrders = knownOrders;
        table = new Table(store, StopSideRecord.LAYOUT, EngineLimits.MAX_OPEN_ORDERS);
        nodes = SortedIndex.createNodeTable(store, 3 * EngineLimits.MAX_OPEN_ORDERS);
        restingStops = new RestingStops(store, knownOrders);
        sideByKey = new SortedIndex(nodes);
        ordersBySide = new SortedIndex(nodes);
        sparingSides = new SortedIndex(nodes);
    }

    /** Returns the side's record, which is the all-zero record if it has no stop. */
    long getSide(long position, int side) {
        return table.getRecord(sideByKey.findFloorValue(computeKey(position, side), 0));
    }

    /** Returns the record that counts an open order, or no record if it has no trigger. */
    long findSideOf(long order) {
        return OrderRecord.EXTENSION.get(order) == NO_INDEX
                ? NO_RECORD
                : table.findRecord(OrderExtensionRecord.STOP_SIDE.get(knownOrders.getExtension(order)));
    }

    /** Returns the record with {@code key}, and creates it if needed. */
    public long claimSide(long key) {
        long stops = table.findRecord(sideByKey.findFloorValue(key, 0));
        if (stops == NO_RECORD) {
            stops = table.allocateRecord();
            StopSideRecord.KEY.set(stops, key);
            sideByKey.addEntry(key, 0, table.getIndex(stops));
        }
        return stops;
    }

    public void setFirstSparedId(long stops, long orderId) {
        long oldId = StopSideRecord.FIRST_SPARED_ID.get(stops);
        if (orderId != oldId) {
            if (oldId == 0) {
                sparingSides.addEntry(StopSideRecord.KEY.get(stops), 0, table.getIndex(stops));
            } else if (orderId == 0) {
                sparingSides.removeEntry(StopSideRecord.KEY.get(stops), 0);
            }
            table.prepareWrite(stops);
            StopSideRecord.FIRST_SPARED_ID.set(stops, orderId);
        }
    }

    boolean isSpared(long order) {
        long stops = findSideOf(order);
        long firstSparedId = stops == NO_RECORD ? 0 : StopSideRecord.FIRST_SPARED_ID.get(stops);
        return firstSparedId != 0 && OrderRecord.ORDER_ID.get(order) >= firstSparedId;
    }

    /** Returns the side's first stop above {@code orderId} for which {@link #isSpared} holds, or no record. */
    long findSparedOrderAfter(long stops, long orderId) {
        long firstSparedId = StopSideRecord.FIRST_SPARED_ID.get(stops);
        return firstSparedId == 0
                ? NO_RECORD
                : findOrderAfter(StopSideRecord.KEY.get(stops), Math.max(orderId, firstSparedId - 1));
    }

    /** Returns the side's first stop above {@code orderId}, voided or not, or no record. */
    public long findStopAfter(long position, int side, long orderId) {
        return findOrderAfter(computeKey(position, side), orderId);
    }

    private long findOrderAfter(long key, long orderId) {
        long node = ordersBySide.findHigherNode(key, orderId);
        return node != NO_RECORD && SortedIndex.getMajor(node) == key
                ? knownOrders.table.getRecord(SortedIndex.getValue(node))
                : NO_RECORD;
    }

    /** Empties the sums of a side whose stops are voided. */
    static void clearSums(long stops) {
        if (StopSideRecord.ORDER_COUNT.get(stops) != 0) {
            StopSideRecord.ACTIVE_COUNT.set(stops, 0);
            StopSideRecord.OPEN_LOTS.set(stops, 0);
            StopSideRecord.LAST_SKIPPED.set(stops, NO_INDEX);
        }
    }

    /** Returns the record that counts the order from now on. */
    long addOrder(long order, long position) {
        long stops = claimSide(computeKey(position, OrderRecord.getSide(order)));
        StopSideRecord.ORDER_COUNT.add(stops, 1);
        ordersBySide.addEntry(
                StopSideRecord.KEY.get(stops), OrderRecord.ORDER_ID.get(order), knownOrders.table.getIndex(order));
        OrderExtensionRecord.STOP_SIDE.set(knownOrders.getExtension(order), table.getIndex(stops));
        return stops;
    }

    /** Must precede the removal of a stop from the list of its side. */
    void removeOrder(long order, long stops, boolean isVoided) {
        OrderExtensionRecord.STOP_SIDE.set(knownOrders.getExtension(order), NO_INDEX);
        StopSideRecord.ORDER_COUNT.add(stops, -1);
        ordersBySide.removeEntry(StopSideRecord.KEY.get(stops), OrderRecord.ORDER_ID.get(order));
        StopSideRecord.ACTIVE_COUNT.add(stops, isVoided ? 0 : -1);
        if (StopSideRecord.LAST_SKIPPED.get(stops) == knownOrders.table.getIndex(order)) {
            StopSideRecord.LAST_SKIPPED.set(stops, OrderRecord.ACCOUNT_PREVIOUS.get(order));
        }
        if (StopSideRecord.ORDER_COUNT.get(stops) == 0) {
            setFirstSparedId(stops, 0);
            sideByKey.removeEntry(StopSideRecord.KEY.get(stops), 0);
            table.freeRecord(stops);
        }
    }

    long getLiveBytes() {
        return table.getLiveBytes() + nodes.getLiveBytes() + restingStops.getLiveBytes();
    }

    private static long computeKey(long position, int side) {
        return 2 * PositionRecord.getSortKey(position) + side;
    }
}
