package com.lucerna.exchange.system.release;

import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static com.lucerna.exchange.system.release.Build.CURRENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.client.history.AccountEvent;
import com.lucerna.exchange.client.history.HistoryClient;
import com.lucerna.exchange.client.history.HistoryPage;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.launcher.provision.Provisioner;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Takes over an exchange that a release created and ran, with open positions, a resting order, a paid withdrawal
 * and a pending one, and from rules version 5 with isolated margin, quotes, a sub-account and an owner key. Each step is a command of one of the two builds, as an administrator would run it.
 */
@ParameterizedClass
@EnumSource(Release.class)
final class ReleaseUpgradeTest {
    private static final long MAX_GAP_MS = 1_000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private static Path rootDirectory;

    private static Build release;
    private static Path directory;
    private static String expectedAccountOutputs;
    private static List<String> readCommands;
    private static int nextAccountId;

    @Parameter
    private Release version;

    @BeforeParameterizedClassInvocation
    static void recordReleasedExchange(Release version) {
        release = Build.buildRelease(version);
        directory = rootDirectory.resolve(version.name());
        release.runCommand(directory, "init --base-port 0 --epoch-s 2 --election-timeout-ms 300");
        // 'cluster up' detaches the servers, so they would outlive an interrupted test.
        Runtime.getRuntime().addShutdownHook(new Thread(ReleaseUpgradeTest::killServers));
        try {
            runReleasedCommands(
                    "cluster up",
                    "admin set-market BTCUSDT --tick 0.01 --lot 0.001 index_timeout_ms=0 funding_interval_ms=0 max_basis_ppm=0",
                    "admin set-market OLDSDK --tick 0.01 --lot 0.001 index_timeout_ms=0",
                    "admin set-market NEWSDK --tick 0.01 --lot 0.001 index_timeout_ms=0",
                    "admin create-account --scopes oracle",
                    "price BTCUSDT 100 --key 2",
                    "price OLDSDK 100 --key 2",
                    "price NEWSDK 100 --key 2");
            createAccounts(3, 8);
            runReleasedCommands(
                    "admin set-limits 5 --max-open-orders 1000000 --requests-per-second 0",
                    "admin set-limits 7 --max-open-orders 1000000 --requests-per-second 0",
                    "order place BTCUSDT sell 2 100.50 --key 3",
                    "order place BTCUSDT buy 0.5 --key 4",
                    "withdraw 30 --key 3");
            readCommands = new ArrayList<>(List.of("account --key 3", "account --key 4", "order list --key 3"));
            nextAccountId = 9;
            waitForCheckpoint();
            if (version.rulesVersion >= RulesVersion.V5) {
                useFeaturesOfRulesVersion5();
            }
            assertThat(release.runCommand(directory, "claim --account 3")).contains("paid=30.000000 ");
            release.runCommand(directory, "withdraw 100 --key 3");
            expectedAccountOutputs = readAccountOutputs();
            assertThat(expectedAccountOutputs).containsPattern("BTCUSDT +-0.500");
            release.runCommand(directory, "cluster down");
        } finally {
            killServers();
        }
    }

    private static void useFeaturesOfRulesVersion5() {
        String publicKey = Build.runProcess(release.launcher()
                        .createCommandLine(List.of(
                                "api-key",
                                "generate",
                                rootDirectory.resolve("owner.pem").toString())))
                .replaceFirst("(?s).*public_key=(\\p{XDigit}+).*", "$1");
        runReleasedCommands(
                "admin set-market ETHUSDT --tick 0.01 --lot 0.001 index_timeout_ms=0 funding_interval_ms=0 max_basis_ppm=0",
                "price ETHUSDT 100 --key 2",
                "wallet --fund 1000 --public-key " + publicKey,
                asOwner("deposit --amount 1000"));
        Waits.waitUntil(
                "the owner's deposit is credited",
                TIMEOUT,
                () -> callExchange(Limits.ADMIN_KEY_ID, ExchangeClient::getStatistics)
                                .depositCursor()
                        == 7);
        runReleasedCommands(
                "quote set ETHUSDT --bids 1@99 --asks 3@101 --key 4",
                asOwner("margin set-mode ETHUSDT isolated"),
                asOwner("margin set-leverage ETHUSDT 2"),
                asOwner("order place ETHUSDT buy 1"),
                asOwner("sub-account create strategy"),
                asOwner("sub-account transfer owner strategy 200"),
                asOwner("api-key create strategy"),
                asOwner("withdraw 25"));
        nextAccountId++;
        readCommands.addAll(
                List.of("order list --key 4", "quote status --key 4", asOwner("account"), asOwner("sub-account list")));
        assertThat(readAccountOutputs()).containsIgnoringCase("isolated").contains("strategy", "101.00");
    }

