package com.lucerna.exchange.operator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.operator.snapshot.registry.KeyChangePublisher;
import com.lucerna.exchange.operator.snapshot.registry.ReceiptFile;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.registry.JournalCompaction;
import com.lucerna.exchange.registry.RegistryGenesis;
import com.lucerna.exchange.registry.SqliteRegistry;
import com.lucerna.exchange.registry.journal.JournalHead;
import com.lucerna.exchange.registry.journal.MemoryJournal;
import com.lucerna.exchange.settlement.ClaimReceipt;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.CreditedDeposits;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.JournalPage;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.KeyChanges;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.settlement.Wallet;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A registry whose replicas have all lost entries takes them back from an operator's copy of the journal. */
class DepositRecoveryTest {
    private static final int ACCOUNT_ID = 7;
    private static final RegistryGenesis GENESIS = SnapshotCluster.GENESIS;

    private final MemoryJournal journal = new MemoryJournal(GENESIS.exchangeId());

    @TempDir
    Path directory;

    private SqliteRegistry registry;
    private long backupEntryCount;

    @BeforeEach
    void fundWalletAndTakeBackup() {
        startRegistry();
        registry.fundAccounts(FundingRequest.createFaucetRequest(1, List.of(new Grant(ACCOUNT_ID, 100, 1))));
        backupEntryCount = journal.getHead().entryCount();
    }

