package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;

/**
 * The positions whose trimming a batch has left to later slices. The reduce-only and tied orders of a closed position lapse at
 * once, in O(log n), so that a position which reopens before its slice revives none of them.
 */
public final class PendingTrims {
    private static final int MAX_RECORD_COUNT = EngineLimits.MAX_POSITIONS_AND_SWITCHES;

    public final Table table;

    private final KnownOrders knownOrders;
    private final long global;
    private final Table nodes;

    /** The key is (account id, market id). */
    private final SortedIndex index;

    PendingTrims(Store store, KnownOrders knownOrders, long global) {
        this.knownOrders = knownOrders;
        this.global = global;
        table = new Table(store, PendingTrimRecord.LAYOUT, MAX_RECORD_COUNT);
        nodes = SortedIndex.createNodeTable(store, MAX_RECORD_COUNT);
        index = new SortedIndex(nodes);
    }

    public boolean isEmpty() {
        return index.isEmpty();
    }

    public boolean isFull() {
        return table.getRecordCount() == MAX_RECORD_COUNT;
    }

    /** Returns the record with the lowest (account id, market id). There must be one. */
    public long getFirstRecord() {
        return table.getRecord(index.getFirstValue());
    }

    /** Adds a position that has just traded, and lapses the orders of each side that has nothing to reduce. */
    public void addPosition(long position, Market market) {
        long record = claimRecord(PositionRecord.ACCOUNT_ID.get(position), market.id);
        for (int side = Sides.BUY; side <= Sides.SELL; side++) {
            if (Sides.getReducibleLots(PositionRecord.LOTS.get(position), side) == 0) {
                PendingTrimRecord.LAPSED_PRIORITIES.get(side).set(record, MarketRecord.SEQUENCE.get(market.record));
                PendingTrimRecord.LAPSED_ORDER_IDS.get(side).set(record, GlobalRecord.LAST_ORDER_ID.get(global));
            }
        }
    }

    /** Returns the writable record of a position, and creates it if needed. */
    public long claimRecord(int accountId, int marketId) {
        long record = findRecord(accountId, marketId);
        if (record == NO_RECORD) {
            record = table.allocateRecord();
            PendingTrimRecord.ACCOUNT_ID.set(record, accountId);
            PendingTrimRecord.MARKET_ID.set(record, marketId);
            index.addEntry(accountId, marketId, table.getIndex(record));
        }
        table.prepareWrite(record);
        return record;
    }

    /** Frees the position's record, if it has one. None of its lapsed orders may be left, unless it is voided. */
    public void removePosition(int accountId, int marketId) {
        long record = findRecord(accountId, marketId);
        if (record != NO_RECORD) {
            index.removeEntry(accountId, marketId);
            table.freeRecord(record);
        }
    }

    /** Returns whether an open order has lapsed with its position. */
    public boolean hasLapsed(long order) {
        return OrderRecord.hasAttribute(order, OrderRecord.REDUCE_ONLY) && !isEmpty() && isWithinLimits(order);
    }

    private boolean isWithinLimits(long order) {
        long record = findRecord(OrderRecord.ACCOUNT_ID.get(order), OrderRecord.MARKET_ID.get(order));
        if (record == NO_RECORD) {
            return false;
        }
        int side = OrderRecord.getSide(order);
        if (OrderRecord.isResting(order)) {
            return OrderRecord.PRIORITY.get(order)
                    <= PendingTrimRecord.LAPSED_PRIORITIES.get(side).get(record);
        }
        return OrderExtensionRecord.hasStopFlag(
                        knownOrders.getExtension(order), OrderExtensionRecord.ENDS_WITH_POSITION)
                && OrderRecord.ORDER_ID.get(order)
                        <= PendingTrimRecord.LAPSED_ORDER_IDS.get(side).get(record);
    }

    private long findRecord(int accountId, int marketId) {
        long node = index.findHigherNode(accountId, marketId - 1L);
        return node != NO_RECORD && SortedIndex.getMajor(node) == accountId && SortedIndex.getMinor(node) == marketId
                ? table.getRecord(SortedIndex.getValue(node))
                : NO_RECORD;
    }

    long getLiveBytes() {
        return table.getLiveBytes() + nodes.getLiveBytes();
    }
}
