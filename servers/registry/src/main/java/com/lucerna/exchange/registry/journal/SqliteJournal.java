package com.lucerna.exchange.registry.journal;

import com.lucerna.exchange.checkpoint.Digest;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** A journal in the tables of an open SQLite database. */
final class SqliteJournal implements Journal {
    static final int SCHEMA_VERSION = 2;

    /** Such a file has the table {@code base}. An earlier release refuses it, and would otherwise take it for damaged. */
    static final int COMPACTED_SCHEMA_VERSION = 3;

    /** Each append deletes at most this many obsolete entries, so that none stalls the replica. */
    private static final int DELETE_LIMIT = 1_000;

    /** A page exceeds this only if it has one entry. */
    private static final int MAX_PAGE_BYTES = 1 << 20;

    private static final int MAX_PAGE_LENGTH = 10_000;

    private static final String SCHEMA = """
        CREATE TABLE header (exchange_id TEXT NOT NULL) STRICT;
        CREATE TABLE entries (
            number INTEGER PRIMARY KEY, hash BLOB NOT NULL, attachment_digest BLOB NOT NULL, content BLOB NOT NULL
        ) STRICT;
        CREATE TABLE attachments (number INTEGER PRIMARY KEY, attachment BLOB NOT NULL) STRICT;
        """;

    private final Database database;
    private final String exchangeId;

    SqliteJournal(Database database) {
        this.database = database;
        exchangeId = database.findRow(row -> row.getString(1), "SELECT exchange_id FROM header")
                .orElseThrow(() -> new DamagedJournalException("the header is missing"));
    }

    static void createSchema(Database database, String exchangeId) {
        database.runInTransaction(() -> {
            database.executeScript(SCHEMA + "PRAGMA user_version = " + SCHEMA_VERSION);
            database.executeUpdate("INSERT INTO header VALUES (?)", exchangeId);
        });
    }

    static boolean isJournalVersion(long schemaVersion) {
        return schemaVersion == SCHEMA_VERSION || schemaVersion == COMPACTED_SCHEMA_VERSION;
    }

    String getExchangeId() {
        return exchangeId;
    }

    @Override
    public synchronized JournalHead getHead() {
        return getHeadAt(database.queryLong("SELECT max(number) FROM entries"));
    }

    @Override
    public synchronized List<JournalEntry> readEntries(long skippedCount, boolean hasAttachments) {
        // The transaction keeps another process from deleting the entries after the base.
        return database.computeAndRollBack(() -> readPage(Math.max(skippedCount, getBaseCount()), hasAttachments));
    }

    private List<JournalEntry> readPage(long skippedCount, boolean hasAttachments) {
        return database.queryRows(
                row -> new JournalEntry(
                        getHeadAt(row.getLong(1) - 1),
                        row.getBytes(2),
                        new Digest(row.getBytes(3)),
                        Objects.requireNonNullElse(row.getBytes(4), JournalEntry.NO_ATTACHMENT)),
                """
                SELECT number, content, attachment_digest, iif(?, attachment, NULL) FROM entries LEFT JOIN attachments USING (number)
                WHERE number > ? ORDER BY number LIMIT ?
                """,
                hasAttachments,
                skippedCount,
                computePageLength(skippedCount, hasAttachments));
    }

    @Override
    public synchronized void appendEntries(List<JournalEntry> entries) {
        database.runInTransaction(() -> {
            entries.forEach(this::insertEntry);
            database.executeUpdate(
                    "DELETE FROM entries WHERE number < min(?, (SELECT min(number) FROM entries) + ?)",
                    getBaseCount(),
                    DELETE_LIMIT);
        });
    }

    @Override
    public synchronized void replaceEntries(List<JournalEntry> entries) {
        JournalHead base = entries.getFirst().previousHead();
        database.runInTransaction(() -> {
            database.executeUpdate("DELETE FROM entries");
            database.executeUpdate(
                    "INSERT INTO entries VALUES (?, ?, x'', x'')",
                    base.entryCount(),
                    base.hash().toBytes());
            setBaseCount(base.entryCount());
            entries.forEach(this::insertEntry);
        });
    }

