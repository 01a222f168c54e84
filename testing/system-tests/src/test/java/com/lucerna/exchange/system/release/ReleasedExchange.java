package com.lucerna.exchange.system.release;

import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.client.history.AccountEvent;
import com.lucerna.exchange.client.history.HistoryClient;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.StatusClient;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.Registry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An exchange that a release created, ran and stopped, with open positions, a resting order, a paid withdrawal and a pending one, and from rules
 * version 5 with isolated margin, quotes, a sub-account and an owner key. The pending withdrawal is only in the tail of the log.
 */
final class ReleasedExchange implements AutoCloseable {
    private static final Pattern DECIMAL = Pattern.compile("-?[0-9]+\\.[0-9]+");

    final Build release;
    final Path directory;

    /** The release's backup of an operator, from before the last checkpoint. */
    final Path backupDirectory;

    private final Release version;
    private final Path ownerKeyFile;
    private final List<String> readCommands =
            new ArrayList<>(List.of("account --key 3", "account --key 4", "order list --key 3"));
    private String expectedAccountOutputs = "";
    private int nextAccountId = 9;

    ReleasedExchange(Release version, Path rootDirectory) {
        this.version = version;
        release = Build.buildRelease(version);
        directory = rootDirectory.resolve("exchange");
        backupDirectory = rootDirectory.resolve("backup");
        ownerKeyFile = rootDirectory.resolve("owner.pem");
        release.runCommand(directory, "init --base-port 0 --epoch-s 2 --election-timeout-ms 300");
        // 'cluster up' detaches the servers, so they would outlive an interrupted test.
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    /** Starts the release's servers, and fills the exchange. */
    void recordData() {
        runReleasedCommands(
                "cluster up",
                "admin set-market BTCUSDT --tick 0.01 --lot 0.001 index_timeout_ms=0 funding_interval_ms=0 max_basis_ppm=0",
                "admin set-market OLDSDK --tick 0.01 --lot 0.001 index_timeout_ms=0",
                "admin set-market NEWSDK --tick 0.01 --lot 0.001 index_timeout_ms=0",
                "admin create-account --scopes oracle",
                "price BTCUSDT 100 --key 2",
                "price OLDSDK 100 --key 2",
                "price NEWSDK 100 --key 2");
        createAccounts(release, 3, 8);
        runReleasedCommands(
                "admin set-limits 5 --max-open-orders 1000000 --requests-per-second 0",
                "admin set-limits 7 --max-open-orders 1000000 --requests-per-second 0",
                "order place BTCUSDT sell 2 100.50 --key 3",
                "order place BTCUSDT buy 0.5 --key 4",
                "withdraw 30 --key 3");
        if (version.rulesVersion >= RulesVersion.V5) {
            useFeaturesOfRulesVersion5();
        }
        release.runCommand(directory, "backup operator-1-0 " + backupDirectory);
        waitForCheckpoint();
        assertThat(runReleasedCommands("claim --account 3", "admin set-epoch-length 86400", "withdraw 100 --key 3"))
                .contains("paid=30.000000 ");
        expectedAccountOutputs = readAccountOutputs(release);
        assertThat(expectedAccountOutputs).containsPattern("BTCUSDT +-0.500");
    }

    private void useFeaturesOfRulesVersion5() {
        String publicKey = Build.runProcess(
                        release.launcher().createCommandLine(List.of("api-key", "generate", ownerKeyFile.toString())))
                .replaceFirst("(?s).*public_key=(\\p{XDigit}+).*", "$1");
        runReleasedCommands(
                "admin set-market ETHUSDT --tick 0.01 --lot 0.001 index_timeout_ms=0 funding_interval_ms=0 max_basis_ppm=0",
                "price ETHUSDT 100 --key 2",
                "wallet --fund 1000 --public-key " + publicKey,
                asOwner("deposit --amount 1000"));
        waitForDeposit(release, asOwner("account"), "1000.000000");
        runReleasedCommands(
                "quote set ETHUSDT --bids 1@99 --asks 3@101 --key 4",
                asOwner("margin set-mode ETHUSDT isolated"),
                asOwner("margin set-leverage ETHUSDT 2"),
                asOwner("order place ETHUSDT buy 1"),
                asOwner("sub-account create strategy"),
                asOwner("sub-account transfer owner strategy 200"),
                asOwner("api-key create strategy"),
                asOwner("withdraw 25"));
        // From rules version 6 on, a sub-account has an id from another range.
        nextAccountId += version.rulesVersion == RulesVersion.V5 ? 1 : 0;
        readCommands.addAll(
                List.of("order list --key 4", "quote status --key 4", asOwner("account"), asOwner("sub-account list")));
        assertThat(readAccountOutputs(release)).containsIgnoringCase("isolated").contains("strategy", "101.00");
    }

    private String asOwner(String command) {
        return command + " --private-key " + ownerKeyFile;
    }

    /** Compares the recorded accounts and orders. A later client may print further fields. */
    void checkAccounts(Build client) {
        String outputs = readAccountOutputs(client);
        if (client.equals(release)) {
            assertThat(outputs).isEqualTo(expectedAccountOutputs);
        } else {
            assertThat(listDecimals(outputs)).as(outputs).containsSubsequence(listDecimals(expectedAccountOutputs));
        }
    }

    private static List<String> listDecimals(String text) {
        return DECIMAL.matcher(text).results().map(MatchResult::group).toList();
    }

    /** Claims the pending withdrawals, and has a new account fill the resting order. A checkpoint must cover the recorded data. */
    void checkClaimsAndTrading(Build client) {
        assertThat(client.runCommands(directory, "claim --account 3", "claim --account 3"))
                .containsSubsequence("paid=100.000000 ", "paid=0.000000 ");
        createAccounts(client, nextAccountId, nextAccountId);
        assertThat(client.runCommand(directory, "order place BTCUSDT buy 1.5 --key " + nextAccountId))
                .contains("FILLED filled=1.500");
        if (version.rulesVersion >= RulesVersion.V5) {
            assertThat(client.runCommand(directory, asOwner("claim"))).contains("paid=25.000000 ");
        }
    }

    /** Waits until the archive has indexed all that it has stored by now. */
    void waitForIndex() {
        var client = new StatusClient(Deployment.load(directory));
        Node archive = Node.ofArchive(0);
        long position = client.readStatus(archive)
                .orElseThrow()
                .path("archivedPosition")
                .asLong();
        Waits.waitUntil(
                "the archive has indexed position=" + position,
                TIMEOUT,
                () -> client.readStatus(archive)
                        .filter(status -> status.path("indexedPosition").asLong() >= position)
                        .isPresent());
    }

    void checkFillsAddUpToPosition(int accountId) {
        waitForIndex();
        long positionLots = 0;
        for (AccountEvent.Fill fill : callExchange(
                accountId,
                client -> new HistoryClient(client)
                        .readPages(HistoryQuery.FILLS)
                        .flatMap(page -> page.rows().stream())
                        .toList())) {
            positionLots += fill.side() == Side.BUY ? fill.lots() : -fill.lots();
            assertThat(fill.positionLots()).isEqualTo(positionLots);
        }
        assertThat(callExchange(accountId, ExchangeClient::getAccount)
                        .positions()
                        .getFirst()
                        .lots())
                .isEqualTo(positionLots);
    }

    private void createAccounts(Build client, int firstAccountId, int lastAccountId) {
        String output = client.runCommands(
                directory,
                IntStream.rangeClosed(firstAccountId, lastAccountId)
                        .boxed()
                        .flatMap(accountId -> Stream.of(
                                "admin create-account --scopes read,trade,withdraw",
                                "wallet --fund 100000 --account " + accountId,
                                "deposit --amount 100000 --account " + accountId))
                        .toArray(String[]::new));
        assertThat(output).contains("account=" + lastAccountId + " key=" + lastAccountId + " ");
        waitForDeposit(client, "account --key " + lastAccountId, "100000.000000");
    }

    /** Uses the command line, because this build's SDK refuses the gateways of most releases. */
    private void waitForDeposit(Build client, String readCommand, String expectedCash) {
        Waits.waitUntil("'" + readCommand + "' shows cash=" + expectedCash, TIMEOUT, () -> {
            try {
                return client.runCommand(directory, readCommand).contains(expectedCash);
            } catch (AssertionError _) {
                // An owner key has no account before its first deposit.
                return false;
            }
        });
    }

    private String readAccountOutputs(Build client) {
        return client.runCommands(directory, readCommands.toArray(String[]::new));
    }

    String runReleasedCommands(String... commands) {
        return release.runCommands(directory, commands);
    }

    String runCurrentCommands(String... commands) {
        return Build.CURRENT.runCommands(directory, commands);
    }

    int readRulesVersion() {
        return callExchange(3, ExchangeClient::getStatistics).rulesVersion();
    }

    <T> T callExchange(int keyId, Function<ExchangeClient, T> call) {
        Deployment deployment = Deployment.load(directory);
        var options = SessionOptions.createDefault(
                DeploymentClients.listGateways(deployment, keyId), DeploymentClients.deriveApiKey(deployment, keyId));
        try (var client = ExchangeClient.connect(
                options, deployment.getAuthorityCertificateFile(), new SessionListener() {}, TIMEOUT)) {
            return call.apply(client);
        }
    }

    /** Waits until the registry holds the checkpoint of the epoch in progress. */
    void waitForCheckpoint() {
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

    long countReleasedServers() {
        return ProcessHandle.allProcesses()
                .flatMap(process -> process.info().arguments().stream())
                .filter(arguments -> List.of(arguments)
                        .containsAll(List.of(release.launcher().classPath(), directory.toString())))
                .count();
    }

    @Override
    public void close() {
        if (Deployment.isInitialized(directory)) {
            new LocalCluster(Deployment.load(directory), true).close();
        }
    }
}
