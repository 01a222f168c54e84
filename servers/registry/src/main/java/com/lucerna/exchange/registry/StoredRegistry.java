package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.registry.journal.FileJournal;
import com.lucerna.exchange.registry.journal.Journal;
import com.lucerna.exchange.registry.journal.MirroredJournal;
import com.lucerna.exchange.registry.journal.VersionOneDatabase;
import com.lucerna.exchange.settlement.ClusterReceipt;
import com.lucerna.exchange.settlement.DepositReceipt;
import com.lucerna.exchange.settlement.DepositReceiptFile;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.concurrent.SystemNanoClock;
import org.slf4j.LoggerFactory;

/** A {@link SqliteRegistry} on a file and a mirror, with the rules for when two empty copies may start a journal. */
public final class StoredRegistry implements AutoCloseable {
    private final Journal local;
    private final Journal mirror;
    private final MirroredJournal journal;
    private final VersionOneDatabase versionOneDatabase;
    private final Path markerFile;
    private final SqliteRegistry registry;
    private final Path lostReceiptFile;
    private final DepositReceiptFile lostDepositFile;
    private final Path lostClusterFile;
    private ClusterReceipt savedClusters;
    private final JournalConfirmation confirmation;
    private final ReceiptQuorum quorum;
    private final Digest secret;
    private final Set<Digest> savedDepositTags = new HashSet<>();
    private JournalReceipt savedReceipt;
    private boolean hasStarted;

    /** Opens no journal yet. {@code markerFile} exists once the registry has run. */
    public StoredRegistry(Path databaseFile, Journal mirror, Path markerFile, RegistryGenesis genesis) {
        this.mirror = mirror;
        this.markerFile = markerFile;
        lostReceiptFile = databaseFile.resolveSibling("lost-receipt.json");
        savedReceipt = JournalReceipt.readFile(lostReceiptFile);
        local = new FileJournal(databaseFile, genesis.exchangeId());
        journal = new MirroredJournal(local, mirror);
        versionOneDatabase = new VersionOneDatabase(databaseFile, genesis.exchangeId());
        registry = new SqliteRegistry(journal, genesis);
        lostDepositFile = new DepositReceiptFile(databaseFile.resolveSibling("lost-deposits.jsonl"));
        lostClusterFile = databaseFile.resolveSibling("lost-clusters.json");
        savedClusters = ClusterReceipt.readFile(lostClusterFile);
        secret = genesis.walletMasterSecret();
        confirmation = new JournalConfirmation(registry, secret, SystemNanoClock.INSTANCE);
        quorum = new ReceiptQuorum(registry, SystemNanoClock.INSTANCE, ReceiptQuorum.COVERAGE_TIMEOUT);
    }

    ReceiptQuorum getQuorum() {
        return quorum;
    }

    JournalConfirmation getConfirmation() {
        return confirmation;
    }

    /** Returns whether both copies are up to date, and no check of the journal has been refusing changes for long. */
    public boolean isAcceptingChanges() {
        return registry.isHealthy()
                && confirmation.findAlarm().or(quorum::findAlarm).isEmpty();
    }

    public SqliteRegistry getRegistry() {
        return registry;
    }

    public long getCopiedEntryCount() {
        return journal.getCopiedEntryCount();
    }

    /**
     * Brings the registry and both copies up to date. One thread calls it periodically.
     *
     * @throws RegistryUnavailableException if a copy cannot be used at present
     * @throws UserInputException if the registry must not run on these copies
     */
    public void catchUp() {
        if (!hasStarted && journal.synchronizeCopies().entryCount() == 0) {
            startJournal();
        }
        registry.catchUp(savedReceipt);
        if (!hasStarted) {
            registry.postClusterReceipt(savedClusters);
            lostDepositFile.readReceipts(receipt -> {
                registry.postDepositReceipt(receipt);
                if (receipt.verifyTag(secret)) {
                    savedDepositTags.add(receipt.tag());
                }
            });
        }
        saveLostDeposits();
        saveLostClusters();
        registry.findLostReceipt()
                .filter(receipt -> !receipt.equals(savedReceipt))
                .ifPresent(this::saveLostReceipt);
        if (!hasStarted) {
            if (!Files.exists(markerFile)) {
                SecretFiles.createPrivateFile(
                        markerFile, "While this file exists, the registry does not create a new database.\n");
            }
            versionOneDatabase.markObsolete();
            confirmation.markStarted();
            hasStarted = true;
        }
    }

    private void startJournal() {
        if (versionOneDatabase.importRows(local)) {
            confirmation.markMigrated();
        } else if (Files.exists(markerFile)) {
            // A second new journal would reuse deposit numbers and pay withdrawals again.
            throw new UserInputException(
                    local + " and its mirror " + mirror
                            + " are both missing, empty or damaged, but this registry has run before; restore it from a backup");
        } else {
            confirmation.markNewJournal();
        }
    }

    public List<String> listAlarms() {
        return registry
                .findLostReceipt()
                .map(receipt -> "CRITICAL: both copies of the journal lack confirmed entries, up to entryCount="
                        + receipt.entryCount() + " lastDepositNumber=" + receipt.lastDepositNumber()
                        + "; operators have returned the deposits up to number="
                        + registry.listLostDeposits().stream()
                                .mapToLong(DepositReceipt::getLastNumber)
                                .max()
                                .orElse(0)
                        + ". Put back a newer copy, or run 'lucerna registry --accept-loss'.")
                .or(confirmation::findAlarm)
                .or(quorum::findAlarm)
                .stream()
                .toList();
    }

    /** The file passes the deposits to the process that accepts the loss. */
    private void saveLostDeposits() {
        List<DepositReceipt> unsaved = registry.listLostDeposits().stream()
                .filter(receipt -> !savedDepositTags.contains(receipt.tag()))
                .toList();
        if (!unsaved.isEmpty()) {
            lostDepositFile.appendReceipts(unsaved);
            unsaved.forEach(receipt -> savedDepositTags.add(receipt.tag()));
        }
    }

    private void saveLostClusters() {
        ClusterReceipt returned = registry.getReturnedClusterReceipt();
        if (!returned.equals(savedClusters) && registry.findLostReceipt().isPresent()) {
            returned.writeFile(lostClusterFile);
            savedClusters = returned;
        }
    }

    /** The file keeps the registry from answering after a restart while no operator is up. */
    private void saveLostReceipt(JournalReceipt receipt) {
        listAlarms().forEach(LoggerFactory.getLogger(StoredRegistry.class)::error);
        DurableFiles.replaceFile(
                lostReceiptFile, RegistryJson.MAPPER.writeValueAsString(receipt), DurableFiles.Access.PRIVATE);
        savedReceipt = receipt;
    }

    @Override
    public void close() {
        registry.close();
    }
}
