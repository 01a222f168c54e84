package com.lucerna.exchange.engine.snapshot;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.Accounts;
import com.lucerna.exchange.engine.state.ConditionRecord;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.OrderRecord;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * Restores orders. Chunks of open orders are decoded several at a time, while the previous ones are linked to their
 * positions; the books' queues and the indexes are then built side by side.
 */
final class OrderLoader implements AutoCloseable {
    private static final int MAX_PENDING_CHUNK_COUNT = 4;
    private static final int QUEUE_TASK_COUNT = 4;

    private final ExchangeState state;
    private final Table orders;
    private final ChunkBuffer buffer;
    private final SharedTasks sharedTasks;
    private final OrderLinker linker;
    private final List<ChunkBuffer> pendingBuffers = new ArrayList<>();
    private final List<Runnable> pendingTasks = new ArrayList<>();
    private int firstUnlinkedIndex = 1;
    private int firstUndecodedIndex = 1;

    OrderLoader(ExchangeState state, ChunkBuffer buffer, SharedTasks sharedTasks) {
        this.state = state;
        this.buffer = buffer;
        this.sharedTasks = sharedTasks;
        orders = state.knownOrders.table;
        linker = new OrderLinker(state);
    }

    /** Takes a chunk of open orders whose header is valid. A later call may be the one that reports a malformed record. */
    void addOpenOrders(DirectBuffer chunk, int offset, int length) {
        if (pendingBuffers.size() == pendingTasks.size()) {
            pendingBuffers.add(new ChunkBuffer());
        }
        ChunkBuffer source = pendingBuffers.get(pendingTasks.size());
        source.loadChunk(chunk, offset, length);
        int firstIndex = orders.getIndexLimit();
        for (int i = ChunkBuffer.RECORD_COUNT.get(source.header); i > 0; i--) {
            orders.allocateRecord();
        }
        int endIndex = orders.getIndexLimit();
        state.knownOrders.orderById.reserveBuckets(orders.getRecordCount());
        pendingTasks.add(() -> {
            for (int index = firstIndex; index < endIndex; index++) {
                decodeOrder(source, orders.getRecord(index));
            }
            source.checkFullyDecoded();
        });
        if (pendingTasks.size() == MAX_PENDING_CHUNK_COUNT) {
            runPendingTasks();
        }
    }

    /** Must follow the last chunk of open orders. */
    void finishOpenOrders() {
        runPendingTasks();
        runPendingTasks();
        List<Runnable> tasks = new ArrayList<>();
        tasks.add(linker::indexOrders);
        tasks.addAll(QueueBuilder.createTasks(state, linker.restingCountByMarketId, QUEUE_TASK_COUNT));
        sharedTasks.runTasks(tasks);
    }

    void loadClosedOrder() {
        long order = orders.allocateRecord();
        decodeOrder(buffer, order);
        boolean isValid = state.accounts.hasAccount(OrderRecord.ACCOUNT_ID.get(order))
                && !OrderRecord.isOpen(order)
                && OrderRecord.hasAttribute(order, OrderRecord.HAS_CLIENT_ORDER_ID);
        buffer.checkField(isValid, "orderId", OrderRecord.ORDER_ID.get(order));
        state.knownOrders.indexOrder(order);
        state.knownOrders.appendClosedOrder(order);
    }

    void loadCondition(long source) {
        long orderId = ConditionRecord.ORDER_ID.get(source);
        long order = state.knownOrders.orderById.findRecord(orderId);
        // A resting reduce-only order has an empty condition already.
        boolean isValid = order != NO_RECORD
                && ConditionRecord.hasEncodedState(source)
                && !ConditionRecord.hasEncodedState(state.knownOrders.getCondition(order));
        buffer.checkField(isValid, "orderId", orderId);
        ConditionRecord.CODEC.copyFields(source, state.knownOrders.claimCondition(order));
        if (OrderRecord.isOpen(order)) {
            state.openOrders.indexCondition(order, state.markets.getMarket(OrderRecord.MARKET_ID.get(order)));
        }
    }

    @Override
    public void close() {
        pendingBuffers.forEach(ChunkBuffer::close);
    }

    private void runPendingTasks() {
        int firstIndex = firstUnlinkedIndex;
        int endIndex = firstUndecodedIndex;
        // The longest task comes first.
        pendingTasks.addFirst(() -> linker.linkOrders(firstIndex, endIndex));
        sharedTasks.runTasks(pendingTasks);
        pendingTasks.clear();
        firstUnlinkedIndex = endIndex;
        firstUndecodedIndex = orders.getIndexLimit();
    }

    private void decodeOrder(ChunkBuffer source, long order) {
        source.decodeRecord(order);
        boolean isValid = Accounts.isValidId(OrderRecord.ACCOUNT_ID.get(order))
                && state.markets.findMarket(OrderRecord.MARKET_ID.get(order)) != null
                && OrderRecord.PRICE_TICKS.get(order) >= 0
                && OrderRecord.PRIORITY.get(order) >= 0;
        source.checkField(isValid, "orderId", OrderRecord.ORDER_ID.get(order));
    }
}
