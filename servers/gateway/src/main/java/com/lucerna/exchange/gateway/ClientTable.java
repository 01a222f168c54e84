package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.gateway.cluster.ClusterLinks;
import com.lucerna.exchange.gateway.feed.FeedSink;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.DrainingEncoder;
import com.lucerna.exchange.protocol.sbe.HeartbeatEncoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The open connections of a shard, and their timers. A cursor visits a few connections on each tick, so no duty cycle
 * scans them all.
 */
final class ClientTable {
    private static final long SWEEP_PERIOD_NS = MILLISECONDS.toNanos(500);
    private static final long HEARTBEAT_INTERVAL_NS = SECONDS.toNanos(5);
    private static final long IDLE_TIMEOUT_NS = SECONDS.toNanos(15);

    /** Spreads the logins that a drain or a revalidation of all sessions causes. */
    private static final long LOGIN_SPACING_NS = MICROSECONDS.toNanos(1_000);

    /** The lowest queue limit of a client while all queues together exceed theirs. */
    private static final long PRESSURE_QUEUE_LIMIT_BYTES = 64 << 10;

    /** Closes a connection with an explanation. */
    interface Closer {
        void close(ClientConnection client, CloseReason reason, String message);
    }

    /** Repeats a session's login. {@code isAwaited} means that a read or an event of the session waits for the result. */
    interface Revalidator {
        void revalidateSession(ClientConnection client, boolean isAwaited);
    }

    private final GatewaySettings settings;
    private final ClientOutput output;
    private final ClusterLinks cluster;
    private final ShardMetrics metrics;
    private final Closer closer;
    private final Revalidator revalidator;
    private final List<ClientConnection> clients = new ArrayList<>();
    private final Int2ObjectHashMap<ClientConnection> clientsBySessionId = new Int2ObjectHashMap<>();
    private final SessionShares shares;
    private final HeartbeatEncoder heartbeatEncoder = new HeartbeatEncoder();

    /** The sweep runs downward, so a removal never moves an unvisited connection behind it. */
    private int unvisitedCount;

    private int reportedTimeStepCount;

    private long sweepStartNs;
    private int sweepSize;
    private long sweptQueueBytes;
    private int longQueueCount;
    private long queueLimitBytes;
    private boolean isDraining;
    private boolean hasEventsHeldForRevocation;
    private long lastDrainNoticeNs;
    private long nextLoginNs;
    private int leaderChangeCount;

    ClientTable(
            GatewaySettings settings,
            ClientOutput output,
            ClusterLinks cluster,
            ShardMetrics metrics,
            Closer closer,
            Revalidator revalidator) {
        this.revalidator = revalidator;
        this.settings = settings;
        this.output = output;
        this.cluster = cluster;
        this.metrics = metrics;
        this.closer = closer;
        shares = new SessionShares(settings.maxConnections());
        queueLimitBytes = settings.maxClientQueueBytes();
    }

    int getConnectionCount() {
        return clients.size();
    }

    List<ClientConnection> copyConnections() {
        return List.copyOf(clients);
    }

    int getSessionCount() {
        return clientsBySessionId.size();
    }

    void add(ClientConnection client) {
        client.tableIndex = clients.size();
        clients.add(client);
        client.validatedLeaderChangeCount = leaderChangeCount;
    }

    void remove(ClientConnection client) {
        ClientConnection last = clients.removeLast();
        if (last.tableIndex != client.tableIndex) {
            last.tableIndex = client.tableIndex;
            clients.set(last.tableIndex, last);
        }
        if (client.isLoggedIn()) {
            clientsBySessionId.remove(client.sessionId);
            shares.removeSession(client);
        }
    }

    void addSession(ClientConnection client) {
        clientsBySessionId.put(client.sessionId, client);
        shares.addSession(client);
        confirmSession(client);
    }

    SessionShares getShares() {
        return shares;
    }

    /** Records that the present leader has accepted the session, and so will report its end. */
    void confirmSession(ClientConnection client) {
        client.validatedLeaderChangeCount = leaderChangeCount;
        client.confirmedLeaderChangeCount = leaderChangeCount;
        releasePrivateFeeds(client);
    }

