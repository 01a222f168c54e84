package com.lucerna.exchange.gateway;

import static java.util.Objects.requireNonNull;

import com.lucerna.exchange.gateway.feed.EventBlock;
import com.lucerna.exchange.gateway.feed.FeedSink;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.sbe.AbsenceDecoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.LoginDecoder;
import com.lucerna.exchange.protocol.sbe.RequestSecretDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsDecoder;
import com.lucerna.exchange.protocol.sbe.ScopesDecoder;
import com.lucerna.exchange.protocol.sbe.SelectSubAccountDecoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import com.lucerna.exchange.transport.Link;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The state of one client connection. Each group of fields is written by the class that its comment names. */
final class ClientConnection implements FeedSink {
    enum State {
        AWAITING_LOGIN,
        LOGGING_IN,
        ACTIVE,
        /** Logged in with the observer key: it has no session in the cluster, and may only read and subscribe. */
        OBSERVING,
        /** The client has logged out, and still awaits results or the confirmation. */
        LOGGING_OUT,
        CLOSED
    }

    final Link link;
    final long openTimeNs;
    private final ClientOutput output;
    private final InputThrottle throttle;
    State state = State.AWAITING_LOGIN;
    long lastReceiveNs;

    // InputThrottle
    boolean isReadPaused;
    InputThrottle.@Nullable Burst burst;

    // ClientTable
    int tableIndex;
    boolean isToldToMove;

    /** The number of leader changes when the cluster was last asked about this session. */
    int validatedLeaderChangeCount;
    /** The number of leader changes when the cluster last accepted this session. */
    int confirmedLeaderChangeCount;

    @Nullable
    PrivateFeedSink privateFeedSink;

    // ClientOutput
    long lastHeartbeatNs;
    boolean isInAnswerQueue;
    boolean isInEventQueue;
    long eventTimeNs;

    // SessionService
    byte @Nullable [] challenge;

    /** The {@code LoginInput} of this connection. */
    byte @Nullable [] loginInput;

    /** Whether the master secret that the login proved has been retired since. */
    BooleanSupplier isSecretRetired = () -> false;

    /** From the {@code Absence} before the login, or 0. */
    int absenceMs;
    /** From the {@code SelectSubAccount} before the login, or 0. The session's commands would not act on it, so none is accepted. */
    int subAccountId;

    /** Of a {@code RequestSecret}, after which the connection takes no frame. */
    byte @Nullable [] secretSignature;

    /** Derives the key of an id from the master secret that the login proved. */
    @Nullable
    IntFunction<ApiKey> keyDeriver;

    /** Whether a key was revoked before the last restore, which the operators' state may have forgotten. */
    IntPredicate isKeyRevoked = _ -> false;

    int keyId;
    int slot;
    /** The account whose budget the connection uses: its own, or the owner of a sub-account. */
    int budgetAccountId;

    boolean cancelsOnDisconnect;
    int sessionId;
    int connectionId;
    int accountId;
    byte scopes;

    @Nullable
    AccountBudget budget;

    /** The session's last executed number at login. Requests up to it are resends, and cannot be refused. */
    long loginSequence;

    // RequestIntake and OutcomeTracker
    long lastReceivedSequence;
    long lastForwardedSequence;

    /** The first and last of this connection's unanswered entries in the {@link InputQueue}. */
    long headEntry = InputQueue.NO_ENTRY;

    long tailEntry = InputQueue.NO_ENTRY;
    long nextResultSequence;
    long headLastSequence;
    int outOfOrderCount;

    /** The last request that was reported as unknown. */
    long lastUnknownSequence;

    // LogoutConfirmer
    boolean isDisconnectLogged;

    // SessionBalancer
    long loadIntervalStartNs;
    int intervalRequestCount;
    boolean isAskedToRebalance;

    // ReadService
    int pendingReadCount;

    // SubscriptionService
    long subscribeCount;

    @Nullable
    Int2ObjectHashMap<SubscriptionService.Entry> subscriptions;

    ClientConnection(Link link, ClientOutput output, InputThrottle throttle, long nowNs) {
        this.throttle = throttle;
        this.link = link;
        this.output = output;
        openTimeNs = nowNs;
        lastReceiveNs = nowNs;
        lastHeartbeatNs = nowNs;
    }

    boolean isLoggedIn() {
        return state == State.ACTIVE || state == State.LOGGING_OUT;
    }

    /** Returns whether the client may send this frame in its present state. */
    boolean isFrameExpected(int templateId) {
        boolean isLoginFrame = templateId == LoginDecoder.TEMPLATE_ID
                || templateId == RequestSecretDecoder.TEMPLATE_ID
                || templateId == AbsenceDecoder.TEMPLATE_ID
                || templateId == SelectSubAccountDecoder.TEMPLATE_ID;
        return switch (state) {
            case AWAITING_LOGIN -> isLoginFrame && secretSignature == null;
            case ACTIVE -> !isLoginFrame && (subAccountId == 0 || templateId != RequestsDecoder.TEMPLATE_ID);
            case OBSERVING -> !isLoginFrame && templateId != RequestsDecoder.TEMPLATE_ID;
            default -> false;
        };
    }

    boolean hasUnansweredRequests() {
        return headEntry != InputQueue.NO_ENTRY;
    }

    AccountBudget getBudget() {
        return requireNonNull(budget);
    }

    /** Returns null unless the key has the {@code manage} or the {@code risk} scope. */
    @Nullable
    ControlBudget findControlBudget() {
        if (ScopesDecoder.manage(scopes)) {
            return getBudget().managingKeys();
        }
        return ScopesDecoder.risk(scopes) ? getBudget().riskKeys() : null;
    }

    TokenBucket getResumeBudget() {
        ControlBudget control = findControlBudget();
        return control == null ? getBudget().resumes() : control.resumes();
    }

    /** Charges for work that is not refused, and stops reading while the account is over its budget for that. */
    void chargeResumeBudget(int tokenCount, long nowNs) {
        getResumeBudget().acquireOnCredit(tokenCount, nowNs);
        throttle.pauseIfThrottled(this, nowNs);
    }

    @Override
    public void sendEvents(EventBlock block, int firstIndex) {
        output.sendEvents(this, block, firstIndex);
    }

    @Override
    public void sendSubscriptionReply(FeedKind feed, int key, SubscriptionStatus status, long nextSequence) {
        sendSubscriptionReply(feed, key, status, nextSequence, SubscriptionService.getSubscribeNumber(this, feed, key));
    }

    void sendSubscriptionReply(
            FeedKind feed, int key, SubscriptionStatus status, long nextSequence, long subscribeNumber) {
        output.sendSubscriptionReply(
                this, feed, feed == FeedKind.ACCOUNT ? 0 : key, status, nextSequence, subscribeNumber);
    }

    @Override
    public void flushEvents() {
        link.flush();
    }

    @Override
    public long getPhase() {
        return Hashing.hash(sessionId) * (long) Integer.MAX_VALUE;
    }

    @Override
    public long getQueuedBytes() {
        return link.getQueuedBytes() + (privateFeedSink == null ? 0 : privateFeedSink.getHeldBytes());
    }
}
