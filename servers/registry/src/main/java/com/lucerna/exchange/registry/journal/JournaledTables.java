package com.lucerna.exchange.registry.journal;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteConfig;

/**
 * SQL tables in a temporary database, which are rebuilt from a {@link Journal} at each start. A transaction's
 * rows become visible only once the journal holds them. Thread-safe; queries and writes need a transaction.
 */
public final class JournaledTables implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(JournaledTables.class);

    /** Beyond this, SQLite moves pages to a temporary file. */
    private static final int CACHE_KIB = 512 << 10;

    /** Serializes the writers. Each takes this object's monitor, which queries need, only while it does not wait for the journal. */
    private final Object writeLock = new Object();

    private final Journal journal;
    private final Database database;
    private final ReturnedSnapshots returnedSnapshots = new ReturnedSnapshots();
    private final List<TableRow> pendingRows = new ArrayList<>();
    private final AppliedEntries appliedEntries;
    private final Map<String, Long> lastChangesByTable = new HashMap<>();
    private byte[] pendingAttachment = JournalEntry.NO_ATTACHMENT;
    private byte[] attachment = JournalEntry.NO_ATTACHMENT;
    private volatile JournalHead appliedHead;
    private volatile boolean isWritable;

    private record Outcome<T>(T result, Optional<JournalEntry> entry) {}

    /** Creates the empty tables of the SQL script {@code schema}. {@link #catchUp} fills them. */
    public JournaledTables(Journal journal, String exchangeId, String schema) {
        this.journal = journal;
        appliedHead = JournalHead.createEmpty(exchangeId);
        appliedEntries = new AppliedEntries(appliedHead);
        var config = new SQLiteConfig();
        config.setCacheSize(-CACHE_KIB);
        database = new Database("", config);
        database.executeScript(schema);
        database.executeScript(SnapshotMarker.SCHEMA);
    }

    /** Returns false from a failure of the journal until the next successful {@link #catchUp}. */
    public boolean isWritable() {
        return isWritable;
    }

    public boolean isEmpty() {
        return appliedHead.entryCount() == 0;
    }

    public long getEntryCount() {
        return appliedHead.entryCount();
    }

    public JournalHead getHead() {
        return appliedHead;
    }

    public AppliedEntries getAppliedEntries() {
        return appliedEntries;
    }

    /** Returns the count of entries up to the last one that changed {@code tableName}, or 0. */
    public synchronized long getLastChange(String tableName) {
        return lastChangesByTable.getOrDefault(tableName, 0L);
    }

    /** Returns whether {@code entry} follows an entry that differs from this journal's, so that it can never be appended. */
    public boolean isOfOtherBranch(JournalEntry entry) {
        JournalHead previous = entry.previousHead();
        return previous.entryCount() >= 1
                && previous.entryCount() <= getEntryCount()
                && !appliedEntries.containsPrefix(previous.entryCount(), previous.getHashPrefix());
    }

    /** Applies the entries that the tables lack. No query waits for the journal meanwhile. */
    public void catchUp() {
        try {
            if (!journal.getHead().equals(appliedHead) || !isWritable) {
                applyMissingEntries();
            }
        } catch (RuntimeException e) {
            isWritable = false;
            throw e;
        }
    }

    /** Runs {@code body} in one transaction. Its rows are applied to the tables once the journal holds them. */
    public <T> T computeInTransaction(Supplier<T> body) {
        synchronized (writeLock) {
            Outcome<T> outcome = prepareTransaction(body);
            outcome.entry().map(List::of).ifPresent(this::commitEntries);
            return outcome.result();
        }
    }

    /** Runs {@code body}, which puts no row, on the confirmed entries. It does not wait for a writer's append. */
    public <T> T computeReadOnly(Supplier<T> body) {
        Outcome<T> outcome = prepareTransaction(body);
        if (outcome.entry().isPresent()) {
            throw new IllegalStateException("a read-only transaction has put a row");
        }
        return outcome.result();
    }

    /**
     * Appends those of the consecutive {@code entries} that continue the journal. If all are beyond its end, they replace it from the
     * start of a snapshot with at least {@code minLossCount} accepted losses, once that is {@link ReturnedSnapshots known to be complete}. Returns the count of entries after which the upload continues.
     */
    public long restoreEntries(List<JournalEntry> entries, long minLossCount) {
        synchronized (writeLock) {
            List<JournalEntry> missingEntries = new ArrayList<>();
            JournalHead head = appliedHead;
            if (!entries.isEmpty() && entries.getFirst().isBeyond(head)) {
                Optional<JournalHead> checkedHead = returnedSnapshots.addEntries(entries, minLossCount);
                if (checkedHead.isPresent()) {
                    return checkedHead.get().entryCount();
                }
                head = ReturnedSnapshots.findBase(entries, minLossCount)
                        .filter(returnedSnapshots::isComplete)
                        .orElse(head);
            }
            for (JournalEntry entry : entries) {
                if (entry.previousHead().equals(head)) {
                    missingEntries.add(entry);
                    head = entry.computeHead();
                }
            }
            if (!missingEntries.isEmpty()) {
                commitEntries(missingEntries);
                LOGGER.warn("restored lost entries up to entryCount={}", head.entryCount());
            }
            return getEntryCount();
        }
    }

    /** Inserts a row, or replaces the one with its primary key. */
    public void putRow(String tableName, @Nullable Object... values) {
        putRow(new TableRow(tableName, Arrays.asList(values)));
    }

    void putRow(TableRow row) {
        row.applyTo(database);
        pendingRows.add(row);
    }

    /** Replaces the one large value whose history the journal does not keep. The transaction must also put a row. */
    public void setAttachment(byte[] value) {
        pendingAttachment = value;
    }

    /** Returns false if no entry has set an attachment, or if the last that did was restored without it. */
    public boolean hasAttachment() {
        return attachment.length > 0;
    }

    /** Returns the last committed attachment. */
    public byte[] getAttachment() {
        if (!hasAttachment()) {
            throw new RegistryUnavailableException(
                    RegistryUnavailableException.LOST_LEAVES + "; an operator or the next checkpoint replaces them");
        }
        return attachment;
    }

    public <T> List<T> queryRows(Database.RowMapper<T> mapper, String sql, Object... parameters) {
        return database.queryRows(mapper, sql, parameters);
    }

    public <T> Optional<T> findRow(Database.RowMapper<T> mapper, String sql, Object... parameters) {
        return database.findRow(mapper, sql, parameters);
    }

    /** Returns the first column of the first row, or 0 if there is no row. */
    public long queryLong(String sql, Object... parameters) {
        return database.queryLong(sql, parameters);
    }

    @Override
    public void close() {
        synchronized (writeLock) {
            synchronized (this) {
                CloseHelper.closeAll(database, journal);
            }
        }
    }

    List<String> listTableNames() {
        return database.queryRows(row -> row.getString(1), "SELECT name FROM sqlite_schema WHERE type = 'table'");
    }

    private synchronized <T> Outcome<T> prepareTransaction(Supplier<T> body) {
        try {
            T result = database.computeAndRollBack(body);
            return new Outcome<>(
                    result,
                    pendingRows.isEmpty()
                            ? Optional.empty()
                            : Optional.of(JournalEntry.createEntry(appliedHead, pendingRows, pendingAttachment)));
        } finally {
            pendingRows.clear();
            pendingAttachment = JournalEntry.NO_ATTACHMENT;
        }
    }

    private void commitEntries(List<JournalEntry> entries) {
        if (!isWritable) {
            throw new RegistryUnavailableException("the journal is unavailable");
        }
        try {
            if (entries.getFirst().isBeyond(appliedHead)) {
                journal.replaceEntries(entries);
            } else {
                journal.appendEntries(entries);
            }
            applyEntries(entries);
        } catch (RuntimeException e) {
            LOGGER.error("cannot append to the journal: {}", e.getMessage());
            isWritable = false;
            throw e;
        }
    }

    private void applyMissingEntries() {
        synchronized (writeLock) {
            JournalHead head = journal.getHead();
            if (head.entryCount() < appliedHead.entryCount() && journal.isSelfRepairing()) {
                throw new RegistryUnavailableException("the journal has lost entries while in use, and catches up");
            }
            // The journal of a follower can grow beyond this head meanwhile.
            for (boolean isBehind = !appliedHead.equals(head);
                    isBehind;
                    isBehind = appliedHead.entryCount() < head.entryCount()) {
                List<JournalEntry> page = journal.readEntries(appliedHead.entryCount(), /* hasAttachments= */ true);
                if (page.isEmpty()
                        || !(page.getFirst().previousHead().equals(appliedHead)
                                || page.getFirst().isBeyond(appliedHead))) {
                    throw new UserInputException("the journal has lost entries while in use: it ends at " + head
                            + ", expected=" + appliedHead + "; start this server again, and it catches up");
                }
                applyEntries(page);
            }
            isWritable = true;
        }
    }

    private synchronized void applyEntries(List<JournalEntry> entries) {
        if (entries.getFirst().isBeyond(appliedHead)) {
            appliedEntries.restartAt(entries.getFirst().previousHead());
            attachment = JournalEntry.NO_ATTACHMENT;
            listTableNames().forEach(name -> database.executeScript("DELETE FROM " + name));
        }
        database.runInTransaction(() ->
                entries.forEach(entry -> entry.decodeRows().forEach(row -> {
                    row.applyTo(database);
                    lastChangesByTable.put(row.tableName(), entry.previousHead().entryCount() + 1);
                })));
        entries.forEach(this::markApplied);
    }

    private void markApplied(JournalEntry entry) {
        appliedHead = entry.computeHead();
        appliedEntries.addEntry(entry, appliedHead);
        if (!entry.attachmentDigest().equals(Digest.ZERO)) {
            attachment = entry.attachment();
        }
    }
}
