package com.lucerna.exchange.operator;

import com.lucerna.exchange.consensus.RaftRole;
import com.lucerna.exchange.operator.handoff.ArchivePin;
import com.lucerna.exchange.operator.service.SnapshotStatus;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/** Frees log space, and tells the snapshot agent when little is left. */
final class LogPruner {
    private final OperatorSpec spec;
    private final ConsensusParts parts;
    private final LongSupplier damagedIndexSupplier;
    private final AtomicBoolean isLogSpaceLow;

    LogPruner(OperatorSpec spec, ConsensusParts parts, LongSupplier damagedIndexSupplier, AtomicBoolean isLogSpaceLow) {
        this.damagedIndexSupplier = damagedIndexSupplier;
        this.spec = spec;
        this.parts = parts;
        this.isLogSpaceLow = isLogSpaceLow;
    }

    /**
     * Prunes behind a checkpoint that a majority holds, except what no archive has and, while space lasts, what only one
     * archive has or a connected operator needs.
     */
    void pruneLog() {
        long damagedIndex = damagedIndexSupplier.getAsLong();
        if (damagedIndex > parts.log.getBaseIndex() && damagedIndex <= parts.raft.getCommitIndex()) {
            parts.log.prunePrefix(damagedIndex);
        }

        isLogSpaceLow.set(parts.logSpace.isLow());
        parts.snapshots.setLogFull(parts.logSpace.isExhausted());
        ArchivePin archivePin = parts.standbys.getArchivePin();
        parts.snapshots.setRegistrablePosition(archivePin.getRegistrablePosition());
        SnapshotStatus status = parts.snapshots.getStatus();
        long index =
                Math.min(status.prunableIndex(), parts.replica.getProgress().getVerifiedIndex());
        // The source cluster keeps what a standby has imported, so that pin lasts only while space does.
        if (!parts.replica.isLoaded() || parts.replica.getControlEntries().isActivated()) {
            index = Math.min(index, archivePin.getPrunableIndex());
            if (!parts.logSpace.isClosedToPins()) {
                index = Math.min(index, archivePin.getSecondCopyPin().getPrunableIndex());
            }
        }
        if (!parts.logSpace.isClosedToPins()) {
            if (parts.standbys.isPinning(status.certifiedEpoch())) {
                return;
            }
            for (int peerId = 0;
                    parts.raft.getRole() == RaftRole.LEADER && peerId < spec.getOperatorCount();
                    peerId++) {
                index = parts.peers.isConnected(peerId) ? Math.min(index, parts.raft.getMatchIndex(peerId)) : index;
            }
        }
        if (index > parts.log.getBaseIndex()) {
            parts.log.prunePrefix(index);
        }
    }
}
