package com.lucerna.exchange.client;

import com.lucerna.exchange.client.connection.FrameCodecs;
import com.lucerna.exchange.client.connection.GatewayConnector;
import com.lucerna.exchange.client.connection.GatewayMonitor;
import com.lucerna.exchange.client.request.PendingReads;
import com.lucerna.exchange.client.request.RequestSender;
import com.lucerna.exchange.client.request.SubmissionOrder;
import com.lucerna.exchange.client.stream.StreamListener;
import com.lucerna.exchange.client.stream.Subscription;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.BookQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ClosingDecoder;
import com.lucerna.exchange.protocol.sbe.DrainingDecoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.HeartbeatDecoder;
import com.lucerna.exchange.protocol.sbe.HeartbeatReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ListenKeyEndedDecoder;
import com.lucerna.exchange.protocol.sbe.LoginReplyDecoder;
import com.lucerna.exchange.protocol.sbe.OutcomeUnknownDecoder;
import com.lucerna.exchange.protocol.sbe.ReadRefusedDecoder;
import com.lucerna.exchange.protocol.sbe.ReadReplyDecoder;
import com.lucerna.exchange.protocol.sbe.RebalanceDecoder;
import com.lucerna.exchange.protocol.sbe.RefusalReason;
import com.lucerna.exchange.protocol.sbe.RefusedDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.transport.Link;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One exactly-once session. It reconnects, resends what is unanswered and resumes its subscriptions by itself, and
 * allocates nothing per request. Use it only on the thread of its {@link SessionGroup}; {@link ExchangeClient} is the
 * thread-safe interface.
 *
 * <p>{@code MARKET} streams and book pages use a second connection, opened at the first such subscription, so that results
 * never wait behind them in a socket or in the gateway.
 */
public final class ExchangeSession {
    /** Returned by {@link #submit} when it takes nothing. */
    public static final long NOT_SUBMITTED = -1;

    private static final int IDLE_TIMEOUT_MS = 15_000;
    /** A gateway refuses a read that it has held for this long. */
    private static final int GATEWAY_READ_TIMEOUT_MS = 5_000;

    private static final int CUT_OFF_INTERVAL_MS = 500;

    final SubmissionOrder submissionOrder = new SubmissionOrder();
    final SessionStreams streams;
    final GatewayMonitor monitor;
    private final SessionGroup group;
    private final SessionOptions options;
    private final SessionListener listener;
    private final FrameCodecs codecs;
    private final GatewayConnector connector;
    private final RequestSender requests;
    private final PendingReads reads;
    private final AnswerReporter answers;
    private final ExchangeClock clock;

    /** The index among the group's sessions. */
    int groupIndex;

    /** Whether the group skips {@link #runTimers} until the next heartbeat. Whatever can start a timeout must end that. */
    private boolean areTimersSuspended;

    private long lastReadId;
    private boolean hasLoggedIn;
    private boolean isClosed;
    private boolean isFlushScheduled;

    /** Whether the gateway has reported a lost majority since the last result or login. A delay alone never sets it. */
    private boolean isMajorityLost;

    /** Whether this session has reported a request as unknown by itself, and has had no reply since. */
    private boolean isReplyOverdue;

    /** The time at which a subscriber next reports that its gateway is silent. */
    private long nextCutOffMs = Long.MIN_VALUE;

    private int accountId;
    /** The later of the last reply received and the last time at which the gateway owed no reply. */
    private long silenceStartMs;

    ExchangeSession(SessionGroup group, SessionOptions options, SessionListener listener) {
        this.group = group;
        this.options = options;
        this.listener = listener;
        this.codecs = group.context.codecs;
        this.connector = new GatewayConnector(new ConnectorEvents(), group.context, options);
        this.monitor = connector.getMonitor();
        this.requests = new RequestSender(codecs, listener::onOutcomeUnknown);
        this.clock = new ExchangeClock(group);
        this.reads = new PendingReads(codecs);
        this.answers = new AnswerReporter(requests, reads, codecs.replyView, listener);
        this.streams = new SessionStreams(this, group, options, listener);
    }

    /** Goes online at the next gateway, or moves there if it is online. */
    public void connect() {
        if (!isClosed) {
            resumeTimers();
            connector.preferNextGateway();
        }
    }

    void preferGateway(int gatewayIndex) {
        resumeTimers();
        connector.preferGateway(gatewayIndex);
    }

