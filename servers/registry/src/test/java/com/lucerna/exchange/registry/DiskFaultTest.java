package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.ACCOUNT_ID;
import static com.lucerna.exchange.registry.RegistryFixture.DEPOSITED_TOTAL;
import static com.lucerna.exchange.registry.RegistryFixture.EXCHANGE_ID;
import static com.lucerna.exchange.registry.RegistryFixture.GENESIS;
import static com.lucerna.exchange.registry.RegistryFixture.createGenesis;
import static com.lucerna.exchange.registry.RegistryFixture.fundVault;
import static com.lucerna.exchange.registry.RegistryFixture.openRegistry;
import static com.lucerna.exchange.registry.RegistryFixture.registerWithdrawal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.registry.journal.MemoryJournal;
import com.lucerna.exchange.settlement.ClaimReceipt;
import com.lucerna.exchange.settlement.CreditedDeposits;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.JournalPage;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.settlement.Wallet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the registry has confirmed survives any fault of its only replica, because an operator returns the entries. */
class DiskFaultTest {
    @TempDir
    Path directory;

    private long requestId = 1;
    private long withdrawnTotal;
    private boolean isRestored;
    private WithdrawalProof lastProof;
    private JournalReceipt operatorReceipt = JournalReceipt.NONE;
    private final List<JournalPage> operatorPages = new ArrayList<>();

    @BeforeEach
    void createRegistry() {
        try (var stored = openRegistry(directory, GENESIS)) {
            fundVault(stored.getRegistry());
            copyToOperator(stored.getRegistry());
        }
    }

    @Test
    void catchesUpAnOldMissingOrEmptyCopy() throws IOException {
        Path file = getFile("local");
        byte[] oldContent = Files.readAllBytes(file);
        restartAndTransfer();
        Files.write(file, oldContent);
        restartAndTransfer();
        Files.delete(file);
        restartAndTransfer();
        Files.write(file, new byte[0]);
        restartAndTransfer();
    }

