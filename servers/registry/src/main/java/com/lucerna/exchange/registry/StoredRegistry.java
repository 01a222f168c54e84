package com.lucerna.exchange.registry;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.registry.journal.FileJournal;
import com.lucerna.exchange.registry.journal.VersionOneDatabase;
import com.lucerna.exchange.registry.replication.RaftJournal;
import com.lucerna.exchange.registry.replication.Replication;
import com.lucerna.exchange.settlement.BalancePart;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.RegistryException;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.agrona.CloseHelper;
import org.agrona.concurrent.SystemNanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One replica: a {@link SqliteRegistry} on a replicated file, with the rules for when an empty file may start a journal. */
public final class StoredRegistry implements AutoCloseable {
    private static final long BALANCE_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** What a leader has learned from the operators. A new term starts without it, because its journal may be older. */
    private record Leadership(
            long term,
            JournalConfirmation confirmation,
            ReceiptQuorum quorum,
            Routes routes,
            JournalCompaction compaction) {
        Optional<String> findAlarm() {
            return confirmation.findAlarm().or(quorum::findAlarm);
        }
    }

    private final RegistryGenesis genesis;
    private final FileJournal local;
    private final Replication replication;
    private final VersionOneDatabase versionOneDatabase;
    private final Path markerFile;
    private final SqliteRegistry registry;
    private final Path lostReceiptFile;
    private volatile JournalReceipt savedReceipt;
    private volatile @Nullable Leadership leadership;
    private volatile JournalCompaction.Thresholds compactionThresholds = JournalCompaction.Thresholds.DEFAULT;
    private volatile boolean isMigrated;
    private volatile boolean hasJoined;
    private boolean isMarked;

    /** Opens no journal yet. {@code markerFile} exists once this replica has held an entry. */
    public StoredRegistry(
            Path databaseFile,
            Path markerFile,
            RegistryGenesis genesis,
            Function<FileJournal, Replication> replicationFactory) {
        this.genesis = genesis;
        this.markerFile = markerFile;
        lostReceiptFile = databaseFile.resolveSibling("lost-receipt.json");
        savedReceipt = JournalReceipt.readFile(lostReceiptFile);
        local = new FileJournal(databaseFile, genesis.exchangeId());
        replication = replicationFactory.apply(local);
        versionOneDatabase = new VersionOneDatabase(databaseFile, genesis.exchangeId());
        registry = new SqliteRegistry(replication.getJournal(), genesis);
        registry.getBalances().openFile(databaseFile.resolveSibling("balances"));
    }

    public static StoredRegistry openReplica(Deployment deployment, int replicaId, RegistryGenesis genesis) {
        String nodeName = RegistryReplicas.getNodeName(replicaId);
        return new StoredRegistry(
                deployment.getDataDirectory(nodeName).resolve(SqliteRegistry.DATABASE_FILE_NAME),
                deployment.getKeys(nodeName).getDatabaseMarker(),
                genesis,
                local -> RaftJournal.createReplication(deployment, replicaId, local));
    }

    public SqliteRegistry getRegistry() {
        return registry;
    }

    FileJournal getLocalJournal() {
        return local;
    }

    Replication getReplication() {
        return replication;
    }

    /** Reads the manifest file, and returns the version whose revocations both {@code server} and the replicas' links enforce. */
    public long reloadManifestVersion(RegistryServer server) {
        return Math.min(server.reloadManifestVersion(), replication.reloadManifestVersion());
    }

    public boolean isLeader() {
        return replication.getLeaderTerm() != Replication.NO_TERM;
    }

    public boolean isReady() {
        return registry.isHealthy() && replication.isReady();
    }

    /**
     * Brings the tables up to date, so that a follower can take over at once. One thread calls it periodically.
     *
     * @throws RegistryUnavailableException if the journal cannot be used at present
     * @throws UserInputException if the replica must not run on this journal
     */
    public void catchUp() {
        replication.joinReplicas(this::startJournal);
        registry.catchUp(savedReceipt);
        registry.findLostReceipt()
                .filter(receipt -> !receipt.equals(savedReceipt))
                .ifPresent(this::saveLostReceipt);
        if (!isMarked && !registry.lacksFirstEntries()) {
            if (!Files.exists(markerFile)) {
                SecretFiles.createPrivateFile(
                        markerFile, "While this file exists, the registry does not create a new database.\n");
            }
            versionOneDatabase.markObsolete();
            isMarked = true;
        }
        hasJoined = true;
        replication.markTablesBuilt();
        long term = replication.getLeaderTerm();
        if (term != Replication.NO_TERM) {
            compactJournal(startLeadership(term));
        }
    }

