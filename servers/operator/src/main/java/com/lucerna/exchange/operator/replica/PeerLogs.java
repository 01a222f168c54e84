package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.sbe.PeerStatusDecoder;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The extents of the other operators' logs, as they have reported them.  */
public final class PeerLogs {
    private static final long STATUS_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private record Extent(long baseIndex, long committedIndex, long lastIndex, long statusNs) {}

    private final int majorityCount;
    private final @Nullable Extent[] extents;

    PeerLogs(OperatorSpec spec) {
        majorityCount = spec.getMajorityCount();
        extents = new Extent[spec.getOperatorCount()];
    }

    public void recordStatus(int peerId, PeerStatusDecoder status, long nowNs) {
        extents[peerId] = new Extent(status.baseLogIndex(), status.heldIndex(), status.lastLogIndex(), nowNs);
    }

    private @Nullable Extent findRecentExtent(int peerId, long nowNs) {
        Extent extent = extents[peerId];
        return extent != null && nowNs - extent.statusNs() < STATUS_TIMEOUT_NS ? extent : null;
    }

    /** Returns whether the peers that answer complete a majority, and none of their logs reaches {@code index}. */
    boolean isBeyondMajority(long index, long nowNs) {
        int operatorCount = 1;
        for (int peerId = 0; peerId < extents.length; peerId++) {
            Extent extent = findRecentExtent(peerId, nowNs);
            if (extent != null && extent.lastIndex() >= index) {
                return false;
            }
            operatorCount += extent == null ? 0 : 1;
        }
        return operatorCount >= majorityCount;
    }

    /** Returns the peer with the most committed entries through {@code baseIndex}, or {@link RaftNode#NO_NODE}. */
    int findBackfillSource(long baseIndex, long nowNs) {
        int sourceId = RaftNode.NO_NODE;
        long lowestIndex = baseIndex;
        for (int peerId = 0; peerId < extents.length; peerId++) {
            Extent extent = findRecentExtent(peerId, nowNs);
            if (extent != null && extent.committedIndex() >= baseIndex && extent.baseIndex() < lowestIndex) {
                sourceId = peerId;
                lowestIndex = extent.baseIndex();
            }
        }
        return sourceId;
    }

    /** Returns the base of a log that starts after {@code baseIndex}, if a peer's entries extend it backwards. */
    long findBackfilledBase(long baseIndex, long nowNs) {
        int sourceId = findBackfillSource(baseIndex, nowNs);
        Extent extent = sourceId == RaftNode.NO_NODE ? null : extents[sourceId];
        return extent == null ? baseIndex : extent.baseIndex();
    }
}
