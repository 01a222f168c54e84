package com.lucerna.exchange.consensus;

import com.lucerna.exchange.consensus.codec.RecoveryStatus;
import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.concurrent.EpochClock;

/**
 * Makes a node a voter after each start, since it cannot tell whether its disk was rolled back (docs/recovery.md).
 *
 * <p>The rejoin path is passive: the node follows a leader as a non-voter until that leader grants it. The query path,
 * for an intact disk and only if no leader can commit without this node, fences every older term and collects a vote
 * floor, the last log position that a candidate must reach to get this node's vote. Each of its two rounds ends only on
 * evidence: the answers of a majority, and those of either all peers or all witnesses that are not excluded.
 */
final class Recovery {
    /**
     * A server that was declared lost may return with a history of further queries, which must lose against the new one. The clock
     * times this factor exceeds their terms, and gains a step in 16 ms on those of an earlier declaration.
     */
    private static final long DECLARED_LOSS_TERM_FACTOR = 1 << 20;

    /**
     * A missing peer may return with queries that rollbacks of all other servers have forgotten. The clock times this factor gains a
     * query's step in 64 ms, and stays below the term of a declaration even if the clocks are years apart.
     */
    private static final long MISSING_PEER_TERM_FACTOR = 1 << 18;

    /** The year 2109. It keeps a scaled clock from overflowing a term. */
    private static final long MAX_CLOCK_MS = 1L << 42;

    private final NodeState state;
    private final Outbox outbox;
    private final EpochClock epochClock;
    private final RandomGenerator random;
    private final int selfMask;
    private final Set<Integer> answeredWitnessIds = new HashSet<>();

    /** The witnesses that have reported their terms since this start, whether or not they adopted this node's. */
    private final Set<Integer> reportedWitnessIds = new HashSet<>();

    private final Set<Integer> lostWitnessIds = new HashSet<>();
    private int lostPeerMask;
    private MissingEvidence missingEvidence = MissingEvidence.NONE;
    private long evidenceWaitStartNs;
    private long lastEvidenceCheckNs;

    private RecoveryState phase = RecoveryState.REJOINING;
    private boolean isIntact;
    private long nonce;
    private boolean isRoundDeclined;
    private int answeredMask;
    private long highestSeenTerm;
    private long recoveryTerm;
    private long deadlineNs;
    private long resendNs;
    private LogPosition highestAnswer = LogPosition.ZERO;
    private LogPosition peerFloor = LogPosition.ZERO;

    /** The peers that campaigned early in the wait for a leader, or still recovered late in it, and so cannot win. */
    private int unelectablePeerMask;

    private boolean hasFloorDeniedCandidate;

    /** The peers that the repeated query treats as failed if they report the floor again. */
    private int ignoredPeerMask;

    Recovery(NodeState state, Outbox outbox, EpochClock epochClock, RandomGenerator random) {
        this.state = state;
        this.outbox = outbox;
        this.epochClock = epochClock;
        this.random = random;
        selfMask = 1 << state.config.nodeId();
        isIntact = state.log.getDiskCondition() == DiskCondition.INTACT;
    }

    RecoveryState getState() {
        return state.isRecovered() ? RecoveryState.RECOVERED : phase;
    }

    boolean canVoteFor(LogPosition candidateLast) {
        return state.isRecovered()
                && candidateLast.isAtLeast(peerFloor)
                && candidateLast.isAtLeast(state.getWitnessedPosition());
    }

    void recordPreVoteRequest(int candidateId, LogPosition candidateLast) {
        if (!candidateLast.isAtLeast(peerFloor)) {
            hasFloorDeniedCandidate = true;
        } else if (!isLateInWait()) {
            unelectablePeerMask |= 1 << candidateId;
        }
    }

    private boolean isLateInWait() {
        return deadlineNs - state.getNowNs() <= state.config.recoveryTimeout().toNanos() / 2;
    }

    /** Returns {@link MissingEvidence#NONE} unless a majority has waited for longer than servers take to reconnect. */
    MissingEvidence getMissingEvidence() {
        long waitNs = state.getNowNs() - evidenceWaitStartNs;
        return waitNs >= state.config.recoveryTimeout().toNanos() ? missingEvidence : MissingEvidence.NONE;
    }

    void declareLost(Set<Integer> peerIds, Set<Integer> witnessIds) {
        if (missingEvidence.isBlocking()) {
            peerIds.stream().filter(missingEvidence.peerIds()::contains).forEach(peerId -> lostPeerMask |= 1 << peerId);
            witnessIds.stream().filter(missingEvidence.witnessIds()::contains).forEach(lostWitnessIds::add);
            if (phase != RecoveryState.REJOINING && hasDeclaredLoss()) {
                // The term of the running query lacks DECLARED_LOSS_TERM_FACTOR.
                startProbeRound();
            }
        }
    }

