package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.protocol.StopPrices;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.webapi.call.Json;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes the reply to {@code exchangeInfo}.
 *
 * @param weightPerSecond the weight of public calls that one address may use if the others leave it
 * @param ordersPerSecond the rate limit of an account without its own
 */
public record ExchangeInfo(String quoteAsset, int weightPerSecond, long ordersPerSecond) {
    /** The delivery date that marks a perpetual contract. */
    private static final long NO_DELIVERY_DATE = 4_133_404_800_000L;

    /** The asset names that CCXT replaces by others. */
    private static final Map<String, String> CCXT_ALIASES = Map.of("XBT", "BTC", "BCHSV", "BSV", "YOYO", "YOYOW");

    ObjectNode formatInfo(List<Market> markets, long nowMs) {
        ObjectNode info = Json.createObject().put("timezone", "UTC").put("serverTime", nowMs);
        info.putArray("rateLimits")
                .add(formatRateLimit("REQUEST_WEIGHT", weightPerSecond))
                .add(formatRateLimit("ORDERS", ordersPerSecond));
        info.putArray("exchangeFilters");
        info.putArray("assets").addObject().put("asset", quoteAsset).put("marginAvailable", true);
        ArrayNode symbols = info.putArray("symbols");
        Set<String> usedCodes = new HashSet<>();
        markets.stream()
                .sorted(Comparator.comparingInt(
                                (Market market) -> market.state().listingNumber())
                        .thenComparingInt(Market::getId))
                .forEachOrdered(market -> symbols.add(formatSymbol(market, assignBaseAsset(market, usedCodes))));
        return info;
    }

    /**
     * Returns a base asset whose CCXT currency code is not in {@code usedCodes}, and adds that code. CCXT identifies a
     * market by its assets.
     */
    private String assignBaseAsset(Market market, Set<String> usedCodes) {
        String baseAsset = market.getSymbol().replaceFirst("(?<=.)-?" + quoteAsset + "$", "");
        while (!usedCodes.add(toCurrencyCode(baseAsset))) {
            baseAsset += "_" + market.getId();
        }
        return baseAsset;
    }

    private static String toCurrencyCode(String asset) {
        String code = asset.toUpperCase(Locale.ROOT);
        return CCXT_ALIASES.getOrDefault(code, code);
    }

    private static ObjectNode formatRateLimit(String type, long limit) {
        return Json.createObject()
                .put("rateLimitType", type)
                .put("interval", "SECOND")
                .put("intervalNum", 1)
                .put("limit", limit);
    }

    private ObjectNode formatSymbol(Market market, String baseAsset) {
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
                .put("baseAsset", baseAsset)
                .put("quoteAsset", quoteAsset)
                .put("marginAsset", quoteAsset)
                .put(
                        "liquidationFee",
                        Json.toFraction(parameters.liquidationPenaltyPpm()).toPlainString())
                .put(
                        "marketTakeBound",
                        Json.toFraction(parameters.priceBandPpm()).toPlainString())
                .put(
                        "triggerProtect",
                        Json.toFraction(StopPrices.MAX_PROTECTED_DEVIATION_PPM).toPlainString())
                .put("pricePrecision", Math.max(0, parameters.toPrice(1).scale()))
                .put("quantityPrecision", Math.max(0, parameters.toQuantity(1).scale()))
                .put("baseAssetPrecision", Math.max(0, parameters.toQuantity(1).scale()))
                .put("quotePrecision", Decimals.toCashAmount(1).scale());
        Stream.of("LIMIT", "MARKET", "STOP", "STOP_MARKET", "TAKE_PROFIT", "TAKE_PROFIT_MARKET", "TRAILING_STOP_MARKET")
                .forEach(symbol.putArray("orderTypes")::add);
        symbol.putArray("timeInForce")
                .add("GTC")
                .add("IOC")
                .add("FOK")
                .add("GTX")
                .add("GTD")
                .add("GTE_GTC");
        ArrayNode filters = symbol.putArray("filters");
        filters.addObject()
                .put("filterType", "PRICE_FILTER")
                .put("tickSize", market.formatPrice(1))
                .put("minPrice", market.formatPrice(1))
                .put("maxPrice", market.formatPrice(parameters.maxPriceTicks()));
        for (String filterType : List.of("LOT_SIZE", "MARKET_LOT_SIZE")) {
            filters.addObject()
                    .put("filterType", filterType)
                    .put("stepSize", market.formatQuantity(1))
                    .put("minQty", market.formatQuantity(1))
                    .put("maxQty", market.formatQuantity(parameters.maxOrderLots()));
        }
        filters.addObject()
                .put("filterType", "MIN_NOTIONAL")
                .put("notional", Json.formatCash(market.computeNotional(1, 1)));
        BigDecimal band = Json.toFraction(parameters.priceBandPpm());
        filters.addObject()
                .put("filterType", "PERCENT_PRICE")
                .put("multiplierUp", BigDecimal.ONE.add(band).toPlainString())
                .put("multiplierDown", BigDecimal.ONE.subtract(band).toPlainString())
                .put("multiplierDecimal", Integer.toString(band.scale()));
        return symbol;
    }
}
