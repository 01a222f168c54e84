package com.lucerna.exchange.client.connection;

import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.protocol.MessageValidator;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AbsenceEncoder;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.ClosingDecoder;
import com.lucerna.exchange.protocol.sbe.CutOffDecoder;
import com.lucerna.exchange.protocol.sbe.DrainingDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.HeartbeatReplyDecoder;
import com.lucerna.exchange.protocol.sbe.HelloDecoder;
import com.lucerna.exchange.protocol.sbe.LoginEncoder;
import com.lucerna.exchange.protocol.sbe.LoginReplyDecoder;
import com.lucerna.exchange.protocol.sbe.SelectSubAccountEncoder;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a gateway and logs in, with backoff. The session's present link stays in use until the new login is accepted,
 * so that leaving a draining or slow gateway does not look like a disconnect.
 */
public final class GatewayConnector implements LinkListener {
    public static final String HISTORY_REPLACED =
            "the exchange was restored, and its history was replaced; discard all books, orders and positions, and start a new session";

    private static final String UNAVAILABLE_REASON = "the cluster is unavailable";
    private static final int MIN_BACKOFF_MS = 20;
    private static final int MAX_BACKOFF_MS = 500;
    private static final int MIN_SEARCH_INTERVAL_MS = 250;
    private static final int MIN_FEED_SEARCH_INTERVAL_MS = 2_000;
    private static final int MAX_SEARCH_INTERVAL_MS = 16_000;

    /** A TLS handshake may queue behind thousands of others, so it gets longer than a reply does. */
    private static final int CONNECT_TIMEOUT_FACTOR = 2;
    /** Each timeout doubles the next one: abandoning queued handshakes in a login storm only lengthens the queue. */
    private static final int MAX_TIMEOUT_DOUBLINGS = 3;
    /**
     * A first login exceeds the previous client's connection number by far, and each reconnect adds one. So a client
     * whose slot was taken over is told that it is stale, and never mistakes the other client's results for its own.
     */
    private static final long TAKEOVER_MARGIN = 1_000_000;

    private static final long NOT_ABSENT = Long.MAX_VALUE;

    /** Why a connected session tries one other gateway. */
    private enum SearchCause {
        NONE,
        /** The gateway has reported that it reaches no leader. */
        NO_LEADER,
        /** A heartbeat has had no answer. */
        SILENCE,
        /** The gateway reaches the leader, and has reported a stalled feed. */
        FEED_STALL
    }

    /** The session that a connector serves. */
    public interface Session {
        boolean hasLoggedIn();

        void handleLogin(Link link, LoginReplyDecoder reply);

        void handleFrame(DirectBuffer buffer, int offset, int length);

        void handleDisconnect(String reason);

        /** Reports a {@code CutOff} notice of the present gateway. */
        void reportCutOff();

        /** Reports that no further login can succeed. */
        void handleFailure(String reason);
    }

    private final Session session;
    private final ConnectionContext context;
    private final ConnectionOptions options;
    /** The first gateway, then the others at random, so that the clients of a failed one spread over all the others. */
    private final List<Integer> gatewayOrder;

    private final GatewayBalancer balancer;
    private final GatewayMonitor monitor;
    private final ParallelAttempts parallelAttempts;
    private final Backoff searchBackoff;

    /** A login does not reset it, because the next gateway's feeds may stall for the same reason. */
    private final Backoff feedSearchBackoff;

    private final SlownessDetector slownessDetector = new SlownessDetector();

    private @Nullable Link candidate;
    private @Nullable Link established;
    private boolean isConnecting;
    private boolean isLoginSent;

    /** Whether the established link has ended while the candidate's login was in flight. */
    private boolean isLinkSuperseded;

    private int orderIndex;
    private int preferredIndex;
    private int failureCount;
    private int timeoutCount;

    /** How often a parallel attempt has replaced the candidate. Each doubles their delay, so a slow gateway gets its turn. */
    private int replacementCount;

