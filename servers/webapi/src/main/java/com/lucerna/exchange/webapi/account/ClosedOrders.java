package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.webapi.memory.MemoryBudget;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;

/** The last events of the latest closed orders of all accounts on one thread. */
final class ClosedOrders {
    private static final int MAX_EVENT_BYTES = Messages.HEADER_BYTES
            + OrderEventDecoder.BLOCK_LENGTH
            + OrderEventDecoder.clientOrderIdHeaderLength()
            + Limits.MAX_CLIENT_ORDER_ID_LENGTH;

    /** A record is the account id and the event. */
    private static final int RECORD_BYTES = Integer.BYTES + MAX_EVENT_BYTES;

    private final RecordCache eventsByOrderId;
    private final RecordCache orderIdsByClientId;
    private final Long2ObjectHashMap<CompletableFuture<OrderState>> waitersByOrderId = new Long2ObjectHashMap<>();

    ClosedOrders(long maxBytes, MemoryBudget memory) {
        int orderCount = (int) Math.max(
                1, maxBytes / (RecordCache.computeSlotCost(RECORD_BYTES) + RecordCache.computeSlotCost(Long.BYTES)));
        eventsByOrderId = new RecordCache(RECORD_BYTES, orderCount, memory);
        orderIdsByClientId = new RecordCache(Long.BYTES, orderCount, memory);
    }

    /** Each subscribed key of the account adds the same order. An event that a later release has lengthened is not kept. */
    void addOrder(int accountId, OrderEventDecoder event, int length) {
        long orderId = event.orderId();
        if (eventsByOrderId.findRecord(orderId) == null && length <= MAX_EVENT_BYTES) {
            MutableDirectBuffer record = eventsByOrderId.addRecord(orderId);
            record.putInt(0, accountId);
            record.putBytes(Integer.BYTES, event.buffer(), event.offset() - Messages.HEADER_BYTES, length);
            orderIdsByClientId
                    .addRecord(
                            RecordCache.computeKey(accountId, event.sbeRewind().clientOrderId()))
                    .putLong(0, orderId);
        }
        CompletableFuture<OrderState> waiter = waitersByOrderId.get(orderId);
        if (waiter != null) {
            waiter.complete(OrderState.decodeEvent(event.sbeRewind()));
        }
    }

    /** Returns the account's order {@code orderId} or, if that is 0, its latest with {@code clientOrderId}. */
    Optional<OrderState> findOrder(int accountId, long orderId, String clientOrderId) {
        if (orderId == 0) {
            return Optional.ofNullable(orderIdsByClientId.findRecord(RecordCache.computeKey(accountId, clientOrderId)))
                    .flatMap(record -> findOrder(accountId, record.getLong(0)))
                    .filter(order -> order.clientOrderId().equals(clientOrderId));
        }
        return findOrder(accountId, orderId);
    }

    private Optional<OrderState> findOrder(int accountId, long orderId) {
        DirectBuffer record = eventsByOrderId.findRecord(orderId);
        return record == null || record.getInt(0) != accountId
                ? Optional.empty()
                : Optional.of(
                        OrderState.decodeEvent(Messages.wrapDecoder(new OrderEventDecoder(), record, Integer.BYTES)));
    }

    /** {@code orderId} must be from a result of the account. */
    CompletableFuture<OrderState> waitForOrder(int accountId, long orderId) {
        return findOrder(accountId, orderId)
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> waitersByOrderId.computeIfAbsent(orderId, _ -> new CompletableFuture<>()));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The future is abandoned.
    void stopWaiting(long orderId) {
        waitersByOrderId.remove(orderId);
    }
}
