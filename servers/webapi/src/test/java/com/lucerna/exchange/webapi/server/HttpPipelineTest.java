package com.lucerna.exchange.webapi.server;

import static com.lucerna.exchange.webapi.server.WebFixture.ORDER;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsDecoder;
import java.io.IOException;
import java.util.Collections;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each request that is read gets its own response, in order, and unread output is bounded. */
class HttpPipelineTest {
    private static final String PING = "GET /fapi/v1/ping HTTP/1.1\r\n\r\n";

    @AutoClose
    private final WebFixture fixture = new WebFixture();

    private TestConnection connection;

    @BeforeEach
    void connect() throws Exception {
        connection = fixture.connectTrader();
        fixture.shard.delayedTemplates.add(RequestsDecoder.TEMPLATE_ID);
    }

    @Test
    void answersAnOversizedRequestAfterTheOrderBeforeIt() throws IOException {
        String body = "a".repeat(70_000);
        connection.sendRequests(
                createOrder(1),
                "POST / HTTP/1.1\r\nContent-Length: 70000\r\n\r\n" + body,
                createOrder(2),
                "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n11170\r\n" + body + "\r\n0\r\n\r\n",
                PING);

        assertThat(connection.readStatuses(5)).containsExactly(200, 413, 200, 413, 200);
    }

    @Test
    void answersNoExpectationBeforeTheOrderBeforeIt() throws IOException {
        connection.sendRequests(
                createOrder(1),
                "GET /fapi/v1/ping HTTP/1.1\r\nExpect: other\r\n\r\n",
                "POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 70000\r\n\r\n");

        assertThat(connection.readStatuses(3)).containsExactly(200, 200, 413);
        assertThat(connection.isAtEnd()).isTrue();
    }

    @Test
    void requestsTheBodyThatAClientWithholds() throws IOException {
        String head = "GET /fapi/v1/ping HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 3\r\n\r\n";

        assertThat(connection.call(head).status()).isEqualTo(100);
        assertThat(connection.call("a=1").status()).isEqualTo(200);
    }

    @Test
    void upgradesAfterTheResponseToTheOrderBeforeIt() throws IOException {
        connection.sendRequests(createOrder(1), TestConnection.createUpgradeRequest("/ws-fapi/v1"));

        assertThat(connection.readStatuses(2)).containsExactly(200, 101);
    }

    @Test
    void executesNothingAfterARequestThatEndsTheConnection() throws Exception {
        connection.sendRequests(
                createOrder(1), "GET /fapi/v1/ping HTTP/1.1\r\nConnection: close\r\n\r\n", createOrder(2));

        assertThat(connection.readStatuses(2)).containsExactly(200, 200);
        assertThat(connection.isAtEnd()).isTrue();
        assertThat(fixture.connect().call(createOrder(3)).status()).isEqualTo(200);
        assertThat(fixture.shard.orders.effects).containsExactly("place 1", "place 3");
    }

    @Test
    void answersEveryOrderOfALongPipeline() throws Exception {
        int orderCount = 1_000;
        try (var executor = Executors.newSingleThreadExecutor()) {
            var statuses = executor.submit(() -> connection.readStatuses(orderCount));
            connection.sendRequests(
                    IntStream.range(0, orderCount).mapToObj(this::createOrder).toArray(String[]::new));

            assertThat(statuses.get()).hasSize(orderCount).isSubsetOf(200, 503).contains(200);
        }
    }

    @Test
    void answersEveryCallOfALongWebSocketBurst() throws Exception {
        int callCount = 10_000;
        fixture.shard.delayedTemplates.add(ReadDecoder.TEMPLATE_ID);
        connection.upgrade("/ws-fapi/v1");
        String call = "{\"id\":1,\"method\":\"depth\",\"params\":{\"symbol\":\"NONE\"}}";
        try (var executor = Executors.newSingleThreadExecutor()) {
            var sending = executor.submit(() -> {
                connection.sendMessages(Collections.nCopies(callCount, call).toArray(String[]::new));
                return true;
            });

            for (int count = 0; count < callCount; count++) {
                assertThat(connection.readMessage().has("id")).isTrue();
            }
            assertThat(sending.get()).isTrue();
        }
    }

    @Test
    void closesAWebSocketThatDoesNotReadItsPongs() throws Exception {
        TestConnection socket = fixture.connect().upgrade("/ws");
        byte[] pings = ("\u0089\u00fd\0\0\0\0" + "a".repeat(125)).repeat(512).getBytes(ISO_8859_1);

        // The kernel's buffers hold a few MiB in each direction.
        assertThatThrownBy(() -> {
                    for (int sentBytes = 0; sentBytes < 64 << 20; sentBytes += pings.length) {
                        socket.sendBytes(pings);
                    }
                })
                .isInstanceOf(IOException.class);
        assertThat(connection.call(PING).status()).isEqualTo(200);
    }

    private String createOrder(int clientOrderId) {
        return fixture.signRequest("POST", "v1/order", ORDER + clientOrderId);
    }
}
