package com.lucerna.exchange.loadgen.trading;

import java.util.Arrays;

/** Orders of one side as a binary heap of (id, terms) pairs, with the most aggressive price at index 0. */
final class OrderHeap {
    private final int sign;
    private long[] pairs = new long[32];
    private int count;

    OrderHeap(boolean isBuy) {
        sign = isBuy ? -1 : 1;
    }

    int getCount() {
        return count;
    }

    long getBestTerms() {
        return pairs[1];
    }

    void addOrder(long orderId, long terms) {
        if (2 * count == pairs.length) {
            pairs = Arrays.copyOf(pairs, 2 * (count + count / 2));
        }
        siftUp(count++, orderId, terms);
    }

    /** Removes the order at {@code index} into {@code request}. */
    void takeOrder(int index, Request request) {
        request.orderId = pairs[2 * index];
        request.oldTerms = pairs[2 * index + 1];
        if (index == --count) {
            return;
        }
        long lastTerms = pairs[2 * count + 1];
        int hole = index;
        for (int child = 2 * hole + 1; child < count; child = 2 * hole + 1) {
            if (child + 1 < count && isBefore(pairs[2 * child + 3], pairs[2 * child + 1])) {
                child++;
            }
            if (!isBefore(pairs[2 * child + 1], lastTerms)) {
                break;
            }
            setPair(hole, pairs[2 * child], pairs[2 * child + 1]);
            hole = child;
        }
        siftUp(hole, pairs[2 * count], lastTerms);
    }

    private void siftUp(int index, long orderId, long terms) {
        int hole = index;
        for (int parent = (hole - 1) / 2; hole > 0 && isBefore(terms, pairs[2 * parent + 1]); parent = (hole - 1) / 2) {
            setPair(hole, pairs[2 * parent], pairs[2 * parent + 1]);
            hole = parent;
        }
        setPair(hole, orderId, terms);
    }

    /** The price is in the highest bits of the terms. */
    private boolean isBefore(long terms, long otherTerms) {
        return sign * terms < sign * otherTerms;
    }

    private void setPair(int index, long orderId, long terms) {
        pairs[2 * index] = orderId;
        pairs[2 * index + 1] = terms;
    }
}
