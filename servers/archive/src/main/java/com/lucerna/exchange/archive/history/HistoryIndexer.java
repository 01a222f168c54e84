package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.archive.index.IndexStore;
import com.lucerna.exchange.archive.index.IndexView;
import com.lucerna.exchange.archive.index.Row;
import com.lucerna.exchange.archive.index.RowKey;
import com.lucerna.exchange.archive.index.Table;
import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.DamagedArchiveException;
import com.lucerna.exchange.archive.replay.ArchiveReplay;
import com.lucerna.exchange.archive.replay.OutputMismatchException;
import com.lucerna.exchange.archive.replay.StartState;
import com.lucerna.exchange.operator.execution.EngineStallDetector;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.HistoryKind;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.MarginWaiverSearch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.agrona.collections.IntHashSet;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes the archived log and passes the outputs to a {@link HistoryWriter} on two more threads. After a start it replays
 * from a snapshot to the index's position without writing. A failure stops only the history, never the copy of the log.
 */
public final class HistoryIndexer implements Agent {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryIndexer.class);
    private static final int MAX_ENTRIES_PER_CYCLE = 256;

    /** A larger batch has fewer rows for each event, because it holds only an order's last state. */
    private static final int FULL_BATCH_BYTES = 16 << 20;

    private static final long BATCH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long ADOPTION_CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long RETRY_INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);

    /** The index holds the outputs of every entry up to this one. */
    public record IndexedState(long position, long timeMs, IntHashSet accountsWithVoidedOrders) {
        static final IndexedState NONE = new IndexedState(0, 0, new IntHashSet());

        /** After a restore the cluster reuses positions, but at later times. */
        boolean hasReached(long minPosition, long minTimeMs) {
            return position >= minPosition && timeMs >= minTimeMs;
        }

        /** A mass cancel is acknowledged before its orders' last events, and the index shows them as open until then. */
        public boolean isCurrent(HistoryKind kind, int accountId) {
            return kind != HistoryKind.ORDERS || accountId < 0 || !accountsWithVoidedOrders.contains(accountId);
        }
    }

    private final ArchivedLog log;
    private final Supplier<List<StartState>> stateLister;
    private final IndexStore store;
    private final LongSupplier expiryTimeSupplier;
    private final Executor rowExecutor;
    private final Executor writeExecutor;
    private final NanoClock clock;
    private final AtomicLong awaitedPosition = new AtomicLong();
    private final AtomicLong executingPosition = new AtomicLong(EngineStallDetector.IDLE);
    private MarginWaiverSearch waiverSearch = new MarginWaiverSearch();
    private Runnable progressListener = () -> {};
    private OutputBatch batch = new OutputBatch(0);
    private CompletableFuture<?> previousWrite = CompletableFuture.completedFuture(0);
    private CompletableFuture<?> write = CompletableFuture.completedFuture(0);
    private @Nullable Run run;

    /** A start before this position would lead into a hole. */
    private long minStartPosition;

    private volatile int truncationCount;
    private long submittedPosition;
    private long lastSubmitNs;
    private long retryTimeNs;
    /** The state after the entry whose outputs ended the last run. */
    private @Nullable ClusterState mismatchedState;

    private long nextAdoptionCheckNs;
    private volatile IndexedState indexed = IndexedState.NONE;
    private volatile @Nullable String alarm;

    /** One engine, from its load until a hole, a truncation of the log or a failure. */
    private static final class Run {
        final ArchiveReplay replay;
        final AccountReader accounts;
        final IndexProgress progress;

        /** Null until the replay has reached {@link #progress}. */
        @Nullable
        HistoryWriter writer;

        /** Whether the next batch stores the markets' units. The first does, and each with an entry that needs them. */
        boolean areMarketUnitsDue = true;

        /** Whether the index has some rows of a gap after {@link #progress}, which any entry with outputs contradicts. */
        boolean hasUnfinishedGap;

        Run(ArchiveReplay replay, IndexProgress progress) {
            this.replay = replay;
            this.progress = progress;

            accounts = new AccountReader(replay.getEngine());
        }
    }

    public HistoryIndexer(
            ArchivedLog log,
            Supplier<List<StartState>> stateLister,
            IndexStore store,
            LongSupplier expiryTimeSupplier,
            Executor rowExecutor,
            Executor writeExecutor,
            NanoClock clock) {
        this.log = log;
        this.stateLister = stateLister;
        this.store = store;
        this.expiryTimeSupplier = expiryTimeSupplier;
        this.rowExecutor = rowExecutor;
        this.writeExecutor = writeExecutor;
        this.clock = clock;
        retryTimeNs = clock.nanoTime();
        lastSubmitNs = retryTimeNs;
        nextAdoptionCheckNs = retryTimeNs;
    }

    /** Sets what runs, on any thread, after each change of {@link #getIndexedState()}. */
    public void setProgressListener(Runnable listener) {
        progressListener = listener;
    }

    /** Any thread may call it. The rows of a truncated log count for nothing, also before this agent has noticed that. */
    public IndexedState getIndexedState() {
        return truncationCount == log.getTruncationCount() ? indexed : IndexedState.NONE;
    }

    /** Returns the position of the entry that the engine is executing, or {@link EngineStallDetector#IDLE}. Thread-safe. */
    public long getExecutingPosition() {
        return executingPosition.get();
    }

    /** Ends the batch once it reaches {@code position}, and returns whether that is a new request. Thread-safe. */
    public boolean requestPosition(long position) {
        return awaitedPosition.getAndSet(position) != position;
    }

    /** Any thread may call it. */
    public Optional<String> findAlarm() {
        return Optional.ofNullable(alarm);
    }

    @Override
    public int doWork() {
        try {
            if (truncationCount != log.getTruncationCount()) {
                endRun();
                truncationCount = log.getTruncationCount();
                waiverSearch = new MarginWaiverSearch();
                minStartPosition = 0;
                retryTimeNs = clock.nanoTime();
            }
            if (mismatchedState != null && clock.nanoTime() - nextAdoptionCheckNs >= 0) {
                nextAdoptionCheckNs = clock.nanoTime() + ADOPTION_CHECK_INTERVAL_NS;
                skipToAdoptedState(mismatchedState);
            }
            if (run == null && clock.nanoTime() - retryTimeNs >= 0) {
                startRun();
            }
            return run == null ? 0 : executeEntries(run);
        } catch (RuntimeException e) {
            if (e instanceof OutputMismatchException
                    && run != null
                    && waiverSearch.reviseWaivers(
                            run.replay.getMatchedPosition(),
                            run.replay.getState().getPosition())) {
                LOGGER.info("replaying with other margin waivers, because {}", e.getMessage());
                endRun();
                return 1;
            }
            LOGGER.error("cannot index the history after position={}", indexed.position(), e);
            alarm = "The history cannot be indexed: " + e.getMessage();
            if (e instanceof DamagedArchiveException && run != null) {
                minStartPosition = run.replay.getState().getPosition() + 1;
            } else {
                mismatchedState = e instanceof OutputMismatchException && run != null ? run.replay.getState() : null;
                retryTimeNs = clock.nanoTime() + RETRY_INTERVAL_NS;
            }
            endRun();
            return 0;
        }
    }

    /** Lets the next run start after the cluster whose results this release does not reproduce, if its state was adopted. */
    private void skipToAdoptedState(ClusterState failed) {
        stateLister.get().stream()
                .filter(state ->
                        state.position() >= failed.getPosition() && state.adoptingGeneration() > failed.getGeneration())
                .findFirst()
                .ifPresent(state -> {
                    LOGGER.warn("the history has a gap up to the adopted state at position={}", state.position());
                    minStartPosition = state.position();
                    retryTimeNs = clock.nanoTime();
                    alarm = null;
                });
    }

    private void startRun() {
        mismatchedState = null;
        store.verifyBase();
        OptionalLong truncatedPosition = log.findTruncatedPosition();
        if (truncatedPosition.isPresent()) {
            // A hole can follow the truncation, and a replay would then never reach the rows of the removed entries.
            if (readProgress().position() >= truncatedPosition.getAsLong()) {
                LOGGER.warn("the log has changed at position={}; rebuilding the index", truncatedPosition.getAsLong());
                store.resetRows();
                store.verifyBase();
            }
            if (readProgress().position() >= truncatedPosition.getAsLong()) {
                LOGGER.warn("the index checkpoint reaches that position too; rebuilding the index from the log alone");
                store.deleteExpiredCheckpoints(Long.MAX_VALUE);
                store.resetRows();
            }
            log.clearTruncatedPosition(truncationCount);
        }
        IndexProgress progress = readProgress();
        loadStartState(progress.position())
                .ifPresent(
                        start -> run = new Run(new ArchiveReplay(log, start, waiverSearch.startAttempt()), progress));
    }

    /** Returns whether the index has passed the given state, and no gap contains that. Any thread may call it. */
    public boolean hasRowsAfter(long position, long timeMs) {
        try (IndexView view = store.openView()) {
            List<Row> gaps = new ArrayList<>();
            view.scanRows(new RowKey(Table.GAPS, RowKey.PUBLIC, 0, timeMs, 0), List.of(0), false, gaps::add);
            return IndexProgress.readProgress(view).position() > position
                    && gaps.stream()
                            .noneMatch(gap -> gap.number() <= timeMs
                                    && position < gap.key().minor());
        } catch (RuntimeException e) {
            LOGGER.warn("cannot read the gaps of the index at position={}", position, e);
            return false;
        }
    }

    private IndexProgress readProgress() {
        try (IndexView view = store.openView()) {
            return IndexProgress.readProgress(view);
        }
    }

    /** Prefers the last state at or before {@code position}, and otherwise takes the first after it. */
    private Optional<RestoredEpoch> loadStartState(long position) {
        List<StartState> states = stateLister.get().stream()
                .filter(state -> state.position() >= minStartPosition)
                .toList();
        return states.reversed().stream()
                .filter(state -> state.position() <= position)
                .findFirst()
                .or(() -> states.stream().findFirst().filter(state -> state.position() <= log.getSearchedPosition()))
                .flatMap(state -> state.loader().get());
    }

    private int executeEntries(Run current) {
        ClusterState state = current.replay.getState();
        long lastPosition = log.getLastPosition();
        int entryCount = 0;
        for (; ; entryCount++) {
            if (current.writer == null && !joinIndex(current)) {
                return 1;
            }
            if (entryCount == MAX_ENTRIES_PER_CYCLE || state.getPosition() >= lastPosition || isBatchFull()) {
                break;
            }
            int startOffset = batch.outputs.getLength();
            LogEntry entry = executeNextEntry(current);
            if (entry == null) {
                flushBatch(current);
                minStartPosition = state.getPosition() + 1;
                endRun();
                return 1;
            }
            current.areMarketUnitsDue |= current.accounts.lacksFilledNotional();
            if (current.writer == null) {
                batch.clear();
            } else if (batch.outputs.getLength() > startOffset
                    || entry.getKind().isEpochEnd()) {
                if (current.hasUnfinishedGap) {
                    rebuildIndex();
                    return 1;
                }
                batch.steps.add(new OutputBatch.Step(
                        state.getPosition(),
                        state.getTimeMs(),
                        current.replay.getChain().getHashPrefix(),
                        batch.outputs.getLength(),
                        current.accounts.getCash(Limits.INSURANCE_ACCOUNT_ID),
                        current.accounts.getCash(Limits.FEE_ACCOUNT_ID)));
            }
        }
        if (isBatchFull() || (write.isDone() && isBatchDue(state.getPosition()))) {
            submitBatch(
                    current,
                    new IndexedState(
                            state.getPosition(), state.getTimeMs(), current.accounts.listAccountsWithVoidedOrders()));
        }
        return entryCount;
    }

    private @Nullable LogEntry executeNextEntry(Run current) {
        executingPosition.setRelease(current.replay.getState().getPosition() + 1);
        try {
            return current.replay.executeNextEntry(batch.outputs);
        } catch (DamagedArchiveException | OutputMismatchException e) {
            flushBatch(current);
            throw e;
        } finally {
            executingPosition.setRelease(EngineStallDetector.IDLE);
        }
    }

    /** Writes the rows before an entry that the run cannot pass, so that neither they nor a failed write become part of the gap. */
    private void flushBatch(Run current) {
        submitBatch(current, IndexedState.NONE);
        write.join();
    }

    /** Starts to write once the replay has reached the index. Returns false if that ended the run. */
    private boolean joinIndex(Run current) {
        ClusterState state = current.replay.getState();
        IndexProgress progress = current.progress;
        long hashPrefix = current.replay.getChain().getHashPrefix();
        if (state.getPosition() < progress.position() && state.getTimeMs() <= progress.timeMs()) {
            return true;
        }
        Optional<RowKey> unfinishedGap = HistoryWriter.findUnfinishedGap(store);
        boolean isAfterGap = state.getPosition() > progress.position();
        if (isAfterGap
                ? unfinishedGap
                        .filter(end -> end.minor() != state.getPosition() || end.major() != state.getTimeMs())
                        .isPresent()
                : hashPrefix != progress.hashPrefix()) {
            rebuildIndex();
            return false;
        }
        current.hasUnfinishedGap = !isAfterGap && unfinishedGap.isPresent();
        current.writer =
                new HistoryWriter(store, progress.completeFirstTime(log), current.accounts, expiryTimeSupplier);
        if (isAfterGap) {
            current.writer.writeGap(state, hashPrefix, current.accounts);
        } else {
            alarm = null;
        }
        return true;
    }

    /** Ends the run, and deletes the rows, some of which the log contradicts. */
    private void rebuildIndex() {
        endRun();
        IndexProgress progress = readProgress();
        Optional<RowKey> unfinishedGap = HistoryWriter.findUnfinishedGap(store);
        LOGGER.warn("the index holds replaced entries up to position={}; rebuilding it", progress.position());
        store.resetRows();
        store.verifyBase();
        if (readProgress().equals(progress)
                && HistoryWriter.findUnfinishedGap(store).equals(unfinishedGap)) {
            throw new IllegalStateException("the index checkpoint at position=" + progress.position()
                    + " belongs to another history than the log");
        }
        minStartPosition = 0;
    }

    private boolean isBatchFull() {
        return batch.outputs.getLength() >= FULL_BATCH_BYTES;
    }

    private boolean isBatchDue(long position) {
        long awaited = awaitedPosition.get();
        return position > submittedPosition
                && (clock.nanoTime() - lastSubmitNs >= BATCH_INTERVAL_NS
                        || (awaited > submittedPosition && awaited <= position));
    }

    private void submitBatch(Run current, IndexedState state) {
        HistoryWriter writer = current.writer;
        if (writer == null) {
            return;
        }
        previousWrite.join();
        OutputBatch full = batch;
        batch = new OutputBatch(full.outputs.getLength());
        if (current.areMarketUnitsDue) {
            full.marketUnits = current.accounts.readMarketUnits();
            current.areMarketUnitsDue = false;
        }
        submittedPosition = state.position();
        lastSubmitNs = clock.nanoTime();
        previousWrite = write;
        write = previousWrite.thenAcceptBothAsync(
                CompletableFuture.supplyAsync(() -> writer.prepareBatch(full), rowExecutor),
                (_, rowWrite) -> {
                    rowWrite.run();
                    indexed = state;
                },
                writeExecutor);
        var _ = write.thenRun(progressListener);
    }

    private void endRun() {
        write = write.handle((_, _) -> 0);
        previousWrite = write;
        write.join();
        indexed = IndexedState.NONE;
        submittedPosition = 0;
        batch.clear();
        if (run != null) {
            run.replay.close();
            run = null;
        }
    }

    @Override
    public void onClose() {
        endRun();
    }

    @Override
    public String roleName() {
        return "history-indexer";
    }
}
