package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.webapi.call.Json;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.node.ObjectNode;

/** Formats the events of the topics whose source is {@link Topic.Source#TIMER}. */
final class StateEvents {
    /** The event's name for each field of the 24-hour ticker. */
    private static final Map<String, String> MINI_TICKER_FIELDS = Map.of(
            "lastPrice",
            "c",
            "openPrice",
            "o",
            "highPrice",
            "h",
            "lowPrice",
            "l",
            "volume",
            "v",
            "quoteVolume",
            "q",
            "isPartial",
            "isPartial");

    private static final Map<String, String> FURTHER_TICKER_FIELDS = Map.of(
            "priceChange",
            "p",
            "priceChangePercent",
            "P",
            "weightedAvgPrice",
            "w",
            "lastQty",
            "Q",
            "openTime",
            "O",
            "closeTime",
            "C",
            "count",
            "n");

    private StateEvents() {}

    /** Returns no ticker without {@code statistics}. */
    static Optional<ObjectNode> createEvent(
            Topic topic, Market market, Optional<TradeStatistics> statistics, long nowMs) {
        if (topic == Topic.MARK_PRICE) {
            return Optional.of(market.addPrices(startEvent("markPriceUpdate", market, nowMs), "p", "i")
                    .put("r", market.formatFundingRate())
                    .put("T", market.state().nextFundingTimeMs()));
        }
        return statistics.map(trades -> {
            ObjectNode ticker = trades.formatTicker(market, nowMs);
            ObjectNode event = startEvent(topic == Topic.TICKER ? "24hrTicker" : "24hrMiniTicker", market, nowMs);
            Json.copyFields(ticker, event, MINI_TICKER_FIELDS);
            if (topic == Topic.TICKER) {
                Json.copyFields(ticker, event, FURTHER_TICKER_FIELDS);
            }
            return event;
        });
    }

    static ObjectNode startEvent(String eventName, Market market, long nowMs) {
        return Json.createObject().put("e", eventName).put("E", nowMs).put("s", market.getSymbol());
    }
}
