package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.consensus.RaftRole;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.operator.service.RestoreRequest;
import com.lucerna.exchange.operator.service.SnapshotService;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.MarginWaiverSearch;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the state is replaced by a snapshot, and by which: at start, when the log no longer continues the state,
 * and after a divergence. Raft keeps replicating meanwhile.
 */
public final class StateRestorer {
    private static final Logger LOG = LoggerFactory.getLogger(StateRestorer.class);

    /** Bounds the wait for entries that no leader can send. */
    private static final long LEADER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    /** The wait for a snapshot that this operator's own log continues. */
    private static final long BACKFILL_DELAY_NS = TimeUnit.SECONDS.toNanos(2);

    private final OperatorSpec spec;
    private final Predicate<ClusterState> isSnapshotUnarchived;
    private final PeerLogs peerLogs;
    private final RaftNode raft;
    private final RaftLog log;
    private final Replica replica;
    private final ControlEntries controlEntries;
    private final OutputHasher hasher;
    private final ExecutionProgress progress;
    private final SnapshotService snapshots;
    private final Supplier<Engine> genesisFactory;
    private final UnaryOperator<Engine> engineDecorator;
    private final MarginWaiverSearch waiverSearch = new MarginWaiverSearch();
    private @Nullable CompletableFuture<Optional<RestoredEpoch>> restore;
    private RestoreRequest request = new RestoreRequest(0, 0);
    /** Set from a callback in which the state must not change. */
    private @Nullable String requestedReason = "the operator starts";

    private long requestedPosition;
    /** Whether {@link #requestedPosition} is known to be beyond the base of the log. */
    private boolean isPositionBeyondBase;
    /** The log index that the snapshot of the present request will reach. */
    private long requestedIndex;

    private long requestNs;
    private boolean isBackfilling;
    private boolean isAwaitingLaterSnapshot;
    private boolean isAwaitingLog;
    private long logWaitDeadlineNs;
    private long lastLoadNs;
    private boolean isSnapshotMissing;
    private long retryDeadlineNs;
    private long outvotedBaseEpoch = -1;
    private int divergenceCount;
    private String lastDivergence = "";

    public StateRestorer(
            OperatorSpec spec,
            RaftNode raft,
            RaftLog log,
            Replica replica,
            SnapshotService snapshots,
            Supplier<Engine> genesisFactory,
            UnaryOperator<Engine> engineDecorator,
            Predicate<ClusterState> isSnapshotUnarchived) {
        this.isSnapshotUnarchived = isSnapshotUnarchived;
        this.spec = spec;
        peerLogs = new PeerLogs(spec);
        this.raft = raft;
        this.log = log;
        this.replica = replica;
        this.controlEntries = replica.getControlEntries();
        this.hasher = replica.getHasher();
        this.progress = replica.getProgress();
        this.snapshots = snapshots;
        this.genesisFactory = genesisFactory;
        this.engineDecorator = engineDecorator;
    }

    /** Abandons the state now, and restores a snapshot at or after {@code minPosition} in the next duty cycle. */
    public void requestRestore(long minPosition, String reason) {
        replica.unloadState();
        requestedReason = reason;
        requestedPosition = minPosition;
        isPositionBeyondBase = false;
    }

    /**
     * As {@link #requestRestore}, for a {@code minPosition} beyond the loaded state. The log continues any such snapshot,
     * so one of the source cluster serves too, although it has no index in this log.
     */
    public void requestLaterState(long minPosition, String reason) {
        requestRestore(minPosition, reason);
        isPositionBeyondBase = true;
    }

