package com.lucerna.exchange.system.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.registry.SqliteRegistry;
import com.lucerna.exchange.system.cluster.TestExchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Money's way in and out, on real processes and through the command line. */
class WithdrawalTest {
    @TempDir
    Path directory;

    @Test
    void withdrawalsArePaidOnceAcrossARegistryOutageOfThreeEpochs() throws IOException {
        try (var trading = new TradingExchange(directory.resolve("exchange"))) {
            trading.startTrading();
            int accountId = trading.buyer.getAccount().accountId();
            depositWithExportedKey(trading, accountId);

            assertThat(trading.runCommand("claim", "--account", accountId).expectFailure())
                    .contains("no registered checkpoint");
            trading.runCommand("withdraw", "--key", accountId, "30").expectSuccess();
            trading.tradeUntilRegistered();
            assertThat(trading.runCommand("proof", "--account", accountId).expectSuccess())
                    .contains("\"withdrawnTotal\":30000000");
            WithdrawalProof oldProof =
                    trading.registry.findWithdrawalProof(accountId).orElseThrow();
            assertThat(trading.runCommand("claim", "--account", accountId).expectSuccess())
                    .contains("paid=30.000000", "wallet_balance=70.000000");

            trading.cluster.killNode(Node.REGISTRY);
            assertThat(trading.buyer.withdraw(5_000_000).isOk()).isTrue();
            Node leader = trading.cluster.waitForLeader();
            long outageEpoch = trading.getReport(leader).epoch();
            trading.tradeUntil(
                    "three epochs are certified",
                    leader,
                    report -> report.snapshots().certifiedEpoch() >= outageEpoch + 3);
            long certifiedEpoch = trading.getReport(leader).snapshots().certifiedEpoch();
            assertThat(trading.runCommand("claim", "--account", accountId).expectFailure())
                    .contains("gave no valid answer");
            trading.exchange.waitUntilRecovered();
            trading.tradeUntilRegistered();

            assertThat(trading.registry.findCheckpoint(certifiedEpoch))
                    .as("a checkpoint that was queued")
                    .isPresent();
            assertThat(trading.registry.claimWithdrawal(oldProof).paidAmount()).isZero();
            assertThat(trading.runCommand("claim", "--account", accountId).expectSuccess())
                    .contains("paid=5.000000");
            assertThat(trading.runCommand("claim", "--account", accountId).expectSuccess())
                    .contains("paid=0.000000", "wallet_balance=75.000000");
            assertThat(trading.runCommand("checkpoints").expectSuccess())
                    .contains("generation=1", "paid_total=35.000000");
            checkRegistryNeedsItsDatabase(trading, accountId);
            checkOldBackupIsRefused(trading, accountId);
        }
    }

    private void depositWithExportedKey(TradingExchange trading, int accountId) {
        long initialCash = trading.buyer.getAccount().cash();
        Path keyFile = directory.resolve("wallet.key");
        trading.runCommand("wallet", "--account", accountId, "--fund", "100", "--export-key", keyFile)
                .expectSuccess();
        assertThat(trading.runCommand("deposit", "--account", accountId + 1, "--amount", "1", "--wallet-key", keyFile)
                        .expectExitCode(4))
                .contains("UNAUTHORIZED");
        Deployment deployment = trading.exchange.getDeployment();
        for (int attempt = 0; attempt < 2; attempt++) {
            CommandRun.runCommand(
                            directory.resolve("absent"),
                            "deposit",
                            "--account",
                            accountId,
                            "--amount",
                            "60",
                            "--wallet-key",
                            keyFile,
                            "--request-id",
                            1,
                            "--registry",
                            deployment.exchange().registry().createUri("https"),
                            "--ca",
                            deployment.getAuthorityCertificateFile())
                    .expectSuccess();
        }
        Waits.waitUntil(
                "the deposit is credited",
                TestExchange.TIMEOUT,
                () -> trading.buyer.getAccount().cash() != initialCash);
        assertThat(trading.buyer.getAccount().cash()).isEqualTo(initialCash + 60_000_000);
    }