    /** Since when the session has known that it has no connection. */
    private long absenceStartMs = NOT_ABSENT;

    private long deadlineMs;
    private long connectionNumber;
    private long historyId;
    private boolean isHistoryReplaced;

    /** Whether the gateway's last answer said that it reaches no leader. */
    private boolean isGatewayCutOff;

    private SearchCause searchCause = SearchCause.NONE;
    private int searchCount;
    private int establishedIndex;
    private InetSocketAddress establishedAddress;

    public GatewayConnector(Session session, ConnectionContext context, ConnectionOptions options) {
        this.session = session;
        this.context = context;
        this.options = options;
        gatewayOrder = new ArrayList<>(
                IntStream.range(0, options.gateways().size()).boxed().toList());
        Collections.shuffle(gatewayOrder.subList(1, gatewayOrder.size()), context.random);
        orderIndex = gatewayOrder.size() - 1;
        establishedAddress = getAddress(establishedIndex);
        monitor = new GatewayMonitor(context);
        // With cancel-on-disconnect it stays below the default grace period, which a failed login starts if it has
        // executed.
        searchBackoff = new Backoff(
                context,
                MIN_SEARCH_INTERVAL_MS,
                options.cancelOnDisconnect() ? MIN_SEARCH_INTERVAL_MS : MAX_SEARCH_INTERVAL_MS);
        feedSearchBackoff = new Backoff(context, MIN_FEED_SEARCH_INTERVAL_MS, MAX_SEARCH_INTERVAL_MS);
        parallelAttempts = new ParallelAttempts(gatewayOrder.size());
        balancer = new GatewayBalancer(
                context,
                options,
                gatewayOrder.stream().map(options.gateways()::get).toList());
    }

    /** Starts on the next gateway, to which the session from now on returns after a failure. */
    public void preferNextGateway() {
        if (!isConnecting) {
            startConnecting();
            preferredIndex = orderIndex;
        }
    }

    /** Makes the gateway at {@code gatewayIndex} of the options the preferred one, and moves there unless it is in use. */
    public void preferGateway(int gatewayIndex) {
        preferredIndex = gatewayOrder.indexOf(gatewayIndex);
        if (established == null || orderIndex != preferredIndex) {
            moveTo(preferredIndex);
        }
    }

    /** Starts on the next gateway, unless an attempt is under way. */
    private void startConnecting() {
        if (!isConnecting) {
            balancer.cancelComparison();
            isConnecting = true;
            failureCount = 0;
            timeoutCount = 0;
            replacementCount = 0;
            startAttempt();
        }
    }

    /**
     * Leaves a draining gateway, for the preferred one if that is another. Otherwise a rolling restart would collect
     * ever more sessions on the gateways that restart last.
     */
    public void handleDraining() {
        searchCause = SearchCause.NONE;
        if (orderIndex == preferredIndex) {
            startConnecting();
        } else {
            moveTo(preferredIndex);
        }
    }

    /**
     * Tries one other gateway, because this one reaches no leader. If the majority is lost every gateway refuses the login,
     * so the session stays, and the interval between its attempts doubles.
     */
    public void handleCutOff() {
        isGatewayCutOff = true;
        if (searchCause != SearchCause.NONE) {
            searchCause = SearchCause.NO_LEADER;
        }
        startSearch(SearchCause.NO_LEADER, searchBackoff);
    }

    private void startSearch(SearchCause cause, Backoff backoff) {
        if (isConnecting || established == null || gatewayOrder.size() == 1 || !backoff.isDue()) {
            return;
        }
        backoff.recordUse();
        int targetIndex =
                (orderIndex + 1 + Math.floorMod(searchCount++, gatewayOrder.size() - 1)) % gatewayOrder.size();
        if (context.unavailableGateways.tryStartSearch(getAddress(targetIndex), context.getNowMs())) {
            searchCause = cause;
            moveTo(targetIndex);
        }
    }

