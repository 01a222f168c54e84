package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.operator.service.SnapshotService;
import com.lucerna.exchange.operator.service.SnapshotStatus;
import com.lucerna.exchange.operator.settings.OperatorSpec;

/**
 * Bounds the replay of an operator that returns late in a long epoch. The leader ends the epoch early, and that operator
 * loads the new snapshot once it is certified. Each side does so once until the operator has caught up, so that a slow
 * one still finishes.
 */
public final class CatchUpPlanner {
    private final long minLimitBytes;
    private final Replica replica;
    private final StateRestorer restorer;
    private final SnapshotService snapshots;
    private final boolean[] hasEndedEpochForPeer;
    private boolean hasSkipped;

    public CatchUpPlanner(OperatorSpec spec, Replica replica, StateRestorer restorer, SnapshotService snapshots) {
        this.replica = replica;
        this.restorer = restorer;
        this.snapshots = snapshots;
        minLimitBytes = spec.settings().catchUpReplayBytes();
        hasEndedEpochForPeer = new boolean[spec.getOperatorCount()];
    }

    /** Returns the input position of the state, or of the snapshot that is being loaded; 0 if neither is known. */
    public long getPosition() {
        return replica.isLoaded()
                ? replica.getCommittedState().getPosition()
                : snapshots.getStatus().loadingPosition();
    }

    /** Returns the number of entries whose replay takes about as long as loading a snapshot. */
    public long getMaxReplayEntryCount() {
        return Math.max(minLimitBytes, snapshots.getStatus().lastSnapshotBytes() / 2) / replica.getMeanEntryBytes();
    }

    public void resetPeer(int peerId) {
        hasEndedEpochForPeer[peerId] = false;
    }

    /** On every operator, since a certificate needs a majority's saves. */
    public void expediteSaveIfBehind(long peerPosition) {
        if (getPosition() - peerPosition > getMaxReplayEntryCount()) {
            snapshots.expediteSave();
        }
    }

    /** On the leader, returns whether the present epoch should end now for a peer at {@code peerPosition}. */
    public boolean isEarlyCheckpointDue(int peerId, long peerPosition) {
        long replayStartLimit = getPosition() - getMaxReplayEntryCount();
        if (peerPosition >= replayStartLimit) {
            hasEndedEpochForPeer[peerId] = false;
        } else if (replica.getEpochStartPosition() < replayStartLimit
                && !hasEndedEpochForPeer[peerId]
                && !isCheckpointInProgress()) {
            hasEndedEpochForPeer[peerId] = true;
            return true;
        }
        return false;
    }

    /** An engine takes no snapshot while its last one is being saved. */
    private boolean isCheckpointInProgress() {
        SnapshotStatus status = snapshots.getStatus();
        return status.isSaving() || status.savedEpoch() > status.certifiedEpoch();
    }

    /** On a follower, restores a certified snapshot that is further ahead than the leader's limit. */
    public void onLeaderStatus(long leaderPosition, long maxReplayEntryCount) {
        SnapshotStatus status = snapshots.getStatus();
        long position = getPosition();
        if (leaderPosition - position <= maxReplayEntryCount) {
            hasSkipped &= !replica.isLoaded();
        } else if (!hasSkipped
                && (replica.isLoaded() || position > 0)
                && status.certifiedPosition() - position > maxReplayEntryCount) {
            hasSkipped = true;
            restorer.requestNewestSnapshot("the checkpoint of epoch=" + status.certifiedEpoch() + " is far ahead");
        }
    }
}
