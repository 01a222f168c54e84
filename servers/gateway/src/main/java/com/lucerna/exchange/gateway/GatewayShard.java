package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.protocol.Messages.wrapDecoder;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.gateway.cluster.ClusterLinks;
import com.lucerna.exchange.gateway.cluster.OperatorLink;
import com.lucerna.exchange.gateway.cluster.ReleaseGate;
import com.lucerna.exchange.gateway.feed.ClusterLoad;
import com.lucerna.exchange.gateway.feed.Feeds;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.AccountChangedOutputDecoder;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.KeyChangedOutputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsIgnoredOutputDecoder;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.SessionEndedOutputDecoder;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.Network;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.NanoClock;

/**
 * One thread's share of a gateway: its own client connections and its own links to the operators. A duty cycle reads
 * all sockets, sends the new inputs to the leader with one flush, and then flushes the clients that have answers.
 * {@link #doWork()} throws {@code ContradictionException} if a cluster has lost what this gateway released.
 */
public final class GatewayShard implements Agent {
    private static final long TICK_INTERVAL_NS = MILLISECONDS.toNanos(1);
    private static final long STALL_THRESHOLD_NS = MILLISECONDS.toNanos(200);
    private static final long FINAL_FLUSH_TIMEOUT_NS = SECONDS.toNanos(1);

    private final int shardId;
    private final GatewaySettings settings;
    private final Network network;
    private final NanoClock systemClock;
    private final CachedNanoClock clock = new CachedNanoClock();
    private final ShardMetrics metrics;
    private final ReleaseGate gate;
    private final ClusterLinks cluster;
    private final InputQueue queue;
    private final InputSender sender;
    private final PendingDisconnects disconnects;
    private final ResultMeter resultMeter;
    private final RequestCredit credit;
    private final AdmissionControl admission;
    private final InputThrottle throttle;
    private final ClientOutput output;
    private final ClientTable clients;
    private final ShardFeeds feeds;
    private final SessionService sessions;

    private final LogoutConfirmer logouts;
    private final OutcomeTracker outcomes;
    private final ReadService reads;
    private final SessionBalancer balancer;
    private final FeedStallMonitor stallMonitor;

    private long nextTickNs;
    private long lastConnectedNs;
    private volatile boolean isDrainRequested;
    private volatile boolean isDrained;
    private volatile boolean isReady;

    GatewayShard(Gateway gateway, int shardIndex, Network network, NanoClock systemClock, RandomGenerator random) {
        this.network = network;
        this.systemClock = systemClock;
        shardId = gateway.getIndex() * Limits.MAX_SHARDS_PER_GATEWAY + shardIndex;
        settings = gateway.getSettings();
        nextTickNs = systemClock.nanoTime();
        clock.update(nextTickNs);
        metrics = new ShardMetrics(gateway.getMetrics().withLabel("shard", shardIndex));
        gate = new ReleaseGate(shardId, gateway.getWatermarkStore(), settings.holdTimeoutMs(), nextTickNs);
        var linkContext = new OperatorLink.Context(
                shardId, gateway.getHistory().historyId(), network, clock, gateway.getWallClock(), gate);
        var clusterListener = new ClusterListener();
        cluster = new ClusterLinks(linkContext, gateway.getDirectory(), clusterListener);
        queue = new InputQueue(settings);
        throttle = new InputThrottle(settings);
        sender = new InputSender(shardId, queue, cluster, metrics, nextTickNs);
        disconnects = new PendingDisconnects(shardId, queue);
        resultMeter = new ResultMeter(nextTickNs);
        credit = new RequestCredit(resultMeter);
        admission = new AdmissionControl(settings, queue, sender, cluster, resultMeter, credit);
        output = new ClientOutput(clock, metrics, this::checkClientQueue);
        clients = new ClientTable(settings, output, cluster, metrics, this::closeConnection, this::revalidateSession);
        feeds = new ShardFeeds(
                gateway, gateway.getRoles().isFeedShard(shardIndex), linkContext, cluster, random, clusterListener);
        var parts = new ShardParts(clock, metrics, cluster, queue, sender, admission, throttle, clients, output);
        sessions = new SessionService(gateway, parts, disconnects, random, this::releaseConnection);
        balancer = new SessionBalancer(output, nextTickNs);
        var intake = new RequestIntake(parts, balancer, gateway.getHistory());
        stallMonitor = new FeedStallMonitor(parts, feeds);
        logouts = new LogoutConfirmer(parts, sessions);
        outcomes = new OutcomeTracker(parts, settings, logouts);
        reads = new ReadService(parts, feeds.getOperatorFeeds(), gateway.getArchives(), network);
        var subscriptions = new SubscriptionService(feeds.getOperatorFeeds(), feeds.getPublicFeeds(), clients, clock);
        ShardRoles roles = gateway.getRoles();
        var clientListener = new ClientListener(
                shardIndex,
                roles,
                parts,
                new ClientListener.Services(
                        sessions,
                        intake,
                        outcomes,
                        reads,
                        subscriptions,
                        feeds.getRelay(),
                        stallMonitor,
                        this::releaseConnection));
        roles.addShard(shardIndex, new ShardRoles.Endpoint(network, clientListener));
        if (roles.acceptsConnections(shardIndex)) {
            network.listen(gateway.getClientAddress(), LinkKind.CLIENT, clientListener);
        } else {
            network.listenInProcess(clientListener);
        }
    }

