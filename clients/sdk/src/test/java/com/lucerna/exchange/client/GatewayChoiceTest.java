package com.lucerna.exchange.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.ScriptedNetwork.ScriptedLink;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.ClosingEncoder;
import com.lucerna.exchange.protocol.sbe.CutOffEncoder;
import com.lucerna.exchange.protocol.sbe.DrainingEncoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.HeartbeatDecoder;
import com.lucerna.exchange.protocol.sbe.HelloEncoder;
import com.lucerna.exchange.protocol.sbe.LoginDecoder;
import com.lucerna.exchange.protocol.sbe.LoginReplyEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.RequestsDecoder;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.ResultEncoder;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One session that sends 100 requests a second through three gateways whose delays the test sets. */
final class GatewayChoiceTest {
    private final ScriptedNetwork network = new ScriptedNetwork();
    private final Map<String, Integer> delaysMsByHost = new HashMap<>(Map.of("a", 2, "b", 2, "c", 2));
    private final Set<String> stoppedHosts = new HashSet<>();
    private final Map<Long, List<Runnable>> actionsByTimeMs = new HashMap<>();
    private final List<ScriptedLink> openLinks = new ArrayList<>();
    private final List<ScriptedLink> loginLinks = new ArrayList<>();
    private final List<Long> answeredSequences = new ArrayList<>();
    private final List<String> disconnectReasons = new ArrayList<>();
    private long nowMs = 1_000_000;
    private int clusterDelayMs = 10;
    private boolean hasFeedStall;
    private int seenLinkCount;
    private long submittedCount;
    private final SessionGroup group =
            new SessionGroup(network, () -> TimeUnit.MILLISECONDS.toNanos(nowMs), () -> nowMs, new SplittableRandom(1));
    private final ExchangeSession session = group.createSession(
            SessionOptions.createDefault(
                    Stream.of("a", "b", "c")
                            .map(host -> InetSocketAddress.createUnresolved(host, 1))
                            .toList(),
                    new ApiKey(7, "secret")),
            new SessionListener() {
                @Override
                public void onResult(ResultDecoder result) {
                    answeredSequences.add(result.sequence());
                }

                @Override
                public void onDisconnect(String reason) {
                    disconnectReasons.add(reason);
                }
            });

    @BeforeEach
    void connectSession() {
        session.connect();
        runTraffic(5_000);
        assertThat(network.links).hasSize(1);
    }

    @Test
    void leavesSlowGatewayWithoutDisconnectOrLostRequest() {
        delaysMsByHost.put("a", 150);
        runTraffic(1_500);

        assertThat(listLoginHosts()).hasSize(2).endsWith(getPresentHost());
        assertThat(getPresentHost()).isNotEqualTo("a");
        assertThat(disconnectReasons).isEmpty();
        assertEachRequestAnsweredOnce();
    }

    @Test
    void staysThroughAShortDelayAndForAWhileAfterAMove() {
        delaysMsByHost.put("a", 150);
        runTraffic(600);
        delaysMsByHost.put("a", 2);
        runTraffic(5_000);
        assertThat(network.links).hasSizeGreaterThan(1);
        assertThat(listLoginHosts()).containsExactly("a");

        delaysMsByHost.put("a", 300);
        runTraffic(2_000);
        delaysMsByHost.put(getPresentHost(), 1_000);
        runTraffic(15_000);
        assertThat(listLoginHosts()).hasSize(2);
    }

    @Test
    void staysAndOpensNoProbeWhileTheClusterIsSlow() {
        clusterDelayMs = 1_500;
        runTraffic(60_000);

        assertThat(listLoginHosts()).containsExactly("a");
        assertThat(network.links).hasSize(1);
        assertEachRequestAnsweredOnce();
    }

