package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.webapi.memory.MemoryBudget;
import java.util.Optional;
import org.agrona.MutableDirectBuffer;

/** The terms that an order's events omit and that never change, for the latest orders that this thread has placed. */
final class OrderOrigins {
    private static final int CREATE_TIME_OFFSET = 0;
    private static final int SELF_TRADE_MODE_OFFSET = 8;
    private static final int RECORD_BYTES = 9;

    private final RecordCache originsByOrderId;

    /** It has only keys. */
    private final RecordCache clientIds;

    OrderOrigins(long maxBytes, MemoryBudget memory) {
        int orderCount = (int)
                Math.max(1, maxBytes / (RecordCache.computeSlotCost(RECORD_BYTES) + RecordCache.computeSlotCost(0)));
        originsByOrderId = new RecordCache(RECORD_BYTES, orderCount, memory);
        clientIds = new RecordCache(0, orderCount, memory);
    }

    void addOrder(int accountId, OrderState order) {
        MutableDirectBuffer record = originsByOrderId.addRecord(order.orderId());
        record.putLong(CREATE_TIME_OFFSET, order.createTimeMs());
        record.putByte(SELF_TRADE_MODE_OFFSET, (byte) order.selfTradeMode().value());
        var _ = clientIds.addRecord(RecordCache.computeKey(accountId, order.clientOrderId()));
    }

    /** A client order id may have passed to a later order. */
    boolean mayHaveOrder(int accountId, long orderId, String clientOrderId) {
        return (orderId != 0
                        ? originsByOrderId.findRecord(orderId)
                        : clientIds.findRecord(RecordCache.computeKey(accountId, clientOrderId)))
                != null;
    }

    Optional<OrderState> completeEvent(OrderState event) {
        return Optional.ofNullable(originsByOrderId.findRecord(event.orderId()))
                .map(record -> event.withOrigin(
                        record.getLong(CREATE_TIME_OFFSET), SelfTradeMode.get(record.getByte(SELF_TRADE_MODE_OFFSET))));
    }
}
