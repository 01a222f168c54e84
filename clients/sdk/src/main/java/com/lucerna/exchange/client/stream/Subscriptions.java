package com.lucerna.exchange.client.stream;

import static com.lucerna.exchange.client.stream.ListenerCalls.callListener;

import com.lucerna.exchange.client.connection.FrameCodecs;
import com.lucerna.exchange.config.ConfigChecks;
import com.lucerna.exchange.protocol.sbe.DepthReplyDecoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.StreamHeartbeatDecoder;
import com.lucerna.exchange.protocol.sbe.SubscribeEncoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionReplyDecoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import com.lucerna.exchange.protocol.sbe.UnsubscribeEncoder;
import com.lucerna.exchange.transport.Link;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The subscriptions of a session: follows each stream's sequence number, and resumes from it after a reconnect. */
public final class Subscriptions {
    private static final class StreamState {
        final FeedKind feed;
        final int marketId;
        final int levelCount;
        final int intervalMs;
        final CompletableFuture<Boolean> start;
        /** 0 until an event or the gateway names it. */
        long nextSequence;

        long lastSequence = -1;
        /** Distinguishes the depth snapshots at {@code lastSequence} that have different level counts. */
        int lastDepthLength;

        boolean hasStarted;

        /** The number of its {@code Subscribe} frame among those of the present link, from 1. */
        long subscribeNumber;
        /** Events before the reply belong to a subscription that this one replaced. */
        boolean isAwaitingReply = true;

        /** The gateway has been sent an {@code Unsubscribe}. The events that it sent before are still delivered. */
        boolean isPaused;

        StreamState(
                FeedKind feed,
                int marketId,
                long nextSequence,
                int levelCount,
                int intervalMs,
                CompletableFuture<Boolean> start) {
            this.start = start;
            this.feed = feed;
            this.marketId = marketId;
            this.nextSequence = nextSequence;
            this.levelCount = levelCount;
            this.intervalMs = intervalMs;
        }
    }

    private static final int MAX_ENCODED_MARKET_ID = 0xFFFF;
    private static final int FIRST_ACCOUNT_TEMPLATE_ID = OrderEventDecoder.TEMPLATE_ID;

    private final Int2ObjectHashMap<StreamState> subscriptions = new Int2ObjectHashMap<>();
    private final FrameCodecs codecs;
    private final StreamListener listener;
    /** The market stream whose event the listener is handling, unless the listener has changed a subscription. */
    private @Nullable StreamState currentMarket;

    private int currentEndOffset;
    private long subscribeCount;

    public Subscriptions(FrameCodecs codecs, StreamListener listener) {
        this.codecs = codecs;
        this.listener = listener;
    }

    public void addSubscription(
            FeedKind feed,
            int requestedMarketId,
            long fromSequence,
            int levelCount,
            int intervalMs,
            @Nullable Link link) {
        int marketId = normalizeMarketId(feed, requestedMarketId);
        ConfigChecks.checkRange("marketId", marketId, 0, MAX_ENCODED_MARKET_ID);
        if (isPrivateFeed(feed) && hasSubscription(feed == FeedKind.ACCOUNT ? FeedKind.FILLS : FeedKind.ACCOUNT, 0)) {
            // A FillEvent does not name its feed.
            throw new IllegalStateException(
                    "feed=" + feed + " needs another session: one session takes either ACCOUNT or FILLS");
        }
        StreamState previous = subscriptions.get(computeKey(feed, marketId));
        if (previous != null && fromSequence == 0 && feed != FeedKind.DEPTH) {
            // A replacement would lose the events between the end of the previous stream and its own start.
            if (!previous.isAwaitingReply) {
                listener.onSubscription(feed, marketId, true);
            }
            return;
        }
        CompletableFuture<Boolean> start =
                previous == null || previous.start.isDone() ? new CompletableFuture<>() : previous.start;
        var subscription = new StreamState(feed, marketId, fromSequence, levelCount, intervalMs, start);
        subscriptions.put(computeKey(feed, marketId), subscription);
        if (link != null) {
            sendSubscribe(link, subscription);
        }
    }

    public void removeSubscription(FeedKind feed, int marketId, @Nullable Link link) {
        currentMarket = null;
        StreamState removed = subscriptions.remove(computeKey(feed, marketId));
        if (removed == null) {
            return;
        }
        if (link != null) {
            sendUnsubscribe(link, feed, marketId);
        }
        removed.start.complete(false);
    }

    private void sendUnsubscribe(Link link, FeedKind feed, int marketId) {
        codecs.sendMessage(
                link, codecs.writer.begin(new UnsubscribeEncoder()).feed(feed).marketId(marketId));
    }

