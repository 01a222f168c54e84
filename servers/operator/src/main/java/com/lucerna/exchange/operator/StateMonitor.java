package com.lucerna.exchange.operator;

import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.operator.replica.Replica;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Tracks which operators have a state. One without a state replicates and votes, but verifies no output. */
final class StateMonitor {
    /** Longer than the usual load of a snapshot. */
    private static final long ALARM_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

    /** How long a peer's report of a state counts, so that a brief restore raises no alarm. */
    private static final long PEER_STATE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private static final int ELECTION_TIMEOUTS_PER_BLOCKED_ELECTION = 5;

    private final OperatorSpec spec;
    private final RaftNode raft;
    private final Replica replica;

    /** For each peer, the time since which it has not reported a state. */
    private final long[] peerStateTimesNs;

    private final boolean[] hasPeerState;
    private long sampleNs;
    private long ownStateNs;
    private long leaderContactNs;

    StateMonitor(OperatorSpec spec, RaftNode raft, Replica replica, long nowNs) {
        this.spec = spec;
        this.raft = raft;
        this.replica = replica;
        peerStateTimesNs = new long[spec.getOperatorCount()];
        hasPeerState = new boolean[spec.getOperatorCount()];
        Arrays.fill(peerStateTimesNs, nowNs);
        sampleNs = nowNs;
        ownStateNs = nowNs;
        leaderContactNs = nowNs;
    }

    void sampleState(long nowNs) {
        sampleNs = nowNs;
        ownStateNs = replica.isLoaded() ? nowNs : ownStateNs;
        leaderContactNs = raft.hasLiveLeader() ? nowNs : leaderContactNs;
    }

    void recordPeerState(int peerId, boolean hasState, long nowNs) {
        hasPeerState[peerId] = hasState;
        peerStateTimesNs[peerId] = hasState ? nowNs : peerStateTimesNs[peerId];
    }

    boolean hasRecentPeerState(int peerId) {
        return sampleNs - peerStateTimesNs[peerId] < PEER_STATE_TIMEOUT_NS;
    }

    /** Returns whether the peers that have a state are a majority, and still elect no leader. */
    boolean isElectionBlocked() {
        if (raft.hasLiveLeader()
                || sampleNs - leaderContactNs < ELECTION_TIMEOUTS_PER_BLOCKED_ELECTION * raft.getElectionTimeoutNs()) {
            return false;
        }
        int peerCount = 0;
        for (int peerId = 0; peerId < hasPeerState.length; peerId++) {
            peerCount += hasPeerState[peerId] && hasRecentPeerState(peerId) ? 1 : 0;
        }
        return peerCount >= spec.getMajorityCount();
    }

    void addAlarms(List<String> alarms) {
        if (!replica.isLoaded() && sampleNs - ownStateNs > ALARM_DELAY_NS) {
            alarms.add("This operator has had no state for durationMs="
                    + TimeUnit.NANOSECONDS.toMillis(sampleNs - ownStateNs) + ", and verifies no output.");
        }
    }
}