    /**
     * Submits a batch, which is logged and executed together, and clears {@code commands}.
     *
     * @return the sequence number of the first command, or {@link #NOT_SUBMITTED} before the first login, after
     *     {@link #close()} and when too many requests are pending
     */
    public long submit(Commands commands) {
        MessageListWriter list = commands.getList();
        try {
            commands.checkFrameLimits();
            if (options.subAccountId() != 0) {
                throw new IllegalArgumentException("a session with subAccountId=" + options.subAccountId()
                        + " only reads; use a key of that sub-account");
            }
            submissionOrder.recordBatch(list);
            if (!hasLoggedIn
                    || isClosed
                    || requests.getPendingCount() + list.getMessageCount() > options.maxPendingRequests()) {
                return NOT_SUBMITTED;
            }
            scheduleFlush();
            // Reads the clock, because a submit may be the thread's first action after a pause.
            long expiresAtMs = clock.encodeExpiry(group.readSubmitTimeMs(), options.requestLifetimeMs());
            return requests.appendBatch(list, expiresAtMs, group.getNowMs());
        } finally {
            list.clear();
        }
    }

    /** Sends a query made by {@link Queries}, and returns the id that its reply or refusal will carry. */
    public long read(byte[] query) {
        ExchangeSession target = isBookQuery(query) ? streams.selectSession(FeedKind.MARKET) : this;
        target.scheduleFlush();
        target.reads.addRead(++lastReadId, query, group.getNowMs(), target.getLink());
        return lastReadId;
    }

    private static boolean isBookQuery(byte[] query) {
        return query.length >= Messages.HEADER_BYTES
                && Messages.getTemplateId(new UnsafeBuffer(query), 0) == BookQueryDecoder.TEMPLATE_ID;
    }

    /**
     * Subscribes to a stream. One session takes either {@code ACCOUNT} or {@code FILLS}, which both ignore {@code marketId}.
     *
     * @param fromSequence the first event expected, or 0 for the next one, which leaves an existing subscription as it is
     * @throws IllegalStateException if the session has the other of those two feeds
     */
    public Subscription subscribe(FeedKind feed, int marketId, long fromSequence) {
        startStream(feed, marketId, fromSequence);
        return streams.consumers.addCall(feed, marketId);
    }

    /** As {@link #subscribe}, for a consumer that holds the {@link Subscription} of {@link #addStreamListener}. */
    public void startStream(FeedKind feed, int marketId, long fromSequence) {
        ExchangeSession target = streams.openSession(feed);
        target.scheduleFlush();
        target.streams.subscriptions.addSubscription(feed, marketId, fromSequence, 0, 0, target.getLink());
    }

    /** Gives a stream's notifications to {@code consumer} too, and keeps the stream open for it. This starts no stream. */
    public Subscription addStreamListener(FeedKind feed, int marketId, StreamListener consumer) {
        return streams.consumers.addListener(feed, marketId, consumer);
    }

    /**
     * Lets {@code onEvent} handle a run of one market's events at once. Takes the received events that continue its event, and
     * returns their total bytes. They follow that event in {@code buffer}, each after its length as a little-endian int32.
     * Returns 0 at a second call, and while any stream has a listener of its own.
     */
    public int takeFollowingEvents(DirectBuffer buffer) {
        ExchangeSession source = streams.selectSession(FeedKind.MARKET);
        Link link = source.getLink();
        return link == null || streams.consumers.hasListeners()
                ? 0
                : source.streams.subscriptions.takeFollowingEvents(link, buffer);
    }

    boolean isSubscribed(FeedKind feed, int marketId) {
        return streams.selectSession(feed).streams.subscriptions.hasSubscription(feed, marketId);
    }

    /**
     * Returns a future of true once the subscription runs: from then on each event is delivered, or a gap is reported. Its
     * value is false if there is no such subscription, or if it ends first.
     */
    public CompletableFuture<Boolean> getSubscriptionStart(FeedKind feed, int marketId) {
        return streams.selectSession(feed).streams.subscriptions.getStart(feed, marketId);
    }

    /** Returns the sequence number of a subscription's next event, which is 0 while unknown, or nothing without a subscription. */
    public OptionalLong findNextSequence(FeedKind feed, int marketId) {
        return streams.selectSession(feed).streams.subscriptions.findNextSequence(feed, marketId);
    }

    /** Returns the sequence number of the last event that the {@code ACCOUNT} subscription delivered, or -1 without one. */
    public long getLastAccountSequence() {
        return streams.subscriptions.getLastSequence(FeedKind.ACCOUNT, 0);
    }

