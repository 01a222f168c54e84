package com.lucerna.exchange.storage;

import org.agrona.collections.LongArrayList;

/** The index range of a log and the term of each entry, as runs of equal terms. Not thread-safe. */
final class TermTable {
    private final LongArrayList firstIndexes = new LongArrayList();
    private final LongArrayList terms = new LongArrayList();
    private long lastIndex;

    TermTable() {
        reset(0, 0);
    }

    long getBaseIndex() {
        return firstIndexes.getLong(0);
    }

    long getLastIndex() {
        return lastIndex;
    }

    long getTerm(long index) {
        checkRange(index, getBaseIndex());
        int run = firstIndexes.size() - 1;
        while (firstIndexes.getLong(run) > index) {
            run--;
        }
        return terms.getLong(run);
    }

    void checkEntryIndex(long index) {
        checkRange(index, getBaseIndex() + 1);
    }

    void append(long term) {
        lastIndex++;
        if (terms.getLong(terms.size() - 1) != term) {
            firstIndexes.addLong(lastIndex);
            terms.addLong(term);
        }
    }

    /** Appends the entries of {@code suffix}, whose base is this table's last entry. */
    void appendTable(TermTable suffix) {
        for (int run = 1; run < suffix.terms.size(); run++) {
            firstIndexes.addLong(suffix.firstIndexes.getLong(run));
            terms.addLong(suffix.terms.getLong(run));
        }
        lastIndex = suffix.lastIndex;
    }

    /** Appends entries of the last entry's term through {@code newLastIndex}. */
    void extendLastTerm(long newLastIndex) {
        lastIndex = newLastIndex;
    }

    /** Removes the entries after {@code newLastIndex}, which is at least the base index. */
    void truncate(long newLastIndex) {
        checkRange(newLastIndex, getBaseIndex());
        lastIndex = newLastIndex;
        while (firstIndexes.getLong(firstIndexes.size() - 1) > newLastIndex) {
            removeRun(firstIndexes.size() - 1);
        }
    }

    void prune(long newBaseIndex) {
        checkRange(newBaseIndex, getBaseIndex());
        while (firstIndexes.size() > 1 && firstIndexes.getLong(1) <= newBaseIndex) {
            removeRun(0);
        }
        firstIndexes.setLong(0, newBaseIndex);
    }

    void reset(long index, long term) {
        firstIndexes.clear();
        terms.clear();
        firstIndexes.addLong(index);
        terms.addLong(term);
        lastIndex = index;
    }

    private void removeRun(int run) {
        firstIndexes.removeAt(run);
        terms.removeAt(run);
    }

    private void checkRange(long index, long minimum) {
        if (index < minimum || index > lastIndex) {
            throw new IllegalArgumentException("index=" + index + " is outside [" + minimum + ", " + lastIndex + "]");
        }
    }
}
