package com.lucerna.exchange.gateway.feed;

import com.lucerna.exchange.gateway.cluster.ClusterLinks;
import com.lucerna.exchange.gateway.cluster.OperatorLink;

/**
 * Distinguishes a stalled feed source from a quiet one. A source is current while it responds and its position either
 * advances or has reached that of a responsive leader.
 */
final class StallTimer {
    /** A longer interval between samples is a pause of this shard, and not of its source. */
    private static final long MAX_SAMPLE_INTERVAL_NS = OperatorLink.SILENCE_THRESHOLD_NS;

    private final ClusterLinks cluster;
    private long lastSampleNs;
    private long maxPosition;
    private long durationNs;

    StallTimer(ClusterLinks cluster, long nowNs) {
        this.cluster = cluster;
        lastSampleNs = nowNs;
    }

    void addSample(boolean isResponsive, long sourcePosition, long nowNs) {
        OperatorLink leader = cluster.findLeader();
        boolean isCurrent = isResponsive
                && (sourcePosition > maxPosition || (leader != null && sourcePosition >= leader.getVerifiedPosition()));
        durationNs = isCurrent ? 0 : durationNs + Math.min(nowNs - lastSampleNs, MAX_SAMPLE_INTERVAL_NS);
        maxPosition = Math.max(maxPosition, sourcePosition);
        lastSampleNs = nowNs;
    }

    /** Returns the time since the source was last current. */
    long getDurationNs() {
        return durationNs;
    }
}
