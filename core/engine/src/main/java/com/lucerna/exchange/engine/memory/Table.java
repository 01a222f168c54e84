package com.lucerna.exchange.engine.memory;

import org.agrona.UnsafeApi;

/**
 * Fixed-size records at stable addresses. Code passes a record as its address, and stores it in other records as its
 * index. Index 0 is never allocated and reads as zeros, so {@link #NO_INDEX} is safe to prefetch through.
 */
public final class Table {
    public static final int NO_INDEX = 0;
    /** The address that lookups return for "no such record". */
    public static final long NO_RECORD = 0;

    private final Store store;
    private final Region records;
    private final Region freeIndexes;
    private final long baseAddress;
    private final long freeStackAddress;
    private final int recordBytes;
    private final int recordShift;

    private int indexLimit = 1;
    private int freeCount;
    private int maxFreeCount;

    /** A record whose stamp is below this is copied before a write; 0 outside a freeze, and in a derived table. */
    long copyThreshold;

    public Table(Store store, Layout layout, int maxRecordCount) {
        this(store, layout, maxRecordCount, false);
    }

    private Table(Store store, Layout layout, int maxRecordCount, boolean isDerived) {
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
        if (!isDerived) {
            store.addCopiedTable(this, recordRegionBytes);
        }
    }

    /** Returns a table that no snapshot reads, so that its records are never copied on write. */
    public static Table createDerivedTable(Store store, Layout layout, int maxRecordCount) {
        return new Table(store, layout, maxRecordCount, true);
    }

    /** Returns the address of the record at index 0, for {@link RecordType}. */
    public long getAddress() {
        return baseAddress;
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

    /** Returns {@link #getIndexLimit()} less the unused ids. Any thread may call it. */
    long countUsedRecords() {
        return records.getOccupiedBytes() >>> recordShift;
    }

    /** For a table that is addressed by id: declares how many ids are in use, so that no memory is prepared for the others. */
    public void setClaimedCount(int recordCount) {
        records.setOccupiedBytes((recordCount + 1L) << recordShift);
    }

    public int getRecordCount() {
        return indexLimit - 1 - freeCount;
    }

    public long getLiveBytes() {
        return (long) getRecordCount() << recordShift;
    }

    /** Returns a zeroed, writable record: the last one freed, which is likely to be in the cache, or else a new one. */
    public long allocateRecord() {
        long record;
        if (freeCount > 0) {
            record = getRecord(UnsafeApi.getInt(freeStackAddress + (long) --freeCount * Integer.BYTES));
        } else {
            records.ensureUsed((indexLimit + 1L) << recordShift);
            record = getRecord(indexLimit++);
        }
        prepareWrite(record);
        return record;
    }

    /** Returns the record that follows {@code distance} more allocations if none is freed meanwhile, for prefetching. */
    public long peekAllocation(int distance) {
        return getRecord(
                distance < freeCount
                        ? UnsafeApi.getInt(freeStackAddress + (freeCount - 1L - distance) * Integer.BYTES)
                        : indexLimit + distance - freeCount);
    }

    /** Returns the writable record at {@code index}, in a table that is addressed by id and never frees a record. */
    public long claimRecord(int index) {
        records.ensureUsed((index + 1L) << recordShift);
        return claimDistantRecord(index);
    }

    /** Like {@link #claimRecord}, for a second dense range of ids, whose distance must not make the first count as sparse. */
    public long claimDistantRecord(int index) {
        if (index >= indexLimit) {
            records.checkCapacity((index + 1L) << recordShift);
            indexLimit = index + 1;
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
        prepareWrite(record);
        UnsafeApi.putLong(record + 8, 0);
        UnsafeApi.putLong(record + 16, 0);
        UnsafeApi.putLong(record + 24, 0);
        for (long address = record + 32, end = record + recordBytes; address < end; address += 32) {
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
        if (freeCount > maxFreeCount) {
            maxFreeCount = freeCount;
            freeIndexes.ensureUsed(stackOffset + Integer.BYTES);
        }
        UnsafeApi.putInt(freeStackAddress + stackOffset, getIndex(record));
    }

    /** Must precede every change to a field that the snapshot reads. Derived fields, such as links, need no call. */
    public void prepareWrite(long record) {
        // The first test keeps a cold record's cache line off the critical path outside a freeze.
        if (copyThreshold != 0 && UnsafeApi.getLong(record) < copyThreshold) {
            store.copyRecord(record, recordBytes);
        }
    }

    /** Returns this table as of now; {@code viewPosition} comes from {@link Store#openView()}. */
    public FrozenTable freezeTable(long viewPosition) {
        return new FrozenTable(store, viewPosition, baseAddress, recordBytes, indexLimit);
    }
}
