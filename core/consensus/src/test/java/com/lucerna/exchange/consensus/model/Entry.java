package com.lucerna.exchange.consensus.model;

import java.util.EnumMap;
import java.util.Map;

/** An entry with the whole history before it. Equal histories are the same object; only the checks may use that, or look below a base. */
final class Entry {
    enum Kind {
        TERM_START,
        ORDER,
        /** An annotation with the output hash of its parent. */
        HASH,
        WITNESS_SET,
        /** The COMMIT or ABORT of a handoff. */
        DECISION
    }

    static final Entry ROOT = new Entry();

    final Entry parent;
    final Kind kind;
    final long term;
    final int index;

    /** The gateway that the log through this entry excludes, or -1. */
    final int excludedId;

    /** The last entry of the previous term. */
    final Entry previousTermEnd;

    /** A skew-binary jump pointer, which finds an ancestor in logarithmic time. */
    private final Entry jump;

    private final Map<Kind, Entry> lastEntriesByKind = new EnumMap<>(Kind.class);

    private Entry() {
        previousTermEnd = this;
        jump = this;
        parent = this;
        kind = Kind.TERM_START;
        term = 0;
        index = 0;
        excludedId = -1;
    }

    Entry(Entry parent, Kind kind, long term, int excludedId) {
        this.parent = parent;
        this.kind = kind;
        this.term = term;
        this.excludedId = excludedId;
        index = parent.index + 1;
        previousTermEnd = parent.term == term ? parent.previousTermEnd : parent;
        jump = parent.index - parent.jump.index == parent.jump.index - parent.jump.jump.index
                ? parent.jump.jump
                : parent;
        lastEntriesByKind.putAll(parent.lastEntriesByKind);
        lastEntriesByKind.put(kind, this);
    }

    static long getBranchId(long term) {
        return term >>> 8;
    }

    long getBranchId() {
        return getBranchId(term);
    }

    Entry getAncestor(int maxIndex) {
        Entry entry = this;
        while (entry.index > maxIndex) {
            entry = entry.jump.index >= maxIndex ? entry.jump : entry.parent;
        }
        return entry;
    }

    /** Returns the last entry of {@code expectedKind} through this one, or the root. */
    Entry findLast(Kind expectedKind) {
        return lastEntriesByKind.getOrDefault(expectedKind, ROOT);
    }

    boolean descendsFrom(Entry other) {
        return getAncestor(other.index).equals(other);
    }

    boolean isAtLeast(Entry other) {
        return term != other.term ? term > other.term : index >= other.index;
    }

    Entry selectLater(Entry other) {
        return isAtLeast(other) ? this : other;
    }
}