    /** Subscribes to the conflated feed: the best {@code levelCount} levels, at most once in {@code intervalMs}. */
    public void subscribeDepth(int marketId, int levelCount, int intervalMs) {
        scheduleFlush();
        streams.subscriptions.addSubscription(FeedKind.DEPTH, marketId, 0, levelCount, intervalMs, connector.getLink());
    }

    /** Ends a stream for all of its consumers. */
    public void unsubscribe(FeedKind feed, int marketId) {
        streams.consumers.removeAll(feed, marketId);
    }

    void endSubscription(FeedKind feed, int marketId) {
        scheduleFlush();
        streams.subscriptions.removeSubscription(feed, marketId, getLink());
    }

    /** Goes offline until {@link #connect()}, without cancel-on-disconnect if the group runs until {@link SessionGroup#getLogoutCompletion()}. Unanswered requests are kept. */
    public void logOut() {
        resumeTimers();
        flush();
        streams.suspendStreams();
        connector.logOut();
    }

    /**
     * Goes offline until {@link #connect()} without telling the gateway, and returns the link, which the caller closes.
     * This is how a test stages a lost or a silent connection.
     */
    public @Nullable Link detachLink() {
        resumeTimers();
        streams.suspendStreams();
        return connector.detachLink();
    }

    /** Returns the present link, or null while there is none. */
    public @Nullable Link getLink() {
        return connector.getLink();
    }

    /** Returns the link that carries {@code feed}, or null while there is none. */
    public @Nullable Link getLink(FeedKind feed) {
        return streams.selectSession(feed).getLink();
    }

    /** Logs out for good. Requests that were sent and not answered are reported as unknown. */
    public void close() {
        if (!isClosed) {
            logOut();
            isClosed = true;
            expireHeldRequests(Long.MAX_VALUE);
            streams.closeStreams();
        }
    }

    public boolean isConnected() {
        return connector.getLink() != null;
    }

    public boolean hasLoggedIn() {
        return hasLoggedIn;
    }

    public boolean isClosed() {
        return isClosed;
    }

    /** Returns whether the session has failed because the exchange was restored, so that what it reported may be undone. */
    public boolean isHistoryReplaced() {
        return connector.isHistoryReplaced();
    }

    public int getAccountId() {
        return accountId;
    }

    /** Returns the index in {@link SessionOptions#gateways()} of the gateway in use or being tried. */
    public int getGatewayIndex() {
        return connector.getGatewayIndex();
    }

    /** Returns the number of requests from the oldest one without a final outcome to the newest. */
    public int getPendingCount() {
        return requests.getPendingCount();
    }

    public long getResentCount() {
        return requests.getResentCount();
    }

    /** Returns an estimate of the exchange's log time, in Unix milliseconds. */
    public long getLogTimeMs() {
        return clock.getLogTimeMs(group.readClockMs());
    }

