package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.MarketParameters.MarginTier;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.agrona.concurrent.EpochClock;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads public market data. */
public final class MarketEndpoints {
    /** The delivery date that marks a perpetual contract. */
    private static final long NO_DELIVERY_DATE = 4_133_404_800_000L;

    private static final int PPM_SCALE = 6;
    private static final int MILLION = 1_000_000;

    private final PublicData data;
    private final MarketCatalog catalog;
    private final String quoteAsset;
    private final EpochClock clock;

    public MarketEndpoints(PublicData data, String quoteAsset, EpochClock clock) {
        this.data = data;
        this.catalog = data.getCatalog();
        this.quoteAsset = quoteAsset;
        this.clock = clock;
    }

    public CompletableFuture<JsonNode> getExchangeInfo() {
        return catalog.readMarkets()
                .thenApply(markets -> Json.createObject()
                        .put("timezone", "UTC")
                        .put("serverTime", clock.time())
                        .set("symbols", Json.createArray(markets.stream().map(this::formatSymbol))));
    }

    private ObjectNode formatSymbol(Market market) {
        MarketParameters parameters = market.getParameters();
        ObjectNode symbol = Json.createObject()
                .put("symbol", market.getSymbol())
                .put("pair", market.getSymbol())
                .put("contractType", "PERPETUAL")
                .put("deliveryDate", NO_DELIVERY_DATE)
                .put(
                        "status",
                        market.state().mode() == MarketMode.OPEN
                                ? "TRADING"
                                : market.state().mode().name())
                .put("baseAsset", market.getSymbol().replaceFirst("(?<=.)-?" + quoteAsset + "$", ""))
                .put("quoteAsset", quoteAsset)
                .put("marginAsset", quoteAsset)
                .put("pricePrecision", Math.max(0, parameters.toPrice(1).scale()))
                .put("quantityPrecision", Math.max(0, parameters.toQuantity(1).scale()));
        symbol.putArray("orderTypes").add("LIMIT").add("MARKET");
        symbol.putArray("timeInForce")
                .add("GTC")
                .add("IOC")
                .add("FOK")
                .add("GTX")
                .add("GTD");
        ArrayNode filters = symbol.putArray("filters");
        filters.addObject()
                .put("filterType", "PRICE_FILTER")
                .put("tickSize", market.formatPrice(1))
                .put("minPrice", market.formatPrice(1))
                .put("maxPrice", market.formatPrice(parameters.maxPriceTicks()));
        filters.addObject()
                .put("filterType", "LOT_SIZE")
                .put("stepSize", market.formatQuantity(1))
                .put("minQty", market.formatQuantity(1))
                .put("maxQty", market.formatQuantity(parameters.maxOrderLots()));
        return symbol;
    }

    public CompletableFuture<JsonNode> getDepth(Parameters parameters) {
        int limit = parameters.getLimit(MarketStream.DEPTH_LEVEL_COUNT, MarketStream.DEPTH_LEVEL_COUNT);
        return catalog.resolveMarket(parameters.getText("symbol"))
                .thenCompose(market -> data.getStream(market.getId())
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
                .thenCompose(market -> data.getStream(market.getId())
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
        return describeMarkets(parameters, market -> {
            ObjectNode reply = Json.createObject().put("symbol", market.getSymbol());
            ArrayNode brackets = reply.putArray("brackets");
            List<MarginTier> tiers = market.getParameters().tiers();
            for (int index = 0; index < tiers.size(); index++) {
                MarginTier tier = tiers.get(index);
                brackets.addObject()
                        .put("bracket", index + 1)
                        .put("initialLeverage", MILLION / tier.initialMarginPpm())
                        .put("notionalFloor", Decimals.toCashAmount(tier.minNotional()))
                        .put(
                                "notionalCap",
                                Decimals.toCashAmount(
                                        index + 1 < tiers.size()
                                                ? tiers.get(index + 1).minNotional()
                                                : Long.MAX_VALUE))
                        .put(
                                "maintMarginRatio",
                                BigDecimal.valueOf(tier.initialMarginPpm(), PPM_SCALE)
                                        .divide(BigDecimal.TWO));
            }
            return reply;
        });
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
