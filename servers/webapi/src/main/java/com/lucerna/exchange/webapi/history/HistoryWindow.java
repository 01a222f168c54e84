package com.lucerna.exchange.webapi.history;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.client.history.HistoryPage;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.protocol.HistoryKinds;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.webapi.call.ApiException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/**
 * Reads the rows that {@code startTime}, {@code endTime} and {@code limit} select: the first ones if the call names a
 * start, and otherwise the latest. A reply cannot mark a gap, so it never spans one.
 */
public final class HistoryWindow<T> {
    private static final int MAX_PAGE_COUNT = 16;

    private final AsyncSession session;
    private final ToLongFunction<T> timeGetter;
    private final int limit;
    private final boolean isFromStart;
    private final List<T> rows = new ArrayList<>();

    HistoryWindow(AsyncSession session, ToLongFunction<T> timeGetter, int limit, boolean isFromStart) {
        this.session = session;
        this.timeGetter = timeGetter;
        this.limit = limit;
        this.isFromStart = isFromStart;
    }

    /** Reads the latest order with this id or, if that is 0, client order id. The engine must not know it any more. */
    public static CompletableFuture<Optional<OrderState>> findClosedOrder(
            AsyncSession session, long orderId, String clientOrderId) {
        if (orderId < 0) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return HistoryQuery.ORDERS
                .withOrderId(orderId)
                .withClientOrderId(clientOrderId)
                .withNewestFirst()
                .withPageSize(1)
                .readPage(session)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure.getCause() instanceof ExchangeException.Refused refused
                                        && refused.getRefusal() == Refusal.NO_ARCHIVE
                                ? new ApiException(
                                        ApiException.NO_SUCH_ORDER,
                                        "The order is neither open nor recently closed, and the exchange has no archive of older ones.")
                                : failure))
                .thenApply(page -> {
                    Optional<OrderState> order = page.rows().stream().findFirst();
                    if (page.gaps().isEmpty()
                            || order.filter(found ->
                                            isFinal(found, orderId, page.gaps().getLast()))
                                    .isPresent()) {
                        return order;
                    }
                    HistoryPage.Gap gap = page.gaps().getLast();
                    throw gap.fromTimeMs() == 0
                            ? new ApiException(
                                    ApiException.NO_SUCH_ORDER,
                                    "The order does not exist, or it closed before the archive's start at time="
                                            + gap.toTimeMs() + ".")
                            : createGapError(gap);
                });
    }

    /** During a gap an open order may have closed, and a client order id may have been used again. */
    private static boolean isFinal(OrderState order, long requestedId, HistoryPage.Gap lastGap) {
        boolean isClosed = order.status() == OrderStatus.FILLED || order.status() == OrderStatus.CANCELLED;
        return order.updateTimeMs() > lastGap.toTimeMs() || (isClosed && requestedId != 0);
    }

    /** Returns the rows, the oldest first. */
    CompletableFuture<List<T>> readRows(HistoryQuery<T> query) {
        return readPages((isFromStart ? query : query.withNewestFirst()), 1);
    }

    private CompletableFuture<List<T>> readPages(HistoryQuery<T> query, int pageNumber) {
        return query.withPageSize(Math.min(limit - rows.size(), HistoryKinds.MAX_PAGE_SIZE))
                .readPage(session)
                .thenCompose(page -> {
                    rows.addAll(page.rows());
                    HistoryQuery<T> nextQuery = page.nextQuery();
                    if (nextQuery == null || rows.size() == limit) {
                        return CompletableFuture.completedFuture(selectRows(page.gaps()));
                    }
                    if (pageNumber == MAX_PAGE_COUNT) {
                        throw new ApiException(
                                ApiException.BAD_PERIOD,
                                "The period holds too many other rows; narrow it with startTime and endTime.");
                    }
                    return readPages(nextQuery, pageNumber + 1);
                });
    }

    private List<T> selectRows(List<HistoryPage.Gap> gaps) {
        if (gaps.isEmpty()) {
            return isFromStart ? rows : rows.reversed();
        }
        HistoryPage.Gap lastGap = gaps.getLast();
        List<T> laterRows = rows.reversed().stream()
                .filter(row -> timeGetter.applyAsLong(row) > lastGap.toTimeMs())
                .toList();
        if (isFromStart || laterRows.isEmpty()) {
            throw createGapError(lastGap);
        }
        return laterRows;
    }

    private static ApiException createGapError(HistoryPage.Gap gap) {
        return new ApiException(
                ApiException.BAD_PERIOD,
                "The archive has no history from time=" + gap.fromTimeMs() + " to time=" + gap.toTimeMs()
                        + "; choose a startTime and an endTime outside of that.");
    }
}
