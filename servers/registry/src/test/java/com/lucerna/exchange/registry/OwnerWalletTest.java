package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.ADMINISTRATOR_KEY;
import static com.lucerna.exchange.registry.RegistryFixture.EXCHANGE_ID;
import static com.lucerna.exchange.registry.RegistryFixture.assertRefused;
import static com.lucerna.exchange.settlement.OwnerDepositRequest.MIN_AMOUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.settlement.CreditedDeposits;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.DepositLogs;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.OwnerDepositRequest;
import com.lucerna.exchange.settlement.OwnerFundingRequest;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.settlement.Wallet;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnerWalletTest {
    private static final int ACCOUNT_ID = Limits.FIRST_OWNER_KEY_ID;
    private static final SigningKey OWNER = SigningKey.generateKey(new SplittableRandom(1));
    private static final SigningKey STRANGER = SigningKey.generateKey(new SplittableRandom(2));

    private final RegistryGenesis genesis = RegistryFixture.createGenesis(EXCHANGE_ID, false);
    private final SqliteRegistry registry = SqliteRegistry.createInMemory(genesis);

    @AfterEach
    void closeRegistry() {
        registry.close();
    }

    @Test
    void anAnonymousCallerStoresNothingWithoutAFaucet() {
        RegistryFixture.registerRulesVersion(registry, 1, 5);
        long entryCount = registry.getEntryCount();

        assertRefused(
                RefusalCode.FAUCET_DISABLED,
                () -> registry.fundOwner(new OwnerFundingRequest(1, OWNER.getVerifyingKey(), MIN_AMOUNT, null)));
        assertRefused(RefusalCode.NOT_FOUND, () -> depositFunds(OWNER, EXCHANGE_ID, MIN_AMOUNT));

        assertThat(registry.getEntryCount()).isEqualTo(entryCount);
        assertThat(registry.findOwnerWallet(OWNER.getVerifyingKey())).isEmpty();
    }

    @Test
    void aFundedOwnerGetsNoSecondAccountIdWithItsMoney() {
        RegistryFixture.registerRulesVersion(registry, 1, 6);
        fundOwner(1, OWNER);

        var funding = new OwnerFundingRequest(2, STRANGER.getVerifyingKey(), MIN_AMOUNT, null);
        assertRefused(RefusalCode.UNAUTHORIZED, () -> registry.fundOwner(funding.withSignature(EXCHANGE_ID, OWNER)));
        for (SigningKey key : List.of(OWNER, STRANGER)) {
            assertRefused(
                    RefusalCode.NOT_FOUND,
                    () -> registry.depositOwnerFunds(
                            OwnerDepositRequest.signRequest(EXCHANGE_ID, ACCOUNT_ID + 1, 1, MIN_AMOUNT, key)));
        }

        assertThat(fundOwner(3, STRANGER).accountId()).isEqualTo(ACCOUNT_ID + 1);
    }

    @Test
    void noWalletIsFundedInTheRangeOfSubAccounts() {
        RegistryFixture.registerRulesVersion(registry, 1, 6);

        for (int accountId : List.of(Limits.FIRST_ENGINE_ID, Limits.LAST_ENGINE_ID)) {
            assertRefused(
                    RefusalCode.INVALID_REQUEST,
                    () -> registry.fundAccounts(FundingRequest.createSignedRequest(
                            EXCHANGE_ID, 1, List.of(new Grant(accountId, 1, 0)), ADMINISTRATOR_KEY)));
        }
    }

    @Test
    void onlyTheOwnerKeyDepositsAndEachRequestExecutesOnce() {
        assertThat(fundOwner(1, OWNER))
                .isEqualTo(new Wallet(ACCOUNT_ID, 3 * MIN_AMOUNT, 0))
                .isEqualTo(fundOwner(1, OWNER));
        assertRefused(RefusalCode.REQUEST_ID_REUSED, () -> fundOwner(1, STRANGER));
        assertRefused(RefusalCode.INVALID_REQUEST, () -> depositFunds(OWNER, EXCHANGE_ID, MIN_AMOUNT));
        RegistryFixture.registerRulesVersion(registry, 1, 5);

        assertRefused(RefusalCode.UNAUTHORIZED, () -> depositFunds(STRANGER, EXCHANGE_ID, MIN_AMOUNT));
        assertRefused(RefusalCode.UNAUTHORIZED, () -> depositFunds(OWNER, "other", MIN_AMOUNT));
        assertRefused(
                RefusalCode.UNAUTHORIZED,
                () -> registry.depositFunds(genesis.deriveWalletKey(ACCOUNT_ID).createDepositRequest(1, MIN_AMOUNT)));
        assertRefused(RefusalCode.INVALID_REQUEST, () -> depositFunds(OWNER, EXCHANGE_ID, MIN_AMOUNT - 1));
        assertRefused(
                RefusalCode.NOT_FOUND,
                () -> registry.fundAccounts(FundingRequest.createSignedRequest(
                        EXCHANGE_ID, 2, List.of(new Grant(ACCOUNT_ID + 1, 0, 1)), ADMINISTRATOR_KEY)));

        var expected = new Deposit(1, ACCOUNT_ID, MIN_AMOUNT, OWNER.getVerifyingKey());
        assertThat(List.of(depositFunds(OWNER, EXCHANGE_ID, MIN_AMOUNT), depositFunds(OWNER, EXCHANGE_ID, MIN_AMOUNT)))
                .containsOnly(expected);
        assertThat(registry.getDeposits(0, 10)).containsExactly(expected);
        assertThat(registry.getWallet(ACCOUNT_ID).balance()).isEqualTo(2 * MIN_AMOUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAcceptedLossReusesNoAccountId(boolean hasDiverged) {
        if (hasDiverged) {
            RegistryFixture.registerRulesVersion(registry, 1, 6);
        }
        try (SqliteRegistry original = SqliteRegistry.createInMemory(genesis)) {
            original.fundOwner(createFunding(1, OWNER));
            assertThatThrownBy(() -> registry.renewReceipt(original.renewReceipt(JournalReceipt.NONE)))
                    .isInstanceOf(RegistryUnavailableException.class);
        }
        registry.acceptLoss(CreditedDeposits.NONE);

        assertThat(fundOwner(2, STRANGER).accountId()).isGreaterThan(ACCOUNT_ID);
    }

    @Test
    void anAcceptedLossWithAnOldReceiptReusesNoAccountId() {
        try (SqliteRegistry original = SqliteRegistry.createInMemory(genesis)) {
            original.fundOwner(createFunding(1, OWNER));
            assertThatThrownBy(() -> registry.renewReceipt(original.renewReceipt(JournalReceipt.NONE)))
                    .isInstanceOf(RegistryUnavailableException.class);
        }
        // The engine has credited the first deposits of two further owners since that receipt.
        registry.acceptLoss(new CreditedDeposits(2, 2 * MIN_AMOUNT));

        assertThat(fundOwner(2, STRANGER).accountId()).isGreaterThan(ACCOUNT_ID + 2);
    }

    @Test
    void anOwnerThatTheLogRestoresDepositsToItsAccountAgain() {
        try (SqliteRegistry original = SqliteRegistry.createInMemory(genesis)) {
            RegistryFixture.registerRulesVersion(original, 1, 6);
            original.fundOwner(createFunding(1, OWNER));
            original.depositOwnerFunds(OwnerDepositRequest.signRequest(EXCHANGE_ID, ACCOUNT_ID, 1, MIN_AMOUNT, OWNER));
            registry.addLoggedDeposits(original.getDepositsWithRequests(0, 10));
        }
        RegistryFixture.registerRulesVersion(registry, 1, 6);

        registry.acceptLoss(CreditedDeposits.NONE);

        assertThat(depositFunds(OWNER, EXCHANGE_ID, MIN_AMOUNT).number()).isEqualTo(1);
        assertThat(fundOwner(2, OWNER)).isEqualTo(new Wallet(ACCOUNT_ID, 2 * MIN_AMOUNT, 0));
        assertThat(registry.depositOwnerFunds(
                        OwnerDepositRequest.signRequest(EXCHANGE_ID, ACCOUNT_ID, 2, MIN_AMOUNT, OWNER)))
                .isEqualTo(new Deposit(2, ACCOUNT_ID, MIN_AMOUNT, OWNER.getVerifyingKey()));
    }

    @Test
    void skippedIdsDoNotCloseTheFaucet() {
        try (SqliteRegistry faucet = SqliteRegistry.createInMemory(RegistryFixture.GENESIS)) {
            faucet.acceptLoss(new CreditedDeposits(1, 1));
            faucet.acceptLoss(new CreditedDeposits(2, 2));

            assertThat(faucet.fundOwner(new OwnerFundingRequest(1, OWNER.getVerifyingKey(), MIN_AMOUNT, null))
                            .accountId())
                    .isEqualTo(ACCOUNT_ID + 100_000);
        }
    }

    @Test
    void refusesAnOwnerKeyForWhichAnyoneCanSign() {
        var request = new OwnerFundingRequest(1, new VerifyingKey(new byte[32]), MIN_AMOUNT, null);

        assertRefused(
                RefusalCode.INVALID_REQUEST,
                () -> registry.fundOwner(request.withSignature(EXCHANGE_ID, ADMINISTRATOR_KEY)));
    }

    @Test
    void faucetLimitsEachRequestAndLeavesHalfOfTheSupplyToTheAdministrator() {
        try (SqliteRegistry faucet = SqliteRegistry.createInMemory(RegistryFixture.GENESIS)) {
            var largest = new Grant(7, Ledger.MAX_UNSIGNED_FUNDING, 0);
            assertRefused(
                    RefusalCode.INVALID_REQUEST,
                    () -> faucet.fundOwner(new OwnerFundingRequest(
                            0, OWNER.getVerifyingKey(), OwnerFundingRequest.MAX_FAUCET_AMOUNT + 1, null)));
            assertRefused(
                    RefusalCode.INVALID_REQUEST,
                    () -> faucet.fundAccounts(
                            FundingRequest.createFaucetRequest(0, List.of(largest, new Grant(8, 0, 1)))));
            for (int requestId = 1;
                    requestId <= Ledger.MAX_LARGE_FAUCET_TOTAL / Ledger.MAX_UNSIGNED_FUNDING;
                    requestId++) {
                faucet.fundAccounts(FundingRequest.createFaucetRequest(requestId, List.of(largest)));
            }
            assertRefused(
                    RefusalCode.SUPPLY_LIMIT,
                    () -> faucet.fundAccounts(FundingRequest.createFaucetRequest(0, List.of(largest))));
            var rest = new Grant(7, Ledger.MAX_FAUCET_TOTAL - Ledger.MAX_LARGE_FAUCET_TOTAL, 0);
            faucet.fundAccounts(FundingRequest.createSignedRequest(EXCHANGE_ID, -1, List.of(rest), ADMINISTRATOR_KEY));

            assertRefused(
                    RefusalCode.SUPPLY_LIMIT,
                    () -> faucet.fundAccounts(FundingRequest.createFaucetRequest(0, List.of(new Grant(8, 1, 0)))));
            assertThat(faucet.fundOwner(createFunding(0, OWNER)).balance()).isEqualTo(3 * MIN_AMOUNT);
        }
    }

    @Test
    void oneCallerCannotCloseTheFaucet() {
        try (SqliteRegistry faucet = SqliteRegistry.createInMemory(RegistryFixture.GENESIS)) {
            for (int requestId = 1; requestId <= 32; requestId++) {
                var request = FundingRequest.createFaucetRequest(requestId, List.of(new Grant(7, 1L << 53, 0)));
                var _ = catchThrowable(() -> faucet.fundAccounts(request));
            }

            assertThat(catchThrowable(() ->
                            faucet.fundOwner(new OwnerFundingRequest(0, OWNER.getVerifyingKey(), MIN_AMOUNT, null))))
                    .as("the next trader's funding")
                    .isNull();
        }
    }

    @Test
    void burstOfSmallFundingsLeavesTheFaucetOpen() {
        int burstCount = 500;
        long amount = OwnerFundingRequest.MAX_FAUCET_AMOUNT;
        try (SqliteRegistry faucet = SqliteRegistry.createInMemory(RegistryFixture.GENESIS)) {
            // One signed funding replaces all but the last burstCount requests, which keeps the test short.
            var grant = new Grant(7, Ledger.MAX_FAUCET_TOTAL - burstCount * amount, 0);
            faucet.fundAccounts(FundingRequest.createSignedRequest(EXCHANGE_ID, -1, List.of(grant), ADMINISTRATOR_KEY));
            for (int requestId = 1; requestId <= burstCount; requestId++) {
                var request = new OwnerFundingRequest(requestId, STRANGER.getVerifyingKey(), amount, null);
                var _ = catchThrowable(() -> faucet.fundOwner(request));
            }

            assertThat(catchThrowable(() ->
                            faucet.fundOwner(new OwnerFundingRequest(0, OWNER.getVerifyingKey(), MIN_AMOUNT, null))))
                    .as("the next trader's funding")
                    .isNull();
        }
    }

    @Test
    void rateLimitCountsNoRepetitionAndNoSignedFunding() {
        long amount = OwnerFundingRequest.MAX_FAUCET_AMOUNT;
        try (SqliteRegistry faucet = SqliteRegistry.createInMemory(RegistryFixture.GENESIS)) {
            var grant = new Grant(7, Ledger.MAX_LARGE_FAUCET_TOTAL - amount, 0);
            faucet.fundAccounts(FundingRequest.createSignedRequest(EXCHANGE_ID, -1, List.of(grant), ADMINISTRATOR_KEY));
            // The first funding precedes the rate limit.
            for (int requestId = 1; requestId <= 100; requestId++) {
                faucet.fundOwner(new OwnerFundingRequest(requestId, OWNER.getVerifyingKey(), amount, null));
            }
            var refused = new OwnerFundingRequest(101, OWNER.getVerifyingKey(), amount, null);
            assertRefused(RefusalCode.SUPPLY_LIMIT, () -> faucet.fundOwner(refused));
            assertRefused(
                    RefusalCode.SUPPLY_LIMIT,
                    () -> faucet.fundAccounts(
                            FundingRequest.createFaucetRequest(102, List.of(new Grant(7, amount, 0)))));

            assertThat(faucet.fundOwner(new OwnerFundingRequest(100, OWNER.getVerifyingKey(), amount, null))
                            .balance())
                    .isEqualTo(100 * amount);
            assertThat(faucet.fundOwner(refused.withSignature(EXCHANGE_ID, ADMINISTRATOR_KEY))
                            .balance())
                    .isEqualTo(101 * amount);
        }
    }

    @Test
    @ExpectedFailure(bug = "r6-ledger-03-faucet-request-exhausts-supply", message = "the next owner's funding")
    void burstOfNewKeysLeavesTheFaucetOpenToNewOwners() {
        int burstCount = 500;
        int earlierCount = OwnerTable.MAX_FAUCET_OWNER_COUNT - burstCount;
        var random = new SplittableRandom(3);
        try (SqliteRegistry faucet = SqliteRegistry.createInMemory(RegistryFixture.GENESIS)) {
            // Restored owners replace all but the last burstCount requests, which keeps the test short.
            faucet.addLoggedOwners(createOwnerPage(earlierCount));
            faucet.acceptLoss(new CreditedDeposits(1, MIN_AMOUNT));
            for (int requestId = 1; requestId <= burstCount; requestId++) {
                var request = new OwnerFundingRequest(
                        requestId, SigningKey.generateKey(random).getVerifyingKey(), MIN_AMOUNT, null);
                var _ = catchThrowable(() -> faucet.fundOwner(request));
            }

            assertThat(catchThrowable(() ->
                            faucet.fundOwner(new OwnerFundingRequest(0, OWNER.getVerifyingKey(), MIN_AMOUNT, null))))
                    .as("the next owner's funding")
                    .isNull();
        }
    }

    @Test
    void anOwnerThatNoLogHasKeepsItsAccount() {
        // The engine has opened ACCOUNT_ID for OWNER.
        var credited = new CreditedDeposits(1, MIN_AMOUNT);
        assertRefused(RefusalCode.INVALID_REQUEST, () -> registry.acceptLoss(credited, /* leaderCursor= */ 1));
        registry.addLoggedOwners(
                new DepositLogs.OwnerPage(1, List.of(new DepositLogs.Owner(ACCOUNT_ID, OWNER.getVerifyingKey()))));
        registry.acceptLoss(credited, /* leaderCursor= */ 1);

        assertThat(fundOwner(2, OWNER).accountId())
                .as("the account of the lost owner")
                .isEqualTo(ACCOUNT_ID);
    }

    @Test
    void aNewOwnerGetsNoAccountOfManyThatNoLogHas() {
        // Each of these deposits has opened the account of another owner.
        int lostCount = 50_001;
        registry.addLoggedOwners(createOwnerPage(lostCount));
        registry.acceptLoss(new CreditedDeposits(lostCount, lostCount * MIN_AMOUNT), lostCount);

        assertThat(fundOwner(2, STRANGER).accountId())
                .as("the account of a new owner")
                .isGreaterThanOrEqualTo(ACCOUNT_ID + lostCount);
    }

    private static DepositLogs.OwnerPage createOwnerPage(int ownerCount) {
        return new DepositLogs.OwnerPage(
                ownerCount,
                IntStream.range(0, ownerCount)
                        .mapToObj(index -> new DepositLogs.Owner(
                                ACCOUNT_ID + index,
                                new VerifyingKey(
                                        ByteBuffer.allocate(32).putInt(index).array())))
                        .toList());
    }

    private Wallet fundOwner(long requestId, SigningKey key) {
        return registry.fundOwner(createFunding(requestId, key));
    }

    private static OwnerFundingRequest createFunding(long requestId, SigningKey key) {
        return new OwnerFundingRequest(requestId, key.getVerifyingKey(), 3 * MIN_AMOUNT, null)
                .withSignature(EXCHANGE_ID, ADMINISTRATOR_KEY);
    }

    private Deposit depositFunds(SigningKey key, String exchangeId, long amount) {
        return registry.depositOwnerFunds(OwnerDepositRequest.signRequest(exchangeId, ACCOUNT_ID, 1, amount, key));
    }
}
