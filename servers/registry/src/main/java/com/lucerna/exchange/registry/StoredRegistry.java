package com.lucerna.exchange.registry;

import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.registry.journal.FileJournal;
import com.lucerna.exchange.registry.journal.Journal;
import com.lucerna.exchange.registry.journal.MirroredJournal;
import com.lucerna.exchange.registry.journal.VersionOneDatabase;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** A {@link SqliteRegistry} on a file and a mirror, with the rules for when two empty copies may start a journal. */
public final class StoredRegistry implements AutoCloseable {
    /** Each operator presents its receipt five times a second. */
    private static final Duration RECEIPT_TIMEOUT = Duration.ofSeconds(2);

    private final Journal local;
    private final Journal mirror;
    private final MirroredJournal journal;
    private final VersionOneDatabase versionOneDatabase;
    private final Path markerFile;
    private final SqliteRegistry registry;
    private final Path lostReceiptFile;
    private JournalReceipt savedReceipt;
    private boolean hasStarted;

    /** Null until the registry has caught up. */
    private volatile @Nullable Long transferStartNs;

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
        // A second new journal would reuse deposit numbers and pay withdrawals again.
        if (!hasStarted
                && journal.synchronizeCopies().entryCount() == 0
                && !versionOneDatabase.importRows(local)
                && Files.exists(markerFile)) {
            throw new UserInputException(
                    local + " and its mirror " + mirror
                            + " are both missing, empty or damaged, but this registry has run before; restore it from a backup");
        }
        if (transferStartNs == null && journal.synchronizeCopies().entryCount() == 0) {
            transferStartNs = System.nanoTime();
        }
        registry.catchUp(savedReceipt);
        if (transferStartNs == null) {
            transferStartNs = System.nanoTime() + RECEIPT_TIMEOUT.toNanos();
        }
        registry.findLostReceipt()
                .filter(receipt -> !receipt.equals(savedReceipt))
                .ifPresent(this::saveLostReceipt);
        if (!hasStarted) {
            if (!Files.exists(markerFile)) {
                SecretFiles.createPrivateFile(
                        markerFile, "While this file exists, the registry does not create a new database.\n");
            }
            versionOneDatabase.markObsolete();
            hasStarted = true;
        }
    }

    /** Delays a transfer after a restart, until the operators that are up have had time to prove that both copies are old. */
    public void waitForReceipts() {
        Long startNs = transferStartNs;
        if (startNs == null) {
            throw new RegistryUnavailableException("the registry is starting");
        }
        while (startNs - System.nanoTime() > 0) {
            LockSupport.parkNanos(startNs - System.nanoTime());
        }
    }

    public List<String> listAlarms() {
        return registry.findLostReceipt().stream()
                .map(receipt -> "CRITICAL: both copies of the journal lack confirmed entries, up to entryCount="
                        + receipt.entryCount() + " lastDepositNumber=" + receipt.lastDepositNumber()
                        + ". Put back a newer copy, or run 'lucerna registry --accept-loss'.")
                .toList();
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
