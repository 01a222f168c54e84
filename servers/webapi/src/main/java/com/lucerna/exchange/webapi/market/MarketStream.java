package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.Depth;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import com.lucerna.exchange.webapi.memory.MemoryBudget;
import com.lucerna.exchange.webapi.session.SharedRead;
import com.lucerna.exchange.webapi.stream.EventRings;
import com.lucerna.exchange.webapi.stream.RingSubscriber;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.EpochClock;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The public WebSocket streams of one market, fed by one subscription to each of its feeds. */
final class MarketStream {
    static final int DEPTH_LEVEL_COUNT = 200;

    private static final Map<Topic, Integer> PARTIAL_LEVEL_COUNTS =
            Map.of(Topic.DEPTH_5, 5, Topic.DEPTH_10, 10, Topic.DEPTH_20, 20);

    /** More changes than this are published at once. Only reads during a stall of the feed collect so many. */
    static final int MAX_UNPUBLISHED_LEVEL_COUNT = 2_000;

    /** The longest that a trade waits for others to aggregate with. */
    private static final int AGGREGATION_DELAY_MS = 25;

    private final Map<Topic, Broadcast> broadcasts = new EnumMap<>(Topic.class);
    private final TradeEventDecoder trade = new TradeEventDecoder();
    private final AsyncSession session;
    private final MarketFeeds feeds;
    private final EpochClock clock;
    private final MarketCatalog catalog;
    private final EventRings rings;
    private final MemoryBudget memory;
    private final int marketId;
    private final SharedRead<Depth> depthRead;
    private final DepthUpdates depthUpdates;
    private @Nullable EncodedDepth cachedDepth;
    private @Nullable AggregateTrade pendingAggregate;
    private boolean isAggregateTimerRunning;

    MarketStream(
            AsyncSession session,
            MarketCatalog catalog,
            EventRings rings,
            MemoryBudget memory,
            int marketId,
            EpochClock clock) {
        this.session = session;
        this.feeds = new MarketFeeds(session, catalog, marketId, this::closeSubscribers);
        this.clock = clock;
        this.depthRead = new SharedRead<>(
                () -> session.readDepth(marketId, DEPTH_LEVEL_COUNT).thenApply(this::recordDepth));
        this.catalog = catalog;
        this.rings = rings;
        this.memory = memory;
        this.marketId = marketId;
        this.depthUpdates = new DepthUpdates(marketId);
    }

    /** Reads a state to which the stream's next update applies. */
    CompletableFuture<Depth> readDepth() {
        return depthRead.readValue();
    }

    /** Each state is encoded once, if the memory budget allows it. */
    EncodedDepth encodeDepth(Depth depth) {
        if (cachedDepth != null && cachedDepth.sequence == depth.sequence()) {
            return cachedDepth;
        }
        dropCachedDepth();
        var encoded = new EncodedDepth(catalog.getMarket(marketId), depth);
        cachedDepth = memory.tryReserveCache(encoded.getByteCount()) ? encoded : null;
        return encoded;
    }

    private void dropCachedDepth() {
        if (cachedDepth != null) {
            memory.releaseCache(cachedDepth.getByteCount());
            cachedDepth = null;
        }
    }

    /** Stops the sources that have stalled or are unused, and frees the cache. */
    void checkSources() {
        feeds.checkSources(this::isSourceUsed);
        dropCachedDepth();
    }

    MarketFeeds getFeeds() {
        return feeds;
    }

    /** Completes once the topic's source runs. */
    CompletableFuture<Void> addSubscriber(Topic topic, RingSubscriber subscriber) {
        Broadcast broadcast = broadcasts.computeIfAbsent(topic, _ -> new Broadcast(rings));
        // The feeds monitor the source, in place of each of its broadcasts.
        broadcast.recordProgress();
        return broadcast.addSubscriber(subscriber).thenCompose(_ -> feeds.startSource(topic.source));
    }

    void removeSubscriber(Topic topic, RingSubscriber subscriber) {
        Broadcast broadcast = broadcasts.get(topic);
        if (broadcast != null) {
            broadcast.removeSubscriber(subscriber);
            if (broadcast.isUnused()) {
                broadcasts.remove(topic);
            }
        }
    }

    boolean isSourceUsed(Topic.Source source) {
        return broadcasts.keySet().stream().anyMatch(topic -> topic.source == source);
    }

    /** Returns the newest state, which may be a later one than {@code depth}. */
    private Depth recordDepth(Depth depth) {
        if (isSourceUsed(Topic.Source.DEPTH)) {
            depthUpdates.addState(depth);
        } else {
            depthUpdates.skipToState(depth);
        }
        if (depthUpdates.getChangeCount() > MAX_UNPUBLISHED_LEVEL_COUNT) {
            publishDepth();
        }
        return depthUpdates.getLatest();
    }

