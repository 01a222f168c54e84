package com.lucerna.exchange.consensus;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.lucerna.exchange.consensus.codec.AppendReplyDecoder;
import com.lucerna.exchange.consensus.codec.AppendStatus;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The leader's side of log replication (Raft §5.3, §5.4.2), and the admission of recovering followers. */
final class LeaderReplication {
    /** The second lets TCP detect the loss of the first. More would congest the control link of a capped leader. */
    private static final int MAX_UNANSWERED_HEARTBEATS = 2;

    private static final int REJOIN_PAYLOAD_BYTES = Long.BYTES + Integer.BYTES;

    private final NodeState state;
    private final RaftLog log;
    private final Outbox outbox;
    private final AppendSender sender;
    private final FollowerProgress[] followers;

    /** The payload of a REJOIN entry: int64 incarnation, int32 node id. */
    private final UnsafeBuffer rejoinPayload = new UnsafeBuffer(new byte[REJOIN_PAYLOAD_BYTES]);

    private final SyncProgress ownSync = new SyncProgress();

    private long termStartIndex = Long.MAX_VALUE;

    /** The first entry of this term that follows the confirmation of its branch. Its commit shows that a majority has stored that. */
    private long confirmedStartIndex = Long.MAX_VALUE;

    private boolean isTermWitnessed;
    private long nextWitnessNoticeNs;
    private int stalledMask;
    private long newBytes;
    private boolean isLogFull;

    LeaderReplication(NodeState state, Outbox outbox, RaftTransport transport) {
        this.state = state;
        this.log = state.log;
        this.outbox = outbox;
        sender = new AppendSender(state, transport);
        followers = IntStream.range(0, state.config.nodeCount())
                .filter(nodeId -> nodeId != state.config.nodeId())
                .mapToObj(nodeId -> new FollowerProgress(nodeId, log.openReader(), state.config.maxInFlightBytes()))
                .toArray(FollowerProgress[]::new);
    }

    void startTerm() {
        termStartIndex = Long.MAX_VALUE;
        confirmedStartIndex = Long.MAX_VALUE;
        isTermWitnessed = false;
        nextWitnessNoticeNs = state.getNowNs();
        stalledMask = 0;
        ownSync.restartTimer(state);
        for (FollowerProgress follower : followers) {
            follower.sync.restartTimer(state);
            follower.forgetIncarnation();
            follower.startProbing(log.getLastIndex() + 1);
            // Most followers match, so the first entry goes out without a round trip of probing.
            follower.isProbing = false;
            follower.deferredIndex = 0;
            follower.nextAncestryNs = state.getNowNs();
            follower.lastReplyNs = state.getNowNs();
            follower.nextHeartbeatNs = state.getNowNs();
        }
        appendControlEntries();
        state.recordLeaderContact(state.config.nodeId(), getActiveVoterMask());
    }

    FollowerProgress[] getFollowers() {
        return followers;
    }

    FollowerProgress getFollower(int nodeId) {
        return followers[nodeId < state.config.nodeId() ? nodeId : nodeId - 1];
    }

    long getTermStartIndex() {
        return confirmedStartIndex;
    }

    /** Reports that a witness has synced a committed entry of this term. */
    void recordWitnessedTerm() {
        isTermWitnessed = true;
    }

    /** Returns whether the last attempt to append failed. */
    boolean isLogFull() {
        return isLogFull;
    }

    long append(EntryType type, DirectBuffer payload, int offset, int length) {
        isLogFull = !log.tryAppend(state.getTerm(), type, payload, offset, length);
        if (isLogFull) {
            return RaftNode.NOT_APPENDED;
        }
        newBytes += EntryHeader.BYTES + length;
        return log.getLastIndex();
    }

    int poll() {
        advanceCommitIndex();
        confirmBranchIfSafe();
        appendControlEntries();
        updateStalledMask();
        int activeVoterMask = getSyncingVoterMask();
        state.recordLeaderContact(state.config.nodeId(), activeVoterMask);
        int workCount = 0;
        for (FollowerProgress follower : followers) {
            sendConfirmationIfDue(follower);
            workCount += sender.sendRequests(follower, newBytes, activeVoterMask);
            grantRejoin(follower);
            sendControlHeartbeat(follower, activeVoterMask);
        }
        newBytes = 0;
        return workCount;
    }

    /** A late reply may wait behind entries or a lost packet, or its request did. Neither means that a node has failed. */
    private void sendControlHeartbeat(FollowerProgress follower, int activeVoterMask) {
        long nowNs = state.getNowNs();
        if (nowNs - follower.nextControlHeartbeatNs > 4 * state.getElectionTimeoutNs()) {
            // None was needed for a while, and a follower ignores those that precede the first request of a term.
            follower.unansweredHeartbeatCount = 0;
        }
        long backoffNs =
                follower.unansweredHeartbeatCount < MAX_UNANSWERED_HEARTBEATS ? 0 : 2 * state.getElectionTimeoutNs();
        if (nowNs - follower.lastReplyNs > 2 * state.heartbeatIntervalNs
                && nowNs >= follower.nextControlHeartbeatNs + backoffNs) {
            follower.unansweredHeartbeatCount =
                    Math.min(MAX_UNANSWERED_HEARTBEATS, follower.unansweredHeartbeatCount + 1);
            follower.nextControlHeartbeatNs = nowNs + state.heartbeatIntervalNs;
            outbox.sendHeartbeat(follower.nodeId, activeVoterMask);
        }
    }

