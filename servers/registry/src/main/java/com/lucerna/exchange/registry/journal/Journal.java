package com.lucerna.exchange.registry.journal;

import java.util.List;

/** One copy of the journal. Thread-safe. A call that fails throws {@link RegistryUnavailableException}. */
public interface Journal extends AutoCloseable {
    JournalHead getHead();

    /** Returns a page of the entries after the first {@code skippedCount}. It is empty only at the journal's end. */
    List<JournalEntry> readEntries(long skippedCount);

    /** Appends all of {@code entries} durably, or none. The first must follow the head. */
    void appendEntries(List<JournalEntry> entries);

    /** Moves the entries, which must end at {@code expectedHead}, out of this journal. Returns false if it does not support that. */
    default boolean discardJournal(JournalHead expectedHead) {
        return false;
    }

    @Override
    default void close() {}
}
