package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.CANCEL;
import static com.lucerna.exchange.gateway.TestMessages.ORDER;
import static com.lucerna.exchange.gateway.TestMessages.REDUCE_ONLY_ORDER;
import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.sbe.AccountQueryEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.OrdersQueryEncoder;
import com.lucerna.exchange.protocol.sbe.SubscribeEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An account that stays within its request rate, but causes much work, delays only itself. */
class AccountBudgetTest {
    private static final byte[] PAGE_QUERY =
            encode(new OrdersQueryEncoder(), query -> query.maxCount(1_000).putCursor(new byte[0], 0, 0));

    private final ShardFixture fixture = ShardFixture.createStarted();
    private final TestClient heavy = logIn(1);
    private final TestClient light = logIn(2);

    private TestClient logIn(int accountId) {
        fixture.requestsPerSecond = 1_000;
        fixture.accountId = accountId;
        return fixture.logIn(accountId, 0);
    }

    @Test
    void largeReadsGoToAFollowerAtTheRateOfTheirBytes() {
        fixture.getFeedOperator().feedPort.replyMutator = reply -> Arrays.copyOf(reply, 80 << 10);
        fixture.operators.forEach(operator -> operator.position = 100);
        fixture.publishThrough(100);
        for (int count = 0; count < 200; count++) {
            heavy.sendRead(PAGE_QUERY);
        }
        light.sendRead(PAGE_QUERY);
        answerReads(1);
        assertThat(light.takeReceived()).singleElement().asString().startsWith("read at 100");
        assertThat(fixture.getFeedOperator().feedPort.queriedAccountIds).containsExactly(1, 1, 1, 1, 1, 1, 1, 1, 2);

        // A page costs 20 tokens, so the full bucket pays for 50 and each second for 50 more.
        answerReads(1_000);
        List<String> replies = new ArrayList<>(heavy.takeReceived());
        assertThat(replies).hasSizeBetween(100, 110);
        answerReads(2_100);
        replies.addAll(heavy.takeReceived());
        assertThat(replies).hasSize(200).allMatch(reply -> reply.startsWith("read at 100"));
    }

    private void answerReads(int durationMs) {
        for (int step = 0; step < durationMs; step++) {
            fixture.leader.answerQueries();
            fixture.runUntilIdle();
            fixture.advance(1);
        }
    }

    @Test
    void burstOfOrdersIsPacedWhileTheirCostIsUnknown() {
        for (int sequence = 1; sequence <= 500; sequence++) {
            heavy.sendRequests(sequence, ORDER);
        }
        light.sendRequests(1, ORDER);
        assertThat(fixture.leader.takeReceived()).hasSize(12 + 1);

        fixture.advance(100);
        assertThat(fixture.leader.takeReceived())
                .as("twice the rate limit, to within one timer interval")
                .hasSizeBetween(198, 200);
        assertThat(heavy.takeReceived()).isEmpty();
    }

    @Test
    void pacedBurstIsAnsweredWithinOneSecondWithoutAMajority() {
        for (int sequence = 1; sequence <= 1_000; sequence++) {
            heavy.sendRequests(sequence, ORDER);
        }
        fixture.advance(400);
        fixture.operators.forEach(operator -> operator.isFrozen = true);

        fixture.advance(600);

        long answerCount = heavy.takeReceived().stream()
                .filter(frame -> frame.startsWith("unknown") || frame.startsWith("refused"))
                .count();
        assertThat(answerCount).as("answers 1 s after a paced burst").isEqualTo(1_000);
    }

    @ParameterizedTest(name = "{0} orders, majority lost after {1} ms")
    @CsvSource({"1000, 0", "1000, 700", "2000, 300", "2000, 850", "5000, 600"})
    void everyRequestOfAPacedBurstGetsOneAnswerWithinOneSecond(int orderCount, int lossDelayMs) {
        for (int sequence = 1; sequence <= orderCount; sequence++) {
            heavy.sendRequests(sequence, ORDER);
        }
        fixture.advance(lossDelayMs);
        fixture.operators.forEach(operator -> operator.isFrozen = true);
        fixture.advance(900 - lossDelayMs);
        assertThat(takeAnsweredSequences()).hasSize(orderCount).doesNotHaveDuplicates();

        fixture.advance(2_000);
        assertThat(takeAnsweredSequences()).isEmpty();
    }

    @Test
    void requestAfterAPacedBurstHasItsOwnTimeout() {
        for (int sequence = 1; sequence <= 100; sequence++) {
            heavy.sendRequests(sequence, ORDER);
        }
        fixture.advance(500);
        heavy.sendRequests(101, ORDER);
        fixture.advance(400);
        assertThat(takeAnsweredSequences()).hasSize(100).doesNotContain("101");

        fixture.advance(500);
        assertThat(takeAnsweredSequences()).containsExactly("101");
    }

