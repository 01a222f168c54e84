package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.transport.fairness.SourceQuota;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Subscriber;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.agrona.collections.Int2ObjectHashMap;

/** The public streams of all markets, and each source's share of them. */
public final class MarketStreams {
    private static final long TIMER_PERIOD_MS = 1_000;

    private record Subscription(MarketStream stream, Topic topic) {}

    private final Int2ObjectHashMap<MarketStream> streamsByMarket = new Int2ObjectHashMap<>();
    private final Map<Subscriber, Subscription> subscriptions = new HashMap<>();
    private final SessionGroup group;
    private final AsyncSession session;
    private final MarketCatalog catalog;
    private final IntFunction<TradeStatistics> statistics;
    private final SourceQuota<Subscriber> quota;

    MarketStreams(
            SessionGroup group,
            AsyncSession session,
            MarketCatalog catalog,
            IntFunction<TradeStatistics> statistics,
            int maxStreams) {
        this.group = group;
        this.session = session;
        this.catalog = catalog;
        this.statistics = statistics;
        quota = new SourceQuota<>(maxStreams);
        group.scheduleTask(TIMER_PERIOD_MS, this::publishStates);
    }

    MarketStream getStream(int marketId) {
        return streamsByMarket.computeIfAbsent(marketId, _ -> new MarketStream(session, catalog, marketId));
    }

    /** Starts the stream {@code streamName}, and charges it to {@code source}. */
    public CompletableFuture<Void> addSubscriber(String streamName, Object source, Subscriber subscriber) {
        Topic topic = Topic.parse(streamName);
        return catalog.resolveMarket(streamName.substring(0, streamName.indexOf('@')))
                .thenAccept(market -> {
                    if (subscriber.isActive()) {
                        addSubscription(source, subscriber, new Subscription(getStream(market.getId()), topic));
                    }
                });
    }

    private void addSubscription(Object source, Subscriber subscriber, Subscription subscription) {
        Subscriber evicted = quota.addItem(source, subscriber);
        if (subscriber.equals(evicted)) {
            throw new ApiException(
                    ApiException.TOO_MANY_REQUESTS, "This address or API key has its share of max_streams.");
        }
        subscriptions.put(subscriber, subscription);
        subscription.stream().addSubscriber(subscription.topic(), subscriber);
        if (evicted != null) {
            removeSubscriber(evicted);
            evicted.close("this address or API key has more than its share of max_streams");
        }
    }

    public void removeSubscriber(Subscriber subscriber) {
        Subscription subscription = subscriptions.remove(subscriber);
        if (subscription != null) {
            quota.removeItem(subscriber);
            subscription.stream().removeSubscriber(subscription.topic(), subscriber);
        }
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
