package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.ACCOUNT_ID;
import static com.lucerna.exchange.registry.RegistryFixture.GENESIS;
import static com.lucerna.exchange.registry.RegistryFixture.createOperator;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.transport.PeerIdentity;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The registry confirms a transfer only once a majority of the operators has presented a receipt for it. */
class ReceiptQuorumTest {
    private final SqliteRegistry registry = SqliteRegistry.createInMemory(GENESIS);
    private final Map<Object, JournalReceipt> storedReceipts = new HashMap<>();
    private Map<String, Object> requestsByPath;
    private ReceiptQuorum quorum;
    private Routes routes;
    private long nowNs;
    private long waitClockNs;

    @BeforeEach
    void prepareTransfers() {
        RegistryFixture.fundVault(registry);
        registry.fundAccounts(FundingRequest.createFaucetRequest(2, List.of(new Grant(ACCOUNT_ID, 50, 0))));
        requestsByPath = Map.of(
                "claims", RegistryFixture.registerWithdrawal(registry, 1, 1, 100),
                "deposits", GENESIS.deriveWalletKey(ACCOUNT_ID).createDepositRequest(1, 20),
                "fundings", FundingRequest.createFaucetRequest(3, List.of(new Grant(ACCOUNT_ID, 5, 5))));
        createRoutes(Duration.ofHours(1));
    }

