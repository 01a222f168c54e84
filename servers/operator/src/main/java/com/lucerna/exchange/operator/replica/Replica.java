package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.consensus.LogReader;
import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.operator.execution.HashStage;
import com.lucerna.exchange.operator.execution.Pipeline;
import com.lucerna.exchange.operator.execution.Slot;
import com.lucerna.exchange.operator.service.SnapshotService;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.OutputChain;
import com.lucerna.exchange.replication.state.StateMachine;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * The consensus agent's side of execution: loads a state and submits entries to the engine agent. A batch is
 * submitted as soon as a majority has received it, so that it executes while it is being synced
 * (journal/execution-during-sync.md). Every other entry has effects outside the engine, and waits for its commit. So
 * does a standby cluster, whose lag must show a slow disk.
 */
public final class Replica {
    private final int generation;
    private final Pipeline pipeline;
    private final LogReader logReader;
    private @Nullable LogBackfill backfill;

    private final Runnable wakeEngine;
    private final OutputHasher hasher;
    private final GatewayHashChecker gatewayHashChecker;
    private final ControlEntries controlEntries;
    private final SnapshotAligner snapshotAligner;
    private final ExecutionProgress progress = new ExecutionProgress();
    private final EpochMeter epochMeter = new EpochMeter();
    private final LogEntry entry = new LogEntry();

    /** The state after the last submitted entry; while not loaded, the last one known. */
    private ClusterState submittedState;

    private int lastBatchGeneration;
    private boolean isLoaded;
    private boolean isUnloadPending;

    private long baseEpoch;
    private long basePosition;
    private byte[] baseOutputHash = new byte[OutputChain.HASH_BYTES];
    private long baseIndex;
    /** The next entry to submit, if it must wait for its commit. */
    private long commitRequiredIndex;

    private long requiredPosition;

    public Replica(
            OperatorSpec spec,
            RaftLog log,
            Pipeline pipeline,
            HashStage hashStage,
            SnapshotService snapshots,
            Runnable wakeEngine) {
        this.generation = spec.getGeneration();
        this.pipeline = pipeline;
        this.logReader = log.openReader();

        this.wakeEngine = wakeEngine;
        controlEntries = new ControlEntries(generation, progress, snapshots);
        snapshotAligner = new SnapshotAligner(spec, controlEntries::offerSnapshot);
        hasher = new OutputHasher(spec, pipeline, hashStage, progress, new ReplayChecker(snapshots), snapshotAligner);
        gatewayHashChecker = new GatewayHashChecker(log, hasher);
        submittedState = ClusterState.createGenesis(0, 0);
    }

    public void setBackfill(LogBackfill source) {
        backfill = source;
    }

    /** Abandons the state: nothing that is still in the pipeline will be released. */
    void unloadState() {
        isUnloadPending |= isLoaded;
        isLoaded = false;
        hasher.stopHashing();
        CloseHelper.close(backfill);
        progress.resetTo(0, 0, 0, progress.getVerifiedTimeMs(), 0);

        requiredPosition = 0;
        controlEntries.clear();
        snapshotAligner.clearEpochs();
    }

    boolean canLoadState() {
        return pipeline.canSubmit();
    }

    /**
     * Continues from a snapshot that a majority signed, or from the genesis. Requires {@link #canLoadState()}. A snapshot
     * of the source cluster continues after {@code logBaseIndex}, where the entries that it covers have no effect.
     */
    void loadState(RestoredEpoch restored, long logBaseIndex) {
        submittedState = restored.cluster().copyState();
        lastBatchGeneration = submittedState.getGeneration();
        baseEpoch = restored.cluster().getEndedEpoch();
        basePosition = submittedState.getPosition();
        baseOutputHash = restored.cluster().getOutputHash();
        boolean isAlignedWithLog = restored.address().generation() == generation;
        long index = isAlignedWithLog ? restored.address().index() : 0;
        long term = isAlignedWithLog ? restored.address().term() : 0;
        baseIndex = index;
        epochMeter.startEpoch(submittedState, index);
        progress.resetTo(
                term, index, basePosition, submittedState.getTimeMs(), isAlignedWithLog ? index : logBaseIndex);
        controlEntries.startAt(index, submittedState);
        hasher.startHashing(restored.cluster(), isAlignedWithLog);
        submitLoad(new StateMachine(submittedState.copy(), restored.engine()), baseOutputHash);
        isLoaded = true;
    }

