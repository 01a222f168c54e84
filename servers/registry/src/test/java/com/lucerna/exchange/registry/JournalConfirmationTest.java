package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.EXCHANGE_ID;
import static com.lucerna.exchange.registry.RegistryFixture.GENESIS;
import static com.lucerna.exchange.registry.RegistryFixture.createOperator;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.registry.journal.MemoryJournal;
import com.lucerna.exchange.settlement.ClaimReceipt;
import com.lucerna.exchange.settlement.CreditedDeposits;
import com.lucerna.exchange.settlement.DepositLogs;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.JournalPage;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.KeyChanges;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryTls;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.transport.PeerIdentity;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.security.auth.x500.X500Principal;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a start, only evidence lets the registry change its journal. Each reading of the clock is an hour later. */
class JournalConfirmationTest {
    private static final Object TRADER = "127.0.0.1";

    private final MemoryJournal journal = new MemoryJournal(EXCHANGE_ID);
    private final Map<Object, JournalReceipt> lastPresentedReceipts = new HashMap<>();
    private long nowNs;
    private SqliteRegistry registry;
    private JournalConfirmation confirmation;
    private Routes routes;
    private WithdrawalProof proof;
    private JournalReceipt receipt;

    @BeforeEach
    void createWithdrawalAndRestart() {
        startRegistry();
        RegistryFixture.fundVault(registry);
        proof = RegistryFixture.registerWithdrawal(registry, 1, 1, 100);
        receipt = registry.renewReceipt(JournalReceipt.NONE);
        restartAt(receipt);
    }

    @AfterEach
    void closeRegistry() {
        registry.close();
    }

    @Test
    void paysNoClaimAgainFromAnOldJournal() {
        confirmByOperators(receipt);
        assertThat(claimWithdrawal()).isEqualTo(100);
        JournalReceipt laterReceipt = presentReceipt(1, 1, receipt);
        restartAt(receipt);

        assertClaimRefused("no receipt from [operator-1-0, operator-1-1, operator-1-2]");
        presentReceipt(1, 0, receipt);
        pollDeposits(1, 1);
        assertClaimRefused("no receipt from [operator-1-1, operator-1-2]");
        assertThatThrownBy(() -> presentReceipt(1, 1, laterReceipt)).hasMessageContaining("lacks confirmed entries");
        assertClaimRefused("lacks confirmed entries");
    }

    @Test
    void refusesEveryChangeAndRaisesAnAlarmWithoutEvidence() {
        for (String path :
                List.of("deposits", "claims", "fundings", "checkpoints", "approvals", "announcements", "aborts")) {
            assertThatThrownBy(() -> sendRequest(TRADER, "POST", path, Map.of()))
                    .hasMessageContaining("not confirmed");
        }
        assertThat(confirmation.findAlarm().orElseThrow()).contains("Start the operators");

        RegistryFixture.assertRefused(
                RefusalCode.NOT_FOUND,
                () -> sendRequest(RegistryTls.listSubjects(1).getFirst(), "POST", "confirmations", Map.of()));
        assertClaimRefused("not confirmed");
        confirmByOperators(receipt);
        assertThat(claimWithdrawal()).isEqualTo(100);
        assertThat(confirmation.findAlarm()).isEmpty();
    }

    @Test
    void takesKeyChangesOnlyFromAnOperatorAndOnceConfirmed() {
        var changes = new KeyChanges(9, List.of(4));
        assertThatThrownBy(() -> sendRequest(createOperator(1, 0), "POST", "keychanges", changes))
                .hasMessageContaining("not confirmed");
        confirmByOperators(receipt);
        RegistryFixture.assertRefused(
                RefusalCode.UNAUTHORIZED, () -> sendRequest(TRADER, "POST", "keychanges", changes));
        assertThat(readResource("keychanges/0")).isEqualTo(KeyChanges.NONE);

        sendRequest(createOperator(1, 0), "POST", "keychanges", changes);

        assertThat(readResource("keychanges/0")).isEqualTo(changes);
    }

