package com.lucerna.exchange.webapi.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ListenKeyEndedEncoder;
import com.lucerna.exchange.webapi.call.ApiException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A listen key ends with {@code DELETE}, or an hour after its last renewal, at every gateway. */
class ListenKeyTest {
    @AutoClose
    private final WebFixture fixture = new WebFixture();

    private TestConnection connection;

    @BeforeEach
    void connect() throws Exception {
        connection = fixture.connectTrader();
    }

    @Test
    void expiresAnHourAfterItsLastRenewal() throws Exception {
        String listenKey = createListenKey();
        advanceMinutes(59);
        assertThat(sendCall("PUT").status()).isEqualTo(200);
        advanceMinutes(59);
        TestConnection socket = fixture.connect().upgrade("/ws/" + listenKey);
        assertThat(subscribe(fixture, listenKey)).isZero();

        advanceMinutes(2);

        assertThat(subscribe(fixture, listenKey)).isEqualTo(ApiException.BAD_LISTEN_KEY);
        JsonNode event = socket.readMessage();
        assertThat(event.path("e").asString("")).isEqualTo("listenKeyExpired");
        assertThat(event.get("listenKey").asString()).isEqualTo(listenKey);
        assertThat(socket.readMessage().get("closeReason").asString()).contains("expired");
        assertThat(sendCall("PUT").getCode()).isEqualTo(ApiException.BAD_LISTEN_KEY);
        assertThat(subscribe(fixture, createListenKey())).isZero();
        assertThat(subscribe(fixture, listenKey)).isEqualTo(ApiException.BAD_LISTEN_KEY);
    }

    @Test
    void isDeletedAndReplacedAtEveryGateway() throws Exception {
        String deleted = createListenKey();
        assertThat(createListenKey()).isEqualTo(deleted);
        assertThat(sendCall("DELETE").status()).isEqualTo(200);
        String replacement = createListenKey();

        try (var other = new WebFixture()) {
            other.shard.orders.listenKeyGeneration = fixture.shard.orders.listenKeyGeneration;
            other.shard.orders.listenKeyExpiryMs = fixture.shard.orders.listenKeyExpiryMs;
            other.connectTrader();

            assertThat(subscribe(other, deleted)).isEqualTo(ApiException.BAD_LISTEN_KEY);
            assertThat(subscribe(other, deleted + "2")).isEqualTo(ApiException.BAD_LISTEN_KEY);
            assertThat(subscribe(other, replacement)).isZero();
        }
    }

    @Test
    void endsAStreamAtTheEventOfADeletion() throws Exception {
        String listenKey = createListenKey();
        TestConnection socket = fixture.connect().upgrade("/ws/" + listenKey);

        assertThat(sendCall("PUT").body().get("listenKey").asString()).isEqualTo(listenKey);
        assertThat(subscribe(fixture, listenKey)).isZero();
        fixture.runOnShard(fixture.shard::publishEvents);
        assertThat(socket.readMessage().get("e").asString()).isEqualTo("ACCOUNT_UPDATE");
        fixture.runOnShard(() -> fixture.shard.publishAccountEvent(
                (writer, _) -> writer.begin(new ListenKeyEndedEncoder()).generation(1)));

        assertThat(socket.readMessage().get("e").asString()).isEqualTo("listenKeyExpired");
        assertThat(subscribe(fixture, listenKey)).isEqualTo(ApiException.BAD_LISTEN_KEY);
        assertThat(fixture.shard.orders.effects).containsExactly("CREATE listen key", "RENEW listen key");
    }

    @Test
    void survivesADeletionWhoseClientHasClosedItsConnection() throws Exception {

        TestConnection abandoned = fixture.connectTrader();
        fixture.runOnShard(() -> fixture.reads.deferReads(ExchangeQueryDecoder.TEMPLATE_ID));
        abandoned.sendRequests(fixture.signRequest("DELETE", "v1/listenKey", ""));
        var deferredCount = new AtomicInteger();
        while (deferredCount.get() == 0) {
            fixture.runOnShard(() -> deferredCount.set(fixture.reads.getDeferredCount()));
        }
        abandoned.closeAndWait();
        fixture.runOnShard(fixture.reads::resumeReads);

        createListenKey();

        assertThat(fixture.shard.orders.effects).containsExactly("CREATE listen key");
    }

    @Test
    @ExpectedFailure(bug = "r6-web2-01-resent-cancel-all-executes-twice", message = "renewal of the next listen key")
    void survivesALateDeletionOnAnOpenConnection() throws Exception {
        createListenKey();
        String request = fixture.signRequest("DELETE", "v1/listenKey", "");
        connection.call(request);
        createListenKey();

        connection.call(request);

        assertThat(sendCall("PUT").status())
                .as("renewal of the next listen key")
                .isEqualTo(200);
    }

    @Test
    void survivesALateDeletionThatNamesThePreviousKey() throws Exception {
        String firstKey = createListenKey();
        String request = createDeletion(firstKey);
        assertThat(connection.call(request).status()).isEqualTo(200);
        assertThat(subscribe(fixture, firstKey)).isEqualTo(ApiException.BAD_LISTEN_KEY);
        String nextKey = createListenKey();

        assertThat(connection.call(request).status()).isEqualTo(200);

        assertThat(subscribe(fixture, nextKey)).isZero();
    }

    @Test
    void comparesTheNamedKeyWithTheExchangesStateBeforeADeletion() throws Exception {

        String firstKey = createListenKey();
        // Another gateway has replaced the key, and this one has not received the event.
        fixture.shard.orders.listenKeyGeneration = 1;

        assertThat(connection.call(createDeletion(firstKey)).status()).isEqualTo(200);
        assertThat(fixture.shard.orders.effects).doesNotContain("DELETE listen key");

        assertThat(connection.call(createDeletion(createListenKey())).status()).isEqualTo(200);
        assertThat(fixture.shard.orders.effects).endsWith("DELETE listen key");
    }

    @Test
    void refusesADeletionThatNamesNoListenKeyOfItsApiKey() throws Exception {
        String listenKey = createListenKey();
        String foreignKey = ApiKey.derive(WebFixture.MASTER_SECRET, 8).computeListenKey(0);

        for (String namedKey : List.of(foreignKey, listenKey + "1", "unknown")) {
            assertThat(connection.call(createDeletion(namedKey)).getCode()).isEqualTo(ApiException.BAD_LISTEN_KEY);
        }

        assertThat(subscribe(fixture, listenKey)).isZero();
    }

    private String createDeletion(String listenKey) {
        return fixture.signRequest("DELETE", "v1/listenKey", "listenKey=" + listenKey);
    }

    private void advanceMinutes(int minutes) {
        long laterMs = fixture.nowMs + TimeUnit.MINUTES.toMillis(minutes);
        fixture.shard.orders.logTimeMs = fixture.shard.orders.logTimeMs + laterMs - fixture.nowMs;
        fixture.nowMs = laterMs;
    }

    private String createListenKey() throws IOException {
        return sendCall("POST").body().get("listenKey").asString();
    }

    private TestConnection.Response sendCall(String method) throws IOException {
        return connection.call(fixture.signRequest(method, "v1/listenKey", ""));
    }

    /** Returns the error code, or 0. */
    private static int subscribe(WebFixture target, String listenKey) throws Exception {
        TestConnection socket = target.connect().upgrade("/ws");
        socket.sendMessages("{\"id\":1,\"method\":\"SUBSCRIBE\",\"params\":[\"" + listenKey + "\"]}");
        return socket.readMessage().at("/error/code").asInt(0);
    }
}
