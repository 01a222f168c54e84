package com.lucerna.exchange.settlement;

import com.lucerna.exchange.config.PortMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSessionContext;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Sends JSON requests to one replica of the registry. It never repeats a request that it has sent. */
public final class JsonHttpClient implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_CONNECT_ATTEMPT_COUNT = 4;
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

    private static final PortMapper PORT_MAPPER = PortMapper.loadProvider();

    private final Supplier<URI> baseUriSupplier;
    private final SSLContext sslContext;
    private volatile HttpClient client;
    private boolean isClosed;

    /** The server's certificate in the last response, or null. */
    private volatile @Nullable X509Certificate serverCertificate;

    /** Creates a client for {@code baseUri}, such as {@code https://127.0.0.1:7100}. */
    public JsonHttpClient(URI baseUri, SSLContext sslContext) {
        this(() -> baseUri, sslContext);
    }

    /** Creates a client for a replica that can move to another host. */
    public JsonHttpClient(Supplier<URI> baseUriSupplier, SSLContext sslContext) {
        this.baseUriSupplier = baseUriSupplier;
        this.sslContext = sslContext;
        client = createClient(sslContext);
    }

    private URI resolvePath(String path) {
        URI baseUri = baseUriSupplier.get();
        int port = PORT_MAPPER.mapPort(baseUri.getPort());
        return baseUri.resolve(port == baseUri.getPort() ? "/v1/" : "//" + baseUri.getHost() + ":" + port + "/v1/")
                .resolve(path);
    }

    private static HttpClient createClient(SSLContext sslContext) {
        return HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(sslContext)
                .connectTimeout(CONNECT_TIMEOUT)
                .build();
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        client.shutdownNow();
    }

    /** Returns whether {@code certificate} is revoked, and then drops the connections and TLS sessions that would avoid a handshake. */
    private boolean discardIfRevoked(@Nullable X509Certificate certificate) {
        if (certificate == null || !RegistryTls.isRevoked(sslContext, certificate)) {
            return false;
        }
        synchronized (this) {
            serverCertificate = null;
            client.shutdownNow();
            SSLSessionContext sessions = sslContext.getClientSessionContext();
            Collections.list(sessions.getIds()).stream()
                    .map(sessions::getSession)
                    .filter(Objects::nonNull)
                    .forEach(SSLSession::invalidate);
            client = isClosed ? client : createClient(sslContext);
        }
        return true;
    }

    private void checkServer(HttpResponse<?> response) throws SSLException {
        if (response.sslSession().isPresent()) {
            var certificate = (X509Certificate) response.sslSession().get().getPeerCertificates()[0];
            serverCertificate = certificate;
            if (discardIfRevoked(certificate)) {
                throw new SSLException("the certificate is revoked: subject=" + certificate.getSubjectX500Principal());
            }
        }
    }

    /** Returns whether the replica answers, and a majority confirms that it is the leader. */
    public boolean isLeader() {
        try {
            getResource("leader", Map.class);
            return true;
        } catch (RegistryException _) {
            return false;
        }
    }

    public <T> T getResource(String path, Class<T> responseType) {
        return sendRequest(
                HttpRequest.newBuilder(resolvePath(path)).timeout(READ_TIMEOUT).build(), responseType);
    }

    public <T> T postResource(String path, Object body, Class<T> responseType) {
        HttpRequest request = HttpRequest.newBuilder(resolvePath(path))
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
            discardIfRevoked(serverCertificate);
            HttpResponse<byte[]> response = connectAndSend(request);
            checkServer(response);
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