    void onHeartbeatReply(int nodeId, long incarnation) {
        FollowerProgress follower = getFollower(nodeId);
        follower.unansweredHeartbeatCount = Math.max(0, follower.unansweredHeartbeatCount - 1);
        if (follower.incarnation == incarnation && follower.canFollow) {
            follower.lastReplyNs = state.getNowNs();
        }
    }

    private void appendControlEntries() {
        boolean isConfirmed = state.branches.isTermConfirmed();
        if (termStartIndex == Long.MAX_VALUE || (isConfirmed && confirmedStartIndex == Long.MAX_VALUE)) {
            if (append(EntryType.TERM_START, rejoinPayload, 0, 0) == RaftNode.NOT_APPENDED) {
                return;
            }
            termStartIndex = Math.min(termStartIndex, log.getLastIndex());
            confirmedStartIndex = isConfirmed ? log.getLastIndex() : Long.MAX_VALUE;
        }
        for (FollowerProgress follower : followers) {
            if (follower.needsRejoinEntry()) {
                rejoinPayload.putLong(0, follower.incarnation, LITTLE_ENDIAN);
                rejoinPayload.putInt(Long.BYTES, follower.nodeId, LITTLE_ENDIAN);
                follower.rejoinIndex = Math.max(0, append(EntryType.REJOIN, rejoinPayload, 0, REJOIN_PAYLOAD_BYTES));
            }
        }
    }

    /**
     * A single rollback can lose a committed entry that no witness knows and some disk lacks. The confirmation of such a branch would
     * leave a fork, although nothing was released.
     */
    private void confirmBranchIfSafe() {
        if (state.branches.isTermConfirmed() || state.getCommitIndex() < termStartIndex) {
            return;
        }
        if (isTermWitnessed
                || (log.getDurableIndex() >= termStartIndex
                        && Arrays.stream(followers).allMatch(follower -> follower.matchIndex >= termStartIndex))) {
            state.branches.confirmBranch(Branches.getBranchId(state.getTerm()), state.branches.getAncestry());
            Arrays.stream(followers).forEach(follower -> follower.nextAncestryNs = state.getNowNs());
        } else if (state.getNowNs() >= nextWitnessNoticeNs) {
            nextWitnessNoticeNs = state.getNowNs() + state.heartbeatIntervalNs;
            state.listener.onWitnessRequired(state.getTerm(), termStartIndex);
        }
    }

    private boolean hasStoredBranch(FollowerProgress follower) {
        return follower.storedBranchId >= state.branches.getStoredId();
    }

    private void sendConfirmationIfDue(FollowerProgress follower) {
        if (!hasStoredBranch(follower)
                && follower.matchIndex >= Math.max(1, log.getBaseIndex())
                && state.branches.getBranchIdAt(follower.matchIndex) >= state.branches.getStoredId()) {
            trySendAncestry(follower);
        }
    }

    private boolean trySendAncestry(FollowerProgress follower) {
        if (state.getNowNs() < follower.nextAncestryNs) {
            return false;
        }
        follower.nextAncestryNs = state.getNowNs() + state.heartbeatIntervalNs;
        outbox.sendLeaderAncestry(follower.nodeId);
        return true;
    }

    private void grantRejoin(FollowerProgress follower) {
        if (!follower.isVoter
                && hasStoredBranch(follower)
                && follower.rejoinIndex != 0
                && Math.min(state.getCommitIndex(), follower.matchIndex) >= follower.rejoinIndex
                && state.getNowNs() >= follower.nextGrantNs) {
            follower.nextGrantNs = state.getNowNs() + state.heartbeatIntervalNs;
            outbox.sendRejoinGrant(follower.nodeId, follower.incarnation);
        }
    }

    boolean isActiveVoter(FollowerProgress follower) {
        return follower.isVoter && state.getNowNs() - follower.lastReplyNs < state.getElectionTimeoutNs();
    }

    int getActiveVoterMask() {
        int mask = 1 << state.config.nodeId();
        for (FollowerProgress follower : followers) {
            mask |= isActiveVoter(follower) ? 1 << follower.nodeId : 0;
        }
        return mask;
    }

    /**
     * Returns the active voters less those whose disks are stalled or full. The nodes take a majority of these for a
     * leader that can commit a REJOIN entry, and decline a recovery's query for its sake.
     */
    private int getSyncingVoterMask() {
        int mask = getActiveVoterMask() & ~stalledMask;
        // An empty mask stands for no contact with a leader.
        return mask == 0 ? 1 << state.config.nodeId() : mask;
    }

    boolean isStalled(int nodeId) {
        return (stalledMask & (1 << nodeId)) != 0;
    }

