package com.lucerna.exchange.gateway.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.gateway.cluster.ClusterLinks;
import com.lucerna.exchange.gateway.cluster.OperatorLink;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.DepthQueryEncoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyDecoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The conflated feed. Each market and {@link DepthTier} is queried up to twice per interval, however many subscribe to
 * it. Each sink is served at its own phase of the interval, so the socket writes are spread evenly and one write carries
 * all of a sink's markets.
 */
final class DepthFeed {
    private static final long RETRY_DELAY_NS = MILLISECONDS.toNanos(20);
    private static final int KEY_BITS = 18;
    private static final long QUERY_TIMEOUT_NS = SECONDS.toNanos(1);
    private static final int QUERIES_PER_INTERVAL = 2;
    /** Snapshots wait this long for a burst of requests to end. */
    private static final long MAX_DELAY_NS = MILLISECONDS.toNanos(50);

    /** A subscriber with more queued than this skips snapshots until it has read them. */
    private static final long CONFLATION_THRESHOLD_BYTES = 64 << 10;

    private final class Subscriber extends Subscription {
        final Market market;
        final int levelCount;
        final long intervalNs;
        /** The number of queries that were sent before the subscription. */
        final long earlierQueryCount = queryCount;

        final long subscribeTimeNs;
        long sentSequence = -1;
        long dueNs;

        Subscriber(FeedSink sink, Market market, int levelCount, long intervalNs, long nowNs) {
            super(sink);
            subscribeTimeNs = nowNs;
            this.market = market;
            this.levelCount = levelCount;
            this.intervalNs = intervalNs;
        }

        long getQueryIntervalNs() {
            return Math.max(
                    intervalNs / QUERIES_PER_INTERVAL,
                    MILLISECONDS.toNanos(DepthTier.selectTier(levelCount).minIntervalMs));
        }

        void countDemand(int difference) {
            market.countsByQueryIntervalNs.merge(getQueryIntervalNs(), difference, DepthFeed::addCounts);
            market.countsByLevelCount.merge(levelCount, difference, DepthFeed::addCounts);
        }

        void scheduleAfter(long nowNs) {
            dueNs = nowNs + intervalNs - Math.floorMod(nowNs - Math.floorMod(sink.getPhase(), intervalNs), intervalNs);
            schedule.add(this);
        }

        @Override
        long findIdleCursor() {
            boolean isCurrent =
                    sentSequence >= 0 && sentSequence == market.snapshot.getSequence() && !market.isQueryRepeated;
            return isCurrent ? sentSequence + 1 : NOT_IDLE;
        }

        @Override
        void remove() {
            market.subscribers.remove(this);
            countDemand(-1);
            if (market.subscribers.getSize() == 0) {
                marketsByKey.remove(market.key);
            }
            if (--subscriberCount < schedule.size() / 2) {
                schedule.removeIf(subscriber -> subscriber.listIndex < 0);
            }
        }
    }

    private static final class Market {
        final int key;
        final int marketId;
        final SubscriptionList<Subscriber> subscribers = new SubscriptionList<>();
        final DepthSnapshot snapshot = new DepthSnapshot();
        final NavigableMap<Long, Integer> countsByQueryIntervalNs = new TreeMap<>();
        final NavigableMap<Integer, Integer> countsByLevelCount = new TreeMap<>();
        boolean hasNewDemand;
        boolean hasNewSubscribers;
        /** Whether a query has failed since the last snapshot. */
        boolean isQueryRepeated;
        /** The time of the latest query that {@link #snapshot} covers. */
        long snapshotTimeNs;

        long queryIntervalNs;
        int queryLevelCount;
        long queryId;
        long queryTimeNs;
        long nextQueryNs;

        Market(int key, int marketId, long nowNs) {
            queryTimeNs = nowNs - RETRY_DELAY_NS;
            this.key = key;
            this.marketId = marketId;
        }
    }

    private final FeedChannel channel;
    private final ClusterLinks cluster;
    private final RandomGenerator random;
    private final Int2ObjectHashMap<Market> marketsByKey = new Int2ObjectHashMap<>();

    /** Holds every subscriber, and at most as many cancelled ones. */
    private final PriorityQueue<Subscriber> schedule =
            new PriorityQueue<>((first, second) -> Long.signum(first.dueNs - second.dueNs));

