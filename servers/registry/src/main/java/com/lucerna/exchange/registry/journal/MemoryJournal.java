package com.lucerna.exchange.registry.journal;

import java.util.ArrayList;
import java.util.List;

/** A journal that is not durable, for simulations. */
public final class MemoryJournal implements Journal {
    private final List<JournalEntry> entries = new ArrayList<>();
    private JournalHead head;

    public MemoryJournal(String exchangeId) {
        head = JournalHead.createEmpty(exchangeId);
    }

    @Override
    public synchronized JournalHead getHead() {
        return head;
    }

    @Override
    public synchronized List<JournalEntry> readEntries(long skippedCount, boolean hasAttachments) {
        return entries.stream()
                .dropWhile(entry -> entry.previousHead().entryCount() < skippedCount)
                .map(entry -> hasAttachments ? entry : entry.withAttachment(JournalEntry.NO_ATTACHMENT))
                .toList();
    }

    @Override
    public synchronized void appendEntries(List<JournalEntry> newEntries) {
        JournalHead newHead = head;
        for (JournalEntry entry : newEntries) {
            entry.checkFollows(newHead);
            newHead = entry.computeHead();
        }
        entries.addAll(newEntries);
        head = newHead;
        newEntries.forEach(entry -> SnapshotMarker.findBaseCount(entry)
                .ifPresent(count -> entries.removeIf(old -> old.previousHead().entryCount() < count)));
    }

    @Override
    public synchronized void replaceEntries(List<JournalEntry> newEntries) {
        entries.clear();
        head = newEntries.getFirst().previousHead();
        appendEntries(newEntries);
    }

    /** Keeps only the first {@code entryCount} entries, as an old disk does. */
    public synchronized void truncateEntries(long entryCount) {
        while (head.entryCount() > entryCount) {
            head = entries.removeLast().previousHead();
        }
    }
}
