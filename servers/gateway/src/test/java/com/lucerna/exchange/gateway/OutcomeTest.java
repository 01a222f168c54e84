package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.CANCEL;
import static com.lucerna.exchange.gateway.TestMessages.ORDER;
import static com.lucerna.exchange.gateway.TestMessages.REDUCE_ONLY_ORDER;
import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.AccountQueryEncoder;
import com.lucerna.exchange.protocol.sbe.Admission;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.protocol.sbe.OwnerRequestEncoder;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutcomeTest {
    private final ShardFixture fixture = ShardFixture.createStarted();
    private final TestClient client = fixture.logIn(1, 10);

    @Test
    void flushesEachLinkOnceForAllThatArrivedTogether() {
        int leaderFlushCount = fixture.leader.orderLink.flushCount;
        int clientFlushCount = client.link.flushCount;
        client.link.deliver(TestMessages.encodeRequests(11, 10, ORDER, CANCEL));
        client.sendRequests(13, ORDER);
        fixture.leader.sendResults(client, 11, 12, 13);
        assertThat(client.takeReceived()).containsExactly("result 11", "result 12", "result 13");
        assertThat(fixture.leader.takeReceived()).containsExactly("requests 11-12 after 10", "requests 13 after 12");
        assertThat(fixture.leader.orderLink.flushCount).isEqualTo(leaderFlushCount + 1);
        assertThat(client.link.flushCount).isEqualTo(clientFlushCount + 1);
    }

    @Test
    void flushesAQuarterOfManyWaitingClientsInEachDutyCycle() {
        List<TestClient> clients = IntStream.range(2, 202)
                .mapToObj(sessionId -> fixture.logIn(sessionId, 10))
                .toList();
        clients.forEach(other -> other.sendRequests(11, ORDER));
        clients.forEach(other -> fixture.leader.sendResults(other, 11));

        fixture.shard.doWork();

        assertThat(clients.subList(0, 50)).allMatch(other -> other.link.flushedFrames.size() == 1);
        assertThat(clients).allMatch(other -> other.takeReceived().equals(List.of("result 11")));
    }

    @Test
    void switchesAtOnceFromAFrozenLeaderAndDeliversEachResultOnceInOrder() {
        TestOperator oldLeader = fixture.leader;
        client.sendRequests(11, ORDER);
        client.sendRequests(12, ORDER, ORDER);
        client.sendRequests(14, ORDER);
        oldLeader.sendResults(client, 11, 12);
        fixture.electLeader(1);
        assertThat(fixture.leader.takeReceived()).containsExactly("requests 12-13 after 11", "requests 14 after 13");
        fixture.leader.sendResults(client, 14, 12, 13, 14);
        assertThat(client.takeReceived()).containsExactly("result 11", "result 12", "result 13", "result 14");

        oldLeader.takeReceived();
        oldLeader.sendStatus();
        client.sendRequests(15, ORDER);
        assertThat(oldLeader.takeReceived()).isEmpty();
        assertThat(fixture.leader.takeReceived()).containsExactly("requests 15 after 14");
    }

    @ParameterizedTest(name = "resumed by operator {0}")
    @ValueSource(ints = {0, 1, 3})
    void holdsRequestsThroughAnAbortAFailoverOrAHandoff(int operatorIndex) {
        client.sendRequests(11, ORDER);
        fixture.leader.takeReceived();
        fixture.setRole(fixture.leader, OperatorRole.FOLLOWER);
        client.sendRequests(12, ORDER);
        fixture.advance(600);
        fixture.leader = fixture.operators.get(operatorIndex);
        fixture.leader.position = 100;
        fixture.setRole(fixture.leader, OperatorRole.LEADER);
        client.sendRequests(13, ORDER);
        assertThat(fixture.leader.takeReceived())
                .containsExactly("requests 11 after 10", "requests 12 after 11", "requests 13 after 12");
        fixture.leader.sendResults(client, 11, 12, 13);
        assertThat(client.takeReceived()).containsExactly("result 11", "result 12", "result 13");
    }

    @Test
    void refusesOnlyWhatNeverLeftTheGatewayWhenTheMajorityIsLost() {
        client.sendRequests(11, ORDER);
        fixture.setRole(fixture.leader, OperatorRole.FOLLOWER);
        client.sendRequests(12, ORDER, CANCEL);
        client.sendRequests(14, ORDER);
        fixture.advance(900);
        client.sendRequests(15, CANCEL);
        assertThat(client.takeReceived())
                .containsExactly(
                        "refused 12-13 NO_MAJORITY retry=100",
                        "refused 14 NO_MAJORITY retry=100",
                        "unknown 11",
                        "refused 15 NO_MAJORITY retry=100");

        fixture.electLeader(1);
        client.sendRequests(16, ORDER);
        assertThat(fixture.leader.takeReceived()).containsExactly("requests 11 after 10", "requests 16 after 11");
        fixture.leader.sendResults(client, 11, 16);
        assertThat(client.takeReceived()).containsExactly("result 11", "result 16");
    }

    @Test
    void refusesHeldRequestsWhenTheMajorityIsLostBetweenDistantSites() {
        fixture.operators.forEach(operator -> operator.roundTripNs = 150_000_000);
        fixture.advance(200);
        fixture.setRole(fixture.leader, OperatorRole.FOLLOWER);
        client.sendRequests(11, ORDER);

        fixture.advance(1_300);

        assertThat(client.takeReceived()).containsExactly("refused 11 NO_MAJORITY retry=100");
    }

    @Test
    void doesNotMistakeItsOwnPauseForALostMajority() {
        fixture.pauseShard(2_000);
        client.link.deliver(TestMessages.encodeRequests(11, 10, ORDER));
        fixture.leader.sendStatus();
        assertThat(client.takeReceived()).isEmpty();
        assertThat(fixture.leader.takeReceived()).containsExactly("requests 11 after 10");
    }

    @Test
    void sendsTheTimeAtOnceWhenTheLeadersHasMovedByASecond() {
        fixture.leader.clockStepMs = 600;
        fixture.leader.sendStatus();
        assertThat(client.takeReceived()).isEmpty();

        fixture.leader.clockStepMs = 1_200;
        fixture.leader.sendStatus();
        fixture.advance(1);
        assertThat(client.takeReceived()).containsExactly("heartbeat");
    }

    @Test
    void neverRefusesAResendFromAnEarlierConnection() {
        fixture.leader.isFrozen = true;
        fixture.advance(900);
        client.sendRequests(9, ORDER, ORDER, ORDER);
        fixture.advance(2);
        assertThat(client.takeReceived()).containsExactly("refused 11 NO_MAJORITY retry=100", "unknown 9-10");
    }

    @Test
    void answersRequestsLoginsAndReadsWithinOneSecondOfAnIsolatedLeader() {
        var newcomer = new TestClient(fixture);
        newcomer.send(newcomer.encodeLogin(ShardFixture.KEY));
        client.sendRequests(11, ORDER);
        client.sendRead(encode(new AccountQueryEncoder(), _ -> {}));
        fixture.advance(400);
        fixture.setRole(fixture.leader, OperatorRole.FOLLOWER);
        fixture.advance(500);
        assertThat(client.takeReceived()).containsExactly("unknown 11", "read refused NO_MAJORITY");
        assertThat(newcomer.takeReceived()).containsExactly("closing SESSION_LOST");
    }

    @Test
    void resendsOnlyAfterABarrierShowsThatAnInputWasDropped() {
        client.sendRequests(11, ORDER);
        fixture.advance(300);
        assertThat(fixture.leader.takeReceived()).containsExactly("requests 11 after 10");
        fixture.leader.answerQueries();
        fixture.runUntilIdle();
        assertThat(fixture.leader.takeReceived()).containsExactly("requests 11 after 10");
    }

    @Test
    void admitsRiskReducingCommandsUnderOverload() {
        fixture.leader.admission = Admission.RISK_REDUCING_ONLY;
        fixture.leader.sendStatus();
        client.sendRequests(11, ORDER, CANCEL, REDUCE_ONLY_ORDER, ORDER, ORDER, CANCEL);
        assertThat(client.takeReceived())
                .containsExactly("refused 11 OVERLOADED retry=100", "refused 14-15 OVERLOADED retry=100");
        assertThat(fixture.leader.takeReceived()).containsExactly("requests 12-13 after 10", "requests 16 after 13");
    }

    @Test
    void boundsItsQueueAndRefusesOrdersBeforeCancels() {
        byte[][] orders = Collections.nCopies(100, ORDER).toArray(byte[][]::new);
        byte[][] cancels = Collections.nCopies(100, CANCEL).toArray(byte[][]::new);
        long sequence = 11;
        for (; client.link.flushedFrames.isEmpty(); sequence += 100) {
            client.sendRequests(sequence, orders);
        }
        assertThat(client.takeReceived()).singleElement().asString().contains("OVERLOADED");
        long firstCancelSequence = sequence;
        for (; client.link.flushedFrames.isEmpty(); sequence += 100) {
            client.sendRequests(sequence, cancels);
        }
        assertThat(client.takeReceived()).singleElement().asString().contains("OVERLOADED");
        assertThat(sequence - firstCancelSequence).isGreaterThan(2_000);
    }

    @Test
    void keepsOrderWhileTheQueueWrapsAround() {
        byte[][] orders = Collections.nCopies(7, ORDER).toArray(byte[][]::new);
        client.sendRequests(11, orders);
        for (long sequence = 18; sequence < 30_000; sequence += 7) {
            fixture.leader.takeReceived();
            client.sendRequests(sequence, orders);
            assertThat(fixture.leader.takeReceived())
                    .containsExactly("requests " + sequence + "-" + (sequence + 6) + " after " + (sequence - 1));
            fixture.leader.sendResults(
                    client, LongStream.range(sequence - 7, sequence).toArray());
            assertThat(client.takeReceived()).hasSize(7).endsWith("result " + (sequence - 1));
        }
    }

    @Test
    void forwardsOnlyAFewSignedRequestsOfOneFrame() {
        byte[][] commands = new byte[100][];
        Arrays.fill(commands, TestMessages.encode(new OwnerRequestEncoder(), _ -> {}));
        commands[99] = ORDER;
        client.sendRequests(11, commands);
        assertThat(fixture.leader.takeReceived()).containsExactly("requests 11-18 after 10", "requests 110 after 18");
    }

    @Test
    void limitsTheRateOfAnAccountAcrossSessionsWithALargerCancelBudget() {
        fixture.requestsPerSecond = 2;
        TestClient other = fixture.logIn(2, 0);
        client.sendRequests(11, ORDER, ORDER);
        other.sendRequests(1, ORDER, CANCEL, CANCEL, CANCEL, CANCEL);
        other.sendRequests(6, CANCEL);
        assertThat(other.takeReceived())
                .containsExactly("refused 1 RATE_LIMITED retry=500", "refused 6 RATE_LIMITED retry=250");
        fixture.advance(500);
        other.sendRequests(7, ORDER);
        assertThat(fixture.leader.takeReceived())
                .containsExactly("requests 11-12 after 10", "requests 2-5 after 0", "requests 7 after 5");
    }
}
