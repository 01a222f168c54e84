package com.lucerna.exchange.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.ClusterLoadEncoder;
import com.lucerna.exchange.protocol.sbe.RefusedDecoder;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that executes 100 requests a millisecond, for an account with a varying rate and one with 1,000 a second. */
class OverloadTest {
    private static final int CAPACITY_PER_MS = 100;
    private static final int BATCH_SIZE = 10;

    private record Request(TestClient client, long sequence, int sendTimeMs) {}

    private final ShardFixture fixture = ShardFixture.createStarted(GatewaySettings.DEFAULTS);
    private final TestClient heavy = logIn(1, 1);
    private final TestClient light = logIn(2, 2);

    /** One session's window is too small for the heavy account's rate. */
    private final List<TestClient> heavySessions =
            IntStream.range(3, 13).mapToObj(sessionId -> logIn(1, sessionId)).toList();

    private final ArrayDeque<Request> backlog = new ArrayDeque<>();
    private final Map<TestClient, Long> lastSequences = new HashMap<>();
    private final Map<TestClient, Integer> refusedCounts = new HashMap<>();
    private int nowMs;
    private int maxLatencyMs;

    /** Whether the queue stands before the leader's engine, and not before a link or a disk. */
    private boolean isEngineTheLimit = true;

    /** The latency without a queue. */
    private int transitMs;

    /** Whether that latency is the engine's wait for a CPU. */
    private boolean isTransitAtEngine;

    private byte[] heavyCommand = TestMessages.ORDER;

    private TestClient logIn(int accountId, int sessionId) {
        fixture.accountId = accountId;
        fixture.requestsPerSecond = 10_000_000;
        return fixture.logIn(sessionId, 0);
    }

    @BeforeEach
    void reportEightShards() {
        fixture.getFeedOperator()
                .feedPort
                .broadcast(TestMessages.encode(
                        new ClusterLoadEncoder(),
                        load -> load.requestsPerSecond(800_000).shardCount(8)));
        runFor(50, 50, CAPACITY_PER_MS);
    }

