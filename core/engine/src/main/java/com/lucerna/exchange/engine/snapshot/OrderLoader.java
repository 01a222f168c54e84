package com.lucerna.exchange.engine.snapshot;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.StateFormatException;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.RecordSorter;
import com.lucerna.exchange.engine.memory.SharedTasks;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.snapshot.OrderPartitions.ChunkRuns;
import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.OrderExtensionRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * Restores orders on any number of threads. Each chunk of open orders is decoded by one task. After the last one, tasks
 * link the orders of disjoint sets of accounts, queue those of each book side, and build the indexes.
 */
final class OrderLoader implements AutoCloseable {
    private static final int MAX_PENDING_CHUNK_COUNT = 24;
    private static final int ACCOUNT_PARTITION_COUNT = 1024;
    private static final int INDEX_GROUP_SIZE = 128;

    /** The key of the orders that rest in no book. */
    private static final int NO_BOOK_ID = 0;

    private final ExchangeState state;
    private final Table orders;
    private final ChunkBuffer buffer;
    private final SharedTasks sharedTasks;
    private final OrderPartitions ordersByAccount = new OrderPartitions(ACCOUNT_PARTITION_COUNT);
    private final OrderPartitions ordersByBook =
            new OrderPartitions(BookSide.getBookId(EngineLimits.MAX_MARKET_ID + 1, 0));

    /** The sources of the latest decoding tasks, oldest first. */
    private final List<ChunkBuffer> pendingBuffers = new ArrayList<>();

    /** The index of the first order of each chunk that has one. */
    private final List<Integer> firstIndexes = new ArrayList<>();

    private long lastExtensionId;

    OrderLoader(ExchangeState state, ChunkBuffer buffer, SharedTasks sharedTasks) {
        this.state = state;
        this.buffer = buffer;
        this.sharedTasks = sharedTasks;
        orders = state.knownOrders.table;
    }

    /** Takes a chunk of open orders whose header is valid. A later call may be the one that reports a malformed record. */
    void addOpenOrders(DirectBuffer chunk, int offset, int length) {
        sharedTasks.awaitTasks(MAX_PENDING_CHUNK_COUNT - 1);
        ChunkBuffer source =
                pendingBuffers.size() < MAX_PENDING_CHUNK_COUNT ? new ChunkBuffer() : pendingBuffers.removeFirst();
        pendingBuffers.add(source);
        source.loadChunk(chunk, offset, length);

        int firstIndex = orders.getIndexLimit();
        int orderCount = ChunkBuffer.RECORD_COUNT.get(source.header);
        if (orderCount > 0) {
            firstIndexes.add(firstIndex);
            orders.claimRecord(firstIndex + orderCount - 1);
        }
        state.knownOrders.orderById.reserveBuckets(orders.getRecordCount());

        ChunkRuns accountRuns = ordersByAccount.addChunk(orderCount);
        ChunkRuns bookRuns = ordersByBook.addChunk(orderCount);
        sharedTasks.submitTask(() -> decodeOpenOrders(source, firstIndex, accountRuns, bookRuns));
    }

    /** Must follow the last chunk of open orders. */
    void finishOpenOrders() {
        sharedTasks.awaitTasks(0);
        firstIndexes.forEach(this::checkAscendingId);

        RecordSorter.reserveBuffer(state.store, orders.getRecordCount());

        // The longest tasks come first.
        sharedTasks.submitTask(this::indexOpenOrders);
        ordersByBook.createPartitions().stream()
                .filter(partition -> partition.key != NO_BOOK_ID)
                .sorted((first, second) -> Integer.compare(second.orderCount, first.orderCount))
                .forEachOrdered(
                        partition -> sharedTasks.submitTask(() -> new QueueBuilder(state, partition).buildQueues()));
        ordersByAccount
                .createPartitions()
                .forEach(partition -> sharedTasks.submitTask(() -> new OrderLinker(state, partition).linkOrders()));
        sharedTasks.awaitTasks(0);
    }

    static void checkOpenOrder(boolean isValid, long order) {
        if (!isValid) {
            throw new StateFormatException("the snapshot is malformed: section=" + Section.OPEN_ORDER
                    + " has an invalid record with orderId=" + OrderRecord.ORDER_ID.get(order));
        }
    }

    void loadClosedOrder() {
        long order = orders.allocateRecord();
        decodeOrder(buffer, order);
        boolean isValid = state.accounts.hasRecord(OrderRecord.ACCOUNT_ID.get(order))
                && !OrderRecord.isOpen(order)
                && OrderRecord.hasAttribute(order, OrderRecord.HAS_CLIENT_ORDER_ID);
        buffer.checkField(isValid, "orderId", OrderRecord.ORDER_ID.get(order));
        OrderSource.unpackExtension(state.knownOrders, order);
        state.knownOrders.indexOrder(order);
        state.knownOrders.appendClosedOrder(order);
    }