    private void updateStalledMask() {
        stalledMask = ownSync.isStalled(log.getDurableIndex(), state) ? 1 << state.config.nodeId() : 0;
        for (FollowerProgress follower : followers) {
            if (!isActiveVoter(follower)) {
                follower.sync.restartTimer(state);
            } else if (follower.sync.isStalled(follower.matchIndex, state)) {
                stalledMask |= 1 << follower.nodeId;
            }
        }
    }

    /** Returns the latest time since which a majority has replied. */
    long getMajorityContactNs() {
        long majorityReplyNs = followers.length == 0 ? state.getNowNs() : 0;
        for (FollowerProgress follower : followers) {
            int nodeCount = 1;
            for (FollowerProgress other : followers) {
                nodeCount += other.lastReplyNs >= follower.lastReplyNs ? 1 : 0;
            }
            if (nodeCount >= state.config.getMajority()) {
                majorityReplyNs = Math.max(majorityReplyNs, follower.lastReplyNs);
            }
        }
        return majorityReplyNs;
    }

    private void advanceCommitIndex() {
        long durableIndex = log.getDurableIndex();
        commitIfReplicated(durableIndex, durableIndex);
        for (FollowerProgress follower : followers) {
            commitIfReplicated(follower.matchIndex, durableIndex);
        }
    }

    private void commitIfReplicated(long index, long durableIndex) {
        if (index <= state.getCommitIndex() || index < termStartIndex) {
            return;
        }
        int copyCount = durableIndex >= index && state.branches.getDurableId() == state.branches.getStoredId() ? 1 : 0;
        for (FollowerProgress follower : followers) {
            copyCount += follower.isVoter && hasStoredBranch(follower) && follower.matchIndex >= index ? 1 : 0;
        }
        if (copyCount >= state.config.getMajority()) {
            state.advanceCommitIndex(index);
        }
    }

    /** Restarts replication at once, because requests may have been lost. */
    void restartStream(int nodeId) {
        FollowerProgress follower = getFollower(nodeId);
        follower.startProbing(follower.nextIndex);
        follower.nextHeartbeatNs = state.getNowNs();
    }

    /** Handles a reply of the current term. */
    void onAppendReply(int nodeId, AppendReplyDecoder reply, long storedBranchId) {
        FollowerProgress follower = getFollower(nodeId);
        AppendStatus status = MessageFields.decodeAppendStatus(reply.statusRaw());
        if (reply.streamId() != follower.streamId) {
            return;
        }
        if (follower.incarnation != reply.incarnation()
                && follower.incarnation != FollowerProgress.UNKNOWN_INCARNATION) {
            // The follower restarted, perhaps with an older disk. Either of the two ids can be the older one.
            follower.forgetIncarnation();
            restartStream(nodeId);
            return;
        }
        if (status == AppendStatus.ANCESTRY_REQUIRED) {
            follower.canFollow = false;
            if (trySendAncestry(follower)) {
                // The follower has dropped the entries that were in flight.
                follower.startProbing(Math.min(follower.nextIndex, termStartIndex));
                follower.nextHeartbeatNs = state.getNowNs();
            }
            return;
        }
        follower.incarnation = reply.incarnation();
        follower.storedBranchId = Math.max(follower.storedBranchId, storedBranchId);
        follower.isVoter |= MessageFields.decodeFlag(reply.isRecoveredRaw());
        follower.canFollow = status != AppendStatus.PRUNED;
        if (follower.canFollow) {
            follower.lastReplyNs = state.getNowNs();
        }
        if (status == AppendStatus.MISMATCH) {
            probeAfter(follower, state.findLastIndexAtOrBelowTerm(reply.resumeIndex(), reply.resumeTerm()));
        } else if (status == AppendStatus.PRUNED) {
            probeAfter(follower, Math.clamp(reply.resumeIndex(), log.getBaseIndex(), log.getLastIndex()));
        } else {
            onMatch(follower, reply, status);
        }
    }

    private void probeAfter(FollowerProgress follower, long index) {
        long nextIndex = index + 1;
        // A follower that needs a snapshot gives the same answer again; it is asked at the heartbeat interval.
        if (!follower.isProbing || nextIndex != follower.nextIndex) {
            follower.startProbing(nextIndex);
            follower.nextHeartbeatNs = state.getNowNs();
        }
    }

    private void onMatch(FollowerProgress follower, AppendReplyDecoder reply, AppendStatus status) {
        long resumeIndex = reply.resumeIndex();
        if (resumeIndex > log.getLastIndex() || reply.durableMatchIndex() > resumeIndex) {
            throw new MalformedMessageException("follower matches beyond the log: nodeId=" + follower.nodeId
                    + " resumeIndex=" + resumeIndex + " durableMatchIndex=" + reply.durableMatchIndex()
                    + " lastIndex=" + log.getLastIndex());
        }
        follower.matchIndex = Math.max(follower.matchIndex, reply.durableMatchIndex());
        follower.window.removeThrough(follower.matchIndex);
        if (status == AppendStatus.LOG_FULL) {
            follower.startProbing(resumeIndex + 1);
        } else if (follower.isProbing) {
            follower.isProbing = false;
            follower.nextIndex = resumeIndex + 1;
        }
        advanceCommitIndex();
    }
}