    /** A {@code Hello} takes as long as a heartbeat's reply here, and in fact three times as long. */
    @Test
    void staysAndProbesRarelyWhileTheLinksToAllGatewaysAreCongested() {
        for (int count = 0; count < 10; count++) {
            delaysMsByHost.replaceAll((_, _) -> 900);
            runTraffic(3_000);
            for (int delayMs = 900; delayMs > 0; delayMs -= 10) {
                int nextDelayMs = delayMs;
                delaysMsByHost.replaceAll((_, _) -> nextDelayMs);
                runTraffic(30);
            }
        }

        assertThat(listLoginHosts()).containsExactly("a");
        assertThat(disconnectReasons).isEmpty();
        assertThat(network.links).hasSizeLessThan(40);
        assertEachRequestAnsweredOnce();
    }

    @Test
    void leavesAStalledFeedOnlyForAGatewayWithoutAStall() {
        hasFeedStall = true;
        for (int count = 0; count < 120; count++) {
            loginLinks.getLast().deliver(new CutOffEncoder(), notice -> notice.isFeedOnly(Flag.YES));
            runTraffic(500);
        }
        assertThat(listLoginHosts()).containsExactly("a");
        assertThat(network.links).hasSizeBetween(4, 8);

        loginLinks.getLast().deliver(new CutOffEncoder(), notice -> notice.isFeedOnly(Flag.NO));
        runTraffic(100);
        assertThat(listLoginHosts()).as("after the loss of the leader").hasSize(2);

        hasFeedStall = false;
        runTraffic(32_000);
        loginLinks.getLast().deliver(new CutOffEncoder(), notice -> notice.isFeedOnly(Flag.YES));
        runTraffic(100);
        assertThat(listLoginHosts()).hasSize(3);
        assertEachRequestAnsweredOnce();
    }

    @Test
    void leavesASilentSiteWithTwoGatewaysWithinOneSecond() {
        for (String survivor : List.of("b", "c", "a", "c", "b", "a")) {
            delaysMsByHost.replaceAll((host, _) -> host.equals(survivor) ? 2 : 1_000_000);
            runTraffic(900);

            assertThat(getPresentHost()).isEqualTo(survivor);
            assertThat(answeredSequences).contains(submittedCount - 5);
            runTraffic(2_000);
        }
        assertThat(disconnectReasons).isEmpty();
        assertEachRequestAnsweredOnce();
    }

    @Test
    void movesToTheNearestGatewayAfterALoss() {
        stoppedHosts.add("a");
        loginLinks.getFirst().close();
        runTraffic(100);
        String nearHost = getPresentHost().equals("b") ? "c" : "b";
        delaysMsByHost.replaceAll((host, _) -> host.equals(nearHost) ? 6 : 25);
        clusterDelayMs = 1;
        // Without requests, only the distance can cause a move.
        for (int step = 0; step < 25_000; step++) {
            advanceTime();
        }

        assertThat(listLoginHosts()).hasSize(3).endsWith(nearHost);
        runTraffic(200_000);
        assertThat(listLoginHosts()).hasSize(3);
        assertThat(network.links).hasSizeLessThan(30);
    }

    @Test
    void opensNoProbeForAFailover() {
        for (clusterDelayMs = 600; clusterDelayMs > 10; clusterDelayMs -= 10) {
            runTraffic(10);
        }
        runTraffic(2_000);

        assertThat(network.links).hasSize(1);
    }

    @Test
    void returnsToRestartedGatewayOnlyOnceItIsFast() {
        stoppedHosts.add("a");
        loginLinks.getFirst().close();
        runTraffic(130_000);
        stoppedHosts.clear();
        delaysMsByHost.put("a", 150);
        runTraffic(130_000);
        assertThat(listLoginHosts()).hasSize(2);

        delaysMsByHost.put("a", 2);
        runTraffic(130_000);
        assertThat(listLoginHosts()).hasSize(3).endsWith("a");
        assertThat(disconnectReasons).hasSize(1);
        assertEachRequestAnsweredOnce();
    }

    @Test
    void leavesDrainingGatewayForItsFirstOne() {
        for (int drainCount = 0; drainCount < 2; drainCount++) {
            loginLinks.getLast().deliver(new DrainingEncoder(), _ -> {});
            runTraffic(1_000);
        }

        assertThat(listLoginHosts()).hasSize(3).endsWith("a");
        assertThat(disconnectReasons).isEmpty();
        assertEachRequestAnsweredOnce();
    }