    @Test
    void restoredMajorityConfirmsTheJournalOnceTheThirdOperatorIsDeclaredLost() {
        List<String> lost = List.of("operator-1-2");
        var administrator = new X500Principal("CN=administrator-0-0");
        presentReceipt(1, 0, JournalReceipt.NONE);
        RegistryFixture.assertRefused(
                RefusalCode.INVALID_REQUEST, () -> sendRequest(administrator, "POST", "lostoperators", lost));
        presentReceipt(1, 1, JournalReceipt.NONE);
        pollDeposits(1, 1);
        assertThat(sendRequest(TRADER, "GET", "awaitedoperators", Map.of())).isEqualTo(lost);
        for (Object source : List.of(TRADER, createOperator(1, 0))) {
            RegistryFixture.assertRefused(
                    RefusalCode.UNAUTHORIZED, () -> sendRequest(source, "POST", "lostoperators", lost));
        }
        assertClaimRefused("lucerna declare-lost operator-1-2");

        sendRequest(administrator, "POST", "lostoperators", lost);

        assertThat(presentReceipt(1, 1, presentReceipt(1, 1, JournalReceipt.NONE))
                        .lossCount())
                .isEqualTo(1);
        assertThat(claimWithdrawal()).isEqualTo(100);
    }

    /** The lost entries have accepted two losses of their own, and a backup may still hold them. */
    @Test
    void confirmationWithoutAMajorityOfReceiptsVoidsThoseOfTheLostEntries() {
        registry.voidLaterReceipts(0);
        registry.voidLaterReceipts(0);
        JournalReceipt lostReceipt = registry.renewReceipt(receipt);
        restartAt(receipt);

        for (int id = 0; id < 3; id++) {
            sendRequest(createOperator(1, id), "POST", "receipts?historyId=1000", JournalReceipt.NONE);
        }

        assertThat(registry.renewReceipt(lostReceipt).lossCount()).isEqualTo(1000);
    }

    /** Operator 2 has the receipt that covers the first payment, and is down. */
    @Test
    void paysNoClaimAgainAfterTheRestoreOfAMajority() {
        confirmByOperators(receipt);
        assertThat(claimWithdrawal()).isEqualTo(100);
        restartAt(receipt);

        presentReceipt(1, 0, JournalReceipt.NONE);
        presentReceipt(1, 1, JournalReceipt.NONE);
        pollDeposits(1, 1);
        nowNs += TimeUnit.DAYS.toNanos(365);

        assertThat(confirmation.hasReached(JournalConfirmation.Stage.COMPLETE) ? claimWithdrawal() : 0)
                .as("amount of the repeated claim")
                .isZero();
    }

    @Test
    void countsNeitherAnEmptyDiskNorAnotherPartyTowardsTheMajority() {
        presentReceipt(1, 0, receipt);
        presentReceipt(1, 0, receipt);
        presentReceipt(2, 1, receipt);
        sendRequest(TRADER, "POST", "receipts", receipt);
        pollDeposits(1, 1);
        assertThat(presentReceipt(1, 1, JournalReceipt.NONE)).isEqualTo(JournalReceipt.NONE);
        assertClaimRefused("not confirmed");

        assertThat(presentReceipt(1, 2, JournalReceipt.NONE)).isEqualTo(receipt);
        assertThat(claimWithdrawal()).isEqualTo(100);
    }

