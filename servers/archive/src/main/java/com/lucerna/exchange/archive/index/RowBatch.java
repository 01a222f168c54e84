package com.lucerna.exchange.archive.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Encoded rows in key order, which speeds up their insertion. */
public final class RowBatch {
    /** Each key, followed by its value. */
    private final List<byte[]> parts = new ArrayList<>();

    /** Of rows with equal keys it keeps the last. */
    public RowBatch(List<Row> unsortedRows) {
        List<Row> rows = sortRows(unsortedRows);
        for (int index = 0; index < rows.size(); index++) {
            Row row = rows.get(index);
            if (index + 1 == rows.size()
                    || row.key().compareTo(rows.get(index + 1).key()) != 0) {
                parts.add(row.key().encodeKey());
                parts.add(row.encodeValue());
            }
        }
    }

    void copyTo(WriteBatch target) throws RocksDBException {
        for (int index = 0; index < parts.size(); index += 2) {
            target.put(parts.get(index), parts.get(index + 1));
        }
    }

    /** A stable sort. Comparing rows misses the cache, so a sort of integers first groups them by their keys' prefixes. */
    private static List<Row> sortRows(List<Row> rows) {
        int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(rows.size());
        long indexMask = (1L << indexBits) - 1;
        long[] order = new long[rows.size()];
        Arrays.setAll(order, index -> (rows.get(index).key().getSortPrefix() & ~indexMask) | index);
        Arrays.sort(order);
        Row[] sorted = new Row[order.length];
        Arrays.setAll(sorted, index -> rows.get((int) (order[index] & indexMask)));
        Arrays.sort(sorted, (left, right) -> left.key().compareTo(right.key()));
        return Arrays.asList(sorted);
    }
}