    private static String asOwner(String command) {
        return command + " --private-key " + rootDirectory.resolve("owner.pem");
    }

    @BeforeEach
    void copyReleasedData(TestInfo test) {
        directory = rootDirectory.resolve(
                version + "-" + test.getTestMethod().orElseThrow().getName());
        Build.runProcess(
                List.of("cp", "-a", rootDirectory.resolve(version.name()).toString(), directory.toString()));
    }

    @AfterEach
    void stopExchange() {
        killServers();
    }

    @Test
    @Tag("timed")
    void upgradesEveryServerWhileBothSdksTrade() throws Exception {
        release.runCommand(directory, "cluster up");
        Deployment deployment = Deployment.load(directory);
        long upgradeTimeMs;
        try (var releasedTrader = new TraderProcess(release, deployment, 2, 5);
                var currentTrader = new TraderProcess(CURRENT, deployment, 3, 7)) {
            assertThat(countReleasedServers()).isEqualTo(version.serverCount);
            upgradeTimeMs = System.currentTimeMillis();
            System.out.print(CURRENT.runCommand(directory, "upgrade run --timeout-s 180"));
            assertThat(countReleasedServers()).isZero();
            assertThat(readRulesVersion()).isEqualTo(RulesVersion.CURRENT);
            waitForCheckpoint();
            assertThat(releasedTrader.finishAndGetMaxGapMs())
                    .as("P9, released SDK")
                    .isLessThanOrEqualTo(MAX_GAP_MS);
            assertThat(currentTrader.finishAndGetMaxGapMs())
                    .as("P9, current SDK")
                    .isLessThanOrEqualTo(MAX_GAP_MS);
        }
        checkDataWithReleasedCommands();
        assertThat(CURRENT.runCommand(directory, "cluster status")).doesNotContain("runs rulesVersion=");
        if (version == Release.FIRST) {
            checkImportedFills(5, upgradeTimeMs);
        } else {
            assertThat(callExchange(5, client -> new HistoryClient(client).readPage(HistoryQuery.FILLS))
                            .gaps())
                    .isEmpty();
        }
        checkFillsAddUpToPosition(5);
    }

    /** The archive starts with the new cluster, and takes the earlier fills from a released gateway's file. */
    private static void checkImportedFills(int buyerId, long upgradeTimeMs) {
        Waits.waitUntil("the archive has imported every fill since the gateways started", TIMEOUT, () -> {
            HistoryPage<AccountEvent.Fill> page =
                    callExchange(buyerId, client -> new HistoryClient(client).readPage(HistoryQuery.FILLS));
            assertThat(page.gaps()).extracting(HistoryPage.Gap::fromTimeMs).containsExactly(0L);
            AccountEvent.Fill first = page.rows().getFirst();
            return Math.abs(first.positionLots()) == first.lots()
                    && page.gaps().getFirst().toTimeMs() <= first.timeMs()
                    && first.timeMs() < upgradeTimeMs;
        });
    }

    private static void checkFillsAddUpToPosition(int buyerId) {
        long positionLots = 0;
        for (AccountEvent.Fill fill : callExchange(
                buyerId,
                client -> new HistoryClient(client)
                        .readPages(HistoryQuery.FILLS)
                        .flatMap(page -> page.rows().stream())
                        .toList())) {
            positionLots += fill.side() == Side.BUY ? fill.lots() : -fill.lots();
            assertThat(fill.positionLots()).isEqualTo(positionLots);
        }
        assertThat(callExchange(buyerId, ExchangeClient::getAccount)
                        .positions()
                        .getFirst()
                        .lots())
                .isEqualTo(positionLots);
    }

    @Test
    void letsReleasedGatewaysSaveTheirFillsWhenItStopsTheCluster() {
        assumeThat(version).as("only its gateways kept fills").isEqualTo(Release.FIRST);
        release.runCommand(directory, "cluster up");
        CURRENT.runCommand(directory, "cluster down");
        assertThat(directory.resolve("data/gateway-0/fill-history")).isNotEmptyFile();
    }

