package com.lucerna.exchange.operator.leadership;

import com.lucerna.exchange.operator.link.ServingStatus;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The pure function that places the leader. Two operators are compared criterion by criterion, and the first clear difference
 * decides. So a successor is never clearly worse by an earlier criterion, and does not transfer leadership back.
 *
 * @param timeoutNs the base election timeout
 * @param roundTripNs the longest round trip to a peer, without queueing delays
 * @param isLoadSurging a surge would slow any leader, so it excuses a further delay of two timeouts
 * @param stableShardCount the leader's reached shards, without those that its peers would not report yet
 */
record LeaderPlacement(long timeoutNs, long roundTripNs, boolean isLoadSurging, int stableShardCount) {
    private static final double MAX_EVIDENCE_STEP = 2.0 / 3;
    private static final Comparator<NodeHealth> BEST_FIRST = Comparator.comparingInt(NodeHealth::reachedShardCount)
            .thenComparingLong(NodeHealth::priority)
            .reversed()
            .thenComparingLong(NodeHealth::getExpectedDelayNs);

    /** In the order of comparison. Each {@code reason} continues the sentence "leader id=N". */
    enum Criterion {
        LOG_SPACE("was short of log space", true),
        STANDBY_DEFECT("was not ready for the handoff", false),
        REACH("missed gateways", true),
        DELAY("was slow", true),
        REGISTRY("did not reach the registry", false),
        PRIORITY("had a lower priority", false);

        final String reason;

        /** Whether the operator can look better as a follower, so that it needs a {@link FailureRecord}. */
        final boolean isFailure;

        Criterion(String reason, boolean isFailure) {
            this.reason = reason;
            this.isFailure = isFailure;
        }
    }

    /** A peer that is better than the leader, and for how long it must stay so before the transfer. */
    record Choice(int successorId, Criterion criterion, long requiredNs) {}

    /** Returns the best peer that is clearly better than the leader, or null. */
    @Nullable
    Choice chooseSuccessor(NodeHealth leader, NodeHealth[] peers) {
        Choice best = null;
        for (int peerId = 0; peerId < peers.length; peerId++) {
            NodeHealth peer = peers[peerId];
            Criterion criterion = peer.canLead() ? findAdvantage(peer, leader) : null;
            if (criterion != null
                    && (best == null
                            || criterion.compareTo(best.criterion) < 0
                            || (criterion == best.criterion
                                    && BEST_FIRST.compare(peer, peers[best.successorId]) < 0))) {
                best = new Choice(peerId, criterion, getRequiredNs(criterion, peer, leader));
            }
        }
        return best;
    }

    /**
     * The hysteresis: returns the evidence after a sample. It rises to 1 within a choice's {@code requiredNs}, and falls while
     * there is no choice. One long pause counts as one timeout, and never suffices, because it says little about the time after it.
     */
    double addEvidence(double evidence, @Nullable Choice choice, long elapsedNs) {
        double change = choice == null
                ? -elapsedNs / (7.0 * timeoutNs)
                : choice.requiredNs == 0
                        ? 1
                        : Math.min(MAX_EVIDENCE_STEP, (double) Math.min(elapsedNs, timeoutNs) / choice.requiredNs);
        return Math.clamp(evidence + change, 0, 1);
    }

    private @Nullable Criterion findAdvantage(NodeHealth peer, NodeHealth leader) {
        // All logs fill alike, so only a clear difference in space outweighs the other criteria.
        if (peer.logSpace() == LogSpaceLevel.CLOSED_TO_REQUESTS
                || (leader.hasSpaceForOrders() && !peer.hasSpaceForOrders())) {
            return null;
        }
        if (!leader.hasSpaceForOrders() && peer.logSpace() == LogSpaceLevel.AMPLE) {
            return peer.reachedShardCount() >= Math.min(1, leader.reachedShardCount()) ? Criterion.LOG_SPACE : null;
        }
        if (peer.hasStandbyDefect() != leader.hasStandbyDefect()) {
            return leader.hasStandbyDefect() ? Criterion.STANDBY_DEFECT : null;
        }
        // An operator that has just failed gets leadership back only for a large gain, or overload would rotate it.
        if (peer.reachedShardCount() > (peer.failedDelayNs() == 0 ? 1 : 2) * leader.reachedShardCount()) {
            return Criterion.REACH;
        }
        if (peer.reachedShardCount() < stableShardCount || peer.failedDelayNs() > NodeHealth.NO_DELAY) {
            return null;
        }
        if (isMuchSlower(
                leader.serviceDelayNs() - getAllowanceNs(leader, peer) - getSurgeNs(), peer.serviceDelayNs())) {
            return Criterion.DELAY;
        }
        if (isMuchSlower(peer.serviceDelayNs() - getAllowanceNs(peer, leader), leader.serviceDelayNs())) {
            return null;
        }
        if (peer.isRegistryReached() != leader.isRegistryReached()) {
            return peer.isRegistryReached() ? Criterion.REGISTRY : null;
        }
        return peer.priority() > leader.priority() ? Criterion.PRIORITY : null;
    }

    boolean isMuchSlower(long delayNs, long otherDelayNs) {
        return delayNs > 2 * otherDelayNs + timeoutNs / 5;
    }

    /** A higher priority excuses the distance to the shards and to a majority, but no queueing. */
    private long getAllowanceNs(NodeHealth node, NodeHealth other) {
        return node.priority() > other.priority() ? 2 * roundTripNs : 0;
    }

    private long getSurgeNs() {
        return isLoadSurging ? 2 * timeoutNs : 0;
    }

    /** If the peer is slow too, or was as the leader, the leader's fault is probably a stall that the peer has as well. */
    private long computeSharedStallNs(NodeHealth peer, long toleratedDelayNs) {
        return 16 * Math.max(0, peer.getExpectedDelayNs() - toleratedDelayNs - 2 * roundTripNs);
    }

    private long getRequiredNs(Criterion criterion, NodeHealth peer, NodeHealth leader) {
        long sharedStallNs = computeSharedStallNs(peer, timeoutNs / 4);
        // The operators' reports of a fault that they share are up to two status intervals apart.
        long reportSpreadNs = 2 * ServingStatus.INTERVAL_NS + timeoutNs / 2;
        // A peer reports a lost shard at once, so only the probes are a status interval apart.
        long reachSpreadNs = reportSpreadNs - ServingStatus.INTERVAL_NS;
        long excessNs = leader.serviceDelayNs() - getSurgeNs() - 2 * peer.getExpectedDelayNs();
        return switch (criterion) {
            case LOG_SPACE -> 0;
            case STANDBY_DEFECT -> 2 * reportSpreadNs;
            // A few silent connections may each be waiting for a retransmission.
            case REACH ->
                reachSpreadNs
                        + computeSharedStallNs(peer, timeoutNs * 3 / 4)
                        + (2 * leader.reachedShardCount() > peer.reachedShardCount() ? 2 * timeoutNs : 0);
            // The transfer itself waits in the leader's queues, so it must start sooner the longer they are.
            case DELAY -> sharedStallNs + Math.clamp(7 * timeoutNs - 4 * excessNs, reportSpreadNs, 7 * timeoutNs);
            case REGISTRY -> 20 * timeoutNs;
            case PRIORITY -> peer.priority() > NodeHealth.SITE_PRIORITY ? 0 : 50 * timeoutNs;
        };
    }
}