    @Test
    void repairsRandomDamageInEitherCopy() throws IOException {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 60; round++) {
            Path file = getFile("local");
            byte[] content = Files.readAllBytes(file);
            int[] usedOffsets = IntStream.range(0, content.length)
                    .filter(index -> content[index] != 0)
                    .toArray();
            int offset = usedOffsets[random.nextInt(usedOffsets.length)];
            content[offset] ^= (byte) random.nextInt(1, 256);
            Files.write(file, random.nextInt(4) == 0 ? Arrays.copyOf(content, offset) : content);
            restartAndTransfer();
        }
        assertThat(directory.resolve("local/registry.db.damaged-1")).exists();
    }

    @Test
    void repairsAFlippedBitInAnyByteOfTheHeader() throws IOException {
        for (int offset = 16; offset < 100; offset++) {
            Path file = getFile("local");
            byte[] content = Files.readAllBytes(file);
            content[offset] ^= 4;
            Files.write(file, content);
            restartAndTransfer();
        }
    }

    @Test
    void servesReadsWhileAChangeWaitsForTheJournal() throws Exception {
        var isStalling = new AtomicBoolean();
        var appendStart = new CompletableFuture<Boolean>();
        var journalReply = new CompletableFuture<Boolean>();
        var journal = new InterceptedJournal(new MemoryJournal(EXCHANGE_ID), append -> {
            append.run();
            if (isStalling.get() && appendStart.complete(true)) {
                journalReply.join();
            }
        });
        try (var registry = new SqliteRegistry(journal, GENESIS)) {
            registry.catchUp();
            JournalReceipt receipt = registry.renewReceipt(JournalReceipt.NONE);
            isStalling.set(true);
            var funding = CompletableFuture.runAsync(() -> fundVault(registry), Thread::startVirtualThread);
            appendStart.join();
            try {
                var reads = CompletableFuture.supplyAsync(
                        () -> List.of(registry.getDeposits(0, 10), registry.renewReceipt(receipt)),
                        Thread::startVirtualThread);
                assertThat(reads.get(20, TimeUnit.SECONDS)).isEqualTo(List.of(List.of(), receipt));
            } finally {
                journalReply.complete(true);
            }
            funding.join();
            assertThat(registry.getDeposits(0, 10)).hasSize(1);
        }
    }

    @Test
    void ignoresTheWriteAheadLogOfAnotherDatabase() throws Exception {
        restartAndTransfer();
        Path otherFile = directory.resolve("other.db");
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + otherFile + "?journal_mode=WAL");
                Statement statement = connection.createStatement()) {
            statement.executeUpdate("CREATE TABLE totals (exchange_id TEXT); PRAGMA user_version = 1");
            Files.copy(directory.resolve("other.db-wal"), directory.resolve("local/registry.db-wal"));
        }
        restartAndTransfer();
        assertThat(directory.resolve("local/registry.db.damaged-1-wal")).exists();
    }

    @Test
    void refusesAnEmptyCopyAndStartsFromAPlainCopyOfTheFile() throws IOException {
        byte[] backup;
        try (var stored = openRegistry(directory, GENESIS)) {
            checkTransfers(stored.getRegistry());
            backup = Files.readAllBytes(getFile("local"));
        }
        Files.write(getFile("local"), new byte[0]);

        try (var stored = openRegistry(directory, GENESIS)) {
            assertThatThrownBy(stored.getRegistry()::getStatus).hasMessageContaining("lacks confirmed entries");
            assertThatThrownBy(() -> fundVault(stored.getRegistry())).hasMessageContaining("lacks confirmed entries");
            assertThatThrownBy(() -> stored.getRegistry().acceptLoss(new CreditedDeposits(1, 1)))
                    .hasMessageContaining("restore it from a backup");
            assertThat(stored.listAlarms()).singleElement().asString().contains("restore it from a backup");
        }
        Files.write(getFile("local"), backup);
        restartAndTransfer();
    }

    @Test
    void refusesACopyOfAnotherExchangeOrVersion() throws Exception {
        openRegistry(directory.resolve("other"), createGenesis("other", true)).close();
        Files.copy(getFile("other/local"), getFile("local"), StandardCopyOption.REPLACE_EXISTING);
        assertThatThrownBy(this::restartAndTransfer)
                .hasMessage(getFile("local") + " belongs to exchangeId=other, expected=test");
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + getFile("local"));
                Statement statement = connection.createStatement()) {
            statement.executeUpdate("PRAGMA user_version = 4");
        }
        assertThatThrownBy(this::restartAndTransfer).hasMessageContaining("schemaVersion=4");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exposesNoChangeWhoseAppendHasFailed(boolean isAppended) {
        var isFailing = new AtomicBoolean();
        var journal = new InterceptedJournal(new MemoryJournal(EXCHANGE_ID), append -> {
            if (isAppended || !isFailing.get()) {
                append.run();
            }
            if (isFailing.get()) {
                throw new RegistryUnavailableException("the replicas did not reply");
            }
        });
        try (var registry = new SqliteRegistry(journal, GENESIS)) {
            assertThatThrownBy(registry::getStatus).isInstanceOf(RegistryUnavailableException.class);
            registry.catchUp();
            isFailing.set(true);
            assertThatThrownBy(() -> fundVault(registry)).isInstanceOf(RegistryUnavailableException.class);
            assertThat(registry.isHealthy()).isFalse();
            assertThat(registry.getDeposits(0, 10)).isEmpty();

            isFailing.set(false);
            registry.catchUp();
            fundVault(registry);
            assertThat(registry.isHealthy()).isTrue();
            assertThat(registry.getDeposits(0, 10)).containsExactly(new Deposit(1, ACCOUNT_ID, DEPOSITED_TOTAL));
        }
    }

    @Test
    void refusesAnOldCopyUntilANewerOneIsBack() throws IOException {
        byte[] oldContent = Files.readAllBytes(getFile("local"));
        JournalReceipt receipt = transferAndTakeReceipt();
        byte[] newContent = Files.readAllBytes(getFile("local"));
        Files.write(getFile("local"), oldContent);

        try (var stored = openRegistry(directory, GENESIS)) {
            assertThatThrownBy(() -> stored.getRegistry().renewReceipt(receipt))
                    .hasMessageContaining("lacks confirmed entries");
            stored.catchUp();
        }
        try (var stored = openRegistry(directory, GENESIS)) {
            assertThatThrownBy(() -> stored.getRegistry().fundAccounts(createFunding(99)))
                    .hasMessageContaining("lacks confirmed entries");
            assertThat(stored.getRegistry().isHealthy()).isFalse();
            assertThat(stored.listAlarms()).singleElement().asString().contains("lastDepositNumber=2");
        }

        Files.write(getFile("local"), newContent);
        restartAndTransfer();
    }

    @Test
    void detectsOldCopiesThatHaveGrownSince() throws IOException {
        byte[] oldContent = Files.readAllBytes(getFile("local"));
        JournalReceipt receipt = transferAndTakeReceipt();
        Files.write(getFile("local"), oldContent);

        try (var stored = openRegistry(directory, GENESIS)) {
            IntStream.range(100, 110).forEach(id -> stored.getRegistry().fundAccounts(createFunding(id)));
            assertThatThrownBy(() -> stored.getRegistry().renewReceipt(receipt))
                    .hasMessageContaining("lacks confirmed entries");
        }
    }

    @Test
    void ignoresAForgedReceipt() {
        JournalReceipt receipt = transferAndTakeReceipt();
        var forged = new JournalReceipt(
                0,
                receipt.entryCount() + 1,
                receipt.hashPrefix(),
                receipt.lastDepositNumber(),
                receipt.depositedTotal(),
                receipt.tag());

        try (var stored = openRegistry(directory, GENESIS)) {
            assertThat(stored.getRegistry().renewReceipt(forged)).isEqualTo(receipt);
            assertThatThrownBy(() -> stored.getRegistry().acceptLoss(CreditedDeposits.NONE))
                    .hasMessageContaining("no receipt");
        }
    }

    @Test
    void reusesNoDepositNumberAfterAnAcceptedLoss() throws IOException {
        byte[] oldContent = Files.readAllBytes(getFile("local"));
        restartAndTransfer();
        JournalReceipt receipt = transferAndTakeReceipt();
        Files.write(getFile("local"), oldContent);

        try (var stored = openRegistry(directory, GENESIS)) {
            SqliteRegistry registry = stored.getRegistry();
            assertThatThrownBy(() -> registry.renewReceipt(receipt)).isInstanceOf(RegistryUnavailableException.class);
            registry.acceptLoss(new CreditedDeposits(receipt.lastDepositNumber(), receipt.depositedTotal()));
            assertThat(registry.renewReceipt(receipt).depositedTotal()).isEqualTo(DEPOSITED_TOTAL + 2);
            assertThat(registry.fundAccounts(createFunding(System.currentTimeMillis()))
                            .lastDepositNumber())
                    .isEqualTo(4);
        }
    }

    private JournalReceipt transferAndTakeReceipt() {
        try (var stored = openRegistry(directory, GENESIS)) {
            checkTransfers(stored.getRegistry());
            return stored.getRegistry().renewReceipt(JournalReceipt.NONE);
        }
    }

    private Path getFile(String copyName) {
        return directory.resolve(copyName).resolve("registry.db");
    }

    private void restartAndTransfer() {
        try (var stored = openRegistry(directory, GENESIS)) {
            Registry registry = stored.getRegistry();
            isRestored = false;
            try {
                registry.renewReceipt(operatorReceipt);
            } catch (RegistryUnavailableException _) {
                registry.restoreJournal(operatorPages);
                isRestored = true;
            }
            checkTransfers(registry);
            copyToOperator(registry);
        }
    }

    private void copyToOperator(Registry registry) {
        long copiedCount = operatorReceipt.entryCount();
        operatorReceipt = registry.renewReceipt(operatorReceipt);
        operatorPages.add(registry.getJournalPage(copiedCount, operatorReceipt.entryCount()));
    }

    /** Checks that nothing is paid again, then makes a deposit, which must get a new number, and a payment. */
    private void checkTransfers(Registry registry) {
        if (withdrawnTotal > 0) {
            try {
                assertThat(registry.findWithdrawalProof(ACCOUNT_ID)).contains(lastProof);
            } catch (RegistryUnavailableException e) {
                assertThat(isRestored)
                        .as("only a restore loses the leaves: %s", e)
                        .isTrue();
            }
            assertThat(registry.claimWithdrawal(lastProof).paidAmount()).isZero();
        }
        assertThat(registry.fundAccounts(createFunding(++requestId)).lastDepositNumber())
                .isEqualTo(requestId);
        withdrawnTotal += 100;
        lastProof = registerWithdrawal(registry, 1, requestId, withdrawnTotal);
        assertThat(registry.claimWithdrawal(lastProof))
                .isEqualTo(new ClaimReceipt(100, new Wallet(ACCOUNT_ID, withdrawnTotal, withdrawnTotal)));
        assertThat(registry.getStatus().vaultBalance()).isEqualTo(DEPOSITED_TOTAL + requestId - 1 - withdrawnTotal);
    }

    private static FundingRequest createFunding(long id) {
        return FundingRequest.createFaucetRequest(id, List.of(new Grant(1, 0, 1)));
    }
}
