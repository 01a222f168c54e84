package com.lucerna.exchange.registry.journal;

import com.lucerna.exchange.checkpoint.CanonicalWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Writes one snapshot into the journal, a page in each transaction. After a failed transaction it must be discarded. */
public final class SnapshotWriter {
    private final JournaledTables tables;
    private final SnapshotMarker start;
    private final Deque<String> tableNames;

    /** The rows of the first table up to this one remain. It descends, because a row that is put again can get a higher rowid. */
    private long maxRowId = Long.MAX_VALUE;

    private long sizeBytes;

    private record NumberedRow(long rowId, TableRow row) {}

    /** Starts the snapshot in the caller's transaction, which has no row yet. {@code firstTableName} is copied first. */
    public SnapshotWriter(JournaledTables tables, long lossCount, String firstTableName) {
        this.tables = tables;
        start = new SnapshotMarker(false, tables.getEntryCount(), lossCount, 0);
        tableNames = new ArrayDeque<>(tables.listTableNames().stream()
                .filter(name -> !name.equals(SnapshotMarker.TABLE_NAME) && !name.equals(firstTableName))
                .toList());
        tableNames.addFirst(firstTableName);
        start.putInto(tables);
        if (tables.hasAttachment()) {
            tables.setAttachment(tables.getAttachment());
        }
    }

    /** Puts up to {@code pageLength} rows, or the end of the snapshot, in the caller's transaction. Returns false after the end. */
    public boolean writePage(int pageLength) {
        if (tableNames.isEmpty()) {
            new SnapshotMarker(true, start.baseCount(), start.lossCount(), sizeBytes).putInto(tables);
            return false;
        }
        for (int remainingCount = pageLength; remainingCount > 0 && !tableNames.isEmpty(); ) {
            String name = tableNames.element();
            List<NumberedRow> page = tables.queryRows(
                    row -> new NumberedRow(row.getLong(1), TableRow.mapRow(name, row, 2)),
                    "SELECT rowid, * FROM " + name + " WHERE rowid <= ? ORDER BY rowid DESC LIMIT ?",
                    maxRowId,
                    remainingCount);
            page.reversed().forEach(numbered -> tables.putRow(numbered.row()));
            sizeBytes += new CanonicalWriter()
                    .writeList(page, (numbered, writer) -> numbered.row().writeTo(writer))
                    .toBytes()
                    .length;
            remainingCount -= page.size();
            if (remainingCount > 0 || page.getLast().rowId() == Long.MIN_VALUE) {
                tableNames.remove();
                maxRowId = Long.MAX_VALUE;
            } else {
                maxRowId = page.getLast().rowId() - 1;
            }
        }
        return true;
    }
}
