package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.operator.settings.OperatorSpec;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The last log indexes that the other operators have reported. */
public final class PeerLogs {
    private static final long STATUS_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long NO_STATUS = -1;

    private final int majorityCount;
    private final long[] lastIndexes;
    private final long[] statusTimesNs;

    PeerLogs(OperatorSpec spec) {
        majorityCount = spec.getMajorityCount();
        lastIndexes = new long[spec.getOperatorCount()];
        statusTimesNs = new long[spec.getOperatorCount()];
        Arrays.fill(lastIndexes, NO_STATUS);
    }

    public void recordLastIndex(int peerId, long lastIndex, long nowNs) {
        lastIndexes[peerId] = lastIndex;
        statusTimesNs[peerId] = nowNs;
    }

    /** Returns whether the peers that answer complete a majority, and none of their logs reaches {@code index}. */
    boolean isBeyondMajority(long index, long nowNs) {
        int operatorCount = 1;
        for (int peerId = 0; peerId < lastIndexes.length; peerId++) {
            if (lastIndexes[peerId] != NO_STATUS && nowNs - statusTimesNs[peerId] < STATUS_TIMEOUT_NS) {
                if (lastIndexes[peerId] >= index) {
                    return false;
                }
                operatorCount++;
            }
        }
        return operatorCount >= majorityCount;
    }
}
