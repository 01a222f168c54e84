package com.lucerna.exchange.consensus;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.lucerna.exchange.consensus.codec.AppendReplyDecoder;
import com.lucerna.exchange.consensus.codec.AppendRequestDecoder;
import com.lucerna.exchange.consensus.codec.AppendStatus;
import org.agrona.DirectBuffer;

/** The follower's side of log replication (Raft §5.3). It acknowledges entries only once they are durable. */
final class FollowerReplication {
    private final NodeState state;
    private final RaftLog log;
    private final Outbox outbox;
    private final PeerReceipts receipts;

    /** The term whose leader the fields below refer to. */
    private long term;

    private int streamId;

    /** The highest index known to match the leader's log, durable or not. */
    private long matchIndex;

    private long acknowledgedIndex;
    private long acknowledgedBranchId;
    private long leaderDurableIndex;
    private boolean isReplyRequired;
    private long requiredSnapshotIndex;

    FollowerReplication(NodeState state, Outbox outbox) {
        this.state = state;
        this.log = state.log;
        this.outbox = outbox;
        receipts = new PeerReceipts(state, outbox);
    }

    long getRequiredSnapshotIndex() {
        return state.isLeader() ? 0 : requiredSnapshotIndex;
    }

    /** Returns the last entry of the current term that this log holds and a majority is known to have received, or 0. */
    long getReplicatedIndex() {
        long index = receipts.findMajorityIndex(matchIndex);
        boolean isOnMajority = term == state.getTerm()
                && state.isRecovered()
                && index > state.getCommitIndex()
                && log.getTerm(index) == term;
        return isOnMajority ? index : 0;
    }

    /** Handles another follower's receipt of the current term, which may precede the leader's first request. */
    void onReceipt(int peerId, AppendReplyDecoder receipt) {
        followTerm();
        receipts.recordReceipt(peerId, receipt);
    }

    private void followTerm() {
        if (term != state.getTerm()) {
            term = state.getTerm();
            matchIndex = 0;
            acknowledgedIndex = 0;
            leaderDurableIndex = 0;
            receipts.startTerm();
        }
    }

    /** Stores the accepted leader's confirmation once this log has the branch on disk, so that the list describes this log. */
    void confirmBranch(long branchId, Ancestry leaderAncestry) {
        followTerm();
        long index = getDurableMatchIndex();
        if (index >= log.getBaseIndex() && state.branches.getBranchIdAt(index) >= branchId) {
            state.branches.confirmBranch(branchId, leaderAncestry);
        }
    }

    /** A leader of an earlier release confirms nothing, and releases what it commits. Pruning would drop its branches from the ancestry. */
    void confirmCommittedBranch() {
        long branchId = state.branches.getBranchIdAt(Math.min(state.getCommitIndex(), log.getDurableIndex()));
        if (state.branches.isTracking() && branchId > state.branches.getStoredId()) {
            state.branches.confirmBranch(branchId, state.branches.getAncestry());
        }
    }

    void requireReply() {
        isReplyRequired = true;
    }

    /** Handles a request of the current term's leader, whose entries lie in {@code [entryOffset, endOffset)}. */
    void onAppendRequest(AppendRequestDecoder request, DirectBuffer buffer, int entryOffset, int endOffset) {
        followTerm();
        long previousIndex = request.previousIndex();
        if (previousIndex == log.getBaseIndex() && previousIndex <= request.commitIndex()) {
            adoptBaseTerm(request.previousTerm());
        }
        if (!containsEntry(previousIndex, request.previousTerm())) {
            rejectRequest(request);
            return;
        }
        requiredSnapshotIndex = 0;
        streamId = request.streamId();
        matchIndex = Math.max(matchIndex, previousIndex);
        boolean isStored = storeEntries(previousIndex, request.entryTerm(), buffer, entryOffset, endOffset);
        leaderDurableIndex = Math.max(leaderDurableIndex, request.durableIndex());
        state.advanceCommitIndex(Math.min(request.commitIndex(), matchIndex));
        isReplyRequired |= MessageFields.decodeFlag(request.isReplyRequiredRaw());
        if (!isStored) {
            sendReply(AppendStatus.LOG_FULL);
        }
    }

    /**
     * If the leader has committed another entry at this log's base, a rollback elsewhere lost the one behind this
     * node's snapshot. The log then follows the leader from there; see {@link RaftNode#onSnapshotInstalled}.
     */
    private void adoptBaseTerm(long committedTerm) {
        long baseIndex = log.getBaseIndex();
        if (log.getTerm(baseIndex) != committedTerm) {
            if (log.getLastIndex() > baseIndex) {
                state.truncateLog(baseIndex + 1);
            }
            state.resetLog(baseIndex, committedTerm);
        }
    }

