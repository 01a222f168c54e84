package com.lucerna.exchange.registry.journal;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * Migrates a database of schema version 1, which holds the tables themselves. The file is first renamed to {@code
 * FILE.v1}, and to {@code FILE.v1.obsolete-N} once both copies of the journal hold entries. Each step can be repeated.
 */
public final class VersionOneDatabase {
    /** The totals come last, so a journal with only part of an import has none, and is refused. */
    private static final List<String> TABLE_NAMES =
            List.of("wallets", "deposits", "fundings", "checkpoints", "clusters", "totals");

    private static final int ROWS_PER_ENTRY = 10_000;

    /** In a SQLite file's header. The version is 2 if the database uses a write-ahead log. */
    private static final int WRITE_VERSION_OFFSET = 18;

    private final Path journalFile;
    private final Path importFile;
    private final String exchangeId;

    public VersionOneDatabase(Path journalFile, String exchangeId) {
        this.journalFile = journalFile;
        this.importFile = DatabaseFiles.addSuffix(journalFile, ".v1");
        this.exchangeId = exchangeId;
    }

    /** If the journal's path holds a database of version 1, verifies it, merges its write-ahead log and renames it. */
    void prepareImport() {
        if (!Files.exists(journalFile)) {
            return;
        }
        checkLogIsNotStale();
        try (Database database = DatabaseFiles.openInStoredMode(journalFile)) {
            if (database.queryLong("PRAGMA user_version") != 1) {
                return;
            }
            DatabaseFiles.checkIntegrity(database);
            FileJournal.checkExchangeId(
                    journalFile,
                    database.findRow(row -> row.getString(1), "SELECT exchange_id FROM totals")
                            .orElse(""),
                    exchangeId);
            checkTotals(database);
            // This fails while another process has the database open.
            database.queryRows(row -> row.getString(1), "PRAGMA journal_mode = DELETE");
        }
        DatabaseFiles.renameDatabase(journalFile, importFile);
    }

    /** Appends all rows to the empty {@code journal} in one transaction, and returns false if there is no database. */
    public boolean importRows(Journal journal) {
        if (!Files.exists(importFile)) {
            return false;
        }
        List<JournalEntry> entries = new ArrayList<>();
        try (Database database = DatabaseFiles.openInStoredMode(importFile)) {
            byte[] leaves = database.findRow(row -> row.getBytes(1), "SELECT leaves FROM latest_leaves")
                    .orElse(JournalEntry.NO_ATTACHMENT);
            entries.add(JournalEntry.createEntry(JournalHead.createEmpty(exchangeId), List.of(), leaves));
            for (String tableName : TABLE_NAMES) {
                database.queryRows(row -> TableRow.mapRow(tableName, row, 1), "SELECT * FROM " + tableName).stream()
                        .gather(Gatherers.windowFixed(ROWS_PER_ENTRY))
                        .forEachOrdered(rows -> entries.add(JournalEntry.createEntry(
                                entries.getLast().computeHead(), rows, JournalEntry.NO_ATTACHMENT)));
            }
        }
        journal.appendEntries(entries);
        return true;
    }

    /** Prevents any later import, which would restore an old state. */
    public void markObsolete() {
        if (Files.exists(importFile)) {
            DatabaseFiles.archiveDatabase(importFile, "obsolete");
        }
    }

    /** A backup uses no write-ahead log, but SQLite would apply the log of the database that the backup replaced. */
    private void checkLogIsNotStale() {
        Path logFile = DatabaseFiles.addSuffix(journalFile, "-wal");
        try (InputStream input = Files.newInputStream(journalFile)) {
            byte[] header = input.readNBytes(WRITE_VERSION_OFFSET + 1);
            if (header.length > WRITE_VERSION_OFFSET && Byte.toUnsignedInt(header[WRITE_VERSION_OFFSET]) > 2) {
                // SQLite would open the file read-only, and fail each append.
                throw new DamagedJournalException("the header has writeVersion=" + header[WRITE_VERSION_OFFSET]);
            }
            if (logFile.toFile().length() > 0
                    && (header.length <= WRITE_VERSION_OFFSET || header[WRITE_VERSION_OFFSET] != 2)) {
                throw new DamagedJournalException(logFile + " is the write-ahead log of another database");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void checkTotals(Database database) {
        long consistentRowCount = database.queryLong("""
                SELECT count(*) FROM totals
                WHERE paid_total = (SELECT coalesce(sum(paid_total), 0) FROM wallets)
                AND minted_total + paid_total
                    = (SELECT coalesce(sum(balance), 0) FROM wallets) + (SELECT coalesce(sum(amount), 0) FROM deposits)
                """);
        if (consistentRowCount != 1) {
            throw new DamagedJournalException("the wallets and deposits differ from the totals");
        }
    }
}
