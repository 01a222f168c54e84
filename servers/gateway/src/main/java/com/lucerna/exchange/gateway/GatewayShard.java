package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.protocol.Messages.wrapDecoder;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.gateway.cluster.ClusterLinks;
import com.lucerna.exchange.gateway.cluster.OperatorLink;
import com.lucerna.exchange.gateway.feed.Feeds;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageRole;
import com.lucerna.exchange.protocol.MessageValidator;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.HeartbeatDecoder;
import com.lucerna.exchange.protocol.sbe.LoginDecoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.LogoutDecoder;
import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsIgnoredOutputDecoder;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.SessionEndedOutputDecoder;
import com.lucerna.exchange.protocol.sbe.SubscribeDecoder;
import com.lucerna.exchange.protocol.sbe.UnsubscribeDecoder;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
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
    private final ClusterLinks cluster;
    private final InputQueue queue;
    private final InputSender sender;
    private final AdmissionControl admission;
    private final ClientOutput output;
    private final ClientTable clients;
    private final ShardFeeds feeds;
    private final SessionService sessions;
    private final RequestIntake intake;
    private final OutcomeTracker outcomes;
    private final ReadService reads;
    private final SubscriptionService subscriptions;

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
        var linkContext = new OperatorLink.Context(shardId, network, clock);
        var clusterListener = new ClusterListener();
        cluster = new ClusterLinks(linkContext, gateway.getDirectory(), gateway.getWatermarkStore(), clusterListener);
        queue = new InputQueue(settings);
        sender = new InputSender(shardId, queue, cluster, metrics, nextTickNs);
        admission = new AdmissionControl(settings, queue, sender, cluster);
        output = new ClientOutput(clock, metrics, this::checkClientQueue);
        clients = new ClientTable(settings, output, cluster, metrics, this::closeConnection, this::revalidateSession);
        feeds = new ShardFeeds(gateway.getRelays(), linkContext, cluster, random, clusterListener);
        var parts = new ShardParts(clock, metrics, cluster, queue, sender, admission, clients, output);
        sessions = new SessionService(gateway, parts, random, this::releaseConnection);
        intake = new RequestIntake(parts);
        outcomes = new OutcomeTracker(parts, settings);
        reads = new ReadService(parts, feeds.getOperatorFeeds());
        subscriptions = new SubscriptionService(feeds.getOperatorFeeds(), feeds.getPublicFeeds(), clock);
        network.listen(gateway.getClientAddress(), LinkKind.CLIENT, new ClientListener());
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
        int workCount = network.poll();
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

    @Override
    public void onClose() {
        cluster.saveWatermark();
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
        reads.pollTimers(nowNs);
        feeds.pollTimers(nowNs);
        clients.pollTimers(nowNs);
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
        metrics.hasLeader.setValue(hasLeader ? 1 : 0);
        metrics.generation.setValue(cluster.getGeneration());
        metrics.term.setValue(cluster.getTerm());
        metrics.releasedPosition.setValue(cluster.getReleasedPosition());
        metrics.connections.setValue(clients.getConnectionCount());
        metrics.sessions.setValue(clients.getSessionCount());
        metrics.inputQueueBytes.setValue(queue.getUsedBytes());
        metrics.oldestInputAgeMs.setValue(
                queue.isEmpty() ? 0 : NANOSECONDS.toMillis(nowNs - queue.getReceiveTimeNs(queue.getHeadPosition())));
    }

    private void revalidateSession(ClientConnection client) {
        sessions.revalidateSession(client);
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
            sessions.logDisconnect(client, client.state == ClientConnection.State.LOGGING_OUT);
        }
        SubscriptionService.cancelAll(client);
        client.state = ClientConnection.State.CLOSED;
        client.link.close();
    }

    private final class ClientListener implements LinkListener {
        private final LoginDecoder loginDecoder = new LoginDecoder();
        private final RequestsDecoder requestsDecoder = new RequestsDecoder();
        private final ReadDecoder readDecoder = new ReadDecoder();
        private final SubscribeDecoder subscribeDecoder = new SubscribeDecoder();
        private final UnsubscribeDecoder unsubscribeDecoder = new UnsubscribeDecoder();

        @Override
        public void onOpen(Link link) {
            var client = new ClientConnection(link, output, clock.nanoTime());
            link.setAttachment(client);
            clients.add(client);
            sessions.sendHello(client);
        }

        @Override
        public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
            if (!(link.getAttachment() instanceof ClientConnection client)
                    || client.state == ClientConnection.State.CLOSED) {
                return;
            }
            client.lastReceiveNs = clock.nanoTime();
            try {
                dispatchFrame(client, buffer, offset, length);
            } catch (ProtocolException exception) {
                closeConnection(client, CloseReason.PROTOCOL_ERROR, requireNonNull(exception.getMessage()));
            }
        }

        private void dispatchFrame(ClientConnection client, DirectBuffer buffer, int offset, int length) {
            String defect = MessageValidator.findRequestDefect(MessageRole.CLIENT_FRAME, buffer, offset, length);
            if (defect != null) {
                if (client.state == ClientConnection.State.AWAITING_LOGIN
                        && length >= Messages.HEADER_BYTES
                        && Messages.getTemplateId(buffer, offset) == LoginDecoder.TEMPLATE_ID
                        && !MessageVersions.isSupported(Messages.getVersion(buffer, offset))) {
                    sessions.rejectLogin(client, LoginStatus.UNSUPPORTED_VERSION, 0);
                    return;
                }
                throw new ProtocolException(defect);
            }
            int templateId = Messages.getTemplateId(buffer, offset);
            if (templateId == HeartbeatDecoder.TEMPLATE_ID) {
                return;
            }
            if (!client.isFrameExpected(templateId)) {
                throw new ProtocolException("templateId=" + templateId + " is not valid in state=" + client.state);
            }
            switch (templateId) {
                case RequestsDecoder.TEMPLATE_ID ->
                    intake.onRequests(client, wrapDecoder(requestsDecoder, buffer, offset));
                case ReadDecoder.TEMPLATE_ID -> reads.onRead(client, wrapDecoder(readDecoder, buffer, offset));
                case LoginDecoder.TEMPLATE_ID -> sessions.onLogin(client, wrapDecoder(loginDecoder, buffer, offset));
                case SubscribeDecoder.TEMPLATE_ID ->
                    subscriptions.onSubscribe(client, wrapDecoder(subscribeDecoder, buffer, offset));
                case UnsubscribeDecoder.TEMPLATE_ID ->
                    SubscriptionService.onUnsubscribe(client, wrapDecoder(unsubscribeDecoder, buffer, offset));
                case LogoutDecoder.TEMPLATE_ID -> {
                    if (client.isLoggedIn()) {
                        client.state = ClientConnection.State.LOGGING_OUT;
                        outcomes.finishLogoutIfAnswered(client);
                    } else {
                        closeConnection(client, CloseReason.LOGGED_OUT, "");
                    }
                }
                default -> throw new IllegalStateException("templateId=" + templateId + " has no handler");
            }
        }

        @Override
        public void onOversizedFrame(Link link, long frameBytes) {
            if (link.getAttachment() instanceof ClientConnection client) {
                closeConnection(
                        client,
                        CloseReason.PROTOCOL_ERROR,
                        "frame length=" + frameBytes + " exceeds " + LinkKind.CLIENT.getMaxFrameBytesToServer());
            }
        }

        @Override
        public void onClose(Link link, String reason) {
            if (link.getAttachment() instanceof ClientConnection client) {
                releaseConnection(client);
            }
        }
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
        public void onOutputs(DirectBuffer buffer, int offset, int length) {
            int recordOffset = offset;
            while (recordOffset < offset + length) {
                int messageOffset = recordOffset + OutputRecord.HEADER_BYTES;
                int messageLength = OutputRecord.getMessageLength(buffer, recordOffset);
                switch (Messages.getTemplateId(buffer, messageOffset)) {
                    case ResultDecoder.TEMPLATE_ID -> outcomes.onResult(buffer, messageOffset, messageLength);
                    case LoginOutputDecoder.TEMPLATE_ID ->
                        sessions.onLoginOutput(wrapDecoder(loginDecoder, buffer, messageOffset));
                    case RequestsIgnoredOutputDecoder.TEMPLATE_ID ->
                        outcomes.onRequestsIgnored(wrapDecoder(ignoredDecoder, buffer, messageOffset));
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
