package com.lucerna.exchange.consensus;

import java.util.random.RandomGenerator;

/**
 * Pre-vote and leader election (Raft §5.2, §5.4.1; dissertation §9.6).
 *
 * <p>The first attempt after a leader's failure avoids split votes: followers time out one after another in ring
 * order from the failed leader, and a node that grants a pre-vote postpones its own. Later attempts use random
 * timeouts alone, so a node that can send but not receive cannot hold the others back.
 */
final class Election {
    private static final int STAGGERS_PER_TIMEOUT = 10;

    private final NodeState state;
    private final Outbox outbox;
    private final Recovery recovery;
    private final RandomGenerator random;
    private final Runnable onElected;
    private final int selfMask;

    private boolean isElectable = true;
    private long deadlineNs;
    private long resendNs;
    private int preVoteMask;

    /** The term in which this node is a candidate, or 0. Late votes still count during the next pre-vote. */
    private long candidateTerm;

    private int voteMask;
    private boolean isFirstAttempt = true;
    /** The last term in which this node has voted since it had a leader, or 0. */
    private long votedTerm;

    /** Until the deadline only this candidate gets a pre-vote, so that a rival neither splits nor aborts its election. */
    private int supportedId;

    private long supportDeadlineNs;

    Election(NodeState state, Outbox outbox, Recovery recovery, RandomGenerator random, Runnable onElected) {
        this.state = state;
        this.outbox = outbox;
        this.recovery = recovery;
        this.random = random;
        this.onElected = onElected;
        selfMask = 1 << state.config.nodeId();
    }

    void setElectable(boolean isElectable) {
        this.isElectable = isElectable;
        if (!isElectable && !state.isLeader()) {
            candidateTerm = 0;
            state.setRole(RaftRole.FOLLOWER, state.getLeaderId());
        }
    }

    /** Restarts the election timeout; a leader calls it too, for the time after it steps down. */
    void onLeaderContact() {
        deadlineNs = state.getNowNs() + state.detector.getSilenceTimeoutNs() + 2 * getStaggerNs();
        isFirstAttempt = true;
        candidateTerm = 0;
        votedTerm = 0;
        supportDeadlineNs = 0;
    }

    void onLeaderLoss(String reason) {
        state.recordLeaderLoss(reason);
        deadlineNs = Math.min(deadlineNs, state.getNowNs() + getStaggerNs());
    }

    private long getStaggerNs() {
        int rank = Math.floorMod(state.config.nodeId() - state.getLeaderId() - 1, state.config.nodeCount());
        return rank * state.detector.getBaseTimeoutNs() / STAGGERS_PER_TIMEOUT;
    }

    int poll() {
        long nowNs = state.getNowNs();
        if (!state.log.isStateDurable()) {
            // A slow sync of the vote must not use up the election that it is part of.
            deadlineNs = Math.max(deadlineNs, nowNs + state.heartbeatIntervalNs);
            return 0;
        }
        if (tryBecomeLeader()) {
            return 1;
        }
        if (nowNs >= deadlineNs && !state.isAbstaining() && canCampaign()) {
            startPreVote();
            return 1;
        }
        if (state.getRole() != RaftRole.FOLLOWER && nowNs >= resendNs) {
            sendRequests();
            return 1;
        }
        return 0;
    }

    private boolean canCampaign() {
        return isElectable && recovery.canVoteFor(state.summarizeLog());
    }

    private void startPreVote() {
        isFirstAttempt &= state.getRole() == RaftRole.FOLLOWER;
        state.setRole(RaftRole.PRE_CANDIDATE, RaftNode.NO_NODE);
        preVoteMask = selfMask;
        setRandomDeadline();
        sendRequests();
        if (state.isMajority(preVoteMask)) {
            startElection();
        }
    }

    /** Raises the term and asks for votes, after a successful pre-vote or as the leader's chosen successor. */
    void startElection() {
        if (canCampaign()) {
            state.enterTerm(state.branches.chooseElectionTerm(random), state.config.nodeId(), RaftRole.CANDIDATE);
            candidateTerm = state.getTerm();
            voteMask = selfMask;
            recordVote();
            setRandomDeadline();
            sendRequests();
        }
    }

    private void recordVote() {
        if (votedTerm != 0 && votedTerm != state.getTerm()) {
            state.detector.recordFailure(state.getNowNs());
        }
        votedTerm = state.getTerm();
        supportCandidate(state.getVotedFor(), state.getElectionTimeoutNs() / 2);
    }

    private void supportCandidate(int candidateId, long durationNs) {
        supportedId = candidateId;
        supportDeadlineNs = state.getNowNs() + durationNs;
    }

