package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.AbortCertificate;
import com.lucerna.exchange.checkpoint.BalanceProof;
import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.LeafPages;
import com.lucerna.exchange.checkpoint.SignedAnnouncement;
import com.lucerna.exchange.checkpoint.SignedApproval;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.registry.journal.Journal;
import com.lucerna.exchange.registry.journal.JournalEntry;
import com.lucerna.exchange.registry.journal.JournalHead;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.registry.journal.MemoryJournal;
import com.lucerna.exchange.settlement.BalancePart;
import com.lucerna.exchange.settlement.BalanceRequest;
import com.lucerna.exchange.settlement.CheckpointSubmission;
import com.lucerna.exchange.settlement.ClaimReceipt;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.CreditedDeposits;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.DepositLogs;
import com.lucerna.exchange.settlement.DepositRequest;
import com.lucerna.exchange.settlement.FundingReceipt;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.JournalPage;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.KeyChanges;
import com.lucerna.exchange.settlement.OwnerDepositRequest;
import com.lucerna.exchange.settlement.OwnerFundingRequest;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryStatus;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.settlement.Wallet;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The registry itself. Each call is one transaction; it starts no thread, and the time affects only the faucet's rate limit and the calls from an accepted loss on. */
public final class SqliteRegistry implements Registry, AutoCloseable {
    public static final String DATABASE_FILE_NAME = "registry.db";

    private final JournaledTables tables;
    private final RegistryGenesis genesis;
    private final Ledger ledger;
    private final ClusterTable clusters;
    private final CheckpointTable checkpoints;
    private final AccountIdLimit accountIdLimit;

    private final KeyTable keys;
    private final Receipts receipts;
    private final LoggedDeposits loggedDeposits;
    private final BalanceStore balances;
    private final Journal journal;
    private volatile boolean hasCaughtUp;

    /** False while the journal lacks its first entries, which put the totals. */
    private volatile boolean hasTotals;

    /** Creates a registry that answers nothing until {@link #catchUp} has succeeded. */
    public SqliteRegistry(Journal journal, RegistryGenesis genesis) {
        this.journal = journal;
        this.genesis = genesis;
        tables = new JournaledTables(journal, genesis.exchangeId(), readSchema());
        var fundings = new FundingTable(tables);
        var walletRequests = new WalletRequests(tables);
        ledger = new Ledger(tables, fundings, walletRequests, genesis);
        clusters = new ClusterTable(tables, genesis);
        checkpoints = new CheckpointTable(tables, ledger);
        accountIdLimit = new AccountIdLimit(clusters, checkpoints);
        keys = new KeyTable(tables);
        balances = new BalanceStore(epoch -> computeReadOnly(() -> checkpoints.findCommitment(epoch)));
        receipts = new Receipts(tables, ledger, genesis.walletMasterSecret());
        loggedDeposits = new LoggedDeposits(tables, ledger);
    }

    /** Creates a registry that loses its contents when it is closed, for tests. */
    public static SqliteRegistry createInMemory(RegistryGenesis genesis) {
        var registry = new SqliteRegistry(new MemoryJournal(genesis.exchangeId()), genesis);
        registry.catchUp();
        return registry;
    }

    /** Applies the journal. If that is empty, the exchange is new. */
    public void catchUp() {
        tables.catchUp();
        if (tables.isEmpty()) {
            tables.computeInTransaction(() -> {
                ledger.putTotals(0, 0);
                clusters.insertInitialCluster();
                return true;
            });
        }
        catchUp(JournalReceipt.NONE);
    }

    /** Applies the journal, and checks {@code savedReceipt} before the first answer. An empty journal has lost its entries. */
    synchronized void catchUp(JournalReceipt savedReceipt) {
        tables.catchUp();
        if (!hasAllTables()) {
            hasTotals = tables.computeReadOnly(() -> {
                receipts.checkReceipt(savedReceipt);
                return ledger.hasTotals();
            });
            hasCaughtUp = true;
        }
    }

    /** Returns whether the registry has caught up, has lost nothing, and its journal accepts entries. */
    public boolean isHealthy() {
        return hasAllTables() && tables.isWritable() && findLostReceipt().isEmpty();
    }

    boolean lacksFirstEntries() {
        return hasCaughtUp && !hasAllTables();
    }

