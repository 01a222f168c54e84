package com.lucerna.exchange.webapi.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.sbe.LoginDecoder;
import com.lucerna.exchange.protocol.sbe.OrderQueryDecoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An owner gains no sessions, connections or copies of events by creating keys. A key's account is its id divided by 100. */
class OwnerBudgetTest {
    private static final int MAX_SESSIONS = 4;
    private static final int MAX_CONNECTIONS = 8;

    @AutoClose
    private final WebFixture fixture =
            new WebFixture(new WebSettings(true, "USDT", 1, MAX_SESSIONS, MAX_CONNECTIONS, 1_000, 100, 1 << 20));

    private TestConnection connection;

    @BeforeEach
    void connect() throws Exception {
        fixture.shard.accountIdFunction = keyId -> keyId / 100;
        connection = fixture.connect();
    }

    @Test
    void theKeysOfAnAccountShareOneSubscription() throws Exception {
        for (int keyId = 200; keyId < 200 + MAX_SESSIONS; keyId++) {
            logIn(connection, keyId);
        }
        assertThat(countSubscriptions()).isOne();

        for (int keyId = 200; keyId < 200 + MAX_SESSIONS; keyId++) {
            createListenKey(keyId);
        }
        fixture.runOnShard(fixture.shard::publishToAccountSubscribers);
        // These calls follow the event and the unsubscriptions on each link.
        for (int count = 0; count < 2 * MAX_SESSIONS; count++) {
            logIn(connection, 200 + count % MAX_SESSIONS);
        }
        assertThat(countSubscriptions()).isOne();
    }

    /** The thread that serves everyone's signed calls decodes and formats each event once for each subscription. */
    @Test
    @ExpectedFailure(bug = "r6-stress-lead-4-web-streams-delay-cancels", message = "decodings of each account event")
    void decodesAnEventOnceForAllUserDataStreamsOfAnAccount() throws Exception {
        List<TestConnection> streams = new ArrayList<>();
        for (int keyId = 200; keyId < 200 + MAX_SESSIONS; keyId++) {
            streams.add(openStream(keyId));
        }

        fixture.runOnShard(fixture.shard::publishToAccountSubscribers);

        for (TestConnection stream : streams) {
            assertThat(stream.readMessage().path("e").asString()).isEqualTo("ACCOUNT_UPDATE");
        }
        assertThat(countSubscriptions()).as("decodings of each account event").isOne();
    }

    /** Only the reply to a login has the owner's rate limit. */
    @Test
    @Timeout(120)
    void anOwnerWhoseInputPausesLogsInAgainForItsRateLimit() throws Exception {
        logIn(connection, 200);
        int callCount = 20;
        String requests = fixture.signRequest(
                        ApiKey.derive(WebFixture.MASTER_SECRET, 200),
                        "GET",
                        "v1/accountConfig",
                        "padding=" + "a".repeat(50_000))
                .repeat(callCount);

        while (fixture.shard.loginCount.get() == 1 && !Thread.currentThread().isInterrupted()) {
            connection.sendRequests(requests);
            connection.readStatuses(callCount);
        }

        assertThat(fixture.shard.loginCount).hasValue(2);
        assertThat(fixture.sessionCount).hasValue(1);
    }

    @Test
    void aNewKeyReplacesASessionOfTheOwnerThatHasTheMost() throws Exception {
        TestConnection oldestStream = openStream(300);
        TestConnection replacedStream = openStream(200);
        openStream(201);
        openStream(202);

        logIn(connection, 400);

        assertThat(replacedStream.readMessage().get("closeReason").asString()).contains("another API key");
        fixture.runOnShard(fixture.shard::publishToAccountSubscribers);
        assertThat(oldestStream.readMessage().get("e").asString()).isEqualTo("ACCOUNT_UPDATE");
    }

    @Test
    void aNewKeyReplacesTheLeastRecentlyUsedIdleOne() throws Exception {
        TestConnection stream = openStream(200);
        for (int keyId : List.of(300, 400, 500, 300, 600)) {
            logIn(connection, keyId);
        }

        for (int keyId : List.of(300, 500, 600)) {
            logIn(connection, keyId);
        }

        assertThat(fixture.sessionCount).hasValue(MAX_SESSIONS + 1);
        logIn(connection, 400);
        assertThat(fixture.sessionCount).hasValue(MAX_SESSIONS + 2);
        fixture.runOnShard(fixture.shard::publishToAccountSubscribers);
        assertThat(stream.readMessage().get("e").asString()).isEqualTo("ACCOUNT_UPDATE");
    }

    @Test
    void longRepliesBlockOnlyTheFurtherListsOfTheirOwner() throws Exception {
        logIn(connection, 200);
        logIn(connection, 300);
        IntStream.range(0, 2_000).forEach(_ -> fixture.shard.orders.addOrder(1, "", 5, 0));
        int listCount = 0;
        while (listCount < 100
                && sendCall(connection, 200, "GET", "v1/openOrders", "").status() == 200) {
            listCount++;
        }

        assertThat(listCount).as("lists of about 1 MB").isBetween(10, 30);
        assertThat(callUntilAnswered(connection, 201, "GET", "v1/openOrders", "")
                        .status())
                .isEqualTo(429);
        assertThat(sendCall(connection, 200, "GET", "v1/order", "symbol=M1&orderId=1")
                        .status())
                .isEqualTo(200);
        assertThat(sendCall(connection, 200, "DELETE", "v1/order", "orderId=1").status())
                .isEqualTo(200);
        assertThat(sendCall(connection, 300, "GET", "v1/openOrders", "").status())
                .isEqualTo(200);
        long laterMs = fixture.nowMs + 1_000;
        fixture.nowMs = laterMs;
        assertThat(sendCall(connection, 200, "GET", "v1/openOrders", "").status())
                .isEqualTo(200);
    }

