package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.Depth;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.client.StreamEvents;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.transport.SourceQuota;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Subscriber;
import com.lucerna.exchange.webapi.history.FillHistory;
import com.lucerna.exchange.webapi.market.MarketStream.Topic;
import com.lucerna.exchange.webapi.session.CallTimeouts;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** An observer's session, and what the gateway keeps from it: markets, public streams, tickers and the fill history. */
public final class PublicData implements SessionListener {
    private static final Map<String, Topic> TOPICS = Map.of(
            "depth",
            Topic.DEPTH,
            "bookTicker",
            Topic.BOOK_TICKER,
            "trade",
            Topic.TRADE,
            "aggTrade",
            Topic.AGGREGATE_TRADE,
            "markPrice",
            Topic.MARK_PRICE);

    private final Int2ObjectHashMap<MarketStream> streams = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<TradeStatistics> statistics = new Int2ObjectHashMap<>();
    private final FillEventDecoder fill = new FillEventDecoder();
    private final AsyncSession session;
    private final MarketCatalog catalog;
    private final FillHistory fills;
    private final CallTimeouts timeouts;
    private final SourceQuota<Subscription> quota;
    private final Map<Subscriber, Set<Subscription>> subscriptionsBySubscriber = new HashMap<>();

    private record Subscription(MarketStream stream, Topic topic, Subscriber subscriber) {}

    public PublicData(SessionGroup group, SessionOptions options, FillHistory fills, int maxStreams) {
        this.fills = fills;
        this.timeouts = new CallTimeouts(group);
        this.quota = new SourceQuota<>(maxStreams);
        this.session = new AsyncSession(group, options, this);
        this.catalog = new MarketCatalog(session);
        session.getSession().subscribe(FeedKind.FILLS, 0, fills.getCompletePosition() + 1);
    }

    public AsyncSession getSession() {
        return session;
    }

    public MarketCatalog getCatalog() {
        return catalog;
    }

    /** Returns the history once it has every fill up to the input {@code position}. */
    public CompletableFuture<FillHistory> waitForFills(long position) {
        CompletableFuture<Boolean> arrival = fills.waitForPosition(position);
        return timeouts.limitWait(arrival)
                .whenComplete((_, _) -> arrival.cancel(false))
                .thenApply(_ -> fills);
    }

    MarketStream getStream(int marketId) {
        return streams.computeIfAbsent(marketId, _ -> new MarketStream(session, catalog, marketId));
    }

    TradeStatistics getStatistics(int marketId) {
        return statistics.computeIfAbsent(marketId, _ -> new TradeStatistics());
    }

    /** Starts or ends a stream named like {@code btcusdt@depth@100ms}. The interval suffix is ignored. */
    public CompletableFuture<Void> setSubscribed(
            String streamName, Object source, Subscriber subscriber, boolean isSubscribed) {
        String[] parts = streamName.split("@", -1);
        Topic topic = parts.length < 2 ? null : TOPICS.get(parts[1]);
        if (topic == null) {
            throw new ApiException(ApiException.BAD_PARAMETER, "The stream " + streamName + " is not supported.");
        }
        return catalog.resolveMarket(parts[0]).thenAccept(market -> {
            var subscription = new Subscription(getStream(market.getId()), topic, subscriber);
            if (isSubscribed) {
                addSubscription(source, subscription);
            } else {
                removeSubscription(subscription);
            }
        });
    }

    private void addSubscription(Object source, Subscription subscription) {
        if (!subscriptionsBySubscriber
                .computeIfAbsent(subscription.subscriber(), _ -> new HashSet<>())
                .add(subscription)) {
            return;
        }
        Subscription evicted = quota.addItem(source, subscription);
        if (subscription.equals(evicted)) {
            removeSubscription(subscription);
            throw new ApiException(
                    ApiException.TOO_MANY_REQUESTS, "This address or API key has its share of max_streams.");
        }
        subscription.stream().addSubscriber(subscription.topic(), subscription.subscriber());
        if (evicted != null) {
            removeSubscriber(evicted.subscriber());
            evicted.subscriber().close("this address or API key has more than its share of max_streams");
        }
    }

    private void removeSubscription(Subscription subscription) {
        Set<Subscription> subscriptions = subscriptionsBySubscriber.get(subscription.subscriber());
        if (subscriptions != null && subscriptions.remove(subscription)) {
            quota.removeItem(subscription);
            subscription.stream().removeSubscriber(subscription.topic(), subscription.subscriber());
        }
    }

    public void removeSubscriber(Subscriber subscriber) {
        List.copyOf(subscriptionsBySubscriber.getOrDefault(subscriber, Set.of()))
                .forEach(this::removeSubscription);
        subscriptionsBySubscriber.remove(subscriber);
    }

    @Override
    public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
        switch (feed) {
            case FILLS -> {
                Messages.wrapDecoder(fill, buffer, offset);
                if (fills.addFill(buffer, offset) && fill.side() == Side.BUY && fill.kind() != FillKind.DELEVERAGE) {
                    getStatistics(fill.marketId()).addTrade(fill.timeMs(), fill.priceTicks(), fill.lots());
                }
            }
            case DEPTH -> {
                Depth depth = Depth.decode(buffer, offset);
                getStream(depth.marketId()).advanceDepth(depth);
            }
            default ->
                getStream(StreamEvents.getMarketId(buffer, offset)).handleMarketEvent(templateId, buffer, offset);
        }
    }

    @Override
    public void onFillsProgress(long position) {
        fills.advanceTo(position);
    }

    @Override
    public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
        if (feed == FeedKind.FILLS) {
            fills.clear();
        } else if (feed == FeedKind.MARKET) {
            getStream(marketId).handleGap();
        }
    }
}
