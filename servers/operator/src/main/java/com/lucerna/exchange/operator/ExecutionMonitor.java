package com.lucerna.exchange.operator;

import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.consensus.RaftRole;
import com.lucerna.exchange.operator.replica.ExecutionProgress;
import com.lucerna.exchange.operator.replica.OutputVerifier;
import java.util.concurrent.TimeUnit;

/** Detects that this operator executes no entry while Raft runs on, and then moves leadership to a follower that does. */
final class ExecutionMonitor {
    private static final int ELECTION_TIMEOUTS_PER_STALL = 5;

    /** A longer interval is a pause of the whole process, in which the engine could not run either. */
    private static final long MAX_SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final RaftNode raft;
    private final ExecutionProgress progress;
    private final OutputVerifier verifier;
    private long hashedIndex;
    private long lastSampleNs;
    private long stallNs;

    ExecutionMonitor(RaftNode raft, ExecutionProgress progress, OutputVerifier verifier) {
        this.raft = raft;
        this.progress = progress;
        this.verifier = verifier;
    }

    /** A leader's wait counts only while a follower is ahead, because an input that stalls every engine is no reason for a transfer. */
    void sampleProgress(long nowNs) {
        boolean isFollowerAhead = verifier.isFollowerAhead();
        boolean isBehind =
                raft.getRole() == RaftRole.LEADER ? isFollowerAhead : raft.getCommitIndex() > progress.getHashedIndex();
        stallNs = isBehind && hashedIndex == progress.getHashedIndex()
                ? stallNs + Math.clamp(nowNs - lastSampleNs, 0, MAX_SAMPLE_INTERVAL_NS)
                : 0;
        hashedIndex = progress.getHashedIndex();
        lastSampleNs = nowNs;
        if (isStalled() && isFollowerAhead) {
            raft.transferLeadership(RaftNode.NO_NODE, "had a stalled engine", RaftNode.DEFAULT_CATCH_UP_TIMEOUTS);
        }
    }

    boolean isStalled() {
        return stallNs > ELECTION_TIMEOUTS_PER_STALL * raft.getElectionTimeoutNs();
    }
}
