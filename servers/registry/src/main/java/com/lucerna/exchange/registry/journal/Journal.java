package com.lucerna.exchange.registry.journal;

import java.util.List;

/** One copy of the journal. Thread-safe. A call that fails throws {@link RegistryUnavailableException}. */
public interface Journal extends AutoCloseable {
    JournalHead getHead();

    /** Returns a page of the entries after the first {@code skippedCount}. If those are obsolete, the page
     * starts later, with a {@link SnapshotMarker snapshot}. It is empty only at the journal's end. */
    List<JournalEntry> readEntries(long skippedCount, boolean hasAttachments);

    /** Returns whether this journal starts with the one that ends at {@code head}, or has dropped the entries up to there. */
    default boolean containsHead(JournalHead head) {
        return getHead().equals(head)
                || readEntries(head.entryCount(), /* hasAttachments= */ false).stream()
                        .limit(1)
                        .anyMatch(entry -> entry.previousHead().equals(head) || entry.isBeyond(head));
    }

    /** Appends all of {@code entries} durably, or none. The first must follow the head. */
    void appendEntries(List<JournalEntry> entries);

    /** Replaces all entries durably by {@code entries}, of which the first starts a snapshot beyond the head. */
    void replaceEntries(List<JournalEntry> entries);

    /** Continues this journal with a page of another, which may have dropped the entries that this one lacks. */
    default void importEntries(List<JournalEntry> page) {
        if (page.getFirst().isBeyond(getHead())) {
            replaceEntries(page);
        } else {
            appendEntries(page);
        }
    }

    /** Returns whether this journal gets back the entries that its disk loses. */
    default boolean isSelfRepairing() {
        return false;
    }

    @Override
    default void close() {}
}
