package com.lucerna.exchange.webapi.history;

import com.lucerna.exchange.client.history.FundingRate;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.client.history.PublicTrade;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.market.PublicData;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Lists past trades and funding rates. */
public final class MarketHistoryEndpoints {
    private static final int PPB_SCALE = 9;
    private static final Set<FillKind> BOOK_TRADE_KINDS =
            EnumSet.complementOf(EnumSet.of(FillKind.DELEVERAGE, FillKind.NULL_VAL));

    private final PublicData data;

    public MarketHistoryEndpoints(PublicData data) {
        this.data = data;
    }

    /** Returns the public calls by route. */
    public Map<String, Function<Parameters, CompletableFuture<JsonNode>>> getRoutes() {
        return Map.of(
                "GET /fapi/v1/trades", parameters -> listTrades(parameters, MarketHistoryEndpoints::formatTrade),
                "GET /fapi/v1/historicalTrades",
                        parameters -> listTrades(parameters, MarketHistoryEndpoints::formatTrade),
                "GET /fapi/v1/aggTrades",
                        parameters -> listTrades(parameters, MarketHistoryEndpoints::formatAggregateTrade),
                "GET /fapi/v1/fundingRate", this::listFundingRates);
    }

    /** Omits deleveraging, as the candles do.  */
    private CompletableFuture<JsonNode> listTrades(
            Parameters parameters, BiFunction<PublicTrade, Market, ObjectNode> formatter) {
        return data.getCatalog()
                .resolveMarket(parameters.getText("symbol"))
                .thenCompose(_ -> createCall(parameters)
                        .listRows(
                                HistoryCall.Listing.createMarketListing(
                                        HistoryQuery.TRADES.withFillKinds(BOOK_TRADE_KINDS),
                                        "fromId",
                                        500,
                                        PublicTrade::timeMs,
                                        PublicTrade::marketId,
                                        formatter),
                                trade -> BOOK_TRADE_KINDS.contains(trade.kind()),
                                1));
    }

    private CompletableFuture<JsonNode> listFundingRates(Parameters parameters) {
        return listRows(
                parameters,
                HistoryCall.Listing.createMarketListing(
                        HistoryQuery.FUNDING_RATES,
                        "",
                        100,
                        FundingRate::timeMs,
                        FundingRate::marketId,
                        MarketHistoryEndpoints::formatFundingRate));
    }

    private <T> CompletableFuture<JsonNode> listRows(Parameters parameters, HistoryCall.Listing<T> listing) {
        return createCall(parameters).listRows(listing, _ -> true, 1);
    }

    private HistoryCall createCall(Parameters parameters) {
        return new HistoryCall(data.getSession(), data.getCatalog(), parameters);
    }

    private static ObjectNode formatTrade(PublicTrade trade, Market market) {
        return Json.createObject()
                .put("id", trade.tradeId())
                .put("price", market.formatPrice(trade.priceTicks()))
                .put("qty", market.formatQuantity(trade.lots()))
                .put("quoteQty", market.formatTurnover(trade.priceTicks() * trade.lots()))
                .put("time", trade.timeMs())
                .put("isRPITrade", false)
                .put("isBuyerMaker", trade.takerSide() == Side.SELL);
    }

    private static ObjectNode formatAggregateTrade(PublicTrade trade, Market market) {
        return Json.createObject()
                .put("a", trade.tradeId())
                .put("p", market.formatPrice(trade.priceTicks()))
                .put("q", market.formatQuantity(trade.lots()))
                .put("nq", market.formatQuantity(trade.lots()))
                .put("f", trade.tradeId())
                .put("l", trade.tradeId())
                .put("T", trade.timeMs())
                .put("m", trade.takerSide() == Side.SELL);
    }

    /** {@code markPrice} is the price that the payments were computed from, which is the index. */
    private static ObjectNode formatFundingRate(FundingRate rate, Market market) {
        return Json.createObject()
                .put("symbol", market.getSymbol())
                .put(
                        "fundingRate",
                        BigDecimal.valueOf(rate.ratePpb(), PPB_SCALE).toPlainString())
                .put("fundingTime", rate.timeMs())
                .put("markPrice", market.formatPrice(rate.indexPriceTicks()));
    }
}