    @Test
    void movesNoMoneyUntilTheJournalCoversTheLeadersDeposits() {
        presentReceipt(1, 0, receipt);
        presentReceipt(1, 1, receipt);
        sendRequest(createOperator(1, 0), "POST", "checkpoints", RegistryFixture.createSubmission(1, 2));
        assertClaimRefused("no active leader");

        pollDeposits(1, 3);
        assertClaimRefused("depositCursor=3");
        assertThatThrownBy(() -> sendRequest(createOperator(1, 0), "POST", "keychanges", new KeyChanges(9, List.of())))
                .hasMessageContaining("depositCursor=3");
        assertThatThrownBy(((CompletableFuture<?>) sendRequest(TRADER, "GET", "status", Map.of()))::join)
                .hasMessageContaining("depositCursor=3");

        assertThatThrownBy(() -> registry.acceptLoss(new CreditedDeposits(3, RegistryFixture.DEPOSITED_TOTAL)))
                .hasMessageContaining("do not continue");
        assertThat(registry.acceptLoss(new CreditedDeposits(3, RegistryFixture.DEPOSITED_TOTAL + 7))
                        .getFirst())
                .startsWith("NOT restored deposit_numbers=2..3 total=0.000007");
        assertThat(claimWithdrawal()).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void givesUpDepositsBeyondTheStateOnlyWithALeadersCursorOrALaterState(boolean hasLeader) {
        var replica = new X500Principal("CN=registry-0-0");
        var credited = new CreditedDeposits(3, RegistryFixture.DEPOSITED_TOTAL + 7);
        sendRequest(replica, "POST", "loggedowners", new DepositLogs.OwnerPage(1, List.of()));
        assertThatThrownBy(() -> sendRequest(replica, "POST", "losses", credited))
                .hasMessageContaining("name a current backup");
        assertThat(registry.readLastDepositNumber()).isEqualTo(1);

        if (hasLeader) {
            pollDeposits(1, 1);
        } else {
            sendRequest(replica, "POST", "loggedowners", new DepositLogs.OwnerPage(3, List.of()));
        }
        sendRequest(replica, "POST", "losses", credited);

        assertThat(registry.readLastDepositNumber()).isEqualTo(3);
    }

    @Test
    void acceptsThePendingClusterOnceItIsActive() {
        var announcement = RegistryFixture.createAnnouncement(1, 3, 5);
        RegistryFixture.createApprovals(announcement, 1, 0, 1).forEach(registry::postApproval);
        registry.postAnnouncement(announcement);
        presentReceipt(3, 0, receipt);
        presentReceipt(3, 1, receipt);
        assertClaimRefused("not confirmed");

        pollDeposits(3, 1);
        assertThat(claimWithdrawal()).isEqualTo(100);
    }

    @Test
    void paysNoClaimAgainThatNoReceiptCovers() {
        confirmByOperators(receipt);
        assertThat(claimWithdrawal()).isEqualTo(100);
        JournalReceipt storedReceipt = lastPresentedReceipts.get(createOperator(1, 2));

        restartAt(receipt);
        presentReceipt(1, 1, receipt);
        pollDeposits(1, 1);

        assertClaimRefused("no receipt from [operator-1-0, operator-1-2]");
        assertThatThrownBy(() -> presentReceipt(1, 2, storedReceipt)).hasMessageContaining("lacks confirmed entries");
        assertClaimRefused("lacks confirmed entries");
    }

    @ParameterizedTest
    @ValueSource(strings = {"checkpoints", "aborts"})
    void takesNoReceiptAndNoCertificateFromAnOldRelease(String path) {
        var announcement = RegistryFixture.createAnnouncement(1, 3, 5);
        RegistryFixture.createApprovals(announcement, 1, 0, 1).forEach(registry::postApproval);
        registry.postAnnouncement(announcement);
        Object certificate = path.equals("aborts")
                ? RegistryFixture.createAbort(1, 1, 0, 1)
                : RegistryFixture.createSubmission(1, 2);
        JournalReceipt current = registry.renewReceipt(receipt);
        confirmation.addReceipt(new PeerIdentity(PeerIdentity.Role.OPERATOR, 1, 1), receipt);
        sendRequest(createOperator(1, 0), "POST", "receipts?historyId=7", current);

        assertThatThrownBy(() -> sendRequest(createOperator(1, 2), "POST", "receipts", current))
                .hasMessageContaining("upgrade the exchange to 2dc7f208 first");
        assertThatThrownBy(() -> sendRequest(createOperator(1, 2), "POST", path, certificate))
                .hasMessageContaining("has stated no history id");

        assertThat(registry.renewReceipt(current)).isEqualTo(current);
        sendRequest(createOperator(1, 0), "POST", path, certificate);
        assertThat(registry.renewReceipt(current)).isNotEqualTo(current);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "status",
                "clusters",
                "wallets/7",
                "proofs/7",
                "checkpoints/1",
                "checkpoints",
                "deposits",
                "keychanges/0"
            })
    void answersNoReadFromAnUnconfirmedJournal(String path) {
        var response = (CompletableFuture<?>) sendRequest(TRADER, "GET", path, Map.of());
        presentReceipt(1, 0, receipt);
        renewReceipts();
        assertThat(response).isNotDone();

        confirmByOperators(receipt);
        renewReceipts();

        assertThat(response.join()).isNotNull();
    }

