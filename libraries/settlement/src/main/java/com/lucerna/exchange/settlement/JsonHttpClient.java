package com.lucerna.exchange.settlement;

import com.lucerna.exchange.config.PortMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import tools.jackson.core.JacksonException;

/** Sends JSON requests to the registry or its mirror. It never repeats a request that it has sent. */
public final class JsonHttpClient implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_CONNECT_ATTEMPT_COUNT = 4;
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

    private final URI baseUri;
    private final HttpClient client;

    /** Creates a client for {@code baseUri}, such as {@code https://127.0.0.1:7100}. */
    public JsonHttpClient(URI baseUri, SSLContext sslContext) {
        int port = PortMapper.loadProvider().mapPort(baseUri.getPort());
        this.baseUri =
                baseUri.resolve(port == baseUri.getPort() ? "/v1/" : "//" + baseUri.getHost() + ":" + port + "/v1/");
        client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(sslContext)
                .connectTimeout(CONNECT_TIMEOUT)
                .build();
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    public <T> T getResource(String path, Class<T> responseType) {
        return sendRequest(
                HttpRequest.newBuilder(baseUri.resolve(path))
                        .timeout(READ_TIMEOUT)
                        .build(),
                responseType);
    }

    public <T> T postResource(String path, Object body, Class<T> responseType) {
        HttpRequest request = HttpRequest.newBuilder(baseUri.resolve(path))
                .timeout(WRITE_TIMEOUT)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofByteArray(RegistryJson.MAPPER.writeValueAsBytes(body)))
                .build();
        return sendRequest(request, responseType);
    }

    /** The connect timeout includes the TLS handshake, which is slow on a cold JVM. Nothing has been sent by then. */
    private HttpResponse<byte[]> connectAndSend(HttpRequest request) throws IOException, InterruptedException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return client.send(
                        request,
                        TimedBodySubscriber.createHandler(request.timeout().orElseThrow()));
            } catch (HttpConnectTimeoutException e) {
                if (attemptCount == MAX_CONNECT_ATTEMPT_COUNT) {
                    throw e;
                }
            }
        }
    }

    private static String parseCause(byte[] body) {
        try {
            return RegistryJson.MAPPER
                    .readTree(body)
                    .path("cause")
                    .asStringOpt()
                    .map(cause -> ": " + cause)
                    .orElse("");
        } catch (JacksonException _) {
            return "";
        }
    }

    private <T> T sendRequest(HttpRequest request, Class<T> responseType) {
        String failure = "the registry gave no valid answer for uri=" + request.uri();
        try {
            HttpResponse<byte[]> response = connectAndSend(request);
            if (response.statusCode() == 200) {
                return RegistryJson.MAPPER.readValue(response.body(), responseType);
            }
            if (response.statusCode() / 100 == 4) {
                Refusal refusal = RegistryJson.MAPPER.readValue(response.body(), Refusal.class);
                throw new RegistryRefusalException(refusal.code(), refusal.message());
            }
            throw new RegistryUnavailableException(
                    failure + ": status=" + response.statusCode() + parseCause(response.body()));
        } catch (IOException | JacksonException e) {
            throw new RegistryUnavailableException(failure, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new RegistryUnavailableException(failure, e);
        }
    }
}
