package com.lucerna.exchange.registry;

import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.registry.journal.FileJournal;
import com.lucerna.exchange.registry.journal.Journal;
import com.lucerna.exchange.registry.journal.MirroredJournal;
import com.lucerna.exchange.registry.journal.VersionOneDatabase;
import java.nio.file.Files;
import java.nio.file.Path;

/** A {@link SqliteRegistry} on a file and a mirror, with the rules for when two empty copies may start a journal. */
public final class StoredRegistry implements AutoCloseable {
    private final Journal local;
    private final Journal mirror;
    private final MirroredJournal journal;
    private final VersionOneDatabase versionOneDatabase;
    private final Path markerFile;
    private final SqliteRegistry registry;
    private boolean hasStarted;

    /** Opens nothing yet. {@code markerFile} exists once the registry has run. */
    public StoredRegistry(Path databaseFile, Journal mirror, Path markerFile, RegistryGenesis genesis) {
        this.mirror = mirror;
        this.markerFile = markerFile;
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
        registry.catchUp();
        if (!hasStarted) {
            if (!Files.exists(markerFile)) {
                SecretFiles.createPrivateFile(
                        markerFile, "While this file exists, the registry does not create a new database.\n");
            }
            versionOneDatabase.markObsolete();
            hasStarted = true;
        }
    }

    @Override
    public void close() {
        registry.close();
    }
}
