package com.lucerna.exchange.consensus;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Ends a leadership: by check-quorum (dissertation §6.2), by transfer (§3.10), or when the leader's disk stalls. */
final class LeadershipMonitor {
    private static final String RESIGNATION_REASON = "was stopping or had no state";

    private final NodeState state;
    private final Outbox outbox;
    private final LeaderReplication replication;

    private long quorumContactNs;
    private long logHealthyNs;
    private long lastDurableIndex;
    private @Nullable FollowerProgress successor;
    private String transferReason = "";
    private long transferStartNs;
    private long initialMatchIndex;
    private long transferDeadlineNs;
    private boolean isSuccessorNotified;
    private int maxCatchUpTimeoutCount;
    private boolean mustStepDown;

    LeadershipMonitor(NodeState state, Outbox outbox, LeaderReplication replication) {
        this.state = state;
        this.outbox = outbox;
        this.replication = replication;
    }

    void startTerm() {
        // The votes were a contact with a majority; followers count as active for one timeout after a contact.
        quorumContactNs = state.getNowNs() + state.getElectionTimeoutNs();
        logHealthyNs = state.getNowNs();
        successor = null;
        mustStepDown = false;
    }

    boolean isTransferring() {
        return successor != null;
    }

    /** While this is true, a further entry could make the successor lose its election. */
    boolean hasNotifiedSuccessor() {
        return successor != null && isSuccessorNotified;
    }

    void startTransfer(int successorId, String reason, int maxCatchUpTimeouts) {
        if (successor == null && successorId != state.config.nodeId()) {
            successor = successorId == RaftNode.NO_NODE ? findBestVoter() : replication.getFollower(successorId);
            if (maxCatchUpTimeouts == 0 && successor != null && !canWinElection(successor)) {
                // The missing entries would wait in the same queue that is the reason for this transfer.
                successor = Objects.requireNonNullElse(findBestVoter(), successor);
            }
            transferStartNs = state.getNowNs();
            initialMatchIndex = successor == null ? 0 : successor.matchIndex;
            isSuccessorNotified = false;
            transferReason = reason;
            maxCatchUpTimeoutCount = maxCatchUpTimeouts;
        }
    }

    /** Transfers leadership if possible, and steps down otherwise. */
    void resign() {
        mustStepDown = true;
        startTransfer(RaftNode.NO_NODE, RESIGNATION_REASON, RaftNode.DEFAULT_CATCH_UP_TIMEOUTS);
    }

    private @Nullable FollowerProgress findBestVoter() {
        FollowerProgress best = null;
        for (FollowerProgress follower : replication.getFollowers()) {
            if (replication.isActiveVoter(follower) && (best == null || follower.isBetterSuccessorThan(best))) {
                best = follower;
            }
        }
        return best;
    }

    void poll() {
        long nowNs = state.getNowNs();
        if (state.isMajority(replication.getActiveVoterMask())) {
            quorumContactNs = nowNs;
        }
        checkLogHealth(nowNs);
        if (successor != null) {
            if (isSuccessorNotified && nowNs >= transferDeadlineNs) {
                successor = null;
                state.setTransferReason(null);
            } else if (!isSuccessorNotified && isSuccessorDue(successor, nowNs)) {
                isSuccessorNotified = true;
                transferDeadlineNs = nowNs + state.getElectionTimeoutNs();
                state.setTransferReason(transferReason);
                outbox.sendStepDown(successor.nodeId, successor.nodeId);
            }
        }
        if (nowNs - quorumContactNs > state.getElectionTimeoutNs() / 2 || (mustStepDown && successor == null)) {
            stepDown();
        }
    }

    /**
     * A successor that lacks entries may lose its election, so it gets them first if their pace so far allows. A slow leader
     * may need seconds for that, and the election then decides whose log suffices. One more timeout is allowed while the
     * successor would lose that election. A silent successor is not awaited, because proposals wait meanwhile.
     */
    private boolean isSuccessorDue(FollowerProgress follower, long nowNs) {
        long lastIndex = state.log.getLastIndex();
        if (follower.matchIndex == lastIndex || !replication.isActiveVoter(follower)) {
            return true;
        }
        double timeoutCount = (double) (nowNs - transferStartNs) / state.detector.getBaseTimeoutNs();
        double receivedShare =
                (double) (follower.matchIndex - initialMatchIndex) / Math.max(1, lastIndex - initialMatchIndex);
        double allowedCount = Math.max(Math.min(1, maxCatchUpTimeoutCount), receivedShare * maxCatchUpTimeoutCount);
        return timeoutCount >= allowedCount + (canWinElection(follower) ? 0 : 1);
    }

    private boolean canWinElection(FollowerProgress candidate) {
        int voteMask = 0;
        for (FollowerProgress voter : replication.getFollowers()) {
            if (replication.isActiveVoter(voter) && voter.matchIndex <= candidate.matchIndex) {
                voteMask |= 1 << voter.nodeId;
            }
        }
        return state.isMajority(voteMask);
    }

    /**
     * The followers can commit without the leader's disk, but only until its write buffer is full. A stall that
     * the successor shares is no reason for a transfer.
     */
    private void checkLogHealth(long nowNs) {
        long durableIndex = state.log.getDurableIndex();
        boolean isSyncing = durableIndex != lastDurableIndex || durableIndex >= state.getCommitIndex();
        lastDurableIndex = durableIndex;
        if (((isSyncing || state.hasBlockedLeader()) && !replication.isLogFull()) || !isSuccessorSyncing()) {
            logHealthyNs = nowNs;
        } else if (nowNs - logHealthyNs > SyncProgress.ELECTION_TIMEOUTS_PER_STALL * state.getElectionTimeoutNs()) {
            logHealthyNs = nowNs;
            startTransfer(RaftNode.NO_NODE, "had a stalled or full disk", RaftNode.DEFAULT_CATCH_UP_TIMEOUTS);
        }
    }

    private boolean isSuccessorSyncing() {
        FollowerProgress best = findBestVoter();
        return best != null && best.sync.getWaitNs(state) < 2 * state.getElectionTimeoutNs();
    }

    private void stepDown() {
        for (FollowerProgress follower : replication.getFollowers()) {
            outbox.sendStepDown(follower.nodeId, RaftNode.NO_NODE);
        }
        state.recordLeaderLoss(mustStepDown ? RESIGNATION_REASON : "heard no majority");
        state.setRole(RaftRole.FOLLOWER, RaftNode.NO_NODE);
    }
}
