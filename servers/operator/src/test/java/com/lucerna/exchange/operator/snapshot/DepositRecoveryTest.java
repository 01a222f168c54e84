package com.lucerna.exchange.operator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.operator.snapshot.registry.KeyChangePublisher;
import com.lucerna.exchange.operator.snapshot.registry.ReceiptFile;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.registry.RegistryGenesis;
import com.lucerna.exchange.registry.SqliteRegistry;
import com.lucerna.exchange.registry.journal.MemoryJournal;
import com.lucerna.exchange.registry.journal.MirroredJournal;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.ClusterReceipt;
import com.lucerna.exchange.settlement.ClusterRecord;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.DepositReceipt;
import com.lucerna.exchange.settlement.DepositReceiptFile;
import com.lucerna.exchange.settlement.FundingReceipt;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.KeyChanges;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.settlement.Wallet;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A registry that accepts the loss of entries takes its deposits back from an operator's receipts. */
class DepositRecoveryTest {
    private static final int ACCOUNT_ID = 7;
    private static final RegistryGenesis GENESIS = SnapshotCluster.GENESIS;

    private final List<MemoryJournal> copies =
            List.of(new MemoryJournal(GENESIS.exchangeId()), new MemoryJournal(GENESIS.exchangeId()));

    @TempDir
    Path directory;

    private SqliteRegistry registry;
    private long backupEntryCount;

    @BeforeEach
    void fundWalletAndTakeBackup() {
        startRegistry();
        registry.fundAccounts(FundingRequest.createFaucetRequest(1, List.of(new Grant(ACCOUNT_ID, 100, 1))));
        backupEntryCount = copies.getFirst().getHead().entryCount();
    }

    @AfterEach
    void closeRegistry() {
        registry.close();
    }

    @Test
    void restoresEachDepositToItsAccountAndDebitsItsWalletOnce() throws IOException {
        var operator = new ReceiptFile(registry, directory);
        Deposit first = depositFunds(1, 30);
        operator.renewReceipt();
        Files.writeString(directory.resolve("registry-deposits.jsonl"), "\n{\"torn", StandardOpenOption.APPEND);
        registry.fundAccounts(FundingRequest.createFaucetRequest(
                2,
                IntStream.rangeClosed(1, 12_000)
                        .mapToObj(id -> new Grant(id, 0, id))
                        .toList()));
        // The next renewal would confirm the funding.
        operator.renewReceipt();
        List<Deposit> confirmed = readDeposits();

        rollBackAndPresentReceipts(directory);
        List<String> report = registry.acceptLoss();

        assertThat(readDeposits()).isEqualTo(confirmed);
        assertThat(report.getFirst())
                .isEqualTo("restored deposit_number=2 account=7 amount=0.000030 wallet_debit=0.000030");
        assertThat(report).noneMatch(line -> line.startsWith("NOT"));
        assertThat(depositFunds(1, 30)).isEqualTo(first);
        assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(70);
    }

    @Test
    void listsTheDepositsThatOnlyAForgedReceiptCovers() {
        depositFunds(1, 30);
        depositFunds(2, 12);
        DepositReceipt genuine = registry.getDepositReceipts(1).receipts().getFirst();
        depositFunds(3, 5);
        DepositReceipt last = registry.getDepositReceipts(3).receipts().getFirst();
        new ReceiptFile(registry, directory).renewReceipt();
        var forgedEntries =
                List.of(new DepositReceipt.Entry(8, 30, false, 0), new DepositReceipt.Entry(8, 12, false, 0));
        new DepositReceiptFile(directory.resolve("registry-deposits.jsonl"))
                .replaceReceipts(List.of(new DepositReceipt(2, 1, forgedEntries, genuine.tag()), last));

        rollBackAndPresentReceipts(directory);

        assertThat(registry.acceptLoss().getFirst()).startsWith("NOT restored deposit_numbers=2..3 total=0.000042");
        assertThat(readDeposits())
                .noneMatch(deposit -> deposit.accountId() == 8)
                .endsWith(new Deposit(4, ACCOUNT_ID, 5));
        assertThat(registry.getStatus().depositedTotal()).isEqualTo(48);
    }

