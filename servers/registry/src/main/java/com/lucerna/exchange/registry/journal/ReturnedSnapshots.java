package com.lucerna.exchange.registry.journal;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Follows the uploads of copies that start beyond a journal's end, and stores none of their entries. A copy may be damaged or partial,
 * so it replaces the journal only in a later upload, once one has reached the end of its snapshot. Not thread-safe.
 */
final class ReturnedSnapshots {
    /** The head before an upload's snapshot, by the head that a request of that upload has reached. */
    private final Map<JournalHead, JournalHead> basesByHead = new HashMap<>();

    private final Set<JournalHead> completeBases = new HashSet<>();

    /** Returns the head before the first snapshot in {@code entries} that has at least {@code minLossCount} accepted losses. */
    static Optional<JournalHead> findBase(List<JournalEntry> entries, long minLossCount) {
        return entries.stream()
                .filter(entry -> SnapshotMarker.findMarker(entry)
                        .filter(marker -> !marker.isEnd() && marker.lossCount() >= minLossCount)
                        .isPresent())
                .map(JournalEntry::previousHead)
                .findFirst();
    }

    /** Returns the head after {@code entries}, if they start or continue a snapshot that has not been complete so far. */
    Optional<JournalHead> addEntries(List<JournalEntry> entries, long minLossCount) {
        JournalHead head = entries.getFirst().previousHead();
        Optional<JournalHead> base =
                Optional.ofNullable(basesByHead.get(head)).or(() -> findBase(entries, minLossCount));
        if (base.isEmpty() || isComplete(base.get())) {
            return Optional.empty();
        }
        for (JournalEntry entry : entries) {
            if (!entry.previousHead().equals(head)) {
                return Optional.empty();
            }
            if (SnapshotMarker.findBaseCount(entry).orElse(-1L) >= base.get().entryCount()) {
                completeBases.add(base.get());
                return Optional.empty();
            }
            head = entry.computeHead();
        }
        basesByHead.put(head, base.get());
        return Optional.of(head);
    }

    boolean isComplete(JournalHead base) {
        return completeBases.contains(base);
    }
}