    /** Returns a receipt for entries that the journal lacks. While there is one, the registry answers nothing. */
    public Optional<JournalReceipt> findLostReceipt() {
        return receipts.hasSeenLoss() ? tables.computeReadOnly(receipts::findLostReceipt) : Optional.empty();
    }

    long getEntryCount() {
        return tables.getEntryCount();
    }

    /** Returns the count of entries up to the last one that changed any of {@code tableNames}. */
    long getLastChange(String... tableNames) {
        return Stream.of(tableNames).mapToLong(tables::getLastChange).max().orElse(0);
    }

    /** Like {@link #getClusters}, but it also answers while a receipt proves a loss. */
    ClusterHistory readClusters() {
        if (!hasAllTables()) {
            throw new RegistryUnavailableException(RegistryUnavailableException.LOST_ENTRIES);
        }
        return tables.computeReadOnly(clusters::getHistory);
    }

    /** Also answers while a receipt proves a loss. */
    long readLastDepositNumber() {
        return tables.computeReadOnly(ledger::getLastDepositNumber);
    }

    /** Returns whether {@code receipt} is for entries that the journal lacks. */
    boolean provesLoss(JournalReceipt receipt) {
        return tables.computeReadOnly(() -> receipts.provesLoss(receipt));
    }

    /** Returns whether {@code pages} continue another branch than the journal's. */
    boolean isOfOtherBranch(List<JournalPage> pages) {
        return decodeEntries(pages).stream().anyMatch(tables::isOfOtherBranch);
    }

    /** Lets the registry go on without the entries of {@code receipt}, which a majority of the operators must lack. */
    void abandonReceipt(JournalReceipt receipt) {
        tables.computeInTransaction(() -> {
            receipts.abandonReceipt(receipt);
            return true;
        });
    }

    /**
     * Lets the registry go on without the entries of {@link #findLostReceipt} and the {@code credited} deposits, and returns the lines
     * of a report. An interrupted call can be repeated.
     */
    public List<String> acceptLoss(CreditedDeposits credited) {
        return acceptLoss(credited, 0);
    }

    /** The exchange has credited the deposits up to {@code leaderCursor}, whose owners must be known. */
    List<String> acceptLoss(CreditedDeposits credited, long leaderCursor) {
        checkCaughtUp();
        return new LossAcceptance(tables, ledger, receipts, loggedDeposits)
                .acceptLoss(credited, leaderCursor, System.currentTimeMillis());
    }

    /** Keeps the owners of {@code page} in memory for the next {@link #acceptLoss}. */
    void addLoggedOwners(DepositLogs.OwnerPage page) {
        loggedDeposits.addOwners(page);
    }

    /** Voids every receipt for entries that the journal lacks, as {@link #acceptLoss} does. The lost entries may have accepted losses
     * too, but none of {@code historyId}, so the count rises to at least that. */
    void voidLaterReceipts(long historyId) {
        runInTransaction(() -> receipts.acceptLoss(historyId - 1));
    }

    public JournalCompaction createCompaction(JournalCompaction.Thresholds thresholds) {
        return new JournalCompaction(
                this, tables, new DepositPruning(tables, ledger, checkpoints), receipts, thresholds);
    }

    /** Keeps {@code deposits} in memory for the next {@link #acceptLoss}. */
    public DepositLogs.JournalEnd addLoggedDeposits(List<Deposit> deposits) {
        checkCaughtUp();
        loggedDeposits.addDeposits(deposits);
        return tables.computeReadOnly(
                () -> new DepositLogs.JournalEnd(ledger.getLastDepositNumber(), checkpoints.getLatestEpoch()));
    }

    @Override
    public JournalPage getJournalPage(long afterCount, long lastCount) {
        RequestChecks.checkRange("lastCount", lastCount, 1, tables.getEntryCount());
        RequestChecks.checkRange("after", afterCount, 0, lastCount - 1);
        List<JournalEntry> entries = journal.readEntries(afterCount, /* hasAttachments= */ false).stream()
                .takeWhile(entry -> entry.previousHead().entryCount() < lastCount)
                .toList();
        if (entries.isEmpty()) {
            throw new RegistryUnavailableException("a snapshot has replaced the entries up to lastCount=" + lastCount);
        }
        byte[] content =
                new CanonicalWriter().writeList(entries, JournalEntry::writeTo).toBytes();
        JournalHead head = entries.getLast().computeHead();
        return new JournalPage(
                entries.getFirst().previousHead().getHashPrefix(),
                head.entryCount(),
                head.getHashPrefix(),
                content,
                JournalPage.computeTag(content, genesis.walletMasterSecret()));
    }

