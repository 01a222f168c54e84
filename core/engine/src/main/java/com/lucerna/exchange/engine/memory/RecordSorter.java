package com.lucerna.exchange.engine.memory;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;

import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.agrona.UnsafeApi;

/**
 * Lists a table's indexes by ascending key, with an off-heap radix sort. A key and its index share one 64-bit word, so
 * keys that span more than the remaining bits are sorted in several windows, with one scan of the table for each. A large table
 * is scanned and sorted in parts, which are shared tasks.
 */
public final class RecordSorter {
    /** The key of a record to leave out. Other keys are non-negative; equal keys are listed by index. */
    public static final long NO_KEY = -1;

    /** An entry, and its copy in the next pass. */
    static final int BYTES_PER_RECORD = 2 * Long.BYTES;

    private static final int DIGIT_BITS = 10;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    private static final int MIN_PART_LENGTH = 1 << 16;
    private static final int MAX_PART_COUNT = 16;
    private static final int SCRATCH_BYTES = 4096;

    /** Computes the key of a record. */
    public interface KeyFunction {
        /** Runs on any thread, which has space for one record at the address {@code scratch}. */
        long computeKey(int index, long scratch);
    }

    /** The entries that one part of the table has in the present window. */
    private record ScannedPart(int entryCount, long usedBits, boolean isSorted, long nextWindowKey) {}

    private final SharedTasks tasks;
    private final long scratch;
    private final int partCount;
    private final int indexLimit;
    private final int indexBits;
    private final KeyFunction keyFunction;
    private long entriesAddress;
    private long spareAddress;
    private long nextWindowKey;
    private int entryCount;
    private int cursor;

    /**
     * Prepares to list the indexes from 1 to {@code indexLimit - 1}, which are at most {@code maxCount}. It uses
     * the sort buffer after the space for {@code precedingCount} records, which must be reserved.
     */
    public RecordSorter(Store store, int precedingCount, int maxCount, int indexLimit, IntToLongFunction keyByIndex) {
        this(
                store,
                precedingCount,
                maxCount,
                indexLimit,
                new SharedTasks(),
                (index, _) -> keyByIndex.applyAsLong(index),
                0);
    }

    /** Shares the work through {@code tasks}, which the polling thread owns, as it does the record at {@code scratch}. */
    public RecordSorter(
            Store store,
            int precedingCount,
            int maxCount,
            int indexLimit,
            SharedTasks tasks,
            KeyFunction keyFunction,
            long scratch) {
        this.tasks = tasks;
        this.scratch = scratch;
        partCount = Math.clamp(indexLimit / MIN_PART_LENGTH, 1, MAX_PART_COUNT);
        this.indexLimit = indexLimit;
        this.keyFunction = keyFunction;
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
        ScannedPart[] parts = scanTable(nextWindowKey);
        nextWindowKey = NO_KEY;
        entryCount = 0;
        cursor = 0;
        long usedBits = 0;
        boolean isSorted = true;
        for (int partIndex = 0; partIndex < partCount; partIndex++) {
            ScannedPart part = parts[partIndex];
            int start = getPartStart(indexLimit - 1, partIndex);
            isSorted &= part.isSorted
                    && (entryCount == 0 || part.entryCount == 0 || getEntry(entryCount - 1) < getEntry(start));
            // A bulk copy would delay a safepoint.
            for (int i = 0; start != entryCount && i < part.entryCount; i++) {
                setEntry(entriesAddress, entryCount + i, getEntry(start + i));
            }
            entryCount += part.entryCount;
            usedBits |= part.usedBits;
            nextWindowKey = selectLowerKey(nextWindowKey, part.nextWindowKey);
        }
        for (int shift = indexBits; !isSorted && shift < Long.SIZE && usedBits >>> shift != 0; shift += DIGIT_BITS) {
            sortByDigit(shift);
        }
    }

    private ScannedPart[] scanTable(long windowKey) {
        if (partCount == 1) {
            return new ScannedPart[] {scanPart(0, windowKey, scratch)};
        }
        var parts = new ScannedPart[partCount];
        try (var region = new Region("sort scratch", (long) partCount * SCRATCH_BYTES)) {
            runParts(partIndex -> parts[partIndex] =
                    scanPart(partIndex, windowKey, region.getAddress() + (long) partIndex * SCRATCH_BYTES));
        }
        return parts;
    }

    /** Writes the entries of a part from the position of its first index on. */
    private ScannedPart scanPart(int partIndex, long windowKey, long partScratch) {
        long windowLength = 1L << (Long.SIZE - 1 - indexBits);
        int start = getPartStart(indexLimit - 1, partIndex);
        int lastIndex = getPartStart(indexLimit - 1, partIndex + 1);
        int count = 0;
        long laterKey = NO_KEY;
        long usedBits = 0;
        long previousEntry = 0;
        boolean isSorted = true;
        for (int index = start + 1; index <= lastIndex; index++) {
            long key = keyFunction.computeKey(index, partScratch);
            if (key < windowKey) {
                continue;
            }
            if (key - windowKey >= windowLength) {
                laterKey = selectLowerKey(laterKey, key);
                continue;
            }
            long entry = (key - windowKey) << indexBits | index;
            setEntry(entriesAddress, start + count++, entry);
            usedBits |= entry;
            isSorted &= entry > previousEntry;
            previousEntry = entry;
        }
        return new ScannedPart(count, usedBits, isSorted, laterKey);
    }

    private static long selectLowerKey(long first, long second) {
        return Long.compareUnsigned(first, second) < 0 ? first : second;
    }

    private int getPartStart(int length, int partIndex) {
        return (int) ((long) length * partIndex / partCount);
    }

    private void runParts(IntConsumer action) {
        try {
            IntStream.range(0, partCount).forEach(partIndex -> tasks.submitTask(() -> action.accept(partIndex)));
            tasks.awaitTasks(0);
        } finally {
            tasks.cancelTasks();
        }
    }

    private void sortByDigit(int shift) {
        int[][] offsetsByPart = new int[partCount][DIGIT_MASK + 1];
        runParts(partIndex -> {
            int[] counts = offsetsByPart[partIndex];
            for (int i = getPartStart(entryCount, partIndex), end = getPartStart(entryCount, partIndex + 1);
                    i < end;
                    i++) {
                counts[(int) (getEntry(i) >>> shift) & DIGIT_MASK]++;
            }
        });
        for (int digit = 0, offset = 0; digit <= DIGIT_MASK; digit++) {
            for (int[] offsets : offsetsByPart) {
                int count = offsets[digit];
                offsets[digit] = offset;
                offset += count;
            }
        }
        runParts(partIndex -> {
            int[] offsets = offsetsByPart[partIndex];
            for (int i = getPartStart(entryCount, partIndex), end = getPartStart(entryCount, partIndex + 1);
                    i < end;
                    i++) {
                long entry = getEntry(i);
                setEntry(spareAddress, offsets[(int) (entry >>> shift) & DIGIT_MASK]++, entry);
            }
        });
        long sortedAddress = spareAddress;
        spareAddress = entriesAddress;
        entriesAddress = sortedAddress;
    }

    private static void setEntry(long address, int position, long entry) {
        UnsafeApi.putLong(address + (long) position * Long.BYTES, entry);
    }

    private long getEntry(int position) {
        return UnsafeApi.getLong(entriesAddress + (long) position * Long.BYTES);
    }
}