    /** The feed paces the updates. It follows each state that a read has returned with one that is at least as new. */
    void handleDepthEvent(Depth depth) {
        feeds.recordProgress(Topic.Source.DEPTH);
        if (recordDepth(depth).sequence() > depthUpdates.getPublishedSequence()) {
            publishDepth();
        }
    }

    private void publishDepth() {
        Market market = catalog.getMarket(marketId);
        long previousSequence = depthUpdates.getPublishedSequence();
        Depth update = depthUpdates.takeUpdate();
        Depth depth = depthUpdates.getLatest();
        publish(
                Topic.DEPTH,
                "depthUpdate",
                event -> new EncodedDepth(market, update)
                        .addLevels(addUpdateIds(event, previousSequence, depth), "b", "a", Integer.MAX_VALUE));
        PARTIAL_LEVEL_COUNTS.forEach((topic, levelCount) -> publish(
                topic,
                "depthUpdate",
                event -> encodeDepth(depth)
                        .addLevels(addUpdateIds(event, previousSequence, depth), "b", "a", levelCount)));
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

    /** The range starts at the previous update, so that each snapshot since then has {@code U <= lastUpdateId <= u}. */
    private ObjectNode addUpdateIds(ObjectNode event, long previousSequence, Depth depth) {
        return event.put("T", clock.time())
                .put("U", previousSequence)
                .put("u", depth.sequence())
                .put("pu", previousSequence);
    }

    static Depth.Level getBest(List<Depth.Level> levels) {
        return levels.isEmpty() ? new Depth.Level(0, 0) : levels.getFirst();
    }

    void handleMarketEvent(int templateId, DirectBuffer buffer, int offset) {
        feeds.recordProgress(Topic.Source.TRADES);
        if (templateId != TradeEventDecoder.TEMPLATE_ID
                || Messages.wrapDecoder(trade, buffer, offset).kind() == FillKind.DELEVERAGE) {
            return;
        }
        long id = trade.sequence();
        var single = new AggregateTrade(
                id, id, trade.timeMs(), trade.priceTicks(), trade.lots(), trade.takerSide() == Side.SELL);
        publish(
                Topic.TRADE,
                "trade",
                event -> single.addFields(event, catalog.getMarket(marketId)).put("t", id));
        if (pendingAggregate != null && pendingAggregate.canMerge(single)) {
            pendingAggregate = pendingAggregate.mergeTrade(single);
            return;
        }
        publishAggregate();
        if (broadcasts.containsKey(Topic.AGGREGATE_TRADE)) {
            pendingAggregate = single;
            startAggregateTimer();
        }
    }

    private void startAggregateTimer() {
        if (!isAggregateTimerRunning) {
            isAggregateTimerRunning = true;
            session.scheduleTask(AGGREGATION_DELAY_MS, () -> {
                isAggregateTimerRunning = false;
                publishAggregate();
            });
        }
    }

    /** The id is that of the last trade, so that {@code GET v1/aggTrades} continues at the id plus 1. */
    private void publishAggregate() {
        AggregateTrade aggregate = pendingAggregate;
        pendingAggregate = null;
        if (aggregate != null) {
            publish(
                    Topic.AGGREGATE_TRADE,
                    "aggTrade",
                    event -> aggregate
                            .addFields(event, catalog.getMarket(marketId))
                            .set("nq", event.get("q"))
                            .put("a", aggregate.lastId())
                            .put("f", aggregate.firstId())
                            .put("l", aggregate.lastId()));
        }
    }

    void publishState(Market market, Optional<TradeStatistics> statistics) {
        feeds.recordProgress(Topic.Source.TIMER);
        broadcasts.forEach((topic, broadcast) -> {
            if (topic.source == Topic.Source.TIMER) {
                StateEvents.createEvent(topic, market, statistics, clock.time()).ifPresent(broadcast::publishEvent);
            }
        });
    }

    /** The Binance format cannot mark missing trades, so their subscribers are disconnected. */
    void handleGap() {
        feeds.stopSource(Topic.Source.TRADES, "trades were missed");
    }

    private void closeSubscribers(Topic.Source source, String reason) {
        publishAggregate();
        for (Topic topic : Topic.values()) {
            Broadcast broadcast = topic.source == source ? broadcasts.remove(topic) : null;
            if (broadcast != null) {
                broadcast.endStream(reason);
            }
        }
    }

    private void publish(Topic topic, String eventName, Consumer<ObjectNode> fieldSetter) {
        Broadcast broadcast = broadcasts.get(topic);
        if (broadcast != null) {
            ObjectNode event = StateEvents.startEvent(eventName, catalog.getMarket(marketId), clock.time());
            fieldSetter.accept(event);
            broadcast.publishEvent(event);
        }
    }
}
