package com.lucerna.exchange.engine.memory;

import java.util.concurrent.atomic.AtomicLong;
import org.agrona.BitUtil;

/**
 * A reserved, zero-filled address range that is used from its start. Its address never changes, so growth copies
 * nothing. The first 256 KiB are small pages, which keeps a small engine cheap; the rest are huge pages unless the region is sparse.
 */
public final class Region implements AutoCloseable {
    private static final long PAGE_BYTES = 4096;
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final long SMALL_PAGE_PREFIX_BYTES = 256 << 10;
    private static final long MIN_HEADROOM_BYTES = 32 << 10;
    private static final long MAX_HEADROOM_BYTES = 32 << 20;
    /** A table that is addressed by id can have holes, which are populated only this close to its end. */
    private static final long MAX_BACKLOG_BYTES = 256 << 20;
    /** A region whose used part is this many times its occupied part is sparse. */
    private static final long MAX_SPARSITY = 4;

    private static volatile long maxCapacityBytes = Long.MAX_VALUE;

    private final String name;
    private final long capacityBytes;
    private final long mappingAddress;
    private final long mappingBytes;
    private final long address;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong populatedBytes = new AtomicLong();
    private final AtomicLong occupiedBytes = new AtomicLong(Long.MAX_VALUE);
    private boolean hasHugePages;
    private boolean isClosed;

    public Region(String name, long requestedBytes) {
        this.name = name;
        capacityBytes = Math.min(requestedBytes, maxCapacityBytes);
        mappingBytes = BitUtil.align(capacityBytes, HUGE_PAGE_BYTES) + 2 * HUGE_PAGE_BYTES;
        mappingAddress = VirtualMemory.reserveRange(mappingBytes);
        long hugePageAddress = BitUtil.align(mappingAddress + SMALL_PAGE_PREFIX_BYTES, HUGE_PAGE_BYTES);
        address = hugePageAddress - SMALL_PAGE_PREFIX_BYTES;
        updatePageSize();
    }

    /** Caps the capacity of all regions that this process creates later. */
    public static void limitCapacity(long maxBytes) {
        maxCapacityBytes = maxBytes;
    }

    /** In a sparse region, each record could otherwise occupy a huge page. */
    private void updatePageSize() {
        if (hasHugePages == isSparse()) {
            hasHugePages = !hasHugePages;
            long hugePageAddress = address + SMALL_PAGE_PREFIX_BYTES;
            long length = mappingAddress + mappingBytes - hugePageAddress;
            if (hasHugePages) {
                VirtualMemory.adviseHugePages(hugePageAddress, length);
            } else {
                VirtualMemory.adviseSmallPages(hugePageAddress, length);
            }
        }
    }

    private boolean isSparse() {
        return getUsedBytes() / MAX_SPARSITY > getOccupiedBytes() + SMALL_PAGE_PREFIX_BYTES;
    }

    public long getAddress() {
        return address;
    }

    public long getUsedBytes() {
        return usedBytes.getOpaque();
    }

    /** For a region that is addressed by id: declares how much of the used part is no hole. Only the owning thread may call it. */
    public void setOccupiedBytes(long byteCount) {
        occupiedBytes.setOpaque(byteCount);
        updatePageSize();
    }

    /** Returns the used bytes without the holes. */
    long getOccupiedBytes() {
        return Math.min(getUsedBytes(), occupiedBytes.getOpaque());
    }

    /** Declares that the first {@code byteCount} bytes are in use. Only the owning thread may call it. */
    public void ensureUsed(long byteCount) {
        if (byteCount > usedBytes.getPlain()) {
            checkCapacity(byteCount);
            usedBytes.setOpaque(byteCount);
            updatePageSize();
        }
    }

    void checkCapacity(long byteCount) {
        if (byteCount > capacityBytes) {
            throw new IllegalStateException(
                    "region=" + name + " is full: byteCount=" + byteCount + " capacityBytes=" + capacityBytes);
        }
    }

    /** Returns the address of {@code byteCount} zero bytes at the end of the used part. */
    public long appendBytes(long byteCount) {
        long offset = usedBytes.getPlain();
        ensureUsed(offset + byteCount);
        return address + offset;
    }

    /**
     * Faults in at most one huge page beyond the used part, or below {@code minBytes}; returns whether it did. Concurrent
     * callers get different pages.
     */
    boolean populateAhead(long minBytes, long minHeadroomBytes) {
        long used = getUsedBytes();
        if (isSparse()) {
            // The end of such a region does not predict its next use.
            return false;
        }
        long headroom = Math.clamp(Math.max(4 * used, minHeadroomBytes), MIN_HEADROOM_BYTES, MAX_HEADROOM_BYTES);
        long target = Math.min(Math.max(used + headroom, minBytes), capacityBytes) & -PAGE_BYTES;
        long claimed = populatedBytes.get();
        long start = Math.max(claimed, (used - MAX_BACKLOG_BYTES) & -PAGE_BYTES);
        if (start >= target - headroom / 4) {
            return false;
        }
        long end = Math.min(target, BitUtil.align(address + start + 1, HUGE_PAGE_BYTES) - address);
        if (populatedBytes.compareAndSet(claimed, end)) {
            VirtualMemory.populateRange(address + start, end - start);
        }
        return true;
    }

    /** A repeated call does nothing, because the range may belong to another region by then. */
    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            VirtualMemory.releaseRange(mappingAddress, mappingBytes);
        }
    }
}
