package com.lucerna.exchange.engine.snapshot;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.PrefetchQueue;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.RecordSorter;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.Accounts;
import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.ConditionRecord;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.PositionRecord;

/** Restores orders. They are handled in groups, so that the cache misses of a group overlap. */
final class OrderLoader {
    private static final int GROUP_SIZE = 128;

    private final ExchangeState state;
    private final Table orders;
    private final Accounts accounts;
    private final ChunkBuffer buffer;
    private final Prefetcher prefetcher = new Prefetcher();
    private final PrefetchQueue queue = new PrefetchQueue();
    private final long[] group = new long[GROUP_SIZE];
    private final int[] levelIds = new int[GROUP_SIZE];
    private final long[] firstKeyByMarketId = new long[EngineLimits.MAX_MARKET_ID + 1];
    private long lastOpenOrderId;

    OrderLoader(ExchangeState state, ChunkBuffer buffer) {
        this.state = state;
        this.buffer = buffer;
        orders = state.knownOrders.table;
        accounts = state.accounts;
    }

    /** Decodes orders that arrive by ascending id, which is also the order of each position's lists. */
    void loadOpenOrders(int recordCount) {
        state.knownOrders.orderById.reserveBuckets(orders.getRecordCount() + recordCount);
        for (int loadedCount = 0; loadedCount < recordCount; loadedCount += GROUP_SIZE) {
            int groupSize = Math.min(GROUP_SIZE, recordCount - loadedCount);
            for (int i = 0; i < groupSize; i++) {
                group[i] = decodeOrder();
                long orderId = OrderRecord.ORDER_ID.get(group[i]);
                buffer.checkField(orderId > lastOpenOrderId && OrderRecord.isOpen(group[i]), "orderId", orderId);
                lastOpenOrderId = orderId;
            }
            linkGroup(groupSize);
        }
    }

    /** Indexes the open orders after the last one, when the id index has its final size and splits no bucket. */
    void indexOpenOrders() {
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

    private void linkGroup(int groupSize) {
        for (int i = 0; i < groupSize; i++) {
            int accountId = OrderRecord.ACCOUNT_ID.get(group[i]);
            Prefetcher.touchRecord(accounts.getAccount(accountId));
            prefetcher.touchLine(accounts.getDirectorySlot(accountId, OrderRecord.MARKET_ID.get(group[i])));
        }
        for (int i = 0; i < groupSize; i++) {
            int accountId = OrderRecord.ACCOUNT_ID.get(group[i]);
            buffer.checkField(accounts.hasAccount(accountId), "accountId", accountId);
            long position = accounts.claimPosition(accountId, OrderRecord.MARKET_ID.get(group[i]));
            OrderRecord.POSITION.set(group[i], accounts.positions.getIndex(position));
            Prefetcher.touchRecord(position);
        }
        for (int i = 0; i < groupSize; i++) {
            long sideBlock =
                    PositionRecord.getSideBlock(state.openOrders.getPosition(group[i]), OrderRecord.getSide(group[i]));
            PositionRecord.ORDERS.queueTail(queue, orders, sideBlock);
        }
        queue.touchLines();
        for (int i = 0; i < groupSize; i++) {
            state.openOrders.linkOrder(group[i]);
            // A reduce-only order gets a condition record here, so it has to wait for the encoded conditions.
            if (OrderRecord.getStatus(group[i]) == OrderRecord.STATUS_OPEN
                    && !OrderRecord.hasAttribute(group[i], OrderRecord.REDUCE_ONLY)) {
                state.openOrders.addToPosition(group[i]);
            }
        }
    }

    void loadClosedOrder() {
        long order = decodeOrder();
        boolean isValid = accounts.hasAccount(OrderRecord.ACCOUNT_ID.get(order))
                && !OrderRecord.isOpen(order)
                && OrderRecord.hasAttribute(order, OrderRecord.HAS_CLIENT_ORDER_ID);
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

    /** Adds the resting orders to their levels by (market, priority), so that one market's levels stay in the cache. */
    void buildBooks() {
        long firstKey = 0;
        for (Market market : state.markets.getListedMarkets()) {
            firstKeyByMarketId[market.id] = firstKey;
            firstKey += MarketRecord.SEQUENCE.get(market.record) + 1;
        }
        RecordSorter sorter = new RecordSorter(state.store, orders.getIndexLimit(), this::getBookKey);
        int groupSize;
        do {
            groupSize = 0;
            for (int index; groupSize < GROUP_SIZE && (index = sorter.pollIndex()) != NO_INDEX; ) {
                group[groupSize++] = orders.getRecord(index);
                queue.addRecord(orders.getRecord(index));
            }
            queue.touchLines();
            addGroupToBooks(groupSize);
        } while (groupSize == GROUP_SIZE);
    }

    private void addGroupToBooks(int groupSize) {
        for (int i = 0; i < groupSize; i++) {
            levelIds[i] = getBook(group[i]).findLevelId(OrderRecord.PRICE_TICKS.get(group[i]));
            state.markets.queueLevel(queue, levelIds[i]);
        }
        queue.touchLines();
        for (int i = 0; i < groupSize; i++) {
            state.markets.queueLevelTail(queue, levelIds[i]);
        }
        queue.touchLines();
        for (int i = 0; i < groupSize; i++) {
            getBook(group[i]).appendOrder(group[i]);
            if (OrderRecord.hasAttribute(group[i], OrderRecord.REDUCE_ONLY)) {
                state.openOrders.addToPosition(group[i]);
            }
        }
    }

    private BookSide getBook(long order) {
        return getMarket(order).getBook(OrderRecord.getSide(order));
    }

    private long getBookKey(int index) {
        long order = orders.getRecord(index);
        return OrderRecord.getStatus(order) == OrderRecord.STATUS_OPEN
                ? firstKeyByMarketId[OrderRecord.MARKET_ID.get(order)] + OrderRecord.PRIORITY.get(order)
                : RecordSorter.NO_KEY;
    }

    private long decodeOrder() {
        long order = orders.allocateRecord();
        buffer.decodeRecord(order);
        boolean isValid = Accounts.isValidId(OrderRecord.ACCOUNT_ID.get(order))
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
