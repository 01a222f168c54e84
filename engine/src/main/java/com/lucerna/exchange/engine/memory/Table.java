package com.lucerna.exchange.engine.memory;

import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;
import org.agrona.UnsafeApi;

/**
 * Fixed-size records at stable addresses. Code passes a record as its address, and stores it in other records as its
 * index. Index 0 is never allocated and reads as zeros, so {@link #NO_INDEX} is safe to prefetch through.
 */
public final class Table {
    public static final int NO_INDEX = 0;
    /** The address that lookups return for "no such record". */
    public static final long NO_RECORD = 0;

    /** The links of one record in two lists. */
    private static final int LINKS_BYTES = 4 * Integer.BYTES;

    /** The rest of each cache line stays zero, because a {@link PrefetchQueue} is faster with a zero byte. */
    private static final int LINKS_PER_LINE = 3;

    private final Store store;
    private final Region records;
    private final Region freeIndexes;
    private final long baseAddress;
    private final long freeStackAddress;
    private final int recordBytes;
    private final int recordShift;
    private final boolean isDerived;
    private @Nullable Region links;
    private long linksAddress;
    private int indexLimit = 1;
    private int freeCount;

    public Table(Store store, Layout layout, int maxRecordCount) {
        this(store, layout, maxRecordCount, false);
        store.reserveCopyCapacity((maxRecordCount + 1L) << recordShift);
    }

    private Table(Store store, Layout layout, int maxRecordCount, boolean isDerived) {
        this.isDerived = isDerived;
        this.store = store;
        recordBytes = layout.getRecordBytes();
        if (Integer.bitCount(recordBytes) != 1) {
            throw new IllegalArgumentException("recordBytes=" + recordBytes + " is not a power of 2");
        }
        recordShift = Integer.numberOfTrailingZeros(recordBytes);
        long recordRegionBytes = (maxRecordCount + 1L) << recordShift;
        records = store.createRegion(layout.getName(), recordRegionBytes);
        freeIndexes = store.createRegion(layout.getName() + " free list", (long) maxRecordCount * Integer.BYTES);
        baseAddress = records.getAddress();
        freeStackAddress = freeIndexes.getAddress();
    }

    /** Returns a table that no snapshot reads, so that its records are never copied on write. */
    public static Table createDerivedTable(Store store, Layout layout, int maxRecordCount) {
        return new Table(store, layout, maxRecordCount, true);
    }

    /** Returns a table whose records can be in a {@link RecordList}. */
    public static Table createLinkedTable(Store store, Layout layout, int maxRecordCount) {
        Table table = new Table(store, layout, maxRecordCount);
        table.links = store.createRegion(layout.getName() + " links", getLinksOffset(maxRecordCount + 1));
        table.linksAddress = table.links.getAddress();
        return table;
    }

    /** Returns the address of a record's links in a linked table. They keep their values when it leaves a list. */
    public long getLinks(int index) {
        return linksAddress + getLinksOffset(index);
    }

    public void queueLinks(PrefetchQueue queue, int index) {
        queue.addRecord((getLinks(index) & -BitUtil.CACHE_LINE_LENGTH) + LINKS_PER_LINE * LINKS_BYTES);
    }

    public long getRecord(int index) {
        return baseAddress + ((long) index << recordShift);
    }

    /** Like {@link #getRecord}, but maps {@link #NO_INDEX} to {@link #NO_RECORD}. */
    public long findRecord(int index) {
        return index == NO_INDEX ? NO_RECORD : getRecord(index);
    }

    public int getIndex(long record) {
        return (int) ((record - baseAddress) >>> recordShift);
    }

    /** Returns one more than the highest index that was ever allocated. */
    public int getIndexLimit() {
        return indexLimit;
    }

    public int getRecordCount() {
        return indexLimit - 1 - freeCount;
    }

    public long getLiveBytes() {
        return (long) getRecordCount() * (recordBytes + (links == null ? 0 : LINKS_BYTES));
    }

    /** Returns a zeroed, writable record: the last one freed, which is likely to be in the cache, or else a new one. */
    public long allocateRecord() {
        long record;
        if (freeCount > 0) {
            record = getRecord(UnsafeApi.getInt(freeStackAddress + (long) --freeCount * Integer.BYTES));
        } else {
            record = getRecord(indexLimit);
            setIndexLimit(indexLimit + 1);
        }
        if (!isDerived) {
            prepareWrite(record);
        }
        return record;
    }

    /** Returns the index that follows {@code distance} more allocations if none is freed meanwhile, for prefetching. */
    public int peekAllocation(int distance) {
        return distance < freeCount
                ? UnsafeApi.getInt(freeStackAddress + (freeCount - 1L - distance) * Integer.BYTES)
                : indexLimit + distance - freeCount;
    }

    /** Returns the writable record at {@code index}, in a table that is addressed by id and never frees a record. */
    public long claimRecord(int index) {
        if (index >= indexLimit) {
            setIndexLimit(index + 1);
        }
        prepareWrite(getRecord(index));
        return getRecord(index);
    }

    /** Frees every record in O(1) without zeroing any, so the user of such a table must initialize every field. */
    public void discardRecords() {
        indexLimit = 1;
        freeCount = 0;
    }

    /** Zeroes the record and makes it available to {@link #allocateRecord()}. */
    public void freeRecord(long record) {
        freeRecord(record, recordBytes);
    }

    /** Frees a record that is zero beyond its first {@code usedBytes}, a multiple of 32, and does not touch the rest. */
    public void freeRecord(long record, int usedBytes) {
        if (!isDerived) {
            prepareWrite(record);
        }
        UnsafeApi.putLong(record + 8, 0);
        UnsafeApi.putLong(record + 16, 0);
        UnsafeApi.putLong(record + 24, 0);
        for (long address = record + 32, end = record + usedBytes; address < end; address += 32) {
            UnsafeApi.putLong(address, 0);
            UnsafeApi.putLong(address + 8, 0);
            UnsafeApi.putLong(address + 16, 0);
            UnsafeApi.putLong(address + 24, 0);
        }
        releaseRecord(record);
    }

    /** Frees a record without touching it, so the user of such a table must initialize every field that it reads. */
    public void releaseRecord(long record) {
        long stackOffset = (long) freeCount++ * Integer.BYTES;
        freeIndexes.ensureUsed(stackOffset + Integer.BYTES);
        UnsafeApi.putInt(freeStackAddress + stackOffset, getIndex(record));
    }

    /** Must precede every change to a field that the snapshot reads. Derived fields, such as links, need no call. */
    public void prepareWrite(long record) {
        store.prepareWrite(record, recordBytes);
    }

    /** Returns this table as of now; {@code viewPosition} comes from {@link Store#openView()}. */
    public FrozenTable freezeTable(long viewPosition) {
        return new FrozenTable(store, viewPosition, baseAddress, recordBytes, indexLimit);
    }

    private static long getLinksOffset(int index) {
        return ((long) index + index / LINKS_PER_LINE) * LINKS_BYTES;
    }

    private void setIndexLimit(int limit) {
        records.ensureUsed((long) limit << recordShift);
        if (links != null) {
            links.ensureUsed(getLinksOffset(limit));
        }
        indexLimit = limit;
    }
}