    private void checkRegistryNeedsItsDatabase(TradingExchange trading, int accountId) throws IOException {

        trading.cluster.killNode(Node.REGISTRY);
        Path dataDirectory = trading.exchange.getDeployment().getDataDirectory(Deployment.REGISTRY_NAME);
        Files.move(dataDirectory, directory.resolve("first-lost-registry"));
        trading.exchange.waitUntilRecovered();
        // The operators return no leaves.
        trading.tradeUntilRegistered();
        // The first claim after a start waits until the operators have confirmed the journal.
        assertThat(trading.runCommand("claim", "--account", accountId).expectSuccess())
                .contains("paid=0.000000");
        trading.cluster.listOperators().forEach(trading.cluster::killNode);
        waitForAlarm(trading, "store no receipts");
        assertThat(trading.runCommand("claim", "--account", accountId).expectExitCode(5))
                .contains("changed nothing", "needs a majority of the operators");

        Path backupFile = directory.resolve("registry-backup.db");
        trading.runCommand("registry", "--backup-to", backupFile).expectSuccess();
        trading.cluster.killNode(Node.REGISTRY);
        Files.move(dataDirectory, directory.resolve("lost-registry"));

        trading.cluster.startNode(Node.REGISTRY);
        waitForAlarm(trading, "restore it from a backup");

        Files.copy(
                backupFile,
                dataDirectory.resolve(SqliteRegistry.DATABASE_FILE_NAME),
                StandardCopyOption.REPLACE_EXISTING);
        trading.exchange.waitUntilRecovered();
        assertThat(trading.runCommand("claim", "--account", accountId).expectSuccess())
                .contains("paid=0.000000");
    }

    private void checkOldBackupIsRefused(TradingExchange trading, int accountId) throws IOException {
        Path backupFile = directory.resolve("old-backup.db");
        trading.runCommand("registry", "--backup-to", backupFile).expectSuccess();
        depositAndWait(trading, accountId);
        trading.cluster.listOperators().forEach(trading.cluster::killNode);
        trading.cluster.killNode(Node.REGISTRY);
        Deployment deployment = trading.exchange.getDeployment();
        Path dataDirectory = deployment.getDataDirectory(Deployment.REGISTRY_NAME);
        Files.move(dataDirectory, directory.resolve("newer-registry"));
        Files.copy(backupFile, Files.createDirectory(dataDirectory).resolve(SqliteRegistry.DATABASE_FILE_NAME));
        for (Node operator : trading.cluster.listOperators()) {
            Files.delete(deployment.getDataDirectory(operator.getName()).resolve("registry-journal"));
        }

        trading.cluster.listOperators().forEach(trading.cluster::startNode);
        trading.cluster.startNode(Node.REGISTRY);
        waitForAlarm(trading, "the journal lacks confirmed entries");
        trading.runCommand("deposit", "--account", accountId, "--amount", "1").expectExitCode(5);

        trading.cluster.waitUntilReady(trading.cluster.listOperators());
        assertThat(trading.runCommand("registry", "--accept-loss").expectSuccess())
                .contains("their wallets are debited")
                .doesNotContain("NOT restored", "without their request");
        trading.exchange.waitUntilRecovered();
        depositAndWait(trading, accountId);
        trading.tradeUntilRegistered();
    }

    private static void waitForAlarm(TradingExchange trading, String expectedText) {
        Waits.waitUntil(
                "the registry has the alarm: " + expectedText,
                TestExchange.TIMEOUT,
                () -> trading.cluster
                        .getStatusClient()
                        .readStatus(Node.REGISTRY)
                        .filter(status -> status.path("alarms").toString().contains(expectedText))
                        .isPresent());
    }

    private static void depositAndWait(TradingExchange trading, int accountId) {
        long expectedCash = trading.buyer.getAccount().cash() + 1_000_000;
        trading.runCommand("deposit", "--account", accountId, "--amount", "1").expectSuccess();
        Waits.waitUntil(
                "the deposit is credited",
                TestExchange.TIMEOUT,
                () -> trading.buyer.getAccount().cash() == expectedCash);
    }
}
