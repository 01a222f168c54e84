package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RequestChecks.checkRange;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.Ed25519Signature;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.checkpoint.WithdrawalLeaf;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.settlement.ClaimReceipt;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.DepositRequest;
import com.lucerna.exchange.settlement.FundingReceipt;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.OwnerDepositRequest;
import com.lucerna.exchange.settlement.OwnerFundingRequest;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.Wallet;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;

/**
 * The wallets and the vault. Invariant: the wallets' balances plus the vault equal the minted total. The caller holds a
 * transaction.
 */
final class Ledger {
    /** Bounds the minted total and the lifetime deposits, so that no sum here or in the engine overflows. */
    static final long MAX_TOTAL = 1L << 59;

    /** The rest of the supply is the administrator's. */
    static final long MAX_FAUCET_TOTAL = MAX_TOTAL / 2;

    /** Unsigned fundings above the limit for one owner key end here, and the others have a rate limit from here on. */
    static final long MAX_LARGE_FAUCET_TOTAL = MAX_FAUCET_TOTAL / 2;

    /** One request funds all accounts of a test population, so this is far above the limit for one owner key. */
    static final long MAX_UNSIGNED_FUNDING = 1L << 53;

    /** The engine has no account above this id, so a deposit to one would be lost. */
    static final int MAX_ACCOUNT_ID = Limits.MAX_ACCOUNT_ID;

    private final JournaledTables tables;
    private final OwnerTable owners;
    private final FundingTable fundings;
    private final WalletRequests walletRequests;
    private final RegistryGenesis genesis;
    private final FaucetRateLimiter faucetRateLimiter = new FaucetRateLimiter(SystemNanoClock.INSTANCE);

    Ledger(JournaledTables tables, FundingTable fundings, WalletRequests walletRequests, RegistryGenesis genesis) {
        this.tables = tables;
        owners = new OwnerTable(tables);
        this.fundings = fundings;
        this.walletRequests = walletRequests;
        this.genesis = genesis;
    }

    boolean hasTotals() {
        return tables.getAppliedEntries().isComplete() && tables.queryLong("SELECT count(*) FROM totals") > 0;
    }

    void putTotals(long mintedTotal, long paidTotal) {
        tables.putRow("totals", genesis.exchangeId(), mintedTotal, paidTotal);
    }

    long getLastDepositNumber() {
        return tables.queryLong("SELECT max(number) FROM deposits");
    }

    /** Returns the sum of the deposits numbered up to {@code lastNumber}. */
    long getDepositedTotal(long lastNumber) {
        return tables.queryLong("SELECT deposited_total FROM deposits WHERE number = ?", lastNumber);
    }

    long getPaidTotal() {
        return tables.queryLong("SELECT paid_total FROM totals");
    }

    List<Deposit> getDeposits(long afterNumber, int limit) {
        checkRange("limit", limit, 1, Registry.MAX_PAGE_LENGTH);
        return tables.queryRows(
                row -> mapDeposit(row, null),
                "SELECT number, account_id, amount, owner_key FROM deposits LEFT JOIN owners USING (account_id) WHERE number > ? ORDER BY number LIMIT ?",
                afterNumber,
                limit);
    }

    /** A deposit without a wallet's request belongs to the first funding that ends at or after it. */
    List<Deposit> getDepositsWithRequests(long afterNumber, int limit) {
        checkRange("limit", limit, 1, Registry.MAX_PAGE_LENGTH);
        return tables.queryRows(
                row -> mapDeposit(
                        row, row.getObject(5) == null ? null : new Deposit.Request(row.getLong(5), row.getBoolean(6))),
                """
                SELECT number, account_id, amount, owner_key,
                    coalesce(deposits.request_id, (SELECT fundings.request_id FROM fundings WHERE last_deposit_number >= number
                        ORDER BY last_deposit_number, fundings.rowid LIMIT 1)),
                    deposits.request_id IS NOT NULL
                FROM deposits LEFT JOIN owners USING (account_id) WHERE number > ? ORDER BY number LIMIT ?""",
                afterNumber,
                limit);
    }

    Wallet getWallet(int accountId) {
        checkRange("accountId", accountId, 0, MAX_ACCOUNT_ID);
        return tables.findRow(
                        row -> new Wallet(accountId, row.getLong(1), row.getLong(2)),
                        "SELECT balance, paid_total FROM wallets WHERE account_id = ?",
                        accountId)
                .orElse(new Wallet(accountId, 0, 0));
    }

