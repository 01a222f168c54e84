package com.lucerna.exchange.operator.leadership;

import java.util.concurrent.TimeUnit;

/** Tells from the peers' reports whether they could serve orders without this operator. */
public final class PeerMajority {
    private static final long MAX_REPORT_AGE_NS = TimeUnit.SECONDS.toNanos(1);

    /** A peer that lacks what this operator held one to two of these intervals ago does not store entries. */
    private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final int majorityCount;

    /** For each peer, the operators that it has no link to, and itself while it cannot serve. */
    private final int[] unusableMasks;

    private final long[] reportTimesNs;
    private int reportedMask;
    private long sampleTimeNs;
    private long latestHeldIndex;
    private long requiredHeldIndex;

    public PeerMajority(int operatorCount) {
        majorityCount = operatorCount / 2 + 1;
        unusableMasks = new int[operatorCount];
        reportTimesNs = new long[operatorCount];
    }

    /** Takes the index of the last committed entry on this operator's disk. Call it periodically. */
    public void sampleHeldIndex(long heldIndex, long nowNs) {
        if (Math.abs(nowNs - sampleTimeNs) >= SAMPLE_INTERVAL_NS) {
            sampleTimeNs = nowNs;
            requiredHeldIndex = Math.min(latestHeldIndex, heldIndex);
            latestHeldIndex = heldIndex;
        }
    }

    /**
     * Takes a peer's status.
     *
     * @param heldIndex the last committed entry on its disk
     * @param cannotStore whether it has synced no entry after its snapshot, or is short of log space although this operator is not
     */
    public void recordReport(int peerId, int unusableMask, long heldIndex, boolean cannotStore, long nowNs) {
        boolean isStoring = !cannotStore && heldIndex >= requiredHeldIndex;
        unusableMasks[peerId] = unusableMask | (isStoring ? 0 : 1 << peerId);
        reportTimesNs[peerId] = nowNs;
        reportedMask |= 1 << peerId;
    }

    public void resetPeer(int peerId) {
        reportedMask &= ~(1 << peerId);
    }

    /** Returns whether a serving peer has links to enough other serving peers to lead them. */
    public boolean hasMajority(long nowNs) {
        int servingMask = getServingMask(MAX_REPORT_AGE_NS, nowNs);
        for (int id = 0; id < unusableMasks.length; id++) {
            if ((servingMask & (1 << id)) != 0 && Integer.bitCount(servingMask & ~unusableMasks[id]) >= majorityCount) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether operator {@code ownId} is a majority with the serving peers that have a link to it. */
    public boolean completesMajority(int ownId, long maxReportAgeNs, long nowNs) {
        int servingMask = getServingMask(maxReportAgeNs, nowNs);
        int memberCount = 1;
        for (int id = 0; id < unusableMasks.length; id++) {
            memberCount += (servingMask & (1 << id)) != 0 && (unusableMasks[id] & (1 << ownId)) == 0 ? 1 : 0;
        }
        return memberCount >= majorityCount;
    }

    /** Returns whether this operator is a majority with the peers that have reported recently, serving or not. */
    public boolean hasReportsOfMajority(long nowNs) {
        int memberCount = 1;
        for (int id = 0; id < reportTimesNs.length; id++) {
            memberCount += (reportedMask & (1 << id)) != 0 && nowNs - reportTimesNs[id] <= MAX_REPORT_AGE_NS ? 1 : 0;
        }
        return memberCount >= majorityCount;
    }

    private int getServingMask(long maxReportAgeNs, long nowNs) {
        int servingMask = 0;
        for (int id = 0; id < unusableMasks.length; id++) {
            if (nowNs - reportTimesNs[id] <= maxReportAgeNs) {
                servingMask |= (1 << id) & reportedMask & ~unusableMasks[id];
            }
        }
        return servingMask;
    }
}