    /**
     * Passes on the entries up to the present head, or up to a later attachment if that replaces theirs meanwhile. It holds no lock while
     * {@code writer} runs, because a reader blocks the commits of a running replica.
     */
    void copyEntries(Consumer<List<JournalEntry>> writer) {
        long minCount = getHead().entryCount();
        JournalHead head = JournalHead.createEmpty(exchangeId);
        boolean lacksAttachment = false;
        while (head.entryCount() < minCount || lacksAttachment) {
            List<JournalEntry> page = readEntries(head.entryCount(), true);
            if (page.isEmpty()) {
                break;
            }
            if (page.getFirst().isBeyond(head)) {
                // The copy must include the end of the snapshot that this page starts.
                minCount = getHead().entryCount();
            }
            writer.accept(page);
            head = page.getLast().computeHead();
            for (JournalEntry entry : page) {
                if (!entry.attachmentDigest().equals(Digest.ZERO)) {
                    lacksAttachment = entry.attachment().length == 0;
                }
            }
        }
        if (!head.equals(getHeadAt(head.entryCount()))) {
            throw new DamagedJournalException("entry=" + head.entryCount() + " differs from its hash");
        }
    }

    /** Recomputes the hash chain and the attachment's digest, and throws if one differs from the stored value. */
    void verifyEntries() {
        JournalHead head = getHeadAt(getBaseCount());
        boolean isAttachmentIntact = true;
        for (List<JournalEntry> page = readEntries(0, true);
                !page.isEmpty();
                page = readEntries(head.entryCount(), true)) {
            for (JournalEntry entry : page) {
                if (!entry.previousHead().equals(head)) {
                    throw new DamagedJournalException("the hash chain is invalid at entry=" + head.entryCount());
                }
                head = entry.computeHead();
                if (!entry.attachmentDigest().equals(Digest.ZERO)) {
                    isAttachmentIntact = entry.attachment().length == 0
                            ? database.queryLong(
                                            "SELECT count(*) FROM attachments WHERE number = ?", -head.entryCount())
                                    == 1
                            : entry.attachmentDigest().equals(JournalEntry.digestAttachment(entry.attachment()));
                }
            }
        }
        if (!head.equals(getHead()) || !isAttachmentIntact) {
            throw new DamagedJournalException("the last entry or the attachment differs from its hash");
        }
    }

    @Override
    public void close() {
        database.close();
    }

    /** Returns the count of obsolete entries. The row of the last one stays for its hash. */
    private long getBaseCount() {
        return database.queryLong("SELECT user_version FROM pragma_user_version") == COMPACTED_SCHEMA_VERSION
                ? database.queryLong("SELECT number FROM base")
                : 0;
    }

    private void setBaseCount(long baseCount) {
        database.executeScript("CREATE TABLE IF NOT EXISTS base (number INTEGER NOT NULL) STRICT; DELETE FROM base;"
                + "PRAGMA user_version = " + COMPACTED_SCHEMA_VERSION);
        database.executeUpdate("INSERT INTO base VALUES (?)", baseCount);
        database.executeUpdate("DELETE FROM attachments WHERE abs(number) <= ?", baseCount);
    }

    private JournalHead getHeadAt(long entryCount) {
        if (entryCount == 0) {
            return JournalHead.createEmpty(exchangeId);
        }
        return database.findRow(
                        row -> new JournalHead(entryCount, new Digest(row.getBytes(1))),
                        "SELECT hash FROM entries WHERE number = ?",
                        entryCount)
                .orElseThrow(() -> new DamagedJournalException("entry=" + entryCount + " is missing"));
    }

    private int computePageLength(long skippedCount, boolean hasAttachments) {
        List<Long> entrySizes =
                database.queryRows(row -> row.getLong(1), """
                SELECT length(content) + ? * coalesce(length(attachment), 0) FROM entries LEFT JOIN attachments USING (number)
                WHERE number > ? ORDER BY number LIMIT ?
                """, hasAttachments, skippedCount, MAX_PAGE_LENGTH);
        int entryCount = 0;
        long pageBytes = 0;
        for (long entryBytes : entrySizes) {
            pageBytes += entryBytes;
            if (pageBytes <= MAX_PAGE_BYTES) {
                entryCount++;
            }
        }
        return Math.max(1, entryCount);
    }

    private void insertEntry(JournalEntry entry) {
        entry.checkFollows(getHead());
        JournalHead head = entry.computeHead();
        database.executeUpdate(
                "INSERT INTO entries VALUES (?, ?, ?, ?)",
                head.entryCount(),
                head.hash().toBytes(),
                entry.attachmentDigest().toBytes(),
                entry.rows());
        if (!entry.attachmentDigest().equals(Digest.ZERO)) {
            // A negative number records that the entry came without its attachment, which tells that from damage.
            long number = entry.attachment().length == 0 ? -head.entryCount() : head.entryCount();
            database.executeUpdate("DELETE FROM attachments");
            database.executeUpdate("INSERT INTO attachments VALUES (?, ?)", number, entry.attachment());
        }
        SnapshotMarker.findBaseCount(entry).ifPresent(this::setBaseCount);
    }
}
