package com.lucerna.exchange.gateway.feed;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.DepthQueryEncoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyDecoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The conflated feed. Each market is queried once per round, however many subscribe to it, and the snapshot is fanned
 * out at a bounded pace, so that thousands of socket writes never stand between a result and its client.
 */
final class DepthFeed {
    private static final long MIN_INTERVAL_NS = MILLISECONDS.toNanos(20);
    private static final long QUERY_TIMEOUT_NS = SECONDS.toNanos(1);
    private static final long MAX_SEND_SPACING_NS = MICROSECONDS.toNanos(50);
    private static final int MAX_SENDS_PER_DUTY_CYCLE = 32;

    /** The fan-out may run this many times faster than the subscriptions need on average. */
    private static final int PACE_FACTOR = 3;

    /** A subscriber with more queued than this skips snapshots until it has read them. */
    private static final long CONFLATION_THRESHOLD_BYTES = 64 << 10;

    private final class Subscriber extends Subscription {
        final Market market;
        final int levelCount;
        final long intervalNs;
        long sentSequence = -1;
        long sentRoundNs;

        Subscriber(FeedSink sink, Market market, int levelCount, long intervalNs) {
            super(sink);
            this.market = market;
            this.levelCount = levelCount;
            this.intervalNs = intervalNs;
        }

        double getSendsPerNs() {
            return 1.0 / (double) intervalNs;
        }

        @Override
        void remove() {
            sendsPerNs -= getSendsPerNs();
            market.subscribers.remove(this);
            if (market.subscribers.getSize() == 0) {
                marketsById.remove(market.marketId);
            }
        }
    }

    private static final class Market {
        final int marketId;
        final SubscriptionList<Subscriber> subscribers = new SubscriptionList<>();
        final DepthSnapshot snapshot = new DepthSnapshot();
        long intervalNs;
        long roundNs;
        long nextRoundNs;
        long queryId;
        int queryLevelCount;
        boolean isQueued;

        /** The fan-out runs downward, so a removal never moves an unserved subscriber behind it. */
        int remainingCount;

        Market(int marketId) {
            this.marketId = marketId;
        }
    }

    private final FeedChannel channel;
    private final RandomGenerator random;
    private final Int2ObjectHashMap<Market> marketsById = new Int2ObjectHashMap<>();
    private final ArrayDeque<Market> fanOutQueue = new ArrayDeque<>();
    private final MutableDirectBuffer scratchBuffer = new ExpandableArrayBuffer();
    private final DepthQueryEncoder queryEncoder = new DepthQueryEncoder();
    private final byte[] query = new byte[Messages.HEADER_BYTES + DepthQueryEncoder.BLOCK_LENGTH];
    private final UnsafeBuffer queryBuffer = new UnsafeBuffer(query);
    private double sendsPerNs;
    private long nextSendNs;
    private long queryCount;

    DepthFeed(FeedChannel channel, RandomGenerator random, long nowNs) {
        this.channel = channel;
        this.random = random;
        nextSendNs = nowNs;
    }

    /** The ids of this feed's queries are negative, with the market id in their low 16 bits. */
    static boolean ownsQuery(long queryId) {
        return queryId < 0;
    }

    Subscription subscribe(FeedSink sink, int marketId, int levelCount, int intervalMs, long nowNs) {
        Market market = marketsById.computeIfAbsent(marketId, (int id) -> new Market(id));
        var subscriber =
                new Subscriber(sink, market, levelCount, Math.max(MILLISECONDS.toNanos(intervalMs), MIN_INTERVAL_NS));
        market.subscribers.add(subscriber);
        sendsPerNs += subscriber.getSendsPerNs();
        sink.sendSubscriptionReply(FeedKind.DEPTH, marketId, SubscriptionStatus.ACTIVE, 0);
        if (!sendSnapshot(subscriber) || subscriber.intervalNs < market.intervalNs) {
            market.nextRoundNs = market.queryId == 0 ? nowNs : market.nextRoundNs;
        }
        return subscriber;
    }

    void pollTimers(long nowNs) {
        for (Market market : marketsById.values()) {
            if (nowNs - market.nextRoundNs >= 0 && !market.isQueued) {
                startRound(market, nowNs);
            }
        }
    }

    void onChannelOpen(long nowNs) {
        for (Market market : marketsById.values()) {
            if (market.queryId != 0) {
                market.nextRoundNs = nowNs;
            }
        }
    }

