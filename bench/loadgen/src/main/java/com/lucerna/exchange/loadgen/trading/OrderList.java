package com.lucerna.exchange.loadgen.trading;

import com.lucerna.exchange.checker.OrderTerms;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.agrona.collections.LongLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's live orders in one market. The newest are in a short stack, which nearly all draws touch. Older ones
 * are in a heap for each side, so that finding one on the wrong side of the oracle never scans them.
 */
final class OrderList {
    private static final int RECENT_COUNT = 32;
    private static final int MAX_STACK_COUNT = 64;
    private static final int TRANSFER_COUNT = 16;

    /** (id, terms) pairs, oldest first. */
    private long[] stack = new long[4];

    private int stackCount;
    /** No bid is above this price and no ask is below the next, which spares most draws the cache misses of a search. */
    private long bidBoundTicks;

    private long askBoundTicks = Long.MAX_VALUE;
    private @Nullable OrderHeap bids;
    private @Nullable OrderHeap asks;

    int getCount() {
        return stackCount + getHeapCount(bids) + getHeapCount(asks);
    }

    void addOrder(long orderId, long terms) {
        if (stackCount == MAX_STACK_COUNT) {
            for (int index = 0; index < TRANSFER_COUNT; index++) {
                getHeap(OrderTerms.isBuy(stack[2 * index + 1])).addOrder(stack[2 * index], stack[2 * index + 1]);
            }
            stackCount -= TRANSFER_COUNT;
            System.arraycopy(stack, 2 * TRANSFER_COUNT, stack, 0, 2 * stackCount);
        } else if (2 * stackCount == stack.length) {
            stack = Arrays.copyOf(stack, 2 * stack.length);
        }
        setStackPair(stackCount++, orderId, terms);
    }

    /** Removes one of the most recent orders into {@code request}. The list must not be empty. */
    void takeRecentOrder(RandomGenerator random, Request request) {
        if (stackCount < RECENT_COUNT && (bids != null || asks != null)) {
            refillStack(request);
        }
        takeFromStack(stackCount - 1 - random.nextInt(Math.min(stackCount, RECENT_COUNT)), request);
    }

    /** Removes the order at an index below {@link #getCount()} into {@code request}. */
    void takeOrder(int index, Request request) {
        int heapIndex = index - stackCount;
        if (heapIndex < 0) {
            takeFromStack(index, request);
        } else if (heapIndex < getHeapCount(bids)) {
            getHeap(true).takeOrder(heapIndex, request);
        } else {
            getHeap(false).takeOrder(heapIndex - getHeapCount(bids), request);
        }
    }

    /** Removes every order, and passes its id and terms to {@code consumer}. */
    void drainOrders(LongLongConsumer consumer) {
        var order = new Request();
        for (int index = getCount() - 1; index >= 0; index--) {
            takeOrder(index, order);
            consumer.accept(order.orderId, order.oldTerms);
        }
    }

    /** Removes a bid above the oracle or an ask below it into {@code request}. Returns false if there is none. */
    boolean takeWrongSideOrder(long oracleTicks, Request request) {
        if (bidBoundTicks <= oracleTicks && askBoundTicks >= oracleTicks) {
            return false;
        }
        for (int index = stackCount - 1; index >= 0; index--) {
            if (isOnWrongSide(stack[2 * index + 1], oracleTicks)) {
                takeFromStack(index, request);
                return true;
            }
        }
        if (takeWrongSideBest(bids, oracleTicks, request) || takeWrongSideBest(asks, oracleTicks, request)) {
            return true;
        }
        bidBoundTicks = Math.min(bidBoundTicks, oracleTicks);
        askBoundTicks = Math.max(askBoundTicks, oracleTicks);
        return false;
    }

    private static boolean takeWrongSideBest(@Nullable OrderHeap heap, long oracleTicks, Request request) {
        if (heap == null || heap.getCount() == 0 || !isOnWrongSide(heap.getBestTerms(), oracleTicks)) {
            return false;
        }
        heap.takeOrder(0, request);
        return true;
    }

    private static boolean isOnWrongSide(long terms, long oracleTicks) {
        long priceTicks = OrderTerms.getPriceTicks(terms);
        return OrderTerms.isBuy(terms) ? priceTicks > oracleTicks : priceTicks < oracleTicks;
    }

    /** Moves the last leaves of the heaps, which are roughly their newest orders, to the bottom of the stack. */
    private void refillStack(Request scratch) {
        int transferCount = Math.min(TRANSFER_COUNT, getCount() - stackCount);
        System.arraycopy(stack, 0, stack, 2 * transferCount, 2 * stackCount);
        stackCount += transferCount;
        for (int index = 0; index < transferCount; index++) {
            OrderHeap heap = getHeap(getHeapCount(bids) > getHeapCount(asks));
            heap.takeOrder(heap.getCount() - 1, scratch);
            setStackPair(index, scratch.orderId, scratch.oldTerms);
        }
    }

    private void takeFromStack(int index, Request request) {
        request.orderId = stack[2 * index];
        request.oldTerms = stack[2 * index + 1];
        stackCount--;
        System.arraycopy(stack, 2 * index + 2, stack, 2 * index, 2 * (stackCount - index));
    }

    private void setStackPair(int index, long orderId, long terms) {
        stack[2 * index] = orderId;
        stack[2 * index + 1] = terms;
        if (OrderTerms.isBuy(terms)) {
            bidBoundTicks = Math.max(bidBoundTicks, OrderTerms.getPriceTicks(terms));
        } else {
            askBoundTicks = Math.min(askBoundTicks, OrderTerms.getPriceTicks(terms));
        }
    }

    private OrderHeap getHeap(boolean isBuy) {
        if (bids == null || asks == null) {
            bids = new OrderHeap(true);
            asks = new OrderHeap(false);
        }
        return isBuy ? bids : asks;
    }

    private static int getHeapCount(@Nullable OrderHeap heap) {
        return heap == null ? 0 : heap.getCount();
    }
}
