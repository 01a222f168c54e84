package com.lucerna.exchange.engine.memory;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import org.agrona.UnsafeApi;

/**
 * Searches sorted {@link RecordList}s of any length in about 512 steps on average. A tree holds one record in 512, and a
 * search walks from the nearest of those. A hash with a secret seed selects them, so that a client cannot build a long
 * run without one. The selection never affects a result.
 */
public final class ListSeekIndex {
    private static final int SAMPLE_MASK = 511;

    private final Table table;
    private final RecordList list;
    private final int keyOffset;
    private final int idOffset;
    private final long hashSeed;
    private final SortedIndex samples;

    /**
     * Creates an empty index.
     *
     * @param key rises strictly along each list, and does not change while a record is in one
     * @param id is unique among the records
     */
    public ListSeekIndex(
            Store store, Table table, RecordList list, Field.Int64 key, Field.Int64 id, int maxRecordCount) {
        this.table = table;
        this.list = list;
        keyOffset = key.offset();
        idOffset = id.offset();
        hashSeed = store.getHashSeed();
        // 32 times the expected number of samples.
        samples = new SortedIndex(SortedIndex.createNodeTable(store, maxRecordCount / 16));
    }

    /** A restore may call it concurrently for different lists. */
    public void addRecord(long listId, long record) {
        if (isSample(record)) {
            addSample(listId, record);
        }
    }

    private synchronized void addSample(long listId, long record) {
        samples.addEntry(listId, getKey(record), table.getIndex(record));
    }

    public void removeRecord(long listId, long record) {
        if (isSample(record)) {
            samples.removeEntry(listId, getKey(record));
        }
    }

    /** Returns the first record of {@code owner}'s list whose key exceeds {@code key}, or {@link Table#NO_RECORD}. */
    public long findFirstAbove(long listId, long owner, long key) {
        int sampleIndex = samples.findFloorValue(listId, key);
        long record =
                sampleIndex == NO_INDEX ? list.findFirst(table.getAddress(), owner) : table.getRecord(sampleIndex);
        while (record != NO_RECORD && getKey(record) <= key) {
            record = list.findNext(table.getAddress(), record);
        }
        return record;
    }

    private boolean isSample(long record) {
        return (HashIndex.mixOnce(hashSeed ^ UnsafeApi.getLong(record + idOffset)) & SAMPLE_MASK) == 0;
    }

    private long getKey(long record) {
        return UnsafeApi.getLong(record + keyOffset);
    }
}
