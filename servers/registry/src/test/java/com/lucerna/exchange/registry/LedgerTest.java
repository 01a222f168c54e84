package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.ACCOUNT_ID;
import static com.lucerna.exchange.registry.RegistryFixture.ADMINISTRATOR_KEY;
import static com.lucerna.exchange.registry.RegistryFixture.DEPOSITED_TOTAL;
import static com.lucerna.exchange.registry.RegistryFixture.EXCHANGE_ID;
import static com.lucerna.exchange.registry.RegistryFixture.GENESIS;
import static com.lucerna.exchange.registry.RegistryFixture.assertRefused;
import static com.lucerna.exchange.registry.RegistryFixture.createAnnouncement;
import static com.lucerna.exchange.registry.RegistryFixture.createGenesis;
import static com.lucerna.exchange.registry.RegistryFixture.createKey;
import static com.lucerna.exchange.registry.RegistryFixture.fundVault;
import static com.lucerna.exchange.registry.RegistryFixture.registerWithdrawal;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.WithdrawalLeaf;
import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.DepositRequest;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.Wallet;
import com.lucerna.exchange.settlement.WalletKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LedgerTest {
    private final SqliteRegistry registry = SqliteRegistry.createInMemory(GENESIS);
    private final WalletKey walletKey = GENESIS.deriveWalletKey(ACCOUNT_ID);

    @AfterEach
    void closeRegistry() {
        registry.close();
    }

    @Test
    void acceptsALargeAccountIdOnlyWhileEveryPossibleRulesVersionHasIt() {
        Runnable fundLargeId =
                () -> registry.fundAccounts(FundingRequest.createFaucetRequest(1, List.of(new Grant(1 << 22, 0, 1))));
        assertRefused(RefusalCode.INVALID_REQUEST, fundLargeId);
        RegistryFixture.registerRulesVersion(registry, 1, 4);
        assertRefused(RefusalCode.INVALID_REQUEST, fundLargeId);
        RegistryFixture.registerRulesVersion(registry, 2, 5);
        announceEarlierRules(1);
        assertRefused(RefusalCode.INVALID_REQUEST, fundLargeId);
        assertThat(registry.getDeposits(0, 10)).isEmpty();

        registry.postAbort(RegistryFixture.createAbort(1, 1, 0, 1));
        fundLargeId.run();
        assertThat(registry.getDeposits(0, 10)).hasSize(1);
    }

    private void announceEarlierRules(long announcementId) {
        var announcement = RegistryFixture.createAnnouncement(announcementId, 4, 10);
        RegistryFixture.createApprovals(announcement, 1, 0, 1).forEach(registry::postApproval);
        registry.postAnnouncement(announcement);
    }

    @Test
    void numbersDepositsAndAppliesEachRequestOnce() {
        var funding = FundingRequest.createFaucetRequest(1, List.of(new Grant(ACCOUNT_ID, 100, 5), new Grant(8, 0, 6)));
        assertThat(registry.fundAccounts(funding).lastDepositNumber()).isEqualTo(2);
        Deposit deposit = registry.depositFunds(walletKey.createDepositRequest(1, 60));
        assertThat(registry.fundAccounts(funding).lastDepositNumber()).isEqualTo(2);
        assertThat(registry.depositFunds(walletKey.createDepositRequest(1, 60))).isEqualTo(deposit);
        assertRefused(
                RefusalCode.REQUEST_ID_REUSED, () -> registry.depositFunds(walletKey.createDepositRequest(1, 30)));
        assertRefused(RefusalCode.REQUEST_ID_REUSED, () -> fundVault(registry));
        assertRefused(
                RefusalCode.INSUFFICIENT_FUNDS, () -> registry.depositFunds(walletKey.createDepositRequest(2, 41)));
        assertRefused(RefusalCode.INVALID_REQUEST, () -> registry.depositFunds(walletKey.createDepositRequest(2, -1)));
        assertThat(registry.getDeposits(1, 10)).containsExactly(new Deposit(2, 8, 6), new Deposit(3, ACCOUNT_ID, 60));
        assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(40);
        assertThat(registry.getStatus().vaultBalance()).isEqualTo(71);
    }

    @Test
    void refusesDepositWithoutTheWalletsKey() {
        registry.fundAccounts(FundingRequest.createFaucetRequest(1, List.of(new Grant(ACCOUNT_ID, 100, 0))));
        var otherKey = new WalletKey(ACCOUNT_ID, GENESIS.deriveWalletKey(8).getSecret());
        assertRefused(RefusalCode.UNAUTHORIZED, () -> registry.depositFunds(otherKey.createDepositRequest(1, 10)));
        Digest authenticator = walletKey.createDepositRequest(1, 10).authenticator();
        assertRefused(
                RefusalCode.UNAUTHORIZED,
                () -> registry.depositFunds(new DepositRequest(ACCOUNT_ID, 2, 10, authenticator)));
        assertRefused(
                RefusalCode.UNAUTHORIZED,
                () -> registry.depositFunds(new DepositRequest(ACCOUNT_ID, 1, 11, authenticator)));
    }

    @Test
    void fundsOnlyWithTheAdministratorsSignatureWithoutFaucet() {
        List<Grant> grants = List.of(new Grant(ACCOUNT_ID, 100, 0));
        try (var closedRegistry = SqliteRegistry.createInMemory(createGenesis(EXCHANGE_ID, false))) {
            assertRefused(RefusalCode.FAUCET_DISABLED, () -> fundVault(closedRegistry));
            assertRefused(
                    RefusalCode.UNAUTHORIZED,
                    () -> closedRegistry.fundAccounts(
                            FundingRequest.createSignedRequest(EXCHANGE_ID, 1, grants, createKey(1, 0))));
            assertRefused(
                    RefusalCode.UNAUTHORIZED,
                    () -> closedRegistry.fundAccounts(
                            FundingRequest.createSignedRequest("other", 1, grants, ADMINISTRATOR_KEY)));
            closedRegistry.fundAccounts(FundingRequest.createSignedRequest(EXCHANGE_ID, 1, grants, ADMINISTRATOR_KEY));
            assertThat(closedRegistry.getWallet(ACCOUNT_ID).balance()).isEqualTo(100);
        }
    }

    @Test
    void refusedFundingHasNoPartialEffect() {
        var valid = new Grant(ACCOUNT_ID, 1, 1);
        assertRefused(
                RefusalCode.SUPPLY_LIMIT,
                () -> registry.fundAccounts(
                        FundingRequest.createFaucetRequest(1, List.of(valid, new Grant(8, Ledger.MAX_TOTAL, 0)))));
        assertRefused(
                RefusalCode.INVALID_REQUEST,
                () -> registry.fundAccounts(FundingRequest.createFaucetRequest(
                        1, List.of(valid, new Grant(Ledger.MAX_ACCOUNT_ID + 1, 0, 1)))));
        assertThat(registry.getDeposits(0, 10)).isEmpty();
        assertThat(registry.getWallet(ACCOUNT_ID).balance()).isZero();
    }

    @Test
    void repeatedClaimsOldProofsAndHandoffsPayOnce() {
        fundVault(registry);
        WithdrawalProof first = registerWithdrawal(registry, 1, 1, 100);
        WithdrawalProof second = registerWithdrawal(registry, 1, 2, 150);
        RegistryFixture.createApprovals(createAnnouncement(1, 2, 3), 1, 0, 1).forEach(registry::postApproval);
        registry.postAnnouncement(createAnnouncement(1, 2, 3));
        WithdrawalProof afterHandoff = registerWithdrawal(registry, 2, 3, 150);
        WithdrawalProof last = registerWithdrawal(registry, 2, 4, 170);
        assertThat(Stream.of(first, first, second, first, afterHandoff, last, second)
                        .map(proof -> registry.claimWithdrawal(proof).paidAmount()))
                .containsExactly(100L, 0L, 50L, 0L, 0L, 20L, 0L);
        assertThat(registry.getWallet(ACCOUNT_ID)).isEqualTo(new Wallet(ACCOUNT_ID, 170, 170));
        assertThat(registry.getStatus().vaultBalance()).isEqualTo(DEPOSITED_TOTAL - 170);
    }

    @Test
    void racingClaimsPayOnce() {
        fundVault(registry);
        List<WithdrawalProof> proofs = LongStream.rangeClosed(1, 8)
                .mapToObj(epoch -> registerWithdrawal(registry, 1, epoch, epoch * 10))
                .toList();
        try (ExecutorService executor = Executors.newFixedThreadPool(8)) {
            var payments = IntStream.range(0, 200)
                    .mapToObj(index -> CompletableFuture.supplyAsync(
                            () -> registry.claimWithdrawal(proofs.get(index % 8)), executor))
                    .toList();
            assertThat(payments.stream()
                            .mapToLong(payment -> payment.join().paidAmount())
                            .sum())
                    .isEqualTo(80);
        }
        assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(80);
    }

    @Test
    void refusesAlteredAndUnregisteredProofs() {
        fundVault(registry);
        WithdrawalProof proof = registerWithdrawal(registry, 1, 1, 100);
        assertRefused(
                RefusalCode.UNKNOWN_CHECKPOINT,
                () -> registry.claimWithdrawal(new WithdrawalProof(2, proof.leaf(), proof.path())));
        for (var leaf : List.of(new WithdrawalLeaf(ACCOUNT_ID, 101), new WithdrawalLeaf(8, 100))) {
            assertRefused(
                    RefusalCode.INVALID_PROOF,
                    () -> registry.claimWithdrawal(new WithdrawalProof(1, leaf, proof.path())));
        }
        assertThat(registry.findWithdrawalProof(8)).isEmpty();
        assertThat(registry.getStatus().paidTotal()).isZero();
    }
}
