package com.lucerna.exchange.engine.snapshot;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.RecordSorter;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.Accounts;
import com.lucerna.exchange.engine.state.ConditionRecord;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;

/** Restores orders. They are handled in groups, so that the cache misses of a group overlap. */
final class OrderLoader {
    private static final int GROUP_SIZE = 64;

    private final ExchangeState state;
    private final Table orders;
    private final Accounts accounts;
    private final ChunkBuffer buffer;
    private final Prefetcher prefetcher = new Prefetcher();
    private final long[] group = new long[GROUP_SIZE];
    private final int[] levelIds = new int[GROUP_SIZE];
    private long lastOpenOrderId;

    OrderLoader(ExchangeState state, ChunkBuffer buffer) {
        this.state = state;
        this.buffer = buffer;
        orders = state.knownOrders.table;
        accounts = state.accounts;
    }

    /** Decodes orders that arrive by ascending id, which is also the order of each position's lists. */
    void loadOpenOrders(int recordCount) {
        for (int loadedCount = 0; loadedCount < recordCount; loadedCount += GROUP_SIZE) {
            int groupSize = Math.min(GROUP_SIZE, recordCount - loadedCount);
            for (int i = 0; i < groupSize; i++) {
                group[i] = decodeOrder();
                long orderId = OrderRecord.ORDER_ID.get(group[i]);
                buffer.checkField(orderId > lastOpenOrderId && OrderRecord.isOpen(group[i]), "orderId", orderId);
                lastOpenOrderId = orderId;
            }
            for (int i = 0; i < groupSize; i++) {
                int accountId = OrderRecord.ACCOUNT_ID.get(group[i]);
                prefetcher.touchLine(accounts.getDirectorySlot(accountId, OrderRecord.MARKET_ID.get(group[i])));
                if (OrderRecord.hasAttribute(group[i], OrderRecord.HAS_CLIENT_ORDER_ID)) {
                    prefetcher.touchLine(state.knownOrders.getClientIdSlot(
                            accountId, OrderRecord.CLIENT_ORDER_ID.getAddress(group[i])));
                }
            }
            for (int i = 0; i < groupSize; i++) {
                long position = accounts.claimPosition(
                        OrderRecord.ACCOUNT_ID.get(group[i]), OrderRecord.MARKET_ID.get(group[i]));
                OrderRecord.POSITION.set(group[i], accounts.positions.getIndex(position));
                Prefetcher.touchRecord(position);
            }
            for (int i = 0; i < groupSize; i++) {
                long sideBlock = PositionRecord.getSideBlock(
                        state.openOrders.getPosition(group[i]), OrderRecord.getSide(group[i]));
                Prefetcher.touchRecord(
                        orders.getRecord(PositionRecord.ORDERS.tail().get(sideBlock)));
            }
            for (int i = 0; i < groupSize; i++) {
                state.openOrders.linkOrder(group[i]);
            }
        }
    }

    void loadClosedOrder() {
        long order = decodeOrder();
        boolean isValid =
                !OrderRecord.isOpen(order) && OrderRecord.hasAttribute(order, OrderRecord.HAS_CLIENT_ORDER_ID);
        buffer.checkField(isValid, "orderId", OrderRecord.ORDER_ID.get(order));
        state.knownOrders.indexOrder(order);
        state.knownOrders.retainClosedOrder(order);
    }

    void loadCondition(long source) {
        long orderId = ConditionRecord.ORDER_ID.get(source);
        long order = state.knownOrders.orderById.findRecord(orderId);
        buffer.checkField(order != NO_RECORD && OrderRecord.CONDITION.get(order) == NO_INDEX, "orderId", orderId);
        ConditionRecord.CODEC.copyFields(source, state.knownOrders.claimCondition(order));
        if (OrderRecord.isOpen(order)) {
            state.openOrders.indexCondition(order, getMarket(order));
        }
    }

    /** Adds the resting orders to their levels, by ascending priority. */
    void buildBooks() {
        try (RecordSorter sorter = new RecordSorter(orders.getIndexLimit(), this::getPriorityKey)) {
            int groupSize;
            do {
                groupSize = 0;
                for (int index; groupSize < GROUP_SIZE && (index = sorter.pollIndex()) != NO_INDEX; ) {
                    group[groupSize++] = orders.getRecord(index);
                    Prefetcher.touchRecord(orders.getRecord(index));
                }
                addGroupToBooks(groupSize);
            } while (groupSize == GROUP_SIZE);
        }
    }

    private void addGroupToBooks(int groupSize) {
        for (int i = 0; i < groupSize; i++) {
            long order = group[i];
            levelIds[i] = getMarket(order)
                    .getBook(OrderRecord.getSide(order))
                    .findLevelId(OrderRecord.PRICE_TICKS.get(order));
            Prefetcher.touchRecord(state.openOrders.getPosition(order));
        }
        for (int i = 0; i < groupSize; i++) {
            Prefetcher.touchRecord(orders.getRecord(state.markets.getLastOrderIndex(levelIds[i])));
        }
        for (int i = 0; i < groupSize; i++) {
            state.openOrders.addToBook(group[i], getMarket(group[i]));
        }
    }

    private long getPriorityKey(int index) {
        long order = orders.getRecord(index);
        return OrderRecord.getStatus(order) == OrderRecord.STATUS_OPEN
                ? OrderRecord.PRIORITY.get(order)
                : RecordSorter.NO_KEY;
    }

    private long decodeOrder() {
        long order = orders.allocateRecord();
        buffer.decodeRecord(order);
        boolean isValid = accounts.hasAccount(OrderRecord.ACCOUNT_ID.get(order))
                && state.markets.findMarket(OrderRecord.MARKET_ID.get(order)) != null
                && OrderRecord.PRICE_TICKS.get(order) >= 0
                && OrderRecord.PRIORITY.get(order) >= 0;
        buffer.checkField(isValid, "orderId", OrderRecord.ORDER_ID.get(order));
        return order;
    }

    private Market getMarket(long order) {
        return state.markets.getMarket(OrderRecord.MARKET_ID.get(order));
    }
}