    /** Stops the {@code ACCOUNT} events until {@link #tryResumeAccountFeed}. Returns whether it wrote to {@code link}. */
    public boolean tryPauseAccountFeed(Link link) {
        StreamState account = subscriptions.get(computeKey(FeedKind.ACCOUNT, 0));
        // With nextSequence=0, the reply that names the sequence number to resume from is still to come.
        if (account == null || account.isPaused || account.nextSequence == 0) {
            return false;
        }
        account.isPaused = true;
        sendUnsubscribe(link, FeedKind.ACCOUNT, 0);
        return true;
    }

    /** Subscribes after the last delivered event, if the feed is paused. Returns whether it wrote to {@code link}. */
    public boolean tryResumeAccountFeed(Link link) {
        StreamState account = subscriptions.get(computeKey(FeedKind.ACCOUNT, 0));
        if (account == null || !account.isPaused) {
            return false;
        }
        sendSubscribe(link, account);
        return true;
    }

    public boolean isEmpty() {
        return subscriptions.isEmpty();
    }

    public boolean hasSubscription(FeedKind feed, int marketId) {
        return subscriptions.containsKey(computeKey(feed, marketId));
    }

    public OptionalLong findNextSequence(FeedKind feed, int marketId) {
        StreamState subscription = subscriptions.get(computeKey(feed, marketId));
        return subscription == null ? OptionalLong.empty() : OptionalLong.of(subscription.nextSequence);
    }

    /** Returns the sequence number of the subscription's last delivered event, or -1 without one. */
    public long getLastSequence(FeedKind feed, int marketId) {
        StreamState subscription = subscriptions.get(computeKey(feed, marketId));
        return subscription == null ? -1 : subscription.lastSequence;
    }

    /** Returns a future of whether the gateway has started the subscription. */
    public CompletableFuture<Boolean> getStart(FeedKind feed, int marketId) {
        StreamState subscription = subscriptions.get(computeKey(feed, marketId));
        return subscription == null ? CompletableFuture.completedFuture(false) : subscription.start.copy();
    }

    /** Reports that the subscriptions that have not started never will. */
    public void abortStarts() {
        new ArrayList<>(subscriptions.values()).forEach(subscription -> subscription.start.complete(false));
    }

    private void reportRejection(StreamState subscription) {
        subscription.start.complete(false);
        listener.onSubscription(subscription.feed, subscription.marketId, false);
    }

    /** Ends every subscription, and reports it as rejected. */
    public void rejectAll() {
        List<StreamState> rejected = new ArrayList<>(subscriptions.values());
        subscriptions.clear();
        rejected.forEach(this::reportRejection);
    }

    public void resendAll(Link link) {
        subscribeCount = 0;
        for (StreamState subscription : subscriptions.values()) {
            sendSubscribe(link, subscription);
        }
    }

    private void sendSubscribe(Link link, StreamState subscription) {
        currentMarket = null;
        subscription.isAwaitingReply = true;
        subscription.isPaused = false;
        subscription.subscribeNumber = ++subscribeCount;
        codecs.sendMessage(
                link,
                codecs.writer
                        .begin(new SubscribeEncoder())
                        .feed(subscription.feed)
                        .marketId(subscription.marketId)
                        .fromSequence(subscription.nextSequence)
                        .levelCount(subscription.levelCount)
                        .intervalMs(subscription.intervalMs));
    }

    /** Another number belongs to a subscription that the present one replaced. 0 matches any. */
    private @Nullable StreamState findStream(FeedKind feed, int marketId, long subscribeNumber) {
        StreamState stream = subscriptions.get(computeKey(feed, marketId));
        return stream != null && (subscribeNumber == 0 || subscribeNumber == stream.subscribeNumber) ? stream : null;
    }

    public void handleReply(SubscriptionReplyDecoder reply) {
        FeedKind feed = reply.feed();
        int marketId = reply.marketId();
        StreamState subscription = findStream(feed, marketId, reply.subscribeNumber());
        if (subscription == null) {
            return;
        }
        if (reply.status() == SubscriptionStatus.REJECTED) {
            subscriptions.remove(computeKey(feed, marketId));
            reportRejection(subscription);
            return;
        }
        // A stream that had no sequence number yet cannot be resumed, so events may have been missed.
        boolean isBlindResume = subscription.isAwaitingReply
                && subscription.hasStarted
                && subscription.nextSequence == 0
                && feed != FeedKind.DEPTH;
        boolean hasGap = reply.status() == SubscriptionStatus.GAP || isBlindResume;
        if (feed == FeedKind.FILLS ? reply.nextSequence() != 0 : hasGap || subscription.nextSequence == 0) {
            subscription.nextSequence = reply.nextSequence();
        }
        subscription.hasStarted = true;
        if (subscription.isAwaitingReply) {
            subscription.isAwaitingReply = false;
            subscription.start.complete(true);
            callListener(() -> listener.onSubscription(feed, marketId, true));
        }
        if (hasGap) {
            listener.onStreamGap(feed, marketId, true);
        }
        if (feed == FeedKind.FILLS && reply.nextSequence() != 0) {
            listener.onFillsProgress(reply.nextSequence() - 1);
        }
    }