    @Override
    public String roleName() {
        return "gateway-shard-" + shardId;
    }

    @Override
    public int doWork() {
        long nowNs = systemClock.nanoTime();
        if (nowNs - clock.nanoTime() > STALL_THRESHOLD_NS) {
            cluster.excludeOwnStall(nowNs - clock.nanoTime());
        }
        clock.update(nowNs);
        int workCount = network.poll() + gate.poll(nowNs);
        int orderWorkCount = sender.poll(nowNs) + output.flushAnswers();
        // Timers wait for a duty cycle without requests or answers, but for no longer than one more interval.
        if (nowNs - nextTickNs >= (orderWorkCount == 0 ? 0 : TICK_INTERVAL_NS)) {
            nextTickNs = nowNs + TICK_INTERVAL_NS;
            pollTimers(nowNs);
            orderWorkCount += sender.poll(nowNs) + output.flushAnswers();
        }
        feeds.flush();
        boolean isIdle = orderWorkCount == 0;
        workCount += orderWorkCount + feeds.getPublicFeeds().sendDueDepth(nowNs, isIdle) + output.flushEvents(isIdle);
        if (workCount > 0) {
            metrics.dutyCycleNs.recordValue(systemClock.nanoTime() - nowNs);
        }
        return workCount;
    }

    /** Returns whether the end of a sync must wake this shard. Any thread may call it. */
    public boolean isAwaitingSync() {
        return gate.isAwaitingSync();
    }

    /** Stops accepting logins and tells the clients to move to another gateway. Any thread may call it. */
    public void requestDrain() {
        isDrainRequested = true;
    }

    /** Returns whether the drain is complete, so that the shard can be stopped. Any thread may call it. */
    public boolean isDrained() {
        return isDrained;
    }

    /** Any thread may call it. */
    public ShardStatus getStatus() {
        return new ShardStatus(
                shardId,
                isReady,
                (int) metrics.generation.getValue(),
                metrics.term.getValue(),
                metrics.releasedPosition.getValue(),
                (int) metrics.connections.getValue(),
                (int) metrics.sessions.getValue(),
                metrics.results.getValue(),
                metrics.inputQueueBytes.getValue());
    }

    private void pollTimers(long nowNs) {
        cluster.pollTimers(nowNs);
        sender.pollTimers(nowNs);
        outcomes.pollTimers(nowNs);
        sessions.pollTimers(nowNs);
        logouts.pollTimers();
        reads.pollTimers(nowNs);
        feeds.pollTimers(nowNs, clients.isDraining());
        stallMonitor.pollTimers(nowNs);
        clients.pollTimers(nowNs);
        throttle.pollTimers(nowNs);
        ClusterLoad load = feeds.getOperatorFeeds().getClusterLoad();
        credit.pollTimers(nowNs, load);
        balancer.pollTimers(nowNs, load, credit.isLimited());
        if (isDrainRequested) {
            continueDrain(nowNs);
        }
        publishStatus(nowNs);
    }

    private void continueDrain(long nowNs) {
        if (!clients.isDraining()) {
            clients.startDrain(nowNs);
            lastConnectedNs = nowNs;
        }
        if (clients.isDrainTimedOut(nowNs) || admission.isMajorityLost()) {
            clients.closeAll(CloseReason.SESSION_LOST, "the gateway is stopping");
        }
        if (clients.getSessionCount() > 0) {
            lastConnectedNs = nowNs;
        } else if (queue.isEmpty() || admission.isMajorityLost() || nowNs - lastConnectedNs > FINAL_FLUSH_TIMEOUT_NS) {
            isDrained = true;
        }
    }

    private void publishStatus(long nowNs) {
        boolean hasLeader = cluster.findLeader() != null;
        isReady = hasLeader && !sender.isFenced() && !clients.isDraining();
        metrics.isCreditLimited.setValue(credit.isLimited() ? 1 : 0);
        metrics.hasLeader.setValue(hasLeader ? 1 : 0);
        metrics.generation.setValue(cluster.getGeneration());
        metrics.term.setValue(cluster.getTerm());
        metrics.heldFrames.add(gate.getHeldFrameCount() - metrics.heldFrames.getValue());
        metrics.releasedPosition.setValue(cluster.getReleasedPosition());
        metrics.connections.setValue(clients.getConnectionCount());
        metrics.sessions.setValue(clients.getSessionCount());
        metrics.inputQueueBytes.setValue(queue.getUsedBytes());
        metrics.oldestInputAgeMs.setValue(
                queue.isEmpty() ? 0 : NANOSECONDS.toMillis(nowNs - queue.getReceiveTimeNs(queue.getHeadPosition())));
    }