    int poll() {
        if (!isIntact) {
            return 0;
        }
        long nowNs = state.getNowNs();
        if (state.isRecovered() && state.hasLiveLeader()) {
            enterRecoveredPhase();
            return 0;
        }
        if (nowNs >= deadlineNs) {
            onDeadline();
        }
        if (phase == RecoveryState.RECOVERED || isRoundDeclined || nowNs < resendNs) {
            return 0;
        }
        resendNs = nowNs + state.heartbeatIntervalNs;
        for (int peerId = 0; peerId < state.config.nodeCount(); peerId++) {
            if ((answeredMask & (1 << peerId)) == 0) {
                outbox.sendRecoveryRequest(peerId, phase == RecoveryState.REJOINING ? 0 : recoveryTerm, nonce);
            }
        }
        if (phase == RecoveryState.QUERYING_WITNESSES) {
            state.listener.onWitnessQuery(recoveryTerm);
        } else if (phase == RecoveryState.REJOINING && state.isMajority(answeredMask)) {
            state.listener.onWitnessQuery(0);
        }
        advancePhase();
        return 1;
    }

    private void onDeadline() {
        switch (phase) {
            case REJOINING -> startProbeRound();
            case QUERYING_PEERS, QUERYING_WITNESSES -> {}
            case RECOVERED -> {
                // The peer that set the floor may have failed since, with entries that nobody else holds. Asking
                // again is as safe as a restart, and lets the remaining majority elect a leader.
                if (state.getLastPosition().isAtLeast(peerFloor)) {
                    enterRecoveredPhase();
                } else {
                    ignoredPeerMask = hasFloorDeniedCandidate ? unelectablePeerMask : 0;
                    startProbeRound();
                }
            }
        }
    }

    /** Asks whether a leader exists without raising any term, so that a restart never disturbs a working leader. */
    private void startProbeRound() {
        // Evidence is checked whenever a majority has answered. One late answer must not withdraw the alarm.
        if (isRoundDeclined
                || state.getNowNs() - lastEvidenceCheckNs
                        > state.config.recoveryTimeout().toNanos()) {
            missingEvidence = MissingEvidence.NONE;
        }
        // The answers to the previous round still count if it only timed out: a round trip may outlast a round.
        boolean isRepeated = phase == RecoveryState.REJOINING && !isRoundDeclined && nonce != 0;
        startRound(RecoveryState.REJOINING, isRepeated ? nonce : random.nextLong());
        deadlineNs = state.getNowNs() + state.getElectionTimeoutNs();
        isRoundDeclined = state.hasLeaderWithMajorityExcluding(state.config.nodeId());
    }

    private void startRound(RecoveryState newPhase, long newNonce) {
        phase = newPhase;
        nonce = newNonce;
        answeredMask = selfMask;
        highestAnswer = LogPosition.ZERO;
        isRoundDeclined = false;
        resendNs = state.getNowNs();
    }

    void onRequest(int peerId, long term, long requestNonce) {
        state.recordPeerFailure(peerId);
        unelectablePeerMask |= isLateInWait() ? 1 << peerId : 0;
        // The query's term would abort an election that the other nodes can finish without this peer.
        boolean isDeclined = state.hasLeaderWithMajorityExcluding(peerId) || state.isLeaderExpected();
        if (!isDeclined) {
            state.observeTerm(term);
        }
        outbox.sendRecoveryReply(
                peerId, requestNonce, isDeclined ? RecoveryStatus.DECLINED : RecoveryStatus.ANSWERED, isIntact);
    }

    void onReply(int peerId, long term, long replyNonce, boolean isDeclined, boolean isPeerIntact, LogPosition last) {
        highestSeenTerm = Math.max(highestSeenTerm, term);
        if (phase == RecoveryState.RECOVERED || replyNonce != nonce || isRoundDeclined) {
            return;
        }
        if (isDeclined) {
            missingEvidence = MissingEvidence.NONE;
            startProbeRound();
            isRoundDeclined = true;
        } else if (isPeerIntact && ((ignoredPeerMask & (1 << peerId)) == 0 || !last.isAtLeast(peerFloor))) {
            answeredMask |= 1 << peerId;
            highestAnswer = highestAnswer.max(last);
            advancePhase();
        }
    }

