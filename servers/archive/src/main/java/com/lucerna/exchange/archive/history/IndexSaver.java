package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.archive.index.IndexStore;
import com.lucerna.exchange.archive.index.IndexView;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Makes the index durable whenever it has passed a snapshot, which bounds the replay after a crash. It also saves the
 * index checkpoint that the next release starts from.
 */
public final class IndexSaver {
    /** An archived snapshot. */
    public record SnapshotPoint(long position, long timeMs, boolean hasNewestRules) {}

    private final IndexStore store;
    private final Supplier<List<SnapshotPoint>> snapshotLister;
    private final LongSupplier expiryTimeSupplier;
    private long savedPosition;

    /** {@code snapshotLister} returns the oldest first. */
    public IndexSaver(IndexStore store, Supplier<List<SnapshotPoint>> snapshotLister, LongSupplier expiryTimeSupplier) {
        this.store = store;
        this.snapshotLister = snapshotLister;
        this.expiryTimeSupplier = expiryTimeSupplier;
    }

    public void saveIfDue() {
        // The open view keeps a reset from starting.
        try (IndexView view = store.openView()) {
            long position = IndexProgress.readProgress(view).position();
            List<SnapshotPoint> passed = snapshotLister.get().stream()
                    .filter(snapshot -> snapshot.position() <= position)
                    .toList();
            long passedPosition = passed.isEmpty() ? 0 : passed.getLast().position();
            if (passedPosition != savedPosition) {
                store.flushRows();
                savedPosition = passedPosition;
            }
            long expiryTimeMs = expiryTimeSupplier.getAsLong();
            store.deleteExpiredCheckpoints(expiryTimeMs);
            passed.reversed().stream()
                    .takeWhile(SnapshotPoint::hasNewestRules)
                    .map(SnapshotPoint::timeMs)
                    .min(Long::compare)
                    .filter(timeMs -> timeMs >= expiryTimeMs)
                    .ifPresent(store::saveCheckpoint);
        }
    }
}
