package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.DEPOSITED_TOTAL;
import static com.lucerna.exchange.registry.RegistryFixture.GENESIS;
import static com.lucerna.exchange.registry.RegistryFixture.openRegistry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.registry.journal.DatabaseFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup file exists only if a registry can start from it. */
class BackupTest {
    @TempDir
    Path directory;

    private Path databaseFile;
    private Path backupFile;

    @BeforeEach
    void createRegistry() throws IOException {
        databaseFile = directory.resolve("local/registry.db");
        backupFile = Files.createDirectories(directory.resolve("backup/local")).resolve("registry.db");
        try (var stored = openRegistry(directory, GENESIS)) {
            RegistryFixture.fundVault(stored.getRegistry());
            RegistryFixture.registerWithdrawal(stored.getRegistry(), 1, 1, 100);
        }
    }

    @Test
    void replacesThePartialFileOfAnInterruptedBackup() throws IOException {
        Files.writeString(backupFile.resolveSibling("registry.db.partial"), "interrupted");
        DatabaseFiles.copyDatabase(databaseFile, backupFile);
        checkRegistryStartsFromBackup();
    }

    private void checkRegistryStartsFromBackup() {
        try (var stored = openRegistry(directory.resolve("backup"), GENESIS)) {
            assertThat(stored.getRegistry().getStatus().depositedTotal()).isEqualTo(DEPOSITED_TOTAL);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE entries SET content = x'00' WHERE number = 2",
                "UPDATE attachments SET attachment = x'00'",
                "DELETE FROM entries",
                "PRAGMA user_version = 1026"
            })
    void refusesADamagedCopyAndLeavesNoFile(String damagingSql) throws Exception {
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + databaseFile);
                Statement statement = connection.createStatement()) {
            statement.executeUpdate(damagingSql);
        }

        assertThatThrownBy(() -> DatabaseFiles.copyDatabase(databaseFile, backupFile))
                .hasMessageContaining("no backup was written");
        assertThat(backupFile.getParent()).isEmptyDirectory();
    }
}