    private void rejectRequest(AppendRequestDecoder request) {
        long previousIndex = request.previousIndex();
        long baseIndex = log.getBaseIndex();
        if (previousIndex > baseIndex && MessageFields.decodeFlag(request.isAtBaseRaw())) {
            requireSnapshot(previousIndex);
        }
        AppendStatus status = previousIndex <= baseIndex ? AppendStatus.PRUNED : AppendStatus.MISMATCH;
        long hintIndex = state.findLastIndexAtOrBelowTerm(previousIndex - 1, request.previousTerm());
        outbox.sendAppendReply(state.getLeaderId(), request.streamId(), status, 0, hintIndex, log.getTerm(hintIndex));
    }

    /** The leader cannot send the entry that would replace a conflicting one at {@code index}, so it is removed here. */
    private void requireSnapshot(long index) {
        requiredSnapshotIndex = index;
        if (index <= log.getLastIndex()) {
            state.truncateLog(index);
        }
    }

    private boolean containsEntry(long index, long entryTerm) {
        return index >= log.getBaseIndex() && index <= log.getLastIndex() && log.getTerm(index) == entryTerm;
    }

    private boolean storeEntries(long previousIndex, long entryTerm, DirectBuffer buffer, int offset, int endOffset) {
        for (long index = previousIndex + 1; offset < endOffset; index++) {
            if (endOffset - offset < EntryHeader.BYTES) {
                throw new MalformedMessageException("truncated entry header: remainingBytes=" + (endOffset - offset));
            }
            int header = buffer.getInt(offset, LITTLE_ENDIAN);
            int length = EntryHeader.decodeLength(header);
            EntryType type = EntryHeader.decodeType(header);
            offset += EntryHeader.BYTES;
            if (length > endOffset - offset || length > RaftLog.MAX_PAYLOAD_BYTES) {
                throw new MalformedMessageException(
                        "malformed entry: length=" + length + " remainingBytes=" + (endOffset - offset));
            }
            if (!containsEntry(index, entryTerm)) {
                if (index <= log.getLastIndex()) {
                    state.truncateLog(index);
                }
                if (!log.tryAppend(entryTerm, type, buffer, offset, length)) {
                    return false;
                }
            }
            matchIndex = Math.max(matchIndex, index);
            offset += length;
        }
        return true;
    }

    int poll() {
        if (term != state.getTerm() || state.getLeaderId() == RaftNode.NO_NODE) {
            return 0;
        }
        commitWithLeaderDisk();
        receipts.sendReceiptsIfDue(matchIndex);
        if (!isReplyRequired
                && getDurableMatchIndex() <= acknowledgedIndex
                && state.branches.getDurableId() == acknowledgedBranchId) {
            return 0;
        }
        sendReply(AppendStatus.ACCEPTED);
        return 1;
    }

    /**
     * Where two disks are a majority, the leader's and this one commit an entry a round trip before the leader could
     * say so. As on the leader, only an entry of the current term is committed by counting (§5.4.2).
     */
    private void commitWithLeaderDisk() {
        long index = Math.min(leaderDurableIndex, getDurableMatchIndex());
        if (index > state.getCommitIndex()
                && state.config.getMajority() == 2
                && state.isRecovered()
                && log.isStateDurable()
                && log.getTerm(index) == term) {
            state.advanceCommitIndex(index);
        }
    }

    private long getDurableMatchIndex() {
        return Math.min(matchIndex, log.getDurableIndex());
    }

    private void sendReply(AppendStatus status) {
        isReplyRequired = false;
        acknowledgedIndex = getDurableMatchIndex();
        acknowledgedBranchId = state.branches.getDurableId();
        outbox.sendAppendReply(state.getLeaderId(), streamId, status, acknowledgedIndex, matchIndex, 0);
    }

    void onSnapshotInstalled(long index, long snapshotTerm) {
        if (index > state.getCommitIndex() && !containsEntry(index, snapshotTerm)) {
            if (state.isLeader()) {
                // A leader never replaces entries of its own log.
                state.setRole(RaftRole.FOLLOWER, RaftNode.NO_NODE);
            }
            state.resetLog(index, snapshotTerm);
            matchIndex = 0;
        }
        state.advanceCommitIndex(index);
        if (index >= requiredSnapshotIndex) {
            requiredSnapshotIndex = 0;
        }
    }
}