    @Override
    public long getJournalBase(long entryCount) {
        return tables.getAppliedEntries().getBaseCount(entryCount);
    }

    @Override
    public long restoreJournal(List<JournalPage> pages) {
        return restoreJournal(pages, /* isConfirmed= */ false);
    }

    /** No hash links a returned snapshot to the journal, so it replaces none that the operators have confirmed. */
    long restoreJournal(List<JournalPage> pages, boolean isConfirmed) {
        checkCaughtUp();
        if (lacksFirstEntries() || findLostReceipt().isPresent()) {
            return tables.restoreEntries(
                    decodeEntries(pages),
                    isConfirmed ? Long.MAX_VALUE : tables.computeReadOnly(receipts::getLossCount));
        }
        return tables.getEntryCount();
    }

    private List<JournalEntry> decodeEntries(List<JournalPage> pages) {
        return pages.stream()
                .filter(page -> page.verifyTag(genesis.walletMasterSecret()))
                .flatMap(page -> new CanonicalReader(page.entries()).readList(JournalEntry::readFrom).stream())
                .toList();
    }

    @Override
    public void postKeyChanges(KeyChanges changes) {
        runInTransaction(() -> keys.addChanges(changes));
    }

    @Override
    public KeyChanges getKeyChanges(int afterKeyId) {
        return computeReadOnly(() -> keys.getChanges(afterKeyId));
    }

    @Override
    public JournalReceipt renewReceipt(JournalReceipt earlier) {
        checkCaughtUp();
        return tables.computeReadOnly(() -> {
            receipts.checkReceipt(earlier);
            checkNoLoss();
            return receipts.createReceipt();
        });
    }

    @Override
    public RegistryStatus getStatus() {
        return computeReadOnly(() -> {
            long lastDepositNumber = ledger.getLastDepositNumber();
            long depositedTotal = ledger.getDepositedTotal(lastDepositNumber);
            long paidTotal = ledger.getPaidTotal();
            return new RegistryStatus(
                    genesis.exchangeId(),
                    genesis.isFaucetEnabled(),
                    depositedTotal - paidTotal,
                    depositedTotal,
                    paidTotal,
                    lastDepositNumber,
                    checkpoints.getLatestEpoch());
        });
    }

    @Override
    public List<Deposit> getDeposits(long afterNumber, int limit) {
        return computeReadOnly(() -> ledger.getDeposits(afterNumber, limit));
    }

    @Override
    public List<Deposit> getDepositsWithRequests(long afterNumber, int limit) {
        return computeReadOnly(() -> ledger.getDepositsWithRequests(afterNumber, limit));
    }

    @Override
    public Wallet getWallet(int accountId) {
        return computeReadOnly(() -> ledger.getWallet(accountId));
    }

    @Override
    public FundingReceipt fundAccounts(FundingRequest request) {
        request.grants().stream()
                .map(Grant::accountId)
                .filter(Limits::isEngineId)
                .distinct()
                .forEach(this::checkEngineId);
        return computeInTransaction(() -> {
            request.grants().stream().mapToInt(Grant::accountId).max().ifPresent(accountIdLimit::checkDeposit);
            return ledger.fundAccounts(request);
        });
    }

    /** The engine's range has no wallets, except for the ids that were in use before it was reserved. */
    private void checkEngineId(int accountId) {
        if (!computeReadOnly(() -> ledger.hasWallet(accountId))
                && balances.findProof(accountId)
                        .filter(proof -> proof.ownerId() == accountId)
                        .isEmpty()) {
            throw new RegistryRefusalException(
                    RefusalCode.INVALID_REQUEST,
                    "accountId=" + accountId + " is in [" + Limits.FIRST_ENGINE_ID + ", " + Limits.LAST_ENGINE_ID
                            + "], which is reserved for sub-accounts; fund the owner, and transfer from its account");
        }
    }

    @Override
    public Deposit depositFunds(DepositRequest request) {
        return computeInTransaction(() -> {
            accountIdLimit.checkDeposit(request.accountId());
            return ledger.depositFunds(request);
        });
    }

