package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.StateFormatException;
import com.lucerna.exchange.engine.memory.IndexArray;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.Accounts;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;

/** Adds decoded open orders to what is derived from them, in groups, so that the cache misses of a group overlap. */
final class OrderLinker {
    private static final int GROUP_SIZE = 128;

    final int[] restingCountByMarketId = new int[EngineLimits.MAX_MARKET_ID + 1];

    private final ExchangeState state;
    private final Table orders;
    private final Accounts accounts;
    private final Prefetcher prefetcher = new Prefetcher();
    private long lastOrderId;

    OrderLinker(ExchangeState state) {
        this.state = state;
        orders = state.knownOrders.table;
        accounts = state.accounts;
    }

    /** Adds the next orders to their positions. Ascending id is the order of a position's lists. */
    void linkOrders(int firstIndex, int endIndex) {
        for (int index = firstIndex; index < endIndex; index += GROUP_SIZE) {
            linkGroup(index, Math.min(index + GROUP_SIZE, endIndex));
        }
    }

    /** Indexes the open orders after the last one, when the id index has its final size and splits no bucket. */
    void indexOrders() {
        for (int firstIndex = 1; firstIndex < orders.getIndexLimit(); firstIndex += GROUP_SIZE) {
            int endIndex = Math.min(firstIndex + GROUP_SIZE, orders.getIndexLimit());
            for (int index = firstIndex; index < endIndex; index++) {
                long order = orders.getRecord(index);
                if (OrderRecord.hasAttribute(order, OrderRecord.HAS_CLIENT_ORDER_ID)) {
                    prefetcher.touchLine(state.knownOrders.getClientIdSlot(
                            OrderRecord.ACCOUNT_ID.get(order), OrderRecord.CLIENT_ORDER_ID.getAddress(order)));
                }
            }
            for (int index = firstIndex; index < endIndex; index++) {
                state.knownOrders.indexOrder(orders.getRecord(index));
            }
        }
    }

    private void linkGroup(int firstIndex, int endIndex) {
        for (int index = firstIndex; index < endIndex; index++) {
            long order = orders.getRecord(index);
            int accountId = OrderRecord.ACCOUNT_ID.get(order);
            Prefetcher.touchRecord(accounts.getAccount(accountId));
            IndexArray.touchSlot(accounts.getDirectorySlot(accountId, OrderRecord.MARKET_ID.get(order)));
        }
        for (int index = firstIndex; index < endIndex; index++) {
            long order = orders.getRecord(index);
            int accountId = OrderRecord.ACCOUNT_ID.get(order);
            if (OrderRecord.ORDER_ID.get(order) <= lastOrderId
                    || !OrderRecord.isOpen(order)
                    || !accounts.hasAccount(accountId)) {
                throw new StateFormatException("the snapshot is malformed: section=" + Section.OPEN_ORDER
                        + " has an invalid record with orderId=" + OrderRecord.ORDER_ID.get(order));
            }
            lastOrderId = OrderRecord.ORDER_ID.get(order);
            long position = accounts.claimPosition(accountId, OrderRecord.MARKET_ID.get(order));
            OrderRecord.POSITION.set(order, accounts.positions.getIndex(position));
            Prefetcher.touchRecord(position);
        }
        for (int index = firstIndex; index < endIndex; index++) {
            long order = orders.getRecord(index);
            PositionRecord.ORDERS.prefetchTail(
                    orders.getAddress(),
                    PositionRecord.getSideBlock(state.openOrders.getPosition(order), OrderRecord.getSide(order)));
        }
        for (int index = firstIndex; index < endIndex; index++) {
            long order = orders.getRecord(index);
            state.openOrders.linkOrder(order);
            if (OrderRecord.getStatus(order) == OrderRecord.STATUS_OPEN) {
                state.openOrders.addToPosition(order);
                restingCountByMarketId[OrderRecord.MARKET_ID.get(order)]++;
            }
        }
    }
}