    /** A frozen or lost gateway sends no {@code CutOff}, so {@code silenceMs} after a heartbeat starts a search too. */
    public void checkSilence(long silenceMs, boolean isAwaitingReply) {
        if (silenceMs >= options.responseTimeoutMs()
                || (isAwaitingReply && silenceMs >= monitor.getAnswerTimeoutMs() && !balancer.isHolding())) {
            startSearch(SearchCause.SILENCE, searchBackoff);
        }
    }

    /** Stays with the established link. */
    private void endSearch() {
        closeCandidate();
        searchCause = SearchCause.NONE;
        isConnecting = false;
        orderIndex = establishedIndex;
    }

    private InetSocketAddress getAddress(int gatewayOrderIndex) {
        return options.gateways().get(gatewayOrder.get(gatewayOrderIndex));
    }

    /** Records that the cluster has answered through the present gateway. */
    public void handleService() {
        context.unavailableGateways.removeGateway(establishedAddress);
        isGatewayCutOff = false;
        searchBackoff.reset();
    }

    /** Continues the search for a session that gets no further refusal, because it waits for unknown outcomes. */
    public void repeatSearchIfCutOff() {
        if (isGatewayCutOff) {
            handleCutOff();
        }
    }

    private void moveTo(int targetIndex) {
        if (!isConnecting) {
            orderIndex = targetIndex - 1;
            startConnecting();
        }
    }

    /** Takes a periodic sample of the oldest request that awaits its answer. Only a slow heartbeat can then blame the gateway. */
    public void sampleRequestAge(long sequence, long ageMs) {
        if (slownessDetector.addSample(sequence, ageMs, context.getNowMs())
                && !isConnecting
                && balancer.handleSlowRequests(ageMs)) {
            monitor.requestHeartbeat();
        }
    }

    /** Records a refusal for overload, during which a probe would only add to the load. */
    public void handleOverload() {
        balancer.handleOverload();
    }

    /** Ends the established link with a {@code Logout}, and also the link of a login in flight, which may take the session. */
    public void logOut() {
        boolean isConfirmationAwaited = options.cancelOnDisconnect() && (established != null || isConnecting);
        List<Link> awaitedLinks = new ArrayList<>();
        if (isConfirmationAwaited && candidate != null && isLoginSent) {
            awaitedLinks.add(candidate);
            candidate = null;
        }
        Link link = detachLink();
        if (link != null) {
            context.logouts.sendLogout(link);
            if (isConfirmationAwaited) {
                awaitedLinks.add(link);
            } else {
                link.close();
            }
        }
        if (isConfirmationAwaited) {
            context.logouts.addLogout(
                    awaitedLinks, session.hasLoggedIn(), options.responseTimeoutMs(), this::reportUnconfirmedLogout);
        }
    }

    private void reportUnconfirmedLogout() {
        session.handleDisconnect("the logout was not confirmed, so cancel-on-disconnect may fire");
    }

    /** Stops connecting, and returns the established link, whose events are ignored from now on. */
    @Nullable
    public Link detachLink() {
        isConnecting = false;
        searchCause = SearchCause.NONE;
        balancer.cancelComparison();
        closeCandidate();
        Link link = established;
        established = null;
        absenceStartMs = NOT_ABSENT;
        return link;
    }

    @Nullable
    public Link getLink() {
        return established;
    }

    public GatewayMonitor getMonitor() {
        return monitor;
    }

    public boolean isHistoryReplaced() {
        return isHistoryReplaced;
    }

    public int getGatewayIndex() {
        return gatewayOrder.get(orderIndex);
    }

    /** Returns whether {@link #runTimers} has nothing to do until a frame arrives, the link ends or another method is called. */
    public boolean isSettled() {
        return established != null && !isConnecting && balancer.isSettled(preferredIndex);
    }

