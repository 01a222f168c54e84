package com.lucerna.exchange.storage;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.consensus.DiskCondition;
import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.consensus.LogReader;
import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.volume.Volume;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;

/**
 * The Raft log on a {@link Volume} of its own. The log's thread only touches memory. Two agents, which each need a
 * thread because they block, do the disk operations: the writer syncs entries, and the background agent reads old
 * entries and prepares segments. docs/storage.md describes the files.
 */
public final class SegmentedLog implements RaftLog, AutoCloseable {
    private final LogSettings settings;
    private final RecoveredLog recovered;
    private final TermTable terms;
    private final TailCache cache;
    private final SegmentAllocator allocator;
    private final LogWriter writer;
    private final DeferredValidator validator;
    /** Holds at most one load for each reader. */
    private final Queue<CachingLogReader.Load> loads = new ConcurrentLinkedQueue<>();

    private final Runnable releaseLock;
    private final Runnable wakeWriter;
    private final Runnable wakeBackground;
    private final Runnable wakeOwner;
    private volatile @Nullable RuntimeException failure;
    private long truncationCount;

    private SegmentedLog(
            Volume volume,
            LogSettings settings,
            long checkpointIndex,
            Metrics metrics,
            Runnable wakeWriter,
            Runnable wakeBackground,
            Runnable wakeOwner) {
        this.settings = settings;
        this.wakeWriter = wakeWriter;
        this.wakeBackground = wakeBackground;
        this.wakeOwner = wakeOwner;
        releaseLock = volume.acquireLock();
        recovered = RecoveredLog.recover(volume, settings, checkpointIndex);
        validator = new DeferredValidator(recovered.index(), settings.getChunkBytes());
        terms = recovered.terms();
        cache = new TailCache(settings.cacheBytes());
        cache.reset(terms.getLastIndex());
        allocator = new SegmentAllocator(volume, settings, recovered, wakeWriter, wakeBackground);
        writer = new LogWriter(settings, cache, allocator, recovered, metrics);
        // Every start continues in a new segment, so the remains of a torn write are never overwritten in place.
        writer.requestRollover(terms.getLastIndex() + 1, terms.getTerm(terms.getLastIndex()), /* isReset= */ false);
        metrics.registerGauge("log_free_bytes", "Space left for log entries", this::getFreeBytes);
    }

    /**
     * Validates and opens the log of {@code volume}, which may be empty. Each {@code wake} action signals that the
     * writer, the background agent or the log's own thread has work.
     *
     * @param checkpointIndex the last entry of a certified snapshot, or 0. Earlier segments may be validated later; see
     *     {@link #getDamagedIndex()}
     */
    public static SegmentedLog open(
            Volume volume,
            LogSettings settings,
            long checkpointIndex,
            Metrics metrics,
            Runnable wakeWriter,
            Runnable wakeBackground,
            Runnable wakeOwner) {
        return new SegmentedLog(volume, settings, checkpointIndex, metrics, wakeWriter, wakeBackground, wakeOwner);
    }

    /** Creates the log of a founding member of a cluster. Only such a log starts as {@link DiskCondition#INTACT}. */
    public static void format(Volume volume, LogSettings settings) {
        if (volume.listNames().contains(StateFile.NAME)
                || !Segment.listSequences(volume).isEmpty()) {
            throw new UserInputException(volume + " already holds a log");
        }
        startSegmentOffline(volume, settings, SegmentedLog::markIntact);
    }

    /** Makes the log of a stopped operator that of {@link Volume#getOwnerId()}, by continuing it in a new segment. */
    public static void adoptLog(Volume volume, LogSettings settings) {
        startSegmentOffline(volume, settings, _ -> {});
    }

    private static void startSegmentOffline(Volume volume, LogSettings settings, Consumer<SegmentedLog> preparation) {
        try (SegmentedLog log = open(volume, settings, 0, new Metrics(), () -> {}, () -> {}, () -> {})) {
            preparation.accept(log);
            boolean hasWorked = true;
            while (hasWorked) {
                hasWorked = log.allocator.runStep() || log.writer.writePending() > 0;
            }
            if (log.recovered.index().getSegmentCount() == 0) {
                throw new UserInputException(volume + " has no space for a log: freeBytes=" + volume.getFreeBytes());
            }
        }
    }

    public Agent getWriterAgent() {
        return new DiskAgent("log-writer", this::writePending);
    }

    /** Returns the background agent. It relies on its loop's pause of about 1 ms to pace the allocation of segments. */
    public Agent getBackgroundAgent() {
        return new DiskAgent("log-background", this::runBackgroundStep);
    }

    /**
     * Returns how many more bytes the log accepts before its budget or its volume is full. Refuse orders well before it
     * reaches 0: the entries that end an epoch and allow pruning need space too. Any thread may call it.
     */
    public long getFreeBytes() {
        return Math.max(0, allocator.getFreeBytes() - cache.getPendingBytes());
    }

    /** Returns {@code max_bytes}, or less if the volume has no space for that. Any thread may call it. */
    public long getCapacityBytes() {
        return allocator.getCapacityBytes();
    }

    /**
     * Returns 0, or an index before the checkpoint through which the log must be pruned, because a record there is invalid.
     * Until then a read of such a record never completes.
     */
    public long getDamagedIndex() {
        return recovered.index().getDamagedIndex();
    }

