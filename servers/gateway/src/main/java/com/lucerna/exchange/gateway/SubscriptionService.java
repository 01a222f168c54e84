package com.lucerna.exchange.gateway;

import com.lucerna.exchange.gateway.feed.DepthTier;
import com.lucerna.exchange.gateway.feed.Feeds;
import com.lucerna.exchange.gateway.feed.Subscription;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.ScopesDecoder;
import com.lucerna.exchange.protocol.sbe.StreamKind;
import com.lucerna.exchange.protocol.sbe.SubscribeDecoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import com.lucerna.exchange.protocol.sbe.UnsubscribeDecoder;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.NanoClock;

/** Authorizes the subscriptions of clients, and keeps those of each connection. */
final class SubscriptionService {
    /** Both feeds of every market, the account feed and the fills. */
    private static final int MAX_SUBSCRIPTIONS_PER_CONNECTION = 2 * Limits.MAX_MARKET_ID + 2;

    private static final int MAX_DEPTH_INTERVAL_MS = 60_000;
    private static final int TOKENS_PER_SUBSCRIBE = 8;

    private final Feeds feeds;
    private final Feeds publicFeeds;
    private final ClientTable clients;
    private final NanoClock clock;

    /** A subscription, its source, what it holds of a budget of its account, and the number of its {@code Subscribe}. */
    record Entry(
            FeedKind feed,
            int marketId,
            Subscription subscription,
            Feeds source,
            SubscriptionBudget budget,
            int cost,
            long subscribeNumber) {}

    SubscriptionService(Feeds feeds, Feeds publicFeeds, ClientTable clients, NanoClock clock) {
        this.clients = clients;
        this.publicFeeds = publicFeeds;
        this.feeds = feeds;
        this.clock = clock;
    }

    void onSubscribe(ClientConnection client, SubscribeDecoder request) {
        FeedKind feed = decodeFeed(request.feedRaw());
        int marketId = getMarketId(feed, request.marketId());
        cancelSubscription(client, feed, marketId);
        client.subscribeCount++;
        if (client.subscriptions == null) {
            client.subscriptions = new Int2ObjectHashMap<>();
        }
        client.chargeResumeBudget(TOKENS_PER_SUBSCRIBE, clock.nanoTime());
        int cost = feed == FeedKind.DEPTH ? computeLevelsPerSecond(request) : 1;
        SubscriptionBudget budget = feed == FeedKind.DEPTH
                ? client.getBudget().depthLevels()
                : client.getBudget().streams();
        if (client.subscriptions.size() >= MAX_SUBSCRIPTIONS_PER_CONNECTION
                || !isPermitted(client, feed, request)
                || !budget.tryAcquire(cost)) {
            client.sendSubscriptionReply(feed, marketId, SubscriptionStatus.REJECTED, 0);
            return;
        }
        long fromSequence = request.fromSequence();
        Subscription subscription = switch (feed) {
            case MARKET -> publicFeeds.subscribeToStream(client, StreamKind.MARKET, marketId, fromSequence);
            case ACCOUNT ->
                feeds.subscribeToStream(
                        clients.getPrivateFeedSink(client), StreamKind.ACCOUNT, client.accountId, fromSequence);
            case FILLS ->
                publicFeeds.subscribeToStream(clients.getPrivateFeedSink(client), StreamKind.FILLS, 0, fromSequence);
            default -> publicFeeds.subscribeToDepth(client, marketId, request.levelCount(), request.intervalMs());
        };
        client.subscriptions.put(
                getKey(feed, marketId),
                new Entry(
                        feed,
                        marketId,
                        subscription,
                        feed == FeedKind.ACCOUNT ? feeds : publicFeeds,
                        budget,
                        cost,
                        client.subscribeCount));
    }

    /** Returns the number of the {@code Subscribe} that a reply concerns. The one being handled has no entry yet. */
    static long getSubscribeNumber(ClientConnection client, FeedKind feed, int key) {
        Entry entry =
                client.subscriptions == null ? null : client.subscriptions.get(getKey(feed, getMarketId(feed, key)));
        return entry == null ? client.subscribeCount : entry.subscribeNumber();
    }

    private static int computeLevelsPerSecond(SubscribeDecoder request) {
        return Math.ceilDiv(
                request.levelCount() * 1_000, DepthTier.limitIntervalMs(request.levelCount(), request.intervalMs()));
    }

    private static boolean isPermitted(ClientConnection client, FeedKind feed, SubscribeDecoder request) {
        return request.fromSequence() >= 0
                && switch (feed) {
                    case MARKET -> request.marketId() > 0;
                    case ACCOUNT -> ScopesDecoder.read(client.scopes);
                    case FILLS ->
                        ScopesDecoder.admin(client.scopes) || client.state == ClientConnection.State.OBSERVING;
                    default ->
                        request.marketId() > 0
                                && request.levelCount() >= 1
                                && request.levelCount() <= DepthTier.MAX_LEVEL_COUNT
                                && request.intervalMs() >= 0
                                && request.intervalMs() <= MAX_DEPTH_INTERVAL_MS;
                };
    }

    static void onUnsubscribe(ClientConnection client, UnsubscribeDecoder request) {
        FeedKind feed = decodeFeed(request.feedRaw());
        cancelSubscription(client, feed, getMarketId(feed, request.marketId()));
    }

    static void cancelAll(ClientConnection client) {
        if (client.subscriptions != null) {
            client.subscriptions.values().forEach(SubscriptionService::cancelEntry);
            client.subscriptions = null;
        }
    }

    private static void cancelSubscription(ClientConnection client, FeedKind feed, int marketId) {
        Entry entry = client.subscriptions == null ? null : client.subscriptions.remove(getKey(feed, marketId));
        if (entry != null) {
            cancelEntry(entry);
        }
    }

    private static void cancelEntry(Entry entry) {
        entry.subscription().cancel();
        entry.budget().release(entry.cost());
    }

    private static FeedKind decodeFeed(short value) {
        ProtocolException.checkField("feed", value, FeedKind.MARKET.value(), FeedKind.DEPTH.value());
        return FeedKind.get(value);
    }

    private static int getMarketId(FeedKind feed, int requestedMarketId) {
        return feed == FeedKind.MARKET || feed == FeedKind.DEPTH ? requestedMarketId : 0;
    }

    private static int getKey(FeedKind feed, int marketId) {
        return feed.value() << Short.SIZE | marketId;
    }
}