    public void runTimers(long nowMs) {
        if (isConnecting && nowMs >= deadlineMs) {
            if (candidate == null) {
                startAttempt();
            } else {
                timeoutCount = Math.min(timeoutCount + 1, MAX_TIMEOUT_DOUBLINGS);
                failAttempt("the login timed out");
            }
        } else if (candidate != null && !isLoginSent) {
            startParallelAttemptIfDue(nowMs);
        } else if (!isConnecting && established != null) {
            int targetIndex = balancer.pollMove(preferredIndex);
            if (targetIndex != GatewayBalancer.NO_MOVE) {
                moveTo(targetIndex);
            }
        }
    }

    /** A gateway that greets other sessions is busy and not silent, and further handshakes would add to a login storm. */
    private void startParallelAttemptIfDue(long nowMs) {
        Long lastHelloMs = context.lastHelloMsByAddress.get(getAddress(orderIndex));
        if (lastHelloMs != null && nowMs - lastHelloMs < getParallelDelayMs()) {
            return;
        }
        int index = parallelAttempts.pollDueIndex(
                established == null ? ParallelAttempts.NO_INDEX : establishedIndex, nowMs);
        if (index != ParallelAttempts.NO_INDEX) {
            parallelAttempts.addLink(context.network.connect(getAddress(index), LinkKind.CLIENT, this), index);
        }
    }

    /** Makes {@code link} the candidate if it is a parallel attempt, which has then answered first. */
    private void adoptParallelAttempt(Link link) {
        int index = parallelAttempts.removeLink(link);
        if (index != ParallelAttempts.NO_INDEX) {
            closeCandidate();
            replacementCount = Math.min(replacementCount + 1, MAX_TIMEOUT_DOUBLINGS);
            orderIndex = index;
            setCandidate(link);
        }
    }

    /** Handles a {@code Closing} frame. The session's own login at the next gateway is not reported as a disconnect. */
    public void handleClosing(DirectBuffer buffer, int offset) {
        Link link = established;
        boolean isSuperseded =
                Messages.wrapDecoder(new ClosingDecoder(), buffer, offset).reason() == CloseReason.SUPERSEDED;
        if (link != null && isLoginSent && isSuperseded) {
            established = null;
            isLinkSuperseded = true;
            link.close();
        } else {
            if (link != null && isSuperseded) {
                // An abandoned login of this session may have executed. This gateway is known to reach the leader, and
                // the
                // next one may not answer within the grace period of cancel-on-disconnect.
                closeCandidate();
                isConnecting = false;
                searchCause = SearchCause.NONE;
                orderIndex = establishedIndex - 1;
            }
            replaceLink(describeClosing(buffer, offset));
        }
    }

    /** Closes the established link and looks for another gateway. */
    public void replaceLink(String reason) {
        Link link = established;
        if (link != null) {
            established = null;
            link.close();
            startConnecting();
            reportDisconnect(reason);
        }
    }

    private void reportDisconnect(String reason) {
        absenceStartMs = Math.min(absenceStartMs, context.getNowMs());
        session.handleDisconnect(reason);
    }

    private void startAttempt() {
        orderIndex = (orderIndex + 1) % gatewayOrder.size();
        // A session with cancel-on-disconnect cannot spare the time of another session's probe.
        if (established == null
                && !options.cancelOnDisconnect()
                && !context.unavailableGateways.tryStartSearch(getAddress(orderIndex), context.getNowMs())) {
            failAttempt(UNAVAILABLE_REASON);
        } else {
            setCandidate(context.network.connect(getAddress(orderIndex), LinkKind.CLIENT, this));
        }
    }

    private void setCandidate(Link link) {
        long nowMs = context.getNowMs();
        candidate = link;
        deadlineMs = nowMs + (((long) options.responseTimeoutMs() * CONNECT_TIMEOUT_FACTOR) << timeoutCount);
        parallelAttempts.restartAfter(orderIndex, getParallelDelayMs() << replacementCount, nowMs);
    }

    /** A search may follow the loss of a site, which takes the next gateway too. */
    private long getParallelDelayMs() {
        return options.responseTimeoutMs()
                / (searchCause == SearchCause.NO_LEADER || searchCause == SearchCause.SILENCE ? 8 : 2);
    }

