package com.lucerna.exchange.engine.trading.window;

import com.lucerna.exchange.engine.memory.HashIndex;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.state.KnownOrders;
import com.lucerna.exchange.engine.state.OrderRecord;
import org.agrona.UnsafeApi;

/** Updates one worker's partitions of both id indexes in the last phase. No order is both added and removed, so any order of the updates will do. */
final class IdIndexer {
    private static final int GROUP_SIZE = 128;

    private final KnownOrders knownOrders;
    private final Prefetcher prefetcher = new Prefetcher();
    private final long[] slots = new long[GROUP_SIZE];

    IdIndexer(KnownOrders knownOrders) {
        this.knownOrders = knownOrders;
    }

    /** See {@link CommandRunner#idUpdatesByIndexer}. */
    void applyUpdates(LongList updates) {
        for (int index = 0; index < updates.getSize(); ) {
            int endIndex = Math.min(updates.getSize(), index + GROUP_SIZE);
            prefetchGroup(updates, index, endIndex);
            for (; index < endIndex; index++) {
                if (updates.getValue(index) >= 0) {
                    knownOrders.orderById.addRecord(getOrder(updates, index));
                } else {
                    knownOrders.removeOrder(getOrder(updates, index));
                }
            }
        }
    }

    /** See {@link CommandRunner#clientIdUpdatesByIndexer}. It reads no order, which another worker may be freeing. */
    void applyClientIdUpdates(LongList updates) {
        HashIndex orderByClientId = knownOrders.orderByClientId;
        for (int index = 0; index < updates.getSize(); ) {
            int endIndex = Math.min(updates.getSize(), index + GROUP_SIZE);
            for (int i = index; i < endIndex; i++) {
                slots[i - index] = orderByClientId.getHomeSlot((int) (updates.getValue(i) >> Integer.SIZE));
            }
            for (int i = 0; i < endIndex - index; i++) {
                prefetcher.touchLine(slots[i]);
            }
            for (; index < endIndex; index++) {
                int hash = (int) (updates.getValue(index) >> Integer.SIZE);
                int update = (int) updates.getValue(index);
                if (update >= 0) {
                    orderByClientId.addEntry(hash, update);
                } else {
                    orderByClientId.removeEntry(hash, ~update);
                }
            }
        }
    }

    private void prefetchGroup(LongList updates, int firstIndex, int endIndex) {
        for (int index = firstIndex; index < endIndex; index++) {
            long order = getOrder(updates, index);
            Prefetcher.touchRecord(order);
            // Only a removal needs the second cache line.
            Prefetcher.touchRecord(
                    order + (updates.getValue(index) >> (Long.SIZE - 1) & OrderRecord.FILLED_NOTIONAL.offset()));
        }
        for (int index = firstIndex; index < endIndex; index++) {
            knownOrders.orderById.prefetchBucket(OrderRecord.ORDER_ID.get(getOrder(updates, index)));
        }
        int sum = 0;
        for (int index = firstIndex; index < endIndex; index++) {
            long bucket = knownOrders.orderById.getBucket(OrderRecord.ORDER_ID.get(getOrder(updates, index)));
            int firstOrderIndex = UnsafeApi.getInt(bucket) & (int) (updates.getValue(index) >> Integer.SIZE);
            sum += OrderRecord.ID_CHAIN_NEXT.get(knownOrders.table.getRecord(firstOrderIndex));
        }
        prefetcher.keepValue(sum);
    }

    private long getOrder(LongList updates, int index) {
        int update = (int) updates.getValue(index);
        return knownOrders.table.getRecord(update ^ (update >> 31));
    }
}