    @Test
    void restoresTheDepositOfAnOperatorThatWasDownWhenTheLossWasAccepted(@TempDir Path lateDirectory) {
        depositFunds(1, 30);
        new ReceiptFile(registry, directory).renewReceipt();
        depositFunds(2, 12);
        new ReceiptFile(registry, lateDirectory).renewReceipt();
        List<Deposit> confirmed = readDeposits();
        rollBackAndPresentReceipts(directory);
        registry.acceptLoss();

        var lateOperator = new ReceiptFile(registry, lateDirectory);
        assertThatThrownBy(lateOperator::renewReceipt).hasMessageContaining("lack confirmed entries");
        registry.acceptLoss();
        lateOperator.renewReceipt();
        assertThat(readDeposits()).isEqualTo(confirmed);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresAnUpgradeOnlyFromAGenuineReceipt(boolean isForged) {
        ClusterHistory initial = registry.getClusters();
        try (var cluster = new SnapshotCluster()) {
            cluster.registry.close();
            cluster.registry = registry;
            cluster.announceHandoff(5, 2);
            new ReceiptFile(registry, directory).renewReceipt();
        }
        Path file = directory.resolve("registry-clusters.json");
        ClusterReceipt genuine = ClusterReceipt.readFile(file);
        assertThat(genuine.history().findPending()).isPresent();
        if (isForged) {
            ClusterRecord pending = genuine.history().records().getLast();
            var confirmed =
                    new ClusterRecord(pending.announcement(), pending.signature(), ClusterRecord.State.CONFIRMED);
            new ClusterReceipt(0, new ClusterHistory(List.of(initial.records().getFirst(), confirmed)), genuine.tag())
                    .writeFile(file);
        }

        rollBackAndPresentReceipts(directory);
        registry.acceptLoss();

        assertThat(registry.getClusters()).isEqualTo(isForged ? initial : genuine.history());
    }

    @Test
    void fetchesTheClusterReceiptOnceTheRegistryIssuesThem() {
        var isUpgraded = new AtomicBoolean();
        var upgrading = (Registry) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Registry.class}, (_, method, arguments) -> {
                    if (method.getName().equals("getClusterReceipt") && !isUpgraded.get()) {
                        throw new RegistryRefusalException(RefusalCode.INVALID_REQUEST, "no such route");
                    }
                    return method.invoke(registry, arguments);
                });
        var operator = new ReceiptFile(upgrading, directory);
        operator.renewReceipt();

        isUpgraded.set(true);
        operator.renewReceipt();

        assertThat(directory.resolve("registry-clusters.json")).exists();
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

    @Test
    void ignoresOnlyTheRefusalOfARegistryWithoutReceipts() {
        Function<RefusalCode, ReceiptFile> createOperator = code -> new ReceiptFile(
                interceptRenewals(_ -> {
                    throw new RegistryRefusalException(code, "refused");
                }),
                directory);

        assertThat(createOperator.apply(RefusalCode.NOT_FOUND).renewReceipt()).isFalse();
        assertThatThrownBy(createOperator.apply(RefusalCode.INVALID_REQUEST)::renewReceipt)
                .isInstanceOf(RegistryRefusalException.class);
    }

