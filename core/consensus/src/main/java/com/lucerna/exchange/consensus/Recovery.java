package com.lucerna.exchange.consensus;

import com.lucerna.exchange.consensus.codec.RecoveryStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Makes a node a voter after each start, since it cannot tell whether its disk was rolled back (docs/recovery.md).
 *
 * <p>The rejoin path is passive: the node follows a leader as a non-voter until that leader grants it. The query path,
 * for an intact disk and only if no leader can commit without this node, fences every older term and collects a
 * {@link VoteFloor}. Each of its two rounds ends only on
 * evidence: the answers of a majority, and those of either all peers or all witnesses that are not excluded. It waits while the
 * answers show a {@link Fork}.
 */
final class Recovery {
    private final NodeState state;
    private final Outbox outbox;
    private final ForkDetector forks;
    private final VoteFloor floor;
    private final RandomGenerator random;
    private final int selfMask;
    private final Map<Integer, LogSummary> answersByPeerId = new TreeMap<>();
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

    /** The peers that campaigned early in the wait for a leader, or still recovered late in it, and so cannot win. */
    private int unelectablePeerMask;

    private boolean hasFloorDeniedCandidate;

    /** The peers that the repeated query treats as failed if they report the floor again. */
    private int ignoredPeerMask;

    Recovery(NodeState state, Outbox outbox, ForkDetector forks, RandomGenerator random) {
        this.state = state;
        this.outbox = outbox;
        this.forks = forks;
        floor = new VoteFloor(state);
        this.random = random;
        selfMask = 1 << state.config.nodeId();
        isIntact = state.log.getDiskCondition() == DiskCondition.INTACT;
    }

    RecoveryState getState() {
        return state.isRecovered() ? RecoveryState.RECOVERED : phase;
    }

    boolean canVoteFor(LogSummary candidate) {
        return state.isRecovered() && floor.admitsCandidate(candidate);
    }

    boolean isBehindWitnesses() {
        return !floor.reachesWitnesses(state.summarizeLog());
    }

    void recordPreVoteRequest(int candidateId, LogSummary candidate) {
        if (!floor.reachesPeers(candidate)) {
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
        }
    }

    int poll() {
        if (!isIntact) {
            return 0;
        }
        long nowNs = state.getNowNs();
        if (state.isRecovered() && state.hasLiveLeader()) {
            if (state.branches.isTermConfirmed()) {
                floor.settle();
            }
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
                if (floor.reachesPeers(state.summarizeLog())) {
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
        answersByPeerId.clear();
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

    void onReply(int peerId, long term, long replyNonce, boolean isDeclined, boolean isPeerIntact, LogSummary log) {
        forks.recordAncestry(peerId, isPeerIntact ? log.ancestry() : Ancestry.UNTRACKED);
        highestSeenTerm = Math.max(highestSeenTerm, term);
        if (phase == RecoveryState.RECOVERED || replyNonce != nonce || isRoundDeclined) {
            return;
        }
        if (isDeclined) {
            missingEvidence = MissingEvidence.NONE;
            startProbeRound();
            isRoundDeclined = true;
        } else if (isPeerIntact && ((ignoredPeerMask & (1 << peerId)) == 0 || !floor.reachesPeers(log))) {
            answeredMask |= 1 << peerId;
            answersByPeerId.merge(
                    peerId, log, (first, second) -> first.last().isAtLeast(second.last()) ? first : second);
            advancePhase();
        }
    }

    void onWitnessReport(int witnessId, long adoptedTerm, LogPosition watermark, boolean hasRecord) {
        floor.recordWatermark(watermark);
        highestSeenTerm = Math.max(highestSeenTerm, Math.max(adoptedTerm, watermark.term()));
        // A witness that has lost its disk looks like a new one, and only a cluster without entries expects that.
        if (!hasRecord && hasAnyEntry()) {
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

    private boolean hasAnyEntry() {
        return !state.getLastPosition().equals(LogPosition.ZERO)
                || answersByPeerId.values().stream().anyMatch(log -> !log.last().equals(LogPosition.ZERO));
    }

    private void advancePhase() {
        if (!state.isMajority(answeredMask) || state.listener.isMembershipOutdated()) {
            return;
        }
        if (forks.findFork().isPresent()) {
            if (phase != RecoveryState.REJOINING) {
                // Only this round is repeated, so it notices when one side has stopped.
                startProbeRound();
            }
            return;
        }
        if (phase == RecoveryState.REJOINING) {
            if (!checkEvidence(reportedWitnessIds)) {
                return;
            }
            recoveryTerm = state.listener.chooseQueryTerm(
                    Math.max(highestSeenTerm, state.getTerm()),
                    Integer.bitCount(answeredMask) < state.config.nodeCount());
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
        floor.setPeerAnswers(List.copyOf(answersByPeerId.values()));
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