    private void releasePrivateFeeds(ClientConnection client) {
        if (client.privateFeedSink != null && isConfirmedByPresentLeader(client) && !checkRevocationPending(client)) {
            client.privateFeedSink.releaseOutput();
        }
    }

    /** Returns whether the connection's private events must wait for the notice of a revocation, and schedules their release. */
    boolean checkRevocationPending(ClientConnection client) {
        boolean isPending = client.state != ClientConnection.State.OBSERVING && cluster.hasUnconfirmedRevocation();
        hasEventsHeldForRevocation |= isPending;
        return isPending;
    }

    /**
     * Returns whether the connection may get private data. Otherwise its key may have been revoked while the shard had no
     * leader, now or earlier, and this starts its revalidation.
     */
    boolean checkSessionConfirmed(ClientConnection client) {
        if (client.state == ClientConnection.State.OBSERVING) {
            return true;
        }
        if (isConfirmedByPresentLeader(client)) {
            if (cluster.findLeader() != null) {
                return true;
            }
            // The same leader may return, with the notice of a revocation still on its way.
            client.confirmedLeaderChangeCount = leaderChangeCount - 1;
            client.validatedLeaderChangeCount = leaderChangeCount - 1;
        }
        if (client.isLoggedIn()) {
            startRevalidation(client, /* isAwaited= */ true);
        }
        return false;
    }

    boolean isConfirmedByPresentLeader(ClientConnection client) {
        return client.confirmedLeaderChangeCount == leaderChangeCount;
    }

    private void startRevalidation(ClientConnection client, boolean isAwaited) {
        if (client.validatedLeaderChangeCount != leaderChangeCount) {
            client.validatedLeaderChangeCount = leaderChangeCount;
            revalidator.revalidateSession(client, isAwaited);
        }
    }

    /** Returns the sink of the connection's {@code ACCOUNT} and {@code FILLS} feeds. */
    FeedSink getPrivateFeedSink(ClientConnection client) {
        if (client.privateFeedSink == null) {
            client.privateFeedSink = new PrivateFeedSink(client, this, output);
        }
        return client.privateFeedSink;
    }

    @Nullable
    ClientConnection findSession(int sessionId) {
        return clientsBySessionId.get(sessionId);
    }

    @Nullable
    ClientConnection findConnection(int sessionId, int connectionId) {
        ClientConnection client = clientsBySessionId.get(sessionId);
        return client != null && client.connectionId == connectionId ? client : null;
    }

    void close(ClientConnection client, CloseReason reason, String message) {
        closer.close(client, reason, message);
    }

    void closeAll(CloseReason reason, String message) {
        while (!clients.isEmpty()) {
            close(clients.getLast(), reason, message);
        }
    }

    /** Disconnects the client if it has left too much output unread, and returns its queued bytes otherwise. */
    long checkQueue(ClientConnection client) {
        long queuedBytes = client.getQueuedBytes();
        if (queuedBytes <= queueLimitBytes) {
            return queuedBytes;
        }
        close(client, CloseReason.SLOW_READER, "queuedBytes=" + queuedBytes + " exceeds " + queueLimitBytes);
        return 0;
    }

    /** Schedules a check of every session, because the notice of its end may have been lost with the previous leader. */
    void requestRevalidation() {
        leaderChangeCount++;
    }

    void startDrain(long nowNs) {
        isDraining = true;
        lastDrainNoticeNs = nowNs;
    }

    boolean isDraining() {
        return isDraining;
    }

    /** Returns whether every client has had its time to move. */
    boolean isDrainTimedOut(long nowNs) {
        return nowNs - lastDrainNoticeNs > SWEEP_PERIOD_NS + MILLISECONDS.toNanos(settings.drainTimeoutMs());
    }

