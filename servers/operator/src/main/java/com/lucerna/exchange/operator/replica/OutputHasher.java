package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.operator.execution.Pipeline;
import com.lucerna.exchange.operator.execution.Slot;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.replication.snapshot.FrozenEpoch;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.OutputChain;
import org.jspecify.annotations.Nullable;

/** Extends the output hash over the slots that the engine has executed, and keeps the recent hashes. */
public final class OutputHasher {
    /** Bounds the time for which hashing keeps the consensus agent from its links. */
    private static final int MAX_HASHED_BYTES_PER_CYCLE = 256 << 10;

    private final int generation;
    private final Pipeline pipeline;
    private final ExecutionProgress progress;
    private final SnapshotAligner snapshotAligner;
    private final HashHistory history;
    private final ReplayChecker replayChecker;
    private final EngineStatus engineStatus = new EngineStatus();
    private final LogEntry entry = new LogEntry();
    private OutputChain chain = new OutputChain(new byte[OutputChain.HASH_BYTES]);
    /** Slots submitted before this count belong to a state that was abandoned. */
    private long firstCurrentSlot = Long.MAX_VALUE;
    /** False while a snapshot of the source cluster is ahead of this cluster's log: hashes then fit no log index. */
    private boolean isAlignedWithLog;
    /** The part of the next unhashed slot's outputs that the chain has. */
    private int hashedOutputBytes;

    private @Nullable Divergence divergence;

    OutputHasher(
            OperatorSpec spec,
            Pipeline pipeline,
            ExecutionProgress progress,
            ReplayChecker replayChecker,
            SnapshotAligner snapshotAligner) {
        this.generation = spec.getGeneration();
        this.pipeline = pipeline;
        this.progress = progress;
        this.replayChecker = replayChecker;
        this.snapshotAligner = snapshotAligner;
        history = new HashHistory(spec.settings().hashHistoryCount());
    }

    /** Continues the chain of {@code cluster} over the slots that are submitted from now on. */
    void startHashing(ClusterChunk cluster, boolean hasLogIndex) {
        chain = new OutputChain(cluster.getOutputHash());
        isAlignedWithLog = hasLogIndex;
        if (hasLogIndex) {
            history.appendHash(
                    progress.getVerifiedIndex(),
                    progress.getVerifiedPosition(),
                    progress.getVerifiedTimeMs(),
                    chain.getHash());
        }
        firstCurrentSlot = pipeline.getSubmittedCount();
    }

    void stopHashing() {
        firstCurrentSlot = Long.MAX_VALUE;
        history.clear();
        hashedOutputBytes = 0;
        divergence = null;
    }

    /** Returns whether the slot with this sequence number was submitted to the present state. */
    public boolean isCurrentSlot(long slotSequence) {
        return slotSequence >= firstCurrentSlot;
    }

    /** Returns the number of slots that it worked on. */
    public int hashOutputs() {
        int slotCount = 0;
        int budgetBytes = MAX_HASHED_BYTES_PER_CYCLE;
        for (Slot slot; (slot = pipeline.peekUnhashed()) != null; ) {
            if (isCurrentSlot(pipeline.getHashedCount()) && divergence == null) {
                budgetBytes -= slot.hasEffect ? hashOutputPart(slot, budgetBytes) : 0;
                if (hashedOutputBytes > 0) {
                    return slotCount + 1;
                }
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

    /** Adds about {@code budgetBytes} of the slot's outputs to the chain, and returns their exact size. */
    private int hashOutputPart(Slot slot, int budgetBytes) {
        if (hashedOutputBytes == 0) {
            chain.beginEntry(slot.position, slot.timeMs);
        }
        int length = Math.min(slot.getOutput().getLength() - hashedOutputBytes, Math.max(1, budgetBytes));
        chain.addOutputs(slot.getOutput().getArray(), hashedOutputBytes, length);
        hashedOutputBytes += length;
        if (hashedOutputBytes == slot.getOutput().getLength()) {
            chain.endEntry();
            hashedOutputBytes = 0;
        }
        return length;
    }

    private void recordHash(Slot slot) {
        engineStatus.copyFrom(slot);
        if (slot.kind == Slot.Kind.QUERY || slot.kind == Slot.Kind.LOAD) {
            return;
        }
        if (slot.hasEffect) {
            isAlignedWithLog = true;

            long expectedPrefix =
                    entry.wrap(slot.getInput(), 0, slot.inputLength).getExpectedHashPrefix();
            if (expectedPrefix != LogEntry.NO_EXPECTED_HASH && expectedPrefix != chain.getHashPrefix()) {
                divergence = Divergence.createOutvoted(
                        slot.position,
                        "logIndex=%d position=%d has hashPrefix=%016x, but the source cluster verified hashPrefix=%016x"
                                .formatted(slot.index, slot.position, chain.getHashPrefix(), expectedPrefix));
                return;
            }
        }
        divergence = isAlignedWithLog ? replayChecker.findDivergence(slot, chain.getHashPrefix()) : null;
        if (divergence != null) {
            return;
        }
        progress.markHashed(slot.index);
        if (isAlignedWithLog) {
            history.appendHash(slot.index, slot.position, slot.timeMs, chain.getHash());
        }
        if (slot.frozenEngine != null && slot.frozenCluster != null) {
            snapshotAligner.offerSnapshot(new FrozenEpoch(
                    new LogAddress(generation, slot.index, slot.term),
                    new ClusterChunk(slot.frozenCluster, chain.copyHash()),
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