    @AfterEach
    void closeRegistry() {
        registry.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"claims", "deposits", "fundings"})
    void confirmsATransferAndItsRepetitionOnceAMajorityPresentsTheReceipt(String path) {
        storeReceipts(1, 0, 1, 2);
        CompletableFuture<?> response = sendTransfer(path);
        long entryCount = registry.getEntryCount();
        storeReceipts(1, 0);
        renewReceipt(1, 1);
        storeReceipts(2, 1, 2);
        sendRequest("127.0.0.1", "POST", "receipts", registry.renewReceipt(JournalReceipt.NONE));
        CompletableFuture<?> repetition = sendTransfer(path);
        assertThat(List.of(response, repetition)).noneMatch(CompletableFuture::isDone);

        renewReceipt(1, 1);

        assertThat(response).isCompleted();
        assertThat(repetition).isCompleted();
        assertThat(registry.getEntryCount()).isEqualTo(entryCount);
    }

    @Test
    void confirmsAnEarlierTransferWhileTheJournalGrows() {
        storeReceipts(1, 0, 1);
        CompletableFuture<?> claim = sendTransfer("claims");
        renewReceipt(1, 0);
        renewReceipt(1, 1);
        CompletableFuture<?> deposit = sendTransfer("deposits");

        renewReceipt(1, 0);
        renewReceipt(1, 1);

        assertThat(claim).isCompleted();
        assertThat(deposit).isNotDone();
    }

    @ParameterizedTest
    @ValueSource(strings = {"claims", "deposits", "fundings"})
    void refusesATransferWithoutAChangeBeforeTheFirstMajorityAndAfterItsLoss(String path) {
        assertRefused(path, "[operator-1-0, operator-1-1, operator-1-2]");
        storeReceipts(1, 0, 1);
        nowNs += TimeUnit.SECONDS.toNanos(5);
        storeReceipts(1, 0);

        assertRefused(path, "[operator-1-1, operator-1-2]");
    }

    @Test
    void doesNotCountAnOperatorThatCannotStoreItsReceipt() {
        storeReceipts(1, 0, 1);
        JournalReceipt lastStored = storedReceipts.get(createOperator(1, 1));
        CompletableFuture<?> claim = sendTransfer("claims");
        for (int second = 0; second <= 5; second++) {
            storeReceipts(1, 0);
            sendRequest(createOperator(1, 1), "POST", "receipts?historyId=0", lastStored);
            nowNs += TimeUnit.SECONDS.toNanos(1);
        }

        assertThat(claim).isNotDone();
        assertRefused("deposits", "[operator-1-1, operator-1-2]");
    }

    @Test
    void outcomeIsUnknownIfTheReceiptsDoNotArriveAndTheRepetitionPaysNothingMore() {
        createRoutes(Duration.ofMillis(1));
        storeReceipts(1, 0, 1);

        assertThatThrownBy(sendTransfer("claims")::join)
                .hasCauseInstanceOf(RegistryUnavailableException.class)
                .hasMessageContaining("the transfer is not confirmed");

        storeReceipts(1, 1, 2);
        assertThat(sendTransfer("claims")).isCompleted();
        assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(150);
    }

    @Test
    void needsBothClustersUntilThePendingOneHasALeader() {
        var announcement = RegistryFixture.createAnnouncement(1, 3, 5);
        RegistryFixture.createApprovals(announcement, 1, 0, 1).forEach(registry::postApproval);
        registry.postAnnouncement(announcement);
        storeReceipts(1, 0, 1);
        assertRefused("claims", "[operator-3-0, operator-3-1, operator-3-2]");
        storeReceipts(3, 0, 1);

        CompletableFuture<?> claim = sendTransfer("claims");
        storeReceipts(1, 0, 1);
        assertThat(claim).isNotDone();
        storeReceipts(3, 0, 1);
        assertThat(claim).isCompleted();

        CompletableFuture<?> deposit = sendTransfer("deposits");
        storeReceipts(3, 0, 1);
        assertThat(deposit).isNotDone();
        sendRequest(createOperator(3, 0), "GET", "requesteddeposits?after=1", Map.of());
        renewReceipt(3, 0);
        assertThat(deposit).isCompleted();
    }

    @Test
    void raisesAnAlarmWhileAnAnnouncedClusterStoresNoReceipts() {
        assertThat(quorum.findAlarm()).isEmpty();
        storeReceipts(3, 0, 1);
        var announcement = RegistryFixture.createAnnouncement(1, 3, 5);
        RegistryFixture.createApprovals(announcement, 1, 0, 1).forEach(registry::postApproval);
        registry.postAnnouncement(announcement);
        nowNs += TimeUnit.SECONDS.toNanos(15);
        storeReceipts(1, 0, 1);

        assertThat(quorum.findAlarm().orElseThrow()).contains("[operator-3-0, operator-3-1, operator-3-2]");

        registry.postAbort(RegistryFixture.createAbort(1, 1, 0, 1));
        assertThat(quorum.findAlarm()).isEmpty();
    }

    @Test
    void leaderGetsADepositOnlyOnceAMajorityHasItsReceipt() {
        storeReceipts(1, 0, 1);
        var _ = sendTransfer("deposits");
        storeReceipts(1, 0);
        assertThat(sendRequest(createOperator(1, 0), "GET", "requesteddeposits?after=1", Map.of()))
                .isEqualTo(List.of());

        storeReceipts(1, 2);

        assertThat(sendRequest(createOperator(1, 0), "GET", "requesteddeposits?after=1", Map.of()))
                .asInstanceOf(InstanceOfAssertFactories.list(Deposit.class))
                .extracting(Deposit::number, Deposit::amount)
                .containsExactly(tuple(2L, 20L));
    }

    @Test
    void showsACheckpointOnlyOnceAMajorityHasItsReceipt() {
        storeReceipts(1, 0, 1);
        List<CompletableFuture<?>> responses = List.of(
                (CompletableFuture<?>) sendRequest(
                        createOperator(1, 0), "POST", "checkpoints", RegistryFixture.createSubmission(1, 2)),
                sendRead("checkpoints/2"),
                sendRead("checkpoints?after=1"),
                sendRead("status"));
        storeReceipts(1, 0);
        assertThat(responses).noneMatch(CompletableFuture::isDone);

        storeReceipts(1, 1);

        assertThat(responses).allSatisfy(response -> assertThat(response).isCompleted());
    }

    @Test
    void showsNeitherAWalletNorARefusalThatResultsFromAnUncoveredTransfer() {
        storeReceipts(1, 0, 1);
        var _ = sendTransfer("deposits");
        CompletableFuture<?> wallet = sendRead("wallets/" + ACCOUNT_ID);
        var refusal = (CompletableFuture<?>) sendRequest(
                "127.0.0.1",
                "POST",
                "deposits",
                GENESIS.deriveWalletKey(ACCOUNT_ID).createDepositRequest(2, 40));
        assertThat(List.of(wallet, refusal)).noneMatch(CompletableFuture::isDone);
        assertThat(sendRead("checkpoints/1")).isCompleted();

        storeReceipts(1, 0, 1);

        assertThat(wallet).isCompleted();
        RegistryFixture.assertRefused(
                RefusalCode.INSUFFICIENT_FUNDS, () -> RegistryFixture.getCompletedResponse(refusal));
    }

    @Test
    void operatorsLearnOfAnAnnouncementOnceTheActiveClusterHasItsReceipt() {
        storeReceipts(1, 0, 1);
        assertThat(pollClusters().findPending()).isEmpty();
        var announcement = RegistryFixture.createAnnouncement(1, 3, 5);
        RegistryFixture.createApprovals(announcement, 1, 0, 1).forEach(registry::postApproval);
        registry.postAnnouncement(announcement);
        storeReceipts(1, 0);
        assertThat(pollClusters().findPending()).isEmpty();

        storeReceipts(1, 1);

        assertThat(pollClusters().findPending()).isPresent();
    }

    private ClusterHistory pollClusters() {
        return (ClusterHistory) sendRequest(createOperator(1, 0), "GET", "clusters", Map.of());
    }

    private CompletableFuture<?> sendRead(String path) {
        return (CompletableFuture<?>) sendRequest("127.0.0.1", "GET", path, Map.of());
    }

    /** Each reading of the clock that limits waits is an hour later. */
    private void createRoutes(Duration coverageTimeout) {
        var confirmation = new JournalConfirmation(
                registry, GENESIS.walletMasterSecret(), () -> waitClockNs += TimeUnit.HOURS.toNanos(1));
        for (int operatorId = 0; operatorId < 3; operatorId++) {
            confirmation.addReceipt(new PeerIdentity(PeerIdentity.Role.OPERATOR, 1, operatorId), JournalReceipt.NONE);
        }
        confirmation.addDepositCursor(new PeerIdentity(PeerIdentity.Role.OPERATOR, 1, 0), 0);
        confirmation.markStarted();
        quorum = new ReceiptQuorum(registry, () -> nowNs, coverageTimeout);
        routes = new ConfirmingRoutes(registry, confirmation, quorum);
    }

    /** Lets each operator fetch the latest receipt, and present it. */
    private void storeReceipts(int generation, int... operatorIds) {
        for (int operatorId : operatorIds) {
            renewReceipt(generation, operatorId);
            renewReceipt(generation, operatorId);
        }
    }

    private void renewReceipt(int generation, int operatorId) {
        Object operator = createOperator(generation, operatorId);
        JournalReceipt presented = storedReceipts.getOrDefault(operator, JournalReceipt.NONE);
        storedReceipts.put(operator, (JournalReceipt) sendRequest(operator, "POST", "receipts?historyId=0", presented));
    }

    private CompletableFuture<?> sendTransfer(String path) {
        return (CompletableFuture<?>) sendRequest("127.0.0.1", "POST", path, requestsByPath.get(path));
    }

    private void assertRefused(String path, String expectedOperators) {
        long entryCount = registry.getEntryCount();
        assertThatThrownBy(() -> sendTransfer(path))
                .isInstanceOf(RegistryUnavailableException.class)
                .hasMessageContainingAll("changed nothing", expectedOperators);
        assertThat(registry.getEntryCount()).isEqualTo(entryCount);
    }

    private Object sendRequest(Object source, String method, String path, Object body) {
        return RegistryFixture.sendRequest(routes, source, method, path, body);
    }
}
