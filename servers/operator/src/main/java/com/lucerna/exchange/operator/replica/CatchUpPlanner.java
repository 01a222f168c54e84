package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.consensus.RaftRole;
import com.lucerna.exchange.operator.service.SnapshotService;
import com.lucerna.exchange.operator.service.SnapshotStatus;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.sbe.PeerStatusDecoder;
import com.lucerna.exchange.replication.state.ClusterState;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the replay of an operator that is far behind. The leader names a recent target position, and ends the epoch early
 * unless a checkpoint lies beyond it. That operator loads this checkpoint and no older one. A peer gets one target until
 * it has caught up, so that a slow one still finishes.
 */
public final class CatchUpPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUpPlanner.class);
    private static final long STATUS_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    /** The longest wait for a certificate after the leader has saved the awaited snapshot, or while it is not saving. */
    private static final long CERTIFICATE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    /** With the time for one snapshot at the following rate, it bounds the wait for a save that hangs or fails. */
    private static final long MIN_SAVE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

    private static final long MIN_SAVE_BYTES_PER_SECOND = 20 << 20;

    /** The size, in multiples of {@code catch_up_replay_bytes}, above which an epoch is divided. */
    private static final int REPLAY_LIMITS_PER_EPOCH = 4;

    /** After this a peer gets the old log anyway, so that one that cannot load a snapshot still becomes a voter. */
    private static final long MAX_DEFERRAL_NS = TimeUnit.SECONDS.toNanos(60);

    private final long minLimitBytes;
    private final EpochSplitter splitter;
    private final RaftNode raft;
    private final Replica replica;
    private final OutputHasher hasher;
    private final ExecutionProgress progress;
    private final StateRestorer restorer;
    private final SnapshotService snapshots;
    private final LongPredicate isPositionUnarchived;
    private final List<Peer> peers;
    private long leaderStatusNs;
    private long skippedTargetPosition;
    private long skippedCertifiedPosition;

    /** Stands in for the start of the first epoch, which no entry marks. */
    private long firstTimeMs;

    private static final class Peer {
        long position;
        long statusNs;

        /** This operator's position when the previous status arrived. */
        long previousOwnPosition;

        /** 0 while the peer needs no snapshot. */
        long targetPosition;

        long targetTerm;
        long targetNs;
        long deferredIndex;
        long awaitedEpoch;
        long certificateDeadlineNs;
        boolean isWaitOver;
        boolean hasEndedEpoch;
        boolean isTargetPublished;
        boolean isCatchingUp;
    }

    public CatchUpPlanner(
            OperatorSpec spec,
            RaftNode raft,
            Replica replica,
            StateRestorer restorer,
            SnapshotService snapshots,
            LongPredicate isPositionUnarchived) {
        this.isPositionUnarchived = isPositionUnarchived;
        this.raft = raft;
        this.replica = replica;
        this.hasher = replica.getHasher();
        this.progress = replica.getProgress();
        this.restorer = restorer;
        this.snapshots = snapshots;
        minLimitBytes = spec.settings().catchUpReplayBytes();
        splitter = new EpochSplitter(REPLAY_LIMITS_PER_EPOCH * minLimitBytes);
        peers = Stream.generate(Peer::new).limit(spec.getOperatorCount()).toList();
    }

    /** Returns the input position of the state, or 0 while there is none. */
    public long getPosition() {
        return replica.isLoaded() ? replica.getSubmittedState().getPosition() : 0;
    }

    /** Returns the lowest input position of the snapshot that a peer should load, or 0. */
    public long getTargetPosition(int peerId) {
        Peer peer = peers.get(peerId);
        return peer.isTargetPublished && peer.targetTerm == raft.getTerm() ? peer.targetPosition : 0;
    }

    public void resetPeer(int peerId) {
        peers.get(peerId).targetPosition = 0;
    }

    /**
     * Takes a peer's status, and returns whether the present epoch should end now.
     *
     * @param isAccepting whether this operator takes orders, and so can end an epoch
     */
    public boolean applyPeerStatus(int peerId, PeerStatusDecoder status, boolean isAccepting, long nowNs) {
        Peer peer = peers.get(peerId);
        peer.position = status.position();
        peer.statusNs = nowNs;
        if (!isCurrent(peer)) {
            // On every operator, since a certificate needs a majority's saves.
            snapshots.expediteSave();
        }
        if (peerId == raft.getLeaderId()) {
            leaderStatusNs = nowNs;
            followTarget(status.targetPosition());
        }
        if (raft.getRole() != RaftRole.LEADER) {
            return false;
        }
        logIfCaughtUp(peer, nowNs);
        updateTarget(peer, nowNs);
        // An announced handoff names its epoch, so an additional one would bring it forward.
        boolean canEndEpoch =
                isAccepting && !replica.getSubmittedState().getPhase().isPending();
        boolean isEpochEndDue = publishTarget(peer, isAccepting, canEndEpoch, nowNs)
                || (canEndEpoch && isSnapshotMissing(status.requiredSnapshotIndex(), nowNs));
        // While the archives lag, the peer installs no snapshot before its log has caught up.
        boolean isDeferred = peer.isTargetPublished
                && !isPositionUnarchived.test(snapshots.getStatus().certifiedPosition())
                && peer.position == 0
                && nowNs - peer.targetNs < MAX_DEFERRAL_NS;
        raft.deferCatchUp(peerId, isDeferred ? peer.deferredIndex : 0);
        return isEpochEndDue;
    }

    /** On the active leader, returns whether the epoch should end now so that a restart replays less. */
    public boolean isEpochSplitDue() {
        ClusterState state = replica.getSubmittedState();
        SnapshotStatus status = snapshots.getStatus();
        long timeMs = state.getTimeMs();

        long scheduledEndMs = hasher.getEngineStatus().getNextEpochEndMs(timeMs);
        firstTimeMs = firstTimeMs == 0 ? timeMs : firstTimeMs;
        long startMs = replica.getEpochMeter().getStartTimeMs() > 0
                ? replica.getEpochMeter().getStartTimeMs()
                : firstTimeMs;
        // An announced handoff names its epoch, so an additional one would bring it forward.
        boolean isDue = !state.getPhase().isPending()
                && !status.isSaving()
                && splitter.isSplitDue(
                        replica.getEpochMeter().getEntryBytes(),
                        timeMs - startMs,
                        scheduledEndMs - timeMs,
                        status.lastSaveDurationMs());
        if (isDue) {
            LOG.info(
                    "Dividing the busy epoch={} at entryBytes={}",
                    state.getEpoch(),
                    replica.getEpochMeter().getEntryBytes());
        }
        return isDue;
    }

    /** Returns whether the active leader can afford a checkpoint that only a follower outside the majority needs. */
    public boolean canEndEpochForSpare() {
        ClusterState state = replica.getSubmittedState();
        SnapshotStatus status = snapshots.getStatus();
        return !state.getPhase().isPending()
                && !status.isSaving()
                && state.getTimeMs() - replica.getEpochMeter().getStartTimeMs() >= 2 * status.lastSaveDurationMs();
    }

    /** On a follower with a full log, loads a checkpoint that the log cannot reach, which replaces the log. */
    public void skipToCheckpoint() {
        long certifiedPosition = snapshots.getStatus().certifiedPosition();
        if (replica.isLoaded()
                && raft.getRole() == RaftRole.FOLLOWER
                && progress.getSubmittedIndex() >= raft.getCommitIndex()
                && getPosition() < certifiedPosition
                && certifiedPosition != skippedCertifiedPosition
                && !isPositionUnarchived.test(certifiedPosition)
                && replica.getControlEntries().isActivated()
                && !replica.getControlEntries().isRetired()) {
            skippedCertifiedPosition = certifiedPosition;
            restorer.requestRestore(0, "its log is full before the checkpoint at position=" + certifiedPosition);
        }
    }

    /** Ends the wait for the checkpoint of a leader that has fallen silent. Call it periodically. */
    public void expireTarget(long nowNs) {
        if (nowNs - leaderStatusNs > STATUS_TIMEOUT_NS) {
            snapshots.setAwaitedPosition(0);
        }
    }

    private void followTarget(long targetPosition) {
        snapshots.setAwaitedPosition(targetPosition);
        if (replica.isLoaded() && getPosition() < targetPosition && targetPosition != skippedTargetPosition) {
            skippedTargetPosition = targetPosition;
            restorer.requestRestore(0, "the leader's targetPosition=" + targetPosition + " is far ahead");
        }
    }

    private void logIfCaughtUp(Peer peer, long nowNs) {
        if (peer.isCatchingUp && peer.position >= peer.previousOwnPosition) {
            peer.isCatchingUp = false;
            LOG.info(
                    "Operator id={} has caught up: durationMs={}",
                    peers.indexOf(peer),
                    TimeUnit.NANOSECONDS.toMillis(nowNs - peer.targetNs));
        }
        peer.previousOwnPosition = getPosition();
    }

    /** A peer that has a state gives it up only if it is twice as far behind as the target. */
    private void updateTarget(Peer peer, long nowNs) {
        long replayCount = getMaxReplayEntryCount();
        if (isCurrent(peer) || peer.targetTerm != raft.getTerm()) {
            peer.targetPosition = 0;
        }
        if (peer.targetPosition == 0 && getPosition() - peer.position > 2 * replayCount) {
            peer.targetPosition = getPosition() - replayCount;
            peer.targetTerm = raft.getTerm();
            peer.targetNs = nowNs;
            peer.deferredIndex = Math.max(0, progress.getSubmittedIndex() - 2 * replayCount);
            peer.certificateDeadlineNs = nowNs + CERTIFICATE_TIMEOUT_NS;
            peer.awaitedEpoch = replica.getSubmittedState().getEpoch()
                    - (replica.getEpochMeter().getStartPosition() >= peer.targetPosition ? 1 : 0);
            peer.isWaitOver = false;
            peer.isTargetPublished = false;
            peer.hasEndedEpoch = false;
            peer.isCatchingUp = true;
            LOG.info(
                    "Operator id={} should load a snapshot at or after position={}",
                    peers.indexOf(peer),
                    peer.targetPosition);
        }
    }

    /** Publishes a target only while its checkpoint exists or can be expected, and returns whether to end the epoch for it. */
    private boolean publishTarget(Peer peer, boolean isAccepting, boolean canEndEpoch, long nowNs) {
        SnapshotStatus status = snapshots.getStatus();
        boolean wasPublished = peer.isTargetPublished;
        peer.isTargetPublished = peer.position < peer.targetPosition;
        if (!peer.isTargetPublished || status.certifiedPosition() >= peer.targetPosition) {
            return false;
        }
        if (status.isSaving() && status.savedEpoch() < peer.awaitedEpoch) {
            peer.certificateDeadlineNs = nowNs + CERTIFICATE_TIMEOUT_NS;
        }
        boolean needsEpochEnd = replica.getEpochMeter().getStartPosition() < peer.targetPosition;
        boolean canCertify = (needsEpochEnd ? canEndEpoch : isAccepting) && hasCurrentMajority(nowNs);
        long saveTimeoutNs =
                MIN_SAVE_TIMEOUT_NS + TimeUnit.SECONDS.toNanos(status.lastSnapshotBytes() / MIN_SAVE_BYTES_PER_SECOND);
        // A wait never resumes: the certificate may need this peer, whose load of an older snapshot must then finish.
        peer.isWaitOver |= (wasPublished && !canCertify)
                || nowNs - peer.certificateDeadlineNs >= 0
                || nowNs - peer.targetNs >= saveTimeoutNs;
        peer.isTargetPublished = canCertify && !peer.isWaitOver;
        // An engine takes no snapshot while its last one is being saved.
        boolean isCheckpointInProgress = status.isSaving() || status.savedEpoch() > status.certifiedEpoch();
        boolean isEpochEndDue = canCertify && !peer.hasEndedEpoch && !isCheckpointInProgress && needsEpochEnd;
        peer.hasEndedEpoch |= isEpochEndDue;
        return isEpochEndDue;
    }

    /**
     * Returns whether a peer's log starts within the present epoch, so that it continues no snapshot, and a checkpoint is
     * possible now. Such a log has lost its oldest files.
     */
    private boolean isSnapshotMissing(long requiredIndex, long nowNs) {
        return requiredIndex > replica.getEpochMeter().getStartIndex()
                && requiredIndex <= progress.getSubmittedIndex()
                && !snapshots.getStatus().isSaving()
                && hasCurrentMajority(nowNs);
    }

    /** Returns whether a majority is current and has equal states. Otherwise clients or checkpoints wait for the lagging peer, which should then load whatever exists. */
    private boolean hasCurrentMajority(long nowNs) {
        long currentCount = peers.stream()
                .filter(peer -> peer.position > 0 && isCurrent(peer) && nowNs - peer.statusNs < STATUS_TIMEOUT_NS)
                .count();
        return currentCount + 1 - snapshots.getMinorityVoteCount() > peers.size() / 2;
    }

    private boolean isCurrent(Peer peer) {
        return getPosition() - peer.position <= getMaxReplayEntryCount();
    }

    /** Returns the number of entries whose replay takes about as long as saving a snapshot. */
    private long getMaxReplayEntryCount() {
        return Math.max(minLimitBytes, snapshots.getStatus().lastSnapshotBytes() / 2)
                / replica.getEpochMeter()
                        .getMeanEntryBytes(replica.getSubmittedState().getPosition());
    }
}
