package com.lucerna.exchange.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.gateway.feed.FeedSource;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RelayTest {
    private static final List<FeedSource> RELAYS = List.of(new FeedSource(
            InetSocketAddress.createUnresolved("relay", 1), new PeerIdentity(PeerIdentity.Role.GATEWAY, 0, 1)));

    private final ShardFixture relay = ShardFixture.createStarted(1, List.of());
    private final ShardFixture first = ShardFixture.createStarted(0, RELAYS);
    private final ShardFixture second = ShardFixture.createStarted(2, RELAYS);
    private boolean isRelayFrozen;

    private void advance(int durationMs) {
        for (int step = 0; step < durationMs; step++) {
            for (ShardFixture downstream : List.of(first, second)) {
                while (!downstream.relayLinks.isEmpty()) {
                    MemoryNetwork.MemoryLink link = downstream.relayLinks.removeFirst();
                    relay.network.acceptLink(link);
                }
                downstream.advance(1);
            }
            relay.advance(isRelayFrozen ? 0 : 1);
        }
    }

    private void publishThrough(long sequence) {
        List.of(relay, first, second).forEach(fixture -> fixture.publishThrough(sequence));
        advance(10);
    }

    private static long countSubscriptions(ShardFixture fixture) {
        return fixture.operators.stream()
                .mapToLong(operator -> operator.feedPort.countSubscriptions())
                .sum();
    }

    @Test
    void servesAllGatewaysFromOneSubscriptionAndFallsBackToTheOperators() {
        advance(200);
        TestClient live = first.logIn(1, 0);
        TestClient late = second.logIn(1, 0);
        live.subscribe(FeedKind.MARKET, 0);
        advance(10);
        publishThrough(2);
        late.subscribe(FeedKind.MARKET, 2);
        advance(10);
        publishThrough(3);
        assertThat(countSubscriptions(relay)).isEqualTo(1);
        assertThat(countSubscriptions(first) + countSubscriptions(second)).isZero();

        isRelayFrozen = true;
        publishThrough(4);
        advance(400);
        assertThat(live.takeReceived()).containsExactly("MARKET ACTIVE 1", "event 1", "event 2", "event 3", "event 4");
        assertThat(late.takeReceived()).containsExactly("MARKET ACTIVE 2", "event 2", "event 3", "event 4");
    }

    @Test
    void relaysDepthAndItsRejection() {
        advance(200);
        TestClient deep = first.logIn(1, 0);
        TestClient shallow = second.logIn(1, 0);
        deep.subscribeToDepth(TestFeedPort.MARKET_ID, 2, 100);
        shallow.subscribeToDepth(TestFeedPort.MARKET_ID, 1, 100);
        advance(200);
        shallow.subscribeToDepth(TestFeedPort.MARKET_ID + 1, 1, 100);
        advance(100);
        second.leader.answerQueries();
        advance(10);
        assertThat(deep.takeReceived()).containsExactly("DEPTH ACTIVE 0", "depth 0 bids 99 98 asks 101 102");
        assertThat(shallow.takeReceived())
                .containsExactly("DEPTH ACTIVE 0", "depth 0 bids 99 asks 101", "DEPTH ACTIVE 0", "DEPTH REJECTED 0");
        assertThat(first.operators).allMatch(operator -> operator.feedPort.depthQueryCount == 0);
    }

    @Test
    void relaysFillsWithThePositionFromWhichTheyResume() {
        List.of(relay, first, second)
                .forEach(fixture -> fixture.operators.forEach(operator -> operator.feedPort.isFills = true));
        advance(200);
        var observer = new TestClient(first);
        observer.send(observer.encodeLogin(ApiKey.derive(ShardFixture.MASTER_SECRET, Limits.OBSERVER_KEY_ID)));
        observer.subscribe(FeedKind.FILLS, 0);
        advance(10);
        publishThrough(2);
        advance(20);
        assertThat(observer.takeReceived())
                .containsExactly("login ACCEPTED", "FILLS ACTIVE 1", "event 1", "event 2", "FILLS ACTIVE 3");
        assertThat(countSubscriptions(first)).isZero();

        isRelayFrozen = true;
        publishThrough(3);
        advance(400);
        assertThat(observer.takeReceived()).containsExactly("event 3", "FILLS ACTIVE 4");
    }

    private TestClient subscribeToFills(ShardFixture fixture, long fromPosition) {
        var observer = new TestClient(fixture);
        observer.send(observer.encodeLogin(ApiKey.derive(ShardFixture.MASTER_SECRET, Limits.OBSERVER_KEY_ID)));
        observer.subscribe(FeedKind.FILLS, fromPosition);
        advance(50);
        return observer;
    }

    private void configureFeedPorts(Consumer<TestFeedPort> setter) {
        List.of(relay, first, second)
                .forEach(fixture -> fixture.operators.forEach(operator -> setter.accept(operator.feedPort)));
    }

    @Test
    void reportsAFillsGapOnlyToTheSubscriberThatLacksFills() {
        configureFeedPorts(port -> port.isFills = true);
        advance(200);
        List<TestClient> liveClients = List.of(subscribeToFills(relay, 0), subscribeToFills(first, 0));
        publishThrough(9);
        advance(20);
        liveClients.forEach(TestClient::takeReceived);
        configureFeedPorts(port -> port.oldestSequence = 5);

        TestClient expired = subscribeToFills(second, 1);
        TestClient resumed = subscribeToFills(second, 8);
        publishThrough(10);
        advance(20);

        assertThat(liveClients)
                .allSatisfy(client -> assertThat(client.takeReceived()).containsExactly("event 10", "FILLS ACTIVE 11"));
        assertThat(expired.takeReceived()).containsOnlyOnce("FILLS GAP 10").endsWith("event 10", "FILLS ACTIVE 11");
        assertThat(resumed.takeReceived())
                .containsSubsequence("event 8", "event 9", "event 10")
                .noneMatch(frame -> frame.contains("GAP"));
        assertThat(countSubscriptions(relay)).isOne();
    }

    @Test
    void resumesAQuietMarketWithoutAGapWhenItsRelayIsLost() {
        publishThrough(3);
        configureFeedPorts(port -> port.snapshotSequence = 3);
        advance(200);
        TestClient client = first.logIn(1, 0);
        client.subscribe(FeedKind.MARKET, 0);
        advance(20);

        isRelayFrozen = true;
        publishThrough(5);
        advance(400);

        assertThat(client.takeReceived()).containsExactly("MARKET ACTIVE 4", "event 4", "event 5");
    }

    @Test
    void relaysDepthAtItsShortestInterval() {
        relay.operators.forEach(operator -> operator.position = 100);
        advance(200);
        TestClient client = first.logIn(1, 0);
        client.subscribeToDepth(TestFeedPort.MARKET_ID, 1, 20);
        for (int sequence = 1; sequence <= 100; sequence++) {
            publishThrough(sequence);
        }
        assertThat(client.takeReceived()).hasSizeBetween(45, 52);
        assertThat(first.operators).allMatch(operator -> operator.feedPort.depthQueryCount == 0);
    }

    @Test
    void leavesARelayThatLagsBehindTheLeader() {
        advance(200);
        first.logIn(1, 0).subscribe(FeedKind.MARKET, 0);
        advance(100);
        assertThat(countSubscriptions(first)).isZero();
        first.operators.forEach(operator -> operator.position = 100);
        advance(1_100);
        assertThat(countSubscriptions(first)).isOne();
    }
}