    @AfterEach
    void closeRegistry() {
        registry.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresEveryTransferAndRepeatsNoneAfterEachLoss(boolean isOperatorNew) {
        List<Supplier<Object>> requests = new ArrayList<>();
        requests.add(() -> registry.fundAccounts(FundingRequest.createFaucetRequest(
                2,
                IntStream.rangeClosed(1, 12_000)
                        .mapToObj(id -> new Grant(id, 400, id))
                        .toList())));
        requests.add(() -> registry.fundAccounts(FundingRequest.createFaucetRequest(0, List.of(new Grant(8, 1, 0)))));
        LongStream.range(0, 110).forEach(requestId -> requests.add(() -> depositFunds(2 * requestId, 4)));
        var operator = new ReceiptFile(registry, directory);
        List<Object> expectedResults = new ArrayList<>();
        for (Supplier<Object> request : requests) {
            expectedResults.add(request.get());
            if (!isOperatorNew) {
                operator.renewReceipt();
            }
        }
        operator.renewReceipt();
        List<Deposit> expectedDeposits = readDeposits();
        JournalHead expectedHead = journal.getHead();

        for (int lossCount = 1; lossCount <= 2; lossCount++) {
            rollBackAndPresentReceipts(directory);

            assertThat(readDeposits()).isEqualTo(expectedDeposits);
            assertThat(requests.stream().map(Supplier::get).toList()).isEqualTo(expectedResults);
            assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(60);
            assertThat(journal.getHead()).isEqualTo(expectedHead);
        }
        assertThat(depositFunds(3, 1).number()).isEqualTo(expectedDeposits.size() + 1);
    }

    @Test
    void copyStaysBoundedAndReturnsACompactedJournal() {
        int minJournalBytes = 64 << 10;
        var oldJournal = new MemoryJournal(GENESIS.exchangeId());
        oldJournal.appendEntries(journal.readEntries(0, /* hasAttachments= */ true));
        JournalCompaction compaction =
                registry.createCompaction(new JournalCompaction.Thresholds(minJournalBytes, 1, 2));
        var operator = new ReceiptFile(registry, directory);
        Deposit deposit = depositFunds(1, 60);
        for (int keyId = 1; keyId <= 10_000; keyId++) {
            registry.postKeyChanges(new KeyChanges(keyId, List.of()));
            if (compaction.isDue()) {
                compaction.runStep();
            }
            if (keyId % 50 == 0) {
                assertThat(operator.renewReceipt()).isTrue();
                assertThat(directory.resolve("registry-journal").toFile().length())
                        .isLessThan(3L * minJournalBytes);
            }
        }
        JournalReceipt receipt = registry.renewReceipt(JournalReceipt.NONE);
        registry.close();
        registry = new SqliteRegistry(oldJournal, GENESIS);
        registry.catchUp();

        assertThatThrownBy(new ReceiptFile(registry, directory)::renewReceipt)
                .hasMessageContaining("lacks confirmed entries");

        assertThat(depositFunds(1, 60)).isEqualTo(deposit);
        assertThat(registry.renewReceipt(receipt)).isEqualTo(receipt);
        assertThat(registry.readAllKeyChanges().maxIssuedKeyId()).isEqualTo(10_000);
    }

    @Test
    void restoresAClaimItsCheckpointAndAnUpgrade() {
        try (var cluster = new SnapshotCluster()) {
            cluster.registry.close();
            registry.close();
            journal.truncateEntries(0);
            startRegistry();
            cluster.registry = registry;
            backupEntryCount = 1;
            registry.fundAccounts(FundingRequest.createFaucetRequest(
                    1, List.of(new Grant(ACCOUNT_ID, 0, SyntheticState.DEPOSITED_TOTAL))));
            cluster.completeEpoch(1);
            WithdrawalProof proof = registry.findWithdrawalProof(ACCOUNT_ID).orElseThrow();
            Wallet wallet = registry.claimWithdrawal(proof).wallet();
            depositFunds(1, wallet.balance());
            cluster.announceHandoff(5, 9);
            ClusterHistory expectedClusters = registry.getClusters();
            new ReceiptFile(registry, directory).renewReceipt();

            rollBackAndPresentReceipts(directory);

            assertThat(registry.claimWithdrawal(proof))
                    .isEqualTo(new ClaimReceipt(0, new Wallet(ACCOUNT_ID, 0, wallet.paidTotal())));
            assertThat(registry.getClusters()).isEqualTo(expectedClusters);
            assertThat(expectedClusters.findPending()).isPresent();
            assertThatThrownBy(() -> registry.findWithdrawalProof(ACCOUNT_ID))
                    .hasMessageContaining("the next checkpoint");

            cluster.registry = registry;
            cluster.runFor(1000);

            assertThat(registry.findWithdrawalProof(ACCOUNT_ID)).contains(proof);
        }
    }

    @Test
    void restoresNoForgedEntryAndListsTheDepositsThatNoOperatorReturns() throws IOException {
        depositFunds(1, 30);
        depositFunds(2, 12);
        JournalPage genuine = registry.getJournalPage(backupEntryCount, backupEntryCount + 2);
        JournalPage other = registry.getJournalPage(backupEntryCount, backupEntryCount + 1);
        new ReceiptFile(registry, directory).renewReceipt();
        Files.delete(directory.resolve("registry-journal"));
        rollBackAndPresentReceipts(directory);

        var forged = new JournalPage(
                other.precedingHashPrefix(), other.entryCount(), other.hashPrefix(), other.entries(), genuine.tag());
        assertThat(registry.restoreJournal(List.of(forged))).isEqualTo(backupEntryCount);

        assertThatThrownBy(() -> registry.acceptLoss(CreditedDeposits.NONE))
                .hasMessageContainingAll(
                        "no log has deposit_number=2", "--deposit-cursor 3 --deposited-total 0.000043");
        assertThat(registry.acceptLoss(new CreditedDeposits(3, 43)).getFirst())
                .startsWith("NOT restored deposit_numbers=2..3 total=0.000042");
        assertThat(registry.getStatus().depositedTotal()).isEqualTo(43);
    }

    @Test
    void repeatedDepositHasNoEffectAfterTheLossOfEveryReceipt() {
        Deposit deposit = depositFunds(1, 30);
        FundingRequest funding =
                FundingRequest.createFaucetRequest(3, List.of(new Grant(8, 0, 10), new Grant(9, 0, 5)));
        registry.fundAccounts(funding);
        List<Deposit> expectedDeposits = readDeposits();
        List<Deposit> loggedDeposits = registry.getDepositsWithRequests(0, 10);
        rollBackRegistry();

        registry.addLoggedDeposits(loggedDeposits);
        registry.acceptLoss(CreditedDeposits.NONE);

        assertThat(depositFunds(1, 30)).as("the repeated deposit").isEqualTo(deposit);
        assertThatThrownBy(() -> registry.fundAccounts(funding)).hasMessageContaining("has executed");
        assertThat(readDeposits()).isEqualTo(expectedDeposits);
        assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(70);
    }

    @Test
    void fetchesATornOrDamagedPartOfItsCopyAgain() throws IOException {
        var random = new SplittableRandom(1);
        Path file = directory.resolve("registry-journal");
        for (int requestId = 1; requestId <= 30; requestId++) {
            depositFunds(requestId, 1);
            new ReceiptFile(registry, directory).renewReceipt();
            byte[] content = Files.readAllBytes(file);
            int offset = random.nextInt(content.length);
            content[offset] ^= (byte) random.nextInt(1, 256);
            Files.write(file, random.nextBoolean() ? Arrays.copyOf(content, offset) : content);
            new ReceiptFile(registry, directory).renewReceipt();

            rollBackAndPresentReceipts(directory);

            assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(100 - requestId);
        }
    }

    @Test
    void keepsACopyThatIsAheadOfItsReceiptWhileTheJournalIsUnconfirmed() throws IOException {
        Deposit confirmed = depositFunds(1, 30);
        new ReceiptFile(registry, directory).renewReceipt();
        Path receiptFile = directory.resolve("registry-receipt.json");
        byte[] earlierReceipt = Files.readAllBytes(receiptFile);
        depositFunds(2, 12);
        new ReceiptFile(registry, directory).renewReceipt();
        // This is the state after a crash between the sync of the entries and that of their receipt.
        Files.write(receiptFile, earlierReceipt);

        new ReceiptFile(interceptRenewals(earlier -> earlier), directory).renewReceipt();
        rollBackAndPresentReceipts(directory);

        assertThat(readDeposits()).contains(confirmed);
    }

    @Test
    void restoresTheDepositOfAnOperatorThatReturnsLater(@TempDir Path lateDirectory) {
        depositFunds(1, 30);
        new ReceiptFile(registry, directory).renewReceipt();
        depositFunds(2, 12);
        new ReceiptFile(registry, lateDirectory).renewReceipt();
        List<Deposit> confirmed = readDeposits();
        rollBackAndPresentReceipts(directory);

        var lateOperator = new ReceiptFile(registry, lateDirectory);
        assertThatThrownBy(lateOperator::renewReceipt).hasMessageContaining("lacks confirmed entries");
        lateOperator.renewReceipt();

        assertThat(readDeposits()).isEqualTo(confirmed);
    }

    @Test
    void lateCopyDoesNotRestoreARequestThatWasRepeatedMeanwhile(@TempDir Path lateDirectory) {
        depositFunds(1, 30);
        new ReceiptFile(registry, directory).renewReceipt();
        registry.fundAccounts(FundingRequest.createFaucetRequest(3, List.of(new Grant(8, 0, 10))));
        depositFunds(2, 10);
        new ReceiptFile(registry, lateDirectory).renewReceipt();
        rollBackAndPresentReceipts(directory);
        depositFunds(2, 10);

        assertThatThrownBy(new ReceiptFile(registry, lateDirectory)::renewReceipt)
                .hasMessageContaining("lacks confirmed entries");
        registry.acceptLoss(new CreditedDeposits(4, 51));

        assertThat(registry.getDeposits(2, 10))
                .containsExactly(new Deposit(3, ACCOUNT_ID, 10), new Deposit(4, Limits.INSURANCE_ACCOUNT_ID, 10));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8, 20})
    void copyFollowsAnAcceptedLossAndEndsASecondReturnToTheSameBackup(int laterDepositCount) {
        LongStream.rangeClosed(1, 10).forEach(requestId -> depositFunds(requestId, 1));
        new ReceiptFile(registry, directory).renewReceipt();
        JournalReceipt firstLoss = registry.renewReceipt(JournalReceipt.NONE);
        rollBackRegistry();
        assertThatThrownBy(() -> registry.renewReceipt(firstLoss)).hasMessageContaining("lacks confirmed entries");
        registry.acceptLoss(new CreditedDeposits(firstLoss.lastDepositNumber(), firstLoss.depositedTotal()));
        long nowMs = System.currentTimeMillis();
        LongStream.rangeClosed(1, laterDepositCount).forEach(index -> depositFunds(nowMs + index, 1));
        var operator = new ReceiptFile(registry, directory);
        operator.renewReceipt();
        operator.renewReceipt();
        List<Deposit> confirmed = readDeposits();

        rollBackAndPresentReceipts(directory);
        registry.renewReceipt(firstLoss);

        assertThat(readDeposits()).isEqualTo(confirmed);
    }

