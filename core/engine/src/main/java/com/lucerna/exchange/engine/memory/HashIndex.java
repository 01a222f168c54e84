package com.lucerna.exchange.engine.memory;

import org.agrona.UnsafeApi;

/**
 * A multimap from a 32-bit hash to positive 32-bit values; the caller compares the full keys. It uses extendible hashing
 * over 16 KiB segments with linear probing, so growth splits one segment (about 10 microseconds) and never rehashes all.
 * The low bits of the hash select the segment, and the high bits the slot.
 *
 * <p>A lookup is {@code for (long s = findFirstSlot(h); s != NO_SLOT; s = findNextSlot(s, h)) getValue(s)}.
 */
public final class HashIndex {
    public static final long NO_SLOT = 0;
    public static final int ENTRY_BYTES = Long.BYTES;

    private static final int SLOT_BITS = 11;
    private static final int SLOT_COUNT = 1 << SLOT_BITS;
    private static final int SEGMENT_BYTES = SLOT_COUNT * ENTRY_BYTES;
    private static final long OFFSET_MASK = SEGMENT_BYTES - 1;
    private static final int MAX_SEGMENT_ENTRY_COUNT = SLOT_COUNT * 5 / 8;
    private static final int MAX_DEPTH = Integer.SIZE - SLOT_BITS;
    private static final int METADATA_BYTES = 4;
    private static final int DEPTH_OFFSET = 2;

    private final Region segments;
    private final Region directory;
    private final Region metadata;
    private final long segmentsAddress;
    private final long directoryAddress;
    private final long metadataAddress;
    private final long splitBufferAddress;
    private int directoryMask;
    private int segmentCount;
    private long entryCount;

    public HashIndex(Store store, String name, int maxEntryCount) {
        long maxSegmentCount = 16 + 3L * maxEntryCount / MAX_SEGMENT_ENTRY_COUNT;
        segments = store.createRegion(name, maxSegmentCount * SEGMENT_BYTES);
        directory = store.createRegion(name + " directory", (long) Integer.BYTES << MAX_DEPTH);
        metadata = store.createRegion(name + " metadata", maxSegmentCount * METADATA_BYTES);
        splitBufferAddress = segments.appendBytes(SEGMENT_BYTES);
        segmentsAddress = splitBufferAddress + SEGMENT_BYTES;
        directoryAddress = directory.getAddress();
        metadataAddress = metadata.getAddress();
        allocateSegment();
    }

    /** Mixes one word of a key into {@code state}, which starts as the store's seed. The hash is the low 32 bits. */
    public static long mixKey(long state, long word) {
        return foldProduct(mixOnce(state ^ word), 0x9E3779B97F4A7C15L);
    }

    /** The first of the two rounds of {@link #mixKey}. */
    static long mixOnce(long value) {
        return foldProduct(value, 0xD6E8FEB86659FD93L);
    }

    private static long foldProduct(long value, long factor) {
        return value * factor ^ Math.unsignedMultiplyHigh(value, factor);
    }

    public long getLiveBytes() {
        return entryCount * ENTRY_BYTES;
    }

    /** Returns the address where the probe for {@code hash} starts. */
    public long getHomeSlot(int hash) {
        return segmentsAddress + (long) getSegment(hash) * SEGMENT_BYTES + getHomeOffset(hash);
    }

    public long findFirstSlot(int hash) {
        return probeSlots(getHomeSlot(hash), hash);
    }

    public long findNextSlot(long slot, int hash) {
        return probeSlots(advanceSlot(slot), hash);
    }

    /** Returns the first value with this hash, or 0, for prefetching. */
    public int guessValue(int hash) {
        long slot = findFirstSlot(hash);
        return slot == NO_SLOT ? 0 : getValue(slot);
    }

    public static int getValue(long slot) {
        return (int) UnsafeApi.getLong(slot);
    }

    public void addEntry(int hash, int value) {
        while (UnsafeApi.getChar(getMetadata(getSegment(hash))) >= MAX_SEGMENT_ENTRY_COUNT) {
            splitSegment(hash);
        }
        insertEntry(packEntry(hash, value));
        entryCount++;
    }

