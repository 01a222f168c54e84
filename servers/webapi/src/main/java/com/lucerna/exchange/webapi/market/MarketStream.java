package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.Depth;
import com.lucerna.exchange.client.ExchangeSession;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.PriceEventDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Subscriber;
import com.lucerna.exchange.webapi.session.SharedRead;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import tools.jackson.databind.node.ObjectNode;

/** The public WebSocket streams of one market, fed by one subscription to each of its feeds. */
final class MarketStream {
    static final int DEPTH_LEVEL_COUNT = 200;
    private static final int DEPTH_INTERVAL_MS = 100;

    enum Topic {
        DEPTH,
        BOOK_TICKER,
        TRADE,
        AGGREGATE_TRADE,
        MARK_PRICE;

        FeedKind getFeed() {
            return this == DEPTH || this == BOOK_TICKER ? FeedKind.DEPTH : FeedKind.MARKET;
        }
    }

    private final Map<Topic, Set<Subscriber>> subscribers = new EnumMap<>(Topic.class);
    private final TradeEventDecoder trade = new TradeEventDecoder();
    private final ExchangeSession session;
    private final MarketCatalog catalog;
    private final int marketId;
    private final SharedRead<Depth> depthRead;
    private Depth lastDepth;

    MarketStream(AsyncSession session, MarketCatalog catalog, int marketId) {
        this.session = session.getSession();
        this.depthRead = new SharedRead<>(
                () -> session.readDepth(marketId, DEPTH_LEVEL_COUNT).thenApply(this::advanceDepth));
        this.catalog = catalog;
        this.marketId = marketId;
        this.lastDepth = new Depth(marketId, 0, List.of(), List.of());
    }

    CompletableFuture<Depth> readDepth() {
        return depthRead.readValue();
    }

    void addSubscriber(Topic topic, Subscriber subscriber) {
        if (!isFeedUsed(topic.getFeed())) {
            if (topic.getFeed() == FeedKind.DEPTH) {
                session.subscribeDepth(marketId, DEPTH_LEVEL_COUNT, DEPTH_INTERVAL_MS);
            } else {
                session.subscribe(FeedKind.MARKET, marketId, 0);
            }
        }
        subscribers.computeIfAbsent(topic, _ -> new LinkedHashSet<>()).add(subscriber);
    }

    void removeSubscriber(Topic topic, Subscriber subscriber) {
        Set<Subscriber> topicSubscribers = subscribers.get(topic);
        if (topicSubscribers != null && topicSubscribers.remove(subscriber) && topicSubscribers.isEmpty()) {
            subscribers.remove(topic);
            if (!isFeedUsed(topic.getFeed())) {
                session.unsubscribe(topic.getFeed(), marketId);
            }
        }
    }

    private boolean isFeedUsed(FeedKind feed) {
        return subscribers.keySet().stream().anyMatch(topic -> topic.getFeed() == feed);
    }

    /**
     * Publishes the difference from the last depth if {@code depth} is newer, and returns the newer of the two. REST
     * snapshots pass through here too, so each one is a state that the stream has had, and its updates apply to it.
     */
    Depth advanceDepth(Depth depth) {
        Depth previous = lastDepth;
        if (depth.sequence() > previous.sequence()) {
            lastDepth = depth;
            Market market = catalog.getMarket(marketId);
            publish(
                    Topic.DEPTH,
                    "depthUpdate",
                    event -> event.put("U", previous.sequence() + 1)
                            .put("u", depth.sequence())
                            .put("pu", previous.sequence())
                            .set("b", market.formatLevels(listChanges(previous.bids(), depth.bids())))
                            .set("a", market.formatLevels(listChanges(previous.asks(), depth.asks()))));
            publish(
                    Topic.BOOK_TICKER,
                    "bookTicker",
                    event -> event.put("u", depth.sequence())
                            .put("b", market.formatPrice(getBest(depth.bids()).priceTicks()))
                            .put(
                                    "B",
                                    market.formatQuantity(getBest(depth.bids()).lots()))
                            .put("a", market.formatPrice(getBest(depth.asks()).priceTicks()))
                            .put(
                                    "A",
                                    market.formatQuantity(getBest(depth.asks()).lots())));
        }
        return lastDepth;
    }

    static Depth.Level getBest(List<Depth.Level> levels) {
        return levels.isEmpty() ? new Depth.Level(0, 0) : levels.getFirst();
    }

    private static Stream<Depth.Level> listChanges(List<Depth.Level> previous, List<Depth.Level> current) {
        Map<Long, Long> changes = new TreeMap<>();
        previous.forEach(level -> changes.put(level.priceTicks(), 0L));
        current.forEach(level -> changes.put(level.priceTicks(), level.lots()));
        previous.forEach(level -> changes.remove(level.priceTicks(), level.lots()));
        return changes.entrySet().stream().map(change -> new Depth.Level(change.getKey(), change.getValue()));
    }

    void handleMarketEvent(int templateId, DirectBuffer buffer, int offset) {
        if (templateId == TradeEventDecoder.TEMPLATE_ID) {
            Messages.wrapDecoder(trade, buffer, offset);
            publish(Topic.TRADE, "trade", event -> addTradeFields(event).put("t", trade.sequence()));
            publish(
                    Topic.AGGREGATE_TRADE,
                    "aggTrade",
                    event -> addTradeFields(event).put("a", trade.sequence()));
        } else if (templateId == PriceEventDecoder.TEMPLATE_ID) {
            PriceEventDecoder price = Messages.wrapDecoder(new PriceEventDecoder(), buffer, offset);
            Market market = catalog.getMarket(marketId);
            publish(
                    Topic.MARK_PRICE,
                    "markPriceUpdate",
                    event -> event.put("p", market.formatPrice(price.markPriceTicks()))
                            .put("i", market.formatPrice(price.indexPriceTicks()))
                            .put("r", market.formatFundingRate())
                            .put("T", market.state().nextFundingTimeMs()));
        }
    }

    private ObjectNode addTradeFields(ObjectNode event) {
        Market market = catalog.getMarket(marketId);
        return event.put("T", trade.timeMs())
                .put("p", market.formatPrice(trade.priceTicks()))
                .put("q", market.formatQuantity(trade.lots()))
                .put("m", trade.takerSide() == Side.SELL);
    }

    /** The Binance format cannot mark missing trades, so their subscribers are disconnected. */
    void handleGap() {
        for (Topic topic : List.of(Topic.TRADE, Topic.AGGREGATE_TRADE)) {
            subscribers.getOrDefault(topic, Set.of()).forEach(subscriber -> subscriber.close("trades were missed"));
        }
    }

    private void publish(Topic topic, String eventName, Consumer<ObjectNode> fieldSetter) {
        Set<Subscriber> topicSubscribers = subscribers.get(topic);
        if (topicSubscribers != null) {
            ObjectNode event = Json.createObject()
                    .put("e", eventName)
                    .put("E", session.getLogTimeMs())
                    .put("s", catalog.getMarket(marketId).getSymbol());
            fieldSetter.accept(event);
            byte[] json = Json.toBytes(event);
            topicSubscribers.forEach(subscriber -> subscriber.send(json));
        }
    }
}
