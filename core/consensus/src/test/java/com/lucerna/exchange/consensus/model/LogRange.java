package com.lucerna.exchange.consensus.model;

import java.util.Optional;

/** The entries after {@code base} through {@code last}: a pruned log, or a gateway's tail. */
record LogRange(Entry base, Entry last) {
    static final LogRange EMPTY = new LogRange(Entry.ROOT, Entry.ROOT);

    /** Returns this range's last entry that has the same term and index in {@code other}. */
    Optional<Entry> findMatch(LogRange other) {
        int index = Math.min(last.index, other.last.index);
        Entry otherEntry = other.last.getAncestor(index);
        for (Entry entry = last.getAncestor(index); index >= Math.max(base.index, other.base.index); index--) {
            if (entry.term == otherEntry.term) {
                Violation.MISMATCH.check(entry.equals(otherEntry));
                return Optional.of(entry);
            }
            entry = entry.parent;
            otherEntry = otherEntry.parent;
        }
        return Optional.empty();
    }

    LogRange withLast(Entry newLast) {
        return new LogRange(base, newLast);
    }
}