    @Test
    void restoresLostDepositsFromTheReceiptsOfReleasedOperators() throws IOException {
        assumeThat(version).as("only its operators keep deposit receipts").isEqualTo(Release.THIRD);
        release.runCommand(directory, "cluster up");
        var cluster = new LocalCluster(Deployment.load(directory), true);
        runReleasedCommands("wallet --account 8 --fund 100");
        cluster.killNode(Node.REGISTRY);
        Path registryDirectory = cluster.getDeployment().getDataDirectory("registry");
        Path backupDirectory = directory.resolve("registry-backup");
        Build.runProcess(List.of("cp", "-a", registryDirectory.toString(), backupDirectory.toString()));
        cluster.startNode(Node.REGISTRY);
        cluster.waitUntilReady(List.of(Node.REGISTRY));
        FundingRequest funding = FundingRequest.createSignedRequest(
                cluster.getDeployment().exchange().exchangeId(),
                1,
                List.of(new Grant(8, 0, 7_000_000)),
                DeploymentIdentities.loadSigningKey(cluster.getDeployment(), Deployment.ADMINISTRATOR_NAME));
        String deposit = "deposit --account 8 --amount 60 --request-id 1";
        try (HttpRegistry registry = HttpRegistry.createClient(cluster.getDeployment())) {
            CURRENT.runCommand(directory, deposit);
            registry.fundAccounts(funding);
            RegistryStatus expectedStatus = registry.getStatus();

            cluster.killNode(Node.REGISTRY);
            Files.move(registryDirectory, directory.resolve("registry-lost"));
            Files.move(backupDirectory, registryDirectory);
            cluster.startNode(Node.REGISTRY);
            Waits.waitUntil(
                    "the registry reports the loss",
                    TIMEOUT,
                    () -> cluster.getStatusClient()
                            .readStatus(Node.REGISTRY)
                            .filter(status -> status.path("alarms").toString().contains("lacks confirmed entries"))
                            .isPresent());
            assertThat(CURRENT.runCommand(directory, "registry --accept-loss"))
                    .contains("restored deposit_numbers=")
                    .doesNotContain("NOT restored");

            CURRENT.runCommand(directory, deposit);
            registry.fundAccounts(funding);
            assertThat(registry.getWallet(8).balance()).isEqualTo(40_000_000);
            assertThat(registry.getStatus().depositedTotal()).isEqualTo(expectedStatus.depositedTotal());
        }
    }

    @Test
    void opensReleasedDataByColdStart() {
        // The live upgrade keeps the single replica.
        DeploymentBuilder.setRegistryHosts(
                Deployment.load(directory),
                Collections.nCopies(3, DeploymentPlan.LOOPBACK),
                Provisioner.createProvisioner(null));
        CURRENT.runCommand(directory, "cluster up");
        assertThat(readRulesVersion()).isEqualTo(version.rulesVersion);
        assertThat(CURRENT.runCommand(directory, "cluster status"))
                .contains("runs rulesVersion=" + version.rulesVersion);
        waitForCheckpoint();
        checkDataWithReleasedCommands();
    }

    /** Each replay in this test meets two orders that the release accepted without their margin, between two that it rejected. */
    @Test
    void keepsTheFillsThatAStaleMarginCacheAllowed() {
        assumeThat(version).as("only it has that cache").isEqualTo(Release.FOURTH);
        runReleasedCommands("cluster up", "admin set-epoch-length 3600");
        runReleasedCommands(
                "order place ETHUSDT sell 900 100 --key 6",
                "withdraw 90000 --key 8",
                "margin set-mode BTCUSDT isolated --key 8");
        assertRejectedForMargin("order place ETHUSDT buy 1000 102 --key 8");
        runReleasedCommands(
                "price ETHUSDT 100.01 --key 2",
                "admin set-market ETHUSDT taker_fee_ppm=400",
                "order place ETHUSDT buy 800 98 --key 8",
                "order cancel-all --key 8",
                "margin set-mode ETHUSDT isolated --key 8",
                "margin set-leverage ETHUSDT 1 --key 8",
                "margin set-mode ETHUSDT cross --key 8",
                "order place ETHUSDT buy 300 100 --key 8",
                "order place ETHUSDT buy 200 100 --key 8");
        assertRejectedForMargin("order place ETHUSDT buy 400 100 --key 8");
        String expectedAccount = release.runCommand(directory, "account --key 8");
        assertThat(expectedAccount).containsPattern("ETHUSDT +500.000");
        release.runCommand(directory, "cluster down");

        CURRENT.runCommands(directory, "cluster up", "upgrade start");
        assertThat(release.runCommand(directory, "account --key 8")).isEqualTo(expectedAccount);
        Waits.waitUntil(
                "the new cluster has replayed the log",
                TIMEOUT,
                () -> CURRENT.runCommand(directory, "upgrade status").contains("AWAITING_DIGEST"));
        Path backup = directory.resolve("backup");
        CURRENT.runCommands(
                directory, "backup operator-1-0 " + backup, "admin set-epoch-length 2", "upgrade run --timeout-s 180");
        assertThat(readRulesVersion()).isEqualTo(RulesVersion.CURRENT);
        assertThat(release.runCommand(directory, "account --key 8")).isEqualTo(expectedAccount);
        CURRENT.runCommands(directory, "replay " + backup + " --archive archive-0", "replay archive-0 --from-epoch 0");

        var cluster = new LocalCluster(Deployment.load(directory), true);
        cluster.stopNodes(List.of(Node.ofArchive(0)));
        Path archiveDirectory = cluster.getDeployment().getDataDirectory("archive-0");
        Build.runProcess(List.of(
                "rm",
                "-rf",
                archiveDirectory.resolve("index").toString(),
                archiveDirectory.resolve("index-checkpoints").toString()));
        CURRENT.runCommand(directory, "cluster up");
        assertThat(CURRENT.runCommand(directory, "history fills --key 8")).contains(",300.000,", ",200.000,");
    }