    private int subscriberCount;
    private long queryCount;

    DepthFeed(FeedChannel channel, ClusterLinks cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.channel = channel;
        this.random = random;
    }

    /** Returns null for a sum of 0, which removes the map entry. */
    private static @Nullable Integer addCounts(int first, int second) {
        return first + second == 0 ? null : first + second;
    }

    /** The ids of this feed's queries are the lowest negative ones, with the key of the market and tier in their low bits. */
    static boolean ownsQuery(long queryId) {
        return queryId < Long.MIN_VALUE / 2;
    }

    Subscription subscribe(FeedSink sink, int marketId, int levelCount, int intervalMs, long nowNs) {
        Market market = marketsByKey.computeIfAbsent(
                DepthTier.computeKey(marketId, levelCount), (int key) -> new Market(key, marketId, nowNs));
        var subscriber = new Subscriber(
                sink,
                market,
                levelCount,
                MILLISECONDS.toNanos(DepthTier.limitIntervalMs(levelCount, intervalMs)),
                nowNs);
        market.subscribers.add(subscriber);
        subscriber.countDemand(1);
        subscriberCount++;
        subscriber.scheduleAfter(nowNs);
        sink.sendSubscriptionReply(FeedKind.DEPTH, marketId, SubscriptionStatus.ACTIVE, 0);
        if (!sendSnapshot(subscriber) || subscriber.getQueryIntervalNs() < market.queryIntervalNs) {
            market.hasNewDemand = true;
            market.hasNewSubscribers = true;
        }
        return subscriber;
    }

    void sendDueQueries(long nowNs) {
        for (Market market : marketsByKey.values()) {
            if ((market.hasNewDemand && market.queryId == 0 && nowNs - market.queryTimeNs >= RETRY_DELAY_NS)
                    || nowNs - market.nextQueryNs >= 0) {
                sendQuery(market, nowNs);
            }
        }
    }

    void onChannelOpen(long nowNs) {
        for (Market market : marketsByKey.values()) {
            if (market.queryId != 0) {
                market.nextQueryNs = nowNs;
            }
        }
    }

    private void sendQuery(Market market, long nowNs) {
        market.hasNewDemand = false;
        market.isQueryRepeated = market.snapshotTimeNs != market.queryTimeNs;
        market.queryIntervalNs = market.countsByQueryIntervalNs.firstKey();
        market.queryLevelCount = market.countsByLevelCount.lastKey();
        market.queryTimeNs = nowNs;
        market.nextQueryNs = nowNs + QUERY_TIMEOUT_NS;
        market.queryId = createQueryId(market);
        channel.sendQuery(
                market.queryId,
                Limits.CONFLATED_DEPTH_ACCOUNT_ID,
                encodeQuery(market.marketId, market.queryLevelCount));
    }

    private long createQueryId(Market market) {
        return Long.MIN_VALUE | ++queryCount << KEY_BITS | market.key;
    }

    static byte[] encodeQuery(int marketId, int levelCount) {
        byte[] query = new byte[Messages.HEADER_BYTES + DepthQueryEncoder.BLOCK_LENGTH];
        MessageWriter.beginMessage(new DepthQueryEncoder(), new UnsafeBuffer(query), 0)
                .marketId(marketId)
                .levelCount(levelCount);
        return query;
    }

    /** Ends the pending query with {@code queryId} and returns its market, or returns null if it is not pending. */
    private @Nullable Market completeQuery(long queryId) {
        Market market = marketsByKey.get((int) (queryId & ((1 << KEY_BITS) - 1)));
        if (market == null || market.queryId != queryId) {
            return null;
        }
        market.queryId = 0;
        return market;
    }