    @Test
    void aCancelGetsASessionWhileOtherOwnersStreamOnAll() throws Exception {
        for (int accountId = 2; accountId < 2 + MAX_SESSIONS; accountId++) {
            openStream(100 * accountId);
        }
        assertThat(sendCall(connection, 900, "GET", "v1/accountConfig", "").status())
                .isEqualTo(503);

        assertThat(callUntilAnswered(connection, 900, "DELETE", "v1/allOpenOrders", "symbol=M1")
                        .status())
                .isEqualTo(200);
    }

    @Test
    void aRevokedKeyNeitherReplacesAStreamNorAdmitsAReadThatDoes() throws Exception {
        List<TestConnection> streams = new ArrayList<>();
        for (int accountId = 2; accountId < 2 + MAX_SESSIONS; accountId++) {
            streams.add(openStream(100 * accountId));
        }
        fixture.shard.revokedKeyIds.add(800);

        assertThat(callUntilAnswered(connection, 800, "DELETE", "v1/allOpenOrders", "symbol=M1")
                        .status())
                .isEqualTo(401);

        assertThat(sendCall(connection, 900, "GET", "v1/accountConfig", "")
                        .body()
                        .toString())
                .contains("max_sessions");
        fixture.runOnShard(fixture.shard::publishToAccountSubscribers);
        for (TestConnection stream : streams) {
            assertThat(stream.readMessage().path("e").asString()).isEqualTo("ACCOUNT_UPDATE");
        }
    }

    @Test
    void simultaneousFirstCancelsAtTheLimitAllExecute() throws Exception {
        for (int accountId = 2; accountId < 2 + MAX_SESSIONS; accountId++) {
            openStream(100 * accountId);
        }
        fixture.shard.delayedTemplates.add(LoginDecoder.TEMPLATE_ID);

        connection.sendRequests(IntStream.range(10, 20)
                .mapToObj(accountId -> fixture.signRequest(
                        ApiKey.derive(WebFixture.MASTER_SECRET, 100 * accountId),
                        "DELETE",
                        "v1/allOpenOrders",
                        "symbol=M1"))
                .toArray(String[]::new));

        assertThat(connection.readStatuses(10)).containsOnly(200);
    }

    @Test
    void anOwnerCannotHoldAllConnectionsWithOneKeyOnEach() throws Exception {
        logIn(connection, 200);
        for (int keyId = 201; keyId < 200 + MAX_CONNECTIONS; keyId++) {
            logIn(fixture.connect(), keyId);
        }

        assertThat(logIn(fixture.connect(), 300).status()).isEqualTo(200);
    }

    @Test
    void aCancelIsAnsweredWhileTheReadsOfItsOwnerWait() throws Exception {
        logIn(connection, 200);
        fixture.shard.orders.addOrder(1, "old", 5, 0);
        fixture.runOnShard(() -> fixture.reads.deferReads(OrderQueryDecoder.TEMPLATE_ID));

        TestConnection.Response response = sendCall(connection, 200, "DELETE", "v1/order", "orderId=1");

        assertThat(response.body().get("status").asString()).isEqualTo("CANCELED");
        fixture.runOnShard(() -> assertThat(fixture.reads.getDeferredCount())
                .as("a second read follows only the timeout of the first")
                .isOne());
    }

    private TestConnection openStream(int keyId) throws Exception {
        TestConnection socket = fixture.connect().upgrade("/ws");
        socket.sendMessages("{\"id\":1,\"method\":\"SUBSCRIBE\",\"params\":[\"" + createListenKey(keyId) + "\"]}");
        assertThat(socket.readMessage().has("error")).isFalse();
        // Orders the sessions by their last use.
        long laterMs = fixture.nowMs + 1;
        fixture.nowMs = laterMs;
        return socket;
    }

    private String createListenKey(int keyId) throws IOException {
        return callUntilAnswered(connection, keyId, "POST", "v1/listenKey", "")
                .body()
                .get("listenKey")
                .asString();
    }

    private TestConnection.Response logIn(TestConnection target, int keyId) throws IOException {
        TestConnection.Response response = callUntilAnswered(target, keyId, "GET", "v2/balance", "");
        assertThat(response.status()).isEqualTo(200);
        return response;
    }

    /** On a slow machine a login takes longer than a call waits. A lack of sessions is no reason to repeat the call. */
    private TestConnection.Response callUntilAnswered(
            TestConnection target, int keyId, String method, String path, String parameters) throws IOException {
        TestConnection.Response response;
        do {
            response = sendCall(target, keyId, method, path, parameters);
        } while (response.status() == 503 && !response.body().toString().contains("max_sessions"));
        return response;
    }

    private TestConnection.Response sendCall(
            TestConnection target, int keyId, String method, String path, String parameters) throws IOException {
        return target.call(
                fixture.signRequest(ApiKey.derive(WebFixture.MASTER_SECRET, keyId), method, path, parameters));
    }

    private int countSubscriptions() {
        var count = new CompletableFuture<Integer>();
        fixture.runOnShard(() -> count.complete(fixture.shard.accountLinks.size()));
        return count.join();
    }
}