    @Test
    void staysAtTheGatewayToWhichTheApplicationMovedIt() {
        session.connect();
        runTraffic(130_000);

        assertThat(network.links).hasSize(2);
        assertThat(getPresentHost()).isNotEqualTo("a");
    }

    private void assertEachRequestAnsweredOnce() {
        for (int step = 0; step < 3_000; step++) {
            advanceTime();
        }
        assertThat(answeredSequences.stream().sorted().toList())
                .isEqualTo(LongStream.rangeClosed(1, submittedCount).boxed().toList());
        assertThat(openLinks).containsExactly(loginLinks.getLast());
    }

    private List<String> listLoginHosts() {
        return loginLinks.stream().map(link -> link.address.getHostString()).toList();
    }

    private String getPresentHost() {
        return List.of("a", "b", "c").get(session.getGatewayIndex());
    }

    private void runTraffic(int durationMs) {
        for (int step = 0; step < durationMs; step++) {
            if (nowMs % 10 == 0 && session.hasLoggedIn()) {
                var commands = new Commands();
                commands.cancelOrder(1);
                assertThat(session.submit(commands)).isEqualTo(++submittedCount);
            }
            advanceTime();
        }
    }

    private void advanceTime() {
        nowMs++;
        actionsByTimeMs.getOrDefault(nowMs, List.of()).forEach(Runnable::run);
        actionsByTimeMs.remove(nowMs);
        group.doWork();
        while (seenLinkCount < network.links.size()) {
            ScriptedLink link = network.links.get(seenLinkCount++);
            openLinks.add(link);
            if (stoppedHosts.contains(link.address.getHostString())) {
                link.close();
            }
            scheduleAction(
                    link,
                    0,
                    () -> link.deliver(
                            new HelloEncoder(),
                            hello ->
                                    hello.answersHeartbeats(Flag.YES).hasFeedStall(hasFeedStall ? Flag.YES : Flag.NO)));
        }
        openLinks.removeIf(link -> !link.isOpen());
        openLinks.forEach(this::serveLink);
    }

    private void serveLink(ScriptedLink link) {
        if (!link.takeFrames(LoginDecoder.TEMPLATE_ID).isEmpty()) {
            if (!loginLinks.isEmpty()) {
                // The notice to the previous connection overtakes the reply.
                ScriptedLink previous = loginLinks.getLast();
                scheduleAction(
                        link,
                        clusterDelayMs - 1,
                        () -> previous.deliver(
                                new ClosingEncoder(),
                                closing ->
                                        closing.reason(CloseReason.SUPERSEDED).message("")));
            }
            loginLinks.add(link);
            scheduleAction(
                    link,
                    clusterDelayMs,
                    () -> link.deliver(
                            new LoginReplyEncoder(),
                            reply -> reply.status(LoginStatus.ACCEPTED)
                                    .windowSize(1_000)
                                    .timeMs(nowMs)));
        }
        for (DirectBuffer frame : link.takeFrames(HeartbeatDecoder.TEMPLATE_ID)) {
            scheduleAction(link, 0, () -> link.answerHeartbeat(frame));
        }
        for (DirectBuffer frame : link.takeFrames(RequestsDecoder.TEMPLATE_ID)) {
            long sequence =
                    Messages.wrapDecoder(new RequestsDecoder(), frame, 0).firstSequence();
            scheduleAction(
                    link, clusterDelayMs, () -> link.deliver(new ResultEncoder(), result -> result.sequence(sequence)));
        }
    }

    private void scheduleAction(ScriptedLink link, int delayMs, Runnable action) {
        long dueMs = nowMs + delayMs + delaysMsByHost.getOrDefault(link.address.getHostString(), 0);
        actionsByTimeMs.computeIfAbsent(dueMs, _ -> new ArrayList<>()).add(action);
    }
}
