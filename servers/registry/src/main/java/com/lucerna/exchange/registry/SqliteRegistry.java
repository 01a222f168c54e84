package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.AbortCertificate;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.LeafPages;
import com.lucerna.exchange.checkpoint.SignedAnnouncement;
import com.lucerna.exchange.checkpoint.SignedApproval;
import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.registry.journal.MemoryJournal;
import com.lucerna.exchange.registry.journal.MirroredJournal;
import com.lucerna.exchange.settlement.CheckpointSubmission;
import com.lucerna.exchange.settlement.ClaimReceipt;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.ClusterReceipt;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.DepositReceipt;
import com.lucerna.exchange.settlement.DepositRequest;
import com.lucerna.exchange.settlement.FundingReceipt;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.KeyChanges;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryStatus;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.settlement.Wallet;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;

/** The registry itself. Each call is one transaction; it starts no thread and reads no clock. */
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
    private final DepositReceipts depositReceipts;
    private final ClusterReceipts clusterReceipts;
    private volatile boolean hasCaughtUp;

    /** Creates a registry that answers nothing until {@link #catchUp} has succeeded. */
    public SqliteRegistry(MirroredJournal journal, RegistryGenesis genesis) {
        this.genesis = genesis;
        tables = new JournaledTables(journal, genesis.exchangeId(), readSchema());
        var fundings = new FundingTable(tables);
        var walletRequests = new WalletRequests(tables);
        ledger = new Ledger(tables, fundings, walletRequests, genesis);
        clusters = new ClusterTable(tables, genesis);
        checkpoints = new CheckpointTable(tables, ledger);
        accountIdLimit = new AccountIdLimit(tables, clusters, checkpoints);
        keys = new KeyTable(tables);
        receipts = new Receipts(tables, ledger, genesis.walletMasterSecret());
        clusterReceipts = new ClusterReceipts(clusters, receipts, genesis.walletMasterSecret());
        depositReceipts = new DepositReceipts(
                ledger,
                fundings,
                walletRequests,
                new WalletTotals(tables, walletRequests),
                genesis.walletMasterSecret());
    }

    /** Creates a registry that loses its contents when it is closed, for tests. */
    public static SqliteRegistry createInMemory(RegistryGenesis genesis) {
        var registry = new SqliteRegistry(
                new MirroredJournal(new MemoryJournal(genesis.exchangeId()), new MemoryJournal(genesis.exchangeId())),
                genesis);
        registry.catchUp();
        return registry;
    }

    /** Repairs and applies the journal. If both of its copies are empty at the first call, the exchange is new. */
    public void catchUp() {
        catchUp(JournalReceipt.NONE);
    }

    /** Also checks {@code savedReceipt} before the first answer. */
    synchronized void catchUp(JournalReceipt savedReceipt) {
        tables.catchUp();
        if (!hasCaughtUp) {
            if (!tables.computeInTransaction(() -> initializeTables(savedReceipt))) {
                throw new UserInputException("the journal holds only part of a migrated database; migrate that again");
            }
            hasCaughtUp = true;
        }
    }

    /** Returns whether the registry has caught up, has lost nothing, and both copies of its journal accept entries. */
    public boolean isHealthy() {
        return hasCaughtUp && tables.isWritable() && findLostReceipt().isEmpty();
    }

    /** Returns a receipt for entries that both copies lack. While there is one, the registry answers nothing. */
    public Optional<JournalReceipt> findLostReceipt() {
        return receipts.hasSeenLoss() ? tables.computeReadOnly(receipts::findLostReceipt) : Optional.empty();
    }

    long getEntryCount() {
        return tables.getEntryCount();
    }

    List<DepositReceipt> listLostDeposits() {
        return depositReceipts.hasLostReceipts()
                ? tables.computeReadOnly(depositReceipts::listLostReceipts)
                : List.of();
    }

    /** Lets the registry go on without the entries of {@link #findLostReceipt}, and returns the lines of a report. */
    public List<String> acceptLoss() {
        return acceptLoss(0, 0);
    }

    /** Also covers the deposits that the exchange has credited up to {@code depositCursor}, whose sum is {@code creditedTotal}. */
    public List<String> acceptLoss(long depositCursor, long creditedTotal) {
        return tables.computeInTransaction(() -> {
            JournalReceipt receipt = receipts.findLostReceipt().orElse(JournalReceipt.NONE);
            long lastNumber = ledger.getLastDepositNumber();
            long missingCount = depositCursor - lastNumber;
            if (missingCount <= 0 && receipt.equals(JournalReceipt.NONE)) {
                throw new UserInputException("no receipt shows that the registry has lost entries");
            }
            if (missingCount > 0
                    && (missingCount > Integer.MAX_VALUE
                            || creditedTotal - ledger.getDepositedTotal(lastNumber) < missingCount)) {
                throw new UserInputException("depositCursor=" + depositCursor + " and depositedTotal=" + creditedTotal
                        + " units do not continue the registry's lastDepositNumber=" + lastNumber
                        + " and depositedTotal=" + ledger.getDepositedTotal(lastNumber));
            }
            List<String> report = new ArrayList<>(
                    depositCursor > receipt.lastDepositNumber()
                            ? depositReceipts.restoreDeposits(depositCursor, creditedTotal)
                            : depositReceipts.restoreDeposits(receipt.lastDepositNumber(), receipt.depositedTotal()));
            report.addAll(clusterReceipts.restoreClusters());
            report.add(
                    "Other changes of wallets after entry_count=" + tables.getEntryCount()
                            + " are lost: repeat the later fundings of wallets and the later claims. They settle a wallet_debt first.");
            receipts.acceptLoss(receipt);
            return report;
        });
    }

    @Override
    public DepositReceipt.Page getDepositReceipts(long afterNumber) {
        return computeReadOnly(() -> {
            long checkpointedNumber = checkpoints
                    .findCheckpoint(checkpoints.getLatestEpoch())
                    .map(certificate -> certificate.checkpoint().depositCursor())
                    .orElse(0L);
            return new DepositReceipt.Page(
                    checkpointedNumber, depositReceipts.createReceipts(Math.max(afterNumber, checkpointedNumber)));
        });
    }

    @Override
    public DepositReceipt.Page getWalletTotals(long checkpointedNumber, long afterAccountId) {
        return computeReadOnly(() -> depositReceipts.createTotalsPage(checkpointedNumber, afterAccountId));
    }

    @Override
    public DepositReceipt.Page getFundings(long checkpointedNumber, long afterNumber) {
        return computeReadOnly(() -> depositReceipts.createFundingsPage(checkpointedNumber, afterNumber));
    }

    @Override
    public DepositReceipt.Acknowledgment postDepositReceipt(DepositReceipt receipt) {
        checkCaughtUp();
        return tables.computeReadOnly(() -> {
            depositReceipts.addReceipt(receipt);
            return new DepositReceipt.Acknowledgment(ledger.getLastDepositNumber());
        });
    }

    @Override
    public ClusterReceipt getClusterReceipt() {
        return computeReadOnly(clusterReceipts::createReceipt);
    }

    @Override
    public void postClusterReceipt(ClusterReceipt receipt) {
        checkCaughtUp();
        tables.computeReadOnly(() -> {
            clusterReceipts.addReceipt(receipt);
            return true;
        });
    }

    @Override
    public void postKeyChanges(KeyChanges changes) {
        runInTransaction(() -> keys.addChanges(changes));
    }

    @Override
    public KeyChanges getKeyChanges() {
        return computeReadOnly(keys::getChanges);
    }

    ClusterReceipt getReturnedClusterReceipt() {
        return clusterReceipts.getLatestReceipt();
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
    public Wallet getWallet(int accountId) {
        return computeReadOnly(() -> ledger.getWallet(accountId));
    }

    @Override
    public FundingReceipt fundAccounts(FundingRequest request) {
        return computeInTransaction(() -> {
            request.grants().stream().mapToInt(Grant::accountId).max().ifPresent(accountIdLimit::checkDeposit);
            return ledger.fundAccounts(request);
        });
    }

    @Override
    public Deposit depositFunds(DepositRequest request) {
        return computeInTransaction(() -> {
            accountIdLimit.checkDeposit(request.accountId());
            return ledger.depositFunds(request);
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
            accountIdLimit.checkAnnouncement(announcement.announcement());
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

    /** Returns whether the tables are complete. */
    private boolean initializeTables(JournalReceipt savedReceipt) {
        receipts.checkReceipt(savedReceipt);
        if (tables.isEmpty()) {
            ledger.putTotals(0, 0);
            clusters.insertInitialCluster();
        }
        return ledger.hasTotals();
    }

    private <T> T computeInTransaction(Supplier<T> body) {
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
            throw new RegistryUnavailableException("the registry has not caught up with its mirror yet");
        }
    }

    private void checkNoLoss() {
        if (receipts.findLostReceipt().isPresent()) {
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
