package com.lucerna.exchange.registry.journal;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A journal in one file. The file is verified when it is opened, and is opened again after any failure. A damaged file is
 * renamed and replaced by an empty journal, which then catches up from another copy.
 */
public final class FileJournal implements Journal {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileJournal.class);

    /** A file up to this version may be of a later release. A higher value is a damaged header. */
    private static final int MAX_PLAUSIBLE_SCHEMA_VERSION = SqliteJournal.SCHEMA_VERSION + 3;

    private final Path file;
    private final String exchangeId;
    private @Nullable SqliteJournal journal;

    /** Opens nothing yet. Each call throws {@link UserInputException} if the file is of another exchange or release. */
    public FileJournal(Path file, String exchangeId) {
        this.file = file.toAbsolutePath();
        this.exchangeId = exchangeId;
    }

    @Override
    public JournalHead getHead() {
        return callJournal(Journal::getHead);
    }

    @Override
    public List<JournalEntry> readEntries(long skippedCount, boolean hasAttachments) {
        return callJournal(opened -> opened.readEntries(skippedCount, hasAttachments));
    }

    @Override
    public void appendEntries(List<JournalEntry> entries) {
        callJournal(opened -> {
            opened.appendEntries(entries);
            return true;
        });
    }

    @Override
    public void replaceEntries(List<JournalEntry> entries) {
        callJournal(opened -> {
            opened.replaceEntries(entries);
            return true;
        });
    }

    /** Renames the file, so that the journal is empty, and returns its new path. */
    public synchronized Path discardJournal() {
        close();
        return DatabaseFiles.archiveDatabase(file, "diverged");
    }

    @Override
    public synchronized void close() {
        CloseHelper.quietClose(journal);
        journal = null;
    }

    @Override
    public String toString() {
        return file.toString();
    }

    private synchronized <T> T callJournal(Function<Journal, T> call) {
        try {
            if (journal == null || !Files.exists(file)) {
                close();
                journal = openOrReplaceFile();
            }
            return call.apply(journal);
        } catch (RegistryUnavailableException
                | DamagedJournalException
                | IllegalArgumentException
                | UncheckedIOException e) {
            close();
            throw new RegistryUnavailableException("cannot use " + file, e);
        }
    }

    private SqliteJournal openOrReplaceFile() {
        DatabaseFiles.createParentDirectory(file);
        try {
            return openFile();
        } catch (RuntimeException e) {
            if (!DatabaseFiles.isDamage(e)) {
                throw e;
            }
            LOGGER.error(
                    "file={} is damaged, and was renamed to {}: {}",
                    file,
                    DatabaseFiles.archiveDatabase(file, "damaged"),
                    e.getMessage());
            return openFile();
        }
    }

    private SqliteJournal openFile() {
        new VersionOneDatabase(file, exchangeId).prepareImport();
        Database database = Database.openFile(file);
        try {
            long version = database.queryLong("PRAGMA user_version");
            if (version == 0) {
                SqliteJournal.createSchema(database, exchangeId);
            } else if (version < 0 || version > MAX_PLAUSIBLE_SCHEMA_VERSION) {
                throw new DamagedJournalException("no release has schemaVersion=" + version);
            } else if (!SqliteJournal.isJournalVersion(version)) {
                throw new UserInputException(file + " has schemaVersion=" + version + "; this release reads 1 to "
                        + SqliteJournal.COMPACTED_SCHEMA_VERSION);
            }
            DatabaseFiles.checkIntegrity(database);
            var opened = new SqliteJournal(database);
            opened.verifyEntries();
            checkExchangeId(file, opened.getExchangeId(), exchangeId);
            return opened;
        } catch (RuntimeException e) {
            CloseHelper.quietClose(database);
            throw e;
        }
    }

    static void checkExchangeId(Path file, String storedId, String expectedId) {
        if (!storedId.equals(expectedId)) {
            throw new UserInputException(file + " belongs to exchangeId=" + storedId + ", expected=" + expectedId);
        }
    }
}