    @Test
    void returnsEntriesOnlyAfterALossAndSkipsThoseThatTheRegistryHas() {
        var pageCount = new AtomicInteger();
        var isTimingOut = new AtomicBoolean();
        var operator = new ReceiptFile(
                observeCalls((methodName, arguments) -> {
                    if (methodName.equals("renewReceipt") && isTimingOut.getAndSet(false)) {
                        throw new RegistryUnavailableException("the request timed out");
                    }
                    pageCount.addAndGet(methodName.equals("restoreJournal") ? ((List<?>) arguments[0]).size() : 0);
                }),
                directory);
        for (int requestId = 1; requestId <= 12; requestId++) {
            backupEntryCount = requestId == 11 ? journal.getHead().entryCount() : backupEntryCount;
            depositFunds(requestId, 1);
            operator.renewReceipt();
        }
        List<Deposit> confirmed = readDeposits();
        isTimingOut.set(true);
        assertThatThrownBy(operator::renewReceipt).hasMessageContaining("timed out");
        assertThat(pageCount).hasValue(0);

        rollBackRegistry();
        assertThatThrownBy(operator::renewReceipt).hasMessageContaining("lacks confirmed entries");

        assertThat(pageCount).hasValue(2);
        assertThat(readDeposits()).isEqualTo(confirmed);
    }