    private void failAttempt(String reason) {
        boolean mustReturn = isLinkSuperseded;
        closeCandidate();
        InetSocketAddress address = getAddress(orderIndex);
        if (searchCause != SearchCause.NONE && established != null) {
            context.unavailableGateways.addGateway(address, context.getNowMs());
            endSearch();
            return;
        }

        if (mustReturn) {
            // The failed login has executed, so cancel-on-disconnect's grace period runs. Only that gateway is known to
            // answer.
            orderIndex = establishedIndex - 1;
            failureCount = 0;
        }
        int completedRounds = ++failureCount / options.gateways().size();
        if (completedRounds == 0) {
            startAttempt();
        } else {
            int backoffMs = Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS << Math.min(completedRounds, Byte.SIZE));
            deadlineMs = context.getNowMs() + context.random.nextInt(backoffMs / 2, backoffMs);
        }
        if (established == null) {
            reportDisconnect("gateway " + address.getHostString() + ":" + address.getPort() + ": " + reason);
        }
    }

    private void closeCandidate() {
        Link link = candidate;
        candidate = null;
        isLoginSent = false;
        isLinkSuperseded = false;
        parallelAttempts.closeLinks();
        if (link != null) {
            link.close();
        }
    }

    @Override
    public void onOpen(Link link) {
        // The gateway speaks first.
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
        try {
            MessageValidator.checkServerFrame(buffer, offset, length);
        } catch (MalformedFrameException exception) {
            link.close();
            onClose(link, "malformed frame: " + exception.getMessage());
            return;
        }
        if (link != established) {
            adoptParallelAttempt(link);
        }
        if (link == established) {
            handleEstablishedFrame(buffer, offset, length);
            // The gateway has answered before another one could, so it was only slow.
            if (searchCause == SearchCause.SILENCE && !isLoginSent && established != null) {
                endSearch();
            }
        } else if (link == candidate) {
            switch (Messages.getTemplateId(buffer, offset)) {
                case HelloDecoder.TEMPLATE_ID ->
                    sendLogin(link, Messages.wrapDecoder(new HelloDecoder(), buffer, offset));
                case LoginReplyDecoder.TEMPLATE_ID ->
                    handleLoginReply(link, Messages.wrapDecoder(new LoginReplyDecoder(), buffer, offset));
                case ClosingDecoder.TEMPLATE_ID -> failAttempt(describeClosing(buffer, offset));
                case DrainingDecoder.TEMPLATE_ID -> failAttempt("it is draining");
                default -> {}
            }
        } else {
            context.logouts.handleFrame(link, buffer, offset);
        }
    }

    private void handleEstablishedFrame(DirectBuffer buffer, int offset, int length) {
        monitor.recordFrame();
        int templateId = Messages.getTemplateId(buffer, offset);
        if (templateId == CutOffDecoder.TEMPLATE_ID) {
            if (Messages.wrapDecoder(new CutOffDecoder(), buffer, offset).isFeedOnly() == Flag.YES) {
                startSearch(SearchCause.FEED_STALL, feedSearchBackoff);
            } else {
                handleCutOff();
            }
            session.reportCutOff();
            return;
        }
        if (templateId == HeartbeatReplyDecoder.TEMPLATE_ID) {
            long roundTripMs = monitor.recordReply(Messages.wrapDecoder(context.codecs.heartbeatReply, buffer, offset)
                    .clientTimeMs());
            if (!isConnecting) {
                balancer.recordRoundTrip(roundTripMs);
            }
        }
        session.handleFrame(buffer, offset, length);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void onClose(Link link, String reason) {
        if (link == established && isLoginSent) {
            // A request that crosses the gateway's close causes a reset, which can discard the SUPERSEDED notice. If
            // the login
            // fails, failAttempt reports the disconnect.
            established = null;
            isLinkSuperseded = true;
            absenceStartMs = Math.min(absenceStartMs, context.getNowMs());
        } else if (link == established) {
            replaceLink(reason);
        } else if (link == candidate) {
            failAttempt(reason);
        } else if (parallelAttempts.removeLink(link) == ParallelAttempts.NO_INDEX) {
            context.logouts.closeLink(link);
        }
    }

    private static String describeClosing(DirectBuffer buffer, int offset) {
        ClosingDecoder closing = Messages.wrapDecoder(new ClosingDecoder(), buffer, offset);
        return closing.reason() + " " + closing.message();
    }

    private void sendLogin(Link link, HelloDecoder hello) {
        context.lastHelloMsByAddress.put(getAddress(orderIndex), context.getNowMs());
        parallelAttempts.closeLinks();
        if (session.hasLoggedIn() && hello.historyId() != historyId) {
            isHistoryReplaced = true;
            session.handleFailure(HISTORY_REPLACED);
            return;
        }
        if (searchCause == SearchCause.FEED_STALL && established != null && hello.hasFeedStall() == Flag.YES) {
            endSearch();
            return;
        }
        historyId = hello.historyId();
        connectionNumber = session.hasLoggedIn()
                ? connectionNumber + 1
                : Math.max(connectionNumber + 1, TimeUnit.MILLISECONDS.toMicros(context.epochClock.time()));
        sendAbsence(link);
        if (options.subAccountId() != 0) {
            context.codecs.sendMessage(
                    link,
                    context.codecs.writer.begin(new SelectSubAccountEncoder()).subAccountId(options.subAccountId()));
        }
        byte[] challenge = new byte[HelloDecoder.challengeLength()];
        hello.getChallenge(challenge, 0, challenge.length);
        LoginEncoder login = context.codecs
                .writer
                .begin(new LoginEncoder())
                .keyId(options.apiKey().keyId())
                .slot(options.slot())
                .cancelOnDisconnect(options.cancelOnDisconnect() ? Flag.YES : Flag.NO)
                .connectionNumber(connectionNumber);
        byte[] proof = options.apiKey().computeLoginProof(challenge, context.codecs.writer.getBuffer(), 0);
        login.putProof(proof, 0, proof.length);
        context.codecs.sendMessage(link, login);
        link.flush();
        isLoginSent = true;
    }

    /** The previous gateway may be unable to report the disconnect. */
    private void sendAbsence(Link link) {
        if (absenceStartMs != NOT_ABSENT && options.cancelOnDisconnect() && session.hasLoggedIn()) {
            int durationMs = Math.clamp(context.getNowMs() - absenceStartMs, 0, Integer.MAX_VALUE);
            context.codecs.sendMessage(
                    link, context.codecs.writer.begin(new AbsenceEncoder()).durationMs(durationMs));
        }
    }

    private void handleLoginReply(Link link, LoginReplyDecoder reply) {
        if (MessageVersions.isOldRelease(reply.actingVersion())) {
            session.handleFailure("gateway " + getAddress(orderIndex) + MessageVersions.OLD_RELEASE_REFUSAL);
            return;
        }
        switch (reply.status()) {
            case ACCEPTED -> {
                candidate = null;
                Link previous = detachLink();
                if (previous != null) {
                    previous.close();
                }
                established = link;
                establishedIndex = orderIndex;
                establishedAddress = getAddress(orderIndex);
                handleService();
                monitor.handleLogin();
                balancer.handleLogin(orderIndex);
                session.handleLogin(link, reply);
            }
            case UNAVAILABLE -> {
                context.unavailableGateways.addGateway(getAddress(orderIndex), context.getNowMs());
                failAttempt(UNAVAILABLE_REASON);
            }
            case STALE_CONNECTION -> {
                if (session.hasLoggedIn()) {
                    session.handleFailure("another client logged in with keyId="
                            + options.apiKey().keyId() + " slot=" + options.slot());
                } else {
                    connectionNumber = reply.connectionNumber() + TAKEOVER_MARGIN;
                    failAttempt("the connection number was stale");
                }
            }
            default ->
                session.handleFailure("login with keyId=" + options.apiKey().keyId() + " failed: " + reply.status());
        }
    }
}