    private static void assertRejectedForMargin(String command) {
        assertThatThrownBy(() -> release.runCommand(directory, command)).hasMessageContaining("INSUFFICIENT_MARGIN");
    }

    private void checkDataWithReleasedCommands() {
        assertThat(readAccountOutputs()).isEqualTo(expectedAccountOutputs);
        assertThat(release.runCommand(directory, "claim --account 3")).contains("paid=100.000000 ");
        assertThat(CURRENT.runCommand(directory, "claim --account 3")).contains("paid=0.000000 ");
        createAccounts(nextAccountId, nextAccountId);
        assertThat(release.runCommand(directory, "order place BTCUSDT buy 1.5 --key " + nextAccountId))
                .contains("FILLED filled=1.500");
        assertThat(CURRENT.runCommand(directory, "admin create-account"))
                .contains("account=%1$d key=%1$d ".formatted(nextAccountId + 1));
        if (version.rulesVersion >= RulesVersion.V5) {
            assertThat(release.runCommand(directory, asOwner("claim"))).contains("paid=25.000000 ");
        }
    }

    private static void createAccounts(int firstAccountId, int lastAccountId) {
        String output = runReleasedCommands(IntStream.rangeClosed(firstAccountId, lastAccountId)
                .boxed()
                .flatMap(accountId -> Stream.of(
                        "admin create-account --scopes read,trade,withdraw",
                        "wallet --fund 100000 --account " + accountId,
                        "deposit --amount 100000 --account " + accountId))
                .toArray(String[]::new));
        assertThat(output).contains("account=" + lastAccountId + " key=" + lastAccountId + " ");
        Waits.waitUntil(
                "the last deposit is credited",
                TIMEOUT,
                () -> callExchange(lastAccountId, ExchangeClient::getAccount).cash() > 0);
    }

    private static String readAccountOutputs() {
        return runReleasedCommands(readCommands.toArray(String[]::new));
    }

    private static String runReleasedCommands(String... commands) {
        return release.runCommands(directory, commands);
    }

    private static int readRulesVersion() {
        return callExchange(3, ExchangeClient::getStatistics).rulesVersion();
    }

    private static <T> T callExchange(int keyId, Function<ExchangeClient, T> call) {
        Deployment deployment = Deployment.load(directory);
        var options = SessionOptions.createDefault(
                DeploymentClients.listGateways(deployment, keyId), DeploymentClients.deriveApiKey(deployment, keyId));
        try (var client = ExchangeClient.connect(
                options, deployment.getAuthorityCertificateFile(), new SessionListener() {}, TIMEOUT)) {
            return call.apply(client);
        }
    }

    /** Waits until the registry holds the checkpoint of the epoch in progress. */
    private static void waitForCheckpoint() {
        var cluster = new LocalCluster(Deployment.load(directory), true);
        long epoch = Waits.waitForValue(
                        "the leader's status",
                        TIMEOUT,
                        () -> cluster.findLeader().flatMap(cluster.getStatusClient()::readStatus))
                .path("epoch")
                .asLong();
        Registry registry = HttpRegistry.createClient(cluster.getDeployment());
        Waits.waitUntil(
                "epoch=" + epoch + " is registered",
                TIMEOUT,
                () -> registry.getStatus().latestEpoch() >= epoch);
    }

    private static long countReleasedServers() {
        return ProcessHandle.allProcesses()
                .flatMap(process -> process.info().arguments().stream())
                .filter(arguments -> List.of(arguments)
                        .containsAll(List.of(release.launcher().classPath(), directory.toString())))
                .count();
    }

    private static void killServers() {
        if (Deployment.isInitialized(directory)) {
            new LocalCluster(Deployment.load(directory), true).close();
        }
    }
}
