package com.lucerna.exchange.engine.memory;

import java.util.Arrays;

/**
 * A priority queue of int values by unique (major, minor) keys: an implicit heap in which the four children of an entry share a cache
 * line. Its pages come from a table that many heaps share, so growth copies no entry. It is derived state, and is never copied on write.
 */
public final class PagedHeap {
    private static final int ARITY = 4;
    private static final int ENTRY_BYTES = 16;
    private static final int PAGE_SHIFT = 8;
    private static final int PAGE_ENTRY_COUNT = 1 << PAGE_SHIFT;
    private static final Layout PAGE = new Layout("heap page", PAGE_ENTRY_COUNT * ENTRY_BYTES);

    /** The slot of the root, with which every group of siblings starts a cache line. */
    private static final int ROOT_SLOT = ARITY - 1;

    // The value is the lower half of the second word, so that two comparisons of words order the entries.
    private static final Field.Int64 MAJOR = new Field.Int64("major", 0);
    private static final Field.Int64 MINOR_AND_VALUE = new Field.Int64("minorAndValue", Long.BYTES);

    private final Table pageTable;
    private long[] pages = new long[0];
    private int pageCount;
    private int endSlot = ROOT_SLOT;

    public PagedHeap(Table pageTable) {
        this.pageTable = pageTable;
    }

    public static Table createPageTable(Store store, int maxEntryCount, int maxHeapCount) {
        return Table.createDerivedTable(store, PAGE, maxEntryCount / PAGE_ENTRY_COUNT + 2 * maxHeapCount);
    }

    /** Empties the heap. Pages are freed only when the caller discards the page table's records. */
    public void discardEntries() {
        pageCount = 0;
        endSlot = ROOT_SLOT;
    }

    public boolean isEmpty() {
        return endSlot == ROOT_SLOT;
    }

    public int getEntryCount() {
        return endSlot - ROOT_SLOT;
    }

    /** Index 0 has the least key, and the next least is at one of the indexes 1 to 4. */
    public int getMinor(int index) {
        return (int) (MINOR_AND_VALUE.get(getEntry(ROOT_SLOT + index)) >> Integer.SIZE);
    }

    public int getValue(int index) {
        return (int) MINOR_AND_VALUE.get(getEntry(ROOT_SLOT + index));
    }

    public void addEntry(long major, int minor, int value) {
        int slot = endSlot++;
        if (slot >>> PAGE_SHIFT == pageCount) {
            pages = pageCount < pages.length ? pages : Arrays.copyOf(pages, 2 * pageCount + 1);
            pages[pageCount++] = pageTable.allocateRecord();
        }
        long minorAndValue = (long) minor << Integer.SIZE | Integer.toUnsignedLong(value);
        while (slot > ROOT_SLOT && precedesEntry(major, minorAndValue, getEntry(getParentSlot(slot)))) {
            copyEntry(getEntry(getParentSlot(slot)), getEntry(slot));
            slot = getParentSlot(slot);
        }
        MAJOR.set(getEntry(slot), major);
        MINOR_AND_VALUE.set(getEntry(slot), minorAndValue);
    }

    /** Removes the least key. The heap must not be empty. */
    public void removeFirstEntry() {
        long lastEntry = getEntry(--endSlot);
        long hole = getEntry(ROOT_SLOT);
        for (long childSlot = ARITY; childSlot < endSlot; ) {
            long firstChild = getEntry((int) childSlot);
            long leastChild = firstChild;
            long endChild = firstChild + Math.min(ARITY, endSlot - childSlot) * ENTRY_BYTES;
            for (long child = firstChild + ENTRY_BYTES; child < endChild; child += ENTRY_BYTES) {
                leastChild =
                        precedesEntry(MAJOR.get(child), MINOR_AND_VALUE.get(child), leastChild) ? child : leastChild;
            }
            if (precedesEntry(MAJOR.get(lastEntry), MINOR_AND_VALUE.get(lastEntry), leastChild)) {
                break;
            }
            copyEntry(leastChild, hole);
            hole = leastChild;
            childSlot = ARITY * (childSlot + (leastChild - firstChild) / ENTRY_BYTES - ROOT_SLOT + 1);
        }
        copyEntry(lastEntry, hole);
    }

    private static int getParentSlot(int slot) {
        return slot / ARITY + ROOT_SLOT - 1;
    }

    private long getEntry(int slot) {
        return pages[slot >>> PAGE_SHIFT] + (long) (slot & (PAGE_ENTRY_COUNT - 1)) * ENTRY_BYTES;
    }

    private static boolean precedesEntry(long major, long minorAndValue, long entry) {
        return major < MAJOR.get(entry) || (major == MAJOR.get(entry) && minorAndValue < MINOR_AND_VALUE.get(entry));
    }

    private static void copyEntry(long source, long target) {
        MAJOR.set(target, MAJOR.get(source));
        MINOR_AND_VALUE.set(target, MINOR_AND_VALUE.get(source));
    }
}
