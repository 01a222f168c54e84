package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.config.AuthorityTrustManager;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.webapi.call.Futures;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.slf4j.LoggerFactory;

/**
 * Calls a new web port once in each protocol, so that no client waits while TLS, HTTP, WebSocket, JSON and HMAC classes
 * load. The orders have a wrong signature, so nothing reaches the exchange (journal/web-api.md).
 */
public final class WebWarmUp {
    private WebWarmUp() {}

    /** Returns the replies, or none after a failure or the timeout, which cost only the gain. */
    public static List<String> sendCalls(
            InetSocketAddress address, AuthorityTrustManager trustManager, ApiKey key, long timeoutMs) {
        HttpClient client = createClient(trustManager);
        try {
            var uri = new URI("https", null, address.getHostString(), address.getPort(), null, null, null);
            HttpRequest order = HttpRequest.newBuilder(uri.resolve("/fapi/v1/order"))
                    .header("X-MBX-APIKEY", key.computeWebKey())
                    .POST(HttpRequest.BodyPublishers.ofString("symbol=NONE&signature=0"))
                    .build();
            return Futures.collectAll(List.of(
                            sendRequest(
                                    client,
                                    HttpRequest.newBuilder(uri.resolve("/fapi/v1/ping"))
                                            .build()),
                            sendRequest(client, order),
                            sendWebSocketOrder(client, URI.create("wss://" + uri.getAuthority() + "/"), key)))
                    .get(timeoutMs, TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException | URISyntaxException e) {
            LoggerFactory.getLogger(WebWarmUp.class).info("The web API starts without a warm-up: {}", e.toString());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            client.shutdownNow();
        }
        return List.of();
    }

    private static HttpClient createClient(AuthorityTrustManager trustManager) {
        try {
            SSLContext tls = SSLContext.getInstance("TLSv1.3");
            tls.init(null, new TrustManager[] {trustManager}, null);
            return HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .proxy(HttpClient.Builder.NO_PROXY)
                    .sslContext(tls)
                    .build();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot create a TLS 1.3 context", e);
        }
    }

    private static CompletableFuture<String> sendRequest(HttpClient client, HttpRequest request) {
        return client.sendAsync(request, HttpResponse.BodyHandlers.ofString()).thenApply(HttpResponse::body);
    }

    private static CompletableFuture<String> sendWebSocketOrder(HttpClient client, URI uri, ApiKey key) {
        var reply = new CompletableFuture<String>();
        var listener = new WebSocket.Listener() {
            @Override
            public CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean isLast) {
                reply.complete(text.toString());
                return reply;
            }
        };
        String order = """
                {"id":1,"method":"order.place","params":{"apiKey":"%s","price":1.5,"signature":"0"}}""".formatted(key.computeWebKey());
        return client.newWebSocketBuilder()
                .buildAsync(uri, listener)
                .thenCompose(socket -> socket.sendText(order, true))
                .thenCompose(socket -> reply.whenComplete((_, _) -> socket.abort()));
    }
}
