package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.ACCOUNT_ID;
import static com.lucerna.exchange.registry.RegistryFixture.DEPOSITED_TOTAL;
import static com.lucerna.exchange.registry.RegistryFixture.GENESIS;
import static com.lucerna.exchange.registry.RegistryFixture.fundVault;
import static com.lucerna.exchange.registry.RegistryFixture.openRegistry;
import static com.lucerna.exchange.registry.RegistryFixture.registerWithdrawal;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.registry.journal.FileJournal;
import com.lucerna.exchange.registry.journal.Journal;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.Wallet;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegistryCrashTest {
    private static final int HALT_EXIT_CODE = 42;

    @TempDir
    Path directory;

    /** Claims in a JVM that halts just before or after the append to the journal. */
    static final class HaltingClaimer {
        private HaltingClaimer() {}

        public static void main(String[] arguments) {
            var registry = new SqliteRegistry(openJournal(arguments), GENESIS);
            registry.catchUp();
            registry.claimWithdrawal(registry.findWithdrawalProof(ACCOUNT_ID).orElseThrow());
        }

        private static Journal openJournal(String[] arguments) {
            var journal = new FileJournal(Path.of(arguments[0], "local", "registry.db"), GENESIS.exchangeId());
            return new InterceptedJournal(journal, append -> {
                if (Boolean.parseBoolean(arguments[1])) {
                    append.run();
                }
                Runtime.getRuntime().halt(HALT_EXIT_CODE);
            });
        }
    }

    @ParameterizedTest(name = "isAppended={0}")
    @CsvSource({"false, 100", "true, 0"})
    void paysOnceWhenKilledDuringPayment(boolean isAppended, long expectedSecondPayment) throws Exception {
        WithdrawalProof proof;
        try (var stored = openRegistry(directory, GENESIS)) {
            Registry registry = stored.getRegistry();
            fundVault(registry);
            proof = registerWithdrawal(registry, 1, 1, 100);
        }
        Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
        List<String> command =
                new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of(
                "-Djava.io.tmpdir=" + temporaryDirectory,
                "-cp",
                System.getProperty("java.class.path"),
                HaltingClaimer.class.getName(),
                directory.toString(),
                String.valueOf(isAppended)));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isEqualTo(HALT_EXIT_CODE);
        assertThat(temporaryDirectory).isEmptyDirectory();

        try (var stored = openRegistry(directory, GENESIS)) {
            Registry registry = stored.getRegistry();
            assertThat(registry.claimWithdrawal(proof).paidAmount()).isEqualTo(expectedSecondPayment);
            assertThat(registry.getWallet(ACCOUNT_ID)).isEqualTo(new Wallet(ACCOUNT_ID, 100, 100));
            assertThat(registry.getStatus().vaultBalance()).isEqualTo(DEPOSITED_TOTAL - 100);
        }
    }
}