    public int maintainState(long nowNs) {
        if (replica.isLoaded()) {
            checkState(nowNs);
        } else if (isAwaitingLaterSnapshot && nowNs - retryDeadlineNs >= 0) {
            isAwaitingLaterSnapshot = false;
            requestRestore(0, "no later snapshot appeared");
        }
        if (restore == null || restore.isDone() || snapshots.getStatus().loadingPosition() > 0) {
            lastLoadNs = nowNs;
        }
        isSnapshotMissing = nowNs - lastLoadNs >= BACKFILL_DELAY_NS;
        long minIndex = Math.max(findReplayBase(nowNs), raft.getRequiredSnapshotIndex());
        long reachableIndex =
                replica.isLoaded() ? Math.min(progress.getSubmittedIndex(), raft.getCommitIndex()) : requestedIndex;
        if (requestedReason == null && reachableIndex < minIndex) {
            requestRestore(replica.isLoaded() ? 0 : request.minPosition(), "the log is pruned to index=" + minIndex);
        } else if (requestedReason == null && restore != null && !restore.isDone() && minIndex < requestedIndex) {
            requestedReason = "the leader has the entries after index=" + minIndex;
        }
        if (requestedReason != null) {
            abandonRestore();
            requestedIndex = minIndex;
            requestNs = nowNs;
            boolean isIndexImplied = isPositionBeyondBase && minIndex == log.getBaseIndex();
            request = new RestoreRequest(isIndexImplied ? 0 : minIndex, requestedPosition);
            LOG.info("Restoring a snapshot because {}: {}", requestedReason, request);
            requestedReason = null;
            snapshots.setSignablePosition(0);
            restore = snapshots.restoreSnapshot(request);
            return 1;
        }
        if (restore == null || !restore.isDone() || !replica.canLoadState()) {
            return 0;
        }
        Optional<RestoredEpoch> restored = restore.join();
        if (restored.isPresent() && mustAwaitLog(restored.get(), nowNs)) {
            return 0;
        }
        installState(restored.orElseGet(this::createGenesis));
        restore = null;
        isAwaitingLog = false;
        return 1;
    }

    /**
     * Returns the lowest index of a snapshot that can be continued. A log that has lost its oldest files may start after
     * every snapshot, and a new checkpoint may need this operator. A {@link LogBackfill} then supplies the entries between.
     */
    private long findReplayBase(long nowNs) {
        long baseIndex = log.getBaseIndex();
        if (restore == null) {
            isBackfilling &= !replica.isLoaded() || progress.getSubmittedIndex() < baseIndex;
        } else if (!restore.isDone()) {
            isBackfilling |= nowNs - requestNs >= BACKFILL_DELAY_NS;
        }
        // A state that must reach a position waits for a later snapshot.
        isBackfilling &= requestedPosition == 0;
        if (!isBackfilling) {
            return baseIndex;
        }
        // Index 0 would admit a snapshot of the source cluster, which continues only this operator's own log.
        long lowestIndex = Math.min(baseIndex, spec.sourceCluster() == null ? 0 : 1);
        return Math.max(lowestIndex, peerLogs.findBackfilledBase(baseIndex, nowNs));
    }

    /**
     * A snapshot beyond the log replaces the log. Every operator could do that in turn, so while no archive has the entries
     * before the snapshot, it is installed only once the leader has sent them.
     */
    private boolean mustAwaitLog(RestoredEpoch restored, long nowNs) {
        LogAddress address = restored.address();
        boolean canLogArrive = raft.getRole() != RaftRole.LEADER
                && (raft.hasLiveLeader() || !peerLogs.isBeyondMajority(address.index(), nowNs));
        if (!isAwaitingLog || canLogArrive) {
            logWaitDeadlineNs = nowNs + LEADER_TIMEOUT_NS;
        }
        isAwaitingLog = address.generation() == spec.getGeneration()
                && address.index() > raft.getCommitIndex()
                && (address.index() > log.getLastIndex() || log.getTerm(address.index()) != address.term())
                && log.getLastIndex() > log.getBaseIndex()
                && raft.getRequiredSnapshotIndex() == 0
                && nowNs - logWaitDeadlineNs < 0
                && isNeededByArchive(restored.cluster().copyState());
        return isAwaitingLog;
    }

    /** The source cluster keeps what a standby has imported. */
    private boolean isNeededByArchive(ClusterState state) {
        return state.getGeneration() >= spec.getGeneration() && isSnapshotUnarchived.test(state);
    }

    public PeerLogs getPeerLogs() {
        return peerLogs;
    }

    /** Returns whether a loaded snapshot waits because it would replace entries that no archive has. */
    public boolean isAwaitingLog() {
        return isAwaitingLog;
    }

    /** Returns whether no server has offered a snapshot that this operator can continue. Only a leader may be able to end that. */
    boolean isSnapshotMissing() {
        return isSnapshotMissing;
    }

    /** Returns the snapshot of {@link #isAwaitingLog}, or null. */
    @Nullable
    RestoredEpoch findSnapshotAwaitingLog() {
        return isAwaitingLog && restore != null ? restore.join().orElse(null) : null;
    }