    void pollTimers(long nowNs) {
        if (unvisitedCount == 0 && (sweepSize == 0 || nowNs - sweepStartNs >= SWEEP_PERIOD_NS)) {
            startSweep(nowNs);
        }
        reportTimeStep();
        if (hasEventsHeldForRevocation && !cluster.hasUnconfirmedRevocation()) {
            hasEventsHeldForRevocation = false;
            clients.forEach(this::releasePrivateFeeds);
        }
        long remainingNs = Math.max(0, SWEEP_PERIOD_NS - (nowNs - sweepStartNs));
        long targetCount = sweepSize * remainingNs / SWEEP_PERIOD_NS;

        while (unvisitedCount > targetCount) {
            if (--unvisitedCount < clients.size()) {
                visit(clients.get(unvisitedCount), nowNs);
            }
        }
    }

    /** Sends every client the leader's time as soon as that has stepped, because their requests expire by it. */
    private void reportTimeStep() {
        if (reportedTimeStepCount != cluster.getTimeStepCount()) {
            reportedTimeStepCount = cluster.getTimeStepCount();
            List.copyOf(clients).stream().filter(ClientConnection::isLoggedIn).forEach(this::sendHeartbeat);
        }
    }

    private void sendHeartbeat(ClientConnection client) {
        output.sendNotice(
                client,
                output.begin(heartbeatEncoder)
                        .timeMs(cluster.getLogTimeMs())
                        .requestTimeMs(cluster.getRequestTimeMs()));
    }

    private void startSweep(long nowNs) {
        metrics.clientQueueBytes.setValue(sweptQueueBytes);
        // Under pressure only the queues above an equal share of the total are closed, and not a client with one burst.
        queueLimitBytes = sweptQueueBytes > settings.maxTotalClientQueueBytes()
                ? Math.clamp(
                        settings.maxTotalClientQueueBytes() / Math.max(1, longQueueCount),
                        PRESSURE_QUEUE_LIMIT_BYTES,
                        settings.maxClientQueueBytes())
                : settings.maxClientQueueBytes();
        sweptQueueBytes = 0;
        longQueueCount = 0;
        sweepStartNs = nowNs;
        nextLoginNs = nowNs;
        sweepSize = clients.size();
        unvisitedCount = sweepSize;
    }

    private void visit(ClientConnection client, long nowNs) {
        if (client.state == ClientConnection.State.AWAITING_LOGIN) {
            if (nowNs - client.openTimeNs > MILLISECONDS.toNanos(settings.loginTimeoutMs())) {
                close(client, CloseReason.IDLE_TIMEOUT, "no Login within timeoutMs=" + settings.loginTimeoutMs());
            }
            return;
        }
        if (nowNs - client.lastReceiveNs > IDLE_TIMEOUT_NS) {
            close(client, CloseReason.IDLE_TIMEOUT, "no frame for timeoutMs=" + NANOSECONDS.toMillis(IDLE_TIMEOUT_NS));
            return;
        }

        if (client.isSecretRetired.getAsBoolean()) {
            close(client, CloseReason.KEY_REVOKED, "the master secret of the API secret was retired");
            return;
        }
        boolean isLoginDue = nowNs - nextLoginNs >= 0 && client.isLoggedIn();
        if (isLoginDue && !isDraining && client.validatedLeaderChangeCount != leaderChangeCount) {
            nextLoginNs += LOGIN_SPACING_NS;
            startRevalidation(client, /* isAwaited= */ false);
        }
        if (isLoginDue && isDraining && !client.isToldToMove) {
            nextLoginNs += LOGIN_SPACING_NS;
            lastDrainNoticeNs = nowNs;
            client.isToldToMove = true;
            output.send(client, output.begin(new DrainingEncoder()));
        } else if (nowNs - client.lastHeartbeatNs >= HEARTBEAT_INTERVAL_NS) {
            // A busy client needs it too: with a stale estimate of log time all its requests would expire.
            client.lastHeartbeatNs = nowNs;
            sendHeartbeat(client);
        }
        FeedStallMonitor.sendHeartbeats(client, output);
        long queuedBytes = checkQueue(client);
        sweptQueueBytes += queuedBytes;
        longQueueCount += queuedBytes > PRESSURE_QUEUE_LIMIT_BYTES ? 1 : 0;
    }
}