    /** Removes an entry that exists, and shifts later entries back so that no tombstone is needed. */
    public void removeEntry(int hash, int value) {
        long target = packEntry(hash, value);
        long hole = getHomeSlot(hash);
        for (long entry; (entry = UnsafeApi.getLong(hole)) != target; hole = advanceSlot(hole)) {
            if (entry == 0) {
                throw new IllegalStateException("the index has no entry with hash=" + hash + " value=" + value);
            }
        }
        long entry;
        for (long slot = advanceSlot(hole); (entry = UnsafeApi.getLong(slot)) != 0; slot = advanceSlot(slot)) {
            long displacement = (slot - getHomeOffset(getHash(entry))) & OFFSET_MASK;
            if (displacement >= ((slot - hole) & OFFSET_MASK)) {
                UnsafeApi.putLong(hole, entry);
                hole = slot;
            }
        }
        UnsafeApi.putLong(hole, 0);
        addToCount(getSegment(hash), -1);
        entryCount--;
    }

    private static long probeSlots(long firstSlot, int hash) {
        long entry;
        for (long slot = firstSlot; (entry = UnsafeApi.getLong(slot)) != 0; slot = advanceSlot(slot)) {
            if (getHash(entry) == hash) {
                return slot;
            }
        }
        return NO_SLOT;
    }

    private void insertEntry(long entry) {
        long slot = getHomeSlot(getHash(entry));
        while (UnsafeApi.getLong(slot) != 0) {
            slot = advanceSlot(slot);
        }
        UnsafeApi.putLong(slot, entry);
        addToCount(getSegment(getHash(entry)), 1);
    }

    private void splitSegment(int hash) {
        int segment = getSegment(hash);
        int depth = UnsafeApi.getChar(getMetadata(segment) + DEPTH_OFFSET);
        int splitBit = 1 << depth;
        if (splitBit > directoryMask) {
            long directoryBytes = (long) splitBit * Integer.BYTES;
            directory.ensureUsed(2 * directoryBytes);
            UnsafeApi.copyMemory(directoryAddress, directoryAddress + directoryBytes, directoryBytes);
            directoryMask = 2 * splitBit - 1;
        }
        int sibling = allocateSegment();
        for (int i = (hash & (splitBit - 1)) | splitBit; i <= directoryMask; i += 2 * splitBit) {
            UnsafeApi.putInt(directoryAddress + (long) i * Integer.BYTES, sibling);
        }
        UnsafeApi.putChar(getMetadata(sibling) + DEPTH_OFFSET, (char) (depth + 1));
        UnsafeApi.putChar(getMetadata(segment) + DEPTH_OFFSET, (char) (depth + 1));
        UnsafeApi.putChar(getMetadata(segment), (char) 0);
        long segmentAddress = segmentsAddress + (long) segment * SEGMENT_BYTES;
        UnsafeApi.copyMemory(segmentAddress, splitBufferAddress, SEGMENT_BYTES);
        UnsafeApi.setMemory(segmentAddress, SEGMENT_BYTES, (byte) 0);
        for (int offset = 0; offset < SEGMENT_BYTES; offset += ENTRY_BYTES) {
            long entry = UnsafeApi.getLong(splitBufferAddress + offset);
            if (entry != 0) {
                insertEntry(entry);
            }
        }
    }

    private int allocateSegment() {
        segments.appendBytes(SEGMENT_BYTES);
        metadata.appendBytes(METADATA_BYTES);
        return segmentCount++;
    }

    private void addToCount(int segment, int delta) {
        long address = getMetadata(segment);
        UnsafeApi.putChar(address, (char) (UnsafeApi.getChar(address) + delta));
    }

    private long getMetadata(int segment) {
        return metadataAddress + (long) segment * METADATA_BYTES;
    }

    private int getSegment(int hash) {
        return UnsafeApi.getInt(directoryAddress + (long) (hash & directoryMask) * Integer.BYTES);
    }

    /** Wraps within the segment, whose address is a multiple of its size. */
    private static long advanceSlot(long slot) {
        return (slot & ~OFFSET_MASK) | ((slot + ENTRY_BYTES) & OFFSET_MASK);
    }

    private static long getHomeOffset(int hash) {
        return (long) (hash >>> MAX_DEPTH) * ENTRY_BYTES;
    }

    private static long packEntry(int hash, int value) {
        return (long) hash << Integer.SIZE | value;
    }

    private static int getHash(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }
}