    private void submitLoad(@Nullable StateMachine machine, byte[] outputHash) {
        Slot slot = pipeline.claimSlot(Slot.Kind.LOAD, progress.getVerifiedIndex(), progress.getVerifiedTerm());
        slot.setMachine(machine, outputHash);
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
            submitLoad(null, new byte[OutputChain.HASH_BYTES]);
        }
        int entryCount = 0;
        for (long index = progress.getSubmittedIndex() + 1;
                isLoaded
                        && index <= (index == commitRequiredIndex ? commitIndex : executableIndex)
                        && requiredPosition == 0
                        && pipeline.canSubmit()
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
        LogReader reader = backfill != null && backfill.isBeforeLog(index) ? backfill : logReader;
        if (!reader.tryRead(index)) {
            return false;
        }
        Slot slot;
        if (reader.getType() == EntryType.APPLICATION) {
            entry.wrap(reader.getBuffer(), reader.getOffset(), reader.getLength());
            boolean isMissingEntries = submittedState.isMissingEntriesBefore(entry);
            if (!isCommitted
                    && (isMissingEntries || entry.getKind() != EntryKind.BATCH || !controlEntries.isActivated())) {
                commitRequiredIndex = index;
                return false;
            }
            if (isMissingEntries) {
                requiredPosition = entry.getPosition() - 1;
                return false;
            }
            epochMeter.addEntry(entry.getLength());
            boolean hasEffect = submittedState.applyEntry(entry);
            if (hasEffect && entry.getKind() == EntryKind.BATCH) {
                lastBatchGeneration = entry.getGeneration();
            } else if (hasEffect) {
                controlEntries.addEntry(index, entry, submittedState);
                if (entry.getKind().isEpochEnd()) {
                    epochMeter.endEpoch(submittedState, index);
                }
            }
            slot = pipeline.claimSlot(Slot.Kind.ENTRY, index, reader.getTerm());
            pipeline.putInput(slot, reader.getBuffer(), reader.getOffset(), reader.getLength());
        } else {
            slot = pipeline.claimSlot(Slot.Kind.RAFT_ENTRY, index, reader.getTerm());
            pipeline.putInput(
                    slot,
                    reader.getBuffer(),
                    reader.getOffset(),
                    reader.getType() == EntryType.ANNOTATION ? reader.getLength() : 0);
        }
        pipeline.markSubmitted(slot);
        progress.markSubmitted(index);
        return true;
    }

    /** Returns the number of slots that it worked on. */
    public int hashOutputs() {
        return hasher.hashOutputs(/* isReplaying= */ !progress.hasVerifiedSinceLoad() || !controlEntries.isActivated());
    }

    public void wakeEngine() {
        wakeEngine.run();
    }

    /** At shutdown, closes the frozen views that the snapshot service has not been given. */
    public void closeFrozenViews() {
        unloadState();
        pipeline.closeFrozenViews();
    }

    /** Returns 0, or the input position that a snapshot must have for the log to continue it. */
    long getRequiredPosition() {
        return requiredPosition;
    }

    /** Returns whether an earlier cluster logged the last batch of the submitted state. */
    public boolean isLastBatchImported() {
        return lastBatchGeneration < generation;
    }

    public boolean isLoaded() {
        return isLoaded;
    }

    /** Returns the state after the last submitted entry. The caller must not change it. */
    public ClusterState getSubmittedState() {
        return submittedState;
    }

    /** Returns the epoch of the snapshot that the state was loaded from. */
    public long getBaseEpoch() {
        return baseEpoch;
    }

    /** Returns the log index of that snapshot, or 0 if it is of the source cluster. */
    public long getBaseIndex() {
        return baseIndex;
    }

    public long getBasePosition() {
        return basePosition;
    }

    public void copyBaseOutputHash(byte[] target) {
        System.arraycopy(baseOutputHash, 0, target, 0, baseOutputHash.length);
    }

    public ExecutionProgress getProgress() {
        return progress;
    }

    public OutputHasher getHasher() {
        return hasher;
    }

    public ControlEntries getControlEntries() {
        return controlEntries;
    }

    public EpochMeter getEpochMeter() {
        return epochMeter;
    }

    public SnapshotAligner getSnapshotAligner() {
        return snapshotAligner;
    }

    GatewayHashChecker getGatewayHashChecker() {
        return gatewayHashChecker;
    }
}
