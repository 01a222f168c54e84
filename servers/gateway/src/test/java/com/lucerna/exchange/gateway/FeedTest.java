package com.lucerna.exchange.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.protocol.sbe.StreamKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTest {
    private final ShardFixture fixture = ShardFixture.createStarted();
    private int sessionCount;

    private TestClient subscribe(long fromSequence) {
        TestClient client = fixture.logIn(++sessionCount, 0);
        client.subscribe(FeedKind.MARKET, fromSequence);
        fixture.advance(3);
        return client;
    }

    private void publishThrough(long sequence) {
        fixture.publishThrough(sequence);
        fixture.advance(3);
    }

    @Test
    void replaysForALateSubscriberAndThenSharesOneUpstreamSubscription() {
        publishThrough(3);
        TestClient live = subscribe(0);
        publishThrough(4);
        TestClient late = subscribe(3);
        publishThrough(5);
        assertThat(live.takeReceived()).containsExactly("MARKET ACTIVE 4", "event 4", "event 5");
        assertThat(late.takeReceived()).containsExactly("MARKET ACTIVE 3", "event 3", "event 4", "event 5");
        assertThat(fixture.getFeedOperator().role).isEqualTo(OperatorRole.FOLLOWER);
        assertThat(fixture.getFeedOperator().feedPort.countSubscriptions()).isEqualTo(1);
    }

    @Test
    void servesABurstOfResumesWithOneReplay() {
        publishThrough(3);
        List<TestClient> clients = IntStream.range(0, 20)
                .mapToObj(index -> fixture.logIn(index, 0))
                .toList();
        clients.getFirst().subscribe(FeedKind.MARKET, 3);
        clients.stream().skip(1).forEach(client -> client.subscribe(FeedKind.MARKET, 2));
        fixture.advance(5);
        assertThat(clients.getFirst().takeReceived()).containsExactly("MARKET ACTIVE 3", "event 3");
        assertThat(clients.getLast().takeReceived()).containsExactly("MARKET ACTIVE 2", "event 2", "event 3");
        assertThat(fixture.getFeedOperator().feedPort.replayCount).isOne();
    }

    @Test
    void marksAGapWhenNoOperatorHasTheEvents() {
        publishThrough(9);
        fixture.operators.forEach(operator -> operator.feedPort.oldestSequence = 5);
        TestClient client = subscribe(2);
        // The gateway asks the two other operators first.
        fixture.advance(6);
        publishThrough(10);
        assertThat(client.takeReceived()).containsExactly("MARKET GAP 10", "event 10");
    }

    @Test
    void resumesFromAnotherOperatorWhenItsSourceLacksTheEvents() {
        publishThrough(3);
        fixture.getFeedOperator().feedPort.oldestSequence = 3;
        TestClient client = subscribe(2);
        fixture.advance(1_000);
        assertThat(client.takeReceived())
                .as("frames of the resumed feed")
                .containsExactly("MARKET ACTIVE 2", "event 2", "event 3");
    }

    enum Defect {
        LAGGING,
        FROZEN,
        RESTARTED
    }

    @ParameterizedTest
    @CsvSource({"LAGGING, true", "FROZEN, true", "RESTARTED, true", "LAGGING, false", "FROZEN, false"})
    void passesOverAnOperatorThatCannotServeThePage(Defect defect, boolean doesLastHoldEvents) {
        publishThrough(9);
        TestOperator source = fixture.getFeedOperator();
        List<TestOperator> others = fixture.operators.stream()
                .limit(3)
                .filter(operator -> !operator.equals(source))
                .toList();
        fixture.operators.forEach(operator -> operator.feedPort.pageEventCount = 2);
        source.feedPort.oldestSequence = 8;
        others.getLast().feedPort.oldestSequence = doesLastHoldEvents ? 1 : 8;
        switch (defect) {
            case LAGGING -> others.getFirst().feedPort.lastSequence = 2;
            case FROZEN -> others.getFirst().isFrozen = true;
            case RESTARTED -> others.getFirst().feedPort.oldestSequence = 9;
        }
        TestClient client = subscribe(4);
        fixture.advance(1_500);

        assertThat(client.takeReceived())
                .isEqualTo(
                        doesLastHoldEvents
                                ? List.of(
                                        "MARKET ACTIVE 4",
                                        "event 4",
                                        "event 5",
                                        "event 6",
                                        "event 7",
                                        "event 8",
                                        "event 9")
                                : List.of("MARKET GAP 10"));
    }

    @Test
    void continuesFromAnotherOperatorWhenItsSourceFreezes() {
        TestClient client = subscribe(0);
        publishThrough(1);
        fixture.getFeedOperator().isFrozen = true;
        publishThrough(3);
        fixture.advance(400);
        assertThat(client.takeReceived()).containsExactly("MARKET ACTIVE 1", "event 1", "event 2", "event 3");
    }

    @Test
    void spreadsShardsOverTheFollowersAndReturnsAfterAFailure() {
        List<Integer> sourceIndexes = IntStream.range(0, 4)
                .mapToObj(gatewayIndex -> {
                    var other = ShardFixture.createStarted(gatewayIndex, List.of());
                    other.advance(5_500);
                    return other.operators.indexOf(other.getFeedOperator());
                })
                .toList();
        assertThat(sourceIndexes).containsExactly(1, 2, 1, 2);

        TestClient client = subscribe(0);
        fixture.operators.forEach(operator -> operator.position = fixture.leader.position);
        TestOperator balanced = fixture.operators.get(1);
        assertThat(fixture.getFeedOperator()).isSameAs(balanced);
        fixture.setRole(balanced, OperatorRole.RECOVERING);
        publishThrough(1);
        fixture.advance(100);
        fixture.setRole(balanced, OperatorRole.FOLLOWER);
        fixture.advance(4_000);
        assertThat(fixture.getFeedOperator()).isNotSameAs(balanced);
        for (int sequence = 2; sequence <= 500; sequence++) {
            publishThrough(sequence);
        }
        assertThat(fixture.getFeedOperator()).isSameAs(balanced);
        assertThat(client.takeReceived())
                .filteredOn(frame -> frame.startsWith("event"))
                .isEqualTo(IntStream.rangeClosed(1, 500)
                        .mapToObj(sequence -> "event " + sequence)
                        .toList());
    }

    @Test
    void takesFeedsFromTheNearestFollower() {
        fixture.operators.get(1).roundTripNs = 30_000_000;
        fixture.operators.get(2).roundTripNs = 10_000_000;

        fixture.advance(5_500);

        assertThat(fixture.getFeedOperator()).isSameAs(fixture.operators.get(2));
    }

    @Test
    void movesToLinksOpenedAheadOfAHandoff() {
        TestClient client = subscribe(0);
        publishThrough(1);
        List<TestOperator> standbySources = fixture.operators.subList(3, 6).stream()
                .filter(operator -> operator.feedPort.hasOpenLink())
                .toList();
        assertThat(standbySources).hasSize(1);
        fixture.setRole(fixture.getFeedOperator(), OperatorRole.RETIRED);
        fixture.advance(10);
        assertThat(fixture.getFeedOperator().role).isEqualTo(OperatorRole.RETIRED);
        fixture.electLeader(3);
        fixture.advance(5);
        assertThat(fixture.getFeedOperator()).isSameAs(standbySources.getFirst());
        publishThrough(2);
        assertThat(client.takeReceived()).containsExactly("MARKET ACTIVE 1", "event 1", "event 2");
    }

    @Test
    void disconnectsOnlyTheSlowReader() {
        TestClient slow = subscribe(0);
        TestClient fast = subscribe(0);
        slow.link.unreadBytes = GatewaySettings.SMALL.maxClientQueueBytes() + 1L;
        publishThrough(1);
        publishThrough(2);
        assertThat(fast.takeReceived()).endsWith("event 1", "event 2");
        fixture.advance(1_000);
        assertThat(slow.takeReceived()).containsExactly("MARKET ACTIVE 1", "closing SLOW_READER");
    }

    @Test
    void disconnectsASlowReaderAtTheFirstWriteAboveItsLimit() {
        TestClient slow = subscribe(0);
        slow.link.unreadBytes = GatewaySettings.SMALL.maxClientQueueBytes() + 1L;
        slow.subscribe(FeedKind.MARKET, 0);
        publishThrough(1);
        assertThat(slow.takeReceived()).endsWith("closing SLOW_READER");
    }

    @Test
    void pausesTheReplayOfASlowReaderWithoutDelayingAnother() {
        int eventCount = 5_000;
        publishThrough(eventCount);
        TestClient slow = fixture.logIn(1, 0);
        TestClient fast = fixture.logIn(2, 0);
        slow.link.unreadBytes = GatewaySettings.SMALL.maxClientQueueBytes() - 50_000L;
        slow.subscribe(FeedKind.MARKET, 1);
        fast.subscribe(FeedKind.MARKET, 1);
        fixture.advance(50);
        publishThrough(eventCount + 1);

        List<String> expected = Stream.concat(
                        Stream.of("MARKET ACTIVE 1"),
                        IntStream.rangeClosed(1, eventCount + 1).mapToObj(sequence -> "event " + sequence))
                .toList();
        assertThat(fast.takeReceived()).isEqualTo(expected);
        List<String> slowFrames = new ArrayList<>(slow.takeReceived());
        assertThat(slowFrames.size()).isLessThan(1_000);

        slow.link.unreadBytes = 0;
        fixture.advance(50);
        slowFrames.addAll(slow.takeReceived());
        assertThat(slowFrames).isEqualTo(expected);
        assertThat(fixture.getFeedOperator().feedPort.countSubscriptions()).isOne();
    }

    @Test
    @ExpectedFailure(bug = "r6-cluster4-02-short-account-replay-delays-results", message = "the delay of the result")
    void resultWaitsAtMostOneSecondBehindAnAccountReplayOnASlowLink() {
        int linkBytesPerMs = 1_000;
        ShardFixture shard = ShardFixture.createStarted(GatewaySettings.DEFAULTS);
        shard.accountId = TestFeedPort.MARKET_ID;
        shard.operators.forEach(operator -> operator.feedPort.streamKind = StreamKind.ACCOUNT);
        shard.publishThrough(127_000);
        TestClient client = shard.logIn(1, 0);
        client.link.countsFlushedBytesAsUnread = true;
        client.subscribe(FeedKind.ACCOUNT, 1);
        for (int elapsedMs = 0; elapsedMs < 200; elapsedMs++) {
            shard.advance(1);
            client.link.unreadBytes = Math.max(0, client.link.unreadBytes - linkBytesPerMs);
        }
        assertThat(client.takeReceived()).startsWith("ACCOUNT ACTIVE 1", "event 1");

        long precedingBytes = client.link.getQueuedBytes();
        client.sendRequests(1, TestMessages.CANCEL);
        shard.leader.sendResults(client, 1);

        assertThat(client.takeReceived()).contains("result 1");
        assertThat(precedingBytes / linkBytesPerMs)
                .as("the delay of the result in ms")
                .isLessThanOrEqualTo(1_000);
    }

    @Test
    void deliversABurstThatExceedsTheQueueOfALiveSubscriberWithoutAReplay() {
        TestClient client = subscribe(0);
        client.link.unreadBytes = GatewaySettings.SMALL.maxClientQueueBytes() - 100L;
        publishThrough(1_000);
        assertThat(client.takeReceived()).containsExactly("MARKET ACTIVE 1");

        client.link.unreadBytes = 0;
        fixture.advance(50);
        publishThrough(1_001);
        assertThat(client.takeReceived())
                .isEqualTo(IntStream.rangeClosed(1, 1_001)
                        .mapToObj(sequence -> "event " + sequence)
                        .toList());
        assertThat(fixture.getFeedOperator().feedPort.replayCount).isZero();
    }

    @Test
    void reportsAGapIfTheEventsOfAPausedReplayExpire() {
        publishThrough(1_000);
        TestClient slow = fixture.logIn(1, 0);
        slow.link.unreadBytes = GatewaySettings.SMALL.maxClientQueueBytes() / 2;
        slow.subscribe(FeedKind.MARKET, 1);
        fixture.advance(50);
        slow.takeReceived();
        fixture.operators.forEach(operator -> operator.feedPort.oldestSequence = 1_000);

        slow.link.unreadBytes = 0;
        fixture.advance(50);
        publishThrough(1_001);
        assertThat(slow.takeReceived()).containsExactly("MARKET GAP 1001", "event 1001");
    }

    @Test
    void rejectsFeedsOutsideTheScopesOfTheKey() {
        fixture.hasReadScope = false;
        TestClient client = fixture.logIn(1, 0);
        client.subscribe(FeedKind.ACCOUNT, 0);
        client.subscribe(FeedKind.FILLS, 0);
        client.subscribeToDepth(TestFeedPort.MARKET_ID + 1, 1, 100);
        fixture.advance(10);
        fixture.leader.answerQueries();
        fixture.advance(3);
        assertThat(client.takeReceived())
                .containsExactly("ACCOUNT REJECTED 0", "FILLS REJECTED 0", "DEPTH ACTIVE 0", "DEPTH REJECTED 0");
    }

    @Test
    void servesEachDepthSubscriberItsOwnLevelsAndIntervalFromOneQuery() {
        TestClient fast = fixture.logIn(1, 0);
        TestClient slow = fixture.logIn(2, 0);
        TestClient blocked = fixture.logIn(3, 0);
        fast.subscribeToDepth(TestFeedPort.MARKET_ID, 1, 100);
        slow.subscribeToDepth(TestFeedPort.MARKET_ID, 2, 500);
        blocked.subscribeToDepth(TestFeedPort.MARKET_ID, 1, 100);
        blocked.link.unreadBytes = 100_000;
        for (int sequence = 1; sequence <= 200; sequence++) {
            fixture.publishThrough(sequence);
            fixture.advance(10);
        }
        blocked.link.unreadBytes = 0;
        fixture.advance(1_000);
        assertThat(fast.takeReceived()).hasSizeBetween(21, 23).endsWith("depth 200 bids 99 asks 101");
        assertThat(slow.takeReceived()).hasSizeBetween(5, 7).endsWith("depth 200 bids 99 98 asks 101 102");
        assertThat(blocked.takeReceived()).containsExactly("DEPTH ACTIVE 0", "depth 200 bids 99 asks 101");
        assertThat(fixture.operators.stream()
                        .mapToInt(operator -> operator.feedPort.depthQueryCount)
                        .sum())
                .isBetween(59, 63);
    }

    @Test
    void queriesDeepBooksLessOftenWithoutSlowingShallowOnes() {
        TestClient shallow = fixture.logIn(1, 0);
        TestClient deep = fixture.logIn(2, 0);
        shallow.subscribeToDepth(TestFeedPort.MARKET_ID, 1, 0);
        deep.subscribeToDepth(TestFeedPort.MARKET_ID, 1_000, 0);

        for (int sequence = 1; sequence <= 200; sequence++) {
            fixture.publishThrough(sequence);
            fixture.advance(10);
        }

        assertThat(shallow.takeReceived()).hasSizeGreaterThan(80);
        assertThat(deep.takeReceived()).hasSizeBetween(4, 6);
        assertThat(fixture.getFeedOperator().feedPort.queriedLevelCount).isLessThan(6_000);
    }

    @Test
    void conflatesNoSnapshotOfAClientThatReadsThemAll() {
        TestClient client = fixture.logIn(1, 0);
        for (int index = 0; index < 40; index++) {
            client.subscribeToDepth(TestFeedPort.FIRST_DEPTH_ONLY_MARKET_ID + index, 200, 100);
        }
        fixture.advance(300);

        fixture.publishThrough(1);
        fixture.advance(220);

        assertThat(client.takeReceived())
                .filteredOn(frame -> frame.startsWith("depth 1 "))
                .hasSize(40);
    }

    @Test
    void limitsTheDepthOfAllSessionsOfAnAccount() {
        fixture.requestsPerSecond = 1_000;
        fixture.isFeedLinkServed = () -> false;
        TestClient first = fixture.logIn(1, 0);
        TestClient second = fixture.logIn(2, 0);
        for (int marketId = 1; marketId <= 125; marketId++) {
            first.subscribeToDepth(marketId, 1_000, 0);
        }
        fixture.advance(20);
        assertThat(first.takeReceived()).hasSize(125).containsOnly("DEPTH ACTIVE 0");

        second.subscribeToDepth(1, 1, 1_000);
        first.link.close();
        fixture.runUntilIdle();
        second.subscribeToDepth(1, 1, 1_000);

        fixture.advance(20);
        assertThat(second.takeReceived()).containsExactly("DEPTH REJECTED 0", "DEPTH ACTIVE 0");
    }

    @Test
    void closesTheFeedLinkOnADepthReplyThatExceedsItsFrame() {
        TestClient client = fixture.logIn(1, 0);
        fixture.getFeedOperator().feedPort.replyMutator = reply -> Arrays.copyOf(reply, reply.length - 1);
        client.subscribeToDepth(TestFeedPort.MARKET_ID, 2, 100);
        fixture.advance(50);
        assertThat(client.takeReceived()).containsExactly("DEPTH ACTIVE 0");

        fixture.operators.forEach(operator -> operator.feedPort.replyMutator = reply -> reply);
        fixture.advance(1_500);

        assertThat(client.takeReceived()).containsExactly("depth 0 bids 99 98 asks 101 102");
    }

    @Test
    void spreadsTheDepthFanOutOverTime() {
        List<TestClient> clients = IntStream.range(0, 200)
                .mapToObj(index -> fixture.logIn(index, 0))
                .toList();
        clients.forEach(client -> client.subscribeToDepth(TestFeedPort.MARKET_ID, 1, 500));
        fixture.advance(100);
        clients.forEach(TestClient::takeReceived);
        fixture.publishThrough(1);
        long servedCount = 0;
        for (int step = 0; step < 40; step++) {
            fixture.advance(25);
            long newCount = clients.stream()
                    .filter(client -> client.takeReceived().contains("depth 1 bids 99 asks 101"))
                    .count();
            assertThat(newCount).isLessThanOrEqualTo(25);
            servedCount += newCount;
        }
        assertThat(servedCount).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
    void deliversContiguousEventsThroughRandomResumesAndLinkFailures(int seed) {
        fixture.operators.forEach(operator -> operator.feedPort.pageEventCount = seed > 8 ? seed : 0);
        var random = new SplittableRandom(seed);
        fixture.isFeedLinkServed = random::nextBoolean;
        List<TestClient> clients = new ArrayList<>();
        long lastSequence = 0;
        for (int step = 0; step < 600; step++) {
            lastSequence += random.nextInt(3);
            for (TestOperator operator : fixture.operators) {
                TestFeedPort port = operator.feedPort;
                port.lastSequence = Math.max(port.lastSequence, lastSequence - random.nextInt(10));
                port.oldestSequence = port.lastSequence - 60;
                if (random.nextInt(100) == 0) {
                    port.closeLinks();
                }
            }
            if (random.nextInt(15) == 0) {
                TestClient client = fixture.logIn(++sessionCount, 0);
                client.subscribe(FeedKind.MARKET, Math.max(0, lastSequence - random.nextInt(100)));
                clients.add(client);
            }
            if (random.nextInt(40) == 0 && !clients.isEmpty()) {
                clients.remove(random.nextInt(clients.size())).link.close();
            }
            fixture.advance(1);
        }
        fixture.advance(1_000);
        fixture.publishThrough(lastSequence + 1);
        fixture.advance(50);
        assertThat(clients).isNotEmpty();
        for (TestClient client : clients) {
            assertThat(followStream(client.takeReceived())).isEqualTo(lastSequence + 2);
        }
    }

    /** Asserts that only a gap notice breaks the sequence, and returns the next number expected. */
    private static long followStream(List<String> frames) {
        assertThat(frames.getFirst()).startsWith("MARKET");
        long nextSequence = 0;
        for (String frame : frames) {
            long sequence = Long.parseLong(frame.substring(frame.lastIndexOf(' ') + 1));
            if (frame.startsWith("event")) {
                assertThat(sequence).isEqualTo(nextSequence++);
            } else {
                assertThat(sequence).isGreaterThan(nextSequence);
                assertThat(frame.contains("GAP") || nextSequence == 0).isTrue();
                nextSequence = sequence;
            }
        }
        return nextSequence;
    }

    @ParameterizedTest(name = "oldestSequence={0}")
    @ValueSource(ints = {2, 11, 61, 100})
    void sendsAGapOnlyToTheResumesWhoseEventsAreLost(int oldestSequence) {
        publishThrough(100);
        fixture.operators.forEach(operator -> operator.feedPort.oldestSequence = oldestSequence);
        List<TestClient> clients = IntStream.rangeClosed(1, 100)
                .mapToObj(index -> fixture.logIn(index, 0))
                .toList();
        for (int index = 0; index < clients.size(); index++) {
            clients.get(index).subscribe(FeedKind.MARKET, index + 1);
        }
        fixture.advance(100);
        publishThrough(101);
        for (int index = 0; index < clients.size(); index++) {
            List<String> frames = clients.get(index).takeReceived();
            assertThat(frames)
                    .startsWith(index + 1 < oldestSequence ? "MARKET GAP 101" : "MARKET ACTIVE " + (index + 1));
            assertThat(frames.subList(1, frames.size())).noneMatch(frame -> frame.contains("GAP"));
            assertThat(followStream(frames)).isEqualTo(102);
        }
        assertThat(fixture.getFeedOperator().feedPort.replayCount).isLessThan(30);
    }

    @Test
    void keepsAClientWithOneBurstWhileSlowReadersExhaustTheMemory() {
        TestClient bursting = subscribe(0);
        List<TestClient> slowReaders =
                IntStream.range(0, 20).mapToObj(_ -> subscribe(0)).toList();
        slowReaders.forEach(client -> client.link.unreadBytes = GatewaySettings.SMALL.maxClientQueueBytes());
        bursting.link.unreadBytes = 200_000;
        fixture.advance(1_600);

        assertThat(slowReaders).noneMatch(client -> client.link.isOpen());
        assertThat(bursting.link.isOpen()).isTrue();
    }
}
