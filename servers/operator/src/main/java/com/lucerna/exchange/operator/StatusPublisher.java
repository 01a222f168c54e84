package com.lucerna.exchange.operator;

import com.lucerna.exchange.consensus.RaftRole;
import com.lucerna.exchange.operator.link.ServingStatus;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.HandoffPhase;

/** Derives the role and the admission that this operator reports to the gateways. */
final class StatusPublisher {
    private final OperatorSpec spec;
    private final ConsensusParts parts;
    private ServingStatus orderStatus;
    private volatile ServingStatus feedStatus;

    StatusPublisher(OperatorSpec spec, ConsensusParts parts) {
        this.spec = spec;
        this.parts = parts;
        orderStatus = ServingStatus.createInitial(spec.getGeneration());
        feedStatus = orderStatus;
    }

    void publishStatus(long nowNs) {
        parts.appender.updateProjection(nowNs);
        parts.sequencer.updateAcceptance();
        ClusterState state = parts.replica.getSubmittedState();
        int nextGeneration = parts.replica.getControlEntries().isRetired()
                        || state.getPhase().isPending()
                ? state.getPlan().generation()
                : 0;
        orderStatus = orderStatus.withValues(
                parts.raft.getTerm(),
                getRole(),
                parts.sequencer.getAdmission(nowNs),
                parts.clusterLogSpace.getLimitingSpace().isClosedToNewOrders(),
                nextGeneration > spec.getGeneration() ? nextGeneration : 0);
        parts.orderPort.publishStatus(orderStatus, parts.replica.getProgress().getVerifiedPosition(), nowNs);
    }

    private OperatorRole getRole() {
        if (parts.sequencer.isAccepting()) {
            return OperatorRole.LEADER;
        }
        if (parts.replica.getControlEntries().isRetired()) {
            return OperatorRole.RETIRED;
        }
        if (!parts.raft.isRecovered() || !parts.replica.isLoaded()) {
            return OperatorRole.RECOVERING;
        }
        if (!parts.replica.getControlEntries().isActivated()) {
            return OperatorRole.STANDBY;
        }
        return parts.replica.getProgress().hasVerifiedSinceLoad() && !parts.electability.isLagging()
                ? OperatorRole.FOLLOWER
                : OperatorRole.RECOVERING;
    }

    /**
     * Returns whether a wait for a leader is a delay and no outage: this operator leads the active cluster, or is in an
     * election among a connected majority. A follower reports neither, so a gateway that misses only the leader is cut off.
     */
    boolean hasMajority() {
        if (orderStatus.role() == OperatorRole.STANDBY
                || orderStatus.role() == OperatorRole.RETIRED
                || parts.replica.getSubmittedState().getPhase() == HandoffPhase.SEALED) {
            return false;
        }
        return parts.raft.getRole() == RaftRole.LEADER
                || (orderStatus.role() == OperatorRole.FOLLOWER
                        && !parts.raft.hasLiveLeader()
                        && parts.peerMajority.completesMajority(
                                spec.operatorId(),
                                ServingStatus.INTERVAL_NS + parts.raft.getElectionTimeoutNs(),
                                parts.clock.nanoTime()));
    }

    /** Passes the order port's status to the feed agent, and returns whether it has changed. */
    boolean updateFeedStatus() {
        if (orderStatus.isSameAs(feedStatus)) {
            return false;
        }
        feedStatus = orderStatus;
        return true;
    }

    ServingStatus getOrderStatus() {
        return orderStatus;
    }

    /** Returns the status that the feed agent reports. Any thread may call it. */
    ServingStatus getFeedStatus() {
        return feedStatus;
    }
}
