package com.lucerna.exchange.loadgen.calls;

import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.ApiKey;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** Sends the trader's signed REST calls to the first gateway. */
final class RestCaller implements AutoCloseable {
    private final HttpClient client;
    private final ApiKey key;
    private final String origin;

    RestCaller(Deployment deployment) throws IOException {
        var tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(deployment.getAuthorityCertificateFile().toFile())
                .build();
        client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(tls.context())
                .build();
        key = DeploymentClients.deriveApiKey(deployment, CallsExchange.TRADER_ID);
        var gateway = deployment.exchange().getGateway(0);
        origin = "https://" + gateway.host() + ":" + gateway.webPort();
    }

    /** {@code route} is a method and a path. Throws unless the status is 200. */
    void sendRequest(String route, String parameters) {
        int spaceIndex = route.indexOf(' ');
        String query = (parameters.isEmpty() ? "" : parameters + "&") + "timestamp=" + System.currentTimeMillis();
        URI uri = URI.create(origin + route.substring(spaceIndex + 1) + "?" + query + "&signature="
                + HexFormat.of().formatHex(key.sign(query.getBytes(StandardCharsets.US_ASCII))));
        HttpResponse<byte[]> response = client.sendAsync(
                        HttpRequest.newBuilder(uri)
                                .method(route.substring(0, spaceIndex), HttpRequest.BodyPublishers.noBody())
                                .header("X-MBX-APIKEY", key.computeWebKey())
                                .build(),
                        HttpResponse.BodyHandlers.ofByteArray())
                .join();
        if (response.statusCode() != HttpURLConnection.HTTP_OK) {
            throw new UserInputException(
                    "status=" + response.statusCode() + " body=" + new String(response.body(), StandardCharsets.UTF_8));
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
