package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.lucerna.exchange.archive.ArchiveDirectory;
import com.lucerna.exchange.archive.index.IndexCheckpoints;
import com.lucerna.exchange.archive.index.IndexStore;
import com.lucerna.exchange.archive.index.IndexView;
import com.lucerna.exchange.archive.index.Row;
import com.lucerna.exchange.archive.index.RowBatch;
import com.lucerna.exchange.archive.index.RowKey;
import com.lucerna.exchange.archive.index.Table;
import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.system.settlement.CommandRun;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Statements and the rotation of the master secret. The tests share one exchange. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class StatementSecretBackupTest {
    private static final long EPOCH_LENGTH_MS = 2_000;

    @TempDir
    static Path directory;

    private static TestExchange exchange;
    private static int accountId;

    @BeforeAll
    static void startExchange() {
        exchange = new TestExchange(directory.resolve("exchange"), EPOCH_LENGTH_MS);
        DeploymentBuilder.addArchive(exchange.getDeployment(), DeploymentPlan.LOOPBACK);
        try (ExchangeClient trader = exchange.start().connectNewTrader()) {
            accountId = trader.getAccount().accountId();
        }
    }

    @AfterAll
    static void stopExchange() {
        exchange.close();
    }

    @Test
    @Order(1)
    void statementRefusesAnUnknownAccount() {
        Waits.waitUntil(
                "the archive answers",
                TestExchange.TIMEOUT,
                () -> runCommand("statement", "--account", accountId).exitCode() == 0);

        CommandRun run = runCommand("statement", "--account", 7351);

        assertThat(run.output()).as("statement of an unknown account").doesNotContain("CLOSING");
        assertThat(run.exitCode()).isNotZero();
        assertThat(run.output()).contains("UNKNOWN_ACCOUNT");
        assertThat(runCommand("history", "fills", "--account", 7351).output()).contains("UNKNOWN_ACCOUNT");
    }

    @Test
    @Order(1)
    void statementNamesTheGapThatHidesItsOpeningCash() throws IOException {
        Path settingsFile = exchange.getDeployment().getSettingsFile();
        String settings = Files.exists(settingsFile) ? Files.readString(settingsFile) : "";
        Waits.waitUntil(
                "the archive answers",
                TestExchange.TIMEOUT,
                () -> runCommand("statement", "--account", accountId).exitCode() == 0);
        backdateFirstTime();
        restartArchive(settings + "\n[archive]\nretention_days = 1\n");
        Instant now = Instant.now();
        try {
            // The period is within the retention, and before the account's first ledger row.
            Supplier<CommandRun> statement = () -> runCommand(
                    "statement",
                    "--account",
                    accountId,
                    "--from",
                    now.minusSeconds(7_200),
                    "--to",
                    now.minusSeconds(3_600));
            Waits.waitUntil(
                    "the archive answers",
                    TestExchange.TIMEOUT,
                    () -> statement.get().output().contains("time,kind"));

            CommandRun run = statement.get();

            assertThat(run.exitCode()).as(run.output()).isEqualTo(6);
            assertThat(run.output())
                    .contains("incomplete: the archive has no history up to")
                    .doesNotContain("CLOSING");
        } finally {
            restartArchive(settings);
        }
    }

    /** Stops the archive, and gives its index a first entry of 1970, which any retention has expired. */
    private static void backdateFirstTime() throws IOException {
        var archive = ArchiveDirectory.locateArchive(exchange.getDeployment(), 0);
        var checkpoints = new IndexCheckpoints(archive.getIndexCheckpointDirectory(), RulesVersion.CURRENT);
        // The index has no write-ahead log. Its first checkpoint follows its first flush.
        Waits.waitUntil("the index has a checkpoint", TestExchange.TIMEOUT, () -> {
            String[] names = checkpoints.directory().toFile().list();
            return names != null && names.length > 0;
        });
        exchange.getCluster().stopNodes(List.of(Node.ofArchive(0)));
        try (var store = new IndexStore(archive.getIndexDirectory(), checkpoints, 0)) {
            Row progress;
            try (IndexView view = store.openView()) {
                progress = view.findRow(new RowKey(Table.PROGRESS, 0, 0, 0, 0)).orElseThrow();
            }
            var bytes = new UnsafeBuffer(new byte[9 * Long.BYTES]);
            bytes.putBytes(0, progress.bytes(), 0, 8 * Long.BYTES);
            bytes.putBytes(8 * Long.BYTES, new CanonicalWriter().writeLong(1).toBytes());
            store.writeRows(new RowBatch(List.of(new Row(progress.key(), progress.number(), bytes))));
            store.flushRows();
        }
    }

    private static void restartArchive(String settings) throws IOException {
        exchange.getCluster().killNode(Node.ofArchive(0));
        Files.writeString(exchange.getDeployment().getSettingsFile(), settings);
        exchange.getCluster().startNode(Node.ofArchive(0));
    }

    /** Exit code 1 would mean that nothing was sent. */
    @Test
    @Order(1)
    void keyCreationExitsWith7IfItCannotReadTheSecret() {
        int keyId = 50;
        exchange.administer(new AdminCommands().issueKey(keyId, accountId, Set.of(Scope.TRADE, Scope.MANAGE)));

        CommandRun run = runCommand("api-key", "create", "owner", "--scopes", "trade", "--key", keyId);

        assertThat(run.output()).contains("created key=");
        assertThat(run.exitCode()).isEqualTo(7);
    }

    @Test
    @Order(2)
    void runningGatewayRefusesARetiredMasterSecret() {
        List<InetSocketAddress> gateways = DeploymentClients.listGateways(exchange.getDeployment(), 0);
        ApiKey oldKey = DeploymentClients.deriveApiKey(exchange.getDeployment(), accountId);
        runCommand("admin", "master-secret", "rotate").expectSuccess();
        ApiKey newKey = DeploymentClients.deriveApiKey(exchange.getDeployment(), accountId);
        assertThat(gateways)
                .as("gateways that accept the previous secret before its retirement")
                .isNotEmpty()
                .allMatch(gateway -> exchange.acceptsLogin(gateway, oldKey));

        runCommand("admin", "master-secret", "retire").expectSuccess();

        for (InetSocketAddress gateway : gateways) {
            assertThat(waitForLoginFailure(gateway, oldKey))
                    .as("the first failed login with the retired secret at gateway=%s", gateway)
                    .isInstanceOf(ExchangeException.SessionFailed.class)
                    .hasMessageContaining("BAD_PROOF");
            assertThat(exchange.acceptsLogin(gateway, newKey))
                    .as("the login with the new secret at gateway=%s", gateway)
                    .isTrue();
        }
    }

    /** Repeats the login until it fails for any reason, because a gateway reloads the secrets asynchronously. */
    private static Throwable waitForLoginFailure(InetSocketAddress gateway, ApiKey key) {
        var options = SessionOptions.createDefault(List.of(gateway), key);
        return Waits.waitForValue(
                "a login fails at gateway=" + gateway,
                TestExchange.TIMEOUT,
                () -> Optional.ofNullable(
                        catchThrowable(() -> exchange.connectClient(options).close())));
    }

    private static CommandRun runCommand(Object... arguments) {
        return CommandRun.runCommand(exchange.getDeployment().directory(), arguments);
    }
}
