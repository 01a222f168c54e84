package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.Depth;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Futures;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.session.SharedRead;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.agrona.concurrent.EpochClock;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads public market data. */
public final class MarketEndpoints {
    /** A list of book tickers takes a quarter of the reads that the public session may have pending, and half of their rate. */
    private static final int DEPTH_READS_PER_GROUP = 256;

    private static final int DEPTH_READS_PER_MS = 5;

    private final PublicData data;
    private final MarketCatalog catalog;
    private final ExchangeInfo info;
    private final EpochClock clock;
    private final SharedRead<JsonNode> bookTickersRead = new SharedRead<>(this::readBookTickers);
    private CompletableFuture<?> groupInterval = CompletableFuture.allOf();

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
        return catalog.resolveMarket(parameters.getText("symbol")).thenCompose(market -> {
            MarketStream stream = data.getStreams().getStream(market.getId());
            return stream.readDepth().thenApply(depth -> {
                ObjectNode reply = Json.createObject()
                        .put("lastUpdateId", depth.sequence())
                        .put("E", clock.time())
                        .put("T", clock.time());
                return stream.encodeDepth(depth).addLevels(reply, "bids", "asks", limit);
            });
        });
    }

    public CompletableFuture<JsonNode> getBookTicker(Parameters parameters) {
        if (!parameters.has("symbol")) {
            return bookTickersRead.readValue();
        }
        return catalog.resolveMarket(parameters.getText("symbol"))
                .thenCompose(market -> data.getStreams()
                        .getStream(market.getId())
                        .readDepth()
                        .thenApply(depth -> formatBookTicker(market, depth)));
    }

    private CompletableFuture<JsonNode> readBookTickers() {
        return catalog.readMarkets().thenCompose(markets -> {
            List<JsonNode> tickers = new ArrayList<>();
            CompletableFuture<?> reads = CompletableFuture.allOf();
            for (List<Market> group : markets.stream()
                    .gather(Gatherers.windowFixed(DEPTH_READS_PER_GROUP))
                    .toList()) {
                reads = reads.thenCompose(_ -> groupInterval)
                        .thenCompose(_ -> readTickerGroup(group))
                        .thenAccept(tickers::addAll);
            }
            return reads.thenApply(_ -> Json.createArray(tickers.stream()));
        });
    }

    private CompletableFuture<List<JsonNode>> readTickerGroup(List<Market> markets) {
        if (markets.size() >= DEPTH_READS_PER_MS) {
            var interval = new CompletableFuture<Boolean>();
            data.getSession().scheduleTask(markets.size() / DEPTH_READS_PER_MS, () -> interval.complete(true));
            groupInterval = interval;
        }
        return Futures.collectAll(markets.stream()
                .map(market -> data.getSession()
                        .readDepth(market.getId(), 1)
                        .thenApply(depth -> formatBookTicker(market, depth)))
                .toList());
    }

    private JsonNode formatBookTicker(Market market, Depth depth) {
        Depth.Level bid = MarketStream.getBest(depth.bids());
        Depth.Level ask = MarketStream.getBest(depth.asks());
        return startReply(market)
                .put("lastUpdateId", depth.sequence())
                .put("bidPrice", market.formatPrice(bid.priceTicks()))
                .put("bidQty", market.formatQuantity(bid.lots()))
                .put("askPrice", market.formatPrice(ask.priceTicks()))
                .put("askQty", market.formatQuantity(ask.lots()));
    }

    public CompletableFuture<JsonNode> getTickers(Parameters parameters) {
        return describeMarkets(
                parameters,
                market -> data.findStatistics(market.getId())
                        .orElseThrow(() -> new ApiException(
                                ApiException.REFUSED,
                                "refused: the gateway has not yet loaded the earlier trades of symbol="
                                        + market.getSymbol()))
                        .formatTicker(market, clock.time()));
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
                market -> market.addPrices(startReply(market), "markPrice", "indexPrice")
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

    /** Lists the markets with scheduled funding. An interval that is no whole number of hours has a fraction. */
    public CompletableFuture<JsonNode> listFundingTerms() {
        return catalog.readMarkets()
                .thenApply(markets -> Json.createArray(markets.stream()
                        .filter(market -> market.getParameters().fundingIntervalMs() > 0)
                        .map(MarketEndpoints::formatFundingTerms)));
    }

    private static ObjectNode formatFundingTerms(Market market) {
        BigDecimal maxRate = Json.toFraction(market.getParameters().maxFundingRatePpm());
        return Json.createObject()
                .put("symbol", market.getSymbol())
                .put("adjustedFundingRateCap", maxRate.toPlainString())
                .put("adjustedFundingRateFloor", maxRate.negate().toPlainString())
                .put(
                        "fundingIntervalHours",
                        BigDecimal.valueOf(market.getParameters().fundingIntervalMs())
                                .divide(BigDecimal.valueOf(TimeUnit.HOURS.toMillis(1)), MathContext.DECIMAL64))
                .put("disclaimer", false);
    }

    /** One fund covers all markets. */
    public CompletableFuture<JsonNode> getInsuranceBalance(Parameters parameters) {
        return catalog.readMarkets().thenCombine(data.getSession().readStatistics(), (markets, exchange) -> {
            ObjectNode fund = Json.createObject();
            markets.stream().map(Market::getSymbol).forEach(fund.putArray("symbols")::add);
            fund.putArray("assets")
                    .addObject()
                    .put("asset", info.quoteAsset())
                    .put("marginBalance", Json.formatCash(exchange.insuranceCash()))
                    .put("updateTime", exchange.timeMs());
            if (!parameters.has("symbol")) {
                return Json.createArray(Stream.of(fund));
            }
            var _ = catalog.getMarket(parameters.getText("symbol"));
            return fund;
        });
    }

    /** The status is maintenance while the exchange cannot answer a read. */
    public CompletableFuture<JsonNode> getSystemStatus() {
        return data.getSession()
                .readStatistics()
                .handle((_, failure) -> Json.createObject()
                        .put("status", failure == null ? 0 : 1)
                        .put("msg", failure == null ? "normal" : "system_maintenance"));
    }

    /** Lists the exchange's one currency. */
    public CompletableFuture<JsonNode> listCurrencies() {
        return data.getSession().readStatistics().thenApply(exchange -> {
            ObjectNode currency = Json.createObject()
                    .put("coin", info.quoteAsset())
                    .put("name", info.quoteAsset())
                    .put("depositAllEnable", true)
                    .put("withdrawAllEnable", !exchange.areWithdrawalsPaused())
                    .put("isLegalMoney", false)
                    .put("trading", true);
            currency.putArray("networkList")
                    .addObject()
                    .put("network", "REGISTRY")
                    .put("coin", info.quoteAsset())
                    .put("isDefault", true)
                    .put("depositEnable", true)
                    .put("withdrawEnable", !exchange.areWithdrawalsPaused())
                    .put("withdrawFee", "0")
                    .put("withdrawMin", Json.formatCash(1))
                    .put("withdrawIntegerMultiple", Json.formatCash(1));
            return Json.createArray(Stream.of(currency));
        });
    }

    private ObjectNode startReply(Market market) {
        return Json.createObject().put("symbol", market.getSymbol()).put("time", clock.time());
    }

    /** Returns one object if the call names a symbol, and otherwise a list for all markets. */
    private CompletableFuture<JsonNode> describeMarkets(Parameters parameters, Function<Market, ObjectNode> formatter) {
        if (!parameters.has("symbol")) {
            return catalog.readMarkets()
                    .thenApply(markets -> Json.createArray(markets.stream().map(formatter)));
        }
        return catalog.resolveMarket(parameters.getText("symbol"))
                .thenCompose(market -> catalog.readMarketsById(List.of(market.getId()))
                        .thenApply(markets -> formatter.apply(Objects.requireNonNull(markets.get(market.getId())))));
    }
}
