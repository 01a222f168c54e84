package com.lucerna.exchange.operator.leadership;

import java.util.concurrent.TimeUnit;

/** Tells from the peers' reports whether they could serve orders without this operator. */
public final class PeerMajority {
    private static final long MAX_REPORT_AGE_NS = TimeUnit.SECONDS.toNanos(1);

    private final int majorityCount;

    /** For each peer, the operators that it has no link to, and itself while it recovers or replays. */
    private final int[] unusableMasks;

    private final long[] reportTimesNs;
    private int reportedMask;

    public PeerMajority(int operatorCount) {
        majorityCount = operatorCount / 2 + 1;
        unusableMasks = new int[operatorCount];
        reportTimesNs = new long[operatorCount];
    }

    public void recordReport(int peerId, int unusableMask, long nowNs) {
        unusableMasks[peerId] = unusableMask;
        reportTimesNs[peerId] = nowNs;
        reportedMask |= 1 << peerId;
    }

    public void resetPeer(int peerId) {
        reportedMask &= ~(1 << peerId);
    }

    /** Returns whether a serving peer has links to enough other serving peers to lead them. */
    public boolean hasMajority(long nowNs) {
        int servingMask = 0;
        for (int id = 0; id < unusableMasks.length; id++) {
            if (nowNs - reportTimesNs[id] <= MAX_REPORT_AGE_NS) {
                servingMask |= (1 << id) & reportedMask & ~unusableMasks[id];
            }
        }
        for (int id = 0; id < unusableMasks.length; id++) {
            if ((servingMask & (1 << id)) != 0 && Integer.bitCount(servingMask & ~unusableMasks[id]) >= majorityCount) {
                return true;
            }
        }
        return false;
    }
}
