package com.lucerna.exchange.engine.memory;

import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.UnsafeApi;

/**
 * Owns the regions of one engine, and implements copy-on-write of single records for its tables.
 *
 * <p>A record starts with an int64 stamp. Before its first write after a freeze, the matching thread appends a copy to
 * the pool and stamps the record with the copy's position. Positions increase over all freezes, so a stamp at or above
 * {@code poolStartPosition} means "copied in this freeze", and no stamp is ever reset. A reader copies the live record
 * and then reads the stamp: if it is old, no write overlapped; if it is new, the pool has the frozen record.
 */
public final class Store {
    static {
        if (ByteOrder.nativeOrder() != ByteOrder.LITTLE_ENDIAN) {
            throw new IllegalStateException("the engine needs a little-endian processor");
        }
    }

    private static final long POOL_CAPACITY_BYTES = 320L << 30;
    private static final long SORT_BUFFER_CAPACITY_BYTES = 10L << 30;

    /** The pool is kept populated up to the tables' size divided by this, so that a first freeze takes no faults. */
    private static final int POOL_RESERVE_DIVISOR = 8;

    /** A table that is empty on a calm day can grow by megabytes in a crash, and a huge page's fault takes milliseconds. */
    private static final int HEADROOM_DIVISOR = 400;

    /** The work of the open view, whose walking thread is its owner. */
    public final SharedTasks viewTasks = new SharedTasks();

    /** Each addition replaces the list, since other threads read it. */
    private volatile List<Region> regions = List.of();

    private final List<Table> copiedTables = new ArrayList<>();
    private final Region pool = new Region("copy pool", POOL_CAPACITY_BYTES);
    private final Region sortBuffer = new Region("sort buffer", SORT_BUFFER_CAPACITY_BYTES);
    private final long poolAddress = pool.getAddress();
    private final AtomicInteger referenceCount = new AtomicInteger(1);
    private volatile boolean isViewOpen;

    private long reservedCopyBytes;
    private long poolStartPosition = 1;
    private long poolEndPosition = 1;

    /** Reserves a region. Only the owning thread may call it. The end of a restore does so during {@link #populateAhead()}. */
    public Region createRegion(String name, long capacityBytes) {
        Region region = new Region(name, capacityBytes);
        List<Region> newRegions = new ArrayList<>(regions);
        newRegions.add(region);
        regions = newRegions;
        return region;
    }

    /**
     * Returns a seed for hash indexes that clients cannot predict, so that they cannot aim keys at one bucket. It comes
     * from address space layout randomization. Indexes are never iterated, so the seed cannot affect a result.
     */
    public long getHashSeed() {
        return HashIndex.mixKey(poolAddress, 0x9E3779B97F4A7C15L);
    }

    /**
     * Returns scratch space for the restore, and later for the open view. {@link #populateAhead()} keeps it large
     * enough for the largest table, because faulting it in costs more than the sort.
     */
    Region getSortBuffer() {
        return sortBuffer;
    }

    /** Checks that the pool holds a copy of every record of one more table, which is the most that one freeze makes. */
    void addCopiedTable(Table table, long tableBytes) {
        copiedTables.add(table);
        reservedCopyBytes += tableBytes;
        if (reservedCopyBytes > POOL_CAPACITY_BYTES) {
            throw new IllegalStateException(
                    "reservedCopyBytes=" + reservedCopyBytes + " exceeds poolCapacityBytes=" + POOL_CAPACITY_BYTES);
        }
    }

    public long countCopiedRecords() {
        long recordCount = 0;
        for (int i = 0; i < copiedTables.size(); i++) {
            recordCount += copiedTables.get(i).countUsedRecords();
        }
        return recordCount;
    }

    private void setCopyThreshold(long threshold) {
        for (int i = 0; i < copiedTables.size(); i++) {
            copiedTables.get(i).copyThreshold = threshold;
        }
    }

    /** Copies a record that has not been copied since the last freeze, if that view is still open. */
    void copyRecord(long record, int recordBytes) {
        if (!isViewOpen) {
            setCopyThreshold(0);
            return;
        }
        long poolOffset = poolEndPosition - poolStartPosition;
        pool.ensureUsed(poolOffset + recordBytes);
        copyWords(record, poolAddress + poolOffset, recordBytes);
        UnsafeApi.putLongRelease(null, record, poolEndPosition);
        UnsafeApi.storeStoreFence();
        poolEndPosition += recordBytes;
    }

    /** Starts copy-on-write, and returns the position that {@link #readFrozenRecord} needs. */
    public long openView() {
        if (isViewOpen) {
            throw new IllegalStateException("the previous frozen view is still open");
        }
        referenceCount.incrementAndGet();
        poolStartPosition = poolEndPosition;
        setCopyThreshold(poolStartPosition);
        isViewOpen = true;
        return poolStartPosition;
    }

    public boolean isViewOpen() {
        return isViewOpen;
    }

    /** Ends copy-on-write. Any thread may call it, once for each view. */
    public void closeView() {
        isViewOpen = false;
        releaseReference();
    }

    /** Copies the record as of the freeze to {@code target}, while the matching thread may be writing to it. */
    void readFrozenRecord(long viewPosition, long record, int recordBytes, long target) {
        copyWords(record, target, recordBytes);
        UnsafeApi.loadLoadFence();
        long stamp = UnsafeApi.getLongAcquire(null, record);
        if (stamp >= viewPosition) {
            copyWords(poolAddress + (stamp - viewPosition), target, recordBytes);
        }
    }

    private static void copyWords(long source, long target, int byteCount) {
        for (int offset = 0; offset < byteCount; offset += Long.BYTES) {
            UnsafeApi.putLong(target + offset, UnsafeApi.getLong(source + offset));
        }
    }

    /** Faults in memory ahead of use, and returns the number of regions that needed it. Any threads may call it. */
    public int populateAhead() {
        if (referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
            return 0;
        }
        try {
            int populatedCount = 0;
            long usedBytes = 0;
            for (int i = 0; i < regions.size(); i++) {
                usedBytes += regions.get(i).getOccupiedBytes();
            }
            for (int i = 0; i < regions.size(); i++) {
                populatedCount += regions.get(i).populateAhead(0, usedBytes / HEADROOM_DIVISOR) ? 1 : 0;
            }
            long maxRecordCount = 0;
            for (int i = 0; i < copiedTables.size(); i++) {
                maxRecordCount = Math.max(maxRecordCount, copiedTables.get(i).countUsedRecords());
            }
            populatedCount += sortBuffer.populateAhead(maxRecordCount * RecordSorter.BYTES_PER_RECORD, 0) ? 1 : 0;
            return populatedCount + (pool.populateAhead(usedBytes / POOL_RESERVE_DIVISOR, 0) ? 1 : 0);
        } finally {
            releaseReference();
        }
    }

    /** Drops the creator's reference. The memory is freed once no view or maintenance call uses it either. */
    public void releaseReference() {
        if (referenceCount.decrementAndGet() == 0) {
            regions.forEach(Region::close);
            sortBuffer.close();
            pool.close();
        }
    }
}