    boolean hasWallet(int accountId) {
        return tables.queryLong("SELECT count(*) FROM wallets WHERE account_id = ?", accountId) > 0;
    }

    FundingReceipt fundAccounts(FundingRequest request) {
        checkRange("number of grants", request.grants().size(), 1, FundingRequest.MAX_GRANT_COUNT);
        byte[] message = request.encodeMessage(genesis.exchangeId());
        authorizeFunding(request.signature(), message);
        Digest requestDigest = Digest.computeSha256(message);
        Optional<FundingTable.Funding> earlier = fundings.findExecution(request.requestId(), requestDigest);
        if (earlier.isEmpty()) {
            if (request.grants().stream().anyMatch(grant -> grant.depositAmount() > 0)) {
                walletRequests.checkFollowsLoss(request.requestId());
            }
            applyFunding(request.grants(), request.signature());

            fundings.putFunding(new FundingTable.Funding(request.requestId(), requestDigest, getLastDepositNumber()));
            return new FundingReceipt(getLastDepositNumber());
        }
        if (fundings.hasUnpaidWallets(request.requestId())) {
            applyGrants(request.grants().stream()
                    .map(grant -> new Grant(grant.accountId(), grant.walletAmount(), 0))
                    .toList());
            fundings.markWalletsPaid(request.requestId());
        }
        return new FundingReceipt(earlier.get().lastDepositNumber());
    }

    Optional<Wallet> findOwnerWallet(VerifyingKey ownerKey) {
        return owners.findAccountId(ownerKey).map(this::getWallet);
    }

    Wallet fundOwner(OwnerFundingRequest request) {
        checkRange(
                "amount",
                request.amount(),
                OwnerDepositRequest.MIN_AMOUNT,
                request.signature() == null && genesis.isFaucetEnabled()
                        ? OwnerFundingRequest.MAX_FAUCET_AMOUNT
                        : MAX_TOTAL);
        if (request.ownerKey().hasSmallOrder()) {
            throw new RegistryRefusalException(
                    RefusalCode.INVALID_REQUEST,
                    "ownerKey=" + request.ownerKey() + " has small order, so anyone could sign for it");
        }
        byte[] message = request.encodeMessage(genesis.exchangeId());
        authorizeFunding(request.signature(), message);
        Digest requestDigest = Digest.computeSha256(message);
        int accountId = owners.findAccountId(request.ownerKey())
                .orElseGet(() -> owners.addOwner(request.ownerKey(), request.signature() == null));
        if (fundings.findExecution(request.requestId(), requestDigest).isEmpty()) {
            applyFunding(List.of(new Grant(accountId, request.amount(), 0)), request.signature());
            fundings.putFunding(new FundingTable.Funding(request.requestId(), requestDigest, getLastDepositNumber()));
        }
        return getWallet(accountId);
    }

    Deposit depositFunds(DepositRequest request) {
        checkRange("accountId", request.accountId(), 0, MAX_ACCOUNT_ID);
        checkRange("amount", request.amount(), 1, MAX_TOTAL);
        if (Limits.isOwnerKeyId(request.accountId())
                || !genesis.deriveWalletKey(request.accountId()).verifyRequest(request)) {
            throw new RegistryRefusalException(
                    RefusalCode.UNAUTHORIZED,
                    "the authenticator is not from the wallet key of accountId=" + request.accountId());
        }
        return executeDeposit(request.accountId(), request.requestId(), request.amount());
    }

    Deposit depositOwnerFunds(OwnerDepositRequest request) {
        checkRange("amount", request.amount(), OwnerDepositRequest.MIN_AMOUNT, MAX_TOTAL);
        VerifyingKey ownerKey = owners.getOwnerKey(request.accountId());
        if (!request.verifySignature(genesis.exchangeId(), ownerKey)) {
            throw new RegistryRefusalException(
                    RefusalCode.UNAUTHORIZED,
                    "the signature is not from the owner key of accountId=" + request.accountId());
        }
        long number = executeDeposit(request.accountId(), request.requestId(), request.amount())
                .number();
        return new Deposit(number, request.accountId(), request.amount(), ownerKey);
    }

