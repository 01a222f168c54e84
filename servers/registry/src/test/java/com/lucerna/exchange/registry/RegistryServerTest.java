package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.GENESIS;
import static com.lucerna.exchange.registry.RegistryFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.checkpoint.BalanceTree;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.checkpoint.WithdrawalLeaf;
import com.lucerna.exchange.checkpoint.WithdrawalLeaves;
import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.checkpoint.WithdrawalTree;
import com.lucerna.exchange.config.AuthorityTrustManager;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.PinnedKeys;
import com.lucerna.exchange.registry.command.ProofCommand;
import com.lucerna.exchange.registry.journal.MemoryJournal;
import com.lucerna.exchange.settlement.BalancePart;
import com.lucerna.exchange.settlement.BalanceRequest;
import com.lucerna.exchange.settlement.CheckpointSubmission;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.KeyChanges;
import com.lucerna.exchange.settlement.OwnerDepositRequest;
import com.lucerna.exchange.settlement.OwnerFundingRequest;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryTls;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.transport.PeerIdentity;
import com.lucerna.exchange.transport.PeerIdentity.Role;
import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class RegistryServerTest {
    /** An operator of an earlier release submits up to this many leaves in one request. */
    private static final int MAX_UNDIVIDED_LEAF_COUNT = 1 << 22;

    private static final CertificateAuthority AUTHORITY = CertificateAuthority.generate();
    private static final FundingRequest LARGE_REQUEST = FundingRequest.createFaucetRequest(
            1, IntStream.range(0, 5_000).mapToObj(id -> new Grant(id, 5, 10)).toList());

    private final SqliteRegistry registry = SqliteRegistry.createInMemory(GENESIS);
    private final List<AutoCloseable> resources = new ArrayList<>(List.of(registry));

    @TempDir
    private Path directory;

    private Path authorityFile;

    @BeforeEach
    void writeAuthority() throws IOException {
        authorityFile =
                Files.writeString(directory.resolve("ca.pem"), AUTHORITY.root().certificate());
    }

    @AfterEach
    void closeResources() {
        CloseHelper.closeAll(resources.reversed());
    }

    @Test
    void acceptsALargeBodyOnlyWithACertificate() {
        RegistryServer server = startServer(Role.REGISTRY, "127.0.0.1");
        HttpRegistry anonymous = createClient(server, RegistryTls.createClientContext(authorityFile));

        assertRefused(RefusalCode.REQUEST_TOO_LARGE, () -> anonymous.fundAccounts(LARGE_REQUEST));
        assertThat(anonymous.getStatus().lastDepositNumber()).isZero();
        assertThat(createOperatorClient(server).fundAccounts(LARGE_REQUEST).lastDepositNumber())
                .isEqualTo(5_000);
    }

    @Test
    void ownerProvesABalanceWhileNoOperatorHasAReceipt() throws IOException {
        RegistryFixture.registerRulesVersion(registry, 1, 5);
        RegistryFixture.fundVault(registry);
        SigningKey ownerKey = RegistryFixture.createKey(9, 0);
        int accountId = registry.fundOwner(
                        new OwnerFundingRequest(2, ownerKey.getVerifyingKey(), OwnerDepositRequest.MIN_AMOUNT, null))
                .accountId();
        var tree = new BalanceTree(Digest.ZERO, List.of(RegistryFixture.encodeBalance(accountId, accountId, 35)));
        RegistryFixture.registerBalances(registry, 2, tree, List.of());
        registry.postBalances(BalancePart.selectPages(2, tree, 0, 1));
        var routes = new ConfirmingRoutes(
                registry,
                new JournalConfirmation(registry, GENESIS.walletMasterSecret(), () -> 0),
                new ReceiptQuorum(registry, () -> 0, ReceiptQuorum.COVERAGE_TIMEOUT));
        RegistryServer server = startServer(routes, Role.REGISTRY, "127.0.0.1", new UploadBudget());
        Path keyFile = Files.writeString(directory.resolve("owner.pem"), ownerKey.toPem());
        var output = new StringWriter();

        // The journal may be of an old disk, so its balances may precede those of an earlier proof.
        assertThatThrownBy(
                        () -> createOperatorClient(server).findBalanceProof(BalanceRequest.createForGateway(accountId)))
                .isInstanceOf(RegistryUnavailableException.class);
        new CommandLine(new ProofCommand())
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(
                        "--balance",
                        "--unconfirmed",
                        "--private-key=" + keyFile,
                        "--registry=" + getUri(server),
                        "--ca=" + authorityFile);

        assertThat(output.toString()).contains("verified: epoch=2 account=" + accountId + " equity=0.000035");
    }

    @Test
    void deferredResponseDelaysNoOtherRequestOfItsSource() {
        var hasArrived = new CompletableFuture<Void>();
        var deferred = new CompletableFuture<Object>();
        var routes = new RegistryRoutes(registry);
        RegistryServer server = startServer(
                (method, uri, body) -> {
                    Object response = routes.handleRequest(method, uri, body);
                    return method.equals("POST") && hasArrived.complete(null)
                            ? deferred.thenApply(_ -> response)
                            : response;
                },
                Role.REGISTRY,
                "127.0.0.1",
                new UploadBudget());
        HttpRegistry client = createOperatorClient(server);
        var funding = CompletableFuture.supplyAsync(() -> client.fundAccounts(LARGE_REQUEST));
        hasArrived.join();

        assertThat(client.getStatus().lastDepositNumber()).isEqualTo(5_000);
        assertThat(funding).isNotDone();

        deferred.completeExceptionally(new RegistryUnavailableException("no receipts"));
        assertThatThrownBy(funding::join).hasMessageContaining("status=503: no receipts");
    }

    @Test
    void blockedWriteOfAnOperatorDelaysNeitherItsReceiptsNorItsReads() {
        var hasArrived = new CompletableFuture<Void>();
        var isReleased = new CompletableFuture<Void>();
        var isStarted = new AtomicBoolean();
        var journal = new InterceptedJournal(new MemoryJournal(GENESIS.exchangeId()), append -> {
            if (isStarted.get() && hasArrived.complete(null)) {
                isReleased.join();
            }
            append.run();
        });
        var blocking = new SqliteRegistry(journal, GENESIS);
        resources.add(blocking);
        blocking.catchUp();
        isStarted.set(true);
        var confirmation = new JournalConfirmation(blocking, GENESIS.walletMasterSecret(), () -> 0);
        var routes = new ConfirmingRoutes(
                blocking, confirmation, new ReceiptQuorum(blocking, () -> 0, ReceiptQuorum.COVERAGE_TIMEOUT));
        resources.add(new RunningOperators(routes));
        HttpRegistry client = createOperatorClient(startServer(routes, Role.REGISTRY, "127.0.0.1", new UploadBudget()));
        var write = CompletableFuture.runAsync(() -> client.postKeyChanges(new KeyChanges(9, List.of())));
        try {
            CompletableFuture.anyOf(hasArrived, write).join();

            assertThat(client.getDepositsWithRequests(0, 1)).isEmpty();
            assertThat(client.renewReceipt(JournalReceipt.NONE).entryCount()).isEqualTo(1);
        } finally {
            isReleased.complete(null);
        }
        write.join();
    }

    @Test
    void transferThatWaitsForReceiptsDelaysNoReadFromItsAddress() {
        var hasArrived = new CompletableFuture<Void>();
        var isReleased = new CompletableFuture<Void>();
        var isStarted = new AtomicBoolean();
        // The wait for the operators reads this clock first.
        var confirmation = new JournalConfirmation(registry, GENESIS.walletMasterSecret(), () -> {
            if (isStarted.get() && hasArrived.complete(null)) {
                isReleased.join();
            }
            return 0;
        });
        var quorum = new ReceiptQuorum(registry, () -> 0, ReceiptQuorum.COVERAGE_TIMEOUT);
        var routes = new ConfirmingRoutes(registry, confirmation, quorum);
        resources.add(new RunningOperators(routes));
        RegistryServer server = startServer(routes, Role.REGISTRY, "127.0.0.1", new UploadBudget());
        HttpRegistry client = createClient(server, RegistryTls.createClientContext(authorityFile));
        isStarted.set(true);
        var funding = CompletableFuture.runAsync(
                () -> client.fundAccounts(FundingRequest.createFaucetRequest(1, List.of(new Grant(7, 5, 0)))));
        try {
            CompletableFuture.anyOf(hasArrived, funding).join();

            assertThat(client.getWallet(7).balance()).isZero();
        } finally {
            isReleased.complete(null);
        }
        funding.join();
        assertThat(client.getWallet(7).balance()).isEqualTo(5);
    }

    @Test
    void closesTheConnectionOfARevokedCertificate() throws Exception {
        InetSocketAddress address = startServer(Role.REGISTRY, "127.0.0.1").getAddress();
        try (var socket =
                createOperatorContext().getSocketFactory().createSocket(address.getAddress(), address.getPort())) {
            // Shorter than the timeout after which the server closes any idle connection.
            socket.setSoTimeout(45_000);
            socket.getOutputStream().write("GET /v1/status HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            assertThat(socket.getInputStream().read()).isEqualTo('H');

            revokeCertificate(Role.OPERATOR);

            assertThat(socket.getInputStream().readAllBytes()).asString().startsWith("TTP/1.1 200");
        }
    }

    @Test
    void connectedClientRefusesARegistryWhoseCertificateIsRevoked() throws IOException {
        RegistryServer server = startServer(Role.REGISTRY, "127.0.0.1");
        HttpRegistry client = createOperatorClient(server);
        client.getStatus();

        revokeCertificate(Role.REGISTRY);

        for (int attempt = 0; attempt < 3; attempt++) {
            assertThatThrownBy(() -> client.fundAccounts(LARGE_REQUEST))
                    .hasStackTraceContaining("the certificate is revoked");
        }
        assertThat(registry.getStatus().lastDepositNumber()).isZero();
    }

    @Test
    void registersACheckpointInWhichEveryAccountHasWithdrawn() {
        HttpRegistry client = createOperatorClient(startServer(Role.REGISTRY, "127.0.0.1"));
        registerLargestCheckpoint(client);
        checkLastAccountIsPaid(client);
    }

    @Test
    void namesTheMissingPageOfADividedSubmission() throws Exception {
        HttpRegistry client = createOperatorClient(startServer(Role.REGISTRY, "127.0.0.1"));
        RegistryFixture.fundVault(client);
        CheckpointSubmission whole = LeafUploadTest.createSubmission(1, _ -> 1);

        assertThat(client.postCheckpoint(LeafUploadTest.selectPage(whole, 0, 0)))
                .hasValue(1);
        assertThat(client.postCheckpoint(LeafUploadTest.selectPage(whole, 1, 1)))
                .hasValue(2);
        assertThat(client.postCheckpoint(LeafUploadTest.selectPage(whole, 2, 2)))
                .isEmpty();
    }

    private static void registerLargestCheckpoint(Registry client) {
        int leafCount = MAX_UNDIVIDED_LEAF_COUNT;
        var tree = new WithdrawalTree(WithdrawalLeaves.collectLeaves(
                leafCount,
                IntStream.range(0, leafCount)
                        .mapToObj(id -> new WithdrawalLeaf(id, 1))
                        .iterator()));
        var checkpoint = new Checkpoint(
                RegistryFixture.EXCHANGE_ID, 1, 1, 1, 1, Digest.ZERO, Digest.ZERO, tree.getRoot(), 1, leafCount);
        client.fundAccounts(FundingRequest.createFaucetRequest(1, List.of(new Grant(1, 0, leafCount))));

        client.postCheckpoint(new CheckpointSubmission(
                new CheckpointCertificate(checkpoint, RegistryFixture.signStatement(checkpoint, 1, 0, 1)),
                tree.getLeaves()));
    }

    private static void checkLastAccountIsPaid(Registry client) {
        WithdrawalProof proof =
                client.findWithdrawalProof(MAX_UNDIVIDED_LEAF_COUNT - 1).orElseThrow();
        assertThat(client.claimWithdrawal(proof).paidAmount()).isEqualTo(1);
    }

    @Test
    void refusesAnOversizedBodyEvenWithACertificate() throws Exception {
        RegistryServer server = startServer(Role.REGISTRY, "127.0.0.1");
        var request = HttpRequest.newBuilder(getUri(server).resolve("/v1/fundings"))
                .POST(HttpRequest.BodyPublishers.ofByteArray(new byte[RequestHandler.MAX_BODY_BYTES + 1]))
                .build();

        try (HttpClient client = HttpClient.newBuilder()
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(createOperatorContext())
                .build()) {
            assertThat(client.send(request, HttpResponse.BodyHandlers.ofString())
                            .body())
                    .contains("REQUEST_TOO_LARGE", "maxBytes=" + RequestHandler.MAX_BODY_BYTES);
        }
    }

    @Test
    void servesOthersDuringStalledUploads() throws IOException {
        RegistryServer server = startServer(Role.REGISTRY, "127.0.0.1");
        SSLContext anonymous = RegistryTls.createClientContext(authorityFile);
        for (int count = 0; count < 10; count++) {
            Socket socket = anonymous
                    .getSocketFactory()
                    .createSocket(
                            server.getAddress().getAddress(),
                            server.getAddress().getPort());
            resources.add(socket);
            socket.getOutputStream()
                    .write(("POST /v1/checkpoints HTTP/1.1\r\nHost: h\r\nContent-Length: 1000000\r\n\r\n"
                                    + " ".repeat(100_000))
                            .getBytes(StandardCharsets.US_ASCII));
        }

        assertThat(createOperatorClient(server).fundAccounts(LARGE_REQUEST).lastDepositNumber())
                .isEqualTo(5_000);
        assertThat(createClient(server, anonymous).getStatus().lastDepositNumber())
                .isEqualTo(5_000);
    }

    @Test
    void clientRejectsAnotherRoleAndAnotherHost() {
        SSLContext context = RegistryTls.createClientContext(authorityFile);

        assertThatThrownBy(createClient(startServer(Role.GATEWAY, "127.0.0.1"), context)::getStatus)
                .isInstanceOf(RegistryUnavailableException.class)
                .hasStackTraceContaining("subject=CN=gateway-0-0");
        assertThatThrownBy(createClient(startServer(Role.REGISTRY, "127.0.0.2"), context)::getStatus)
                .isInstanceOf(RegistryUnavailableException.class)
                .hasStackTraceContaining("No subject alternative names matching");
    }

    @Test
    void anonymousClientOfADeploymentRequiresThePinnedKey() throws IOException {
        int port = startServer(Role.REGISTRY, "127.0.0.1").getAddress().getPort();
        var deployment = new Deployment(
                directory,
                new ExchangeConfig(
                        1,
                        "test",
                        "ab".repeat(32),
                        600_000,
                        new ExchangeConfig.RegistryConfig("127.0.0.1", port, 1, true),
                        List.of(new ExchangeConfig.GatewayConfig("127.0.0.1", 2, 3, 4, 1))));
        try (HttpRegistry client = HttpRegistry.createClient(deployment)) {
            assertThat(client.getStatus().lastDepositNumber()).isZero();
        }

        Path pinDirectory =
                Files.createDirectory(PinnedKeys.fromDeployment(deployment).directory());
        Files.writeString(pinDirectory.resolve("registry-0-0"), "another key");
        try (HttpRegistry client = HttpRegistry.createClient(deployment)) {
            assertThatThrownBy(client::getStatus).hasStackTraceContaining("the key of subject=CN=registry-0-0 differs");
        }
    }

    @Test
    void bothSidesRejectARevokedCertificate() throws IOException {
        SSLContext operatorContext = createOperatorContext();
        revokeCertificate(Role.OPERATOR);
        RegistryServer server = startServer(Role.REGISTRY, "127.0.0.1");
        assertThatThrownBy(createClient(server, operatorContext)::getStatus)
                .isInstanceOf(RegistryUnavailableException.class);
        assertThat(createClient(server, RegistryTls.createClientContext(authorityFile))
                        .getStatus()
                        .lastDepositNumber())
                .isZero();

        revokeCertificate(Role.REGISTRY);
        assertThatThrownBy(createClient(server, RegistryTls.createClientContext(authorityFile))::getStatus)
                .hasStackTraceContaining("the certificate is revoked: subject=CN=registry-0-0");
    }

    @Test
    void boundsLargeUploadsInTotalAndReleasesTheirBytes() throws Exception {
        int sentBytes = 1_000_000;
        var uploads = new UploadBudget(Long.MAX_VALUE, sentBytes);
        RegistryServer server = startServer(new RegistryRoutes(registry), Role.REGISTRY, "127.0.0.1", uploads);
        HttpRegistry client = createOperatorClient(server);
        try (Socket socket = createContext(Role.GATEWAY)
                .getSocketFactory()
                .createSocket(
                        server.getAddress().getAddress(), server.getAddress().getPort())) {
            socket.getOutputStream()
                    .write(("POST /v1/checkpoints HTTP/1.1\r\nHost: h\r\nContent-Length: 2000000\r\n\r\n"
                                    + " ".repeat(sentBytes))
                            .getBytes(StandardCharsets.US_ASCII));
            waitForBytes(uploads, sentBytes - RequestHandler.MAX_ANONYMOUS_BODY_BYTES);
            assertThatThrownBy(() -> client.fundAccounts(LARGE_REQUEST)).hasMessageContaining("status=503");
            assertThat(client.getStatus().lastDepositNumber()).isZero();
        }
        waitForBytes(uploads, 0);
        assertThat(client.fundAccounts(LARGE_REQUEST).lastDepositNumber()).isEqualTo(5_000);
        assertThat(uploads.getTotalBytes()).isZero();
    }

    @Test
    void replicatesAndCopiesTheLargestEntries() {
        try (var cluster = new ReplicaCluster(directory.resolve("replicas"))) {
            cluster.startReplicas(0, 1, 2);
            Registry leader = cluster.waitForLeader(0);
            registerLargestCheckpoint(leader);
            leader.fundAccounts(FundingRequest.createFaucetRequest(
                    2, Collections.nCopies(FundingRequest.MAX_GRANT_COUNT, new Grant(1, 1, 1))));
            cluster.stopReplicas(0);
            cluster.wipeDisk(0);
            cluster.startReplicas(0);

            Registry replacement = cluster.waitForLeader(0);
            checkLastAccountIsPaid(replacement);
            assertThat(replacement.getWallet(1).balance()).isEqualTo(FundingRequest.MAX_GRANT_COUNT);
        }
    }

    private static void waitForBytes(UploadBudget uploads, long expectedBytes) throws InterruptedException {
        for (int pollCount = 0; pollCount < 3_000 && uploads.getTotalBytes() != expectedBytes; pollCount++) {
            Thread.sleep(10);
        }
        assertThat(uploads.getTotalBytes()).isEqualTo(expectedBytes);
    }

    @Test
    void runsOneRequestOfEachSourceAtATime() {
        try (var scheduler = new RequestScheduler()) {
            var release = new CompletableFuture<Integer>();
            var first = scheduler.scheduleRequest("a", release::join);
            var second = scheduler.scheduleRequest("a", release::isDone);

            assertThat(scheduler.scheduleRequest("b", () -> 3).join()).isEqualTo(3);
            release.complete(1);
            assertThat(first.join()).isEqualTo(1);
            assertThat(second.join()).isTrue();
        }
    }

    @Test
    void forgetsAWaitingRequestThatIsCancelled() {
        try (var scheduler = new RequestScheduler()) {
            var started = new CompletableFuture<Boolean>();
            var release = new CompletableFuture<Boolean>();
            var running = scheduler.scheduleRequest("a", () -> started.complete(true) && release.join());
            started.join();

            scheduler.scheduleRequest("a", () -> 1).cancel(false);

            int waitingCount = scheduler.countWaitingRequests();
            release.complete(true);
            assertThat(waitingCount).isZero();
            assertThat(running.join()).isTrue();
        }
    }

    private RegistryServer startServer(Role role, String host) {
        return startServer(new RegistryRoutes(registry), role, host, new UploadBudget());
    }

    private RegistryServer startServer(Routes routes, Role role, String host, UploadBudget uploads) {
        Path keyFile = issueCertificate(role, host);
        var server = new RegistryServer(
                routes,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                RegistryServer.createTlsContext(
                        keyFile.resolveSibling("certificate.pem"), keyFile, AuthorityTrustManager.load(authorityFile)),
                uploads);
        resources.add(server);
        return server;
    }

    private HttpRegistry createOperatorClient(RegistryServer server) {
        return createClient(server, createOperatorContext());
    }

    private SSLContext createOperatorContext() {
        return createContext(Role.OPERATOR);
    }

    private SSLContext createContext(Role role) {
        Path keyFile = issueCertificate(role, "127.0.0.1");
        return RegistryTls.createClientContext(authorityFile, keyFile.resolveSibling("certificate.pem"), keyFile);
    }

    private static URI getUri(RegistryServer server) {
        return URI.create("https://127.0.0.1:" + server.getAddress().getPort());
    }

    private HttpRegistry createClient(RegistryServer server, SSLContext context) {
        var client = new HttpRegistry(getUri(server), context);
        resources.add(client);
        return client;
    }

    private void revokeCertificate(Role role) throws IOException {
        String certificate = Files.readString(directory.resolve(role.name()).resolve("certificate.pem"));
        Files.writeString(
                authorityFile, AUTHORITY.revokeCertificate(certificate).root().certificate());
    }

    /** Returns the key's file, beside which the certificate is. */
    private Path issueCertificate(Role role, String host) {
        Path keyFile = directory.resolve(role.name()).resolve("key.pem");
        AUTHORITY
                .issueCertificate(new PeerIdentity(role, 0, 0), List.of(host))
                .save(keyFile.resolveSibling("certificate.pem"), keyFile);
        return keyFile;
    }
}
