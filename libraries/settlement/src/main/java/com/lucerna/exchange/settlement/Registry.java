package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.AbortCertificate;
import com.lucerna.exchange.checkpoint.BalanceProof;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.SignedAnnouncement;
import com.lucerna.exchange.checkpoint.SignedApproval;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.checkpoint.WithdrawalProof;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The settlement registry. Calls block and are thread-safe. A call that returns is durable. Every call is idempotent,
 * so it can be repeated after {@link RegistryUnavailableException}, whose outcome is unknown. A call that throws {@link
 * RegistryRefusalException} had no effect. Amounts are in units of 10^-6.
 */
public interface Registry {
    int MAX_PAGE_LENGTH = 10_000;

    /** Returns the vault, the last deposit number and the latest epoch. */
    RegistryStatus getStatus();

    /** Returns up to {@code limit} deposits with consecutive numbers from {@code afterNumber + 1}. The first is 1. If that deposit is pruned, they start at the oldest that is not. */
    List<Deposit> getDeposits(long afterNumber, int limit);

    /** Like {@link #getDeposits}, with the request of each deposit if the registry tells it. The client needs an operator's certificate. */
    default List<Deposit> getDepositsWithRequests(long afterNumber, int limit) {
        return getDeposits(afterNumber, limit);
    }

    /** Returns an account's wallet; an unknown account has an empty one. */
    Wallet getWallet(int accountId);

    /** Creates simulated money. Needs the administrator's signature unless the faucet is enabled. */
    FundingReceipt fundAccounts(FundingRequest request);

    /** Moves money from an account's wallet into the vault. */
    Deposit depositFunds(DepositRequest request);

    /** Returns the wallet of an owner key, or nothing before its first funding. */
    Optional<Wallet> findOwnerWallet(VerifyingKey ownerKey);

    /** As {@link #fundAccounts}, for the wallet of an owner key. */
    Wallet fundOwner(OwnerFundingRequest request);

    /** As {@link #depositFunds}, from the wallet of an owner key. */
    Deposit depositOwnerFunds(OwnerDepositRequest request);

    /**
     * Registers a checkpoint, or returns the index of the first page of leaves that it still needs. Uploaded pages are not
     * durable before that. Posting a registered checkpoint again succeeds, whichever majority signed it.
     */
    OptionalInt postCheckpoint(CheckpointSubmission submission);

    Optional<CheckpointCertificate> findCheckpoint(long epoch);

    /** Returns up to {@code limit} registered checkpoints after {@code afterEpoch}, in epoch order. */
    List<CheckpointCertificate> getCheckpoints(long afterEpoch, int limit);

    default Optional<CheckpointCertificate> findLatestCheckpoint() {
        return findCheckpoint(getStatus().latestEpoch());
    }

    /** Returns the initial cluster and every announcement since. */
    ClusterHistory getClusters();

    /** Records an active operator's approval of a future announcement, in place of that operator's previous one. */
    void postApproval(SignedApproval approval);

    /** Registers an announcement that a majority of the active operators has approved. */
    void postAnnouncement(SignedAnnouncement announcement);

    void postAbort(AbortCertificate certificate);

    /** Returns the account's proof under the latest checkpoint, or nothing if that covers no withdrawal of it. */
    Optional<WithdrawalProof> findWithdrawalProof(int accountId);

    /** Adds to the balances of a registered checkpoint. Over HTTP it needs an operator's certificate. */
    BalancePart.Progress postBalances(BalancePart part);

    /** Returns the proof under the latest checkpoint whose balances the registry holds, or nothing if the holder has no such account there. */
    Optional<BalanceProof> findBalanceProof(BalanceRequest request);

    /** Pays the proven total, less what was already paid, to the account's own wallet. Anyone may submit a proof. */
    ClaimReceipt claimWithdrawal(WithdrawalProof proof);

    /** Returns the present receipt. If {@code earlier} proves that entries are lost, the registry stops answering. */
    JournalReceipt renewReceipt(JournalReceipt earlier);

    /** Returns a page of the journal's entries in ({@code afterCount}, {@code lastCount}], from the snapshot on if that has replaced the first. Over HTTP it needs an operator's certificate. */
    JournalPage getJournalPage(long afterCount, long lastCount);

    /** Returns how many of the first {@code entryCount} entries a snapshot among them has replaced. Over HTTP it needs an operator's certificate. */
    long getJournalBase(long entryCount);

    /** Appends the lost entries in {@code pages} that continue the journal, and returns the count of entries after which it needs pages. It can need the pages of a snapshot twice. */
    long restoreJournal(List<JournalPage> pages);

    /** Adds to the record of API keys. Over HTTP it needs an operator's certificate. */
    void postKeyChanges(KeyChanges changes);

    /** Returns what {@link #postKeyChanges} has recorded, with one page of the revoked keys after {@code afterKeyId}. */
    KeyChanges getKeyChanges(int afterKeyId);

    /** Returns all that {@link #postKeyChanges} has recorded. */
    default KeyChanges readAllKeyChanges() {
        List<Integer> keyIds = new ArrayList<>();
        while (true) {
            KeyChanges page = getKeyChanges(keyIds.isEmpty() ? 0 : keyIds.getLast());
            if (!keyIds.addAll(page.revokedKeyIds())) {
                return new KeyChanges(page.maxIssuedKeyId(), keyIds, page.maxEngineKeyId());
            }
        }
    }
}
