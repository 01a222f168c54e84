package com.lucerna.exchange.operator.leadership;

import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.operator.link.ServingStatus;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides when a leader has served clients worse than another operator would for long enough to transfer leadership. */
final class SuccessorChooser {
    /** A decision to transfer leadership. {@code reason} continues the sentence "leader id=N". */
    record Choice(int successorId, String reason) {}

    private final long timeoutNs;

    /** The time for which a peer reached more shards, less the time for which none did. */
    private long unreachedNs;

    /** The same for a much shorter delay. */
    private long slowNs;

    private long surgeAllowanceNs;

    SuccessorChooser(long electionTimeoutNs) {
        timeoutNs = electionTimeoutNs;
    }

    boolean isMuchSlower(long delayNs, long otherDelayNs) {
        return delayNs > 2 * otherDelayNs + timeoutNs / 5;
    }

    /** A surge of load would slow any leader, so it excuses a further delay of two timeouts. */
    void setLoadSurging(boolean isSurging) {
        surgeAllowanceNs = isSurging ? 2 * timeoutNs : 0;
    }

    /** Keeps the brief silences of different shards from adding up: none has lasted over {@code longestUnreachedNs}. */
    void limitUnreachedEvidence(long longestUnreachedNs) {
        unreachedNs = Math.min(unreachedNs, longestUnreachedNs);
    }

    void clearEvidence() {
        unreachedNs = 0;
        slowNs = 0;
    }

    /** Takes the leader's comparison with its peers, {@code elapsedNs} after the previous one. */
    @Nullable
    Choice chooseSuccessor(NodeHealth own, NodeHealth[] peers, long elapsedNs) {
        int widerId = findBest(peers, peer -> reachesMore(peer, own));
        Predicate<NodeHealth> isFaster =
                peer -> isMuchSlower(own.serviceDelayNs() - surgeAllowanceNs, peer.serviceDelayNs())
                        && !isMuchSlower(peer.failedDelayNs(), peer.serviceDelayNs());
        int fasterId = findBest(peers, isFaster.and(peer -> peer.reachedShardCount() >= own.reachedShardCount()));
        unreachedNs = addEvidence(unreachedNs, widerId, elapsedNs);
        // Peers report a restarted gateway later than this operator counts it, which must not delay the evidence.
        slowNs = addEvidence(slowNs, findBest(peers, isFaster), elapsedNs);

        if (widerId != RaftNode.NO_NODE && unreachedNs > getRequiredUnreachedNs(own, peers[widerId])) {
            return new Choice(
                    widerId,
                    "reached shardCount=%d, and operator id=%d reached shardCount=%d"
                            .formatted(own.reachedShardCount(), widerId, peers[widerId].reachedShardCount()));
        }
        if (fasterId != RaftNode.NO_NODE && slowNs > getRequiredSlowNs(own, peers[fasterId])) {
            return new Choice(
                    fasterId,
                    "had serviceDelayMs=%d, and operator id=%d had serviceDelayMs=%d"
                            .formatted(
                                    TimeUnit.NANOSECONDS.toMillis(own.serviceDelayNs()),
                                    fasterId,
                                    TimeUnit.NANOSECONDS.toMillis(peers[fasterId].getExpectedDelayNs())));
        }
        int spareId = own.canLead()
                ? RaftNode.NO_NODE
                : findBest(peers, peer -> peer.reachedShardCount() >= Math.min(1, own.reachedShardCount()));
        return spareId == RaftNode.NO_NODE ? null : new Choice(spareId, "was short of log space");
    }

    /**
     * Every operator misses a failed gateway, but their reports of that are up to two status intervals apart. If the peer is
     * slow too, or was as the leader, this operator's silence is probably a stall of the kind that the peer has as well.
     */
    private long getRequiredUnreachedNs(NodeHealth own, NodeHealth peer) {
        // A few silent connections may each be waiting for a retransmission.
        long retransmissionNs = 2 * own.reachedShardCount() > peer.reachedShardCount() ? 2 * timeoutNs : 0;
        return retransmissionNs
                + 2 * ServingStatus.INTERVAL_NS
                + timeoutNs / 2
                + 16 * Math.max(0, peer.getExpectedDelayNs() - timeoutNs / 4);
    }

    /** The leadership transfer itself waits in the leader's queues, so it must start sooner the longer they are. */
    private long getRequiredSlowNs(NodeHealth own, NodeHealth peer) {
        long excessNs = own.serviceDelayNs() - 2 * peer.getExpectedDelayNs() - timeoutNs;
        return Math.clamp(7 * timeoutNs - excessNs, 3 * timeoutNs, 7 * timeoutNs);
    }

    /** An operator that has just transferred leadership gets leadership back only for a large gain, or overload would rotate it. */
    private static boolean reachesMore(NodeHealth peer, NodeHealth own) {
        return peer.reachedShardCount() > (peer.failedDelayNs() == 0 ? 1 : 2) * own.reachedShardCount();
    }

    /** One long pause counts as one timeout, because it says little about the time after it. */
    private long addEvidence(long totalNs, int peerId, long elapsedNs) {
        return peerId == RaftNode.NO_NODE ? Math.max(0, totalNs - elapsedNs) : totalNs + Math.min(elapsedNs, timeoutNs);
    }

    private static int findBest(NodeHealth[] peers, Predicate<NodeHealth> isEligible) {
        int bestId = RaftNode.NO_NODE;
        for (int peerId = 0; peerId < peers.length; peerId++) {
            NodeHealth peer = peers[peerId];
            if (peer.canLead()
                    && isEligible.test(peer)
                    && (bestId == RaftNode.NO_NODE || isBetter(peer, peers[bestId]))) {
                bestId = peerId;
            }
        }
        return bestId;
    }

    private static boolean isBetter(NodeHealth first, NodeHealth second) {
        return first.reachedShardCount() == second.reachedShardCount()
                ? first.getExpectedDelayNs() < second.getExpectedDelayNs()
                : first.reachedShardCount() > second.reachedShardCount();
    }
}
