package com.lucerna.exchange.consensus;

import com.lucerna.exchange.consensus.codec.RecoveryStatus;
import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.EpochClock;

/**
 * Makes a node a voter after each start, since it cannot tell whether its disk was rolled back (docs/recovery.md).
 *
 * <p>The rejoin path is passive: the node follows a leader as a non-voter until that leader grants it. The query path,
 * for an intact disk and only if no leader can commit without this node, fences every older term and collects a vote
 * floor, the last log position that a candidate must reach to get this node's vote.
 */
final class Recovery {
    private final NodeState state;
    private final Outbox outbox;
    private final EpochClock epochClock;
    private final RandomGenerator random;
    private final int selfMask;
    private final Set<Integer> answeredWitnessIds = new HashSet<>();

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
        }
        advancePhase();
        return 1;
    }

    private void onDeadline() {
        switch (phase) {
            case REJOINING -> startProbeRound();
            case QUERYING_PEERS -> {}
            case QUERYING_WITNESSES -> finishQuery(true);
            case RECOVERED -> {
                // The peer that set the floor may have failed since, with entries that nobody else holds. Asking
                // again is as safe as a restart, and lets the remaining majority elect a leader.
                if (state.getLastPosition().isAtLeast(peerFloor)) {
                    enterRecoveredPhase();
                } else {
                    startProbeRound();
                }
            }
        }
    }

    /** Asks whether a leader exists without raising any term, so that a restart never disturbs a working leader. */
    private void startProbeRound() {
        startRound(RecoveryState.REJOINING);
        deadlineNs = state.getNowNs() + state.getElectionTimeoutNs();
        isRoundDeclined = state.hasLeaderWithMajorityExcluding(state.config.nodeId());
    }

    private void startRound(RecoveryState newPhase) {
        phase = newPhase;
        nonce = random.nextLong();
        answeredMask = selfMask;
        highestAnswer = LogPosition.ZERO;
        isRoundDeclined = false;
        resendNs = state.getNowNs();
    }

    void onRequest(int peerId, long term, long requestNonce) {
        state.recordPeerFailure(peerId);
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
            startProbeRound();
            isRoundDeclined = true;
        } else if (isPeerIntact) {
            answeredMask |= 1 << peerId;
            highestAnswer = highestAnswer.max(last);
            advancePhase();
        }
    }

    void onWitnessReport(int witnessId, long adoptedTerm, LogPosition watermark) {
        state.recordWitnessedPosition(watermark);
        if (phase == RecoveryState.QUERYING_WITNESSES && adoptedTerm >= recoveryTerm) {
            answeredWitnessIds.add(witnessId);
            advancePhase();
        }
    }

    private void advancePhase() {
        if (!state.isMajority(answeredMask)) {
            return;
        }
        if (phase == RecoveryState.REJOINING) {
            // The clock exceeds any term in which a rolled-back disk may have forgotten a vote.
            recoveryTerm = Math.max(Math.max(highestSeenTerm, state.getTerm()) + 1, epochClock.time());
            state.enterTerm(recoveryTerm, state.config.nodeId(), RaftRole.FOLLOWER);
            startRound(RecoveryState.QUERYING_PEERS);
            return;
        }
        if (phase == RecoveryState.QUERYING_PEERS) {
            phase = RecoveryState.QUERYING_WITNESSES;
            answeredWitnessIds.clear();
            deadlineNs = state.getNowNs() + state.config.recoveryTimeout().toNanos();
            resendNs = state.getNowNs();
        }
        if (Integer.bitCount(answeredMask) == state.config.nodeCount()
                || answeredWitnessIds.containsAll(state.config.witnessIds())) {
            finishQuery(false);
        }
    }

    private void finishQuery(boolean isUnconfirmed) {
        peerFloor = highestAnswer;
        finishRecovery(isUnconfirmed);
    }

    /** Ends the rejoin path. An earlier incarnation may have voted in this term, so the vote counts as used. */
    void onRejoinGranted(int leaderId) {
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
        deadlineNs = state.getNowNs() + state.config.recoveryTimeout().toNanos();
    }
}
