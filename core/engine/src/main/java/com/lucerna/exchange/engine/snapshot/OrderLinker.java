package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.snapshot.OrderPartitions.Partition;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionDirectories;

/**
 * Adds the open orders of a few accounts to their positions, which stay in the cache meanwhile. Linkers of different
 * accounts run concurrently, and lock a table to allocate from it.
 */
final class OrderLinker {
    private static final int GROUP_SIZE = 128;
    private static final int MAX_SPARE_POSITION_COUNT = 256;

    private final ExchangeState state;
    private final Table orders;
    private final AccountState accounts;
    private final Partition partition;
    private final long[] sparePositions;
    private int spareCount;

    OrderLinker(ExchangeState state, Partition partition) {
        this.state = state;
        this.partition = partition;
        orders = state.knownOrders.table;
        accounts = state.accounts;
        sparePositions = new long[Math.min(partition.orderCount, MAX_SPARE_POSITION_COUNT)];
    }

    /** Links in ascending id, which is the order of a position's lists. */
    void linkOrders() {
        partition.collectIndexes();
        for (int ordinal = 0; ordinal < partition.orderCount; ordinal += GROUP_SIZE) {
            linkGroup(ordinal, Math.min(ordinal + GROUP_SIZE, partition.orderCount));
        }

        synchronized (accounts.positions) {
            while (spareCount > 0) {
                accounts.positions.releaseRecord(sparePositions[--spareCount]);
            }
        }
    }

    private void linkGroup(int firstOrdinal, int endOrdinal) {
        for (int ordinal = firstOrdinal; ordinal < endOrdinal; ordinal++) {
            Prefetcher.touchRecord(orders.getRecord(partition.getOrderIndex(ordinal)));
        }
        for (int ordinal = firstOrdinal; ordinal < endOrdinal; ordinal++) {
            linkOrder(orders.getRecord(partition.getOrderIndex(ordinal)));
        }
    }

    private void linkOrder(long order) {
        int accountId = OrderRecord.ACCOUNT_ID.get(order);
        OrderLoader.checkOpenOrder(accounts.hasRecord(accountId), order);
        OrderRecord.POSITION.set(order, claimPositionIndex(accountId, OrderRecord.MARKET_ID.get(order)));
        state.openOrders.linkOrder(order, state.markets.getMarket(OrderRecord.MARKET_ID.get(order)));
        if (OrderRecord.getStatus(order) != OrderRecord.STATUS_OPEN) {
            return;
        }

        if (OrderRecord.hasAttribute(order, OrderRecord.REDUCE_ONLY)) {
            synchronized (state.knownOrders.extensions) {
                state.openOrders.addToPosition(order);
            }
        } else {
            state.openOrders.addToPosition(order);
        }
    }

    private int claimPositionIndex(int accountId, int marketId) {
        int index = PositionDirectories.findPositionIndex(accounts.getAccount(accountId), marketId);
        if (index != Table.NO_INDEX) {
            return index;
        }
        if (spareCount == 0) {
            allocateSparePositions();
        }
        return accounts.getPositionIndex(accounts.addPosition(sparePositions[--spareCount], accountId, marketId));
    }

    private void allocateSparePositions() {
        synchronized (accounts.positions) {
            while (spareCount < sparePositions.length) {
                sparePositions[spareCount++] = accounts.positions.allocateRecord();
            }
        }
    }
}