    private void setRandomDeadline() {
        deadlineNs = state.getNowNs() + random.nextLong(state.getElectionTimeoutNs() / 2, state.getElectionTimeoutNs());
    }

    private void sendRequests() {
        boolean isPreVote = state.getRole() == RaftRole.PRE_CANDIDATE;
        int grantedMask = isPreVote ? preVoteMask : voteMask;
        for (int peerId = 0; peerId < state.config.nodeCount(); peerId++) {
            if ((grantedMask & (1 << peerId)) == 0) {
                outbox.sendVoteRequest(peerId, state.getTerm() + (isPreVote ? 1 : 0), isPreVote);
            }
        }
        resendNs = state.getNowNs() + state.heartbeatIntervalNs;
    }

    void onPreVoteRequest(int candidateId, long term, LogSummary candidate) {
        LogPosition candidateLast = candidate.last();
        recovery.recordPreVoteRequest(candidateId, candidate);
        if (state.isLeaderBlocked()) {
            // The candidate is up and lacks the leader, so it may complete a majority. This node has the longer log.
            state.recordBlockedLeader();
            startElection();
        }
        LogPosition ownLast = state.getLastPosition();
        boolean isEligible = term > state.getTerm()
                && !state.hasLiveLeader()
                && !hasMajorityOfVotes()
                && (candidateId == supportedId || state.getNowNs() >= supportDeadlineNs);
        boolean isTieWon = isFirstAttempt
                && state.getRole() == RaftRole.PRE_CANDIDATE
                && candidateLast.equals(ownLast)
                && state.config.nodeId() < candidateId;
        boolean isGranted = isEligible && !isTieWon && recovery.canVoteFor(candidate);
        if (isGranted && isFirstAttempt) {
            isFirstAttempt = false;
            supportCandidate(candidateId, state.detector.getBaseTimeoutNs() / 5);
            state.setRole(RaftRole.FOLLOWER, RaftNode.NO_NODE);
            deadlineNs = Math.max(deadlineNs, state.getNowNs() + state.getElectionTimeoutNs() / 2);
        } else if (isEligible
                && isFirstAttempt
                && state.getRole() == RaftRole.FOLLOWER
                && !candidateLast.isAtLeast(ownLast)) {
            // The node whose turn it was has the shorter log, so this one need not wait for its own turn.
            deadlineNs = state.getNowNs();
        }
        outbox.sendPreVoteReply(candidateId, isGranted ? term : 0);
    }

    void onPreVoteReply(int voterId, long grantedTerm) {
        if (state.getRole() == RaftRole.PRE_CANDIDATE && grantedTerm == state.getTerm() + 1) {
            preVoteMask |= 1 << voterId;
            if (state.isMajority(preVoteMask)) {
                startElection();
            }
        }
    }

    void onVoteRequest(int candidateId, long term, LogSummary candidate) {
        boolean isVoteAvailable = state.getVotedFor() == RaftNode.NO_NODE || state.getVotedFor() == candidateId;
        boolean isGranted = term == state.getTerm() && isVoteAvailable && recovery.canVoteFor(candidate);
        if (isGranted) {
            state.useVote(candidateId);
            state.branches.tryAcceptLeader(candidate.ancestry());
            recordVote();
            isFirstAttempt = false;
            deadlineNs = state.getNowNs() + state.getElectionTimeoutNs();
        } else if (term == state.getTerm() && state.getRole() == RaftRole.FOLLOWER && isFirstAttempt) {
            // The candidate can win without this vote.
            isFirstAttempt = false;
            deadlineNs = Math.max(deadlineNs, state.getNowNs() + state.getElectionTimeoutNs() / 2);
        }
        outbox.sendVoteReply(candidateId, isGranted);
    }

    /** The leader's log is as long as this one, so of three nodes, a successor with a shorter log gets no vote. */
    void replaceSuccessorIfBehind(LogPosition successorLast) {
        if (state.config.getMajority() == 2 && !successorLast.isAtLeast(state.getLastPosition())) {
            startElection();
        }
    }

    void onVoteGranted(int voterId, long term) {
        if (term == candidateTerm) {
            voteMask |= 1 << voterId;
            tryBecomeLeader();
        }
    }

    /** Such a candidate leads as soon as its own vote is synced, and could give no other vote before that. */
    private boolean hasMajorityOfVotes() {
        return candidateTerm != 0 && candidateTerm == state.getTerm() && state.isMajority(voteMask);
    }

    private boolean tryBecomeLeader() {
        if (!hasMajorityOfVotes() || !state.log.isStateDurable()) {
            return false;
        }
        candidateTerm = 0;
        onElected.run();
        return true;
    }
}
