package com.lucerna.exchange.registry;

import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.registry.journal.SnapshotWriter;
import org.jspecify.annotations.Nullable;

/** Bounds the journal: it prunes old deposits, and then writes a snapshot. Each leadership has its own, which one thread uses. */
public final class JournalCompaction {
    private final SqliteRegistry registry;
    private final JournaledTables tables;
    private final DepositPruning pruning;
    private final Receipts receipts;
    private final Thresholds thresholds;
    private @Nullable SnapshotWriter snapshot;
    private long lastStepCount;

    /**
     * When a compaction starts, and what it keeps.
     *
     * @param minJournalBytes the size of the entries after the last snapshot below which none is due
     * @param depositCount the count of latest deposits that are never pruned
     * @param pageLength the count of rows in one step
     */
    public record Thresholds(long minJournalBytes, int depositCount, int pageLength) {
        static final Thresholds DEFAULT = new Thresholds(64 << 20, 1_000_000, 5_000);
    }

    JournalCompaction(
            SqliteRegistry registry,
            JournaledTables tables,
            DepositPruning pruning,
            Receipts receipts,
            Thresholds thresholds) {
        this.registry = registry;
        this.tables = tables;
        this.pruning = pruning;
        this.receipts = receipts;
        this.thresholds = thresholds;
    }

    /** It stays true from the first step to the last. */
    public boolean isDue() {
        return tables.getAppliedEntries().isSnapshotDue(thresholds.minJournalBytes());
    }

    /** Returns the count of entries up to the last step. */
    long getLastStepCount() {
        return lastStepCount;
    }

    /** Appends one entry. After a failure, the next step starts a new snapshot. */
    public void runStep() {
        SnapshotWriter current = snapshot;
        snapshot = null;
        if (current != null) {
            snapshot = registry.computeInTransaction(() -> current.writePage(thresholds.pageLength())) ? current : null;
        } else if (!registry.computeInTransaction(
                () -> pruning.prunePage(thresholds.depositCount(), thresholds.pageLength()))) {
            snapshot = registry.computeInTransaction(this::startSnapshot);
        }
        lastStepCount = tables.getEntryCount();
    }

    /** The order of the latest fundings tells whose the uncredited deposits are, so no new funding may precede their copies. */
    private SnapshotWriter startSnapshot() {
        var writer = new SnapshotWriter(tables, receipts.getLossCount(), "fundings");
        var _ = writer.writePage(thresholds.pageLength());
        return writer;
    }
}
