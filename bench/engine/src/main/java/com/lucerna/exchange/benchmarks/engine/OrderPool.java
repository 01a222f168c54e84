package com.lucerna.exchange.benchmarks.engine;

import java.util.BitSet;
import java.util.random.RandomGenerator;
import org.agrona.collections.LongArrayList;

/** Orders that a workload may cancel or amend, each packed into a long with its side and a tag of the caller's. */
final class OrderPool {
    static final long NO_ORDER = 0;

    private static final int TAG_BITS = 30;

    private final LongArrayList orders = new LongArrayList();

    static long getOrderId(long order) {
        return order >>> (TAG_BITS + 1);
    }

    static int getTag(long order) {
        return (int) (order >>> 1) & ((1 << TAG_BITS) - 1);
    }

    static boolean isBuy(long order) {
        return (order & 1) != 0;
    }

    void addOrder(long orderId, int tag, boolean isBuy) {
        orders.addLong(orderId << (TAG_BITS + 1) | (long) tag << 1 | (isBuy ? 1 : 0));
    }

    /** Returns one of the last {@code windowSize} orders that are not in {@code closedIds}, or {@link #NO_ORDER}. */
    long sampleOrder(RandomGenerator random, int windowSize, BitSet closedIds) {
        while (!orders.isEmpty()) {
            int index = orders.size() - 1 - random.nextInt(Math.min(windowSize, orders.size()));
            long order = orders.getLong(index);
            if (!closedIds.get(Math.toIntExact(getOrderId(order)))) {
                return order;
            }
            orders.fastUnorderedRemove(index);
        }
        return NO_ORDER;
    }
}