    private Deposit executeDeposit(int accountId, long requestId, long amount) {
        Optional<Deposit> earlier = walletRequests.findDeposit(accountId, requestId);
        if (earlier.isPresent()) {
            if (earlier.get().amount() != amount) {
                throw new RegistryRefusalException(
                        RefusalCode.REQUEST_ID_REUSED,
                        "requestId=" + requestId + " had amount="
                                + earlier.get().amount());
            }
            return earlier.get();
        }
        walletRequests.checkOutsideRanges(accountId, requestId);
        Wallet wallet = getWallet(accountId);
        if (amount > wallet.balance()) {
            throw new RegistryRefusalException(
                    RefusalCode.INSUFFICIENT_FUNDS,
                    "amount=" + Decimals.toCashAmount(amount) + " exceeds the wallet's balance="
                            + Decimals.toCashAmount(wallet.balance()));
        }
        adjustWallet(accountId, -amount, 0);
        long lastNumber = getLastDepositNumber();
        var deposit = new Deposit(lastNumber + 1, accountId, amount);
        insertDeposit(deposit, getDepositedTotal(lastNumber), requestId);
        return deposit;
    }

    /** Appends a lost deposit. The part that its wallet does not cover is minted, and becomes a debt of the wallet. */
    void restoreDeposit(int accountId, long amount, boolean isFromWallet, long requestId) {
        long mintedAmount = amount;
        if (isFromWallet) {
            long debitedAmount = Math.min(amount, getWallet(accountId).balance());
            adjustWallet(accountId, -debitedAmount, 0);
            mintedAmount -= debitedAmount;
            tables.putRow("wallet_debts", accountId, getWalletDebt(accountId) + mintedAmount);
        }
        putTotals(addWithinLimit("mintedTotal", getMintedTotal(), mintedAmount), getPaidTotal());
        long lastNumber = getLastDepositNumber();
        insertDeposit(
                new Deposit(lastNumber + 1, accountId, amount),
                getDepositedTotal(lastNumber),
                isFromWallet ? requestId : null);
    }

    /**
     * Fills the numbers of lost deposits with deposits to the insurance fund that have the same sum. The engine ignores those
     * that it has credited, and the vault covers them again. The first has all but one unit for each of the others.
     */
    void replaceLostDeposits(long lastNumber, long lastTotal) {
        int missingCount = Math.toIntExact(lastNumber - getLastDepositNumber());
        if (missingCount > 0) {
            long missingTotal = lastTotal - getDepositedTotal(getLastDepositNumber());
            applyGrants(
                    List.of(new Grant(Limits.INSURANCE_ACCOUNT_ID, 0, Math.max(1, missingTotal - (missingCount - 1)))));
            applyGrants(Collections.nCopies(missingCount - 1, new Grant(Limits.INSURANCE_ACCOUNT_ID, 0, 1)));
        }
    }

    /** Pays what a proven {@code leaf} covers beyond the account's earlier payments. */
    ClaimReceipt payWithdrawal(WithdrawalLeaf leaf) {
        long amount =
                Math.max(0, leaf.withdrawnTotal() - getWallet(leaf.accountId()).paidTotal());
        if (amount > 0) {
            long vaultBalance = getDepositedTotal(getLastDepositNumber()) - getPaidTotal();
            if (amount > vaultBalance) {
                throw new RegistryRefusalException(
                        RefusalCode.INSUFFICIENT_FUNDS, "amount=" + amount + " exceeds vaultBalance=" + vaultBalance);
            }
            long repaidAmount = repayDebt(leaf.accountId(), amount);
            adjustWallet(leaf.accountId(), amount - repaidAmount, amount);
            putTotals(getMintedTotal() - repaidAmount, getPaidTotal() + amount);
        }
        return new ClaimReceipt(amount, getWallet(leaf.accountId()));
    }

    private void authorizeFunding(@Nullable Ed25519Signature signature, byte[] message) {
        if (signature == null && !genesis.isFaucetEnabled()) {
            throw new RegistryRefusalException(
                    RefusalCode.FAUCET_DISABLED,
                    "this exchange has no faucet; funding needs the administrator's signature");
        }
        if (signature != null && !genesis.administratorKey().verifySignature(message, signature)) {
            throw new RegistryRefusalException(RefusalCode.UNAUTHORIZED, "the signature is not the administrator's");
        }
    }

