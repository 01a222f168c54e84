package com.lucerna.exchange.archive.history;

import static java.util.Objects.requireNonNull;

import com.lucerna.exchange.archive.index.IndexStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Builds a replacement of the index on other threads, while the index serves reads. Only the indexer's thread calls it. */
final class IndexRebuilder {
    /** The log time that the caller's thread indexes itself, so that both indexes reach the same position. */
    private static final long MAX_FINAL_STEP_MS = 1_000;

    /** Only {@link #task} uses the fields until it is done, except {@link #isCancelled}. */
    private static final class Rebuild {
        volatile boolean isCancelled;
        long reachedTimeMs = Long.MIN_VALUE;

        @Nullable
        IndexStore store;

        @Nullable
        HistoryIndexer indexer;
    }

    private final IndexStore store;
    private final Function<IndexStore, HistoryIndexer> indexerFactory;
    private final Executor executor;
    private CompletableFuture<?> task = CompletableFuture.completedFuture(0);
    private @Nullable Rebuild rebuild;

    IndexRebuilder(IndexStore store, Function<IndexStore, HistoryIndexer> indexerFactory, Executor executor) {
        this.store = store;
        this.indexerFactory = indexerFactory;
        this.executor = executor;
    }

    boolean isActive() {
        return rebuild != null;
    }

    /** Discards a rebuild that is in progress. */
    void startRebuild() {
        stopRebuild();
        rebuild = new Rebuild();
    }

    /** Continues the rebuild up to the entry at {@code position}. Returns its indexer once that has written the entry, or null. */
    @Nullable
    HistoryIndexer advanceRebuild(long position, long timeMs) {
        Rebuild current = requireNonNull(rebuild);
        long minReachedTimeMs = timeMs - MAX_FINAL_STEP_MS;
        if (isTaskComplete() && current.reachedTimeMs < minReachedTimeMs) {
            task = CompletableFuture.runAsync(() -> runStep(current, position, timeMs), executor);
        }
        if (!isTaskComplete() || current.reachedTimeMs < minReachedTimeMs) {
            return null;
        }
        current.reachedTimeMs = Long.MIN_VALUE;
        HistoryIndexer indexer = requireNonNull(current.indexer);
        return indexer.tryIndexThrough(position, () -> false) ? indexer : null;
    }

    /** Throws the failure of the task. */
    private boolean isTaskComplete() {
        boolean isDone = task.isDone();
        if (isDone) {
            task.join();
        }
        return isDone;
    }

    private void runStep(Rebuild current, long position, long timeMs) {
        if (current.store == null) {
            current.store = store.createReplacement();
            current.indexer = indexerFactory.apply(current.store);
        }
        if (requireNonNull(current.indexer).tryIndexThrough(position, () -> current.isCancelled)) {
            // The replacement of the rows holds up reads, and would otherwise include this flush.
            requireNonNull(current.store).flushRows();
            current.reachedTimeMs = timeMs;
        }
    }

    /** Releases the rebuild's engine and files in the background. */
    void stopRebuild() {
        Rebuild stopped = rebuild;
        if (stopped == null) {
            return;
        }
        rebuild = null;
        stopped.isCancelled = true;
        task = task.handleAsync(
                (_, _) -> {
                    if (stopped.indexer != null) {
                        stopped.indexer.onClose();
                    }
                    CloseHelper.close(stopped.store);
                    store.deleteReplacementFiles();
                    return 0;
                },
                executor);
    }

    void stopAndWait() {
        stopRebuild();
        task.join();
    }
}