    /** A heartbeat reveals the loss of a stream's last events, which no later event might. */
    public void handleHeartbeat(StreamHeartbeatDecoder heartbeat) {
        FeedKind feed = heartbeat.feed();
        StreamState subscription = findStream(feed, heartbeat.marketId(), heartbeat.subscribeNumber());
        if (subscription == null) {
            return;
        }
        if (feed != FeedKind.DEPTH && heartbeat.nextSequence() != subscription.nextSequence) {
            subscription.nextSequence = heartbeat.nextSequence();
            listener.onStreamGap(feed, subscription.marketId, false);
        }
        listener.onStreamHeartbeat(feed, subscription.marketId);
    }

    /** See {@code ExchangeSession.takeFollowingEvents}. */
    public int takeFollowingEvents(Link link, DirectBuffer buffer) {
        StreamState market = currentMarket;
        currentMarket = null;
        if (market == null) {
            return 0;
        }
        int endOffset = currentEndOffset + link.getFollowingBytes();
        int frameOffset = currentEndOffset;
        long sequence = market.nextSequence;
        for (; endOffset - frameOffset >= Integer.BYTES; sequence++) {
            int length = buffer.getInt(frameOffset, ByteOrder.LITTLE_ENDIAN);
            int offset = frameOffset + Integer.BYTES;
            if (length > endOffset - offset
                    || !StreamEvents.isCompleteMarketEvent(buffer, offset, length)
                    || StreamEvents.getMarketId(buffer, offset) != market.marketId
                    || StreamEvents.getSequence(buffer, offset) != sequence) {
                break;
            }
            frameOffset = offset + length;
        }
        if (sequence > market.nextSequence) {
            link.skipFrames(frameOffset - currentEndOffset);
            market.nextSequence = sequence;
            market.lastSequence = sequence - 1;
        }
        return frameOffset - currentEndOffset;
    }

    public void handleEvent(int templateId, DirectBuffer buffer, int offset, int length) {
        StreamState subscription = findSubscription(templateId, buffer, offset);
        if (subscription == null || subscription.isAwaitingReply) {
            return;
        }
        if (subscription.feed == FeedKind.MARKET || subscription.feed == FeedKind.ACCOUNT) {
            long sequence = StreamEvents.getSequence(buffer, offset);
            long expectedSequence = subscription.nextSequence;
            subscription.nextSequence = sequence + 1;
            if (expectedSequence != 0 && sequence != expectedSequence) {
                listener.onStreamGap(subscription.feed, subscription.marketId, false);
            } else if (sequence <= subscription.lastSequence) {
                // A stream that is resumed without a sequence number may come from an operator that lags.
                return;
            }
            subscription.lastSequence = sequence;
        } else if (subscription.feed == FeedKind.DEPTH) {
            long sequence = StreamEvents.getSequence(buffer, offset);
            if (sequence < subscription.lastSequence
                    || (sequence == subscription.lastSequence && length == subscription.lastDepthLength)) {
                // The snapshot of a new gateway may be older than the last one of the previous gateway.
                return;
            }
            subscription.lastDepthLength = length;
            subscription.lastSequence = sequence;
        }
        currentMarket = subscription.feed == FeedKind.MARKET ? subscription : null;
        currentEndOffset = offset + length;
        try {
            listener.onEvent(subscription.feed, templateId, buffer, offset, length);
        } finally {
            currentMarket = null;
        }
    }

    private @Nullable StreamState findSubscription(int templateId, DirectBuffer buffer, int offset) {
        if (templateId == DepthReplyDecoder.TEMPLATE_ID || templateId < FIRST_ACCOUNT_TEMPLATE_ID) {
            FeedKind feed = templateId == DepthReplyDecoder.TEMPLATE_ID ? FeedKind.DEPTH : FeedKind.MARKET;
            return subscriptions.get(computeKey(feed, StreamEvents.getMarketId(buffer, offset)));
        }
        StreamState account = subscriptions.get(computeKey(FeedKind.ACCOUNT, 0));
        return account != null ? account : subscriptions.get(computeKey(FeedKind.FILLS, 0));
    }

    static int computeKey(FeedKind feed, int marketId) {
        return feed.value() << Short.SIZE | normalizeMarketId(feed, marketId);
    }

    /** The gateway ignores the {@code marketId} of a private feed, and replies with 0. */
    private static int normalizeMarketId(FeedKind feed, int marketId) {
        return isPrivateFeed(feed) ? 0 : marketId;
    }

    public static boolean isPrivateFeed(FeedKind feed) {
        return feed == FeedKind.ACCOUNT || feed == FeedKind.FILLS;
    }
}
