package com.lucerna.exchange.engine.snapshot;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;

import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.RecordSorter;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Puts the resting orders of a range of markets into their levels' queues by priority. */
final class QueueBuilder {
    private static final int GROUP_SIZE = 128;

    private final ExchangeState state;
    private final Table orders;

    private final long[] group = new long[GROUP_SIZE];

    /** Orders are sorted by (market, priority), so that one market's levels stay in the cache. -1 for other markets. */
    private final long[] firstKeyByMarketId = new long[EngineLimits.MAX_MARKET_ID + 1];

    /** The orders of all earlier ranges, which determine this range's part of the sort buffer. */
    private final int precedingCount;

    private int orderCount;
    private long keyLimit;

    private QueueBuilder(ExchangeState state, int precedingCount) {
        this.state = state;
        this.precedingCount = precedingCount;
        orders = state.knownOrders.table;
        Arrays.fill(firstKeyByMarketId, RecordSorter.NO_KEY);
    }

    /** Returns about {@code taskCount} concurrent tasks of similar size. */
    static List<Runnable> createTasks(ExchangeState state, int[] countByMarketId, int taskCount) {
        long totalCount = Arrays.stream(countByMarketId).sum();
        RecordSorter.reserveBuffer(state.store, totalCount);
        List<Runnable> tasks = new ArrayList<>();
        QueueBuilder builder = null;
        int precedingCount = 0;
        for (Market market : state.markets.getListedMarkets()) {
            if (builder == null || builder.orderCount > totalCount / taskCount) {
                builder = new QueueBuilder(state, precedingCount);
                tasks.add(builder::buildQueues);
            }
            builder.firstKeyByMarketId[market.id] = builder.keyLimit;
            builder.keyLimit += MarketRecord.SEQUENCE.get(market.record) + 1;
            builder.orderCount += countByMarketId[market.id];
            precedingCount = builder.precedingCount + builder.orderCount;
        }
        return tasks;
    }

    private void buildQueues() {
        RecordSorter sorter =
                new RecordSorter(state.store, precedingCount, orderCount, orders.getIndexLimit(), this::getKey);
        int groupSize;
        do {
            groupSize = 0;
            for (int index; groupSize < GROUP_SIZE && (index = sorter.pollIndex()) != NO_INDEX; ) {
                group[groupSize++] = orders.getRecord(index);
                Prefetcher.touchRecord(orders.getRecord(index));
            }
            appendGroup(groupSize);
        } while (groupSize == GROUP_SIZE);
    }

    private void appendGroup(int groupSize) {
        synchronized (state.markets) {
            for (int i = 0; i < groupSize; i++) {
                state.markets.getBook(group[i]).claimLevel(group[i]);
            }
        }
        for (int i = 0; i < groupSize; i++) {
            state.markets.prefetchLevel(OrderRecord.LEVEL.get(group[i]));
        }
        for (int i = 0; i < groupSize; i++) {
            state.markets.prefetchLevelTail(OrderRecord.LEVEL.get(group[i]));
        }
        for (int i = 0; i < groupSize; i++) {
            state.markets.getBook(group[i]).appendToLevel(group[i]);
        }
    }

    private long getKey(int index) {
        long order = orders.getRecord(index);
        long firstKey = firstKeyByMarketId[OrderRecord.MARKET_ID.get(order)];
        return firstKey != RecordSorter.NO_KEY && OrderRecord.getStatus(order) == OrderRecord.STATUS_OPEN
                ? firstKey + OrderRecord.PRIORITY.get(order)
                : RecordSorter.NO_KEY;
    }
}
