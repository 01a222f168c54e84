package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.ACCOUNT_ID;
import static com.lucerna.exchange.registry.RegistryFixture.GENESIS;
import static com.lucerna.exchange.registry.RegistryFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.registry.journal.MemoryJournal;
import com.lucerna.exchange.settlement.CreditedDeposits;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.Wallet;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class AcceptedLossTest {
    @Test
    void everyEntryOfALargeAcceptanceFitsARequest() {
        try (SqliteRegistry registry = SqliteRegistry.createInMemory(GENESIS)) {
            registry.acceptLoss(new CreditedDeposits(1_000_000, 1_000_007));

            assertThat(registry.getStatus().lastDepositNumber()).isEqualTo(1_000_000);
            assertThat(registry.getStatus().depositedTotal()).isEqualTo(1_000_007);
            for (long count = 0; count < registry.getEntryCount(); count++) {
                assertThat(RegistryJson.MAPPER.writeValueAsBytes(registry.getJournalPage(count, count + 1)).length)
                        .isLessThan(RequestHandler.MAX_BODY_BYTES / 2);
            }
        }
    }

    @Test
    void settlesTheDebtOfAnEarlierReleaseOnce() {
        MemoryJournal journal = createJournal(tables -> tables.putRow("wallet_debts", ACCOUNT_ID, 60));
        try (SqliteRegistry registry = startRegistry(journal)) {
            assertThat(registry.claimWithdrawal(RegistryFixture.registerWithdrawal(registry, 1, 1, 25))
                            .wallet())
                    .isEqualTo(new Wallet(ACCOUNT_ID, 0, 25));
        }
        try (SqliteRegistry registry = startRegistry(journal)) {
            registry.fundAccounts(createWalletFunding(2));
            assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(65);
            registry.fundAccounts(createWalletFunding(3));
            assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(165);
        }
    }

    @Test
    void repeatsNoRequestThatAnEarlierReleaseRestored() {
        FundingRequest funding = FundingRequest.createFaucetRequest(2, List.of(new Grant(ACCOUNT_ID, 100, 9)));
        MemoryJournal journal = createJournal(tables -> {
            tables.putRow(
                    "fundings",
                    2,
                    Digest.computeSha256(funding.encodeMessage(GENESIS.exchangeId()))
                            .toString(),
                    1);
            tables.putRow("restored_fundings", 2, 0);
            tables.putRow("fundings", 3, Digest.ZERO.toString(), 1);
            tables.putRow("restored_requests", ACCOUNT_ID, 15, 1, 4);
            tables.putRow("lost_request_ranges", ACCOUNT_ID, 10, 20);
        });
        var walletKey = GENESIS.deriveWalletKey(ACCOUNT_ID);
        try (SqliteRegistry registry = startRegistry(journal)) {
            registry.fundAccounts(funding);
            registry.fundAccounts(funding);
            assertRefused(RefusalCode.REQUEST_ID_REUSED, () -> registry.fundAccounts(createWalletFunding(3)));
            assertThat(registry.depositFunds(walletKey.createDepositRequest(15, 4)))
                    .isEqualTo(new Deposit(1, ACCOUNT_ID, 4));
            for (long requestId : new long[] {10, 20}) {
                assertRefused(
                        RefusalCode.REQUEST_ID_REUSED,
                        () -> registry.depositFunds(walletKey.createDepositRequest(requestId, 4)));
            }

            assertThat(registry.depositFunds(walletKey.createDepositRequest(21, 4))
                            .number())
                    .isEqualTo(2);
            assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(96);
        }
    }

    @Test
    void repeatsNoDepositThatNoLogHas() {
        try (SqliteRegistry registry = SqliteRegistry.createInMemory(GENESIS)) {
            registry.fundAccounts(createWalletFunding(1));
            // The engine has credited this request as deposit 1.
            var request = GENESIS.deriveWalletKey(ACCOUNT_ID).createDepositRequest(1, 60);
            registry.acceptLoss(new CreditedDeposits(1, 60));

            var _ = catchThrowable(() -> registry.depositFunds(request));

            assertThat(registry.getStatus().depositedTotal())
                    .as("the total after the repetition")
                    .isEqualTo(60);
        }
    }

    @Test
    void acceptsOnlyLaterTimesAsRequestIdsOnceDepositsAreGivenUp() {
        var walletKey = GENESIS.deriveWalletKey(ACCOUNT_ID);
        long earlierMs = System.currentTimeMillis() - 1_000;
        try (SqliteRegistry registry = SqliteRegistry.createInMemory(GENESIS)) {
            registry.acceptLoss(new CreditedDeposits(1, 60));
            registry.fundAccounts(createWalletFunding(1));

            for (long id : new long[] {
                Long.MIN_VALUE,
                2,
                earlierMs,
                1000 * earlierMs,
                earlierMs + 90_000_000,
                1024 * earlierMs,
                Long.MAX_VALUE / 3
            }) {
                assertRefused(
                        RefusalCode.REQUEST_ID_REUSED,
                        () -> registry.depositFunds(walletKey.createDepositRequest(id, 1)));
                assertRefused(
                        RefusalCode.REQUEST_ID_REUSED,
                        () -> registry.fundAccounts(
                                FundingRequest.createFaucetRequest(id, List.of(new Grant(ACCOUNT_ID, 0, 1)))));
            }
            long laterMs = System.currentTimeMillis() + 1_000;
            registry.depositFunds(walletKey.createDepositRequest(laterMs, 1));
            registry.depositFunds(walletKey.createDepositRequest(1000 * laterMs, 1));
            assertThat(registry.getStatus().depositedTotal()).isEqualTo(62);
        }
    }

    @Test
    @ExpectedFailure(bug = "r6-k07-deposit-repeats-after-accept-loss", message = "the total after the repetition")
    void repeatsNoLostDepositOfAClientWithAFastClock() {
        try (SqliteRegistry registry = SqliteRegistry.createInMemory(GENESIS)) {
            registry.fundAccounts(createWalletFunding(1));
            // The engine has credited this request as deposit 1.
            var request = GENESIS.deriveWalletKey(ACCOUNT_ID)
                    .createDepositRequest(System.currentTimeMillis() + 3_600_000, 60);
            registry.acceptLoss(new CreditedDeposits(1, 60));

            var _ = catchThrowable(() -> registry.depositFunds(request));

            assertThat(registry.getStatus().depositedTotal())
                    .as("the total after the repetition")
                    .isEqualTo(60);
        }
    }

    private static FundingRequest createWalletFunding(long requestId) {
        return FundingRequest.createFaucetRequest(requestId, List.of(new Grant(ACCOUNT_ID, 100, 0)));
    }

    /** Returns a journal with a funded vault and the rows of {@code rowWriter}. */
    private static MemoryJournal createJournal(Consumer<JournaledTables> rowWriter) {
        var journal = new MemoryJournal(GENESIS.exchangeId());
        try (SqliteRegistry registry = startRegistry(journal);
                var tables = new JournaledTables(journal, GENESIS.exchangeId(), SqliteRegistry.readSchema())) {
            RegistryFixture.fundVault(registry);
            tables.catchUp();
            tables.computeInTransaction(() -> {
                rowWriter.accept(tables);
                return true;
            });
        }
        return journal;
    }

    private static SqliteRegistry startRegistry(MemoryJournal journal) {
        var registry = new SqliteRegistry(journal, GENESIS);
        registry.catchUp();
        return registry;
    }
}