    void loadExtension(long source) {
        long orderId = OrderExtensionRecord.ORDER_ID.get(source);
        long order = state.knownOrders.orderById.findRecord(orderId);
        // A resting reduce-only order has an empty extension already.
        boolean isValid = order != NO_RECORD
                && orderId > lastExtensionId
                && OrderExtensionRecord.hasEncodedState(source)
                && !OrderExtensionRecord.hasEncodedState(state.knownOrders.getExtension(order));
        buffer.checkField(isValid, "orderId", orderId);
        lastExtensionId = orderId;
        OrderExtensionRecord.CODEC.copyFields(source, state.knownOrders.claimExtension(order));
        if (OrderRecord.isOpen(order)) {
            OrderSource.unpackExtension(state.knownOrders, order);
            state.openOrders.indexExtension(order, state.markets.getMarket(OrderRecord.MARKET_ID.get(order)));
        }
    }

    @Override
    public void close() {
        sharedTasks.cancelTasks();
        pendingBuffers.forEach(ChunkBuffer::close);
        ordersByAccount.close();
        ordersByBook.close();
    }

    private void decodeOpenOrders(ChunkBuffer source, int firstIndex, ChunkRuns accountRuns, ChunkRuns bookRuns) {
        short[] accountKeys = new short[ChunkBuffer.RECORD_COUNT.get(source.header)];
        short[] bookIds = new short[accountKeys.length];
        for (int i = 0; i < accountKeys.length; i++) {
            long order = orders.getRecord(firstIndex + i);
            decodeOrder(source, order);
            checkOpenOrder(OrderRecord.isOpen(order), order);
            if (i > 0) {
                checkAscendingId(firstIndex + i);
            }
            accountKeys[i] = (short) (OrderRecord.ACCOUNT_ID.get(order) % ACCOUNT_PARTITION_COUNT);
            bookIds[i] = (short) getBookId(order);
        }
        source.checkFullyDecoded();
        accountRuns.sortIndexes(firstIndex, accountKeys);
        bookRuns.sortIndexes(firstIndex, bookIds);
    }

    private static int getBookId(long order) {
        return OrderRecord.getStatus(order) == OrderRecord.STATUS_OPEN
                ? BookSide.getBookId(OrderRecord.MARKET_ID.get(order), OrderRecord.getSide(order))
                : NO_BOOK_ID;
    }

    private void checkAscendingId(int index) {
        long order = orders.getRecord(index);
        checkOpenOrder(OrderRecord.ORDER_ID.get(order) > OrderRecord.ORDER_ID.get(orders.getRecord(index - 1)), order);
    }

    /** The id index has its final size by now, and splits no bucket. */
    private void indexOpenOrders() {
        var prefetcher = new Prefetcher();
        for (int index = 1; index < orders.getIndexLimit(); index += INDEX_GROUP_SIZE) {
            indexGroup(index, Math.min(index + INDEX_GROUP_SIZE, orders.getIndexLimit()), prefetcher);
        }
    }

    private void indexGroup(int firstIndex, int endIndex, Prefetcher prefetcher) {
        for (int index = firstIndex; index < endIndex; index++) {
            long order = orders.getRecord(index);
            if (OrderRecord.hasAttribute(order, OrderRecord.HAS_CLIENT_ORDER_ID)) {
                prefetcher.touchLine(state.knownOrders.getClientIdSlot(
                        state.knownOrders.getHolderId(order), OrderRecord.CLIENT_ORDER_ID.getAddress(order)));
            }
        }
        for (int index = firstIndex; index < endIndex; index++) {
            long order = orders.getRecord(index);
            state.openOrders.indexOrder(order, state.markets.getMarket(OrderRecord.MARKET_ID.get(order)));
        }
    }

    private void decodeOrder(ChunkBuffer source, long order) {
        source.decodeRecord(order);
        boolean isValid = OrderRecord.ACCOUNT_ID.get(order) >= 0
                && OrderRecord.ACCOUNT_ID.get(order) <= EngineLimits.MAX_ISOLATED_ID
                && state.markets.findMarket(OrderRecord.MARKET_ID.get(order)) != null
                && OrderRecord.PRICE_TICKS.get(order) >= 0
                && OrderRecord.PRIORITY.get(order) >= 0;
        source.checkField(isValid, "orderId", OrderRecord.ORDER_ID.get(order));
    }
}