    @Test
    void refusesTheHeaviestAccountAndKeepsTheQueueShort() {
        runFor(300, 150, CAPACITY_PER_MS);
        assertThat(maxLatencyMs).isLessThan(80);
        maxLatencyMs = 0;
        refusedCounts.clear();

        runFor(2_000, 150, CAPACITY_PER_MS);
        assertThat(maxLatencyMs).isLessThan(20);
        assertThat(refusedCounts).containsOnlyKeys(heavy);
        assertThat(refusedCounts.get(heavy)).as("the excess, and no more").isBetween(101_000, 103_000);

        refusedCounts.clear();
        sendBatch(heavy, 256, TestMessages.CANCEL);
        assertThat(refusedCounts).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 110, 190})
    void refusesNothingForTheBacklogOfAStall(int stallMs) {
        runFor(300, 150, CAPACITY_PER_MS);
        runFor(200, 50, CAPACITY_PER_MS);
        refusedCounts.clear();

        runFor(stallMs, 80, 0);
        runFor(1_500, 80, CAPACITY_PER_MS);
        assertThat(refusedCounts).isEmpty();
        assertThat(backlog).isEmpty();
    }

    @Test
    void refusesNothingForABriefSlowdownOfALightlyLoadedCluster() {
        fixture.getFeedOperator()
                .feedPort
                .broadcast(TestMessages.encode(
                        new ClusterLoadEncoder(),
                        load -> load.requestsPerSecond(200_000).shardCount(8)));
        runFor(2_000, 25, CAPACITY_PER_MS);
        runFor(480, 25, 2);
        runFor(300, 25, CAPACITY_PER_MS);
        assertThat(refusedCounts).isEmpty();

        runFor(560, 25, 2);
        assertThat(refusedCounts).as("refusals beyond max_queue_delay_ms").containsKey(heavy);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 450})
    void queueIsShortOneSecondAfterAStallNearTheCapacity(int stallMs) {
        runFor(1_000, 27, 30);
        runFor(stallMs, 27, 0);
        assertThat(refusedCounts).isEmpty();
        runFor(1_000, 27, 30);

        assertThat(backlog).as("the shard's share of the cluster's limit").hasSizeLessThan(4_096);
    }

    @Test
    void refusesNothingForAnExcessThatWaitsUnder50Ms() {
        runFor(1_000, 90, CAPACITY_PER_MS);
        runFor(400, 110, CAPACITY_PER_MS);
        runFor(1_000, 90, CAPACITY_PER_MS);

        assertThat(maxLatencyMs).isBetween(40, 50);
        assertThat(refusedCounts).isEmpty();
    }

    @Test
    void earlierJitterDoesNotLengthenTheQueueOfAnOverload() {
        for (int second = 0; second < 3; second++) {
            runFor(150, 20, 0);
            runFor(850, 20, 30);
        }
        runFor(1_500, 40, 30);
        maxLatencyMs = 0;

        runFor(1_000, 40, 30);

        assertThat(maxLatencyMs).isLessThan(80);
    }

    @Test
    void refusesNothingForJitterThatRecursEverySecond() {
        for (int second = 0; second < 8; second++) {
            int rate = second < 4 ? 10 : 50;
            runFor(150, rate, 2);
            runFor(850, rate, CAPACITY_PER_MS);
            if (second == 4) {
                // The limit follows a fivefold rate only after one second.
                refusedCounts.clear();
            }
        }
        assertThat(refusedCounts).isEmpty();
    }

    @Test
    void refusesNothingForNormalJitterWhenABusySessionArrives() {
        isEngineTheLimit = false;
        runFor(950, 0, CAPACITY_PER_MS);
        for (int second = 0; second < 3; second++) {
            runFor(200, 0, 0);
            runFor(800, 0, CAPACITY_PER_MS);
        }

        runFor(300, 40, CAPACITY_PER_MS);
        runFor(300, 40, 20);
        runFor(300, 40, CAPACITY_PER_MS);

        assertThat(refusedCounts).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"100, 0", "10, 0", "100, 70"})
    void backlogIsBoundedInTimeAtAnyCapacityAndDistance(int capacityPerMs, int distanceMs) {
        transitMs = distanceMs;
        runFor(2_000, capacityPerMs / 2, 2 * capacityPerMs);
        runFor(1_000, 3 * capacityPerMs, capacityPerMs);
        maxLatencyMs = 0;
        refusedCounts.clear();

        runFor(1_000, 3 * capacityPerMs, capacityPerMs);

        assertThat(maxLatencyMs).isLessThanOrEqualTo(distanceMs + 25);
        assertThat(refusedCounts).containsOnlyKeys(heavy);
        assertThat(refusedCounts.get(heavy)).isCloseTo(2_000 * capacityPerMs + 1_000, withinPercentage(2));
    }

    @Test
    void backlogIsShortSoonAfterTheCapacityFallsToAThird() {
        runFor(1_000, 90, CAPACITY_PER_MS);
        runFor(600, 90, CAPACITY_PER_MS / 3);
        assertThat(maxLatencyMs).isLessThan(300);
        maxLatencyMs = 0;

        runFor(1_000, 90, CAPACITY_PER_MS / 3);

        assertThat(maxLatencyMs).isLessThanOrEqualTo(30);
    }

    @Test
    void queueIsBoundedWithoutAReportOfTheLeader() {
        isEngineTheLimit = false;
        runFor(1_000, 90, CAPACITY_PER_MS);
        runFor(1_000, 150, CAPACITY_PER_MS);
        maxLatencyMs = 0;
        refusedCounts.clear();

        runFor(2_000, 150, CAPACITY_PER_MS);

        assertThat(maxLatencyMs).isLessThan(100);
        assertThat(refusedCounts).containsOnlyKeys(heavy);
        assertThat(refusedCounts.get(heavy)).isCloseTo(102_000, withinPercentage(2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowDisksCauseNoLastingRefusals(boolean isOverloadedBefore) {
        runFor(1_000, isOverloadedBefore ? 150 : 50, CAPACITY_PER_MS);
        transitMs = 200;
        runFor(isOverloadedBefore ? 4_000 : 0, 50, CAPACITY_PER_MS);
        refusedCounts.clear();

        runFor(2_000, 50, CAPACITY_PER_MS);

        assertThat(refusedCounts).isEmpty();
    }

    @Test
    void engineThatWaitsForACpuAtAnyLoadKeepsMostOfItsResults() {
        runFor(1_000, 50, CAPACITY_PER_MS);
        isTransitAtEngine = true;
        transitMs = 100;
        runFor(2_000, 50, CAPACITY_PER_MS);
        refusedCounts.clear();

        runFor(5_000, 50, CAPACITY_PER_MS);

        assertThat(refusedCounts.getOrDefault(heavy, 0)).isLessThan(5_000 * 50 / 2);
    }

    @Test
    void refusesCancelsOnlyIfTheyAloneExceedTheCapacity() {
        runFor(300, 300, CAPACITY_PER_MS);
        heavyCommand = TestMessages.CANCEL;
        refusedCounts.clear();
        runFor(3_000, 90, CAPACITY_PER_MS);
        assertThat(refusedCounts).doesNotContainKey(heavy);

        runFor(1_500, 150, CAPACITY_PER_MS);
        maxLatencyMs = 0;
        runFor(1_000, 150, CAPACITY_PER_MS);
        assertThat(refusedCounts).containsKey(heavy);
        assertThat(maxLatencyMs).isLessThanOrEqualTo(50);
    }

    @ParameterizedTest
    @CsvSource({"300, 500", "800, 400", "800, 600"})
    void refusesNoCancelForAStallWhileTheBacklogDrains(int ordersPerMs, int stallMs) {
        runFor(1_000, 50, CAPACITY_PER_MS);
        while (refusedCounts.isEmpty()) {
            runFor(1, ordersPerMs, CAPACITY_PER_MS);
        }
        heavyCommand = TestMessages.CANCEL;
        refusedCounts.clear();

        runFor(60, 10, CAPACITY_PER_MS);
        runFor(stallMs, 10, 0);
        runFor(1_000, 10, CAPACITY_PER_MS);

        assertThat(refusedCounts).doesNotContainKey(heavy);
    }

    @Test
    void refusalSaysWhenTheBacklogWillHaveBeenExecuted() {
        while (refusedCounts.isEmpty()) {
            runFor(1, 300, CAPACITY_PER_MS);
        }
        int backlogMs = backlog.size() / CAPACITY_PER_MS;

        heavy.sendRequests(1, TestMessages.ORDER);

        assertThat(Messages.wrapDecoder(new RefusedDecoder(), heavy.link.flushedFrames.getLast(), 0)
                        .retryAfterMs())
                .isNotEqualTo(AdmissionControl.DEFAULT_RETRY_AFTER_MS)
                .isCloseTo(backlogMs, withinPercentage(35));
    }

    @Test
    void loginsWaitForCreditUnderOverloadAndNoneIsRefused() {
        runFor(1_000, 300, CAPACITY_PER_MS);
        List<TestClient> clients =
                Stream.generate(() -> new TestClient(fixture)).limit(100).toList();

        clients.forEach(client -> client.send(client.encodeLogin(ShardFixture.KEY)));
        int forwardedCount = Collections.frequency(fixture.leader.takeReceived(), "login");
        assertThat(forwardedCount).as("one for 64 requests of the credit").isBetween(10, 25);

        clients.getLast().link.close();
        while (!backlog.isEmpty()) {
            runFor(1, 0, 2 * CAPACITY_PER_MS);
        }
        fixture.advance(200);
        assertThat(Collections.frequency(fixture.leader.takeReceived(), "login"))
                .isEqualTo(99 - forwardedCount);
        assertThat(clients)
                .allSatisfy(client -> assertThat(client.takeReceived()).isEmpty());
    }

    private void runFor(int durationMs, int heavyRequestsPerMs, int resultsPerMs) {
        for (int endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
            for (int count = 0; count < heavyRequestsPerMs; count += BATCH_SIZE) {
                sendBatch(heavySessions.get(nowMs % heavySessions.size()), BATCH_SIZE, heavyCommand);
            }
            sendBatch(light, 1, TestMessages.ORDER);
            fixture.leader.orderLink.flushedFrames.clear();
            for (int count = 0;
                    count < resultsPerMs && !backlog.isEmpty() && nowMs - backlog.getFirst().sendTimeMs >= transitMs;
                    count++) {
                Request request = backlog.removeFirst();
                fixture.leader.executionWaitUs = isEngineTheLimit
                        ? 1_000 * (nowMs - request.sendTimeMs - (isTransitAtEngine ? 0 : transitMs))
                        : 0;
                fixture.leader.sendResults(request.client, request.sequence);
                maxLatencyMs = Math.max(maxLatencyMs, nowMs - request.sendTimeMs);
            }
            fixture.advance(1);
        }
    }

    private void sendBatch(TestClient client, int count, byte[] command) {
        long firstSequence = lastSequences.merge(client, (long) count, Long::sum) - count + 1;

        client.sendRequests(firstSequence, Collections.nCopies(count, command).toArray(byte[][]::new));
        if (client.takeReceived().stream().anyMatch(frame -> frame.contains("OVERLOADED"))) {
            refusedCounts.merge(client.equals(light) ? light : heavy, count, Integer::sum);
        } else {
            LongStream.range(firstSequence, firstSequence + count)
                    .forEach(sequence -> backlog.add(new Request(client, sequence, nowMs)));
        }
        assertThat(client.link.isOpen()).isTrue();
    }
}
