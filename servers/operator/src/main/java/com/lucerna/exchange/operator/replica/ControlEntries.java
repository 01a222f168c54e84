package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.operator.service.SnapshotService;
import com.lucerna.exchange.replication.snapshot.FrozenEpoch;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the submitted epoch ends and handoff entries, and tells when each may have its effect outside the log. */
public final class ControlEntries {
    private static final Logger LOG = LoggerFactory.getLogger(ControlEntries.class);

    private final int generation;
    private final ExecutionProgress progress;
    private final SnapshotService snapshots;
    private int loggedGeneration;
    private int observedGeneration;
    private int claimedGeneration;
    private boolean isSuspended;
    private long lastControlIndex;
    private long lastHandoffIndex = Long.MAX_VALUE;
    private long activationIndex = Long.MAX_VALUE;
    private long witnessedIndex;
    private @Nullable FrozenEpoch unwitnessedEpoch;

    ControlEntries(int generation, ExecutionProgress progress, SnapshotService snapshots) {
        this.generation = generation;
        this.progress = progress;
        this.snapshots = snapshots;
    }

    /** Starts from a certified {@code state} at log index {@code index}. */
    void startAt(long index, ClusterState state) {
        loggedGeneration = state.getGeneration();
        lastHandoffIndex = index;
        witnessedIndex = index;
        activationIndex = loggedGeneration >= generation ? index : Long.MAX_VALUE;
    }

    /** Forgets the entries of an abandoned state. A retired cluster stays retired. */
    void clear() {
        lastControlIndex = 0;
        lastHandoffIndex = Long.MAX_VALUE;
        activationIndex = Long.MAX_VALUE;
        witnessedIndex = 0;
        if (unwitnessedEpoch != null) {
            unwitnessedEpoch.engine().close();
            unwitnessedEpoch = null;
        }
    }

    /** Records a committed entry, which led to {@code state}. */
    void addEntry(long index, LogEntry entry, ClusterState state) {
        if (entry.getKind() == EntryKind.WITNESS_SET) {
            return;
        }
        lastControlIndex = index;
        loggedGeneration = state.getGeneration();
        if (entry.getKind() == EntryKind.EPOCH_END) {
            return;
        }
        if (entry.getKind() == EntryKind.RAISE_RULES) {
            LOG.info(
                    "Raised the rules to rulesVersion={} at position={}", state.getRulesVersion(), entry.getPosition());
            return;
        }
        lastHandoffIndex = index;
        if (loggedGeneration == generation) {
            activationIndex = Math.min(activationIndex, index);
        }
        LOG.info(
                "Committed {} of announcementId={} at logIndex={} position={}",
                entry.getKind(),
                state.getPlan().announcementId(),
                index,
                entry.getPosition());
    }

    /** Saves {@code epoch} once its end is witnessed. */
    void offerSnapshot(FrozenEpoch epoch) {
        unwitnessedEpoch = epoch;
        saveSnapshotThrough(witnessedIndex);
    }

    boolean hasWaitingSnapshot() {
        return unwitnessedEpoch != null;
    }

    /** Saves the waiting snapshot if its epoch ends at or before {@code safeIndex}, which survives a rollback. */
    void saveSnapshotThrough(long safeIndex) {
        if (unwitnessedEpoch != null && unwitnessedEpoch.address().index() <= safeIndex) {
            snapshots.saveSnapshot(unwitnessedEpoch);
            unwitnessedEpoch = null;
        }
    }

    /** Records that the committed entries up to {@code index} survive a rollback; see {@link CommitWitnesses}. */
    void markWitnessed(long index) {
        witnessedIndex = Math.max(witnessedIndex, Math.min(index, progress.getSubmittedIndex()));
        saveSnapshotThrough(witnessedIndex);
    }

    public boolean isWitnessed(long index) {
        return index <= witnessedIndex;
    }

    /** Returns the index of the last epoch end, raise of the rules or handoff entry submitted since the state was loaded, or 0. */
    long getLastControlIndex() {
        return lastControlIndex;
    }

    public long getLastHandoffIndex() {
        return lastHandoffIndex;
    }

    /** Returns whether the last submitted handoff phase is verified. */
    public boolean isPhaseVerified() {
        return progress.getVerifiedIndex() >= lastHandoffIndex;
    }

    /** Returns whether that phase is also witnessed. */
    public boolean isPhaseFinal() {
        return isPhaseVerified() && isWitnessed(lastHandoffIndex);
    }

    /** Returns whether this cluster is the first one, or has verified the COMMIT that made it active. */
    public boolean isActivated() {
        return progress.getVerifiedIndex() >= activationIndex;
    }

    /** Returns whether a later cluster has taken over. */
    public boolean isRetired() {
        return Math.max(loggedGeneration, observedGeneration) > generation;
    }

    public boolean isLaterGeneration(int otherGeneration) {
        return otherGeneration > generation;
    }

    /** Returns whether a later cluster is known to have imported COMMIT. */
    public boolean isSuccessorActive() {
        return observedGeneration > generation;
    }

    /** Records one server's unverified statement that {@code activeGeneration} is active. */
    public void recordSuccessorClaim(int activeGeneration) {
        if (activeGeneration > Math.max(observedGeneration, generation)) {
            claimedGeneration = activeGeneration;
        }
    }

    /** Returns the generation of the last such statement since the previous call, or 0. */
    public int pollSuccessorClaim() {
        int claim = claimedGeneration;
        claimedGeneration = 0;
        return claim;
    }

    /** Returns whether such a statement can be neither confirmed nor refuted yet, so that this operator must not lead. */
    public boolean isSuspended() {
        return isSuspended;
    }

    public void setSuspended(boolean isNowSuspended) {
        isSuspended = isNowSuspended;
    }

    /**
     * Records that a cluster is known to have become active, from the registry or from a credible claim. This log may
     * never say so: the gateways stop witnessing it after the handoff, so a rolled-back disk can lose COMMIT unnoticed.
     */
    public void observeActiveGeneration(int activeGeneration) {
        if (activeGeneration > Math.max(observedGeneration, generation)) {
            observedGeneration = activeGeneration;
            snapshots.saveSuccessor(activeGeneration);
        }
    }
}
