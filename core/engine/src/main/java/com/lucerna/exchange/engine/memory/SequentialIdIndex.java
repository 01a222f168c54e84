package com.lucerna.exchange.engine.memory;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import org.agrona.UnsafeApi;

/**
 * Finds a table's records by sequentially assigned ids. The bucket is the id's low bits, so recent ids share cache
 * lines, and chains run through the records, newest first. Linear hashing splits one bucket at a time as it grows.
 */
public final class SequentialIdIndex {
    public static final int ENTRY_BYTES = Integer.BYTES;

    private static final int INITIAL_BUCKET_COUNT = 1024;

    private final long tableAddress;
    private final int recordShift;
    private final int idOffset;
    private final int nextOffset;
    private final Region buckets;
    private final long bucketsAddress;
    private int bucketCount = INITIAL_BUCKET_COUNT;
    /** One less than the least power of 2 that exceeds {@code bucketCount}. */
    private int wideMask = 2 * INITIAL_BUCKET_COUNT - 1;

    private int entryCount;

    public SequentialIdIndex(Store store, Table table, Field.Int64 id, Field.Int32 next, int maxEntryCount) {
        tableAddress = table.getAddress();
        recordShift = Long.numberOfTrailingZeros(table.getRecord(1) - tableAddress);
        idOffset = id.offset();
        nextOffset = next.offset();
        buckets = store.createRegion("id index", IndexArray.computeBytes(2L * maxEntryCount + INITIAL_BUCKET_COUNT));
        bucketsAddress = buckets.getAddress();
    }

    public long getLiveBytes() {
        return (long) entryCount * ENTRY_BYTES;
    }

    /** Sizes an empty index for {@code expectedCount} entries, which saves the splits. */
    public void reserveBuckets(int expectedCount) {
        if (entryCount == 0 && 2 * expectedCount > bucketCount) {
            setBucketCount(2 * expectedCount);
        }
    }

    /** Returns the address of the int32 index of the first record in the chain of {@code id}. */
    public long getBucket(long id) {
        int bucket = (int) id & wideMask;
        return IndexArray.getSlot(bucketsAddress, bucket < bucketCount ? bucket : bucket & (wideMask >>> 1));
    }

    public void prefetchBucket(long id) {
        IndexArray.touchSlot(getBucket(id));
    }

    public long findRecord(long id) {
        for (int index = UnsafeApi.getInt(getBucket(id)); index != NO_INDEX; ) {
            long record = getRecord(index);
            if (UnsafeApi.getLong(record + idOffset) == id) {
                return record;
            }
            index = UnsafeApi.getInt(record + nextOffset);
        }
        return NO_RECORD;
    }

    public void addRecord(long record) {
        entryCount++;
        while (2 * entryCount > bucketCount) {
            splitBucket();
        }
        long bucket = getBucket(UnsafeApi.getLong(record + idOffset));
        UnsafeApi.putInt(record + nextOffset, UnsafeApi.getInt(bucket));
        UnsafeApi.putInt(bucket, getIndex(record));
    }

    public void removeRecord(long record) {
        int recordIndex = getIndex(record);
        long link = getBucket(UnsafeApi.getLong(record + idOffset));
        for (int index; (index = UnsafeApi.getInt(link)) != recordIndex; link = getRecord(index) + nextOffset) {
            if (index == NO_INDEX) {
                throw new IllegalStateException("the id index lacks recordIndex=" + recordIndex);
            }
        }
        UnsafeApi.putInt(link, UnsafeApi.getInt(record + nextOffset));
        entryCount--;
    }

    private long getRecord(int index) {
        return tableAddress + ((long) index << recordShift);
    }

    private int getIndex(long record) {
        return (int) ((record - tableAddress) >>> recordShift);
    }

    private void splitBucket() {
        int splitBit = (wideMask >>> 1) + 1;
        long highLink = IndexArray.getSlot(bucketsAddress, bucketCount);
        long lowLink = IndexArray.getSlot(bucketsAddress, bucketCount - splitBit);
        setBucketCount(bucketCount + 1);
        for (int index = UnsafeApi.getInt(lowLink); index != NO_INDEX; ) {
            long record = getRecord(index);
            if ((UnsafeApi.getLong(record + idOffset) & splitBit) == 0) {
                UnsafeApi.putInt(lowLink, index);
                lowLink = record + nextOffset;
            } else {
                UnsafeApi.putInt(highLink, index);
                highLink = record + nextOffset;
            }
            index = UnsafeApi.getInt(record + nextOffset);
        }
        UnsafeApi.putInt(lowLink, NO_INDEX);
        UnsafeApi.putInt(highLink, NO_INDEX);
    }

    private void setBucketCount(int count) {
        buckets.ensureUsed(IndexArray.computeBytes(count));
        bucketCount = count;
        wideMask = 2 * Integer.highestOneBit(count) - 1;
    }
}