    @Override
    public Optional<Wallet> findOwnerWallet(VerifyingKey ownerKey) {
        return computeReadOnly(() -> ledger.findOwnerWallet(ownerKey));
    }

    @Override
    public Wallet fundOwner(OwnerFundingRequest request) {
        return computeInTransaction(() -> ledger.fundOwner(request));
    }

    @Override
    public Deposit depositOwnerFunds(OwnerDepositRequest request) {
        return computeInTransaction(() -> {
            accountIdLimit.checkDeposit(request.accountId());
            return ledger.depositOwnerFunds(request);
        });
    }

    @Override
    public OptionalInt postCheckpoint(CheckpointSubmission submission) {
        // Other requests may run while the leaves are hashed.
        LeafPages submittedPages = LeafPages.hashPages(submission.leaves());
        return computeInTransaction(() -> {
            clusters.confirmSigners(submission.certificate());
            return checkpoints.addCheckpoint(submission, submittedPages);
        });
    }

    @Override
    public Optional<CheckpointCertificate> findCheckpoint(long epoch) {
        return computeReadOnly(() -> checkpoints.findCheckpoint(epoch));
    }

    @Override
    public List<CheckpointCertificate> getCheckpoints(long afterEpoch, int limit) {
        return computeReadOnly(() -> checkpoints.getCheckpoints(afterEpoch, limit));
    }

    @Override
    public ClusterHistory getClusters() {
        return computeReadOnly(clusters::getHistory);
    }

    @Override
    public void postApproval(SignedApproval approval) {
        runInTransaction(() -> clusters.addApproval(approval));
    }

    @Override
    public void postAnnouncement(SignedAnnouncement announcement) {
        runInTransaction(() -> {
            clusters.addAnnouncement(announcement, checkpoints.getLatestEpoch());
            // This reads every deposit, so it follows the check of the signature. A refusal rolls back.
        });
    }

    @Override
    public void postAbort(AbortCertificate certificate) {
        runInTransaction(() -> clusters.abortAnnouncement(certificate));
    }

    @Override
    public Optional<WithdrawalProof> findWithdrawalProof(int accountId) {
        return computeReadOnly(() -> checkpoints.findWithdrawalProof(accountId));
    }

    @Override
    public BalancePart.Progress postBalances(BalancePart part) {
        return balances.addPart(part);
    }

    @Override
    public Optional<BalanceProof> findBalanceProof(BalanceRequest request) {
        var access = new BalanceAccess(genesis, id -> computeReadOnly(() -> new OwnerTable(tables).findOwnerKey(id)));
        return access.findProof(request, balances);
    }

    /** Returns the latest registered epoch that commits to balances, or {@link RegistryStatus#NO_EPOCH}. */
    long getLatestBalanceEpoch() {
        return computeReadOnly(checkpoints::getLatestBalanceEpoch);
    }

    BalanceStore getBalances() {
        return balances;
    }

    @Override
    public ClaimReceipt claimWithdrawal(WithdrawalProof proof) {
        return computeInTransaction(() -> {
            checkpoints.checkProof(proof);
            return ledger.payWithdrawal(proof.leaf());
        });
    }

    @Override
    public void close() {
        tables.close();
    }

    private boolean hasAllTables() {
        return hasTotals && tables.getAppliedEntries().isComplete();
    }

    <T> T computeInTransaction(Supplier<T> body) {
        checkCaughtUp();
        return tables.computeInTransaction(() -> {
            checkNoLoss();
            return body.get();
        });
    }

    private <T> T computeReadOnly(Supplier<T> body) {
        checkCaughtUp();
        return tables.computeReadOnly(() -> {
            checkNoLoss();
            return body.get();
        });
    }

    private void checkCaughtUp() {
        if (!hasCaughtUp) {
            throw new RegistryUnavailableException("the registry has not read its journal yet");
        }
    }

    private void checkNoLoss() {
        if (!ledger.hasTotals() || receipts.findLostReceipt().isPresent()) {
            throw new RegistryUnavailableException(RegistryUnavailableException.LOST_ENTRIES);
        }
    }

    private void runInTransaction(Runnable body) {
        computeInTransaction(() -> {
            body.run();
            return true;
        });
    }

    static String readSchema() {
        try (InputStream schema = Objects.requireNonNull(SqliteRegistry.class.getResourceAsStream("tables.sql"))) {
            return new String(schema.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
