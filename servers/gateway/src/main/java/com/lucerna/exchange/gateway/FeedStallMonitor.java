package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.gateway.cluster.OperatorLink;
import com.lucerna.exchange.gateway.feed.Subscription;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.StreamHeartbeatEncoder;

/**
 * Tells subscribers whether their silent feeds are quiet or stalled. It sends heartbeats for a quiet feed. It sends
 * {@code CutOff} to the subscribers of a stalled one, and later closes their connections unless that would start
 * cancel-on-disconnect. Sessions with cancel-on-disconnect get it without a feed too, so that they move before the leader ends them.
 */
final class FeedStallMonitor {
    private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(500);

    /** Longer than a failover or a change of the feed source. */
    private static final long NOTICE_DELAY_NS = SECONDS.toNanos(2);

    /** Under overload the feeds of all gateways stall again and again, at different times. */
    private static final long STALL_MEMORY_NS = SECONDS.toNanos(5);

    private static final long STALL_TIMEOUT_NS = SECONDS.toNanos(10);

    private static final long MAX_HEARTBEAT_QUEUE_BYTES = 256 << 10;

    private final ShardParts parts;
    private final ShardFeeds feeds;
    private long nextCheckNs;
    private long nextWarningNs;
    private long stallMemoryEndNs;

    FeedStallMonitor(ShardParts parts, ShardFeeds feeds) {
        this.parts = parts;
        this.feeds = feeds;
        nextCheckNs = parts.getTimeNs();
        nextWarningNs = nextCheckNs;
        stallMemoryEndNs = nextCheckNs;
    }

    /** Returns whether a subscriber that leaves another gateway's stalled feed would be no better off here. */
    boolean hasRecentStall() {
        return parts.getTimeNs() - stallMemoryEndNs < 0;
    }

    void pollTimers(long nowNs) {
        if (nowNs - nextWarningNs >= 0
                && (parts.cluster().isIsolated(nowNs) || parts.admission().isMajorityLost())) {
            nextWarningNs = nowNs + CHECK_INTERVAL_NS;
            parts.clients().copyConnections().stream()
                    .filter(client -> client.cancelsOnDisconnect && client.state == ClientConnection.State.ACTIVE)
                    .forEach(client -> parts.output().sendCutOff(client, /* isFeedOnly= */ false));
        }
        if (nowNs - nextCheckNs < 0) {
            return;
        }
        nextCheckNs = nowNs + CHECK_INTERVAL_NS;
        long stallNs = Math.max(
                feeds.getOperatorFeeds().getStallDurationNs(),
                feeds.getPublicFeeds().getStallDurationNs());
        if (stallNs >= NOTICE_DELAY_NS / 2) {
            stallMemoryEndNs = nowNs + STALL_MEMORY_NS;
        }
        if (stallNs >= NOTICE_DELAY_NS || parts.cluster().getLeaderSilenceNs() >= NOTICE_DELAY_NS) {
            parts.clients().copyConnections().forEach(client -> checkConnection(client, nowNs));
        }
    }

    /** Sends the heartbeats that are due. The caller visits each connection twice a second. */
    static void sendHeartbeats(ClientConnection client, ClientOutput output) {
        if (client.subscriptions == null) {
            return;
        }
        for (SubscriptionService.Entry entry : client.subscriptions.values()) {
            long nextSequence = entry.subscription().pollHeartbeat();
            // A heartbeat must not overtake held events, nor grow the queue of a client that does not read.
            if (nextSequence != Subscription.NOT_IDLE
                    && entry.source().getStallDurationNs() < CHECK_INTERVAL_NS
                    && !hasHeldEvents(client)
                    && client.getQueuedBytes() < MAX_HEARTBEAT_QUEUE_BYTES) {
                output.sendNotice(
                        client,
                        output.begin(new StreamHeartbeatEncoder())
                                .feed(entry.feed())
                                .marketId(entry.marketId())
                                .nextSequence(nextSequence)
                                .subscribeNumber(entry.subscribeNumber()));
            }
        }
    }

    private static boolean hasHeldEvents(ClientConnection client) {
        return client.privateFeedSink != null && client.privateFeedSink.getHeldBytes() > 0;
    }

    private void checkConnection(ClientConnection client, long nowNs) {
        long durationNs = Math.min(computeStallDurationNs(client), nowNs - client.openTimeNs);
        // Such a session has had OutcomeUnknown, which promises the results on this connection.
        boolean awaitsMajority =
                client.hasUnansweredRequests() && parts.admission().isMajorityLost();
        if (durationNs >= STALL_TIMEOUT_NS && !awaitsMajority && !client.cancelsOnDisconnect) {
            parts.clients()
                    .close(
                            client,
                            CloseReason.SESSION_LOST,
                            "the feeds have had no current source for timeoutMs="
                                    + NANOSECONDS.toMillis(STALL_TIMEOUT_NS));
        } else if (durationNs >= NOTICE_DELAY_NS) {
            parts.output()
                    .sendCutOff(
                            client,
                            /* isFeedOnly= */ parts.cluster().getLeaderSilenceNs() < OperatorLink.SILENCE_THRESHOLD_NS);
        }
    }

    private long computeStallDurationNs(ClientConnection client) {
        long durationNs = hasHeldEvents(client) ? parts.cluster().getLeaderSilenceNs() : 0;
        if (client.subscriptions != null) {
            for (SubscriptionService.Entry entry : client.subscriptions.values()) {
                if (entry.subscription().isActive()) {
                    durationNs = Math.max(durationNs, entry.source().getStallDurationNs());
                }
            }
        }
        return durationNs;
    }
}
