package com.lucerna.exchange.webapi.history;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.client.history.AccountEvent;
import com.lucerna.exchange.client.history.HistoryPage;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.protocol.HistoryKinds;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Futures;
import com.lucerna.exchange.webapi.call.Parameters;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads the rows that {@code startTime}, {@code endTime} and {@code limit} select: the first ones if the call names a
 * start, and otherwise the latest. A list never spans a gap.
 */
public final class HistoryWindow<T> {
    private static final Comparator<HistoryPage.Gap> GAP_ORDER =
            Comparator.comparingLong(HistoryPage.Gap::toTimeMs).thenComparing(gap -> !gap.isExpired());

    private static final int MAX_PAGE_COUNT = 16;
    private static final long RATE_LIMIT_DELAY_MS = 100;
    private static final int MAX_RATE_LIMIT_RETRY_COUNT = 50;

    private final AsyncSession session;
    private final ToLongFunction<T> timeGetter;
    private final Predicate<T> rowFilter;
    private final int limit;
    private final boolean isFromStart;
    private final int maxPageCount;
    private final List<T> rows = new ArrayList<>();
    private final Queue<T> mergedRows = new ArrayDeque<>();

    /** The gaps of all pages, each of which may come from another archive. */
    private final NavigableSet<HistoryPage.Gap> gaps = new TreeSet<>(GAP_ORDER);

    private String overflowMessage = "The period holds too many other rows; narrow it with startTime and endTime.";
    private String gapAdvice = "choose a startTime and an endTime outside of that.";
    private int remainingSkipCount;
    private int retryCount;
    private long completeFromMs;

    /** Selects {@code limit} of the rows that pass {@code rowFilter}, after the first {@code skipCount}. */
    HistoryWindow(
            AsyncSession session,
            ToLongFunction<T> timeGetter,
            Predicate<T> rowFilter,
            int skipCount,
            int limit,
            boolean isFromStart) {
        this.rowFilter = rowFilter;
        remainingSkipCount = skipCount;
        maxPageCount = MAX_PAGE_COUNT + skipCount / HistoryKinds.MAX_PAGE_SIZE;
        this.session = session;
        this.timeGetter = timeGetter;
        this.limit = limit;
        this.isFromStart = isFromStart;
    }

