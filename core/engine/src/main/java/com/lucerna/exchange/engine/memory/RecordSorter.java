package com.lucerna.exchange.engine.memory;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.agrona.UnsafeApi;

/**
 * Lists a table's indexes by ascending key, with an off-heap radix sort. A key and its index share one 64-bit word, so
 * keys that span more than the remaining bits are sorted in several windows, with one scan of the table for each.
 */
public final class RecordSorter {
    /** The key of a record to leave out. Other keys are non-negative; equal keys are listed by index. */
    public static final long NO_KEY = -1;

    /** An entry, and its copy in the next pass. */
    static final int BYTES_PER_RECORD = 2 * Long.BYTES;

    private static final int DIGIT_BITS = 10;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    private final int indexLimit;
    private final int indexBits;
    private final IntToLongFunction keyByIndex;

    private final int[] digitOffsets = new int[DIGIT_MASK + 1];
    private long entriesAddress;
    private long spareAddress;
    private long nextWindowKey;
    private int entryCount;
    private int cursor;

    /**
     * Prepares to list the indexes from 1 to {@code indexLimit - 1}, of which at most {@code maxCount} have a key. It uses
     * the sort buffer after the space for {@code precedingCount} records, which must be reserved.
     */
    public RecordSorter(Store store, int precedingCount, int maxCount, int indexLimit, IntToLongFunction keyByIndex) {
        this.indexLimit = indexLimit;
        this.keyByIndex = keyByIndex;
        indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(indexLimit);
        entriesAddress = store.getSortBuffer().getAddress() + (long) precedingCount * BYTES_PER_RECORD;
        spareAddress = entriesAddress + (long) maxCount * Long.BYTES;
    }

    public static void reserveBuffer(Store store, long recordCount) {
        store.getSortBuffer().ensureUsed(recordCount * BYTES_PER_RECORD);
    }

    /** Returns the next index, or {@link Table#NO_INDEX} after the last. */
    public int pollIndex() {
        while (cursor == entryCount && nextWindowKey != NO_KEY) {
            sortNextWindow();
        }
        int index = peekIndex(0);
        cursor = Math.min(cursor + 1, entryCount);
        return index;
    }

    /** Returns the index that follows {@code distance} more polls, or {@link Table#NO_INDEX} if it is not known yet. */
    public int peekIndex(int distance) {
        int position = cursor + distance;
        return position < entryCount ? (int) (getEntry(position) & ((1L << indexBits) - 1)) : NO_INDEX;
    }

    private void sortNextWindow() {
        long windowKey = nextWindowKey;
        long windowLength = 1L << (Long.SIZE - 1 - indexBits);
        nextWindowKey = NO_KEY;
        entryCount = 0;
        cursor = 0;
        long usedBits = 0;
        long previousEntry = 0;
        boolean isSorted = true;
        for (int index = 1; index < indexLimit; index++) {
            long key = keyByIndex.applyAsLong(index);
            if (key < windowKey) {
                continue;
            }
            if (key - windowKey >= windowLength) {
                nextWindowKey = nextWindowKey == NO_KEY ? key : Math.min(nextWindowKey, key);
                continue;
            }
            long entry = (key - windowKey) << indexBits | index;
            UnsafeApi.putLong(entriesAddress + (long) entryCount++ * Long.BYTES, entry);
            usedBits |= entry;
            isSorted &= entry > previousEntry;
            previousEntry = entry;
        }
        for (int shift = indexBits; !isSorted && shift < Long.SIZE && usedBits >>> shift != 0; shift += DIGIT_BITS) {
            sortByDigit(shift);
        }
    }

    private void sortByDigit(int shift) {
        Arrays.fill(digitOffsets, 0);
        for (int i = 0; i < entryCount; i++) {
            digitOffsets[(int) (getEntry(i) >>> shift) & DIGIT_MASK]++;
        }
        for (int digit = 0, offset = 0; digit <= DIGIT_MASK; digit++) {
            int count = digitOffsets[digit];
            digitOffsets[digit] = offset;
            offset += count;
        }
        for (int i = 0; i < entryCount; i++) {
            long entry = getEntry(i);
            long position = digitOffsets[(int) (entry >>> shift) & DIGIT_MASK]++;
            UnsafeApi.putLong(spareAddress + position * Long.BYTES, entry);
        }
        long sortedAddress = spareAddress;
        spareAddress = entriesAddress;
        entriesAddress = sortedAddress;
    }

    private long getEntry(int position) {
        return UnsafeApi.getLong(entriesAddress + (long) position * Long.BYTES);
    }
}