    @Override
    public DiskCondition getDiskCondition() {
        return recovered.state().condition();
    }

    @Override
    public void markIntact() {
        writer.requestIntact();
        allocator.onRepaired();
        wakeWriter.run();
    }

    /** Returns whether the next start finds the log intact. */
    public boolean isIntactDurable() {
        return writer.isIntactDurable();
    }

    @Override
    public long getBaseIndex() {
        return terms.getBaseIndex();
    }

    @Override
    public long getLastIndex() {
        return terms.getLastIndex();
    }

    @Override
    public long getDurableIndex() {
        checkFailure();
        return cache.getDurableIndex();
    }

    @Override
    public long getTerm(long index) {
        return terms.getTerm(index);
    }

    @Override
    public boolean tryAppend(long term, EntryType type, DirectBuffer payload, int offset, int length) {
        checkFailure();
        if (length < 0 || length > settings.maxPayloadBytes()) {
            throw new IllegalArgumentException(
                    "length=" + length + " is outside [0, " + settings.maxPayloadBytes() + "]");
        }
        // Pending entries count twice, which bounds the ends of segments that they leave unused.
        if (getFreeBytes() - cache.getPendingBytes() < TailCache.getAlignedBytes(length)
                || !cache.tryAppend(term, type, payload, offset, length)) {
            return false;
        }
        terms.append(term);
        wakeWriter.run();
        return true;
    }

    @Override
    public LogReader openReader() {
        return new CachingLogReader(this, cache, terms, settings, load -> {
            loads.add(load);
            wakeBackground.run();
        });
    }

    @Override
    public void truncateSuffix(long firstRemovedIndex) {
        if (firstRemovedIndex <= terms.getLastIndex()) {
            terms.truncate(firstRemovedIndex - 1);
            cache.truncate(firstRemovedIndex - 1);
            startSegment(/* isReset= */ false);
        }
    }

    @Override
    public void prunePrefix(long index) {
        long baseIndex = Math.min(index, getDurableIndex());
        if (baseIndex > terms.getBaseIndex()) {
            terms.prune(baseIndex);
            allocator.setPrunedIndex(baseIndex);
        }
    }

    @Override
    public void reset(long index, long term) {
        terms.reset(index, term);
        cache.reset(index);
        allocator.onReset(index);
        startSegment(/* isReset= */ true);
    }

    @Override
    public long getCurrentTerm() {
        return writer.getRequestedState().term();
    }

    @Override
    public int getVotedFor() {
        return writer.getRequestedState().votedFor();
    }

    @Override
    public void saveTermAndVote(long term, int votedFor) {
        writer.requestState(new LogWriter.RaftState(term, votedFor, getConfirmedBranches()));
        wakeWriter.run();
    }

    @Override
    public List<Long> getConfirmedBranches() {
        return writer.getRequestedState().branchIds();
    }

    @Override
    public void saveConfirmedBranches(List<Long> branchIds) {
        if (branchIds.size() > MAX_BRANCH_COUNT) {
            throw new IllegalArgumentException("branchCount=" + branchIds.size() + " exceeds " + MAX_BRANCH_COUNT);
        }
        writer.requestState(new LogWriter.RaftState(getCurrentTerm(), getVotedFor(), List.copyOf(branchIds)));
        wakeWriter.run();
    }

    @Override
    public boolean isStateDurable() {
        checkFailure();
        return writer.isStateDurable();
    }

    /** Closes the files. Both agents must have stopped; entries that are not yet durable are lost. */
    @Override
    public void close() {
        allocator.closeFiles();
        recovered.stateFile().close();
        releaseLock.run();
    }

    /** Returns a count that changes whenever entries are replaced. */
    long getTruncationCount() {
        return truncationCount;
    }

    void fail(RuntimeException cause) {
        failure = cause;
    }

    void checkFailure() {
        RuntimeException cause = failure;
        if (cause != null) {
            throw new IllegalStateException("the log has failed: " + cause.getMessage(), cause);
        }
    }

    private void startSegment(boolean isReset) {
        truncationCount++;
        writer.requestRollover(terms.getLastIndex() + 1, terms.getTerm(terms.getLastIndex()), isReset);
        wakeWriter.run();
    }

    private int writePending() {
        int writeCount = writer.writePending();
        if (writeCount > 0) {
            wakeOwner.run();
        }
        return writeCount;
    }

    private int runBackgroundStep() {
        CachingLogReader.Load load = loads.poll();
        if (load == null) {
            validator.runIdleCycle();
        } else {
            validator.validateBeforeRead(load.index);
            load.execute(recovered.index());
            wakeOwner.run();
        }
        boolean isUrgent = allocator.runStep() && allocator.isUrgent();
        return load != null || isUrgent ? 1 : 0;
    }

    /** Stops for good after a failure: a sync that is retried may report success for data that was dropped. */
    private final class DiskAgent implements Agent {
        private final String name;
        private final IntSupplier step;

        DiskAgent(String name, IntSupplier step) {
            this.name = name;
            this.step = step;
        }

        @Override
        public int doWork() {
            checkFailure();
            try {
                return step.getAsInt();
            } catch (RuntimeException e) {
                fail(e);
                throw e;
            }
        }

        @Override
        public String roleName() {
            return name;
        }
    }
}
