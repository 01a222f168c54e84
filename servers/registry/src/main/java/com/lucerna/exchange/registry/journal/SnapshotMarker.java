package com.lucerna.exchange.registry.journal;

import com.lucerna.exchange.checkpoint.CanonicalReader;
import java.util.Objects;
import java.util.Optional;

/**
 * The first row of the entry that starts or ends a snapshot. The entries between the two put every row of the tables again, among other
 * transactions. So a journal that holds the end drops its first {@code baseCount} entries, which precede the start.
 *
 * @param lossCount the accepted losses before the start. A snapshot with fewer than a journal has is of an abandoned branch.
 * @param sizeBytes the size of the rows that the snapshot has put so far
 */
record SnapshotMarker(boolean isEnd, long baseCount, long lossCount, long sizeBytes) {
    static final String TABLE_NAME = "snapshot_markers";
    static final String SCHEMA = "CREATE TABLE " + TABLE_NAME
            + " (is_end INTEGER PRIMARY KEY, base_count INTEGER NOT NULL, loss_count INTEGER NOT NULL, size_bytes INTEGER NOT NULL) STRICT";

    static Optional<SnapshotMarker> findMarker(JournalEntry entry) {
        var reader = new CanonicalReader(entry.rows());
        return Optional.of(reader)
                .filter(_ -> reader.readInt() > 0)
                .map(TableRow::readFrom)
                .filter(row -> row.tableName().equals(TABLE_NAME))
                .map(row ->
                        new SnapshotMarker(getLong(row, 0) == 1, getLong(row, 1), getLong(row, 2), getLong(row, 3)));
    }

    /** Returns the count of entries that {@code entry} makes obsolete, if it ends a snapshot. */
    static Optional<Long> findBaseCount(JournalEntry entry) {
        return findMarker(entry).filter(SnapshotMarker::isEnd).map(SnapshotMarker::baseCount);
    }

    void putInto(JournaledTables tables) {
        tables.putRow(TABLE_NAME, isEnd ? 1 : 0, baseCount, lossCount, sizeBytes);
    }

    private static long getLong(TableRow row, int index) {
        return (Long) Objects.requireNonNull(row.values().get(index));
    }
}
