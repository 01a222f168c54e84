package com.lucerna.exchange.loadgen.trading;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The orders that one client holds as open, in one list for each market and one more for the deep queue. An order is
 * taken out while a request names it, so that no order has two requests in flight and its terms are always known.
 */
final class OrderInventory {
    private final @Nullable OrderList[] lists;
    private final int[] counts;
    private final int marketCount;
    private int marketOrderCount;

    /** Decides whether an order stays. */
    interface OrderFilter {
        boolean shouldKeep(long orderId, long terms);
    }

    OrderInventory(int marketCount) {
        this.marketCount = marketCount;
        lists = new @Nullable OrderList[marketCount + 1];
        counts = new int[marketCount + 1];
    }

    int getDeepQueueListIndex() {
        return marketCount;
    }

    /** Returns the number of orders outside the deep queue. */
    int getMarketOrderCount() {
        return marketOrderCount;
    }

    int getCount(int listIndex) {
        return counts[listIndex];
    }

    void addOrder(int listIndex, long orderId, long terms) {
        getList(listIndex).addOrder(orderId, terms);
        changeCount(listIndex, 1);
    }

    /** Like each method that takes an order, it fills {@code request}, or returns false if there is no such order. */
    boolean takeWrongSideOrder(int marketIndex, long oracleTicks, Request request) {
        return counts[marketIndex] > 0
                && getList(marketIndex).takeWrongSideOrder(oracleTicks, request)
                && finishTake(marketIndex, request);
    }

    boolean takeRecentOrder(int marketIndex, RandomGenerator random, Request request) {
        if (counts[marketIndex] == 0) {
            return false;
        }
        getList(marketIndex).takeRecentOrder(random, request);
        return finishTake(marketIndex, request);
    }

    /** Draws uniformly from the orders of all markets. */
    boolean takeColdOrder(RandomGenerator random, Request request) {
        if (marketOrderCount == 0) {
            return false;
        }
        int index = random.nextInt(marketOrderCount);
        int marketIndex = 0;
        while (index >= counts[marketIndex]) {
            index -= counts[marketIndex++];
        }
        getList(marketIndex).takeOrder(index, request);
        return finishTake(marketIndex, request);
    }

    boolean takeDeepQueueOrder(RandomGenerator random, Request request) {
        if (counts[marketCount] == 0) {
            return false;
        }
        getList(marketCount).takeOrder(random.nextInt(counts[marketCount]), request);
        return finishTake(marketCount, request);
    }

    /** Removes the orders of a list that {@code filter} does not keep. Those that stay lose their order of recency. */
    void filterOrders(int listIndex, OrderFilter filter) {
        OrderList list = detachList(listIndex);
        if (list != null) {
            list.drainOrders((orderId, terms) -> {
                if (filter.shouldKeep(orderId, terms)) {
                    addOrder(listIndex, orderId, terms);
                }
            });
        }
    }

    /** Removes all orders of a list in constant time, and returns them. */
    @Nullable
    OrderList detachList(int listIndex) {
        OrderList list = lists[listIndex];
        lists[listIndex] = null;
        changeCount(listIndex, -counts[listIndex]);
        return list;
    }

    private boolean finishTake(int listIndex, Request request) {
        request.listIndex = listIndex;
        changeCount(listIndex, -1);
        return true;
    }

    private void changeCount(int listIndex, int difference) {
        counts[listIndex] += difference;
        marketOrderCount += listIndex < marketCount ? difference : 0;
    }

    private OrderList getList(int listIndex) {
        OrderList list = lists[listIndex];
        if (list == null) {
            list = new OrderList();
            lists[listIndex] = list;
        }
        return list;
    }
}
