package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.LoginReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ScopesDecoder;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.session.FeedMonitor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A session's subscription to its account's events, which it holds while it has a user data stream or no other key of the account
 * is subscribed. It closes the user data streams whenever they could miss an event.
 */
final class AccountFeed implements SessionListener {
    final AsyncSession session;

    /** Connections call it on their own threads, and may outlive this feed. */
    final BooleanSupplier sessionOpenCheck;

    /** Runs after the login, the session's end, and each change of the number of streams. */
    Runnable stateListener = () -> {};

    private final AtomicBoolean isSessionOpen = new AtomicBoolean(true);
    private final int keyId;

    private final UserStream stream;
    private final IntConsumer listenKeyListener;
    private final FeedGroups groups;
    private FeedGroups.@Nullable Group feedGroup;
    private FeedMonitor monitor = new FeedMonitor();
    private boolean isSubscribed;
    private boolean isRejected;
    private boolean isCheckScheduled;
    private int checkCount;
    private int startingStreamCount;
    private byte scopes;

    AccountFeed(
            SessionGroup group,
            SessionOptions options,
            UserStream stream,
            FeedGroups groups,
            IntConsumer listenKeyListener) {
        this.listenKeyListener = listenKeyListener;
        this.stream = stream;
        this.groups = groups;
        keyId = options.apiKey().keyId();
        sessionOpenCheck = isSessionOpen::get;
        session = new AsyncSession(group, options, this);
        stream.accountUpdates.setScheduler((action, delayMs) -> session.scheduleTask(delayMs, action));
        stream.getSubscribers().setCountListener(this::handleStreamCount);
    }

    /** Completes once the subscription runs. A rejected one is tried again, because the account's budget may have been spent. */
    CompletableFuture<Void> waitForStart() {
        if (!isSubscribed) {
            subscribeToEvents();
        }
        return monitor.waitForStart();
    }

    /** Keeps the subscription until {@code streamStart} has added its subscriber or failed. */
    <T> CompletableFuture<T> holdSubscription(Supplier<CompletableFuture<T>> streamStart) {
        startingStreamCount++;
        return CompletableFuture.allOf()
                .thenCompose(_ -> streamStart.get())
                .whenComplete((_, _) -> startingStreamCount--);
    }

    /** Subscribes if no key of the account records its closed orders. */
    void subscribeIfUnrecorded() {
        if (feedGroup != null && feedGroup.subscribedFeeds.isEmpty() && ScopesDecoder.read(scopes) && !isRejected) {
            subscribeToEvents();
        }
    }

    /** Returns whether the account's closed orders are recorded, and this key may read them. */
    boolean canReadClosedOrders() {
        return feedGroup != null && !feedGroup.subscribedFeeds.isEmpty() && ScopesDecoder.read(scopes);
    }

    byte getScopes() {
        return scopes;
    }

    /** Returns null before the login and after the session's end. */
    FeedGroups.@Nullable Group findGroup() {
        return feedGroup;
    }

    int getStreamCount() {
        return stream.getSubscribers().getCount();
    }

    /** Must follow the session's end. */
    void leaveGroup(String reason) {
        isSessionOpen.set(false);
        stream.interruptStreams(reason);
        setSubscribed(false);
        if (feedGroup != null) {
            groups.leaveGroup(feedGroup);
            feedGroup = null;
        }
        stateListener.run();
    }

    private void subscribeToEvents() {
        isRejected = false;
        setSubscribed(true);
        monitor = new FeedMonitor();
        session.getSession().subscribe(FeedKind.ACCOUNT, 0, 0);
    }

    private void unsubscribeIfRedundant() {
        if (isSubscribed
                && getStreamCount() + startingStreamCount == 0
                && monitor.hasStarted()
                && feedGroup != null
                && feedGroup.subscribedFeeds.size() > 1
                && feedGroup.subscribedFeeds.stream()
                        .anyMatch(other -> !other.equals(this) && other.monitor.hasStarted())) {
            setSubscribed(false);
            session.getSession().unsubscribe(FeedKind.ACCOUNT, 0);
            stream.interruptStreams("the subscription to the account's events has ended");
        }
    }

    private void setSubscribed(boolean value) {
        if (feedGroup != null && value && !isSubscribed) {
            feedGroup.subscribedFeeds.add(this);
        } else if (feedGroup != null && !value) {
            feedGroup.subscribedFeeds.remove(this);
        }
        isSubscribed = value;
    }

    private void handleStreamCount() {
        if (feedGroup != null) {
            feedGroup.budgets.setStreamCount(feedGroup.accountId, keyId, getStreamCount());
        }
        scheduleCheck();
        stateListener.run();
    }

    /** A key without a stream has no timer. */
    private void scheduleCheck() {
        if (!isCheckScheduled && getStreamCount() > 0) {
            isCheckScheduled = true;
            session.scheduleTask(MarginCallMonitor.CHECK_PERIOD_MS, this::checkStreams);
        }
    }

    private void checkStreams() {
        isCheckScheduled = false;
        scheduleCheck();
        stream.marginCalls.checkMargins(session);
        boolean isStallCheckDue = ++checkCount % (FeedMonitor.CHECK_PERIOD_MS / MarginCallMonitor.CHECK_PERIOD_MS) == 0;
        if (getStreamCount() > 0 && isStallCheckDue && monitor.checkStall()) {
            stream.interruptStreams("the account's events have stalled at this gateway");
            subscribeToEvents();
        }
    }

    @Override
    public void onLogin(LoginReplyDecoder reply) {
        scopes = (byte) reply.scopes().getRaw();
        if (feedGroup == null) {
            FeedGroups.Group group = groups.joinGroup(reply.accountId(), reply.ownerId());
            feedGroup = group;
            stream.accountId = group.accountId;
            stream.getSubscribers()
                    .shareBudget(group.budgets.copies, () -> group.budgets.countFreeCopies(group.accountId, keyId));
            stateListener.run();
        }
        feedGroup.budgets.setRateLimit(reply.requestsPerSecond());
    }

    @Override
    public void onSubscription(FeedKind feed, int marketId, boolean isAccepted) {
        isRejected = !isAccepted;
        setSubscribed(isSubscribed && isAccepted);
        if (isAccepted) {
            monitor.recordProgress();
        } else if (!monitor.failStart(ApiException.fromResultCode(ResultCode.NOT_PERMITTED))) {
            stream.interruptStreams("the subscription to the account's events has ended");
        }
    }

    @Override
    public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
        monitor.recordProgress();
        stream.handleEvent(templateId, buffer, offset, length);
        unsubscribeIfRedundant();
    }

    @Override
    public void onStreamHeartbeat(FeedKind feed, int marketId) {
        monitor.recordProgress();
        unsubscribeIfRedundant();
    }

    @Override
    public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
        stream.interruptStreams("account events were missed");
    }

    @Override
    public void onListenKeyEnded(int generation) {
        listenKeyListener.accept(generation);
    }

    @Override
    public void onFailure(String reason) {
        leaveGroup("the session has ended");
    }
}
