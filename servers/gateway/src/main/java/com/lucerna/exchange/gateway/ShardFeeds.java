package com.lucerna.exchange.gateway;

import com.lucerna.exchange.gateway.cluster.ClusterLinks;
import com.lucerna.exchange.gateway.cluster.OperatorLink;
import com.lucerna.exchange.gateway.feed.FeedRelay;
import com.lucerna.exchange.gateway.feed.Feeds;
import com.lucerna.exchange.gateway.feed.OperatorSelector;
import com.lucerna.exchange.gateway.feed.RelayNetwork;
import com.lucerna.exchange.gateway.feed.RelaySelector;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A shard's feed sources, which are an operator and, for the public feeds, another gateway, and its own relay. */
final class ShardFeeds {
    /** Well below the queue at which a relay closes a link. */
    private static final long MAX_SINK_QUEUE_BYTES = 8 << 20;

    /**
     * One TCP connection between hosts carries less than a whole feed at the highest rates. Each further link costs a write to
     * every subscriber of several markets in each interval (journal/feed-cursors.md).
     */
    private static final int FEED_SHARD_LINK_COUNT = 2;

    private final Feeds operatorFeeds;
    private final @Nullable Feeds relayedFeeds;
    private final FeedRelay relay;

    ShardFeeds(
            Gateway gateway,
            boolean isFeedShard,
            OperatorLink.Context context,
            ClusterLinks cluster,
            RandomGenerator random,
            Feeds.QueryListener listener) {
        var relayContext = new OperatorLink.Context(
                context.shardId(),
                context.historyId(),
                new RelayNetwork(context.network(), gateway::deriveObserverKey),
                context.clock(),
                context.wallClock(),
                context.gate());
        long maxSinkQueueBytes = Math.min(gateway.getSettings().maxClientQueueBytes() / 2, MAX_SINK_QUEUE_BYTES);
        var options = new Feeds.Options(
                isFeedShard ? FEED_SHARD_LINK_COUNT : 1,
                maxSinkQueueBytes,
                gateway.getSettings().maxTotalClientQueueBytes()
                        / gateway.getRoles().getShardCount());
        var dispatcher = new ReplyDispatcher(listener);
        operatorFeeds =
                new Feeds(context, relayContext, cluster, new OperatorSelector(cluster), random, dispatcher, options);
        relayedFeeds = gateway.getRelays().isEmpty()
                ? null
                : new Feeds(
                        context,
                        relayContext,
                        cluster,
                        new RelaySelector(relayContext, gateway.getRelays(), cluster),
                        random,
                        dispatcher,
                        options);
        relay = new FeedRelay(
                relayedFeeds == null ? operatorFeeds : relayedFeeds, cluster, context.historyId(), context.clock());
    }

    FeedRelay getRelay() {
        return relay;
    }

    Feeds getOperatorFeeds() {
        return operatorFeeds;
    }

    /** Returns the source of market streams, fills and conflated depth. */
    Feeds getPublicFeeds() {
        return relayedFeeds == null ? operatorFeeds : relayedFeeds;
    }

    /** Passes on the events that have arrived, and sends the requests to their sources. Operators pace the events. */
    void flush() {
        int eventCount = operatorFeeds.publishBlocks() + (relayedFeeds == null ? 0 : relayedFeeds.publishBlocks());
        if (eventCount > 0) {
            relay.flushRecords();
        }
        operatorFeeds.flush();
        if (relayedFeeds != null) {
            relayedFeeds.flush();
        }
    }

    void pollTimers(long nowNs, boolean isDraining) {
        operatorFeeds.pollTimers(nowNs);
        if (relayedFeeds != null) {
            relayedFeeds.pollTimers(nowNs);
        }
        relay.pollTimers(nowNs, isDraining);
    }

    private final class ReplyDispatcher implements Feeds.QueryListener {
        private final Feeds.QueryListener reads;

        ReplyDispatcher(Feeds.QueryListener reads) {
            this.reads = reads;
        }

        @Override
        public void onFeedLinkOpen() {
            relay.onFeedLinkOpen();
            reads.onFeedLinkOpen();
        }

        @Override
        public void onFeedReply(long queryId, long position, DirectBuffer buffer, int offset, int length) {
            if (!relay.onFeedReply(queryId, buffer, offset, length)) {
                reads.onFeedReply(queryId, position, buffer, offset, length);
            }
        }
    }
}
