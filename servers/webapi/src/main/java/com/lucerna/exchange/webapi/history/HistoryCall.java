package com.lucerna.exchange.webapi.history;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.protocol.sbe.HistoryKind;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One call for a list of past rows. */
record HistoryCall(AsyncSession session, MarketCatalog catalog, Parameters parameters) {
    /**
     * What a call lists.
     *
     * @param firstIdName the parameter that gives the lowest id, or an empty text
     */
    record Listing<T>(
            HistoryQuery<T> query,
            String firstIdName,
            int defaultLimit,
            ToLongFunction<T> timeGetter,
            ToIntFunction<T> marketGetter,
            BiFunction<T, Map<Integer, Market>, ObjectNode> formatter) {
        /** Creates a listing of rows that each have a market. */
        static <T> Listing<T> createMarketListing(
                HistoryQuery<T> query,
                String firstIdName,
                int defaultLimit,
                ToLongFunction<T> timeGetter,
                ToIntFunction<T> marketGetter,
                BiFunction<T, Market, ObjectNode> formatter) {
            return new Listing<>(
                    query,
                    firstIdName,
                    defaultLimit,
                    timeGetter,
                    marketGetter,
                    (row, markets) ->
                            formatter.apply(row, Objects.requireNonNull(markets.get(marketGetter.applyAsInt(row)))));
        }
    }

    /** Adds the rows of another source to a window, and returns the query for the window's own. */
    interface RowMerger<T> {
        CompletableFuture<HistoryQuery<T>> mergeRows(HistoryWindow<T> window, HistoryQuery<T> query, int marketId);
    }

    /** CCXT's {@code paginate} option asks for this many rows, and continues one millisecond before the oldest. */
    private static final int MIN_TRIMMED_LIMIT = 1_000;

    static final int MAX_LIMIT = 1500;

    /** Bounds the work of a call, which reads all rows before its page. */
    private static final int MAX_SKIPPED_ROWS = 100_000;

    /** Lists one page of the rows that pass {@code rowFilter}. The list may be long, so it is formatted on another thread. */
    <T> CompletableFuture<JsonNode> listRows(Listing<T> listing, Predicate<T> rowFilter, long pageNumber) {
        return listRows(listing, rowFilter, pageNumber, (_, query, _) -> CompletableFuture.completedFuture(query));
    }

    <T> CompletableFuture<JsonNode> listRows(
            Listing<T> listing, Predicate<T> rowFilter, long pageNumber, RowMerger<T> merger) {
        int limit = parameters.getLimit(listing.defaultLimit(), MAX_LIMIT);
        int maxPageNumber = MAX_SKIPPED_ROWS / limit + 1;
        if (pageNumber < 1 || pageNumber > maxPageNumber) {
            throw new ApiException(
                    ApiException.BAD_PARAMETER,
                    "page=" + pageNumber + " is not from 1 to " + maxPageNumber + " for limit=" + limit
                            + "; narrow the list with startTime, endTime, symbol or incomeType.");
        }
        long firstId = parameters.getLong(listing.firstIdName(), 0);
        HistoryQuery<T> query = listing.query()
                .withFirstId(firstId)
                .withPeriod(parameters.getLong("startTime", 0), parameters.getLong("endTime", Long.MAX_VALUE));
        boolean isFromStart = parameters.has("startTime") || parameters.has(listing.firstIdName());
        boolean isTrimmed = !isFromStart && !parameters.has("page") && limit >= MIN_TRIMMED_LIMIT;
        var window = new HistoryWindow<>(
                session,
                listing.timeGetter(),
                rowFilter,
                (int) (pageNumber - 1) * limit,
                isTrimmed ? limit + 1 : limit,
                isFromStart);
        if (query.getKind() == HistoryKind.ORDERS) {
            window.setGapAdvice(
                    "earlier orders may have changed then, so choose a later startTime, or use userTrades.");
        }
        CompletableFuture<Integer> marketId = parameters.has("symbol")
                ? catalog.resolveMarket(parameters.getText("symbol")).thenApply(Market::getId)
                : CompletableFuture.completedFuture(0);
        return marketId.thenCompose(id -> merger.mergeRows(window, query.withMarket(id), id))
                .thenCompose(ownQuery -> window.readRows(ownQuery, parameters))
                .thenApply(rows -> isTrimmed ? window.trimOldestMillisecond(rows) : rows)
                .thenCompose(rows -> catalog.loadMarkets(rows.stream().mapToInt(listing.marketGetter()))
                        .thenCompose(_ -> {
                            Map<Integer, Market> markets = catalog.getMarketsById();
                            return CompletableFuture.supplyAsync(() -> Json.writeArray(rows.stream()
                                    .map(row ->
                                            window.markRow(listing.formatter().apply(row, markets)))));
                        }));
    }
}
