package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.CutOffDecoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.HeartbeatEncoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SubscriptionReplyDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscription delivers every event, reports a gap or closes, and reports no gap while its events are available. */
class FeedContinuityTest {
    private static final String CUT_OFF = "template " + CutOffDecoder.TEMPLATE_ID;
    private static final byte[] UNKNOWN_MARKET_REPLY =
            encode(new QueryErrorEncoder(), error -> error.code(ResultCode.UNKNOWN_MARKET));

    private final ShardFixture fixture = ShardFixture.createStarted();
    private int sessionCount;

    private void configureFeedPorts(Consumer<TestFeedPort> setter) {
        fixture.operators.forEach(operator -> setter.accept(operator.feedPort));
    }

    private TestClient logIn() {
        return fixture.logIn(++sessionCount, 0);
    }

    private TestClient subscribe(FeedKind feed, long fromSequence) {
        TestClient client = logIn();
        if (feed == FeedKind.DEPTH) {
            client.subscribeToDepth(TestFeedPort.MARKET_ID, 1, 20);
        } else {
            client.subscribe(feed, fromSequence);
        }
        fixture.advance(20);
        return client;
    }

    private void advanceWithHeartbeats(int durationS, TestClient... clients) {
        for (int second = 0; second < durationS; second++) {
            for (TestClient client : clients) {
                client.send(encode(new HeartbeatEncoder(), _ -> {}));
            }
            fixture.advance(1_000);
        }
    }

    @Test
    void numbersEachReplyByTheSubscribeThatItConcerns() {
        TestClient client = logIn();
        client.subscribe(FeedKind.MARKET, 0);
        client.subscribe(FeedKind.MARKET, 0);
        client.subscribe(FeedKind.FILLS, 0);
        client.subscribeToDepth(TestFeedPort.MARKET_ID, 1, 20);
        fixture.advance(20);

        assertThat(client.link.flushedFrames.stream()
                        .filter(frame -> Messages.getTemplateId(frame, 0) == SubscriptionReplyDecoder.TEMPLATE_ID)
                        .map(frame -> Messages.wrapDecoder(new SubscriptionReplyDecoder(), frame, 0))
                        .map(reply -> reply.feed() + " " + reply.status() + " " + reply.subscribeNumber()))
                .containsExactly("FILLS REJECTED 3", "DEPTH ACTIVE 4", "MARKET ACTIVE 2");
    }

    @Test
    void startsAndResumesAQuietStreamAtItsSequenceNumber() {
        fixture.publishThrough(3);
        configureFeedPorts(port -> {
            port.snapshotSequence = 3;
            port.oldestSequence = 4;
        });
        TestClient resumed = subscribe(FeedKind.MARKET, 4);
        TestClient live = subscribe(FeedKind.MARKET, 0);
        TestClient expired = subscribe(FeedKind.MARKET, 2);
        configureFeedPorts(TestFeedPort::closeLinks);
        fixture.advance(300);
        fixture.publishThrough(4);
        fixture.advance(5);

        assertThat(resumed.takeReceived()).containsExactly("MARKET ACTIVE 4", "event 4");
        assertThat(live.takeReceived()).containsExactly("MARKET ACTIVE 4", "event 4");
        assertThat(expired.takeReceived()).containsExactly("MARKET GAP 4", "event 4");
    }

