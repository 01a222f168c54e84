package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.Depth;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.call.Subscriber;
import com.lucerna.exchange.webapi.session.SharedRead;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.EpochClock;
import tools.jackson.databind.node.ObjectNode;

/** The public WebSocket streams of one market, fed by one subscription to each of its feeds. */
final class MarketStream {
    static final int DEPTH_LEVEL_COUNT = 200;

    private static final Map<Topic, Integer> PARTIAL_LEVEL_COUNTS =
            Map.of(Topic.DEPTH_5, 5, Topic.DEPTH_10, 10, Topic.DEPTH_20, 20);

    private final Map<Topic, Set<Subscriber>> subscribers = new EnumMap<>(Topic.class);
    private final TradeEventDecoder trade = new TradeEventDecoder();
    private final MarketFeeds feeds;
    private final EpochClock clock;
    private final MarketCatalog catalog;
    private final int marketId;
    private final SharedRead<Depth> depthRead;
    private Depth lastDepth;

    MarketStream(AsyncSession session, MarketCatalog catalog, int marketId, EpochClock clock) {
        this.feeds = new MarketFeeds(session, catalog, marketId, this::closeSubscribers);
        this.clock = clock;
        this.depthRead = new SharedRead<>(
                () -> session.readDepth(marketId, DEPTH_LEVEL_COUNT).thenApply(this::advanceDepth));
        this.catalog = catalog;
        this.marketId = marketId;
        this.lastDepth = new Depth(marketId, 0, List.of(), List.of());
    }

    CompletableFuture<Depth> readDepth() {
        return depthRead.readValue();
    }

    MarketFeeds getFeeds() {
        return feeds;
    }

    /** Completes once the topic's source runs. */
    CompletableFuture<Void> addSubscriber(Topic topic, Subscriber subscriber) {
        subscribers.computeIfAbsent(topic, _ -> new LinkedHashSet<>()).add(subscriber);
        return feeds.startSource(topic.source);
    }

    void removeSubscriber(Topic topic, Subscriber subscriber) {
        Set<Subscriber> topicSubscribers = subscribers.get(topic);
        if (topicSubscribers != null && topicSubscribers.remove(subscriber) && topicSubscribers.isEmpty()) {
            subscribers.remove(topic);
        }
    }

    boolean isSourceUsed(Topic.Source source) {
        return subscribers.keySet().stream().anyMatch(topic -> topic.source == source);
    }

    /**
     * Publishes the difference from the last depth if {@code depth} is newer, and returns the newer of the two. REST
     * snapshots pass through here too, so each one is a state that the stream has had, and its updates apply to it.
     */
    Depth advanceDepth(Depth depth) {
        Depth previous = lastDepth;
        if (depth.sequence() > previous.sequence()) {
            lastDepth = depth;
            publishDepth(previous, depth);
        }
        return lastDepth;
    }

    private void publishDepth(Depth previous, Depth depth) {
        Market market = catalog.getMarket(marketId);
        publish(
                Topic.DEPTH,
                "depthUpdate",
                event -> addUpdateIds(event, previous, depth)
                        .set("b", market.formatLevels(listChanges(previous.bids(), depth.bids())))
                        .set("a", market.formatLevels(listChanges(previous.asks(), depth.asks()))));
        PARTIAL_LEVEL_COUNTS.forEach((topic, levelCount) -> publish(
                topic,
                "depthUpdate",
                event -> addUpdateIds(event, previous, depth)
                        .set("b", market.formatLevels(depth.bids().stream().limit(levelCount)))
                        .set("a", market.formatLevels(depth.asks().stream().limit(levelCount)))));
        Depth.Level bid = getBest(depth.bids());
        Depth.Level ask = getBest(depth.asks());
        publish(
                Topic.BOOK_TICKER,
                "bookTicker",
                event -> event.put("T", clock.time())
                        .put("u", depth.sequence())
                        .put("b", market.formatPrice(bid.priceTicks()))
                        .put("B", market.formatQuantity(bid.lots()))
                        .put("a", market.formatPrice(ask.priceTicks()))
                        .put("A", market.formatQuantity(ask.lots())));
    }

    /** The range starts at the previous state, so that a snapshot of that state has {@code U <= lastUpdateId <= u}. */
    private ObjectNode addUpdateIds(ObjectNode event, Depth previous, Depth depth) {
        return event.put("T", clock.time())
                .put("U", previous.sequence())
                .put("u", depth.sequence())
                .put("pu", previous.sequence());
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
        feeds.recordProgress(Topic.Source.TRADES);
        if (templateId == TradeEventDecoder.TEMPLATE_ID
                && Messages.wrapDecoder(trade, buffer, offset).kind() != FillKind.DELEVERAGE) {
            publish(Topic.TRADE, "trade", event -> addTradeFields(event).put("t", trade.sequence()));
            publish(
                    Topic.AGGREGATE_TRADE,
                    "aggTrade",
                    event -> addTradeFields(event)
                            .set("nq", event.get("q"))
                            .put("a", trade.sequence())
                            .put("f", trade.sequence())
                            .put("l", trade.sequence()));
        }
    }

    void publishState(Market market, Optional<TradeStatistics> statistics) {
        feeds.recordProgress(Topic.Source.TIMER);
        subscribers.forEach((topic, topicSubscribers) -> {
            if (topic.source == Topic.Source.TIMER) {
                StateEvents.createEvent(topic, market, statistics, clock.time())
                        .ifPresent(event -> sendEvent(topicSubscribers, event));
            }
        });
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
        feeds.stopSource(Topic.Source.TRADES, "trades were missed");
    }

    private void closeSubscribers(Topic.Source source, String reason) {
        subscribers.entrySet().stream()
                .filter(entry -> entry.getKey().source == source)
                .flatMap(entry -> entry.getValue().stream())
                .toList()
                .forEach(subscriber -> subscriber.close(reason));
    }

    private void publish(Topic topic, String eventName, Consumer<ObjectNode> fieldSetter) {
        Set<Subscriber> topicSubscribers = subscribers.get(topic);
        if (topicSubscribers != null) {
            ObjectNode event = StateEvents.startEvent(eventName, catalog.getMarket(marketId), clock.time());
            fieldSetter.accept(event);
            sendEvent(topicSubscribers, event);
        }
    }

    private static void sendEvent(Set<Subscriber> topicSubscribers, ObjectNode event) {
        byte[] json = Json.toBytes(event);
        topicSubscribers.forEach(subscriber -> subscriber.send(json));
    }
}
