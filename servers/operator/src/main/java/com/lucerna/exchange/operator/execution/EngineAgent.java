package com.lucerna.exchange.operator.execution;

import com.lucerna.exchange.engine.BatchList;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.replication.state.BacklogPrefetcher;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.StateMachine;
import com.lucerna.exchange.telemetry.Counter;
import com.lucerna.exchange.telemetry.Gauge;
import com.lucerna.exchange.telemetry.Histogram;
import com.lucerna.exchange.telemetry.Metrics;
import java.util.Objects;
import java.util.function.IntFunction;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** The matching thread: executes the pipeline's slots, and between them the feed agent's queries. */
public final class EngineAgent implements Agent {
    private static final int MAX_SLOTS_PER_FEED_QUERY = 16;
    private static final long MAX_NS_PER_FEED_QUERY = 1_000_000;

    /** Further feed queries get this fraction of the time that the duty cycle has taken. */
    private static final int FEED_QUERY_TIME_DIVISOR = 16;

    /** A shorter run of batches executes one at a time, so that each result leaves at once. */
    private static final int MIN_RUN_BYTES = 32 << 10;
    /** A run is this fraction of the backlog, so that the later stages work meanwhile. */
    private static final int RUNS_PER_BACKLOG = 2;

    private static final long GAUGE_INTERVAL_NS = 50_000_000;

    private final Pipeline pipeline;
    private final PrefetchHints.Reader hints;
    private final FeedQueries feedQueries;
    private final NanoClock clock;
    private final Runnable wakeConsensus;
    private final LogEntry entry = new LogEntry();
    private final LogEntry upcomingEntry = new LogEntry();
    private final BacklogPrefetcher prefetcher = new BacklogPrefetcher();

    @SuppressWarnings("UnnecessaryLambda") // A method reference would be allocated at each use.
    private final IntFunction<@Nullable LogEntry> entryByDistance = this::peekEntry;

    /** For each entry that {@link #peekEntry} has found, the distance of its slot from the one that is executing. */
    private final IntArrayList entrySlotDistances = new IntArrayList();

    private final BatchList batches = new BatchList();
    private final ExpandableArrayBuffer reply = new ExpandableArrayBuffer();
    private final Histogram executionNs;
    private final Histogram checkpointStallNs;
    private final Counter skippedSnapshots;
    private final Gauge stateBytes;
    private final Gauge restingOrders;
    private @Nullable StateMachine machine;
    private volatile @Nullable Engine sharedEngine;
    private long executedIndex;
    private long nextGaugeUpdateNs;
    private boolean areGaugesStale;

    public EngineAgent(
            Pipeline pipeline, FeedQueries feedQueries, NanoClock clock, Runnable wakeConsensus, Metrics metrics) {
        this.pipeline = pipeline;
        hints = pipeline.getHints().new Reader();
        this.feedQueries = feedQueries;
        this.clock = clock;
        this.wakeConsensus = wakeConsensus;
        executionNs = metrics.createHistogram("entry_execution_ns", "Time that the engine takes for one log entry");
        checkpointStallNs = metrics.createHistogram("checkpoint_stall_ns", "Time that matching stops for a snapshot");
        skippedSnapshots = metrics.createCounter("skipped_snapshots", "Epochs that ended during the last snapshot");
        stateBytes = metrics.createGauge("state_bytes", "Size of the engine's live records and indexes");
        restingOrders = metrics.createGauge("resting_orders", "Orders that rest in all books");
        nextGaugeUpdateNs = clock.nanoTime();
    }

    @Override
    public int doWork() {
        int workCount = 0;
        long startNs = clock.nanoTime();
        for (Slot slot; workCount < MAX_SLOTS_PER_FEED_QUERY && (slot = pipeline.peekUnexecuted()) != null; ) {
            int slotCount = executeSlots(slot);
            executedIndex = getWaitingSlot(slotCount - 1).index;
            pipeline.markExecuted(slotCount);
            wakeConsensus.run();
            workCount += slotCount;
            if (clock.nanoTime() - startNs >= MAX_NS_PER_FEED_QUERY) {
                break;
            }
        }
        areGaugesStale |= workCount > 0;
        if (areGaugesStale) {
            updateGaugesIfDue();
        }
        if (workCount == 0 && machine != null) {
            workCount = hints.readHint(machine.getEngine(), executedIndex);
        }
        return workCount + answerFeedQueries(startNs);
    }

