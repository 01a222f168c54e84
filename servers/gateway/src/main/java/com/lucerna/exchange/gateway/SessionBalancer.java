package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.gateway.feed.ClusterLoad;
import com.lucerna.exchange.protocol.sbe.RebalanceEncoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Asks busy sessions to move while this shard carries well over the mean load of all shards. A session that lands on
 * another such shard is asked again, so the load levels out without any coordination (journal/shard-balance.md).
 */
final class SessionBalancer {
    private static final long INTERVAL_NS = SECONDS.toNanos(1);
    private static final double MAX_LOAD_RATIO = 1.15;
    /** Below this rate a shard's requests do not wait for each other, and a move would gain nothing. */
    private static final long MIN_SHARD_REQUESTS_PER_SECOND = 5_000;

    private static final int MIN_SESSION_REQUEST_COUNT = 100;
    private static final int MAX_MOVES_PER_INTERVAL = 8;

    private final ClientOutput output;
    private final List<ClientConnection> busyClients = new ArrayList<>();
    private long startNs;
    private long requestCount;
    private boolean wasOverloaded;
    private boolean wasAboveMean;

    SessionBalancer(ClientOutput output, long nowNs) {
        this.output = output;
        startNs = nowNs;
    }

    void countRequests(ClientConnection client, int count) {
        if (client.loadIntervalStartNs != startNs) {
            client.loadIntervalStartNs = startNs;
            client.intervalRequestCount = 0;
        }
        if (client.intervalRequestCount < MIN_SESSION_REQUEST_COUNT
                && client.intervalRequestCount + count >= MIN_SESSION_REQUEST_COUNT) {
            busyClients.add(client);
        }
        client.intervalRequestCount += count;
        requestCount += count;
    }

    /** Under overload no shard has room, and a move would only add a login and resends. */
    void pollTimers(long nowNs, ClusterLoad load, boolean isOverloaded) {
        wasOverloaded |= isOverloaded;
        if (nowNs - startNs < INTERVAL_NS) {
            return;
        }
        long requestsPerSecond = requestCount * INTERVAL_NS / (nowNs - startNs);
        long meanRate = load.requestsPerSecond() / Math.max(1, load.shardCount());
        boolean isAboveMean = !wasOverloaded
                && load.shardCount() > 1
                && requestsPerSecond > Math.max(MIN_SHARD_REQUESTS_PER_SECOND, (long) (meanRate * MAX_LOAD_RATIO));
        // The cluster's figure is up to a second older, so a single interval may only show that all rates rose.
        if (isAboveMean && wasAboveMean) {
            moveSessions(requestsPerSecond - meanRate);
        }
        wasAboveMean = isAboveMean;
        wasOverloaded = false;
        busyClients.clear();
        requestCount = 0;
        startNs = nowNs;
    }

    /** Moves the largest sessions that fit in the excess. A larger one would only overload its next shard. */
    private void moveSessions(long excessRate) {
        busyClients.sort(Comparator.comparingInt(client -> -client.intervalRequestCount));
        long remainingRate = excessRate;
        int moveCount = 0;
        for (ClientConnection client : busyClients) {
            if (client.state == ClientConnection.State.CLOSED) {
                remainingRate -= client.intervalRequestCount;
            }
        }
        for (ClientConnection client : busyClients) {
            if (client.state == ClientConnection.State.ACTIVE
                    && !client.isAskedToRebalance
                    && client.intervalRequestCount <= remainingRate
                    && moveCount++ < MAX_MOVES_PER_INTERVAL) {
                remainingRate -= client.intervalRequestCount;
                client.isAskedToRebalance = true;
                output.send(client, output.begin(new RebalanceEncoder()));
            }
        }
    }
}
