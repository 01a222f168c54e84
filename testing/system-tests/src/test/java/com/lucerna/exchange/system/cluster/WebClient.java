package com.lucerna.exchange.system.cluster;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.protocol.ApiKey;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls the web API of one gateway, by default the first, from one loopback address. */
final class WebClient implements AutoCloseable {
    private final HttpClient client;
    private final URI baseUri;

    /** One WebSocket connection. */
    static final class Stream implements WebSocket.Listener {
        final CompletableFuture<String> closeReason = new CompletableFuture<>();
        private final BlockingQueue<JsonNode> messages = new LinkedBlockingQueue<>();
        private final StringBuilder text = new StringBuilder();
        private WebSocket socket;

        void sendCall(int id, String method, Object parameters) {
            socket.sendText(
                            JsonMapper.shared()
                                    .writeValueAsString(Map.of("id", id, "method", method, "params", parameters)),
                            true)
                    .join();
        }

        /** Returns the messages that have arrived and have not been taken. */
        List<JsonNode> listMessages() {
            return List.copyOf(messages);
        }

        /** Returns the next reply to a call, and skips events. */
        JsonNode takeReply() throws InterruptedException {
            JsonNode message;
            do {
                message = messages.poll(TestExchange.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            } while (!message.has("id"));
            return message;
        }

        @Override
        public CompletionStage<?> onText(WebSocket webSocket, CharSequence part, boolean isLast) {
            text.append(part);
            if (isLast) {
                messages.add(JsonMapper.shared().readTree(text.toString()));
                text.setLength(0);
            }
            webSocket.request(1);
            return null;
        }

        @Override
        public CompletionStage<?> onClose(WebSocket webSocket, int statusCode, String reason) {
            closeReason.complete(reason);
            return null;
        }

        @Override
        public void onError(WebSocket webSocket, Throwable error) {
            closeReason.complete(error.toString());
        }
    }

    WebClient(Deployment deployment, String localAddress) throws IOException {
        this(deployment, localAddress, 0);
    }

    WebClient(Deployment deployment, String localAddress, int gatewayIndex) throws IOException {
        var tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(deployment.getAuthorityCertificateFile().toFile())
                .build();
        client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .localAddress(InetAddress.ofLiteral(localAddress))
                .sslContext(tls.context())
                .build();
        var gateway = deployment.exchange().getGateway(gatewayIndex);
        baseUri = URI.create("https://" + gateway.host() + ":" + gateway.webPort());
    }

    HttpResponse<String> getPublic(String path) throws IOException, InterruptedException {
        return sendUntilAdmitted(() -> HttpRequest.newBuilder(baseUri.resolve(path)));
    }

    HttpResponse<String> getSigned(String path, ApiKey key) throws IOException, InterruptedException {
        return getSigned(path, key, Map.of());
    }

    HttpResponse<String> getSigned(String path, ApiKey key, Map<String, String> parameters)
            throws IOException, InterruptedException {
        return sendUntilAdmitted(() -> HttpRequest.newBuilder(
                        baseUri.resolve(path + "?" + formatQuery(signParameters(key, parameters))))
                .header("X-MBX-APIKEY", key.computeWebKey()));
    }

    /** Repeats a refused read: a slow machine can take longer for a login than a call waits for it. */
    private HttpResponse<String> sendUntilAdmitted(Supplier<HttpRequest.Builder> requestFactory)
            throws IOException, InterruptedException {
        long deadlineNs = System.nanoTime() + TestExchange.TIMEOUT.toNanos();
        HttpResponse<String> response;
        do {
            response = client.send(requestFactory.get().build(), HttpResponse.BodyHandlers.ofString());
        } while (response.statusCode() == 503 && System.nanoTime() - deadlineNs < 0);
        return response;
    }

    Stream openStream() {
        return openStream("/ws");
    }

    Stream openStream(String path) {
        var stream = new Stream();
        stream.socket = client.newWebSocketBuilder()
                .buildAsync(URI.create("wss://" + baseUri.getAuthority() + path), stream)
                .join();
        return stream;
    }

    static Map<String, String> signParameters(ApiKey key, Map<String, String> parameters) {
        Map<String, String> signed = new TreeMap<>(parameters);
        signed.put("apiKey", key.computeWebKey());
        signed.put("timestamp", Long.toString(System.currentTimeMillis()));
        signed.put(
                "signature",
                HexFormat.of().formatHex(key.sign(formatQuery(signed).getBytes(StandardCharsets.UTF_8))));
        return signed;
    }

    private static String formatQuery(Map<String, String> parameters) {
        return parameters.entrySet().stream().map(Object::toString).collect(Collectors.joining("&"));
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
