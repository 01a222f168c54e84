package com.lucerna.exchange.webapi.order;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.webapi.account.WebAccount;
import com.lucerna.exchange.webapi.call.ApiException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Reads lists of open orders. A list and its reply take about 1 KB of heap for each order, so a gateway builds few long
 * ones at a time.
 */
final class OpenOrderLists {
    private static final int MAX_SHORT_LIST_LENGTH = 10_000;

    /** Twice an account's default limit of open orders. */
    private static final int MAX_LIST_LENGTH = 200_000;

    private static final int MAX_LONG_LIST_COUNT = 2;

    /** Added to on the sessions' thread, and removed from on any. */
    private final Set<Integer> keyIdsWithLongList = ConcurrentHashMap.newKeySet();

    /** Reads the orders of a market, or of all for {@code marketId} 0, until it has more than {@code maxCount}. */
    interface OrderReader {
        CompletableFuture<List<OrderState>> readOrders(AsyncSession session, int marketId, int maxCount);
    }

    /** Passes the orders of {@code reader} to {@code handler}. */
    <T> CompletableFuture<T> readOrders(
            WebAccount account,
            OrderReader reader,
            int marketId,
            Function<List<OrderState>, CompletableFuture<T>> handler) {
        return reader.readOrders(account.session, marketId, MAX_SHORT_LIST_LENGTH)
                .thenCompose(orders -> orders.size() <= MAX_SHORT_LIST_LENGTH
                        ? handler.apply(orders)
                        : readLongList(account, reader, marketId, handler));
    }

    private <T> CompletableFuture<T> readLongList(
            WebAccount account,
            OrderReader reader,
            int marketId,
            Function<List<OrderState>, CompletableFuture<T>> handler) {
        if (keyIdsWithLongList.size() == MAX_LONG_LIST_COUNT || !keyIdsWithLongList.add(account.keyId)) {
            throw new ApiException(
                    ApiException.REFUSED,
                    "A gateway builds one list of over " + MAX_SHORT_LIST_LENGTH
                            + " orders at a time for each key, and " + MAX_LONG_LIST_COUNT
                            + " in all. Repeat the call.");
        }
        return CompletableFuture.allOf()
                .thenCompose(_ -> reader.readOrders(account.session, marketId, MAX_LIST_LENGTH))
                .thenApply(OpenOrderLists::checkListLength)
                .thenCompose(handler)
                .whenComplete((_, _) -> keyIdsWithLongList.remove(account.keyId));
    }

    private static List<OrderState> checkListLength(List<OrderState> orders) {
        if (orders.size() > MAX_LIST_LENGTH) {
            throw new ApiException(
                    ApiException.BAD_PARAMETER,
                    "More than " + MAX_LIST_LENGTH
                            + " orders are open; name a symbol, or read them over the binary protocol.");
        }
        return orders;
    }
}