    private void checkState(long nowNs) {
        long outvotedEpoch = snapshots.getStatus().outvotedEpoch();
        if (outvotedEpoch > replica.getBaseEpoch()) {
            hasher.reportDivergence(Divergence.createOutvoted(
                    progress.getVerifiedPosition(), "the state digest of epoch=" + outvotedEpoch + " has no majority"));
        }
        Divergence divergence = hasher.getDivergence();
        if (divergence != null
                && divergence.isOutvoted()
                && waiverSearch.reviseWaivers(hasher.getMatchedPosition(), divergence.position())) {
            requestRestore(0, "other margin waivers may reproduce the outputs: " + divergence.description());
        } else if (divergence != null) {
            healDivergence(divergence, nowNs);
        } else if (replica.getRequiredPosition() > 0) {
            requestLaterState(replica.getRequiredPosition(), "the imported log starts after the state");
        }
    }

    /** A transient fault does not repeat, so the first remedy is a replay. A repeated one needs a later snapshot. */
    private void healDivergence(Divergence divergence, long nowNs) {
        divergenceCount++;
        lastDivergence = divergence.description();
        String evidence = lastDivergence + "\nlast verified: "
                + hasher.getHistory().describeIndex(progress.getVerifiedIndex()) + "\nrestored from epoch="
                + replica.getBaseEpoch() + "\nsubmitted state: " + replica.getSubmittedState() + "\n";
        LOG.error("Operator id={} stops serving and signing: {}", spec.operatorId(), evidence);
        snapshots.saveEvidence(SnapshotService.DIVERGENCE_PREFIX + progress.getVerifiedPosition() + ".txt", evidence);
        isAwaitingLaterSnapshot = divergence.isOutvoted() && outvotedBaseEpoch == replica.getBaseEpoch();
        if (divergence.isOutvoted()) {
            outvotedBaseEpoch = replica.getBaseEpoch();
        }
        retryDeadlineNs = nowNs + TimeUnit.MILLISECONDS.toNanos(spec.settings().outvoteRetryMs());
        String reason = "it diverged at or before position=" + divergence.position();
        if (!isAwaitingLaterSnapshot) {
            requestRestore(0, reason);
        } else if (controlEntries.isActivated()) {
            requestRestore(replica.getBasePosition() + 1, reason);
        } else {
            // The imported entries may be ones that the source cluster has lost, and only its snapshots lead past them.
            requestLaterState(Math.max(replica.getBasePosition() + 1, divergence.position()), reason);
        }
    }

    private RestoredEpoch createGenesis() {
        return new RestoredEpoch(
                new LogAddress(spec.getGeneration(), 0, 0),
                ClusterChunk.createGenesis(spec.getGeneration(), spec.cluster().rulesVersion()),
                genesisFactory.get());
    }

    private void installState(RestoredEpoch restored) {
        LogAddress address = isReplaced(restored.address()) ? new LogAddress(0, 0, 0) : restored.address();
        if (address.generation() == spec.getGeneration() && address.index() > 0) {
            raft.onSnapshotInstalled(address.index(), address.term());
        }
        restored.engine().setMarginWaivers(waiverSearch.startAttempt());
        replica.loadState(
                new RestoredEpoch(address, restored.cluster(), engineDecorator.apply(restored.engine())),
                log.getBaseIndex());
        isAwaitingLaterSnapshot = false;
        LOG.info("Restored epoch={} position={} from {}", replica.getBaseEpoch(), replica.getBasePosition(), address);
    }

    /**
     * Returns whether this log has committed a later term at or before a snapshot's entry, so that an unwitnessed rollback
     * has lost that entry. The snapshot is then located by its input position, like one of the source cluster.
     */
    private boolean isReplaced(LogAddress address) {
        long index = Math.min(address.index(), raft.getCommitIndex());
        return address.generation() == spec.getGeneration()
                && index >= log.getBaseIndex()
                && log.getTerm(index) > address.term();
    }

    /** Frees the engine of a restore that will not be installed, now or when it completes. */
    public void abandonRestore() {
        isAwaitingLog = false;
        if (restore != null) {
            var _ = restore.thenAccept(
                    restored -> restored.ifPresent(epoch -> epoch.engine().close()));
            restore = null;
        }
    }

    /** Returns the lowest log index of a snapshot that the restore in progress accepts, or 0. */
    public long getRequiredSnapshotIndex() {
        return restore == null ? 0 : request.minIndex();
    }

    public int getDivergenceCount() {
        return divergenceCount;
    }

    /** Returns the description of the last divergence, or an empty string. */
    public String getLastDivergence() {
        return lastDivergence;
    }
}