    private void revalidateSession(ClientConnection client, boolean isAwaited) {
        sessions.revalidateSession(client, isAwaited);
    }

    private void checkClientQueue(ClientConnection client) {
        clients.checkQueue(client);
    }

    private void closeConnection(ClientConnection client, CloseReason reason, String message) {
        if (client.state != ClientConnection.State.CLOSED) {
            output.sendClosing(client, reason, message);
            releaseConnection(client);
        }
    }

    private void releaseConnection(ClientConnection client) {
        if (client.state == ClientConnection.State.CLOSED) {
            return;
        }
        clients.remove(client);
        if (client.isLoggedIn()) {
            outcomes.abandonRequests(client);
            if (!client.isDisconnectLogged) {
                sessions.logDisconnect(client, client.state == ClientConnection.State.LOGGING_OUT);
            }
        } else if (client.state == ClientConnection.State.LOGGING_IN) {
            sessions.abandonLogin(client);
        }
        SubscriptionService.cancelAll(client);
        sessions.releaseBudget(client);
        client.state = ClientConnection.State.CLOSED;
        client.link.close();
    }

    private final class ClusterListener implements ClusterLinks.Listener, Feeds.QueryListener {
        private final LoginOutputDecoder loginDecoder = new LoginOutputDecoder();
        private final RequestsIgnoredOutputDecoder ignoredDecoder = new RequestsIgnoredOutputDecoder();
        private final SessionEndedOutputDecoder endedDecoder = new SessionEndedOutputDecoder();

        @Override
        public void onLeaderChange() {
            metrics.leaderChanges.increment();
            clients.requestRevalidation();
            sender.resendAll(clock.nanoTime());
            reads.resendQueries(/* isToLeader= */ true);
        }

        @Override
        public void onDisconnectRequest(OperatorLink leader, long requestId) {
            disconnects.sendReport(leader, requestId, clock.nanoTime());
        }

        @Override
        public void onLeaderWithoutOrderLink(OperatorLink controlLink, boolean mayHaveLostReports) {
            disconnects.sendOnControlLink(controlLink, mayHaveLostReports, clock.nanoTime());
        }

        @Override
        public void onExecutionWait(long waitNs) {
            resultMeter.setExecutionWaitNs(waitNs);
        }

        @Override
        public void onOutputs(DirectBuffer buffer, int offset, int length, boolean isFromEarlierLeader) {
            int recordOffset = offset;
            while (recordOffset < offset + length) {
                int messageOffset = recordOffset + OutputRecord.HEADER_BYTES;
                int messageLength = OutputRecord.getMessageLength(buffer, recordOffset);
                switch (Messages.getTemplateId(buffer, messageOffset)) {
                    case ResultDecoder.TEMPLATE_ID -> outcomes.onResult(buffer, messageOffset, messageLength);
                    case LoginOutputDecoder.TEMPLATE_ID -> {
                        // That leader's later notice of the session's end may be lost. The present one answers the
                        // resend.
                        if (!isFromEarlierLeader) {
                            sessions.onLoginOutput(wrapDecoder(loginDecoder, buffer, messageOffset));
                        }
                    }
                    case RequestsIgnoredOutputDecoder.TEMPLATE_ID ->
                        outcomes.onRequestsIgnored(wrapDecoder(ignoredDecoder, buffer, messageOffset));
                    case AccountChangedOutputDecoder.TEMPLATE_ID ->
                        sessions.onAccountChanged(
                                wrapDecoder(new AccountChangedOutputDecoder(), buffer, messageOffset));
                    case KeyChangedOutputDecoder.TEMPLATE_ID ->
                        sessions.onKeyChanged(wrapDecoder(new KeyChangedOutputDecoder(), buffer, messageOffset));
                    case SessionEndedOutputDecoder.TEMPLATE_ID ->
                        sessions.onSessionEnded(wrapDecoder(endedDecoder, buffer, messageOffset));
                    default -> {
                        // A later engine release may emit outputs that this gateway does not need.
                    }
                }
                recordOffset = messageOffset + messageLength;
            }
        }

        @Override
        public void onQueryReply(long queryId, long position, DirectBuffer buffer, int offset, int length) {
            if (feeds.getPublicFeeds().onLeaderReply(queryId, buffer, offset, length)) {
                return;
            }
            if (InputSender.ownsQuery(queryId)) {
                sender.onBarrierReply(queryId, position, length > 0, clock.nanoTime());
            } else {
                reads.onLeaderReply(queryId, position, buffer, offset, length);
            }
        }

        @Override
        public void onFeedLinkOpen() {
            reads.resendQueries(/* isToLeader= */ false);
        }

        @Override
        public void onFeedReply(long queryId, long position, DirectBuffer buffer, int offset, int length) {
            reads.onFollowerReply(queryId, position, buffer, offset, length);
        }
    }
}
