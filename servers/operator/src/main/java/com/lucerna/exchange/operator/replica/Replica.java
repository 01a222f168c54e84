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
 * The consensus agent's side of execution: submits committed entries to the engine agent, hashes their outputs, and
 * holds the three indexes {@code verified <= hashed <= submitted}.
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
    private final LogEntry entry = new LogEntry();

    /** The state after {@link #submittedIndex}; while not loaded, the last one known. */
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
    private long baseIndex;
    private long lastEpochEndTimeMs;
    private long epochEntryBytes;
    private long epochStartPosition;
    private long lastEpochEntryBytes;
    private long lastEpochEntryCount;
    private long submittedIndex;
    private long hashedIndex;
    private long verifiedIndex;
    private int observedGeneration;
    private long verifiedTerm;
    private long verifiedPosition;
    private long verifiedTimeMs;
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
        submittedIndex = 0;
        hashedIndex = 0;
        verifiedIndex = 0;
        verifiedTerm = 0;
        verifiedPosition = 0;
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
        epochStartPosition = basePosition;
        lastEpochEndTimeMs = committedState.getTimeMs();
        epochEntryBytes = 0;
        isAlignedWithLog = restored.address().generation() == generation;
        submittedIndex = isAlignedWithLog ? restored.address().index() : 0;
        baseIndex = submittedIndex;
        hashedIndex = submittedIndex;
        verifiedIndex = submittedIndex;
        verifiedTerm = isAlignedWithLog ? restored.address().term() : 0;
        verifiedPosition = committedState.getPosition();
        verifiedTimeMs = committedState.getTimeMs();
        lastHandoffIndex = submittedIndex;
        witnessedIndex = submittedIndex;
        activationIndex = committedState.getGeneration() >= generation ? submittedIndex : Long.MAX_VALUE;
        if (isAlignedWithLog) {
            history.appendHash(submittedIndex, verifiedPosition, verifiedTimeMs, chain.getHash());
        }
        firstCurrentSlot = pipeline.getSubmittedCount();
        submitLoad(new StateMachine(committedState.copy(), restored.engine()));
        submittedIndex = isAlignedWithLog ? submittedIndex : logBaseIndex;
        isLoaded = true;
    }

    private void submitLoad(@Nullable StateMachine machine) {
        Slot slot = pipeline.claimSlot(Slot.Kind.LOAD, submittedIndex, verifiedTerm);
        slot.machine = machine;
        pipeline.markSubmitted(slot);
        wakeEngine.run();
        isUnloadPending = false;
    }

    /** Passes the entries up to {@code commitIndex} to the engine agent, as far as the pipeline has space. */
    public int submitEntries(long commitIndex) {
        if (isUnloadPending && pipeline.canSubmit()) {
            submitLoad(null);
        }
        int entryCount = 0;
        while (isLoaded
                && submittedIndex < commitIndex
                && requiredPosition == 0
                && pipeline.canSubmit()
                && reader.tryRead(submittedIndex + 1)) {
            submitEntry(submittedIndex + 1);
            entryCount++;
        }
        if (entryCount > 0) {
            wakeEngine.run();
        }
        return entryCount;
    }

    private void submitEntry(long index) {
        Slot slot;
        if (reader.getType() == EntryType.APPLICATION) {
            entry.wrap(reader.getBuffer(), reader.getOffset(), reader.getLength());
            if (committedState.isMissingEntriesBefore(entry)) {
                requiredPosition = entry.getPosition() - 1;
                return;
            }
            epochEntryBytes += entry.getLength();
            if (committedState.applyEntry(entry) && entry.getKind() != EntryKind.BATCH) {
                noteControlEntry(index);
            }
            slot = pipeline.claimSlot(Slot.Kind.ENTRY, index, reader.getTerm());
            slot.putInput(reader.getBuffer(), reader.getOffset(), reader.getLength());
        } else {
            slot = pipeline.claimSlot(Slot.Kind.RAFT_ENTRY, index, reader.getTerm());
        }
        pipeline.markSubmitted(slot);
        submittedIndex = index;
    }

    private void noteControlEntry(long index) {
        lastControlIndex = index;
        if (entry.getKind().isEpochEnd()) {
            lastEpochEndTimeMs = committedState.getTimeMs();
            lastEpochEntryBytes = epochEntryBytes;
            lastEpochEntryCount = committedState.getPosition() - epochStartPosition;
            epochStartPosition = committedState.getPosition();
            epochEntryBytes = 0;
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
        int hashedBytes = 0;
        for (Slot slot; hashedBytes < MAX_HASHED_BYTES_PER_CYCLE && (slot = pipeline.peekUnhashed()) != null; ) {
            if (isCurrentSlot(pipeline.getHashedCount()) && divergence == null) {
                hashSlot(slot);
            }
            if (slot.frozenEngine != null) {
                slot.frozenEngine.close();
                slot.frozenEngine = null;
            }
            hashedBytes += slot.getOutput().getLength();
            pipeline.markHashed(slot);
            slotCount++;
        }
        return slotCount;
    }

    private void hashSlot(Slot slot) {
        outlook.copyFrom(slot);
        if (slot.kind == Slot.Kind.QUERY || slot.kind == Slot.Kind.LOAD) {
            return;
        }
        if (slot.hasEffect) {
            isAlignedWithLog = true;
            chain.appendOutputs(
                    slot.position,
                    slot.timeMs,
                    slot.getOutput().getArray(),
                    0,
                    slot.getOutput().getLength());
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
        hashedIndex = slot.index;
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
        witnessedIndex = Math.max(witnessedIndex, Math.min(index, submittedIndex));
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
    void markVerified(long term, long index) {
        verifiedTerm = term;
        verifiedIndex = index;
        verifiedPosition = history.getPosition(index);
        verifiedTimeMs = history.getTimeMs(index);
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
        return isLoaded && verifiedIndex >= lastHandoffIndex;
    }

    /** Returns whether that phase is also witnessed. */
    public boolean isPhaseFinal() {
        return isPhaseVerified() && isWitnessed(lastHandoffIndex);
    }

    /** Returns whether this cluster is the first one, or has verified the COMMIT that made it active. */
    public boolean isActivated() {
        return isLoaded && verifiedIndex >= activationIndex;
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
        return isLoaded && verifiedIndex > baseIndex;
    }

    public long getLastEpochEndTimeMs() {
        return lastEpochEndTimeMs;
    }

    /** Returns the size of the submitted entries of the epoch of {@link #getCommittedState()}. */
    public long getEpochEntryBytes() {
        return epochEntryBytes;
    }

    long getEpochStartPosition() {
        return epochStartPosition;
    }

    /** Returns the mean size of the entries of this epoch and the last one. */
    long getMeanEntryBytes() {
        long entryCount = lastEpochEntryCount + committedState.getPosition() - epochStartPosition;
        return Math.max(LogEntry.HEADER_BYTES, (lastEpochEntryBytes + epochEntryBytes) / Math.max(1, entryCount));
    }

    public HashHistory getHistory() {
        return history;
    }

    public EngineOutlook getOutlook() {
        return outlook;
    }

    public long getSubmittedIndex() {
        return submittedIndex;
    }

    public long getHashedIndex() {
        return hashedIndex;
    }

    public long getVerifiedIndex() {
        return verifiedIndex;
    }

    /** Returns the term of the entry at the verified index. */
    public long getVerifiedTerm() {
        return verifiedTerm;
    }

    public long getVerifiedPosition() {
        return verifiedPosition;
    }

    public long getVerifiedTimeMs() {
        return verifiedTimeMs;
    }
}