    /** A refusal rolls the grants back. */
    private void applyFunding(List<Grant> grants, @Nullable Ed25519Signature signature) {
        long earlierTotal = getMintedTotal();
        applyGrants(grants);
        if (signature == null) {
            long amount = getMintedTotal() - earlierTotal;
            checkRange("the sum of an unsigned funding", amount, 0, MAX_UNSIGNED_FUNDING);
            long maxTotal = amount > OwnerFundingRequest.MAX_FAUCET_AMOUNT ? MAX_LARGE_FAUCET_TOTAL : MAX_FAUCET_TOTAL;
            if (getMintedTotal() > maxTotal) {
                throw new RegistryRefusalException(
                        RefusalCode.SUPPLY_LIMIT,
                        "the faucet creates no amount=" + amount + " beyond mintedTotal=" + maxTotal
                                + "; this funding needs the administrator's signature");
            }
            if (getMintedTotal() > MAX_LARGE_FAUCET_TOTAL) {
                faucetRateLimiter.acquireAmount(amount);
            }
        }
    }

    private void applyGrants(List<Grant> grants) {
        long mintedTotal = getMintedTotal();
        long lastNumber = getLastDepositNumber();
        long depositedTotal = getDepositedTotal(lastNumber);
        for (Grant grant : grants) {
            checkRange("accountId", grant.accountId(), 0, MAX_ACCOUNT_ID);
            if (Limits.isOwnerKeyId(grant.accountId())) {
                // A deposit to an unassigned id would create an account that its later owner key could not open.
                var _ = owners.getOwnerKey(grant.accountId());
            }
            checkRange("walletAmount", grant.walletAmount(), 0, MAX_TOTAL);
            checkRange("depositAmount", grant.depositAmount(), 0, MAX_TOTAL);
            mintedTotal = addWithinLimit("mintedTotal", mintedTotal, grant.walletAmount() + grant.depositAmount());
            if (grant.walletAmount() > 0) {
                long repaidAmount = repayDebt(grant.accountId(), grant.walletAmount());
                mintedTotal -= repaidAmount;
                adjustWallet(grant.accountId(), grant.walletAmount() - repaidAmount, 0);
            }
            if (grant.depositAmount() > 0) {
                depositedTotal = insertDeposit(
                        new Deposit(++lastNumber, grant.accountId(), grant.depositAmount()), depositedTotal, null);
            }
        }
        putTotals(mintedTotal, getPaidTotal());
    }

    /** Returns the deposited total that includes {@code deposit}. */
    private long insertDeposit(Deposit deposit, long previousTotal, @Nullable Long requestId) {
        long depositedTotal = addWithinLimit("depositedTotal", previousTotal, deposit.amount());
        tables.putRow("deposits", deposit.number(), deposit.accountId(), deposit.amount(), depositedTotal, requestId);
        return depositedTotal;
    }

    private long getWalletDebt(int accountId) {
        return tables.queryLong("SELECT amount FROM wallet_debts WHERE account_id = ?", accountId);
    }

    /** Returns the part of a payment of {@code amount} that settles the wallet's debt. The caller burns that part. */
    private long repayDebt(int accountId, long amount) {
        long debt = getWalletDebt(accountId);
        long repaidAmount = Math.min(debt, amount);
        if (repaidAmount > 0) {
            tables.putRow("wallet_debts", accountId, debt - repaidAmount);
        }
        return repaidAmount;
    }

    private void adjustWallet(int accountId, long amount, long paidAmount) {
        Wallet wallet = getWallet(accountId);
        tables.putRow("wallets", accountId, wallet.balance() + amount, wallet.paidTotal() + paidAmount);
    }

    private long getMintedTotal() {
        return tables.queryLong("SELECT minted_total FROM totals");
    }

    private static long addWithinLimit(String name, long total, long amount) {
        if (amount > MAX_TOTAL - total) {
            throw new RegistryRefusalException(
                    RefusalCode.SUPPLY_LIMIT, name + "=" + total + " plus amount=" + amount + " exceeds " + MAX_TOTAL);
        }
        return total + amount;
    }

    private static Deposit mapDeposit(ResultSet row, Deposit.@Nullable Request request) throws SQLException {
        byte[] ownerKey = row.getBytes(4);
        return new Deposit(
                row.getLong(1),
                row.getInt(2),
                row.getLong(3),
                ownerKey == null ? null : new VerifyingKey(ownerKey),
                request);
    }
}
