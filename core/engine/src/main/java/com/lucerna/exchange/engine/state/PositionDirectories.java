package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.memory.Store;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * Each account's map from market id to position index. Its size follows the account's number of position records.
 *
 * <p>A directory is a table of 2^n slots with linear probing from {@code marketId mod 2^n}, followed by room for
 * 2^(n-1) {@link PositionRows rows}. Code passes it as its address, which starts a cache line, plus n. All of
 * it is derived state.
 */
public final class PositionDirectories {
    /** The directory of an account that has never had a position record. */
    static final long NO_DIRECTORY = 0;

    static final Field.Int32 POSITION_INDEX = new Field.Int32("positionIndex", 0);

    private static final Field.Uint16 MARKET_ID = new Field.Uint16("marketId", 4);

    private static final int SLOT_BYTES = 8;
    private static final int MIN_SLOT_BITS = 2;
    private static final long SLOT_BITS_MASK = BitUtil.CACHE_LINE_LENGTH - 1;

    private final Region region;
    /** By n, the first free directory. Its first word is the next. */
    private final long[] freeDirectories = new long[Short.SIZE];

    private long usedBytes;

    PositionDirectories(Store store) {
        region = store.createRegion("position directories", 80L * EngineLimits.MAX_POSITIONS);
    }

    /** Returns the index of the account's position record in the market, or {@code NO_INDEX}. */
    public static int findPositionIndex(long account, int marketId) {
        long directory = AccountRecord.DIRECTORY.get(account);
        return directory == NO_DIRECTORY ? NO_INDEX : POSITION_INDEX.get(findSlot(directory, marketId));
    }

    /** Starts loading the slot at which {@link #findPositionIndex} starts. */
    public static void prefetchSlot(long account, int marketId) {
        long directory = AccountRecord.DIRECTORY.get(account);
        if (directory != NO_DIRECTORY) {
            // The slot's last byte is unused.
            Prefetcher.touchRecord(getSlot(directory, marketId));
        }
    }

    static int getSlotCount(long directory) {
        // A shift uses only the low bits of its distance. The mask maps NO_DIRECTORY to 0.
        return (1 << (int) directory) & ~1;
    }

    /** Returns the slot with the index {@code slotIndex} modulo the slot count. */
    static long getSlot(long directory, int slotIndex) {
        return (directory & ~SLOT_BITS_MASK) + (long) (slotIndex & ((1 << (int) directory) - 1)) * SLOT_BYTES;
    }

    static long getRowsAddress(long directory) {
        return (directory & ~SLOT_BITS_MASK) + (long) getSlotCount(directory) * SLOT_BYTES;
    }

    /** Adds a market that has no entry. A restore may call it concurrently for different accounts. */
    void addEntry(long account, int marketId, int positionIndex) {
        int entryCount = AccountRecord.POSITION_RECORD_COUNT.add(account, 1);
        if (2 * entryCount > getSlotCount(AccountRecord.DIRECTORY.get(account))) {
            resizeDirectory(account, entryCount);
        }
        long slot = findSlot(AccountRecord.DIRECTORY.get(account), marketId);
        POSITION_INDEX.set(slot, positionIndex);
        MARKET_ID.set(slot, marketId);
    }

    /** Removes the entry of a market in which the position is zero. */
    void removeEntry(long account, int marketId) {
        if (MarginSums.isExact(account) && !MarginSums.hasInitialMargin(account)) {
            // Only then can the row of an unused position be left.
            PositionRows.removeMarket(account, marketId);
        }
        long directory = AccountRecord.DIRECTORY.get(account);
        long slot = findSlot(directory, marketId);
        UnsafeApi.putLong(slot, 0);
        // The probe sequences of the entries up to the next empty slot may have passed the removed one.
        int slotIndex = (int) (slot - getSlot(directory, 0)) / SLOT_BYTES;
        for (long entry; (entry = UnsafeApi.getLong(getSlot(directory, ++slotIndex))) != 0; ) {
            UnsafeApi.putLong(getSlot(directory, slotIndex), 0);
            insertEntry(directory, entry);
        }
        int entryCount = AccountRecord.POSITION_RECORD_COUNT.add(account, -1);
        if (entryCount > 0 && 8 * entryCount <= getSlotCount(directory)) {
            resizeDirectory(account, entryCount);
        }
    }

    long getUsedBytes() {
        return usedBytes;
    }

    /** Returns the market's slot, or the empty slot that it would get. */
    private static long findSlot(long directory, int marketId) {
        long slot = getSlot(directory, marketId);
        for (int slotIndex = marketId; MARKET_ID.get(slot) != marketId && POSITION_INDEX.get(slot) != NO_INDEX; ) {
            slot = getSlot(directory, ++slotIndex);
        }
        return slot;
    }

    private static void insertEntry(long directory, long entry) {
        UnsafeApi.putLong(findSlot(directory, (int) (entry >>> Integer.SIZE)), entry);
    }

    /** Moves the entries to the smallest directory of which {@code entryCount} entries use at most half. */
    private void resizeDirectory(long account, int entryCount) {
        long oldDirectory = AccountRecord.DIRECTORY.get(account);
        int slotBits = Integer.SIZE - Integer.numberOfLeadingZeros(2 * entryCount - 1);
        long directory = allocateDirectory(Math.max(MIN_SLOT_BITS, slotBits));
        AccountRecord.DIRECTORY.set(account, directory);
        if (oldDirectory == NO_DIRECTORY) {
            return;
        }
        for (int slotIndex = 0; slotIndex < getSlotCount(oldDirectory); slotIndex++) {
            long entry = UnsafeApi.getLong(getSlot(oldDirectory, slotIndex));
            if (entry != 0) {
                insertEntry(directory, entry);
                UnsafeApi.putLong(getSlot(oldDirectory, slotIndex), 0);
            }
        }
        UnsafeApi.copyMemory(
                getRowsAddress(oldDirectory),
                getRowsAddress(directory),
                (long) AccountRecord.ROW_COUNT.get(account) * PositionRows.ROW_BYTES);
        freeDirectory(oldDirectory);
    }

    private synchronized long allocateDirectory(int slotBits) {
        usedBytes += computeBytes(slotBits);
        long directory = freeDirectories[slotBits];
        if (directory == NO_DIRECTORY) {
            return region.appendBytes(computeBytes(slotBits)) + slotBits;
        }
        freeDirectories[slotBits] = UnsafeApi.getLong(getSlot(directory, 0));
        UnsafeApi.putLong(getSlot(directory, 0), 0);
        return directory;
    }

    /** All slots must be empty. */
    private synchronized void freeDirectory(long directory) {
        int slotBits = (int) (directory & SLOT_BITS_MASK);
        usedBytes -= computeBytes(slotBits);
        UnsafeApi.putLong(getSlot(directory, 0), freeDirectories[slotBits]);
        freeDirectories[slotBits] = directory;
    }

    private static int computeBytes(int slotBits) {
        return (SLOT_BYTES + PositionRows.ROW_BYTES / 2) << slotBits;
    }
}
