package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.consensus.LogReader;
import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.operator.execution.Pipeline;
import com.lucerna.exchange.operator.execution.Slot;
import com.lucerna.exchange.operator.service.FrozenEpoch;
import com.lucerna.exchange.operator.service.LogAddress;
import com.lucerna.exchange.operator.service.RestoredEpoch;
import com.lucerna.exchange.operator.service.SnapshotService;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.operator.state.ClusterChunk;
import com.lucerna.exchange.operator.state.ClusterState;
import com.lucerna.exchange.operator.state.EntryKind;
import com.lucerna.exchange.operator.state.LogEntry;
import com.lucerna.exchange.operator.state.OutputChain;
import com.lucerna.exchange.operator.state.StateMachine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The consensus agent's side of execution: submits entries to the engine agent and hashes their outputs. A batch is
 * submitted as soon as a majority has received it, so that it executes while it is being synced
 * (journal/execution-during-sync.md). Every other entry has effects outside the engine, and waits for its commit. So
 * does a standby cluster, whose lag must show a slow disk.
 */
public final class Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
    /** Bounds the time for which hashing keeps the consensus agent from its links. */
    private static final int MAX_HASHED_BYTES_PER_CYCLE = 256 << 10;

    private final int generation;
    private final Pipeline pipeline;
    private final LogReader reader;
    private final SnapshotService snapshots;
    private final Runnable wakeEngine;
    private final HashHistory history;
    private final EngineOutlook outlook = new EngineOutlook();
    private final ExecutionProgress progress = new ExecutionProgress();
    private final EpochMeter epochMeter = new EpochMeter();
    private final LogEntry entry = new LogEntry();

    /** The state after the last submitted entry; while not loaded, the last one known. */
    private ClusterState committedState;

    private OutputChain chain = new OutputChain(new byte[OutputChain.HASH_BYTES]);
    private boolean isLoaded;
    private boolean isUnloadPending;
    /** Slots submitted before this count belong to a state that was abandoned. */
    private long firstCurrentSlot;
    /** False while a snapshot of the source cluster is ahead of this cluster's log: hashes then fit no log index. */
    private boolean isAlignedWithLog;

    private long baseEpoch;
    private long basePosition;
    /** The next entry to submit, if it must wait for its commit. */
    private long commitRequiredIndex;
    /** The part of the next unhashed slot's outputs that the chain has. */
    private int hashedOutputBytes;

    private int observedGeneration;
    private long lastHandoffIndex;
    private long lastControlIndex;
    private long witnessedIndex;
    private @Nullable FrozenEpoch unwitnessedEpoch;
    private long activationIndex = Long.MAX_VALUE;
    private long requiredPosition;
    private @Nullable Divergence divergence;

    public Replica(OperatorSpec spec, RaftLog log, Pipeline pipeline, SnapshotService snapshots, Runnable wakeEngine) {
        this.generation = spec.getGeneration();
        this.pipeline = pipeline;
        this.reader = log.openReader();
        this.snapshots = snapshots;
        this.wakeEngine = wakeEngine;
        history = new HashHistory(spec.settings().hashHistoryCount());
        committedState = ClusterState.createGenesis(0, 0);
    }

    /** Abandons the state: nothing that is still in the pipeline will be released. */
    void unloadState() {
        isUnloadPending |= isLoaded;
        isLoaded = false;
        firstCurrentSlot = pipeline.getSubmittedCount();
        history.clear();
        progress.resetTo(0, 0, 0, progress.getVerifiedTimeMs(), 0);
        hashedOutputBytes = 0;
        requiredPosition = 0;
        divergence = null;
        lastControlIndex = 0;
        witnessedIndex = 0;
        if (unwitnessedEpoch != null) {
            unwitnessedEpoch.engine().close();
            unwitnessedEpoch = null;
        }
    }

    boolean canLoadState() {
        return pipeline.canSubmit();
    }

    /**
     * Continues from a snapshot that a majority signed, or from the genesis. Requires {@link #canLoadState()}. A snapshot
     * of the source cluster continues after {@code logBaseIndex}, where the entries that it covers have no effect.
     */
    void loadState(RestoredEpoch restored, long logBaseIndex) {
        committedState = restored.cluster().copyState();
        chain = new OutputChain(restored.cluster().getOutputHash());
        baseEpoch = restored.cluster().getEndedEpoch();
        basePosition = committedState.getPosition();
        epochMeter.startEpoch(committedState);
        isAlignedWithLog = restored.address().generation() == generation;
        long index = isAlignedWithLog ? restored.address().index() : 0;
        long term = isAlignedWithLog ? restored.address().term() : 0;
        progress.resetTo(
                term, index, basePosition, committedState.getTimeMs(), isAlignedWithLog ? index : logBaseIndex);
        lastHandoffIndex = index;
        witnessedIndex = index;
        activationIndex = committedState.getGeneration() >= generation ? index : Long.MAX_VALUE;
        if (isAlignedWithLog) {
            history.appendHash(index, basePosition, committedState.getTimeMs(), chain.getHash());
        }
        firstCurrentSlot = pipeline.getSubmittedCount();
        submitLoad(new StateMachine(committedState.copy(), restored.engine()));
        isLoaded = true;
    }

    private void submitLoad(@Nullable StateMachine machine) {
        Slot slot = pipeline.claimSlot(Slot.Kind.LOAD, progress.getVerifiedIndex(), progress.getVerifiedTerm());
        slot.machine = machine;
        pipeline.markSubmitted(slot);
        wakeEngine.run();
        isUnloadPending = false;
    }

    /**
     * Passes batches up to {@code executableIndex}, and other entries up to {@code commitIndex}, to the engine agent, in
     * order and as far as the pipeline has space.
     */
    public int submitEntries(long commitIndex, long executableIndex) {
        if (isUnloadPending && pipeline.canSubmit()) {
            submitLoad(null);
        }
        int entryCount = 0;
        for (long index = progress.getSubmittedIndex() + 1;
                isLoaded
                        && index <= (index == commitRequiredIndex ? commitIndex : executableIndex)
                        && requiredPosition == 0
                        && pipeline.canSubmit()
                        && reader.tryRead(index)
                        && trySubmitEntry(index, index <= commitIndex);
                index++) {
            entryCount++;
        }
        if (entryCount > 0) {
            wakeEngine.run();
        }
        return entryCount;
    }

    private boolean trySubmitEntry(long index, boolean isCommitted) {
        Slot slot;
        if (reader.getType() == EntryType.APPLICATION) {
            entry.wrap(reader.getBuffer(), reader.getOffset(), reader.getLength());
            boolean isMissingEntries = committedState.isMissingEntriesBefore(entry);
            if (!isCommitted && (isMissingEntries || entry.getKind() != EntryKind.BATCH || !isActivated())) {
                commitRequiredIndex = index;
                return false;
            }
            if (isMissingEntries) {
                requiredPosition = entry.getPosition() - 1;
                return false;
            }
            epochMeter.addEntry(entry.getLength());
            if (committedState.applyEntry(entry) && entry.getKind() != EntryKind.BATCH) {
                noteControlEntry(index);
            }
            slot = pipeline.claimSlot(Slot.Kind.ENTRY, index, reader.getTerm());
            slot.putInput(reader.getBuffer(), reader.getOffset(), reader.getLength());
        } else {
            slot = pipeline.claimSlot(Slot.Kind.RAFT_ENTRY, index, reader.getTerm());
        }
        pipeline.markSubmitted(slot);
        progress.markSubmitted(index);
        return true;
    }

    private void noteControlEntry(long index) {
        lastControlIndex = index;
        if (entry.getKind().isEpochEnd()) {
            epochMeter.endEpoch(committedState);
        }
        if (entry.getKind() == EntryKind.EPOCH_END) {
            return;
        }
        lastHandoffIndex = index;
        if (committedState.getGeneration() == generation) {
            activationIndex = Math.min(activationIndex, index);
        }
        LOG.info(
                "Committed {} of announcementId={} at logIndex={} position={}",
                entry.getKind(),
                committedState.getPlan().announcementId(),
                index,
                entry.getPosition());
    }

    /** Extends the output hash over the executed slots. */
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
        outlook.copyFrom(slot);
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
        progress.markHashed(slot.index);
        if (isAlignedWithLog) {
            history.appendHash(slot.index, slot.position, slot.timeMs, chain.getHash());
        }
        if (slot.frozenEngine != null && slot.frozenCluster != null) {
            unwitnessedEpoch = new FrozenEpoch(
                    new LogAddress(generation, slot.index, slot.term),
                    new ClusterChunk(slot.frozenCluster, chain.copyHash()),
                    slot.frozenEngine);
            slot.frozenEngine = null;
            saveSnapshotIfWitnessed();
        }
    }

    private void saveSnapshotIfWitnessed() {
        if (unwitnessedEpoch != null && isWitnessed(unwitnessedEpoch.address().index())) {
            saveWaitingSnapshot();
        }
    }

    void saveWaitingSnapshot() {
        if (unwitnessedEpoch != null) {
            snapshots.saveSnapshot(unwitnessedEpoch);
            unwitnessedEpoch = null;
        }
    }

    /** Records that the committed entries up to {@code index} survive a rollback; see {@link CommitWitnesses}. */
    void markWitnessed(long index) {
        witnessedIndex = Math.max(witnessedIndex, Math.min(index, progress.getSubmittedIndex()));
        saveSnapshotIfWitnessed();
    }

    public boolean isWitnessed(long index) {
        return index <= witnessedIndex;
    }

    /** Returns the index of the last epoch end or handoff entry submitted since the state was loaded, or 0. */
    long getLastControlIndex() {
        return lastControlIndex;
    }

    public void wakeEngine() {
        wakeEngine.run();
    }

    /** At shutdown, closes the frozen views that the snapshot service has not been given. */
    public void closeFrozenViews() {
        unloadState();
        while (hashOutputs() > 0) {
            Thread.onSpinWait();
        }
    }

    /** Records that a majority, in {@code term}, has this operator's hash at {@code index}, which is in the history. */
    void markVerified(long term, long index, long commitIndex) {
        progress.markVerified(term, index, commitIndex, history);
    }

    /** Stops hashing, and thereby verification, until the state is restored. */
    void reportDivergence(Divergence found) {
        divergence = divergence == null ? found : divergence;
    }

    @Nullable
    Divergence getDivergence() {
        return divergence;
    }

    /** Returns 0, or the input position that a snapshot must have for the log to continue it. */
    long getRequiredPosition() {
        return requiredPosition;
    }

    /** Returns whether the slot with this sequence number was submitted to the present state. */
    public boolean isCurrentSlot(long slotSequence) {
        return isLoaded && slotSequence >= firstCurrentSlot;
    }

    public boolean isLoaded() {
        return isLoaded;
    }

    /** Returns the state after the last submitted entry. The caller must not change it. */
    public ClusterState getCommittedState() {
        return committedState;
    }

    /** Returns whether the handoff phase of {@link #getCommittedState()} is verified. */
    public boolean isPhaseVerified() {
        return isLoaded && progress.getVerifiedIndex() >= lastHandoffIndex;
    }

    /** Returns whether that phase is also witnessed. */
    public boolean isPhaseFinal() {
        return isPhaseVerified() && isWitnessed(lastHandoffIndex);
    }

    /** Returns whether this cluster is the first one, or has verified the COMMIT that made it active. */
    public boolean isActivated() {
        return isLoaded && progress.getVerifiedIndex() >= activationIndex;
    }

    /** Returns whether a later cluster has taken over. */
    public boolean isRetired() {
        return Math.max(committedState.getGeneration(), observedGeneration) > generation;
    }

    /**
     * Records that a cluster is known to have become active, from its own report, a gateway or the registry. This log may
     * never say so: the gateways stop witnessing it after the handoff, so a rolled-back disk can lose COMMIT unnoticed.
     */
    public void observeActiveGeneration(int activeGeneration) {
        if (activeGeneration > Math.max(observedGeneration, generation)) {
            observedGeneration = activeGeneration;
            snapshots.saveSuccessor(activeGeneration);
        }
    }

    /** Returns the epoch of the snapshot that the state was loaded from. */
    public long getBaseEpoch() {
        return baseEpoch;
    }

    long getBasePosition() {
        return basePosition;
    }

    /** Returns whether a leader has confirmed the state, which until then may be arbitrarily old. */
    public boolean hasVerifiedSinceLoad() {
        return progress.hasVerifiedSinceLoad();
    }

    public long getLastEpochEndTimeMs() {
        return epochMeter.getStartTimeMs();
    }

    /** Returns the size of the submitted entries of the epoch of {@link #getCommittedState()}. */
    public long getEpochEntryBytes() {
        return epochMeter.getEntryBytes();
    }

    long getEpochStartPosition() {
        return epochMeter.getStartPosition();
    }

    /** Returns the mean size of the entries of this epoch and the last one. */
    long getMeanEntryBytes() {
        return epochMeter.getMeanEntryBytes(committedState.getPosition());
    }

    public HashHistory getHistory() {
        return history;
    }

    public EngineOutlook getOutlook() {
        return outlook;
    }

    public long getSubmittedIndex() {
        return progress.getSubmittedIndex();
    }

    public long getHashedIndex() {
        return progress.getHashedIndex();
    }

    public long getVerifiedIndex() {
        return progress.getVerifiedIndex();
    }

    /** Returns the term of the entry at the verified index. */
    public long getVerifiedTerm() {
        return progress.getVerifiedTerm();
    }

    public long getVerifiedPosition() {
        return progress.getVerifiedPosition();
    }

    public long getVerifiedTimeMs() {
        return progress.getVerifiedTimeMs();
    }
}
