package com.lucerna.exchange.registry.journal;

import org.agrona.collections.LongArrayList;

/** The hashes and sizes of the entries that the tables have applied since the start of the last complete snapshot. Thread-safe. */
public final class AppliedEntries {
    /** What a journal file or an operator's copy stores for an entry beside its rows, rounded up. */
    private static final int ENTRY_OVERHEAD_BYTES = 160;

    /** The first is that of the journal with {@link #baseCount} entries. */
    private final LongArrayList hashPrefixes = new LongArrayList();

    private long baseCount;
    private long snapshotEndCount;
    private boolean isComplete;
    private long totalBytes;
    private long bytesAtLastStart;
    private long bytesAtBase;
    private long snapshotBytes;

    AppliedEntries(JournalHead base) {
        restartAt(base);
    }

    /** Returns false while the entries start with a snapshot, and lack its end. */
    public synchronized boolean isComplete() {
        return isComplete;
    }

    /** Returns the count of entries that are obsolete in a journal of {@code entryCount} entries, or 0 if that is unknown. */
    public synchronized long getBaseCount(long entryCount) {
        return isComplete && snapshotEndCount <= entryCount ? baseCount : 0;
    }

    /** Returns whether the entries beside the last snapshot exceed both its size and {@code minBytes}. */
    public synchronized boolean isSnapshotDue(long minBytes) {
        return totalBytes - bytesAtBase - snapshotBytes > Math.max(minBytes, snapshotBytes);
    }

    /** Returns whether the journal starts with the one that has {@code hashPrefix}. One that ends before the base cannot be compared. */
    public synchronized boolean containsPrefix(long entryCount, long hashPrefix) {
        return entryCount < baseCount
                || (entryCount - baseCount < hashPrefixes.size()
                        && hashPrefixes.getLong((int) (entryCount - baseCount)) == hashPrefix);
    }

    synchronized void restartAt(JournalHead base) {
        hashPrefixes.clear();
        hashPrefixes.addLong(base.getHashPrefix());
        baseCount = base.entryCount();
        isComplete = baseCount == 0;
    }

    synchronized void addEntry(JournalEntry entry, JournalHead head) {
        hashPrefixes.addLong(head.getHashPrefix());
        long earlierBytes = totalBytes;
        totalBytes += entry.rows().length + ENTRY_OVERHEAD_BYTES;
        SnapshotMarker.findMarker(entry).ifPresent(marker -> {
            if (marker.isEnd()) {
                endSnapshot(marker, head.entryCount());
            } else {
                bytesAtLastStart = earlierBytes;
            }
        });
    }

    private void endSnapshot(SnapshotMarker marker, long endCount) {
        long[] prefixes = hashPrefixes.toLongArray();
        hashPrefixes.clear();
        for (int index = Math.toIntExact(marker.baseCount() - baseCount); index < prefixes.length; index++) {
            hashPrefixes.addLong(prefixes[index]);
        }
        baseCount = marker.baseCount();
        snapshotEndCount = endCount;
        isComplete = true;
        snapshotBytes = marker.sizeBytes();
        bytesAtBase = bytesAtLastStart;
    }
}
