package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.ACCOUNT_ID;
import static com.lucerna.exchange.registry.RegistryFixture.DEPOSITED_TOTAL;
import static com.lucerna.exchange.registry.RegistryFixture.GENESIS;
import static com.lucerna.exchange.registry.RegistryFixture.createGenesis;
import static com.lucerna.exchange.registry.RegistryFixture.fundVault;
import static com.lucerna.exchange.registry.RegistryFixture.registerWithdrawal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.settlement.Wallet;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegistryCrashTest {
    private static final int HALT_EXIT_CODE = 42;

    @TempDir
    Path directory;

    /** Claims in a JVM that halts after the wallet's credit and before the vault's debit, or after the commit. */
    static final class HaltingClaimer {
        private HaltingClaimer() {}

        public static void main(String[] arguments) throws SQLException {
            var database = new Database(arguments[0]);
            var registry = new SqliteRegistry(database, GENESIS);
            org.sqlite.Function.create(database.getConnection(), "halt", new org.sqlite.Function() {
                @Override
                protected void xFunc() {
                    Runtime.getRuntime().halt(HALT_EXIT_CODE);
                }
            });
            if (Boolean.parseBoolean(arguments[1])) {
                database.executeUpdate("CREATE TEMP TRIGGER crash BEFORE UPDATE ON totals BEGIN SELECT halt(); END");
            }
            registry.claimWithdrawal(registry.findWithdrawalProof(ACCOUNT_ID).orElseThrow());
            Runtime.getRuntime().halt(HALT_EXIT_CODE);
        }
    }

    @ParameterizedTest(name = "isHaltedInTransaction={0}")
    @CsvSource({"true, 100", "false, 0"})
    void paysOnceWhenKilledDuringPayment(boolean isHaltedInTransaction, long expectedSecondPayment) throws Exception {
        Path file = directory.resolve("registry.db");
        WithdrawalProof proof;
        try (var registry = SqliteRegistry.openFile(file, GENESIS)) {
            fundVault(registry);
            proof = registerWithdrawal(registry, 1, 1, 100);
        }
        List<String> command =
                new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of(
                "-Dorg.sqlite.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                HaltingClaimer.class.getName(),
                file.toString(),
                String.valueOf(isHaltedInTransaction)));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isEqualTo(HALT_EXIT_CODE);

        try (var registry = SqliteRegistry.openFile(file, GENESIS)) {
            assertThat(registry.claimWithdrawal(proof).paidAmount()).isEqualTo(expectedSecondPayment);
            assertThat(registry.getWallet(ACCOUNT_ID)).isEqualTo(new Wallet(ACCOUNT_ID, 100, 100));
            assertThat(registry.getStatus().vaultBalance()).isEqualTo(DEPOSITED_TOTAL - 100);
        }
    }

    @Test
    void syncsEveryCommit() {
        try (var database = new Database(directory.resolve("registry.db").toString())) {
            assertThat(database.queryLong("PRAGMA synchronous")).as("2 is FULL").isEqualTo(2);
        }
    }

    @Test
    void refusesDatabaseOfAnotherExchangeOrVersion() {
        Path file = directory.resolve("registry.db");
        SqliteRegistry.openFile(file, GENESIS).close();
        assertThatThrownBy(() -> SqliteRegistry.openFile(file, createGenesis("other", true)))
                .hasMessageContaining("exchangeId=test");
        try (var database = new Database(file.toString())) {
            database.executeUpdate("PRAGMA user_version = 2");
        }
        assertThatThrownBy(() -> SqliteRegistry.openFile(file, GENESIS)).hasMessageContaining("schemaVersion=2");
    }
}
