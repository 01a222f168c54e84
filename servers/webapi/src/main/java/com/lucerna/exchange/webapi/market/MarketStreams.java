package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.transport.fairness.SourceQuota;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.memory.MemoryBudget;
import com.lucerna.exchange.webapi.session.FeedMonitor;
import com.lucerna.exchange.webapi.stream.EventRings;
import com.lucerna.exchange.webapi.stream.RingSubscriber;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.EpochClock;

/** The public streams of all markets, and each source's share of them. */
public final class MarketStreams {
    private static final long TIMER_PERIOD_MS = 1_000;

    private static final Pattern CANDLE_NAME = Pattern.compile("[^@!]+@kline_(.*)");
    private static final Pattern LIQUIDATION_NAME = Pattern.compile("[^@!]+@forceOrder");
    private static final String ALL_LIQUIDATIONS_NAME = "!forceOrder@arr";

    /** The streams that send one list of all markets' events. */
    private static final Map<String, Topic> LIST_TOPICS = Map.of(
            "!miniTicker@arr",
            Topic.MINI_TICKER,
            "!ticker@arr",
            Topic.TICKER,
            "!markPrice@arr",
            Topic.MARK_PRICE,
            "!markPrice@arr@1s",
            Topic.MARK_PRICE,
            "!markPrice@arr@3s",
            Topic.MARK_PRICE);

    private record Subscription(
            Function<RingSubscriber, CompletableFuture<Void>> starter, Consumer<RingSubscriber> stopper) {
        Subscription(Broadcast broadcast) {
            this(broadcast::addSubscriber, broadcast::removeSubscriber);
        }
    }

    private final Int2ObjectHashMap<MarketStream> streamsByMarket = new Int2ObjectHashMap<>();
    private final Map<RingSubscriber, Subscription> subscriptions = new HashMap<>();
    private final Map<Topic, Broadcast> listStreams = new EnumMap<>(Topic.class);
    private final FillStreams fillStreams;
    private final SessionGroup group;
    private final AsyncSession session;
    private final MarketCatalog catalog;
    private final IntFunction<Optional<TradeStatistics>> statistics;
    private final EventRings rings;
    private final MemoryBudget memory;
    private final EpochClock clock;
    private final SourceQuota<RingSubscriber> quota;

    MarketStreams(
            SessionGroup group,
            AsyncSession session,
            MarketCatalog catalog,
            IntFunction<Optional<TradeStatistics>> statistics,
            FillStreams fillStreams,
            EventRings rings,
            MemoryBudget memory,
            int maxStreams,
            EpochClock clock) {
        this.rings = rings;
        this.memory = memory;
        this.clock = clock;
        this.fillStreams = fillStreams;
        this.group = group;
        this.session = session;
        this.catalog = catalog;
        this.statistics = statistics;
        quota = new SourceQuota<>(maxStreams);
        group.scheduleTask(FeedMonitor.CHECK_PERIOD_MS, this::checkSources);
        group.scheduleTask(TIMER_PERIOD_MS, this::publishStates);
    }

    MarketStream getStream(int marketId) {
        return streamsByMarket.computeIfAbsent(
                marketId, _ -> new MarketStream(session, catalog, rings, memory, marketId, clock));
    }

    /** Starts the stream {@code streamName}, charges it to {@code source}, and completes once it runs. */
    public CompletableFuture<Void> addSubscriber(String streamName, Object source, RingSubscriber subscriber) {
        return resolveStream(streamName)
                .thenCompose(opener -> subscriber.isActive()
                        ? addSubscription(source, subscriber, opener.get())
                        : CompletableFuture.allOf())
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        removeSubscriber(subscriber);
                    }
                });
    }

    private CompletableFuture<Supplier<Subscription>> resolveStream(String name) {
        Topic listTopic = LIST_TOPICS.get(name);
        if (listTopic != null) {
            return CompletableFuture.completedFuture(
                    () -> new Subscription(listStreams.computeIfAbsent(listTopic, _ -> new Broadcast(rings))));
        }
        if (name.equals(ALL_LIQUIDATIONS_NAME)) {
            return CompletableFuture.completedFuture(
                    () -> new Subscription(fillStreams.openLiquidationStream(FillStreams.ALL_MARKETS)));
        }
        Function<Market, Subscription> opener = parseMarketStream(name);
        return catalog.resolveMarket(name.substring(0, name.indexOf('@')))
                .thenApply(market -> () -> opener.apply(market));
    }

    private Function<Market, Subscription> parseMarketStream(String name) {
        Matcher candleName = CANDLE_NAME.matcher(name);
        if (candleName.matches()) {
            CandleInterval interval = CandleInterval.parse(candleName.group(1));
            return market -> new Subscription(fillStreams.openCandleStream(market, interval));
        }
        if (LIQUIDATION_NAME.matcher(name).matches()) {
            return market -> new Subscription(fillStreams.openLiquidationStream(market.getId()));
        }
        Topic topic = Topic.parse(name);
        return market -> new Subscription(
                subscriber -> getStream(market.getId()).addSubscriber(topic, subscriber),
                subscriber -> getStream(market.getId()).removeSubscriber(topic, subscriber));
    }

    private CompletableFuture<Void> addSubscription(
            Object source, RingSubscriber subscriber, Subscription subscription) {
        RingSubscriber evicted = quota.addItem(source, subscriber);
        if (subscriber.equals(evicted)) {
            throw new ApiException(
                    ApiException.TOO_MANY_REQUESTS, "This address or API key has its share of max_streams.");
        }
        subscriptions.put(subscriber, subscription);

        if (evicted != null) {
            removeSubscriber(evicted);
            evicted.close("this address or API key has more than its share of max_streams");
        }
        return subscription.starter().apply(subscriber);
    }

    public void removeSubscriber(RingSubscriber subscriber) {
        Subscription subscription = subscriptions.remove(subscriber);
        if (subscription != null) {
            quota.removeItem(subscriber);
            subscription.stopper().accept(subscriber);
        }
    }

    private void checkSources() {
        group.scheduleTask(FeedMonitor.CHECK_PERIOD_MS, this::checkSources);
        listStreams.values().removeIf(Broadcast::checkEnd);
        fillStreams.checkStreams();
        List.copyOf(streamsByMarket.values()).forEach(MarketStream::checkSources);
    }

    /** Each event comes from a new read, so the streams pause while the exchange cannot answer. */
    @SuppressWarnings("FutureReturnValueIgnored") // The next period repeats a failed read.
    private void publishStates() {
        group.scheduleTask(TIMER_PERIOD_MS, this::publishStates);
        if (!listStreams.isEmpty()
                || streamsByMarket.values().stream().anyMatch(stream -> stream.isSourceUsed(Topic.Source.TIMER))) {
            catalog.readMarkets().thenAccept(this::publishMarkets);
        }
    }

    private void publishMarkets(List<Market> markets) {
        markets.forEach(market -> getStream(market.getId()).publishState(market, statistics.apply(market.getId())));
        Map.copyOf(listStreams).forEach((topic, stream) -> {
            stream.recordProgress();
            stream.publishEvent(Json.writeArray(markets.stream()
                    .flatMap(market ->
                            StateEvents.createEvent(topic, market, statistics.apply(market.getId()), clock.time())
                                    .stream())));
        });
    }
}