    /**
     * Reads the latest order with this id or, if that is 0, client order id, of those in the market (0 for any) that pass
     * {@code filter}. The engine must not know it any more.
     */
    public static CompletableFuture<Optional<OrderState>> findClosedOrder(
            AsyncSession session, int marketId, long orderId, String clientOrderId, Predicate<OrderState> filter) {
        if (orderId < 0) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        var window = new HistoryWindow<>(session, OrderState::createTimeMs, filter, 0, 1, /* isFromStart= */ false);
        return window.readPages(
                        HistoryQuery.ORDERS
                                .withMarket(marketId)
                                .withOrderId(orderId)
                                .withClientOrderId(clientOrderId)
                                .withNewestFirst(),
                        1)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        Futures.isRefusal(failure, Refusal.NO_ARCHIVE)
                                ? new ApiException(
                                        ApiException.NO_SUCH_ORDER,
                                        "The order is neither open nor recently closed, and the exchange has no archive of older ones.")
                                : failure))
                .thenApply(rows -> {
                    Optional<OrderState> order = rows.stream().findFirst();
                    if (window.gaps.isEmpty()
                            || order.filter(found -> isFinal(found, orderId, window.gaps.getLast()))
                                    .isPresent()) {
                        return order;
                    }
                    throw window.createLookupError();
                });
    }

    /** Reads the fill of a liquidation or deleveraging. */
    static CompletableFuture<Optional<AccountEvent.Fill>> findForcedFill(
            AsyncSession session, int marketId, long tradeId) {
        var window = new HistoryWindow<>(session, AccountEvent.Fill::timeMs, _ -> true, 0, 1, /* isFromStart= */ true);
        return window.readPages(ForcedOrderHistory.FILLS.withMarket(marketId).withFirstId(tradeId), 1)
                .thenApply(rows -> {
                    Optional<AccountEvent.Fill> fill = rows.stream()
                            .filter(row -> row.tradeId() == tradeId)
                            .findFirst();
                    if (fill.isEmpty() && !window.gaps.isEmpty()) {
                        throw window.createLookupError();
                    }
                    return fill;
                });
    }

    /** Returns the error for an order that one of the gaps may hide. */
    private ApiException createLookupError() {
        return hasOnlyExpiredGaps()
                ? new ApiException(
                        ApiException.NO_SUCH_ORDER,
                        "The order does not exist, or it closed before the retention's start at time="
                                + gaps.getLast().toTimeMs() + ".")
                : createGapError(gaps.getLast());
    }

    private boolean hasOnlyExpiredGaps() {
        return gaps.stream().allMatch(HistoryPage.Gap::isExpired);
    }

    /** Reads every update of {@code order}, the oldest first, or fails if the archive may lack one. */
    static CompletableFuture<List<AccountEvent.OrderUpdate>> readUpdates(AsyncSession session, OrderState order) {
        var window = new HistoryWindow<AccountEvent>(
                session,
                _ -> 0,
                event -> event instanceof AccountEvent.OrderUpdate update && update.orderId() == order.orderId(),
                0,
                Integer.MAX_VALUE,
                /* isFromStart= */ true);
        window.overflowMessage =
                "orderId=" + order.orderId() + " has over " + MAX_PAGE_COUNT * HistoryKinds.MAX_PAGE_SIZE
                        + " updates, or its account has too many events since its placement.";
        return window.readPages(HistoryQuery.EVENTS.withMarket(order.marketId()).withOrderId(order.orderId()), 1)
                .thenApply(rows -> {
                    List<AccountEvent.OrderUpdate> updates = rows.stream()
                            .map(AccountEvent.OrderUpdate.class::cast)
                            .toList();
                    long closeTimeMs = updates.stream()
                            .filter(update -> isClosed(update.status()) && update.timeMs() != 0)
                            .mapToLong(AccountEvent.OrderUpdate::timeMs)
                            .findAny()
                            .orElse(Long.MAX_VALUE);
                    for (HistoryPage.Gap gap : window.gaps) {
                        if (gap.fromTimeMs() <= closeTimeMs) {
                            throw new ApiException(
                                    ApiException.BAD_PERIOD,
                                    describeGap(gap) + ", in which the order may have changed.");
                        }
                    }
                    return updates;
                });
    }

    private static boolean isClosed(OrderStatus status) {
        return status == OrderStatus.FILLED || status == OrderStatus.CANCELLED;
    }

    /** During a gap an open order may have closed, and a client order id may have been used again. */
    private static boolean isFinal(OrderState order, long requestedId, HistoryPage.Gap lastGap) {
        return order.updateTimeMs() > lastGap.toTimeMs() || (isClosed(order.status()) && requestedId != 0);
    }

    /** Returns the rows, the oldest first. {@code call} has the period that the client has asked for. */
    CompletableFuture<List<T>> readRows(HistoryQuery<T> query, Parameters call) {
        return readUncheckedRows(query).thenApply(_ -> selectRows(call));
    }

    /** Returns the rows in the window's direction, whatever the gaps. */
    CompletableFuture<List<T>> readUncheckedRows(HistoryQuery<T> query) {
        return readPages(isFromStart ? query : query.withNewestFirst(), 1);
    }

    /** As {@link #readRows}, but fails if a gap leaves fewer than {@code limit} rows and {@code isSufficient} rejects them. */
    CompletableFuture<List<T>> readCompleteRows(
            HistoryQuery<T> query, Parameters call, Predicate<List<T>> isSufficient) {
        return readRows(query, call).thenApply(selectedRows -> {
            if (!gaps.isEmpty()
                    && selectedRows.size() < limit
                    && !isWithinRetention(call)
                    && !isSufficient.test(selectedRows)) {
                throw createGapError(gaps.getLast());
            }
            return selectedRows;
        });
    }

    /** Creates a window with every row of another kind that this one could skip or select. */
    <U> HistoryWindow<U> createSourceWindow(ToLongFunction<U> sourceTimeGetter, Predicate<U> sourceFilter) {
        return new HistoryWindow<>(session, sourceTimeGetter, sourceFilter, 0, remainingSkipCount + limit, isFromStart);
    }

    /** Adds rows, in this window's direction, before it is read. Each follows this window's own rows of its millisecond. */
    void mergeRows(List<T> sourceRows) {
        mergedRows.addAll(sourceRows);
    }

    void mergeGaps(HistoryWindow<?> source) {
        gaps.addAll(source.gaps);
    }

    /**
     * Removes the oldest row if {@code selectedRows} fill this window of the latest rows, and the others of its millisecond unless
     * that leaves none.
     */
    List<T> trimOldestMillisecond(List<T> selectedRows) {
        if (selectedRows.size() < limit) {
            return selectedRows;
        }
        long oldestMs = timeGetter.applyAsLong(selectedRows.getFirst());
        List<T> laterRows = selectedRows.stream()
                .filter(row -> timeGetter.applyAsLong(row) > oldestMs)
                .toList();
        completeFromMs = laterRows.size() == limit - 1 ? 0 : oldestMs + 1;
        return laterRows.isEmpty() ? selectedRows.subList(1, limit) : laterRows;
    }

    /** Returns the time before which the selected rows are incomplete although the call's limit allows more, or 0. */
    long getCompleteFromMs() {
        return completeFromMs;
    }

    /** Adds {@link #getCompleteFromMs} to a formatted row, unless it is 0. */
    ObjectNode markRow(ObjectNode row) {
        return completeFromMs == 0 ? row : row.put("completeFromTime", completeFromMs);
    }

    /** Only the first page is sized for the limit, because {@code rowFilter} may drop any number of rows. */
    private CompletableFuture<List<T>> readPages(HistoryQuery<T> query, int pageNumber) {
        int pageSize = pageNumber == 1
                ? Math.min(remainingSkipCount + limit, HistoryKinds.MAX_PAGE_SIZE)
                : HistoryKinds.MAX_PAGE_SIZE;
        return readPage(query.withPageSize(pageSize), pageNumber).thenCompose(page -> {
            gaps.addAll(page.gaps());
            page.rows().stream().filter(rowFilter).forEach(row -> {
                addMergedRows(
                        mergedRow -> (timeGetter.applyAsLong(mergedRow) < timeGetter.applyAsLong(row)) == isFromStart);
                addRow(row);
            });
            HistoryQuery<T> nextQuery = page.nextQuery();
            addMergedRows(_ -> nextQuery == null);
            if (nextQuery == null || rows.size() == limit) {
                return CompletableFuture.completedFuture(rows);
            }
            if (pageNumber == maxPageCount) {
                throw new ApiException(ApiException.BAD_PERIOD, overflowMessage);
            }
            return readPages(nextQuery, pageNumber + 1);
        });
    }

    /** A call that skips many rows needs more than a full read budget, so it waits for the budget to refill. */
    private CompletableFuture<HistoryPage<T>> readPage(HistoryQuery<T> query, int pageNumber) {
        return query.readPage(session).exceptionallyCompose(failure -> {
            if (pageNumber == 1
                    || maxPageCount == MAX_PAGE_COUNT
                    || !Futures.isRefusal(failure, Refusal.RATE_LIMITED)
                    || ++retryCount > MAX_RATE_LIMIT_RETRY_COUNT) {
                return CompletableFuture.failedFuture(failure);
            }
            var delay = new CompletableFuture<Boolean>();
            session.scheduleTask(RATE_LIMIT_DELAY_MS, () -> delay.complete(true));
            return delay.thenCompose(_ -> readPage(query, pageNumber));
        });
    }

    private void addMergedRows(Predicate<T> isDue) {
        while (!mergedRows.isEmpty() && isDue.test(mergedRows.element())) {
            addRow(mergedRows.remove());
        }
    }

    private void addRow(T row) {
        if (remainingSkipCount > 0) {
            remainingSkipCount--;
        } else if (rows.size() < limit) {
            rows.add(row);
        }
    }

    private List<T> selectRows(Parameters call) {
        if (gaps.isEmpty()) {
            return isFromStart ? rows : rows.reversed();
        }
        HistoryPage.Gap lastGap = gaps.getLast();
        List<T> laterRows = rows.reversed().stream()
                .filter(row -> timeGetter.applyAsLong(row) > lastGap.toTimeMs())
                .toList();
        if (isFromStart || (laterRows.isEmpty() && !isWithinRetention(call))) {
            throw createGapError(lastGap);
        }
        completeFromMs = laterRows.size() < limit ? lastGap.toTimeMs() + 1 : 0;
        return laterRows;
    }

    /** A call without a start covers the retention, so expired rows are no error. There must be a gap. */
    private boolean isWithinRetention(Parameters call) {
        return !call.has("startTime")
                && hasOnlyExpiredGaps()
                && gaps.getLast().toTimeMs() < call.getLong("endTime", Long.MAX_VALUE);
    }

    /** Sets the text that follows the gap's period in an error. */
    void setGapAdvice(String advice) {
        gapAdvice = advice;
    }

    private ApiException createGapError(HistoryPage.Gap gap) {
        return new ApiException(ApiException.BAD_PERIOD, describeGap(gap) + "; " + gapAdvice);
    }

    private static String describeGap(HistoryPage.Gap gap) {
        return "The archive has no history from time=" + gap.fromTimeMs() + " to time=" + gap.toTimeMs();
    }
}
