package com.lucerna.exchange.archive.index;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** A snapshot of the index, for one thread. */
public final class IndexView implements AutoCloseable {
    private final RocksDB database;
    private final org.rocksdb.Snapshot snapshot;
    private final Lock heldLock;
    private final Function<RocksDBException, RuntimeException> failureHandler;

    /** The last cursor of {@link #findNearestRow}. A page of orders seeks once for each row, in one partition. */
    private @Nullable Cursor seekCursor;

    private @Nullable SeekKey seekKey;

    private record SeekKey(RowKey partitionStart, boolean isDescending) {}

    /** {@link #close} releases {@code heldLock}. */
    IndexView(RocksDB database, Lock heldLock, Function<RocksDBException, RuntimeException> failureHandler) {
        this.failureHandler = failureHandler;
        this.heldLock = heldLock;
        this.database = database;
        snapshot = database.getSnapshot();
    }

    public Optional<Row> findRow(RowKey key) {
        try (ReadOptions options = new ReadOptions().setSnapshot(snapshot)) {
            return Optional.ofNullable(database.get(options, key.encodeKey())).map(value -> Row.decodeRow(key, value));
        } catch (RocksDBException e) {
            throw failureHandler.apply(e);
        }
    }

    /** Returns the first row of {@code start}'s partition at or after it, or at or before it if {@code isDescending}. */
    public Optional<Row> findNearestRow(RowKey start, boolean isDescending) {
        var key = new SeekKey(start.withOrder(0, 0), isDescending);
        if (seekCursor != null && key.equals(seekKey)) {
            seekCursor.seekRow(start);
        } else {
            CloseHelper.close(seekCursor);
            seekCursor = new Cursor(start, start.partition(), isDescending);
            seekKey = key;
        }
        return Optional.ofNullable(seekCursor.readNextRow());
    }

    /** Returns the partitions in which {@code owner} has rows. */
    public List<Integer> listPartitions(Table table, int owner) {
        List<Integer> partitions = new ArrayList<>();
        var first = new RowKey(table, owner, 0, 0, 0);
        try (var cursor = new Cursor(first, Integer.MAX_VALUE, false)) {
            for (Row row; (row = cursor.readNextRow()) != null; ) {
                partitions.add(row.key().partition());
                cursor.seekRow(first.withPartition(row.key().partition() + 1));
            }
        }
        return partitions;
    }

    /** Merges {@code partitions} by major and minor from those of {@code start}, until {@code visitor} returns false. */
    public void scanRows(RowKey start, List<Integer> partitions, boolean isDescending, Predicate<Row> visitor) {
        record Head(Row row, Cursor cursor) {}
        Comparator<Head> order = Comparator.comparing(head -> head.row().key(), RowKey::compareWithinPartition);
        var heads = new PriorityQueue<>(isDescending ? order.reversed() : order);
        Consumer<Cursor> headReader =
                cursor -> Optional.ofNullable(cursor.readNextRow()).ifPresent(row -> heads.add(new Head(row, cursor)));
        List<Cursor> cursors = new ArrayList<>();
        try {
            partitions.forEach(
                    partition -> cursors.add(new Cursor(start.withPartition(partition), partition, isDescending)));
            cursors.forEach(headReader);
            for (Head head; (head = heads.poll()) != null && visitor.test(head.row()); ) {
                headReader.accept(head.cursor());
            }
        } finally {
            CloseHelper.closeAll(cursors);
        }
    }

    @Override
    public void close() {
        CloseHelper.close(seekCursor);
        database.releaseSnapshot(snapshot);
        heldLock.unlock();
    }

    /** Iterates over the partitions from that of its start key to a last one. */
    private final class Cursor implements AutoCloseable {
        private final Slice lowerBound;
        private final Slice upperBound;
        private final ReadOptions options;
        private final RocksIterator iterator;
        private final boolean isDescending;
        private boolean isRowConsumed;

        Cursor(RowKey start, int lastPartition, boolean isDescending) {
            this.isDescending = isDescending;
            lowerBound = new Slice(new RowKey(start.table(), start.owner(), start.partition(), 0, 0).encodeKey());
            upperBound = new Slice(new RowKey(start.table(), start.owner(), lastPartition, -1, -1).encodeKey());
            options = new ReadOptions()
                    .setSnapshot(snapshot)
                    .setIterateLowerBound(lowerBound)
                    .setIterateUpperBound(upperBound);
            iterator = database.newIterator(options);
            seekRow(start);
        }

        void seekRow(RowKey key) {
            isRowConsumed = false;
            if (isDescending) {
                iterator.seekForPrev(key.encodeKey());
            } else {
                iterator.seek(key.encodeKey());
            }
        }

        @Nullable
        Row readNextRow() {
            if (isRowConsumed && isDescending) {
                iterator.prev();
            } else if (isRowConsumed) {
                iterator.next();
            }
            isRowConsumed = iterator.isValid();
            if (isRowConsumed) {
                return Row.decodeRow(RowKey.decodeKey(iterator.key()), iterator.value());
            }
            try {
                iterator.status();
                return null;
            } catch (RocksDBException e) {
                throw failureHandler.apply(e);
            }
        }

        @Override
        public void close() {
            CloseHelper.closeAll(iterator, options, lowerBound, upperBound);
        }
    }
}
