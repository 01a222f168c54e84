package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.LoginReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.session.FeedMonitor;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.agrona.DirectBuffer;

/** A session's subscription to its account's events. It closes the user data streams whenever they could miss one. */
final class AccountFeed implements SessionListener {
    final AsyncSession session;
    private final UserStream stream;
    private final IntConsumer listenKeyListener;
    private FeedMonitor monitor = new FeedMonitor();
    private boolean isRejected;
    private byte scopes;

    AccountFeed(SessionGroup group, SessionOptions options, UserStream stream, IntConsumer listenKeyListener) {
        this.listenKeyListener = listenKeyListener;
        this.stream = stream;
        session = new AsyncSession(group, options, this);
        subscribeToEvents();
        session.scheduleTask(FeedMonitor.CHECK_PERIOD_MS, this::checkStall);
        checkMargins();
    }

    /** Completes once the subscription runs. A rejected one is tried again, because the account's budget may have been spent. */
    CompletableFuture<Void> waitForStart() {
        if (isRejected) {
            subscribeToEvents();
        }
        return monitor.waitForStart();
    }

    byte getScopes() {
        return scopes;
    }

    boolean isRejected() {
        return isRejected;
    }

    private void subscribeToEvents() {
        isRejected = false;
        monitor = new FeedMonitor();
        session.getSession().subscribe(FeedKind.ACCOUNT, 0, 0);
    }

    private void checkMargins() {
        session.scheduleTask(MarginCallMonitor.CHECK_PERIOD_MS, this::checkMargins);
        stream.marginCalls.checkMargins(session);
    }

    private void checkStall() {
        session.scheduleTask(FeedMonitor.CHECK_PERIOD_MS, this::checkStall);
        if (!stream.getSubscribers().isEmpty() && monitor.checkStall()) {
            stream.interruptStreams("the account's events have stalled at this gateway");
            subscribeToEvents();
        }
    }

    @Override
    public void onLogin(LoginReplyDecoder reply) {
        scopes = (byte) reply.scopes().getRaw();
    }

    @Override
    public void onSubscription(FeedKind feed, int marketId, boolean isAccepted) {
        isRejected = !isAccepted;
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
    }

    @Override
    public void onStreamHeartbeat(FeedKind feed, int marketId) {
        monitor.recordProgress();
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
        stream.interruptStreams("the session has ended");
    }
}
