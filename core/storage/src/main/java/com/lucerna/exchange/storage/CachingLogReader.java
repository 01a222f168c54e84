package com.lucerna.exchange.storage;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads recent entries from the cache, and older ones from two chunks that the background agent fills in turn. */
final class CachingLogReader extends RecordReader {
    /** The read of one chunk. The background agent owns the chunk until {@code isComplete}. */
    static final class Load {
        private final Chunk chunk;
        final long index;
        private final long maxIndex;
        private volatile boolean isComplete;

        private Load(Chunk chunk, long index, long maxIndex) {
            this.chunk = chunk;
            this.index = index;
            this.maxIndex = maxIndex;
        }

        void execute(LogIndex logIndex) {
            chunk.load(logIndex, index, maxIndex);
            isComplete = true;
        }
    }

    private final SegmentedLog log;
    private final TailCache cache;
    private final TermTable terms;
    private final LogSettings settings;
    private final Consumer<Load> loader;
    private @Nullable Chunk current;
    private @Nullable Chunk spare;
    private @Nullable Load load;
    private boolean isLoadStale;
    private long truncationCount;

    CachingLogReader(SegmentedLog log, TailCache cache, TermTable terms, LogSettings settings, Consumer<Load> loader) {
        this.log = log;
        this.cache = cache;
        this.terms = terms;
        this.settings = settings;
        this.loader = loader;
    }

    @Override
    public boolean tryRead(long index) {
        terms.checkEntryIndex(index);
        if (index >= cache.getFirstIndex()) {
            moveTo(cache.getBuffer(), cache.getRecordOffset(index));
            return true;
        }
        log.checkFailure();
        discardReplacedEntries();
        if (current == null || !current.contains(index)) {
            finishLoad(index);
        }
        if (current == null || !current.contains(index)) {
            startLoad(index);
            return false;
        }
        startLoad(current.getEndIndex());
        moveTo(current.getBuffer(), current.getRecordOffset(index));
        return true;
    }

    @Override
    public void close() {
        current = null;
        spare = null;
        load = null;
    }

    private void discardReplacedEntries() {
        if (truncationCount != log.getTruncationCount()) {
            truncationCount = log.getTruncationCount();
            isLoadStale = true;
            if (current != null) {
                current.clear();
            }
        }
    }

    private void finishLoad(long index) {
        if (load == null || !load.isComplete) {
            return;
        }
        Load completed = load;
        load = null;
        spare = current;
        current = completed.chunk;
        if (isLoadStale) {
            current.clear();
        } else if (completed.index == index && !current.contains(index) && index > log.getDamagedIndex()) {
            log.fail(new IllegalStateException("the log has an invalid record at or before index=" + index));
            log.checkFailure();
        }
    }

    private void startLoad(long index) {
        if (load == null && index < cache.getFirstIndex()) {
            load = new Load(spare == null ? new Chunk(settings) : spare, index, cache.getFirstIndex() - 1);
            spare = null;
            isLoadStale = false;
            loader.accept(load);
        }
    }
}
