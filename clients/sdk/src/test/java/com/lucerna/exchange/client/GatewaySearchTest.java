package com.lucerna.exchange.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.ScriptedNetwork.ScriptedLink;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.ClosingEncoder;
import com.lucerna.exchange.protocol.sbe.CutOffEncoder;
import com.lucerna.exchange.protocol.sbe.HelloEncoder;
import com.lucerna.exchange.protocol.sbe.LoginReplyEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The sessions of one thread are logged in at gateway "a", which then reaches no leader. */
final class GatewaySearchTest {
    private static final int SESSION_COUNT = 200;

    private final ScriptedNetwork network = new ScriptedNetwork();
    private long nowMs = 1_000_000;
    private int servedLinkCount;
    private final SessionGroup group =
            new SessionGroup(network, () -> TimeUnit.MILLISECONDS.toNanos(nowMs), () -> nowMs, new SplittableRandom(1));

    private void connectSessions(int sessionCount, boolean cancelOnDisconnect) {
        List<InetSocketAddress> gateways = Stream.of("a", "b")
                .map(host -> InetSocketAddress.createUnresolved(host, 1))
                .toList();
        for (int keyId = 1; keyId <= sessionCount; keyId++) {
            group.createSession(
                            SessionOptions.createDefault(gateways, new ApiKey(keyId, "secret"))
                                    .withCancelOnDisconnect(cancelOnDisconnect),
                            new SessionListener() {})
                    .connect();
        }
        answerLogins(LoginStatus.ACCEPTED);
        assertThat(network.links).hasSize(sessionCount);
    }

    @Test
    void refusesAGatewayOfAnOldRelease() {
        var oldFixture = new SessionFixture();
        oldFixture.session.getSession().connect();
        oldFixture.advanceTime(1);
        ScriptedLink link = oldFixture.network.links.getLast();
        LoginReplyEncoder reply =
                new MessageWriter().begin(new LoginReplyEncoder()).status(LoginStatus.ACCEPTED);
        int length = MessageWriter.getMessageLength(reply);

        link.deliver(new HelloEncoder(), _ -> {});
        link.deliverBytes(
                reply.buffer(), MessageVersions.downgradeMessage(reply.buffer(), 0, length, /* version= */ 4));
        oldFixture.advanceTime(1);

        assertThat(oldFixture.session.getSession().isClosed()).isTrue();
        assertThat(oldFixture.failureReasons)
                .singleElement()
                .asString()
                .contains("upgrade the exchange to 2dc7f208 first");
    }

    @Test
    void oneSessionIn100MsProbesAnUnavailableGatewayAndAllMoveOnceItServes() {
        connectSessions(SESSION_COUNT, /* cancelOnDisconnect= */ false);
        cutOffSessions(0, 150, LoginStatus.UNAVAILABLE);
        assertThat(network.links).hasSize(SESSION_COUNT + 2);

        nowMs += 100;
        cutOffSessions(150, SESSION_COUNT, LoginStatus.ACCEPTED);
        assertThat(network.links)
                .filteredOn(
                        link -> link.isOpen() && link.address.getHostString().equals("b"))
                .hasSize(SESSION_COUNT - 150);
    }

    @Test
    void disconnectedSessionsShareTheProbesAndAllReturn() {
        connectSessions(SESSION_COUNT, /* cancelOnDisconnect= */ false);

        for (int index = 0; index < SESSION_COUNT; index++) {
            network.links
                    .get(index)
                    .deliver(
                            new ClosingEncoder(),
                            closing -> closing.reason(CloseReason.SESSION_LOST).message(""));
            answerLogins(LoginStatus.UNAVAILABLE);
        }
        answerLoginsFor(3_000, LoginStatus.UNAVAILABLE);
        assertThat(network.links).hasSizeBetween(SESSION_COUNT + 40, SESSION_COUNT + 62);

        answerLoginsFor(700, LoginStatus.ACCEPTED);
        assertThat(network.links).filteredOn(ScriptedLink::isOpen).hasSize(SESSION_COUNT);
    }

    private void answerLoginsFor(int durationMs, LoginStatus status) {
        for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
            answerLogins(status);
        }
    }

    /** A failed login may have executed, and then the grace period of 750 ms runs without the session's knowledge. */
    @Test
    void sessionWithCancelOnDisconnectRepeatsItsLoginWithinEachGracePeriod() {
        connectSessions(1, /* cancelOnDisconnect= */ true);
        for (int noticeCount = 1; noticeCount <= 20; noticeCount++) {
            cutOffSessions(0, 1, LoginStatus.UNAVAILABLE);
            assertThat(network.links).hasSize(1 + noticeCount);
            group.doWork();
            nowMs += 499;
        }
    }

    /** Notifies one session in each millisecond. */
    private void cutOffSessions(int firstIndex, int endIndex, LoginStatus otherGatewayStatus) {
        for (int index = firstIndex; index < endIndex; index++) {
            nowMs++;
            group.doWork();
            network.links.get(index).deliver(new CutOffEncoder(), _ -> {});
            answerLogins(otherGatewayStatus);
        }
    }

    private void answerLogins(LoginStatus status) {
        group.doWork();
        while (servedLinkCount < network.links.size()) {
            ScriptedLink link = network.links.get(servedLinkCount++);
            link.deliver(new HelloEncoder(), _ -> {});
            link.deliver(
                    new LoginReplyEncoder(),
                    reply -> reply.status(status).windowSize(1_000).timeMs(nowMs));
        }
    }
}
