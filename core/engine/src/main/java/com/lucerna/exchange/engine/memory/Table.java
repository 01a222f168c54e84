package com.lucerna.exchange.engine.memory;

import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Fixed-size records at stable addresses. Code passes a record as its address, and stores it in other records as its
 * index. Index 0 is never allocated and reads as zeros, so {@link #NO_INDEX} is safe to prefetch through.
 */
public final class Table {
    public static final int NO_INDEX = 0;
    /** The address that lookups return for "no such record". */
    public static final long NO_RECORD = 0;

    /** Exceeds every position of the copy pool. The top byte of a stamp is 0. */
    private static final long PRIVATE_STAMP = (1L << 56) - 1;
    /** The number of free records that a worker takes or returns at once. */
    private static final int TRANSFER_COUNT = 256;
    /** A worker's cache has its size here and its indexes after it. The space at both ends keeps other objects off its cache lines. */
    private static final int CACHE_SIZE_INDEX = 16;

    private final Store store;
    private final Region records;
    private final Region freeIndexes;
    private final long baseAddress;
    private final long freeStackAddress;
    private final int recordBytes;
    private final int recordShift;

    /** For each worker, a stack of free records. */
    private final int[] @Nullable [] caches = new int[WorkerPool.MAX_WORKER_COUNT][];

    private int cachedCount;
    private int indexLimit = 1;
    private int freeCount;
    private int maxFreeCount;

    /** A record whose stamp is below this is copied before a write; 0 outside a freeze, and in a derived table. */
    long copyThreshold;

    /** Whether all workers may allocate and free records. The counts are then approximate. */
    boolean isConcurrent;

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
        store.addTable(this);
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
        return indexLimit - 1 - freeCount - cachedCount;
    }

    public long getLiveBytes() {
        return (long) getRecordCount() << recordShift;
    }

    /** Returns a zeroed, writable record: the last one freed, which is likely to be in the cache, or else a new one. */
    public long allocateRecord() {
        long record = getRecord(isConcurrent ? takeCachedIndex() : takeIndex());
        prepareWrite(record);
        return record;
    }

    private int takeIndex() {
        if (freeCount == 0 && cachedCount > 0) {
            emptyCaches();
        }
        return takeSharedIndex();
    }

    private int takeSharedIndex() {
        if (freeCount > 0) {
            return UnsafeApi.getInt(freeStackAddress + (long) --freeCount * Integer.BYTES);
        }
        records.ensureUsed((indexLimit + 1L) << recordShift);
        return indexLimit++;
    }

    private int takeCachedIndex() {
        int[] cache = claimCache(1);
        return cache[CACHE_SIZE_INDEX + cache[CACHE_SIZE_INDEX]--];
    }

    /** Returns the calling worker's cache, with at least {@code minSize} records. */
    private int[] claimCache(int minSize) {
        int[] cache = caches[WorkerPool.getWorkerIndex()];
        if (cache == null) {
            cache = new int[2 * (CACHE_SIZE_INDEX + TRANSFER_COUNT)];
            caches[WorkerPool.getWorkerIndex()] = cache;
        }
        if (cache[CACHE_SIZE_INDEX] < minSize) {
            fillCache(cache);
        }
        return cache;
    }

    /** The new records go below the present ones, which may have been prefetched. */
    private synchronized void fillCache(int[] cache) {
        int size = cache[CACHE_SIZE_INDEX];
        for (int i = size; i > 0; i--) {
            cache[CACHE_SIZE_INDEX + TRANSFER_COUNT + i] = cache[CACHE_SIZE_INDEX + i];
        }
        for (int i = TRANSFER_COUNT; i > 0; i--) {
            cache[CACHE_SIZE_INDEX + i] = takeSharedIndex();
        }
        cache[CACHE_SIZE_INDEX] = size + TRANSFER_COUNT;
    }

    private synchronized void drainCache(int[] cache, int count) {
        for (int i = 0; i < count; i++) {
            addSharedIndex(cache[CACHE_SIZE_INDEX + cache[CACHE_SIZE_INDEX]--]);
        }
    }

    private void emptyCaches() {
        for (int[] cache : caches) {
            if (cache != null) {
                drainCache(cache, cache[CACHE_SIZE_INDEX]);
            }
        }
        cachedCount = 0;
    }

    void endConcurrentUse() {
        isConcurrent = false;
        cachedCount = 0;
        for (int[] cache : caches) {
            cachedCount += cache == null ? 0 : cache[CACHE_SIZE_INDEX];
        }
    }

    /** Returns the record that follows {@code distance} more allocations if none is freed meanwhile, for prefetching. */
    public long peekAllocation(int distance) {
        if (isConcurrent) {
            int depth = Math.min(distance, TRANSFER_COUNT - 1);
            int[] cache = claimCache(depth + 1);
            return getRecord(cache[CACHE_SIZE_INDEX + cache[CACHE_SIZE_INDEX] - depth]);
        }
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
        if (!isConcurrent) {
            addSharedIndex(getIndex(record));
            return;
        }
        int[] cache = claimCache(0);
        if (cache[CACHE_SIZE_INDEX] == 2 * TRANSFER_COUNT) {
            drainCache(cache, TRANSFER_COUNT);
        }
        cache[CACHE_SIZE_INDEX + ++cache[CACHE_SIZE_INDEX]] = getIndex(record);
    }

    private void addSharedIndex(int index) {
        long stackOffset = (long) freeCount++ * Integer.BYTES;
        if (freeCount > maxFreeCount) {
            maxFreeCount = freeCount;
            freeIndexes.ensureUsed(stackOffset + Integer.BYTES);
        }
        UnsafeApi.putInt(freeStackAddress + stackOffset, index);
    }

    /** Marks a copy of a record that is outside its table, so that {@link #prepareWrite} ignores it. */
    public static void markPrivateRecord(long record) {
        UnsafeApi.putLong(record, PRIVATE_STAMP);
    }

    public static boolean isPrivateRecord(long record) {
        return UnsafeApi.getLong(record) == PRIVATE_STAMP;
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