    void onWitnessReport(int witnessId, long adoptedTerm, LogPosition watermark, boolean hasRecord) {
        state.recordWitnessedPosition(watermark);
        highestSeenTerm = Math.max(highestSeenTerm, Math.max(adoptedTerm, watermark.term()));
        // A witness that has lost its disk looks like a new one, and only a cluster without entries expects that.
        if (!hasRecord && !highestAnswer.max(state.getLastPosition()).equals(LogPosition.ZERO)) {
            reportedWitnessIds.remove(witnessId);
            return;
        }
        reportedWitnessIds.add(witnessId);
        if (phase == RecoveryState.QUERYING_WITNESSES && adoptedTerm >= recoveryTerm) {
            answeredWitnessIds.add(witnessId);
            advancePhase();
        } else if (phase == RecoveryState.REJOINING && !isRoundDeclined) {
            advancePhase();
        }
    }

    private void advancePhase() {
        if (!state.isMajority(answeredMask) || state.listener.isMembershipOutdated()) {
            return;
        }
        if (phase == RecoveryState.REJOINING) {
            if (!checkEvidence(reportedWitnessIds)) {
                return;
            }
            recoveryTerm = computeQueryTerm();
            state.enterTerm(recoveryTerm, state.config.nodeId(), RaftRole.FOLLOWER);
            startRound(RecoveryState.QUERYING_PEERS, random.nextLong());
            return;
        }
        if (phase == RecoveryState.QUERYING_PEERS) {
            phase = RecoveryState.QUERYING_WITNESSES;
            answeredWitnessIds.clear();
            resendNs = state.getNowNs();
        }
        if (checkEvidence(answeredWitnessIds)) {
            finishQuery(hasDeclaredLoss());
        }
    }

    private long computeQueryTerm() {
        boolean isPeerMissing = Integer.bitCount(answeredMask) < state.config.nodeCount();
        // Earlier releases took this term from the clock, and their witnesses forgot it at a restart.
        long scale = hasDeclaredLoss() ? DECLARED_LOSS_TERM_FACTOR : isPeerMissing ? MISSING_PEER_TERM_FACTOR : 1;
        return Math.max(
                Math.max(highestSeenTerm, state.getTerm()) + RaftNode.QUERY_TERM_STEP,
                scale * Math.min(epochClock.time(), MAX_CLOCK_MS));
    }

    /** Returns whether all peers or all witnesses have answered or are declared lost, and records those that have not. */
    private boolean checkEvidence(Set<Integer> witnessIds) {
        var missing = new MissingEvidence(
                IntStream.range(0, state.config.nodeCount())
                        .filter(peerId -> ((answeredMask | lostPeerMask) & (1 << peerId)) == 0)
                        .boxed()
                        .collect(Collectors.toUnmodifiableSet()),
                state
                        .listener
                        .listMissingWitnesses(
                                witnessIds, recoveryTerm, phase == RecoveryState.REJOINING ? 0 : answeredMask)
                        .stream()
                        .filter(witnessId -> !lostWitnessIds.contains(witnessId))
                        .collect(Collectors.toUnmodifiableSet()));
        lastEvidenceCheckNs = state.getNowNs();
        if (!missingEvidence.isBlocking()) {
            evidenceWaitStartNs = state.getNowNs();
        }
        missingEvidence = missing.isBlocking() ? missing : MissingEvidence.NONE;
        return !missing.isBlocking();
    }

    private boolean hasDeclaredLoss() {
        return lostPeerMask != 0 || !lostWitnessIds.isEmpty();
    }

    private void finishQuery(boolean isUnconfirmed) {
        peerFloor = highestAnswer;
        finishRecovery(isUnconfirmed);
    }

    /** Ends the rejoin path. An earlier incarnation may have voted in this term, so the vote counts as used. */
    void onRejoinGranted(int leaderId) {
        if (state.listener.isMembershipOutdated()) {
            return;
        }
        state.useVote(leaderId);
        if (!isIntact) {
            isIntact = true;
            state.log.markIntact();
        }
        finishRecovery(false);
    }

    private void finishRecovery(boolean isUnconfirmed) {
        enterRecoveredPhase();
        state.markRecovered();
        state.listener.onRecovered(isUnconfirmed);
    }

    private void enterRecoveredPhase() {
        phase = RecoveryState.RECOVERED;
        unelectablePeerMask = 0;
        hasFloorDeniedCandidate = false;
        missingEvidence = MissingEvidence.NONE;
        deadlineNs = state.getNowNs() + state.config.recoveryTimeout().toNanos();
    }
}
