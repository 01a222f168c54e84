package com.lucerna.exchange.webapi.server;

import static com.lucerna.exchange.webapi.server.WebFixture.ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.ApiKey;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The keys are divided among the call threads, and a connection follows its first key. */
class CallThreadsTest {
    private static final int THREAD_COUNT = 3;

    @AutoClose
    private final WebFixture fixture =
            new WebFixture(new WebSettings(true, "USDT", THREAD_COUNT, 100, 100, 1_000, 100, 1 << 20));

    @Test
    void spreadsKeysWhoseIdsAreMultiplesOfTheThreadCount() {
        assertThat(IntStream.rangeClosed(1, 30)
                        .mapToObj(index -> fixture.findCallLoop(THREAD_COUNT * index))
                        .distinct())
                .hasSize(THREAD_COUNT);
    }

    @Test
    void servesAnOrderWhileTheHandshakeThreadAndAnotherKeysThreadAreBlocked() throws Exception {
        TestConnection rest = fixture.connectTrader();
        TestConnection socket = fixture.connect().upgrade("/ws-fapi/v1");
        socket.sendMessages(createStatusCall());
        assertThat(socket.readMessage().path("status").asInt()).isEqualTo(200);
        var release = new CompletableFuture<Boolean>();
        try {
            blockLoop(fixture.getHandshakeLoops(), release);
            blockLoop(fixture.findCallLoop(findKeyOfOtherThread().keyId()), release);

            assertThat(rest.call(fixture.signRequest("POST", "v1/order", ORDER + "a"))
                            .status())
                    .isEqualTo(200);
            socket.sendMessages(createStatusCall());
            assertThat(socket.readMessage().path("status").asInt()).isEqualTo(200);
        } finally {
            release.complete(true);
        }
    }

    @Test
    void executesThePipelinedFirstCallsOfAConnectionInOrder() throws Exception {
        fixture.connectTrader();
        TestConnection connection = fixture.connect();
        List<String> clientIds =
                IntStream.range(0, 100).mapToObj(index -> "order-" + index).toList();

        connection.sendRequests(clientIds.stream()
                .map(id -> fixture.signRequest("POST", "v1/order", ORDER + id))
                .toArray(String[]::new));

        assertThat(connection.readStatuses(clientIds.size())).containsOnly(200);
        assertThat(fixture.shard.orders.effects)
                .isEqualTo(clientIds.stream().map(id -> "place " + id).toList());
    }

    @Test
    void servesTheKeyOfAnotherThreadOnTheSameConnection() throws Exception {
        TestConnection connection = fixture.connectTrader();
        ApiKey otherKey = findKeyOfOtherThread();

        String listenKey = callUntilAnswered(connection, fixture.signRequest(otherKey, "POST", "v1/listenKey", ""))
                .body()
                .get("listenKey")
                .asString();
        TestConnection stream = fixture.connect().upgrade("/ws/" + listenKey);
        fixture.runOnShard(fixture.shard::publishToAccountSubscribers);

        assertThat(stream.readMessage().get("e").asString()).isEqualTo("ACCOUNT_UPDATE");
        assertThat(fixture.sessionCount).hasValue(2);
    }

    private String createStatusCall() {
        String apiKey = WebFixture.KEY.computeWebKey();
        return """
{"id":1,"method":"v2/account.balance","params":{"apiKey": "%s","timestamp":%d,"signature":"%s"}}""".formatted(
                        apiKey, fixture.nowMs, WebFixture.sign("apiKey=" + apiKey + "&timestamp=" + fixture.nowMs));
    }

    private ApiKey findKeyOfOtherThread() {
        return ApiKey.derive(
                WebFixture.MASTER_SECRET,
                IntStream.range(10, 100)
                        .filter(keyId ->
                                !fixture.findCallLoop(keyId).equals(fixture.findCallLoop(WebFixture.KEY.keyId())))
                        .findFirst()
                        .orElseThrow());
    }

    private static void blockLoop(EventLoopGroup loop, CompletableFuture<Boolean> release) {
        var isBlocked = new CompletableFuture<Boolean>();
        loop.execute(() -> {
            isBlocked.complete(true);
            release.join();
        });
        isBlocked.join();
    }

    /** On a slow machine a login takes longer than a call waits. */
    private static TestConnection.Response callUntilAnswered(TestConnection connection, String request)
            throws IOException {
        TestConnection.Response response;
        do {
            response = connection.call(request);
        } while (response.status() == 503);
        return response;
    }
}