    private List<String> takeAnsweredSequences() {
        return heavy.takeReceived().stream()
                .filter(frame -> frame.startsWith("unknown") || frame.startsWith("refused"))
                .map(frame -> frame.split(" ", -1)[1])
                .toList();
    }

    @Test
    void limitsTheStreamsOfAnAccount() {
        fixture.isFeedLinkServed = () -> false;
        for (int index = 1; index <= 1_001; index++) {
            int marketId = index;
            heavy.send(encode(
                    new SubscribeEncoder(),
                    request -> request.feed(FeedKind.MARKET).marketId(marketId)));
        }
        light.subscribe(FeedKind.MARKET, 0);
        assertThat(heavy.takeReceived()).containsExactly("MARKET REJECTED 0");
        assertThat(light.takeReceived()).isEmpty();
    }

    @Test
    void matchStepsUseUpTheOrderRateAndLeaveCancelsAlone() {
        fixture.leader.workCount = 512;
        heavy.sendRequests(1, ORDER, ORDER, ORDER, ORDER);
        fixture.leader.sendResults(heavy, 1, 2, 3, 4);
        heavy.takeReceived();
        fixture.leader.takeReceived();

        heavy.sendRequests(5, ORDER, CANCEL, REDUCE_ONLY_ORDER);
        light.sendRequests(1, ORDER);
        assertThat(heavy.takeReceived()).containsExactly("refused 5 RATE_LIMITED retry=1053");
        assertThat(fixture.leader.takeReceived()).containsExactly("requests 6-7 after 4", "requests 1 after 0");
    }

    @Test
    void reduceOnlyOrdersCannotCauseUnlimitedWork() {
        fixture.leader.workCount = 512;
        for (int sequence = 1; sequence <= 20; sequence++) {
            heavy.sendRequests(sequence, REDUCE_ONLY_ORDER);
            fixture.leader.sendResults(heavy, sequence);
        }
        assertThat(heavy.takeReceived()).hasSize(20).endsWith("result 20");

        heavy.sendRequests(21, REDUCE_ONLY_ORDER, CANCEL);
        assertThat(heavy.takeReceived()).containsExactly("refused 21 RATE_LIMITED retry=9241");
    }

    @Test
    void waitingReadsOfOtherAccountsRefuseNoSmallReader() {
        for (int accountId = 3; accountId < 36; accountId++) {
            TestClient client = logIn(accountId);
            for (int count = 0; count < 1_000; count++) {
                client.sendRead(PAGE_QUERY);
            }
        }
        light.sendRead(encode(new AccountQueryEncoder(), _ -> {}));
        fixture.leader.answerQueries();
        assertThat(light.takeReceived()).singleElement().asString().startsWith("read at");
    }

    @Test
    void aLoginAtAFullShardReplacesAConnectionOfTheOwnerThatHasTheMost() {
        fixture.accountId = 3;
        TestClient oldest = fixture.logIn(3, 0);
        for (int sessionId = 4; sessionId <= GatewaySettings.SMALL.maxConnections(); sessionId++) {
            fixture.logIn(sessionId, 0);
        }

        logIn(1_000);

        assertThat(oldest.takeReceived()).containsExactly("closing SESSION_LOST");
        assertThat(heavy.takeReceived()).isEmpty();
    }

    @Test
    void aShardThatIsFullOfSmallOwnersRefusesALogin() {
        for (int accountId = 3; accountId <= GatewaySettings.SMALL.maxConnections(); accountId++) {
            logIn(accountId);
        }
        var client = new TestClient(fixture);

        client.send(client.encodeLogin(ShardFixture.KEY));

        assertThat(client.takeReceived()).containsExactly("login UNAVAILABLE");
    }

    @Test
    @ExpectedFailure(bug = "r6-k57-rate-limit-multiplies-by-gateways", message = "the second gateway")
    void twoGatewaysShareTheRateLimitOfAnAccount() {
        fixture.requestsPerSecond = 1;
        fixture.accountId = 3;
        fixture.logIn(3, 0).sendRequests(1, ORDER);
        ShardFixture other = ShardFixture.createStarted(1, List.of());
        other.requestsPerSecond = 1;
        other.accountId = 3;
        TestClient client = other.logIn(4, 0);

        client.sendRequests(1, ORDER);

        assertThat(client.takeReceived()).as("the second gateway").anyMatch(frame -> frame.contains("RATE_LIMITED"));
    }
}
