package com.lucerna.exchange.registry;

import com.lucerna.exchange.registry.journal.Journal;
import com.lucerna.exchange.registry.journal.JournalEntry;
import com.lucerna.exchange.registry.journal.JournalHead;
import java.util.List;
import java.util.function.Consumer;

/** A journal that passes each append to {@code interceptor}, which may run it, fail, or both. */
record InterceptedJournal(Journal journal, Consumer<Runnable> interceptor) implements Journal {
    @Override
    public JournalHead getHead() {
        return journal.getHead();
    }

    @Override
    public List<JournalEntry> readEntries(long skippedCount, boolean hasAttachments) {
        return journal.readEntries(skippedCount, hasAttachments);
    }

    @Override
    public void appendEntries(List<JournalEntry> entries) {
        interceptor.accept(() -> journal.appendEntries(entries));
    }

    @Override
    public void replaceEntries(List<JournalEntry> entries) {
        interceptor.accept(() -> journal.replaceEntries(entries));
    }
}
