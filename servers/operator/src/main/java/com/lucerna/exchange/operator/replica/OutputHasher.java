package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.operator.execution.HashStage;
import com.lucerna.exchange.operator.execution.Pipeline;
import com.lucerna.exchange.operator.execution.Slot;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.replication.snapshot.FrozenEpoch;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.replication.state.LogEntry;
import org.jspecify.annotations.Nullable;

/** Checks the output hashes of the executed slots, and keeps the recent ones. */
public final class OutputHasher {
    private final int generation;
    private final Pipeline pipeline;
    private final HashStage hashStage;
    private final ExecutionProgress progress;
    private final SnapshotAligner snapshotAligner;
    private final HashHistory history;
    private final ReplayChecker replayChecker;
    private final EngineStatus engineStatus = new EngineStatus();
    private final LogEntry entry = new LogEntry();
    /** Slots submitted before this count belong to a state that was abandoned. */
    private long firstCurrentSlot = Long.MAX_VALUE;
    /** False while a snapshot of the source cluster is ahead of this cluster's log: hashes then fit no log index. */
    private boolean isAlignedWithLog;

    private long matchedPosition;
    private @Nullable Divergence divergence;

    OutputHasher(
            OperatorSpec spec,
            Pipeline pipeline,
            HashStage hashStage,
            ExecutionProgress progress,
            ReplayChecker replayChecker,
            SnapshotAligner snapshotAligner) {
        this.generation = spec.getGeneration();
        this.pipeline = pipeline;
        this.hashStage = hashStage;
        this.progress = progress;
        this.replayChecker = replayChecker;
        this.snapshotAligner = snapshotAligner;
        history = new HashHistory(spec.settings().hashHistoryCount());
    }

    /** Records the hashes of the slots that are submitted from now on, which continue {@code cluster}. */
    void startHashing(ClusterChunk cluster, boolean hasLogIndex) {
        isAlignedWithLog = hasLogIndex;
        if (hasLogIndex) {
            history.appendHash(
                    progress.getVerifiedIndex(),
                    progress.getVerifiedPosition(),
                    progress.getVerifiedTimeMs(),
                    cluster.getOutputHash());
        }
        firstCurrentSlot = pipeline.getSubmittedCount();
    }

    void stopHashing() {
        firstCurrentSlot = Long.MAX_VALUE;
        matchedPosition = 0;
        history.clear();
        divergence = null;
    }

    /** Returns whether the slot with this sequence number was submitted to the present state. */
    public boolean isCurrentSlot(long slotSequence) {
        return slotSequence >= firstCurrentSlot;
    }

    /** Returns the number of slots that it worked on. See {@link HashStage#hashOrDelegateSlots}. */
    int hashOutputs(boolean isReplaying) {
        int slotCount = hashStage.hashOrDelegateSlots(isReplaying);
        for (Slot slot; (slot = pipeline.peekUnhashed()) != null; ) {
            if (isCurrentSlot(pipeline.getHashedCount()) && divergence == null) {
                recordHash(slot);
            }
            if (slot.frozenEngine != null) {
                slot.frozenEngine.close();
                slot.frozenEngine = null;
            }

            pipeline.markHashed(slot);
            slotCount++;
        }
        return slotCount;
    }

    private void recordHash(Slot slot) {
        if (slot.hasEngineStatus) {
            engineStatus.copyFrom(slot);
        }
        if (slot.kind == Slot.Kind.QUERY || slot.kind == Slot.Kind.LOAD) {
            return;
        }
        if (slot.hasEffect) {
            isAlignedWithLog = true;

            long expectedPrefix =
                    entry.wrap(slot.getInput(), 0, slot.inputLength).getExpectedHashPrefix();
            if (expectedPrefix != LogEntry.NO_EXPECTED_HASH && expectedPrefix != slot.getHashPrefix()) {
                divergence = Divergence.createOutvoted(
                        slot.position,
                        "logIndex=%d position=%d has hashPrefix=%016x, but the source cluster verified hashPrefix=%016x"
                                .formatted(slot.index, slot.position, slot.getHashPrefix(), expectedPrefix));
                return;
            }
            matchedPosition = expectedPrefix == LogEntry.NO_EXPECTED_HASH ? matchedPosition : slot.position;
        }
        divergence = isAlignedWithLog ? replayChecker.findDivergence(slot, history) : null;
        if (divergence != null) {
            return;
        }
        progress.markHashed(slot.index);
        if (isAlignedWithLog) {
            history.appendHash(slot.index, slot.position, slot.timeMs, slot.outputHash);
        }
        if (slot.frozenEngine != null && slot.frozenCluster != null) {
            snapshotAligner.offerSnapshot(new FrozenEpoch(
                    new LogAddress(generation, slot.index, slot.term),
                    new ClusterChunk(slot.frozenCluster, slot.outputHash),
                    slot.frozenEngine));
            slot.frozenEngine = null;
        } else if (slot.hasEffect && entry.getKind().isEpochEnd()) {
            snapshotAligner.recordSkip(slot.position);
        }
    }

    /** See {@link ReplayChecker#updateMark}. */
    void updateOutputMark(long nowNs) {
        replayChecker.updateMark(progress, history, nowNs);
    }

    /** Stops hashing, and thereby verification, until the state is restored. */
    void reportDivergence(Divergence found) {
        divergence = divergence == null ? found : divergence;
    }

    /** Returns the last position through which the outputs are known to equal verified ones. */
    long getMatchedPosition() {
        return Math.max(matchedPosition, progress.getVerifiedPosition());
    }

    @Nullable
    Divergence getDivergence() {
        return divergence;
    }

    public HashHistory getHistory() {
        return history;
    }

    public EngineStatus getEngineStatus() {
        return engineStatus;
    }
}
