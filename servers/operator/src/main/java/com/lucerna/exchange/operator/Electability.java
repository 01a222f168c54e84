package com.lucerna.exchange.operator;

import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.consensus.RaftRole;
import com.lucerna.exchange.operator.replica.ExecutionProgress;
import com.lucerna.exchange.operator.replica.Replica;
import com.lucerna.exchange.operator.sequencer.OrderPort;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import java.util.concurrent.TimeUnit;

/**
 * An operator that would keep clients waiting while it loads, replays or reconnects leaves leadership to another.
 *
 * <p>After a recovery the others may be unable to vote for any log but that of an operator without a state. That operator
 * is then an interim leader: it leads until a majority has its log, and hands over.
 */
final class Electability {
    /** The time after a start within which running gateways reconnect. */
    private static final long GATEWAY_RECONNECT_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private final OperatorSpec spec;
    private final RaftNode raft;
    private final Replica replica;
    private final ExecutionProgress progress;
    private final OrderPort orderPort;
    private final StateMonitor stateMonitor;
    private final long createdNs;
    private volatile boolean isStopping;
    private boolean isElectable = true;
    private boolean isInterimCandidate;
    private boolean isAwaitingGateways = true;

    Electability(
            OperatorSpec spec,
            RaftNode raft,
            Replica replica,
            OrderPort orderPort,
            StateMonitor stateMonitor,
            long nowNs) {
        this.stateMonitor = stateMonitor;
        this.spec = spec;
        this.raft = raft;
        this.replica = replica;
        this.progress = replica.getProgress();
        this.orderPort = orderPort;
        createdNs = nowNs;
    }

    void updateElectability() {
        boolean isNowElectable = !isStopping
                && !isAwaitingGateways
                && replica.isLoaded()
                && (raft.getRole() == RaftRole.LEADER || !isLagging());
        boolean couldCampaign = isElectable || isInterimCandidate;
        isElectable = isNowElectable;
        isInterimCandidate = !isStopping
                && !replica.isLoaded()
                && (raft.getRole() == RaftRole.LEADER
                        ? isInterimCandidate && raft.getCommitIndex() < raft.getTermStartIndex()
                        : stateMonitor.isElectionBlocked());
        if (couldCampaign != (isElectable || isInterimCandidate)) {
            raft.setElectable(!couldCampaign);
        }
    }

    void checkGateways(long nowNs) {
        isAwaitingGateways = isAwaitingGateways
                && nowNs - createdNs < GATEWAY_RECONNECT_NS
                && orderPort.getConnectedShardCount()
                        < orderPort.getAppliedGateways().shardIds().size();
    }

    boolean isElectable() {
        return isElectable;
    }

    boolean isLagging() {
        return raft.getCommitIndex() - progress.getHashedIndex()
                > spec.settings().pipelineSlotCount() / 4;
    }

    /** Hands leadership to another operator, for good. Any thread may call it. */
    void giveUpLeadership() {
        isStopping = true;
    }
}