    /** Prepares memory for the matching thread. Another thread calls it; see {@link Engine#maintainMemory()}. */
    public int maintainMemory() {
        Engine engine = sharedEngine;
        return engine == null ? 0 : engine.maintainMemory();
    }

    /** Returns the sequence number of the first unexecuted slot, or {@link EngineStallDetector#IDLE}. Thread-safe. */
    public long getPendingSlotSequence() {
        long executedCount = pipeline.getExecutedCount();
        return executedCount < pipeline.getSubmittedCount() ? executedCount : EngineStallDetector.IDLE;
    }

    public long getStateBytes() {
        return stateBytes.getValue();
    }

    public long getRestingOrderCount() {
        return restingOrders.getValue();
    }

    public long getMaxCheckpointStallNs() {
        return checkpointStallNs.getMaximum();
    }

    /** Executes {@code slot}, and with a backlog also the batches that follow it. Returns the number of slots. */
    private int executeSlots(Slot slot) {
        slot.hasEffect = false;
        slot.hasEngineStatus = false;
        if (slot.kind == Slot.Kind.LOAD) {
            replaceMachine(slot.machine);
            slot.machine = null;
        }
        StateMachine current = machine;
        if (current == null) {
            return 1;
        }
        OutputBuffer output = pipeline.claimOutputBlock();
        entrySlotDistances.clear();
        int runSlotCount = slot.kind == Slot.Kind.ENTRY ? applyBatches(current, slot, output) : 0;
        if (runSlotCount > 0) {
            recordEngineStatus(current, getWaitingSlot(runSlotCount - 1));
            return runSlotCount;
        }
        int startOffset = output.getLength();
        if (slot.kind == Slot.Kind.ENTRY) {
            applyEntry(current, slot, output);
        } else if (slot.kind == Slot.Kind.QUERY) {
            output.appendBytes(reply, 0, runQuery(current, slot.accountId, slot.getInput(), slot.inputLength));
        }
        slot.setOutput(output, startOffset, output.getLength());
        recordEngineStatus(current, slot);
        return 1;
    }

    /** Executes a run of batches from {@code first} on if the backlog is long enough, and returns the count of its slots. */
    private int applyBatches(StateMachine current, Slot first, OutputBuffer output) {
        long runBytes = Math.max(first.inputLength, pipeline.getUnexecutedInputBytes() / RUNS_PER_BACKLOG);
        if (runBytes < MIN_RUN_BYTES) {
            return 0;
        }
        long startNs = clock.nanoTime();
        int startOffset = output.getLength();
        int batchCount = current.applyBatches(entryByDistance, runBytes - LogEntry.HEADER_BYTES, batches, output);
        if (batchCount == 0) {
            return 0;
        }
        long meanNs = (clock.nanoTime() - startNs) / batchCount;
        executionNs.recordValue(meanNs);
        int slotCount = entrySlotDistances.getInt(batchCount - 1) + 1;
        for (int distance = 0, batchIndex = -1; distance < slotCount; distance++) {
            Slot slot = getWaitingSlot(distance);
            slot.hasEffect = slot.kind == Slot.Kind.ENTRY;
            batchIndex += slot.hasEffect ? 1 : 0;
            slot.hasEngineStatus = false;
            slot.executionNs = meanNs;
            slot.position = batches.getPosition(batchIndex);
            slot.timeMs = batches.getTimeMs(batchIndex);
            slot.setOutput(output, startOffset, batches.getOutputEnd(batchIndex));
            startOffset = batches.getOutputEnd(batchIndex);
        }
        return slotCount;
    }

    private Slot getWaitingSlot(int distance) {
        return Objects.requireNonNull(pipeline.peekUnexecuted(distance));
    }

    private static void recordEngineStatus(StateMachine current, Slot slot) {
        slot.hasEngineStatus = true;
        Engine engine = current.getEngine();
        slot.position = current.getState().getPosition();
        slot.timeMs = current.getState().getTimeMs();
        slot.hasPendingWork = engine.hasPendingWork();
        slot.nextDeadlineMs = engine.getNextDeadlineMs();
        engine.readTimes(slot.times);
        slot.depositCursor = engine.getDepositCursor();
        slot.memoryBytes = engine.getMemoryBytes();
        slot.epochSchedule = engine.getEpochSchedule();
    }