    private Registry interceptRenewals(UnaryOperator<JournalReceipt> renewal) {
        return (Registry) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Registry.class},
                (_, method, arguments) -> method.getName().equals("renewReceipt")
                        ? renewal.apply((JournalReceipt) arguments[0])
                        : method.invoke(registry, arguments));
    }

    @Test
    void reportsTheKeyChangesAgainAfterAnAcceptedLoss() {
        var current = (Registry) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Registry.class},
                (_, method, arguments) -> method.invoke(registry, arguments));
        var publisher = new KeyChangePublisher(current);
        var operator = new ReceiptFile(current, directory, publisher::repeatChanges);
        publisher.onKeyChanged(9, false);
        publisher.onKeyChanged(9, true);
        publisher.publishChanges();
        operator.renewReceipt();
        rollBackAndPresentReceipts(directory);
        registry.acceptLoss();

        operator.renewReceipt();
        publisher.publishChanges();

        assertThat(registry.getKeyChanges()).isEqualTo(new KeyChanges(9, List.of(9)));
    }

    @Test
    void repeatedFundingOfARestoredDepositCreatesNoMoney() {
        var funding = FundingRequest.createFaucetRequest(2, List.of(new Grant(ACCOUNT_ID, 400, 0)));
        registry.fundAccounts(funding);
        depositFunds(1, 500);
        new ReceiptFile(registry, directory).renewReceipt();
        rollBackAndPresentReceipts(directory);
        registry.acceptLoss();

        registry.fundAccounts(funding);

        assertThat(registry.getWallet(ACCOUNT_ID).balance())
                .as("the wallet after the repeated funding")
                .isZero();
    }

    @Test
    void repeatedFundingDoesNotRepeatItsRestoredDeposit() {
        var funding = FundingRequest.createFaucetRequest(2, List.of(new Grant(ACCOUNT_ID, 300, 500)));
        registry.fundAccounts(funding);
        List<Deposit> confirmed = readDeposits();
        new ReceiptFile(registry, directory).renewReceipt();
        rollBackAndPresentReceipts(directory);
        registry.acceptLoss();

        registry.fundAccounts(funding);

        assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(400);
        assertThat(readDeposits()).as("the deposits after the repeated funding").isEqualTo(confirmed);
    }

    @Test
    void repeatedDepositFromBeforeThePresentClusterHasNoEffect() {
        Deposit deposit = depositFunds(1, 30);
        new ReceiptFile(createRegistryWithCheckpointedNumber(deposit.number()), directory).renewReceipt();
        rollBackAndPresentReceipts(directory);
        registry.acceptLoss();

        assertThat(depositFunds(1, 30)).as("the repeated deposit").isEqualTo(deposit);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedCheckpointedFundingPaysOnlyItsWalletAmountsAfterEachLoss(boolean isOperatorNew) {
        var checkpointedNumber = new AtomicLong();
        var operator = new ReceiptFile(createCheckpointingRegistry(checkpointedNumber), directory);
        var funding = FundingRequest.createFaucetRequest(2, Collections.nCopies(600, new Grant(ACCOUNT_ID, 1, 5)));
        FundingReceipt receipt = registry.fundAccounts(funding);
        // This one ends at the same deposit number, and has a lower request id.
        registry.fundAccounts(FundingRequest.createFaucetRequest(0, List.of(new Grant(8, 1, 0))));
        if (!isOperatorNew) {
            operator.renewReceipt();
        }
        checkpointedNumber.set(receipt.lastDepositNumber());
        depositFunds(1, 30);
        long depositedTotal = registry.getStatus().depositedTotal();

        for (int lossCount = 1; lossCount <= 2; lossCount++) {
            operator.renewReceipt();
            rollBackAndPresentReceipts(directory);
            registry.acceptLoss();

            assertThatThrownBy(() -> registry.fundAccounts(
                            FundingRequest.createFaucetRequest(2, List.of(new Grant(ACCOUNT_ID, 1, 5)))))
                    .hasMessageContaining("had different grants");
            assertThat(registry.fundAccounts(funding)).isEqualTo(receipt);
            registry.close();
            startRegistry();
            assertThat(registry.fundAccounts(funding)).isEqualTo(receipt);
            assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(670);
            assertThat(registry.getStatus().depositedTotal()).isEqualTo(depositedTotal);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresMoreFundingsThanOnePageHoldsAndRepeatsNoneOfTheBackup(boolean isCheckpointed) {
        List<FundingRequest> fundings = LongStream.rangeClosed(1, DepositReceipt.MAX_ENTRY_COUNT + 2)
                .mapToObj(id -> FundingRequest.createFaucetRequest(id, List.of(new Grant(ACCOUNT_ID, 100, 1))))
                .toList();
        List<FundingReceipt> receipts =
                fundings.stream().map(registry::fundAccounts).toList();
        var operator = new ReceiptFile(
                isCheckpointed ? createRegistryWithCheckpointedNumber(fundings.size()) : registry, directory);
        operator.renewReceipt();
        operator.renewReceipt();
        rollBackAndPresentReceipts(directory);
        registry.acceptLoss();

        assertThat(fundings.stream().map(registry::fundAccounts).toList()).isEqualTo(receipts);
        assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(100L * fundings.size());
    }

    @Test
    void refusesTheRepetitionOfAPartlyRestoredFundingAfterEachLoss() {
        var funding = FundingRequest.createFaucetRequest(2, Collections.nCopies(600, new Grant(ACCOUNT_ID, 1, 5)));
        registry.fundAccounts(funding);
        new ReceiptFile(registry, directory).renewReceipt();
        new DepositReceiptFile(directory.resolve("registry-deposits.jsonl"))
                .replaceReceipts(registry.getDepositReceipts(0).receipts().subList(0, 1));

        for (int lossCount = 1; lossCount <= 2; lossCount++) {
            rollBackAndPresentReceipts(directory);
            registry.acceptLoss();

            assertThatThrownBy(() -> registry.fundAccounts(funding))
                    .isInstanceOf(RegistryRefusalException.class)
                    .hasMessageContaining("only up to number=500");
            new ReceiptFile(registry, directory).renewReceipt();
        }
    }

    @Test
    void answersTheLatestCheckpointedDepositsOfAWalletAndRefusesItsOlderIdsAfterEachLoss() {
        registry.fundAccounts(FundingRequest.createFaucetRequest(2, List.of(new Grant(ACCOUNT_ID, 900, 0))));
        backupEntryCount = copies.getFirst().getHead().entryCount();
        List<Deposit> deposits = LongStream.range(0, 102)
                .mapToObj(requestId -> depositFunds(requestId, 1))
                .toList();

        for (int lossCount = 1; lossCount <= 2; lossCount++) {
            new ReceiptFile(createRegistryWithCheckpointedNumber(103), directory).renewReceipt();
            rollBackAndPresentReceipts(directory);
            registry.acceptLoss();

            assertThat(List.of(0, 1))
                    .allSatisfy(requestId -> assertThatThrownBy(() -> depositFunds(requestId, 1))
                            .isInstanceOf(RegistryRefusalException.class)
                            .hasMessageContaining("outside [0, 101]"));
            IntStream.range(2, 102)
                    .forEach(requestId -> assertThat(depositFunds(requestId, 1)).isEqualTo(deposits.get(requestId)));
            assertThatThrownBy(() -> depositFunds(2, 7)).hasMessageContaining("had amount=1");
            assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(898);
        }
        assertThat(depositFunds(102, 1).number()).isEqualTo(104);
    }

    @Test
    void acceptsEveryUnusedIdOfAWalletWhoseLostIdsAreAllRestored() {
        registry.fundAccounts(FundingRequest.createFaucetRequest(2, List.of(new Grant(ACCOUNT_ID, 900, 0))));
        LongStream.range(0, 110).forEach(index -> depositFunds(2 * index, 1));
        backupEntryCount = copies.getFirst().getHead().entryCount();
        Deposit lost = depositFunds(500, 1);
        new ReceiptFile(createRegistryWithCheckpointedNumber(lost.number()), directory).renewReceipt();
        rollBackAndPresentReceipts(directory);
        registry.acceptLoss();

        assertThat(depositFunds(500, 1)).isEqualTo(lost);
        assertThat(depositFunds(3, 1).number()).isEqualTo(lost.number() + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateReceiptDoesNotRestoreARequestThatWasRepeatedMeanwhile(boolean isFunding, @TempDir Path lateDirectory) {
        Runnable request = isFunding
                ? () -> registry.fundAccounts(
                        FundingRequest.createFaucetRequest(2, List.of(new Grant(ACCOUNT_ID, 0, 10))))
                : () -> depositFunds(2, 10);
        depositFunds(1, 30);
        new ReceiptFile(registry, directory).renewReceipt();
        registry.fundAccounts(FundingRequest.createFaucetRequest(3, List.of(new Grant(8, 0, 10))));
        request.run();
        depositFunds(3, 5);
        new ReceiptFile(registry, lateDirectory).renewReceipt();
        rollBackAndPresentReceipts(directory);
        registry.acceptLoss();
        request.run();

        assertThatThrownBy(new ReceiptFile(registry, lateDirectory)::renewReceipt)
                .hasMessageContaining("lack confirmed entries");
        registry.acceptLoss();

        assertThat(registry.getDeposits(2, 10))
                .containsExactly(
                        new Deposit(3, ACCOUNT_ID, 10),
                        new Deposit(4, Limits.INSURANCE_ACCOUNT_ID, 10),
                        new Deposit(5, ACCOUNT_ID, 5));
    }

    @Test
    @ExpectedFailure(bug = "fourth-ops-02-repeated-deposit-executes-twice", message = "the repeated deposit")
    void repeatedDepositHasNoEffectAfterTheLossOfEveryReceipt() {
        Deposit deposit = depositFunds(1, 30);
        registry.close();
        copies.forEach(copy -> copy.truncateEntries(backupEntryCount));
        startRegistry();
        registry.acceptLoss(deposit.number(), 31);

        assertThat(depositFunds(1, 30)).as("the repeated deposit").isEqualTo(deposit);
    }

    private Registry createCheckpointingRegistry(AtomicLong checkpointedNumber) {
        return (Registry) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Registry.class}, (_, method, arguments) -> {
                    if (!method.getName().equals("getDepositReceipts")) {
                        return method.invoke(registry, arguments);
                    }
                    long afterNumber = Math.max((long) arguments[0], checkpointedNumber.get());
                    return new DepositReceipt.Page(
                            checkpointedNumber.get(),
                            registry.getDepositReceipts(afterNumber).receipts());
                });
    }

    @Test
    void oneAcceptanceEndsASecondReturnToTheSameBackup() {
        LongStream.rangeClosed(1, 10).forEach(requestId -> depositFunds(requestId, 1));
        new ReceiptFile(registry, directory).renewReceipt();
        rollBackAndPresentReceipts(directory);
        JournalReceipt firstLoss = registry.findLostReceipt().orElseThrow();
        registry.acceptLoss();
        depositFunds(11, 1);
        new ReceiptFile(registry, directory).renewReceipt();
        List<Deposit> confirmed = readDeposits();
        rollBackAndPresentReceipts(directory);
        // The registry has saved this receipt, which covers more entries than the later one.
        assertThatThrownBy(() -> registry.renewReceipt(firstLoss)).hasMessageContaining("lack confirmed entries");

        registry.acceptLoss();

        new ReceiptFile(registry, directory).renewReceipt();
        assertThat(readDeposits()).isEqualTo(confirmed);
    }

    @Test
    void returnsReceiptsOnlyAfterALossAndSkipsThoseThatTheRegistryHas() {
        var postCount = new AtomicInteger();
        var isTimingOut = new AtomicBoolean();
        var counting = (Registry) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Registry.class}, (_, method, arguments) -> {
                    if (method.getName().equals("renewReceipt") && isTimingOut.getAndSet(false)) {
                        throw new RegistryUnavailableException("the request timed out");
                    }
                    postCount.addAndGet(method.getName().equals("postDepositReceipt") ? 1 : 0);
                    try {
                        return method.invoke(registry, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
        var operator = new ReceiptFile(counting, directory);
        for (int requestId = 1; requestId <= 12; requestId++) {
            backupEntryCount = requestId == 11 ? copies.getFirst().getHead().entryCount() : backupEntryCount;
            depositFunds(requestId, 1);
            operator.renewReceipt();
        }
        List<Deposit> confirmed = readDeposits();

        isTimingOut.set(true);
        assertThatThrownBy(operator::renewReceipt).hasMessageContaining("timed out");
        assertThat(postCount).hasValue(0);

        registry.close();
        copies.forEach(copy -> copy.truncateEntries(backupEntryCount));
        startRegistry();
        assertThatThrownBy(operator::renewReceipt).hasMessageContaining("lack confirmed entries");
        assertThat(postCount).as("the first receipt and the two lost ones").hasValue(3);
        registry.acceptLoss();
        assertThat(readDeposits()).isEqualTo(confirmed);
    }

    @Test
    void debtOutlivesARestartAndIsSettledOnce() {
        registry.fundAccounts(FundingRequest.createFaucetRequest(2, List.of(new Grant(ACCOUNT_ID, 400, 0))));
        depositFunds(1, 500);
        new ReceiptFile(registry, directory).renewReceipt();
        rollBackAndPresentReceipts(directory);
        assertThat(registry.acceptLoss().getFirst()).endsWith("wallet_debit=0.000100 wallet_debt=0.000400");

        List<Long> balances = new ArrayList<>();
        for (int requestId = 3; requestId <= 5; requestId++) {
            registry.close();
            startRegistry();
            registry.fundAccounts(
                    FundingRequest.createFaucetRequest(requestId, List.of(new Grant(ACCOUNT_ID, 300, 0))));
            balances.add(registry.getWallet(ACCOUNT_ID).balance());
        }

        assertThat(balances).containsExactly(0L, 200L, 500L);
    }

    @Test
    void repeatedClaimOfARestoredDepositCreatesNoMoney() {
        try (var cluster = new SnapshotCluster()) {
            cluster.registry.close();
            copies.forEach(copy -> copy.truncateEntries(0));
            registry.close();
            startRegistry();
            cluster.registry = registry;
            registry.fundAccounts(FundingRequest.createFaucetRequest(
                    1, List.of(new Grant(ACCOUNT_ID, 0, SyntheticState.DEPOSITED_TOTAL))));
            cluster.completeEpoch(1);
            backupEntryCount = copies.getFirst().getHead().entryCount();
            WithdrawalProof proof = registry.findWithdrawalProof(ACCOUNT_ID).orElseThrow();
            Wallet wallet = registry.claimWithdrawal(proof).wallet();
            depositFunds(1, wallet.balance());
            new ReceiptFile(registry, directory).renewReceipt();
            rollBackAndPresentReceipts(directory);
            registry.acceptLoss();

            assertThat(registry.claimWithdrawal(proof).wallet())
                    .isEqualTo(new Wallet(ACCOUNT_ID, 0, wallet.paidTotal()));
        }
    }

    @Test
    void debitsTheWalletForADepositThatACheckpointHadCovered() {
        var operator = new ReceiptFile(registry, directory);
        Deposit deposit = depositFunds(1, 30);
        operator.renewReceipt();
        var checkpointed = new ReceiptFile(createRegistryWithCheckpointedNumber(deposit.number()), directory);
        checkpointed.renewReceipt();
        assertThat(readStoredNumbers()).isEmpty();

        rollBackAndPresentReceipts(directory);

        assertThat(registry.acceptLoss()).noneMatch(line -> line.startsWith("NOT"));
        assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(70);
    }

    @Test
    void debitsTheWalletForADepositFromBeforeThePresentCluster() {
        Deposit deposit = depositFunds(1, 30);
        new ReceiptFile(createRegistryWithCheckpointedNumber(deposit.number()), directory).renewReceipt();
        rollBackAndPresentReceipts(directory);

        registry.acceptLoss();

        assertThat(registry.getWallet(ACCOUNT_ID).balance())
                .as("the wallet after the accepted loss")
                .isEqualTo(70);
    }

    @Test
    void debitsEachWalletOnceForOldDepositsThatItsTotalAndSingleReceiptsBothCover(@TempDir Path otherDirectory) {
        depositFunds(1, 1);
        backupEntryCount = copies.getFirst().getHead().entryCount();
        depositFunds(2, 2);
        depositFunds(3, 4);
        new ReceiptFile(registry, otherDirectory).renewReceipt();
        new DepositReceiptFile(otherDirectory.resolve("registry-deposits.jsonl"))
                .replaceReceipts(registry.getDepositReceipts(3).receipts());
        new ReceiptFile(createRegistryWithCheckpointedNumber(depositFunds(4, 8).number()), directory).renewReceipt();
        long vaultBalance = registry.getStatus().vaultBalance();

        for (int lossCount = 1; lossCount <= 2; lossCount++) {
            rollBackAndPresentReceipts(directory);
            assertThatThrownBy(new ReceiptFile(registry, otherDirectory)::renewReceipt)
                    .hasMessageContaining("lack confirmed entries");
            registry.acceptLoss();

            assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(85);
            assertThat(registry.getStatus().vaultBalance()).isEqualTo(vaultBalance);
            new ReceiptFile(registry, directory).renewReceipt();
            new ReceiptFile(registry, otherDirectory).renewReceipt();
        }
    }

    @Test
    void debitsMoreWalletsThanOnePageOfTotalsHolds() {
        List<Grant> grants = IntStream.range(100, 101 + DepositReceipt.MAX_ENTRY_COUNT)
                .mapToObj(id -> new Grant(id, 5, 0))
                .toList();
        var funding = FundingRequest.createFaucetRequest(2, grants);
        registry.fundAccounts(funding);
        grants.forEach(grant ->
                registry.depositFunds(GENESIS.deriveWalletKey(grant.accountId()).createDepositRequest(1, 3)));
        var operator = new ReceiptFile(
                createRegistryWithCheckpointedNumber(registry.getStatus().lastDepositNumber()), directory);
        operator.renewReceipt();
        operator.renewReceipt();
        rollBackAndPresentReceipts(directory);

        assertThat(registry.acceptLoss())
                .contains(
                        "debited last_deposit_number=502 account=600 amount=0.000003 wallet_debit=0.000000 wallet_debt=0.000003");

        registry.fundAccounts(funding);
        assertThat(grants)
                .allMatch(grant -> registry.getWallet(grant.accountId()).balance() == 2);
    }

    @Test
    void debitsTheWalletForADepositWhoseReceiptARotationHasDeleted() throws IOException {
        var checkpointedNumber = new AtomicLong();
        var operator = new ReceiptFile(
                (Registry) Proxy.newProxyInstance(
                        getClass().getClassLoader(), new Class<?>[] {Registry.class}, (_, method, arguments) -> {
                            Object result = method.invoke(registry, arguments);
                            return result instanceof DepositReceipt.Page page
                                    ? new DepositReceipt.Page(checkpointedNumber.get(), page.receipts())
                                    : result;
                        }),
                directory);
        for (int requestId = 1; requestId <= 5; requestId++) {
            long number = depositFunds(requestId, 1).number();
            operator.renewReceipt();
            checkpointedNumber.set(number);
            Files.writeString(
                    directory.resolve("registry-deposits.jsonl.covered"),
                    "\n" + " ".repeat(4 << 20),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND);
        }
        rollBackAndPresentReceipts(directory);

        assertThat(registry.acceptLoss()).anyMatch(line -> line.startsWith("NOT restored"));
        assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(95);
    }

    private Registry createRegistryWithCheckpointedNumber(long number) {
        return (Registry) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Registry.class},
                (_, method, arguments) -> method.getName().equals("getDepositReceipts")
                        ? new DepositReceipt.Page(number, List.of())
                        : method.invoke(registry, arguments));
    }

    @Test
    void dropsTheReceiptsThatACheckpointCovers() {
        try (var cluster = new SnapshotCluster()) {
            var operator = new ReceiptFile(cluster.registry, directory);
            operator.renewReceipt();
            assertThat(readStoredNumbers()).containsExactly(1L);

            cluster.completeEpoch(1);
            cluster.registry.fundAccounts(FundingRequest.createFaucetRequest(2, List.of(new Grant(ACCOUNT_ID, 0, 1))));
            operator.renewReceipt();
            assertThat(readStoredNumbers()).containsExactly(2L);
        }
    }

    private List<Long> readStoredNumbers() {
        List<Long> numbers = new ArrayList<>();
        new DepositReceiptFile(directory.resolve("registry-deposits.jsonl"))
                .readReceipts(receipt -> numbers.add(receipt.getLastNumber()));
        return numbers;
    }

    private void startRegistry() {
        registry = new SqliteRegistry(new MirroredJournal(copies.getFirst(), copies.getLast()), GENESIS);
        registry.catchUp();
    }

    private void rollBackAndPresentReceipts(Path operatorDirectory) {
        registry.close();
        copies.forEach(copy -> copy.truncateEntries(backupEntryCount));
        startRegistry();
        assertThatThrownBy(new ReceiptFile(registry, operatorDirectory)::renewReceipt)
                .hasMessageContaining("lack confirmed entries");
    }

    private Deposit depositFunds(long requestId, long amount) {
        return registry.depositFunds(GENESIS.deriveWalletKey(ACCOUNT_ID).createDepositRequest(requestId, amount));
    }

    private List<Deposit> readDeposits() {
        List<Deposit> deposits = new ArrayList<>(registry.getDeposits(0, 10_000));
        deposits.addAll(registry.getDeposits(10_000, 10_000));
        return deposits;
    }
}
