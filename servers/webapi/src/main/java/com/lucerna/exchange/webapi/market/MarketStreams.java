package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.transport.fairness.SourceQuota;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Subscriber;
import com.lucerna.exchange.webapi.session.FeedMonitor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.EpochClock;

/** The public streams of all markets, and each source's share of them. */
public final class MarketStreams {
    private static final long TIMER_PERIOD_MS = 1_000;

    private record Subscription(MarketStream stream, Topic topic) {}

    private final Int2ObjectHashMap<MarketStream> streamsByMarket = new Int2ObjectHashMap<>();
    private final Map<Subscriber, Subscription> subscriptions = new HashMap<>();
    private final SessionGroup group;
    private final AsyncSession session;
    private final MarketCatalog catalog;
    private final IntFunction<Optional<TradeStatistics>> statistics;
    private final EpochClock clock;
    private final SourceQuota<Subscriber> quota;

    MarketStreams(
            SessionGroup group,
            AsyncSession session,
            MarketCatalog catalog,
            IntFunction<Optional<TradeStatistics>> statistics,
            int maxStreams,
            EpochClock clock) {
        this.clock = clock;
        this.group = group;
        this.session = session;
        this.catalog = catalog;
        this.statistics = statistics;
        quota = new SourceQuota<>(maxStreams);
        group.scheduleTask(FeedMonitor.CHECK_PERIOD_MS, this::checkSources);
        group.scheduleTask(TIMER_PERIOD_MS, this::publishStates);
    }

    MarketStream getStream(int marketId) {
        return streamsByMarket.computeIfAbsent(marketId, _ -> new MarketStream(session, catalog, marketId, clock));
    }

    /** Starts the stream {@code streamName}, charges it to {@code source}, and completes once it runs. */
    public CompletableFuture<Void> addSubscriber(String streamName, Object source, Subscriber subscriber) {
        Topic topic = Topic.parse(streamName);
        return catalog.resolveMarket(streamName.substring(0, streamName.indexOf('@')))
                .thenCompose(market -> subscriber.isActive()
                        ? addSubscription(source, subscriber, new Subscription(getStream(market.getId()), topic))
                        : CompletableFuture.allOf())
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        removeSubscriber(subscriber);
                    }
                });
    }

    private CompletableFuture<Void> addSubscription(Object source, Subscriber subscriber, Subscription subscription) {
        Subscriber evicted = quota.addItem(source, subscriber);
        if (subscriber.equals(evicted)) {
            throw new ApiException(
                    ApiException.TOO_MANY_REQUESTS, "This address or API key has its share of max_streams.");
        }
        subscriptions.put(subscriber, subscription);

        if (evicted != null) {
            removeSubscriber(evicted);
            evicted.close("this address or API key has more than its share of max_streams");
        }
        return subscription.stream().addSubscriber(subscription.topic(), subscriber);
    }

    public void removeSubscriber(Subscriber subscriber) {
        Subscription subscription = subscriptions.remove(subscriber);
        if (subscription != null) {
            quota.removeItem(subscriber);
            subscription.stream().removeSubscriber(subscription.topic(), subscriber);
        }
    }

    private void checkSources() {
        group.scheduleTask(FeedMonitor.CHECK_PERIOD_MS, this::checkSources);
        List.copyOf(streamsByMarket.values())
                .forEach(stream -> stream.getFeeds().checkSources(stream::isSourceUsed));
    }

    /** Each event comes from a new read, so the streams pause while the exchange cannot answer. */
    @SuppressWarnings("FutureReturnValueIgnored") // The next period repeats a failed read.
    private void publishStates() {
        group.scheduleTask(TIMER_PERIOD_MS, this::publishStates);
        if (streamsByMarket.values().stream().anyMatch(stream -> stream.isSourceUsed(Topic.Source.TIMER))) {
            catalog.readMarkets()
                    .thenAccept(markets -> markets.forEach(market ->
                            getStream(market.getId()).publishState(market, statistics.apply(market.getId()))));
        }
    }
}
