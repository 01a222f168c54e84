package com.lucerna.exchange.gateway.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;

/**
 * Decides whether a shard may release an entry that the synced watermark does not cover. Every operator must have synced the
 * entry, and the leader must have appended the synced watermark's entry within the last {@link #LENGTH_NS}. So a copy of an
 * operator's disk that is older than that at a release lacks the synced watermark's entry, and a recovery detects it.
 *
 * <p>Causality proves that age: an entry beyond the log end that answered a query was appended after the query was sent. No
 * other host's clock is involved, and a delayed frame or a pause can only close the window.
 */
final class ReleaseWindow {
    private static final long LENGTH_NS = MILLISECONDS.toNanos(100);
    private static final long QUERY_INTERVAL_NS = MILLISECONDS.toNanos(20);

    /** The leader of {@code lastEntry}'s term appended every later entry after {@code queryTimeNs}. */
    private record LogEnd(long queryTimeNs, Watermark lastEntry) {}

    /** The log ends that the synced watermark has not passed, oldest first. */
    private final ArrayDeque<LogEnd> pendingLogEnds = new ArrayDeque<>();

    private LogEnd passedLogEnd = new LogEnd(0, Watermark.NONE);
    private Watermark entryOnAllDisks = Watermark.NONE;
    private boolean hasEntrySinceQuery;
    private long nextQueryNs;

    ReleaseWindow(long nowNs) {
        nextQueryNs = nowNs;
    }

    void recordEntryOnAllDisks(Watermark entry) {
        if (entry.isAfter(entryOnAllDisks)) {
            entryOnAllDisks = entry;
            hasEntrySinceQuery = true;
        }
    }

    boolean isOnAllDisks(Watermark entry) {
        return entry.hasSameTerm(entryOnAllDisks) && entry.logIndex() <= entryOnAllDisks.logIndex();
    }

    /** Returns whether to send a query now. Only a leader that has reported an entry on all disks knows that message. */
    boolean pollQuery(int leaderGeneration, long leaderTerm, long nowNs) {
        boolean isDue = hasEntrySinceQuery
                && nowNs - nextQueryNs >= 0
                && entryOnAllDisks.generation() == leaderGeneration
                && entryOnAllDisks.term() == leaderTerm;
        if (isDue) {
            hasEntrySinceQuery = false;
            nextQueryNs = nowNs + QUERY_INTERVAL_NS;
        }
        return isDue;
    }

    void recordLogEnd(long queryTimeNs, Watermark lastEntry) {
        pendingLogEnds.removeIf(logEnd -> queryTimeNs - logEnd.queryTimeNs() >= LENGTH_NS);
        pendingLogEnds.addLast(new LogEnd(queryTimeNs, lastEntry));
    }

    /** {@code nowNs} must have been read after the arrival of {@code entry}. */
    boolean coversEntry(Watermark entry, Watermark syncedEntry, long nowNs) {
        while (!pendingLogEnds.isEmpty()
                && syncedEntry.isAfter(pendingLogEnds.getFirst().lastEntry())) {
            passedLogEnd = pendingLogEnds.removeFirst();
        }
        return isOnAllDisks(entry)
                && entry.hasSameTerm(syncedEntry)
                && entry.hasSameTerm(passedLogEnd.lastEntry())
                && nowNs - passedLogEnd.queryTimeNs() < LENGTH_NS;
    }
}
