package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.AbortCertificate;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.SignedAnnouncement;
import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.PortRedirects;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import tools.jackson.core.JacksonException;

/** The client of the registry's HTTP API. It never repeats a request that it has sent. */
public final class HttpRegistry implements Registry, AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_CONNECT_ATTEMPT_COUNT = 4;
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

    private final URI baseUri;
    private final HttpClient client;

    /** Creates a client for {@code baseUri}, such as {@code https://127.0.0.1:7100}. */
    public HttpRegistry(URI baseUri, SSLContext sslContext) {
        this.baseUri = PortRedirects.loadForThisProcess().redirect(baseUri).resolve("/v1/");
        client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(sslContext)
                .connectTimeout(CONNECT_TIMEOUT)
                .build();
    }

    /** Creates a client that presents the certificate of a server or the administrator, as large requests require. */
    public static HttpRegistry createClient(Deployment deployment, String nodeName) {
        return new HttpRegistry(
                deployment.exchange().registry().createUri("https"),
                RegistryTls.createClientContext(
                        deployment.getAuthorityCertificateFile(),
                        deployment.getCertificateFile(nodeName),
                        deployment.getTlsKeyFile(nodeName)));
    }

    public static HttpRegistry createClient(Deployment deployment) {
        return new HttpRegistry(
                deployment.exchange().registry().createUri("https"),
                RegistryTls.createClientContext(deployment.getAuthorityCertificateFile()));
    }

    @Override
    public RegistryStatus getStatus() {
        return getResource("status", RegistryStatus.class);
    }

    @Override
    public List<Deposit> getDeposits(long afterNumber, int limit) {
        return List.of(getResource("deposits?after=" + afterNumber + "&limit=" + limit, Deposit[].class));
    }

    @Override
    public Wallet getWallet(int accountId) {
        return getResource("wallets/" + accountId, Wallet.class);
    }

    @Override
    public FundingReceipt fundAccounts(FundingRequest request) {
        return postResource("fundings", request, FundingReceipt.class);
    }

    @Override
    public Deposit depositFunds(DepositRequest request) {
        return postResource("deposits", request, Deposit.class);
    }

    @Override
    public void postCheckpoint(CheckpointSubmission submission) {
        postResource("checkpoints", submission, Map.class);
    }

    @Override
    public Optional<CheckpointCertificate> findCheckpoint(long epoch) {
        return findResource("checkpoints/" + epoch, CheckpointCertificate.class);
    }

    @Override
    public List<CheckpointCertificate> getCheckpoints(long afterEpoch, int limit) {
        return List.of(
                getResource("checkpoints?after=" + afterEpoch + "&limit=" + limit, CheckpointCertificate[].class));
    }

    @Override
    public ClusterHistory getClusters() {
        return getResource("clusters", ClusterHistory.class);
    }

    @Override
    public void postAnnouncement(SignedAnnouncement announcement) {
        postResource("announcements", announcement, Map.class);
    }

    @Override
    public void postAbort(AbortCertificate certificate) {
        postResource("aborts", certificate, Map.class);
    }

    @Override
    public Optional<WithdrawalProof> findWithdrawalProof(int accountId) {
        return findResource("proofs/" + accountId, WithdrawalProof.class);
    }

    @Override
    public ClaimReceipt claimWithdrawal(WithdrawalProof proof) {
        return postResource("claims", proof, ClaimReceipt.class);
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    private <T> Optional<T> findResource(String path, Class<T> responseType) {
        try {
            return Optional.of(getResource(path, responseType));
        } catch (RegistryRefusalException e) {
            if (e.getCode() == RefusalCode.NOT_FOUND) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private <T> T getResource(String path, Class<T> responseType) {
        return sendRequest(
                HttpRequest.newBuilder(baseUri.resolve(path))
                        .timeout(READ_TIMEOUT)
                        .build(),
                responseType);
    }

    private <T> T postResource(String path, Object body, Class<T> responseType) {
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
                return client.send(request, HttpResponse.BodyHandlers.ofByteArray());
            } catch (HttpConnectTimeoutException e) {
                if (attemptCount == MAX_CONNECT_ATTEMPT_COUNT) {
                    throw e;
                }
            }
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
            throw new RegistryUnavailableException(failure + ": status=" + response.statusCode());
        } catch (IOException | JacksonException e) {
            throw new RegistryUnavailableException(failure, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new RegistryUnavailableException(failure, e);
        }
    }
}
