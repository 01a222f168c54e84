package com.lucerna.exchange.gateway;

import com.lucerna.exchange.gateway.cluster.ClusterLinks;
import com.lucerna.exchange.gateway.cluster.OperatorLink;
import com.lucerna.exchange.gateway.feed.FeedRelay;
import com.lucerna.exchange.gateway.feed.FeedSource;
import com.lucerna.exchange.gateway.feed.Feeds;
import com.lucerna.exchange.gateway.feed.OperatorSelector;
import com.lucerna.exchange.gateway.feed.RelaySelector;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.transport.LinkKind;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A shard's feed sources: an operator; a relay for the public feeds, if there are relays; and its own relay port. */
final class ShardFeeds {
    private final Feeds operatorFeeds;
    private final @Nullable Feeds relayedFeeds;
    private final @Nullable FeedRelay relay;

    ShardFeeds(
            List<FeedSource> relays,
            OperatorLink.Context context,
            ClusterLinks cluster,
            RandomGenerator random,
            Feeds.QueryListener listener) {
        operatorFeeds = new Feeds(context, cluster, new OperatorSelector(cluster), random, listener);
        Optional<InetSocketAddress> relayAddress = relays.stream()
                .filter(source -> source.identity().id() * Limits.MAX_SHARDS_PER_GATEWAY == context.shardId())
                .map(FeedSource::address)
                .findFirst();
        if (relays.isEmpty() || relayAddress.isPresent()) {
            relayedFeeds = null;
        } else {
            var selector = new RelaySelector(context, relays, new OperatorSelector(cluster));
            relayedFeeds = new Feeds(context, cluster, selector, random, listener);
        }

        if (relayAddress.isPresent()) {
            relay = new FeedRelay(operatorFeeds, cluster, context.clock());
            context.network().listen(relayAddress.get(), LinkKind.INTERNAL, relay);
        } else {
            relay = null;
        }
    }

    Feeds getOperatorFeeds() {
        return operatorFeeds;
    }

    /** Returns the source of market streams and conflated depth. */
    Feeds getPublicFeeds() {
        return relayedFeeds == null ? operatorFeeds : relayedFeeds;
    }

    void flush() {
        operatorFeeds.flush();
        if (relayedFeeds != null) {
            relayedFeeds.flush();
        }
    }

    void pollTimers(long nowNs) {
        operatorFeeds.pollTimers(nowNs);
        if (relayedFeeds != null) {
            relayedFeeds.pollTimers(nowNs);
        }
        if (relay != null) {
            relay.pollTimers(nowNs);
        }
    }
}
