package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import org.agrona.UnsafeApi;

/** The closed orders with one retention time, oldest first. Each also links to the next, which a snapshot follows. */
final class ClosedOrderQueue {
    private static final int INITIAL_RING_SIZE = 2 * EngineLimits.MAX_CLOSED_ORDERS;

    final long retentionMs;

    /** How many of the oldest orders have been prefetched. */
    int prefetchedCount;

    private final Table orders;

    /** The indexes of the orders, from {@link #oldestSlot}. */
    private final Region ring;

    private int ringSize = INITIAL_RING_SIZE;
    private int oldestSlot;
    private int orderCount;

    ClosedOrderQueue(Store store, Table orders, int maxOrderCount, long retentionMs) {
        this.orders = orders;
        this.retentionMs = retentionMs;
        ring = store.createRegion("closed orders", 2L * Integer.highestOneBit(maxOrderCount) * Integer.BYTES);
    }

    int getOrderCount() {
        return orderCount;
    }

    /** Returns the order that has {@code distance} older ones. */
    long getOrder(int distance) {
        return orders.getRecord(UnsafeApi.getInt(ring.getAddress() + getOffset(distance)));
    }

    void appendOrder(long order) {
        if (orderCount == ringSize) {
            growRing();
        }
        if (orderCount > 0) {
            OrderRecord.ACCOUNT_NEXT.set(getOrder(orderCount - 1), orders.getIndex(order));
        }
        ring.ensureUsed(getOffset(orderCount) + Integer.BYTES);
        UnsafeApi.putInt(ring.getAddress() + getOffset(orderCount), orders.getIndex(order));
        orderCount++;
    }

    long removeOldestOrder() {
        long order = getOrder(0);
        oldestSlot = (oldestSlot + 1) & (ringSize - 1);
        orderCount--;
        prefetchedCount = Math.max(0, prefetchedCount - 1);
        return order;
    }

    KnownOrders.ClosedList describeList() {
        return new KnownOrders.ClosedList(orderCount == 0 ? Table.NO_INDEX : orders.getIndex(getOrder(0)), orderCount);
    }

    /** Doubles a full ring, by moving the slots before the oldest one to its end. */
    private void growRing() {
        long ringBytes = (long) ringSize * Integer.BYTES;
        long wrappedBytes = (long) oldestSlot * Integer.BYTES;
        ring.ensureUsed(ringBytes + wrappedBytes);
        UnsafeApi.copyMemory(ring.getAddress(), ring.getAddress() + ringBytes, wrappedBytes);
        ringSize *= 2;
    }

    private long getOffset(int distance) {
        return (long) ((oldestSlot + distance) & (ringSize - 1)) * Integer.BYTES;
    }
}
