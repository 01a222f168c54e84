package com.lucerna.exchange.client;

import com.lucerna.exchange.client.ScriptedNetwork.ScriptedLink;
import com.lucerna.exchange.client.stream.StreamEvents;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.HelloEncoder;
import com.lucerna.exchange.protocol.sbe.LoginReplyEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/** A session with cancel-on-disconnect and a window of one request, logged in at the first of its scripted gateways. */
final class SessionFixture implements SessionListener {
    final ScriptedNetwork network = new ScriptedNetwork();
    final List<String> notifications = new ArrayList<>();
    final List<String> disconnectReasons = new ArrayList<>();
    final List<String> failureReasons = new ArrayList<>();
    final AsyncSession session;
    final ScriptedLink orderLink;

    /** The time that the listener takes for each event. */
    int eventDurationMs;

    private final SessionGroup group;
    private long nowMs = 1_000_000;

    SessionFixture() {
        this("a", "b");
    }

    SessionFixture(String... hosts) {
        group = new SessionGroup(
                network, () -> TimeUnit.MILLISECONDS.toNanos(nowMs), () -> nowMs, new SplittableRandom(1));
        List<InetSocketAddress> gateways = Stream.of(hosts)
                .map(host -> InetSocketAddress.createUnresolved(host, 1))
                .toList();
        var options = SessionOptions.createDefault(gateways, new ApiKey(7, "secret"));
        session = new AsyncSession(group, options.withCancelOnDisconnect(true), this);
        orderLink = answerLogin(LoginStatus.ACCEPTED);
    }

    void advanceTime(long durationMs) {
        for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
            group.doWork();
        }
    }

    long getNowMs() {
        return nowMs;
    }

    /** Advances the time without a duty cycle. */
    void pauseThread(long durationMs) {
        nowMs += durationMs;
    }

    /** Answers the login of the newest link, and returns that link. */
    ScriptedLink answerLogin(LoginStatus status) {
        advanceTime(1);
        return answerLogin(network.links.getLast(), status);
    }

    ScriptedLink answerLogin(ScriptedLink link, LoginStatus status) {
        link.deliver(new HelloEncoder(), _ -> {});
        link.deliver(
                new LoginReplyEncoder(),
                reply -> reply.status(status).windowSize(1).timeMs(nowMs));
        advanceTime(1);
        return link;
    }

    @Override
    public void onSubscription(FeedKind feed, int marketId, boolean isAccepted) {
        notifications.add(isAccepted ? "accepted" : "rejected");
    }

    @Override
    public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
        notifications.add("event " + StreamEvents.getSequence(buffer, offset));
        int followingBytes = session.getSession().takeFollowingEvents(buffer);
        if (followingBytes > 0) {
            notifications.add("followingBytes=" + followingBytes);
        }
        nowMs += eventDurationMs;
    }

    @Override
    public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
        notifications.add("gap isMarked=" + isMarked);
    }

    @Override
    public void onDisconnect(String reason) {
        disconnectReasons.add(reason);
    }

    @Override
    public void onFailure(String reason) {
        failureReasons.add(reason);
    }

    @Override
    public void onCutOff() {
        notifications.add("cut off");
    }
}