    /** Takes effect in the next leadership. */
    void setCompactionThresholds(JournalCompaction.Thresholds thresholds) {
        compactionThresholds = thresholds;
    }

    /** Each step waits for the receipts of the last, so the operators' copies keep up, and a majority has each snapshot that ends. */
    private void compactJournal(Leadership current) {
        JournalCompaction compaction = current.compaction();
        if (compaction.isDue()
                && registry.isHealthy()
                && current.confirmation().hasReached(JournalConfirmation.Stage.COMPLETE)
                && current.quorum().isCovered(compaction.getLastStepCount(), ReceiptQuorum.Purpose.TRANSFER)) {
            compaction.runStep();
        }
    }

    /** Keeps a follower's balances as new as the leader's, so that it serves proofs if it takes over. It needs a daemon thread of its own. */
    public void copyBalancesUntilInterrupt(HttpRegistry leader) {
        BalanceStore balances = registry.getBalances();
        for (int pageIndex = 0; !Thread.currentThread().isInterrupted(); ) {
            try {
                Optional<BalancePart> part = isLeader() || !hasJoined
                        ? Optional.empty()
                        : leader.findBalancePart(balances.getEpoch(), pageIndex);
                pageIndex = part.isEmpty()
                        ? 0
                        : balances.addPart(part.get()).nextPageIndex()
                                % part.get().pageCount();
            } catch (RegistryException _) {
                // The leader is unavailable, or this replica lacks the checkpoint so far.
                pageIndex = 0;
            }
            if (pageIndex == 0) {
                LockSupport.parkNanos(BALANCE_POLL_INTERVAL_NS);
            }
        }
    }

    /** Returns the leader's routes, whose tables hold every entry that was committed before this call. */
    Routes confirmLeadership() {
        long term = hasJoined ? replication.confirmLeaderTerm() : Replication.NO_TERM;
        if (term == Replication.NO_TERM) {
            throw new RegistryUnavailableException(
                    RegistryUnavailableException.NOT_LEADER + (hasJoined ? "" : " before it has read its journal"));
        }
        return startLeadership(term).routes();
    }

    private synchronized Leadership startLeadership(long term) {
        Leadership current = leadership;
        if (current != null && current.term() >= term) {
            return current;
        }
        replication.getJournal().appendEntries(List.of());
        registry.catchUp(savedReceipt);
        var confirmation = new JournalConfirmation(registry, genesis.walletMasterSecret(), SystemNanoClock.INSTANCE);
        if (isMigrated && current == null) {
            confirmation.markMigrated();
        }
        confirmation.markStarted();
        var quorum = new ReceiptQuorum(registry, SystemNanoClock.INSTANCE, ReceiptQuorum.COVERAGE_TIMEOUT);
        current = new Leadership(
                term,
                confirmation,
                quorum,
                new ConfirmingRoutes(registry, confirmation, quorum),
                registry.createCompaction(compactionThresholds));
        leadership = current;
        return current;
    }

    /** A second new journal would reuse deposit numbers and pay withdrawals again. */
    private void startJournal() {
        isMigrated = versionOneDatabase.importRows(local);
        if (!isMigrated && !Files.exists(markerFile)) {
            try (var founder = new SqliteRegistry(local, genesis)) {
                founder.catchUp();
            }
        }
    }

    public List<String> listAlarms() {
        if (registry.lacksFirstEntries()) {
            return List.of(
                    "CRITICAL: the journal is missing, empty or damaged, but this registry has run before. Start the other replicas and the operators, which return it, or restore it from a backup.");
        }
        return registry
                .findLostReceipt()
                .map(
                        receipt -> "CRITICAL: the journal lacks confirmed entries: it has entryCount="
                                + registry.getEntryCount() + " of " + receipt.entryCount()
                                + ", which end at lastDepositNumber=" + receipt.lastDepositNumber()
                                + ". Start the operators, which return them, or follow the runbook 'Registry has lost entries'.")
                .or(() -> Optional.ofNullable(leadership)
                        .filter(current -> current.term() == replication.getLeaderTerm())
                        .flatMap(Leadership::findAlarm))
                .or(replication::findAlarm)
                .stream()
                .toList();
    }

    /** The file keeps the evidence across a restart, after which its operator may be down. */
    private void saveLostReceipt(JournalReceipt receipt) {
        listAlarms().forEach(LoggerFactory.getLogger(StoredRegistry.class)::error);
        DurableFiles.replaceFile(
                lostReceiptFile, RegistryJson.MAPPER.writeValueAsString(receipt), DurableFiles.Access.PRIVATE);
        savedReceipt = receipt;
    }

    @Override
    public void close() {
        // An append in progress holds the tables until the replication ends.
        CloseHelper.closeAll(replication.getJournal(), registry);
    }
}
