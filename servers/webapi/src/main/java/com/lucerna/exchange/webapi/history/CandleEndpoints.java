package com.lucerna.exchange.webapi.history;

import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.protocol.Candle;
import com.lucerna.exchange.protocol.CandleSeries;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.CandleInterval;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.market.PublicData;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** Lists candles of trades, prices and open interest. A period without a stored candle repeats the previous close. */
public final class CandleEndpoints {
    private static final int PPB_SCALE = 9;

    private record CandleList(List<Candle> candles, HistoryWindow<Candle> window) {}

    private final PublicData data;

    public CandleEndpoints(PublicData data) {
        this.data = data;
    }

    /** Returns the public calls by route. */
    public Map<String, Function<Parameters, CompletableFuture<JsonNode>>> getRoutes() {
        return Map.of(
                "GET /fapi/v1/klines", call -> listKlines(call, "symbol", CandleSeries.TRADES),
                "GET /fapi/v1/continuousKlines", this::listContinuousKlines,
                "GET /fapi/v1/markPriceKlines", call -> listKlines(call, "symbol", CandleSeries.MARK_PRICE),
                "GET /fapi/v1/indexPriceKlines", call -> listKlines(call, "pair", CandleSeries.INDEX_PRICE),
                "GET /fapi/v1/premiumIndexKlines", call -> listKlines(call, "symbol", CandleSeries.PREMIUM),
                "GET /futures/data/openInterestHist", this::listOpenInterest);
    }

    private CompletableFuture<JsonNode> listContinuousKlines(Parameters call) {
        call.getChoice("contractType", "", Map.of("PERPETUAL", true));
        return listKlines(call, "pair", CandleSeries.TRADES);
    }

    private CompletableFuture<JsonNode> listKlines(Parameters call, String symbolName, CandleSeries series) {
        CandleInterval interval = CandleInterval.parse(call.getText("interval"));
        int limit = call.getLimit(500, HistoryCall.MAX_LIMIT);
        return data.getCatalog()
                .resolveMarket(call.getText(symbolName))
                .thenCompose(market -> readCandles(call, market, series, interval, limit)
                        .thenApplyAsync(list -> Json.writeArray(list.candles().stream()
                                .map(candle -> formatKline(candle, market, series, interval)
                                        .add(Long.toString(list.window().getCompleteFromMs()))))));
    }

    /** Each row has the first sample of its period. */
    private CompletableFuture<JsonNode> listOpenInterest(Parameters call) {
        CandleInterval interval = CandleInterval.parse(call.getText("period"));
        int limit = call.getLimit(30, HistoryCall.MAX_LIMIT);
        return data.getCatalog()
                .resolveMarket(call.getText("symbol"))
                .thenCompose(market -> readCandles(call, market, CandleSeries.OPEN_INTEREST, interval, limit)
                        .thenApplyAsync(list -> Json.writeArray(list.candles().stream()
                                .map(candle -> list.window()
                                        .markRow(Json.createObject())
                                        .put("symbol", market.getSymbol())
                                        .put("sumOpenInterest", market.formatQuantity(candle.openTicks()))
                                        .put("timestamp", candle.startTimeMs())))));
    }

    /** The log time is read first, so the archive has every candle that has ended by then. */
    private CompletableFuture<CandleList> readCandles(
            Parameters call, Market market, CandleSeries series, CandleInterval interval, int limit) {
        boolean isFromStart = call.has("startTime");
        long startTimeMs = call.getLong("startTime", 0);
        long endTimeMs = call.getLong("endTime", Long.MAX_VALUE);
        HistoryQuery<Candle> query = HistoryQuery.createCandleQuery(market.getId(), series, interval.minutes());
        var window = new HistoryWindow<>(data.getSession(), Candle::startTimeMs, _ -> true, 0, limit, isFromStart);
        return data.getSession()
                .readStatistics()
                .thenCompose(exchange -> window.readRows(query.withPeriod(startTimeMs, endTimeMs), call)
                        .thenCompose(stored -> readPreviousCandle(query, startTimeMs)
                                .thenApply(previous -> {
                                    long lastMs = Math.max(
                                            interval.computeStartMs(Math.min(endTimeMs, exchange.timeMs())),
                                            stored.isEmpty()
                                                    ? 0
                                                    : stored.getLast().startTimeMs());
                                    long firstMs = isFromStart
                                            ? interval.computeStartMs(Math.min(startTimeMs - 1, lastMs))
                                                    + interval.getLengthMs()
                                            : lastMs - (limit - 1) * interval.getLengthMs();
                                    List<Candle> known = Stream.concat(previous.stream(), stored.stream())
                                            .toList();
                                    return new CandleList(fillPeriods(known, firstMs, lastMs, interval, limit), window);
                                })));
    }

    /** Returns the last candle that starts before {@code timeMs}, unless a gap in the archive follows it. */
    private CompletableFuture<Optional<Candle>> readPreviousCandle(HistoryQuery<Candle> query, long timeMs) {
        if (timeMs == 0) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return query.withPeriod(0, timeMs - 1)
                .withNewestFirst()
                .withPageSize(1)
                .readPage(data.getSession())
                .thenApply(page -> page.rows().stream()
                        .findFirst()
                        .filter(candle -> page.gaps().stream().allMatch(gap -> gap.toTimeMs() < candle.startTimeMs())));
    }

    /** Returns up to {@code limit} consecutive periods from {@code firstMs} to {@code lastMs}, none before those {@code known}. */
    static List<Candle> fillPeriods(List<Candle> known, long firstMs, long lastMs, CandleInterval interval, int limit) {
        List<Candle> candles = new ArrayList<>();
        int index = 0;
        for (long startMs = known.isEmpty()
                        ? Long.MAX_VALUE
                        : Math.max(firstMs, known.getFirst().startTimeMs());
                startMs <= lastMs && candles.size() < limit;
                startMs += interval.getLengthMs()) {
            while (index + 1 < known.size() && known.get(index + 1).startTimeMs() <= startMs) {
                index++;
            }
            Candle latest = known.get(index);
            candles.add(latest.startTimeMs() == startMs ? latest : Candle.ofSample(startMs, latest.closeTicks()));
        }
        return candles;
    }

    /** Omits the last element, which Binance does not use. */
    private static ArrayNode formatKline(Candle candle, Market market, CandleSeries series, CandleInterval interval) {
        LongFunction<String> formatter = series == CandleSeries.PREMIUM
                ? ppb -> BigDecimal.valueOf(ppb, PPB_SCALE).toPlainString()
                : market::formatPrice;
        return Json.createArray(Stream.empty())
                .add(candle.startTimeMs())
                .add(formatter.apply(candle.openTicks()))
                .add(formatter.apply(candle.highTicks()))
                .add(formatter.apply(candle.lowTicks()))
                .add(formatter.apply(candle.closeTicks()))
                .add(market.formatQuantity(candle.lots()))
                .add(candle.startTimeMs() + interval.getLengthMs() - 1)
                .add(market.formatTurnover(candle.tickLots()))
                .add(candle.tradeCount())
                .add(market.formatQuantity(candle.takerBuyLots()))
                .add(market.formatTurnover(candle.takerBuyTickLots()));
    }
}
