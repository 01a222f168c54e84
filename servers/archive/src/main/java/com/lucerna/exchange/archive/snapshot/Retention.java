package com.lucerna.exchange.archive.snapshot;

import com.lucerna.exchange.archive.log.LogRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Selects the snapshots that an archive keeps. */
final class Retention {
    private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);
    private static final int RECENT_SNAPSHOT_COUNT = 2;

    private Retention() {}

    /** Returns the newest snapshot from which all entries after {@code expiryTimeMs} can be replayed. */
    static Optional<ArchivedSnapshot> findBase(List<ArchivedSnapshot> snapshots, long expiryTimeMs) {
        return snapshots.reversed().stream()
                .filter(snapshot -> snapshot.timeMs() < expiryTimeMs)
                .findFirst();
    }

    /**
     * Returns those before the base, and those after it except the two newest and the first of each UTC day, of each
     * cluster generation and of each of {@code ranges}, and those that a cluster adopts.
     */
    static List<ArchivedSnapshot> listObsolete(
            List<ArchivedSnapshot> snapshots, List<LogRange> ranges, long expiryTimeMs) {
        int baseIndex =
                findBase(snapshots, expiryTimeMs).map(snapshots::indexOf).orElse(0);
        List<ArchivedSnapshot> obsolete = new ArrayList<>(snapshots.subList(0, baseIndex));
        for (int index = baseIndex + 1; index < snapshots.size() - RECENT_SNAPSHOT_COUNT; index++) {
            ArchivedSnapshot previous = snapshots.get(index - 1);
            ArchivedSnapshot snapshot = snapshots.get(index);
            if (previous.timeMs() / DAY_MS == snapshot.timeMs() / DAY_MS
                    && previous.getCheckpoint().generation()
                            == snapshot.getCheckpoint().generation()
                    && snapshot.adoptingGeneration() <= previous.adoptingGeneration()
                    && ranges.stream()
                            .anyMatch(range -> range.isContinuationOf(previous.getPosition())
                                    && range.isContinuationOf(snapshot.getPosition()))) {
                obsolete.add(snapshot);
            }
        }
        return obsolete;
    }
}
