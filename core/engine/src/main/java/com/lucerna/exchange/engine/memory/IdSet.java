package com.lucerna.exchange.engine.memory;

import org.agrona.UnsafeApi;

/**
 * An ordered set of small non-negative integers: a bitmap, and above it levels with one bit for each nonzero word of the
 * level below. Each operation reads at most two words of a level, however sparse the set is.
 */
public final class IdSet {
    public static final int NO_ID = -1;

    private static final int WORD_SHIFT = 6;

    /** Level 0 has one bit for each id. */
    private final long[] levelAddresses;

    public IdSet(Store store, String name, int maxId) {
        int idBits = Integer.SIZE - Integer.numberOfLeadingZeros(maxId + 1);
        levelAddresses = new long[Math.ceilDiv(idBits, WORD_SHIFT)];
        long totalBytes = 0;
        // The small levels come first, so that a set of low ids stays within the region's small pages.
        for (int level = levelAddresses.length - 1; level >= 0; level--) {
            levelAddresses[level] = totalBytes;
            totalBytes += (((maxId + 1L) >>> (WORD_SHIFT * (level + 1))) + 2) * Long.BYTES;
        }
        long address = store.createRegion(name, totalBytes).getAddress();
        for (int level = 0; level < levelAddresses.length; level++) {
            levelAddresses[level] += address;
        }
    }

    public boolean containsId(int id) {
        return (UnsafeApi.getLong(getWord(0, id)) >>> id & 1) != 0;
    }

    public void addId(int id) {
        long oldBits = 0;
        for (int level = 0, bit = id; oldBits == 0 && level < levelAddresses.length; level++, bit >>>= WORD_SHIFT) {
            oldBits = UnsafeApi.getLong(getWord(level, bit));
            UnsafeApi.putLong(getWord(level, bit), oldBits | 1L << bit);
        }
    }

    public void removeId(int id) {
        long newBits = 0;
        for (int level = 0, bit = id; newBits == 0 && level < levelAddresses.length; level++, bit >>>= WORD_SHIFT) {
            newBits = UnsafeApi.getLong(getWord(level, bit)) & ~(1L << bit);
            UnsafeApi.putLong(getWord(level, bit), newBits);
        }
    }

    /**
     * Returns the lowest id from {@code minId} on, or {@link #NO_ID}. {@code minId} is at most {@code maxId + 1}. Another
     * thread may call it on a set that never loses an id, and then finds at least the ids that were published to it.
     */
    public int findIdFrom(int minId) {
        int level = 0;
        int bit = minId;
        while (level < levelAddresses.length) {
            long bits = UnsafeApi.getLong(getWord(level, bit)) >>> bit;
            if (bits == 0) {
                bit = (bit >>> WORD_SHIFT) + 1;
                level++;
            } else if (level == 0) {
                return bit + Long.numberOfTrailingZeros(bits);
            } else {
                bit = (bit + Long.numberOfTrailingZeros(bits)) << WORD_SHIFT;
                level--;
            }
        }
        return NO_ID;
    }

    /** Returns the lowest id from {@code minId} on that the set lacks. It reads one word for each 64 ids that it skips. */
    public int findUnusedIdFrom(int minId) {
        int id = minId;
        long unusedBits;
        while ((unusedBits = ~UnsafeApi.getLong(getWord(0, id)) >>> id) == 0) {
            id = (id | (Long.SIZE - 1)) + 1;
        }
        return id + Long.numberOfTrailingZeros(unusedBits);
    }

    private long getWord(int level, int bit) {
        return levelAddresses[level] + (long) (bit >>> WORD_SHIFT) * Long.BYTES;
    }
}
