package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.RecordSorter;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.snapshot.OrderPartitions.Partition;
import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.OrderRecord;
import org.agrona.BitUtil;

/** Puts the resting orders of one book side into their levels' queues by priority. Builders run concurrently. */
final class QueueBuilder {
    private static final int GROUP_SIZE = 128;
    private static final int MAX_CACHED_LEVEL_COUNT = 1 << 16;

    private final ExchangeState state;
    private final Table orders;
    private final Partition partition;
    private final BookSide book;
    private final long[] group = new long[GROUP_SIZE];

    /** A direct-mapped cache that spares most orders the lock: a price in the high half, and its level id in the low. */
    private final long[] cachedLevels;

    QueueBuilder(ExchangeState state, Partition partition) {
        this.state = state;
        this.partition = partition;
        orders = state.knownOrders.table;
        partition.collectIndexes();
        book = state.markets.getBook(getOrder(0));
        cachedLevels =
                new long[Math.min(MAX_CACHED_LEVEL_COUNT, BitUtil.findNextPositivePowerOfTwo(partition.orderCount))];
    }

    void buildQueues() {
        // The sorter's indexes count from 1.
        var sorter = new RecordSorter(
                state.store,
                partition.precedingCount,
                partition.orderCount,
                partition.orderCount + 1,
                index -> OrderRecord.PRIORITY.get(getOrder(index - 1)));
        for (int remainingCount = partition.orderCount; remainingCount > 0; remainingCount -= GROUP_SIZE) {
            appendGroup(sorter, Math.min(remainingCount, GROUP_SIZE));
        }
    }

    private void appendGroup(RecordSorter sorter, int groupSize) {
        for (int i = 0; i < groupSize; i++) {
            group[i] = getOrder(sorter.pollIndex() - 1);
            Prefetcher.touchRecord(group[i]);
        }

        boolean areLevelsCached = true;
        for (int i = 0; i < groupSize; i++) {
            areLevelsCached &= tryAssignCachedLevel(group[i]);
        }
        if (!areLevelsCached) {
            claimLevels(groupSize);
        }

        for (int i = 0; i < groupSize; i++) {
            book.appendToLevel(group[i]);
        }
    }

    private boolean tryAssignCachedLevel(long order) {
        int priceTicks = OrderRecord.PRICE_TICKS.get(order);
        long entry = cachedLevels[priceTicks & (cachedLevels.length - 1)];
        OrderRecord.LEVEL.set(order, entry >>> Integer.SIZE == priceTicks ? (int) entry : BookSide.NO_LEVEL);
        return OrderRecord.isResting(order);
    }

    private void claimLevels(int groupSize) {
        synchronized (state.markets) {
            for (int i = 0; i < groupSize; i++) {
                if (!OrderRecord.isResting(group[i])) {
                    int priceTicks = OrderRecord.PRICE_TICKS.get(group[i]);
                    int levelId = book.claimLevel(priceTicks);
                    cachedLevels[priceTicks & (cachedLevels.length - 1)] = (long) priceTicks << Integer.SIZE | levelId;
                    OrderRecord.LEVEL.set(group[i], levelId);
                }
            }
        }
    }

    private long getOrder(int ordinal) {
        return orders.getRecord(partition.getOrderIndex(ordinal));
    }
}
