package com.lucerna.exchange.telemetry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TelemetryServerTest {
    private final Metrics metrics = new Metrics();
    private final AtomicBoolean isHealthy = new AtomicBoolean();
    private final TelemetryServer server = new TelemetryServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), metrics, isHealthy::get, () -> "{\"term\":3}");

    @AfterEach
    void closeServer() {
        server.close();
    }

    @Test
    void exportsEveryKindOfInstrumentWithItsLabels() throws Exception {
        metrics.withLabel("shard", 0)
                .createCounter("requests_total", "Requests")
                .add(5);
        metrics.withLabel("shard", 1).createCounter("requests", "Requests").increment();
        metrics.createGauge("queue_bytes", "Queue").setValue(-7);
        Histogram histogram = metrics.createHistogram("sync_ns", "Sync");
        histogram.recordValue(6);
        histogram.recordValue(7);

        assertThat(fetch("/metrics").body().lines())
                .contains(
                        "lucerna_requests_total{shard=\"0\"} 5.0",
                        "lucerna_requests_total{shard=\"1\"} 1.0",
                        "lucerna_queue_bytes -7.0",
                        "lucerna_sync_ns_bucket{le=\"6.0\"} 1",
                        "lucerna_sync_ns_bucket{le=\"7.0\"} 2",
                        "lucerna_sync_ns_sum 13.0");
    }

    @Test
    void servesHealthAndStatus() throws Exception {
        assertThat(fetch("/health").statusCode()).isEqualTo(503);
        isHealthy.set(true);
        assertThat(fetch("/health").statusCode()).isEqualTo(200);
        assertThat(fetch("/status").body()).isEqualTo("{\"term\":3}\n");
    }

    @Test
    void answersWhileOtherRequestsAreStalled() throws Exception {
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int count = 0; count < 8; count++) {
                sockets.add(new Socket(
                        InetAddress.getLoopbackAddress(), server.getAddress().getPort()));
                sockets.getLast().getOutputStream().write("GET /hea".getBytes(StandardCharsets.US_ASCII));
            }
            assertThat(fetch("/status").statusCode()).isEqualTo(200);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void answersWhileAnotherAddressHoldsAllConnections() throws Exception {
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int count = 0; count <= TelemetryServer.MAX_CONNECTIONS; count++) {
                sockets.add(connectFrom("127.0.0.2"));
            }
            assertThat(sockets.getLast().getInputStream().read()).isEqualTo(-1);
            assertThat(fetch("/status").statusCode()).isEqualTo(200);
            assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"no request\r\n\r\n", "GET /metrics HTTP/1.1\r\n\r\nGET /metrics HTTP/1.1\r\n\r\n"})
    void closesAConnectionWithMalformedOrPipelinedRequests(String text) throws Exception {
        try (Socket socket = connectFrom("127.0.0.1")) {
            socket.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
            assertThat(socket.getInputStream().readAllBytes()).isEmpty();
        }
        assertThat(fetch("/unknown").statusCode()).isEqualTo(404);
    }

    @Test
    void closesAConnectionThatDoesNotReadTheRepliesToItsExpectations() throws Exception {
        byte[] requests = "POST / HTTP/1.1\r\nExpect: x\r\n\r\n".repeat(2_000).getBytes(StandardCharsets.US_ASCII);
        try (Socket socket = connectFrom("127.0.0.1")) {
            // The kernel's buffers hold a few MiB in each direction.
            assertThatThrownBy(() -> {
                        for (int sentBytes = 0; sentBytes < 24 << 20; sentBytes += requests.length) {
                            socket.getOutputStream().write(requests);
                        }
                    })
                    .isInstanceOf(IOException.class);
        }
        assertThat(fetch("/status").statusCode()).isEqualTo(200);
    }

    private Socket connectFrom(String localAddress) throws IOException {
        var socket = new Socket(
                InetAddress.getLoopbackAddress(),
                server.getAddress().getPort(),
                InetAddress.ofLiteral(localAddress),
                0);
        socket.setSoTimeout(30_000);
        return socket;
    }

    private HttpResponse<String> fetch(String path) throws IOException, InterruptedException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + path);
            return client.send(
                    HttpRequest.newBuilder(uri).timeout(Duration.ofSeconds(10)).build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }
}