    @Test
    void reportsTheKeyChangesAgainAfterALoss() {
        Registry current = observeCalls((_, _) -> {});
        var publisher = new KeyChangePublisher(current);
        var operator = new ReceiptFile(current, directory, publisher::repeatChanges);
        depositFunds(1, 1);
        operator.renewReceipt();
        publisher.onKeyChanged(9, false);
        publisher.onKeyChanged(9, true);
        publisher.publishChanges();
        rollBackRegistry();

        assertThatThrownBy(operator::renewReceipt).hasMessageContaining("lacks confirmed entries");
        publisher.publishChanges();

        assertThat(registry.readAllKeyChanges()).isEqualTo(new KeyChanges(9, List.of(9)));
    }

    @Test
    void savesNoReceiptWhoseEntriesItCouldNotStore() throws IOException {
        Files.createDirectory(directory.resolve("registry-journal"));

        assertThat(new ReceiptFile(registry, directory).renewReceipt()).isFalse();

        assertThat(directory.resolve("registry-receipt.json")).doesNotExist();
    }

    @Test
    void presentsNoReceiptThatItCouldNotStore() throws IOException {
        List<Object> presented = new ArrayList<>();
        var operator = new ReceiptFile(
                interceptRenewals(earlier -> {
                    presented.add(earlier);
                    return registry.renewReceipt(earlier);
                }),
                directory);
        Path file = Files.createDirectory(directory.resolve("registry-receipt.json"));
        assertThat(operator.renewReceipt()).isFalse();
        Files.delete(file);
        assertThat(operator.renewReceipt()).isTrue();
        assertThat(operator.renewReceipt()).isFalse();

        assertThat(presented).containsExactly(JournalReceipt.NONE, JournalReceipt.NONE, JournalReceipt.readFile(file));
    }

    private Registry interceptRenewals(UnaryOperator<JournalReceipt> renewal) {
        return (Registry) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Registry.class},
                (_, method, arguments) -> method.getName().equals("renewReceipt")
                        ? renewal.apply((JournalReceipt) arguments[0])
                        : method.invoke(registry, arguments));
    }

    private Deposit depositFunds(long requestId, long amount) {
        return registry.depositFunds(GENESIS.deriveWalletKey(ACCOUNT_ID).createDepositRequest(requestId, amount));
    }

    private List<Deposit> readDeposits() {
        List<Deposit> deposits = new ArrayList<>(registry.getDeposits(0, 10_000));
        deposits.addAll(registry.getDeposits(10_000, 10_000));
        return deposits;
    }

    /** Returns access to whichever registry is running. */
    private Registry observeCalls(BiConsumer<String, Object[]> observer) {
        return (Registry) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Registry.class}, (_, method, arguments) -> {
                    observer.accept(method.getName(), arguments);
                    try {
                        return method.invoke(registry, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    private void startRegistry() {
        registry = new SqliteRegistry(journal, GENESIS);
        registry.catchUp();
    }

    private void rollBackRegistry() {
        registry.close();
        journal.truncateEntries(backupEntryCount);
        startRegistry();
    }

    private void rollBackAndPresentReceipts(Path operatorDirectory) {
        rollBackRegistry();
        assertThatThrownBy(new ReceiptFile(registry, operatorDirectory)::renewReceipt)
                .hasMessageContaining("lacks confirmed entries");
    }
}