    @Test
    void repeatsARefusedSequenceQueryUntilAReplyOrAnEventArrives() {
        fixture.publishThrough(3);
        configureFeedPorts(port -> {
            port.snapshotSequence = 3;
            port.replyMutator = _ -> new byte[0];
        });
        TestClient client = subscribe(FeedKind.MARKET, 0);
        assertThat(client.takeReceived()).isEmpty();
        assertThat(fixture.getFeedOperator().feedPort.depthQueryCount).isGreaterThan(1);

        fixture.publishThrough(4);
        fixture.advance(5);

        assertThat(client.takeReceived()).containsExactly("MARKET ACTIVE 4", "event 4");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
    void deliversAllAvailableFillsThroughRandomResumesAndLinkFailures(int seed) {
        fixture.operators.forEach(operator -> operator.feedPort.pageEventCount = seed > 8 ? seed : 0);
        record Observer(TestClient client, long fromPosition) {}
        var random = new SplittableRandom(seed);
        long oldestPosition = 50;
        long position = 100;
        configureFeedPorts(port -> {
            port.isFills = true;
            port.oldestSequence = oldestPosition;
        });
        fixture.isFeedLinkServed = random::nextBoolean;
        List<Observer> observers = new ArrayList<>();
        for (int step = 0; step < 600; step++) {
            position += random.nextInt(3);
            fixture.publishThrough(position);
            if (random.nextInt(60) == 0) {
                configureFeedPorts(TestFeedPort::closeLinks);
            }
            if (random.nextInt(15) == 0) {
                var client = new TestClient(fixture);
                client.send(client.encodeLogin(ApiKey.derive(ShardFixture.MASTER_SECRET, Limits.OBSERVER_KEY_ID)));
                long fromPosition = random.nextBoolean() ? 1 : random.nextLong(oldestPosition, position);
                client.subscribe(FeedKind.FILLS, fromPosition);
                observers.add(new Observer(client, fromPosition));
            }
            if (random.nextInt(40) == 0 && observers.size() > 1) {
                observers.remove(random.nextInt(observers.size())).client().link.close();
            }
            fixture.advance(1);
        }
        fixture.advance(1_000);
        fixture.publishThrough(++position);
        fixture.advance(50);

        assertThat(observers).isNotEmpty();
        for (Observer observer : observers) {
            List<String> frames = observer.client().takeReceived();
            boolean isExpired = observer.fromPosition() < oldestPosition;
            assertThat(frames.stream().anyMatch(frame -> frame.contains("GAP"))).isEqualTo(isExpired);
            assertThat(frames).contains("event " + position);
            if (!isExpired) {
                assertThat(findFirstMissingFill(frames, observer.fromPosition()))
                        .isEqualTo(position + 1);
            }
        }
        assertThat(fixture.operators.stream()
                        .mapToLong(operator -> operator.feedPort.countSubscriptions())
                        .sum())
                .isOne();
    }

    /** Asserts that neither a fill nor a progress report skips a position. */
    private static long findFirstMissingFill(List<String> frames, long fromPosition) {
        long nextPosition = fromPosition;
        for (String frame : frames) {
            if (frame.startsWith("event") || frame.startsWith("FILLS")) {
                long position = Long.parseLong(frame.substring(frame.lastIndexOf(' ') + 1));
                assertThat(position).isLessThanOrEqualTo(nextPosition);
                nextPosition += frame.startsWith("event") && position == nextPosition ? 1 : 0;
            }
        }
        return nextPosition;
    }

    @ParameterizedTest
    @EnumSource(names = {"MARKET", "DEPTH"})
    void sendsHeartbeatsForAQuietFeedAndNoneForAStalledOne(FeedKind feed) {
        fixture.publishThrough(3);
        TestClient subscriber = subscribe(feed, 0);
        advanceWithHeartbeats(1, subscriber);
        subscriber.takeReceived();
        advanceWithHeartbeats(4, subscriber);
        assertThat(subscriber.takeStreamHeartbeats()).hasSize(4).containsOnly(feed + " 4 1");

        fixture.operators.forEach(operator -> operator.isFrozen = true);
        advanceWithHeartbeats(1, subscriber);
        subscriber.takeReceived();
        advanceWithHeartbeats(4, subscriber);
        assertThat(subscriber.takeStreamHeartbeats()).isEmpty();
    }

    @Test
    void startsADepthSubscriptionWithASnapshotOfItsOwnInterval() {
        logIn().subscribeToDepth(TestFeedPort.MARKET_ID, 1, 60_000);
        fixture.advance(100);
        fixture.publishThrough(5);
        fixture.advance(100);

        assertThat(subscribe(FeedKind.DEPTH, 0).takeReceived())
                .containsExactly("DEPTH ACTIVE 0", "depth 5 bids 99 asks 101");
    }

    @Test
    void keepsADepthSubscriptionWhileItsSourceLagsBehindTheListing() {
        configureFeedPorts(port -> port.replyMutator = _ -> UNKNOWN_MARKET_REPLY);
        TestClient client = subscribe(FeedKind.DEPTH, 0);
        fixture.leader.answerQueries(List.of(encode(new DepthReplyEncoder(), depth -> {
            depth.bidsCount(0);
            depth.asksCount(0);
        })));
        configureFeedPorts(port -> port.replyMutator = reply -> reply);
        fixture.advance(50);

        assertThat(client.takeReceived()).containsExactly("DEPTH ACTIVE 0", "depth 0 bids 99 asks 101");
    }

    @Test
    void rejectsOnlyTheDepthSubscriptionsThatPrecedeTheQueryToTheLeader() {
        configureFeedPorts(port -> port.replyMutator = _ -> UNKNOWN_MARKET_REPLY);
        TestClient early = subscribe(FeedKind.DEPTH, 0);
        TestClient late = subscribe(FeedKind.DEPTH, 0);
        fixture.leader.answerQueries(List.of(UNKNOWN_MARKET_REPLY));
        configureFeedPorts(port -> port.replyMutator = reply -> reply);
        fixture.advance(50);

        assertThat(early.takeReceived()).containsExactly("DEPTH ACTIVE 0", "DEPTH REJECTED 0");
        assertThat(late.takeReceived()).containsExactly("DEPTH ACTIVE 0", "depth 0 bids 99 asks 101");
    }

    @ParameterizedTest
    @EnumSource(names = {"MARKET", "ACCOUNT", "DEPTH"})
    void notifiesAndThenClosesOnlyTheSubscribersOfAGatewayThatIsCutOff(FeedKind feed) {
        TestClient subscriber = subscribe(feed, 0);
        TestClient other = logIn();
        advanceWithHeartbeats(12, subscriber, other);
        assertThat(subscriber.takeReceived()).doesNotContain(CUT_OFF);

        fixture.operators.forEach(operator -> operator.isFrozen = true);
        advanceWithHeartbeats(3, subscriber, other);
        assertThat(subscriber.takeReceived()).contains(CUT_OFF);
        advanceWithHeartbeats(6, subscriber, other);
        assertThat(subscriber.link.isOpen()).isTrue();
        advanceWithHeartbeats(2, subscriber, other);

        assertThat(subscriber.takeReceived()).endsWith("closing SESSION_LOST");
        assertThat(other.takeReceived()).containsOnly("heartbeat");
    }

    @Test
    void notifiesButNeverClosesAStalledSubscriberWithCancelOnDisconnect() {
        var subscriber = new TestClient(fixture);
        subscriber.cancelOnDisconnect = Flag.YES;
        subscriber.send(subscriber.encodeLogin(ShardFixture.KEY));
        assertThat(fixture.leader.takeReceived()).endsWith("login");
        fixture.acceptLogin(subscriber, ++sessionCount, 0);
        assertThat(subscriber.takeReceived()).containsExactly("login ACCEPTED");
        subscriber.subscribe(FeedKind.MARKET, 0);
        fixture.advance(20);
        fixture.operators.forEach(operator -> operator.isFrozen = true);
        advanceWithHeartbeats(15, subscriber);
        assertThat(subscriber.link.isOpen()).isTrue();

        subscriber.takeReceived();
        advanceWithHeartbeats(1, subscriber);
        assertThat(subscriber.takeReceived()).contains(CUT_OFF);
    }

    @Test
    void closesASubscriberWhoseSourceRespondsButIsCutOffFromTheLeader() {
        TestClient subscriber = subscribe(FeedKind.MARKET, 0);
        fixture.leader.isFrozen = true;
        advanceWithHeartbeats(12, subscriber);

        assertThat(subscriber.takeReceived()).endsWith("closing SESSION_LOST");
    }

    @Test
    void keepsASubscriberWhoseSourceAdvancesWhileTheLeaderIsUnreachable() {
        TestClient subscriber = subscribe(FeedKind.MARKET, 0);
        fixture.leader.isFrozen = true;
        for (int second = 0; second < 12; second++) {
            fixture.operators.forEach(operator -> operator.position++);
            advanceWithHeartbeats(1, subscriber);
        }

        assertThat(subscriber.takeReceived()).containsOnly("MARKET ACTIVE 1", "heartbeat");
    }

    @Test
    void keepsASubscriberThatAwaitsAResultWhileTheMajorityIsLost() {
        TestClient subscriber = subscribe(FeedKind.MARKET, 0);
        subscriber.sendRequests(1, TestMessages.ORDER);
        fixture.operators.forEach(operator -> operator.isFrozen = true);
        advanceWithHeartbeats(12, subscriber);

        assertThat(subscriber.takeReceived()).contains("unknown 1", CUT_OFF);
        assertThat(subscriber.link.isOpen()).isTrue();
    }
}
