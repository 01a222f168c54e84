package com.lucerna.exchange.webapi.order;

import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.Queries;
import com.lucerna.exchange.webapi.account.WebAccount;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads a list of open orders page by page, within the gateway's memory budget. */
final class OpenOrderLists {
    /** The heap that an order takes in a list and in its reply. */
    private static final int ORDER_BYTES = 1_000;

    /** Twice an account's default limit of open orders. */
    private static final int MAX_LIST_LENGTH = 200_000;

    /** Encodes the query for a page of the orders of a market, or of all for {@code marketId} 0. */
    interface PageQuery {
        PageQuery ORDERS = (marketId, cursor) -> Queries.encodeOrdersQuery(marketId, Queries.MAX_PAGE_SIZE, cursor);
        PageQuery STOPS = Queries::encodeStopsQuery;

        byte[] encodeQuery(int marketId, byte[] cursor);
    }

    private final List<OrderState> orders = new ArrayList<>();
    private final WebAccount account;
    private final PageQuery query;
    private final int marketId;
    private final MemoryBudget.Allocation allocation;
    private long reservedBytes;

    private OpenOrderLists(WebAccount account, PageQuery query, int marketId) {
        this.account = account;
        this.query = query;
        this.marketId = marketId;
        // After an eviction the next page fails.
        allocation = account.getMemory().openAllocation(_ -> {});
    }

    /** Passes the orders of {@code query} to {@code handler}. They count in the budget until its future completes. */
    static <T> CompletableFuture<T> readOrders(
            WebAccount account,
            PageQuery query,
            int marketId,
            Function<List<OrderState>, CompletableFuture<T>> handler) {
        var list = new OpenOrderLists(account, query, marketId);
        return CompletableFuture.completedFuture(new byte[0])
                .thenCompose(list::readPages)
                .thenCompose(handler)
                .whenComplete((_, _) -> {
                    list.allocation.release(list.reservedBytes);
                    list.allocation.close();
                });
    }

    private CompletableFuture<List<OrderState>> readPages(byte[] cursor) {
        return account.session
                .read(
                        query.encodeQuery(marketId, cursor),
                        (buffer, offset) -> OrderState.decodePage(buffer, offset, orders))
                .thenCompose(nextCursor -> {
                    reserveOrders();
                    return nextCursor.length == 0 ? CompletableFuture.completedFuture(orders) : readPages(nextCursor);
                });
    }

    private void reserveOrders() {
        if (orders.size() > MAX_LIST_LENGTH) {
            throw new ApiException(
                    ApiException.BAD_PARAMETER,
                    "More than " + MAX_LIST_LENGTH
                            + " orders are open; name a symbol, or read them over the binary protocol.");
        }
        long requiredBytes = (long) orders.size() * ORDER_BYTES;
        if (!allocation.tryReserve(requiredBytes - reservedBytes)) {
            throw new ApiException(
                    ApiException.REFUSED,
                    "refused: the gateway has no memory for a list of " + orders.size()
                            + " orders now; repeat the call, or name a symbol");
        }
        reservedBytes = requiredBytes;
    }
}