    private void startRound(Market market, long nowNs) {
        market.intervalNs = Long.MAX_VALUE;
        market.queryLevelCount = 0;
        for (int index = 0; index < market.subscribers.getSize(); index++) {
            Subscriber subscriber = market.subscribers.get(index);
            market.intervalNs = Math.min(market.intervalNs, subscriber.intervalNs);
            market.queryLevelCount = Math.max(market.queryLevelCount, subscriber.levelCount);
        }
        market.roundNs = nowNs;
        market.nextRoundNs = nowNs + QUERY_TIMEOUT_NS;
        market.queryId = Long.MIN_VALUE | ++queryCount << Short.SIZE | market.marketId;
        MessageWriter.beginMessage(queryEncoder, queryBuffer, 0)
                .marketId(market.marketId)
                .levelCount(market.queryLevelCount);
        channel.sendQuery(market.queryId, query);
    }

    void onReply(long queryId, DirectBuffer buffer, int offset, int length) {
        Market market = marketsById.get((int) (queryId & 0xFFFF));
        if (market == null || market.queryId != queryId) {
            return;
        }
        market.queryId = 0;
        if (length == 0) {
            market.nextRoundNs = market.roundNs + MIN_INTERVAL_NS;
        } else if (Messages.getTemplateId(buffer, offset) != DepthReplyDecoder.TEMPLATE_ID) {
            rejectSubscribers(market);
        } else {
            // A random first interval spreads the rounds of markets that were subscribed together.
            boolean isFirstRound = market.snapshot.getSequence() < 0;
            market.nextRoundNs =
                    market.roundNs + (isFirstRound ? random.nextLong(market.intervalNs) : market.intervalNs);
            market.snapshot.update(buffer, offset, length, market.queryLevelCount);
            market.remainingCount = market.subscribers.getSize();
            market.isQueued = true;
            fanOutQueue.add(market);
        }
    }

    private static void rejectSubscribers(Market market) {
        while (market.subscribers.getSize() > 0) {
            Subscriber subscriber = market.subscribers.get(0);
            subscriber.sink.sendSubscriptionReply(FeedKind.DEPTH, market.marketId, SubscriptionStatus.REJECTED, 0);
            subscriber.cancel();
        }
    }

    /** Sends the snapshots that the pace allows, and returns their count. */
    int fanOut(long nowNs) {
        if (fanOutQueue.isEmpty()) {
            nextSendNs = nowNs;
            return 0;
        }
        long spacingNs = Math.min(MAX_SEND_SPACING_NS, (long) (1 / (PACE_FACTOR * Math.abs(sendsPerNs))));
        long earliestSendNs = nowNs - spacingNs * MAX_SENDS_PER_DUTY_CYCLE;
        nextSendNs = nextSendNs - earliestSendNs < 0 ? earliestSendNs : nextSendNs;
        int sendCount = 0;
        while (nowNs - nextSendNs >= 0 && sendCount < MAX_SENDS_PER_DUTY_CYCLE && !fanOutQueue.isEmpty()) {
            Market market = fanOutQueue.getFirst();
            market.remainingCount = Math.min(market.remainingCount, market.subscribers.getSize());
            if (market.remainingCount == 0) {
                market.isQueued = false;
                fanOutQueue.removeFirst();
            } else if (sendSnapshot(market.subscribers.get(--market.remainingCount))) {
                nextSendNs += spacingNs;
                sendCount++;
            }
        }
        return sendCount;
    }

    private boolean sendSnapshot(Subscriber subscriber) {
        Market market = subscriber.market;
        boolean isDue = subscriber.sentSequence < 0
                || market.roundNs - subscriber.sentRoundNs >= subscriber.intervalNs - market.intervalNs / 2;
        if (!isDue
                || market.snapshot.getSequence() <= subscriber.sentSequence
                || market.snapshot.getRequestedLevelCount() < subscriber.levelCount
                || subscriber.sink.getQueuedBytes() > CONFLATION_THRESHOLD_BYTES) {
            return false;
        }
        subscriber.sentSequence = market.snapshot.getSequence();
        subscriber.sentRoundNs = market.roundNs;
        subscriber.sink.sendEvent(scratchBuffer, 0, market.snapshot.copyLevels(subscriber.levelCount, scratchBuffer));
        return true;
    }
}
