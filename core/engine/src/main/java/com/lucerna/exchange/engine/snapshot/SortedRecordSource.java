package com.lucerna.exchange.engine.snapshot;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;

import com.lucerna.exchange.engine.memory.FrozenTable;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.RecordSorter;
import java.util.function.LongUnaryOperator;

/** Lists a frozen table's records by a logical key, which makes the order independent of where they are in memory. */
final class SortedRecordSource implements RecordSource {
    private static final int PREFETCH_GROUP_SIZE = 32;

    private final FrozenTable table;
    private final RecordSorter sorter;
    private final Prefetcher prefetcher = new Prefetcher();
    private int readCount;

    /**
     * Creates a source that copies records to {@code scratch} to compute their keys.
     *
     * @param keyPrefixBytes the bytes at the start of a record that {@code keyFunction} reads
     * @param keyFunction returns {@link RecordSorter#NO_KEY} for a record to leave out
     */
    SortedRecordSource(FrozenTable table, long scratch, int keyPrefixBytes, LongUnaryOperator keyFunction) {
        this(table, 0, scratch, keyPrefixBytes, keyFunction);
    }

    /** Leaves the sort buffer's space for {@code precedingCount} records to another open source. */
    SortedRecordSource(
            FrozenTable table, int precedingCount, long scratch, int keyPrefixBytes, LongUnaryOperator keyFunction) {
        this.table = table;
        RecordSorter.reserveBuffer(table.store(), (long) precedingCount + table.indexLimit());
        sorter = new RecordSorter(
                table.store(),
                precedingCount,
                table.indexLimit(),
                table.indexLimit(),
                table.store().viewTasks,
                (index, record) -> {
                    table.readPrefix(index, keyPrefixBytes, record);
                    return keyFunction.applyAsLong(record);
                },
                scratch);
    }

    @Override
    public boolean readNextRecord(long target) {
        if (readCount++ % PREFETCH_GROUP_SIZE == 0) {
            for (int distance = 0; distance < PREFETCH_GROUP_SIZE; distance++) {
                prefetchRecord(prefetcher, sorter.peekIndex(distance));
            }
        }
        int index = sorter.pollIndex();
        table.readRecord(index, target);
        return index != NO_INDEX;
    }

    @Override
    public Runnable claimRecords(RecordBatch batch) {
        int capacity = batch.getCapacity();
        for (int index; batch.recordCount < capacity && (index = sorter.pollIndex()) != NO_INDEX; batch.recordCount++) {
            batch.indexes[batch.recordCount] = index;
        }
        return () -> copyRecords(batch);
    }

    private void copyRecords(RecordBatch batch) {
        var batchPrefetcher = new Prefetcher();
        for (int start = 0; start < batch.recordCount; start += PREFETCH_GROUP_SIZE) {
            int end = Math.min(batch.recordCount, start + PREFETCH_GROUP_SIZE);
            for (int ordinal = start; ordinal < end; ordinal++) {
                prefetchRecord(batchPrefetcher, batch.indexes[ordinal]);
            }
            for (int ordinal = start; ordinal < end; ordinal++) {
                table.readRecord(batch.indexes[ordinal], batch.getRecord(ordinal));
            }
        }
    }

    private void prefetchRecord(Prefetcher threadPrefetcher, int index) {
        long record = table.getLiveRecord(index);
        threadPrefetcher.touchLine(record);
        threadPrefetcher.touchLine(record + table.recordBytes() - 1);
    }
}