    @Test
    void answersAReadThatAcceptsAnUnconfirmedJournal() {
        assertThat(readResource("status?unconfirmed")).isEqualTo(registry.getStatus());
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3, false", "3, true"})
    void voidsEntriesThatOnlyAMinorityStoredOnceOthersReplaceThem(int lostCount, boolean restartsAgain) {
        confirmByOperators(receipt);
        for (int requestId = 1; requestId <= lostCount; requestId++) {
            registry.fundAccounts(FundingRequest.createFaucetRequest(100 + requestId, List.of(new Grant(7, 0, 60))));
        }
        JournalReceipt minorityReceipt = presentReceipt(1, 1, receipt);
        JournalPage lostPage = registry.getJournalPage(receipt.entryCount(), minorityReceipt.entryCount());
        restartAt(receipt);
        confirmByOperators(receipt);
        sendRequest(createOperator(1, 0), "POST", "keychanges", new KeyChanges(9, List.of()));
        JournalReceipt majorityReceipt = registry.renewReceipt(receipt);
        if (restartsAgain) {
            restartAt(majorityReceipt);
        }

        assertThatThrownBy(() -> presentReceipt(1, 1, minorityReceipt)).hasMessageContaining("lacks confirmed entries");
        sendRequest(createOperator(1, 1), "POST", "journalpages", List.of(lostPage));
        if (restartsAgain) {
            assertThatThrownBy(() -> presentReceipt(1, 2, majorityReceipt))
                    .as("the answer before a majority has confirmed the journal")
                    .hasMessageContaining("lacks confirmed entries");
        }
        confirmByOperators(majorityReceipt);

        assertThat(presentReceipt(1, 1, minorityReceipt)).isEqualTo(registry.renewReceipt(receipt));
        assertThat(registry.getStatus().lastDepositNumber()).isEqualTo(1);
        assertThat(claimWithdrawal()).isEqualTo(100);
    }

    @Test
    void startsNoSecondJournalBeforeEveryOperatorHasAnswered(@TempDir Path directory) {
        try (StoredRegistry stored = RegistryFixture.openRegistry(directory, GENESIS)) {
            assertThatThrownBy(() -> RegistryFixture.sendRequest(
                            stored.confirmLeadership(),
                            createOperator(1, 0),
                            "POST",
                            "keychanges",
                            new KeyChanges(9, List.of())))
                    .hasMessageContaining("not confirmed");
        }
    }

    private void startRegistry() {
        registry = new SqliteRegistry(journal, GENESIS);
        registry.catchUp();
        confirmation = new JournalConfirmation(
                registry, GENESIS.walletMasterSecret(), () -> nowNs += TimeUnit.HOURS.toNanos(1));
        confirmation.markStarted();
        routes = new ConfirmingRoutes(
                registry, confirmation, new ReceiptQuorum(registry, () -> 0, ReceiptQuorum.COVERAGE_TIMEOUT));
        lastPresentedReceipts.clear();
    }

    private void restartAt(JournalReceipt lastReceipt) {
        registry.close();
        journal.truncateEntries(lastReceipt.entryCount());
        startRegistry();
    }

    private void confirmByOperators(JournalReceipt presented) {
        presentReceipt(1, 0, presented);
        presentReceipt(1, 2, presented);
        pollDeposits(1, 1);
    }

    private Object readResource(String path) {
        renewReceipts();
        return RegistryFixture.getCompletedResponse(sendRequest(TRADER, "GET", path, Map.of()));
    }

    private JournalReceipt presentReceipt(int generation, int operatorId, JournalReceipt presented) {
        return presentReceipt(createOperator(generation, operatorId), presented);
    }

    private JournalReceipt presentReceipt(Object operator, JournalReceipt presented) {
        lastPresentedReceipts.put(operator, presented);
        return (JournalReceipt) sendRequest(operator, "POST", "receipts?historyId=0", presented);
    }

    /** Lets each operator that has presented a receipt since the start fetch the next one, and present that. */
    private void renewReceipts() {
        Map.copyOf(lastPresentedReceipts)
                .forEach((operator, presented) -> presentReceipt(operator, presentReceipt(operator, presented)));
    }

    private void pollDeposits(int generation, long cursor) {
        sendRequest(createOperator(generation, 0), "GET", "requesteddeposits?after=" + cursor, Map.of());
    }

    /** Claims from a confirmed journal, while the operators renew their receipts until the response. */
    private long claimWithdrawal() {
        assertThat(confirmation.hasReached(JournalConfirmation.Stage.COMPLETE)).isTrue();
        renewReceipts();
        CompletableFuture<?> response = sendClaim();
        if (!response.isDone()) {
            renewReceipts();
        }
        return ((ClaimReceipt) response.resultNow()).paidAmount();
    }

    private CompletableFuture<?> sendClaim() {
        return (CompletableFuture<?>) sendRequest(TRADER, "POST", "claims", proof);
    }

    private void assertClaimRefused(String expectedCause) {
        assertThatThrownBy(this::sendClaim)
                .isInstanceOf(RegistryUnavailableException.class)
                .hasMessageContaining(expectedCause);
    }

    private Object sendRequest(Object source, String method, String path, Object body) {
        return RegistryFixture.sendRequest(routes, source, method, path, body);
    }
}
