package com.lucerna.exchange.system.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.registry.RegistryGenesis;
import com.lucerna.exchange.registry.SqliteRegistry;
import com.lucerna.exchange.registry.StoredRegistry;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.JournalPage;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.Registry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Migrates the recorded registry database, which has schema version 1. */
class RegistryMigrationTest {
    @TempDir
    Path directory;

    private Path databaseFile;

    @BeforeEach
    void extractArchive() throws IOException {
        RecordedDataTest.extractArchive(RecordedDataTest.RELEASED_RULES_VERSION, directory);
        databaseFile = directory.resolve(SqliteRegistry.DATABASE_FILE_NAME);
        Files.createFile(directory.resolve("marker"));
    }

    @Test
    void keepsEveryDepositAndIsNotImportedTwice() throws Exception {
        byte[] original = Files.readAllBytes(databaseFile);
        List<Deposit> expectedDeposits = new ArrayList<>();
        try (Connection connection = openWithLog(databaseFile);
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT number, account_id, amount FROM deposits")) {
            while (rows.next()) {
                expectedDeposits.add(new Deposit(rows.getLong(1), rows.getInt(2), rows.getLong(3)));
            }
        }
        try (StoredRegistry stored = openRegistry(directory)) {
            Registry registry = stored.getRegistry();
            assertThat(registry.getDeposits(0, 1000)).isNotEmpty().isEqualTo(expectedDeposits);
            assertThat(registry.getCheckpoints(-1, 1000))
                    .hasSizeGreaterThan(1)
                    .allMatch(registry.getClusters()::verifyCertificate);
        }
        assertThat(restartAndClaim()).isEqualTo(RecordedDataTest.WITHDRAWN_AMOUNT);
        JournalReceipt receipt;
        JournalPage page;
        try (StoredRegistry stored = openRegistry(directory)) {
            receipt = stored.getRegistry().renewReceipt(JournalReceipt.NONE);
            page = stored.getRegistry().getJournalPage(0, receipt.entryCount());
        }
        Files.write(databaseFile, original);
        try (StoredRegistry stored = openRegistry(directory)) {
            assertThatThrownBy(() -> stored.getRegistry().renewReceipt(receipt))
                    .hasMessageContaining("lacks confirmed entries");
            stored.getRegistry().restoreJournal(List.of(page));
        }
        assertThat(restartAndClaim()).isZero();

        Files.delete(databaseFile);

        assertThatThrownBy(this::restartAndClaim).hasMessageContaining("restore it from a backup");
    }

    @Test
    void keepsAPaymentThatIsOnlyInTheWriteAheadLog() throws Exception {
        writePaymentToLog();
        assertThat(restartAndClaim()).isEqualTo(RecordedDataTest.WITHDRAWN_AMOUNT - 7);
    }

    @Test
    void refusesABackupBesideAStaleWriteAheadLog() throws Exception {
        byte[] backup = Files.readAllBytes(databaseFile);
        writePaymentToLog();
        Files.write(databaseFile, backup);
        assertThatThrownBy(this::restartAndClaim).hasMessageContaining("missing, empty or damaged");
        assertThat(directory.resolve("registry.db.damaged-1")).hasBinaryContent(backup);
    }

    @Test
    void refusesACopyThatWasTakenWithoutItsWriteAheadLog() throws Exception {
        Path liveFile = directory.resolve("live.db");
        try (Connection connection = openWithLog(liveFile);
                Statement statement = connection.createStatement()) {
            statement.executeUpdate("CREATE TABLE totals (exchange_id TEXT); PRAGMA user_version = 1");
            Files.copy(liveFile, databaseFile, StandardCopyOption.REPLACE_EXISTING);
        }
        assertThat(databaseFile).isNotEmptyFile();
        assertThatThrownBy(this::restartAndClaim).hasMessageContaining("missing, empty or damaged");
    }

    /** Leaves the files of a registry that paid 7 units and was killed. */
    private void writePaymentToLog() throws Exception {
        Path liveFile = Files.move(databaseFile, directory.resolve("live.db"));
        try (Connection connection = openWithLog(liveFile);
                Statement statement = connection.createStatement()) {
            statement.executeUpdate("INSERT INTO wallets VALUES (" + RecordedDataTest.BUYER_ID
                    + ", 7, 7); UPDATE totals SET paid_total = 7");
            Files.copy(liveFile, databaseFile);
            Files.copy(directory.resolve("live.db-wal"), directory.resolve("registry.db-wal"));
        }
    }

    private static Connection openWithLog(Path file) throws SQLException {
        return DriverManager.getConnection("jdbc:sqlite:" + file + "?journal_mode=WAL");
    }

    private long restartAndClaim() {
        try (StoredRegistry stored = openRegistry(directory)) {
            Registry registry = stored.getRegistry();
            return registry.claimWithdrawal(registry.findWithdrawalProof(RecordedDataTest.BUYER_ID)
                            .orElseThrow())
                    .paidAmount();
        }
    }

    static StoredRegistry openRegistry(Path directory) {
        Deployment deployment = Deployment.load(directory);
        String exchangeId = deployment.exchange().exchangeId();
        var stored = new StoredRegistry(
                directory.resolve(SqliteRegistry.DATABASE_FILE_NAME),
                directory.resolve("marker"),
                new RegistryGenesis(
                        exchangeId,
                        VerifyingKey.fromString(deployment.exchange().adminPublicKey()),
                        DeploymentIdentities.describeCluster(deployment.loadCluster(1)),
                        Digest.ZERO,
                        false),
                local -> () -> local);
        stored.catchUp();
        List<String> alarms = stored.listAlarms();
        if (!alarms.isEmpty()) {
            stored.close();
            throw new IllegalStateException(alarms.getFirst());
        }
        return stored;
    }
}
