package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.OrderState;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.agrona.collections.Long2ObjectHashMap;

/** An account's recently closed orders, from their last events. */
final class ClosedOrders {
    private static final int MAX_ORDER_COUNT = 1_000;

    private final LinkedHashMap<Long, OrderState> ordersById = new LinkedHashMap<>();
    private final Long2ObjectHashMap<CompletableFuture<OrderState>> waitersByOrderId = new Long2ObjectHashMap<>();

    /** Each subscribed key of the account adds the same order. */
    void addOrder(OrderState order) {
        ordersById.putIfAbsent(order.orderId(), order);
        if (ordersById.size() > MAX_ORDER_COUNT) {
            ordersById.pollFirstEntry();
        }
        CompletableFuture<OrderState> waiter = waitersByOrderId.get(order.orderId());
        if (waiter != null) {
            waiter.complete(order);
        }
    }

    /** Returns the order {@code orderId} or, if that is 0, the latest with {@code clientOrderId}. */
    Optional<OrderState> findOrder(long orderId, String clientOrderId) {
        return orderId != 0
                ? Optional.ofNullable(ordersById.get(orderId))
                : ordersById.reversed().values().stream()
                        .filter(order -> order.clientOrderId().equals(clientOrderId))
                        .findFirst();
    }

    CompletableFuture<OrderState> waitForOrder(long orderId) {
        return findOrder(orderId, "")
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> waitersByOrderId.computeIfAbsent(orderId, _ -> new CompletableFuture<>()));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The future is abandoned.
    void stopWaiting(long orderId) {
        waitersByOrderId.remove(orderId);
    }
}