    void scheduleFlush() {
        resumeTimers();
        if (!isAwaitingReply()) {
            silenceStartMs = group.getNowMs();
        }
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            group.scheduleFlush(this);
        }
    }

    private boolean isAwaitingReply() {
        return requests.isAwaitingReply() || isReplyOverdue || !reads.isEmpty();
    }

    void flush() {
        isFlushScheduled = false;
        Link link = connector.getLink();
        if (link != null) {
            requests.sendWaiting(link);
            link.flush();
        }
    }

    void runTimers() {
        resumeTimers();
        long nowMs = group.getNowMs();
        connector.runTimers(nowMs);
        Link link = connector.getLink();
        long silenceMs = group.getPolledUntilMs() - silenceStartMs;
        if (link == null) {
            expireHeldRequests(nowMs - options.holdTimeoutMs());
        } else if (group.getPolledUntilMs() - monitor.getLastReceiveMs() > IDLE_TIMEOUT_MS) {
            connector.replaceLink("the gateway was silent for " + (nowMs - monitor.getLastReceiveMs()) + " ms");
        } else if (isAwaitingReply() && silenceMs > getReplyTimeoutMs()) {
            connector.replaceLink("the gateway was silent for " + silenceMs + " ms");
        } else {
            if (requests.isAwaitingReply()) {
                connector.sampleRequestAge(requests.getOldestSequence(), nowMs - requests.getOldestSubmitTimeMs());
            } else if (requests.hasWaiting()) {
                // The window is full of requests whose outcome is unknown.
                Refusal refusal = isMajorityLost ? Refusal.NO_MAJORITY : Refusal.OVERLOADED;
                requests.refuseUnsent(
                        nowMs - options.holdTimeoutMs(), sequence -> listener.onRefused(sequence, refusal, 0));
            }
            reportOverdueRequests(nowMs);
            expireReads(nowMs);
            superviseGateway(link, nowMs);
            if (requests.getPendingCount() > 0) {
                connector.repeatSearchIfCutOff();
            } else if (!isAwaitingReply() && connector.isSettled() && !monitor.isWaiting()) {
                areTimersSuspended = true;
                group.setTimerDueTime(this, monitor.getNextHeartbeatMs(isWatched()));
            }
        }
    }

    private void resumeTimers() {
        if (areTimersSuspended) {
            areTimersSuspended = false;
            group.setTimerDueTime(this, SessionGroup.ALWAYS_DUE);
        }
    }

    /** Returns whether the gateway's silence must be noticed within seconds. */
    private boolean isWatched() {
        return !streams.subscriptions.isEmpty() || options.cancelOnDisconnect();
    }

    /** A gateway's notice of an unknown outcome takes a round trip longer over a congested link, which a new connection would share. */
    private long getReplyTimeoutMs() {
        return options.responseTimeoutMs() + Math.min(monitor.getRoundTripMs(), options.responseTimeoutMs());
    }

    /**
     * A gateway times a request from when it reads it, which is too late for P10 after a resend or in a paced burst. The
     * added eighth lets the gateway's own answer, which may be a refusal, arrive first.
     */
    private void reportOverdueRequests(long nowMs) {
        if (requests.reportSentAsUnknown(nowMs - options.holdTimeoutMs() - options.holdTimeoutMs() / 8)) {
            isReplyOverdue = true;
        }
    }

    /** A resend restarts the gateway's timeout, so the total is bounded here. */
    private void expireReads(long nowMs) {
        if (!reads.isEmpty()) {
            reads.listReadIds(nowMs - GATEWAY_READ_TIMEOUT_MS - options.responseTimeoutMs())
                    .forEach(readId -> answers.refuseRead(readId, Refusal.OVERLOADED));
        }
    }

    /** The link stays in use until another gateway accepts the login, so a gateway that is only slow causes no disconnect. */
    private void superviseGateway(Link link, long nowMs) {
        boolean hasSubscriptions = !streams.subscriptions.isEmpty();
        if (nowMs >= monitor.getNextHeartbeatMs(isWatched())
                || (isAwaitingReply() && monitor.isReplyLate(silenceStartMs))) {
            monitor.sendHeartbeat(link, group.readClockMs());
            scheduleFlush();
        }
        long silenceMs = monitor.getSilenceMs(group.getPolledUntilMs());
        connector.checkSilence(silenceMs, isAwaitingReply());
        if (hasSubscriptions && silenceMs >= options.responseTimeoutMs() && nowMs >= nextCutOffMs) {
            nextCutOffMs = nowMs + CUT_OFF_INTERVAL_MS;
            listener.onCutOff();
        }
    }

    private void expireHeldRequests(long submitTimeMs) {
        if (requests.getPendingCount() > 0) {
            requests.reportSentAsUnknown(submitTimeMs);
            requests.refuseUnsent(submitTimeMs, sequence -> listener.onRefused(sequence, Refusal.NOT_CONNECTED, 0));
        }
        if (!reads.isEmpty()) {
            reads.listReadIds(submitTimeMs).forEach(readId -> answers.refuseRead(readId, Refusal.NOT_CONNECTED));
        }
    }

    private void handleLogin(Link link, LoginReplyDecoder reply) {
        if (!hasLoggedIn) {
            hasLoggedIn = true;
            requests.startAfter(reply.lastSequence());
        } else if (reply.lastSequence() > requests.getHighestSentSequence()) {
            handleFailure("another client used this session, or the exchange freed it while it was disconnected;"
                    + " lastSequence=" + reply.lastSequence());
            return;
        }
        accountId = reply.accountId();
        isMajorityLost = false;
        isReplyOverdue = false;
        silenceStartMs = group.getNowMs();
        clock.addSample(reply.timeMs(), reply.requestTimeMs());
        requests.restartSending(reply.windowSize());
        requests.sendWaiting(link);
        reads.resendAll(link);
        streams.resumeStreams(link);
        scheduleFlush();
        listener.onLogin(reply);
    }

    void handleFailure(String reason) {
        Link link = detachLink();
        if (link != null) {
            link.close();
        }
        close();
        listener.onFailure(reason);
    }

    private void handleFrame(DirectBuffer buffer, int offset, int length) {
        int templateId = Messages.getTemplateId(buffer, offset);
        if (streams.handleFrame(templateId, buffer, offset, length)) {
            return;
        }
        // A gateway that cannot hear this client still sends heartbeats and stream notices. It may hold a read
        // for longer than responseTimeoutMs, if a follower or an archive is slow, but never a request.
        boolean isReply = templateId == HeartbeatReplyDecoder.TEMPLATE_ID
                ? !requests.isAwaitingReply() && !isReplyOverdue
                : templateId != HeartbeatDecoder.TEMPLATE_ID;
        if (isReply) {
            silenceStartMs = group.getNowMs();
            isReplyOverdue = false;
        }
        switch (templateId) {
            case ResultDecoder.TEMPLATE_ID -> {
                connector.handleService();
                isMajorityLost = false;
                ResultDecoder result = Messages.wrapDecoder(codecs.result, buffer, offset);
                if (result.codeRaw() == ResultCode.EXPIRED.value()) {
                    clock.handleExpiry(result.timeMs());
                }
                answers.handleResult(result);
            }
            case RefusedDecoder.TEMPLATE_ID -> {
                RefusedDecoder refused = Messages.wrapDecoder(codecs.refused, buffer, offset);
                if (refused.reason() == RefusalReason.OVERLOADED) {
                    connector.handleOverload();
                }
                answers.handleRefusal(refused);
                moveIfCutOff(refused.reason() == RefusalReason.NO_MAJORITY);
            }
            case OutcomeUnknownDecoder.TEMPLATE_ID -> {
                var unknown = Messages.wrapDecoder(new OutcomeUnknownDecoder(), buffer, offset);
                for (int index = 0; index < unknown.count(); index++) {
                    requests.handleUnknown(unknown.firstSequence() + index);
                }
                isMajorityLost = unknown.isCutOff() == Flag.YES;
                moveIfCutOff(isMajorityLost);
            }
            case ReadReplyDecoder.TEMPLATE_ID -> {
                connector.handleService();
                answers.handleReadReply(Messages.wrapDecoder(codecs.readReply, buffer, offset));
            }
            case ReadRefusedDecoder.TEMPLATE_ID -> {
                var refused = Messages.wrapDecoder(new ReadRefusedDecoder(), buffer, offset);
                answers.refuseRead(refused.readId(), Refusal.fromWire(refused.reason()));
                moveIfCutOff(refused.reason() == RefusalReason.NO_MAJORITY);
            }
            case HeartbeatDecoder.TEMPLATE_ID -> {
                HeartbeatDecoder heartbeat = Messages.wrapDecoder(codecs.gatewayHeartbeat, buffer, offset);
                clock.addSample(heartbeat.timeMs(), heartbeat.requestTimeMs());
            }
            case ListenKeyEndedDecoder.TEMPLATE_ID ->
                listener.onListenKeyEnded(Messages.wrapDecoder(new ListenKeyEndedDecoder(), buffer, offset)
                        .generation());
            case RebalanceDecoder.TEMPLATE_ID -> connector.preferNextGateway();
            case DrainingDecoder.TEMPLATE_ID -> connector.handleDraining();
            case ClosingDecoder.TEMPLATE_ID -> connector.handleClosing(buffer, offset);
            default -> {}
        }
        if (requests.hasWaiting()) {
            scheduleFlush();
        }
    }

    private void moveIfCutOff(boolean isGatewayCutOff) {
        if (isGatewayCutOff) {
            connector.handleCutOff();
        }
    }

    private final class ConnectorEvents implements GatewayConnector.Session {
        @Override
        public boolean hasLoggedIn() {
            return hasLoggedIn;
        }

        @Override
        public void handleLogin(Link link, LoginReplyDecoder reply) {
            ExchangeSession.this.handleLogin(link, reply);
        }

        @Override
        public void handleFrame(DirectBuffer buffer, int offset, int length) {
            resumeTimers();
            ExchangeSession.this.handleFrame(buffer, offset, length);
        }

        @Override
        public void handleDisconnect(String reason) {
            resumeTimers();
            listener.onDisconnect(reason);
        }

        @Override
        public void reportCutOff() {
            resumeTimers();
            listener.onCutOff();
        }

        @Override
        public void handleFailure(String reason) {
            ExchangeSession.this.handleFailure(reason);
        }
    }
}