    private void applyEntry(StateMachine current, Slot slot, OutputBuffer output) {
        long startNs = clock.nanoTime();
        prefetcher.prefetchEntries(current.getEngine(), entryByDistance);
        slot.hasEffect = current.applyEntry(entry.wrap(slot.getInput(), 0, slot.inputLength), output);
        slot.executionNs = clock.nanoTime() - startNs;
        if (!slot.hasEffect || !entry.getKind().isEpochEnd()) {
            executionNs.recordValue(slot.executionNs);
        } else if (current.getEngine().isFrozen()) {
            // Waiting would stall matching. The registry tolerates an epoch without a checkpoint.
            skippedSnapshots.increment();
        } else {
            slot.frozenEngine = current.getEngine().freeze();
            slot.frozenCluster = current.getState().copy();
            checkpointStallNs.recordValue(clock.nanoTime() - startNs);
        }
    }

    /** Raft's own entries do not count, because a logged hash can follow each batch. */
    private @Nullable LogEntry peekEntry(int entryDistance) {
        int distance = entrySlotDistances.isEmpty() ? 0 : entrySlotDistances.getInt(entrySlotDistances.size() - 1) + 1;
        for (; entrySlotDistances.size() <= entryDistance; distance++) {
            Slot slot = pipeline.peekUnexecuted(distance);
            if (slot == null || slot.kind == Slot.Kind.QUERY || slot.kind == Slot.Kind.LOAD) {
                return null;
            }
            if (slot.kind == Slot.Kind.ENTRY) {
                entrySlotDistances.addInt(distance);
            }
        }
        Slot slot = getWaitingSlot(entrySlotDistances.getInt(entryDistance));
        return upcomingEntry.wrap(slot.getInput(), 0, slot.inputLength);
    }

    /** One query in a duty cycle would starve reads and conflated depth while the engine is saturated. */
    private int answerFeedQueries(long cycleStartNs) {
        if (answerFeedQuery() == 0) {
            return 0;
        }
        long nowNs = clock.nanoTime();
        long endNs = nowNs + (nowNs - cycleStartNs) / FEED_QUERY_TIME_DIVISOR;
        int queryCount = 1;
        while (clock.nanoTime() - endNs < 0 && answerFeedQuery() > 0) {
            queryCount++;
        }
        return queryCount;
    }

    private int answerFeedQuery() {
        FeedQueries.Query query = feedQueries.pollUnanswered();
        if (query == null) {
            return 0;
        }
        StateMachine current = machine;
        query.length = current == null || awaitsMassCancel(current, query)
                ? 0
                : runQuery(current, query.accountId, query.bytes, query.length);
        query.bytes.putBytes(0, reply, 0, query.length);
        query.position = current == null ? 0 : current.getState().getPosition();
        query.executedSlotCount = pipeline.getExecutedCount();
        feedQueries.returnAnswered(query);
        return 1;
    }

    /** A read must not show the orders of an acknowledged mass cancel. After an empty reply the gateway asks again. */
    private static boolean awaitsMassCancel(StateMachine current, FeedQueries.Query query) {
        return query.accountId != Limits.CONFLATED_DEPTH_ACCOUNT_ID
                && current.getEngine().readsVoidedOrders(query.bytes, 0, query.length);
    }

    private int runQuery(StateMachine current, int accountId, DirectBuffer query, int length) {
        return current.getEngine().query(accountId, query, 0, length, reply, 0);
    }

    private void updateGaugesIfDue() {
        long nowNs = clock.nanoTime();
        if (machine != null && nowNs - nextGaugeUpdateNs >= 0) {
            nextGaugeUpdateNs = nowNs + GAUGE_INTERVAL_NS;
            areGaugesStale = false;
            stateBytes.setValue(machine.getEngine().getStateBytes());
            restingOrders.setValue(machine.getEngine().getRestingOrderCount());
        }
    }

    private void replaceMachine(@Nullable StateMachine replacement) {
        if (replacement != null) {}
        sharedEngine = replacement == null ? null : replacement.getEngine();
        if (machine != null) {
            machine.close();
        }
        machine = replacement;
    }

    @Override
    public void onClose() {
        for (Slot slot; (slot = pipeline.peekUnexecuted(0)) != null; pipeline.markExecuted(1)) {
            if (slot.kind == Slot.Kind.LOAD) {
                replaceMachine(slot.machine);
            }
        }
        replaceMachine(null);
    }

    @Override
    public String roleName() {
        return "engine";
    }
}
