package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.agrona.concurrent.EpochClock;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads public market data. */
public final class MarketEndpoints {
    private final PublicData data;
    private final MarketCatalog catalog;
    private final ExchangeInfo info;
    private final EpochClock clock;

    public MarketEndpoints(PublicData data, ExchangeInfo info, EpochClock clock) {
        this.data = data;
        this.catalog = data.getCatalog();
        this.info = info;
        this.clock = clock;
    }

    public CompletableFuture<JsonNode> getExchangeInfo() {
        return catalog.readMarkets().thenApply(markets -> info.formatInfo(markets, clock.time()));
    }

    public CompletableFuture<JsonNode> getDepth(Parameters parameters) {
        int limit = parameters.getLimit(MarketStream.DEPTH_LEVEL_COUNT, MarketStream.DEPTH_LEVEL_COUNT);
        return catalog.resolveMarket(parameters.getText("symbol"))
                .thenCompose(market -> data.getStreams()
                        .getStream(market.getId())
                        .readDepth()
                        .thenApply(depth -> Json.createObject()
                                .put("lastUpdateId", depth.sequence())
                                .put("T", clock.time())
                                .set(
                                        "bids",
                                        market.formatLevels(
                                                depth.bids().stream().limit(limit)))
                                .set(
                                        "asks",
                                        market.formatLevels(
                                                depth.asks().stream().limit(limit)))));
    }

    public CompletableFuture<JsonNode> getBookTicker(Parameters parameters) {
        return catalog.resolveMarket(parameters.getText("symbol"))
                .thenCompose(market -> data.getStreams()
                        .getStream(market.getId())
                        .readDepth()
                        .thenApply(depth -> Json.createObject()
                                .put("symbol", market.getSymbol())
                                .put(
                                        "bidPrice",
                                        market.formatPrice(MarketStream.getBest(depth.bids())
                                                .priceTicks()))
                                .put(
                                        "bidQty",
                                        market.formatQuantity(MarketStream.getBest(depth.bids())
                                                .lots()))
                                .put(
                                        "askPrice",
                                        market.formatPrice(MarketStream.getBest(depth.asks())
                                                .priceTicks()))
                                .put(
                                        "askQty",
                                        market.formatQuantity(MarketStream.getBest(depth.asks())
                                                .lots()))
                                .put("time", clock.time())));
    }

    public CompletableFuture<JsonNode> getTickers(Parameters parameters) {
        return describeMarkets(
                parameters, market -> data.getStatistics(market.getId()).formatTicker(market, clock.time()));
    }

    public CompletableFuture<JsonNode> getLastPrices(Parameters parameters) {
        return describeMarkets(
                parameters,
                market -> startReply(market)
                        .put("price", market.formatPrice(market.state().lastPriceTicks())));
    }

    public CompletableFuture<JsonNode> getOpenInterest(Parameters parameters) {
        return describeMarkets(
                parameters,
                market -> startReply(market)
                        .put(
                                "openInterest",
                                market.formatQuantity(market.state().openInterestLots())));
    }

    public CompletableFuture<JsonNode> getPremiumIndex(Parameters parameters) {
        return describeMarkets(
                parameters,
                market -> startReply(market)
                        .put("markPrice", market.formatPrice(market.state().markPriceTicks()))
                        .put("indexPrice", market.formatPrice(market.state().indexPriceTicks()))
                        .put("lastFundingRate", market.formatFundingRate())
                        .put("nextFundingTime", market.state().nextFundingTimeMs()));
    }

    public CompletableFuture<JsonNode> getLeverageBrackets(Parameters parameters) {
        return describeMarkets(
                parameters,
                market -> Json.createObject()
                        .put("symbol", market.getSymbol())
                        .set("brackets", new MarginBrackets(market).formatBrackets()));
    }

    private ObjectNode startReply(Market market) {
        return Json.createObject().put("symbol", market.getSymbol()).put("time", clock.time());
    }

    /** Returns one object if the call names a symbol, and otherwise a list for all markets. */
    private CompletableFuture<JsonNode> describeMarkets(Parameters parameters, Function<Market, ObjectNode> formatter) {
        return catalog.readMarkets()
                .thenApply(markets -> parameters.has("symbol")
                        ? formatter.apply(catalog.getMarket(parameters.getText("symbol")))
                        : Json.createArray(markets.stream().map(formatter)));
    }
}
