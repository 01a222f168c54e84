package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.ORDER;
import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.ExchangeQueryEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Resends and subscribes cannot be refused, so an account that sends too many is read more slowly. */
class ThrottleTest {
    private static final long LAST_SEQUENCE = 1_000_000;

    private final ShardFixture fixture = ShardFixture.createStarted();

    @Test
    void floodOfResendsIsForwardedAtTheRateOfItsBudget() {
        fixture.requestsPerSecond = 1_000;
        TestClient client = fixture.logIn(1, LAST_SEQUENCE);
        byte[] largeCommand = Arrays.copyOf(ORDER, 30_000);
        int forwardedCount = 0;
        for (long sequence = 1; sequence <= 75; sequence++) {
            client.sendRequests(sequence, largeCommand);
            forwardedCount += answerRequests(client, forwardedCount);
        }
        assertThat(forwardedCount).as("resends forwarded at once").isEqualTo(70);

        for (int elapsedMs = 0; elapsedMs < 1_100; elapsedMs += 100) {
            fixture.advance(100);
            forwardedCount += answerRequests(client, forwardedCount);
        }
        assertThat(forwardedCount).isEqualTo(75);
        assertThat(client.takeReceived()).hasSize(75).endsWith("result 75");
    }

    @Test
    void subscribeSucceedsAfterReadsHaveUsedTheRateLimit() {
        fixture.requestsPerSecond = 1_000;
        TestClient client = fixture.logIn(1, 0);
        for (int count = 0; count <= 1_000; count++) {
            client.sendRead(encode(new ExchangeQueryEncoder(), _ -> {}));
        }
        assertThat(client.takeReceived()).singleElement().asString().contains("RATE_LIMITED");

        client.subscribe(FeedKind.MARKET, 0);
        fixture.advance(10);
        assertThat(client.takeReceived()).singleElement().asString().startsWith("MARKET ACTIVE");
    }

    @Test
    void floodOfSubscribesIsDelayedAndNotRejected() {
        fixture.requestsPerSecond = 1_000;
        TestClient client = fixture.logIn(1, 0);
        for (int count = 0; count < 3_000; count++) {
            client.subscribeToDepth(TestFeedPort.MARKET_ID, 1, 60_000);
        }
        fixture.advance(10);
        assertThat(countActiveReplies(client)).isBetween(2_000L, 2_100L);
        fixture.advance(2_000);
        assertThat(countActiveReplies(client)).isBetween(900L, 1_000L);
    }

    private static long countActiveReplies(TestClient client) {
        return client.takeReceived().stream().filter("DEPTH ACTIVE 0"::equals).count();
    }

    /** Answers each request that the leader receives, until no more arrive, and returns their count. */
    private int answerRequests(TestClient client, int answeredCount) {
        int newCount = 0;
        int receivedCount;
        do {
            receivedCount = fixture.leader.takeReceived().size();
            for (int index = 0; index < receivedCount; index++) {
                newCount++;
                fixture.leader.sendResults(client, (long) answeredCount + newCount);
            }
            fixture.runUntilIdle();
        } while (receivedCount > 0);
        return newCount;
    }
}