    void onReply(long queryId, DirectBuffer buffer, int offset, int length) {
        Market market = completeQuery(queryId);
        if (market == null) {
            return;
        }
        if (length == 0) {
            market.nextQueryNs = market.queryTimeNs + RETRY_DELAY_NS;
        } else if (Messages.getTemplateId(buffer, offset) != DepthReplyDecoder.TEMPLATE_ID) {
            sendLeaderQuery(market);
        } else {
            boolean isDeeper = market.queryLevelCount > market.snapshot.getRequestedLevelCount();
            // A random first interval spreads the queries of markets that were subscribed together.
            market.nextQueryNs =
                    market.queryTimeNs + (isDeeper ? random.nextLong(market.queryIntervalNs) : market.queryIntervalNs);
            market.snapshot.update(buffer, offset, length, market.queryLevelCount);
            market.snapshotTimeNs = market.queryTimeNs;
            market.isQueryRepeated = false;
            if (market.hasNewSubscribers) {
                sendFirstSnapshots(market);
            }
        }
    }

    private void sendFirstSnapshots(Market market) {
        market.hasNewSubscribers = false;
        for (int index = 0; index < market.subscribers.getSize(); index++) {
            Subscriber subscriber = market.subscribers.get(index);
            if (subscriber.sentSequence < 0 && !sendSnapshot(subscriber)) {
                market.hasNewSubscribers = true;
            }
        }
    }

    /** The source may lag behind the market's listing, so only a linearizable query shows that the market is unknown. */
    private void sendLeaderQuery(Market market) {
        OperatorLink leader = cluster.findLeader();
        if (leader != null) {
            market.queryId = createQueryId(market);
            leader.sendQuery(
                    market.queryId,
                    Limits.CONFLATED_DEPTH_ACCOUNT_ID,
                    encodeQuery(market.marketId, /* levelCount= */ 1));
            leader.flush();
        }
    }

    void onLeaderReply(long queryId, DirectBuffer buffer, int offset, int length) {
        Market market = completeQuery(queryId);
        if (market == null) {
            return;
        }
        market.nextQueryNs = market.queryTimeNs + RETRY_DELAY_NS;
        if (length > 0 && Messages.getTemplateId(buffer, offset) != DepthReplyDecoder.TEMPLATE_ID) {
            rejectSubscribers(market, (queryId - Long.MIN_VALUE) >> KEY_BITS);
        }
    }

    /** Keeps the subscriptions made after the query with {@code queryNumber}, because a listing may precede them. */
    private static void rejectSubscribers(Market market, long queryNumber) {
        for (int index = market.subscribers.getSize() - 1; index >= 0; index--) {
            Subscriber subscriber = market.subscribers.get(index);
            if (subscriber.earlierQueryCount < queryNumber) {
                subscriber.sink.sendSubscriptionReply(FeedKind.DEPTH, market.marketId, SubscriptionStatus.REJECTED, 0);
                subscriber.cancel();
            }
        }
    }

    /** Serves the subscriptions that share the earliest due time, which normally are those of one sink. */
    int sendDueSnapshots(long nowNs, boolean isIdle) {
        if (schedule.isEmpty() || nowNs - schedule.element().dueNs < (isIdle ? 0 : MAX_DELAY_NS)) {
            return 0;
        }
        long dueNs = schedule.element().dueNs;
        int servedCount = 0;
        for (; !schedule.isEmpty() && schedule.element().dueNs == dueNs; servedCount++) {
            Subscriber subscriber = schedule.remove();
            if (subscriber.listIndex >= 0) {
                sendSnapshot(subscriber);
                subscriber.scheduleAfter(nowNs);
            }
        }
        return servedCount;
    }

    /** The snapshots of a sink's other markets are due at the same time, and do not show that it reads slowly. */
    private static boolean isBehind(FeedSink sink) {
        if (sink.getQueuedBytes() > CONFLATION_THRESHOLD_BYTES) {
            sink.flushEvents();
        }
        return sink.getQueuedBytes() > CONFLATION_THRESHOLD_BYTES;
    }

    private boolean sendSnapshot(Subscriber subscriber) {
        DepthSnapshot snapshot = subscriber.market.snapshot;
        if (snapshot.getSequence() <= subscriber.sentSequence
                || snapshot.getRequestedLevelCount() < subscriber.levelCount
                || subscriber.subscribeTimeNs - subscriber.market.snapshotTimeNs > subscriber.getQueryIntervalNs()
                || isBehind(subscriber.sink)) {
            return false;
        }
        subscriber.sentSequence = snapshot.getSequence();
        subscriber.hasNewOutput = true;
        subscriber.sink.sendEvents(snapshot.getBlock(subscriber.levelCount), 0);
        return true;
    }
}
