package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.AbortCertificate;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.SignedAnnouncement;
import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.checkpoint.WithdrawalTree;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.CheckpointSubmission;
import com.lucerna.exchange.settlement.ClaimReceipt;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.DepositRequest;
import com.lucerna.exchange.settlement.FundingReceipt;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryStatus;
import com.lucerna.exchange.settlement.Wallet;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The registry itself. Each call is one SQLite transaction; it starts no thread and reads no clock. */
public final class SqliteRegistry implements Registry, AutoCloseable {
    public static final String DATABASE_FILE_NAME = "registry.db";

    private final Database database;
    private final RegistryGenesis genesis;
    private final Ledger ledger;
    private final ClusterTable clusters;
    private final CheckpointTable checkpoints;

    SqliteRegistry(Database database, RegistryGenesis genesis) {
        this.database = database;
        this.genesis = genesis;
        ledger = new Ledger(database, genesis);
        clusters = new ClusterTable(database, genesis);
        checkpoints = new CheckpointTable(database, ledger);
        try {
            database.runInTransaction(this::initializeDatabase);
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
    }

    /** Opens {@code databaseFile}, and creates it if it does not exist. */
    public static SqliteRegistry openFile(Path databaseFile, RegistryGenesis genesis) {
        return new SqliteRegistry(new Database(databaseFile.toAbsolutePath().toString()), genesis);
    }

    /** Creates a registry that loses its contents when it is closed, for simulations. */
    public static SqliteRegistry createInMemory(RegistryGenesis genesis) {
        return new SqliteRegistry(new Database(":memory:"), genesis);
    }

    /** Writes a consistent copy of a database, which may be in use, to the new file {@code targetFile}. */
    public static void copyDatabase(Path databaseFile, Path targetFile) {
        try (var source = new Database(databaseFile.toAbsolutePath().toString())) {
            source.executeUpdate("VACUUM INTO ?", targetFile.toAbsolutePath().toString());
        }
    }

    @Override
    public RegistryStatus getStatus() {
        return database.computeInTransaction(() -> {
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
        return database.computeInTransaction(() -> ledger.getDeposits(afterNumber, limit));
    }

    @Override
    public Wallet getWallet(int accountId) {
        return database.computeInTransaction(() -> ledger.getWallet(accountId));
    }

    @Override
    public FundingReceipt fundAccounts(FundingRequest request) {
        return database.computeInTransaction(() -> ledger.fundAccounts(request));
    }

    @Override
    public Deposit depositFunds(DepositRequest request) {
        return database.computeInTransaction(() -> ledger.depositFunds(request));
    }

    @Override
    public void postCheckpoint(CheckpointSubmission submission) {
        // Hashing millions of leaves takes seconds, in which other requests may run.
        var tree = new WithdrawalTree(submission.leaves());
        database.runInTransaction(() -> {
            clusters.confirmSigners(submission.certificate());
            checkpoints.addCheckpoint(submission.certificate(), tree);
        });
    }

    @Override
    public Optional<CheckpointCertificate> findCheckpoint(long epoch) {
        return database.computeInTransaction(() -> checkpoints.findCheckpoint(epoch));
    }

    @Override
    public List<CheckpointCertificate> getCheckpoints(long afterEpoch, int limit) {
        return database.computeInTransaction(() -> checkpoints.getCheckpoints(afterEpoch, limit));
    }

    @Override
    public ClusterHistory getClusters() {
        return database.computeInTransaction(clusters::getHistory);
    }

    @Override
    public void postAnnouncement(SignedAnnouncement announcement) {
        database.runInTransaction(() -> clusters.addAnnouncement(announcement, checkpoints.getLatestEpoch()));
    }

    @Override
    public void postAbort(AbortCertificate certificate) {
        database.runInTransaction(() -> clusters.abortAnnouncement(certificate));
    }

    @Override
    public Optional<WithdrawalProof> findWithdrawalProof(int accountId) {
        return database.computeInTransaction(() -> checkpoints.findWithdrawalProof(accountId));
    }

    @Override
    public ClaimReceipt claimWithdrawal(WithdrawalProof proof) {
        return database.computeInTransaction(() -> {
            checkpoints.checkProof(proof);
            return ledger.payWithdrawal(proof.leaf());
        });
    }

    @Override
    public void close() {
        database.close();
    }

    private void initializeDatabase() {
        if (database.createSchema()) {
            database.executeUpdate("INSERT INTO totals VALUES (?, 0, 0)", genesis.exchangeId());
            clusters.insertInitialCluster();
        }
        String storedId = database.findRow(row -> row.getString(1), "SELECT exchange_id FROM totals")
                .orElseThrow();
        if (!storedId.equals(genesis.exchangeId())) {
            throw new UserInputException(
                    "the registry database belongs to exchangeId=" + storedId + ", expected=" + genesis.exchangeId());
        }
    }
}
