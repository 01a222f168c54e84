package com.lucerna.exchange.engine.trading.order;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;

/** Loads what the next removals of voided orders will touch. A wrong guess costs only time. */
final class RemovalPrefetcher {
    private static final int GROUP_SIZE = 64;
    private static final int MAX_SIDE_COUNT = 32;

    private final ExchangeState state;
    private final Table orders;

    private final long[] sideBlocks = new long[MAX_SIDE_COUNT];
    private final long[] cursors = new long[MAX_SIDE_COUNT];
    private final long[] group = new long[GROUP_SIZE];
    private int remainingCount;

    RemovalPrefetcher(ExchangeState state) {
        this.state = state;
        orders = state.knownOrders.table;
    }

    /** Must precede each removal of a slice. */
    void prefetchNext() {
        if (--remainingCount < 0) {
            remainingCount = prefetchGroup() - 1;
        }
    }

    private int prefetchGroup() {
        int sideCount = state.openOrders.voided.listVoidedSides(
                sideBlocks, state.getRules().removesVoidedOrdersByMarket());
        for (int i = 0; i < sideCount; i++) {
            cursors[i] = PositionRecord.ORDERS.findFirst(orders.getAddress(), sideBlocks[i]);
            Prefetcher.touchRecord(cursors[i]);
        }
        int orderCount = 0;
        for (int i = 0; i < sideCount; i++) {
            for (long order = cursors[i];
                    order != NO_RECORD && orderCount < GROUP_SIZE;
                    order = PositionRecord.ORDERS.findNext(orders.getAddress(), order)) {
                group[orderCount++] = order;
            }
        }
        for (int i = 0; i < orderCount; i++) {
            state.markets.prefetchBookRemoval(group[i]);
            OrderRecord.prefetchBothLines(group[i]);
            state.knownOrders.orderById.prefetchBucket(OrderRecord.ORDER_ID.get(group[i]));
        }
        return orderCount;
    }
}
