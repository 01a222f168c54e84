package com.lucerna.exchange.gateway.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.lucerna.exchange.gateway.cluster.ClusterLinks;
import org.jspecify.annotations.Nullable;

/**
 * Selects a follower that keeps up, otherwise the leader. After a handoff it starts with the standby source. Failures
 * and starts leave the shards on whichever follower was available, so each returns to its balanced one once that choice
 * has been stable for {@link #STABLE_SAMPLE_COUNT} samples.
 */
public final class OperatorSelector implements FeedSourceSelector {
    private static final long SAMPLE_INTERVAL_NS = MILLISECONDS.toNanos(100);
    private static final int STABLE_SAMPLE_COUNT = 50;

    /** The standby may become the leader. Leaving it at once would put TLS handshakes into the handoff's gap. */
    private static final long MIN_STANDBY_USE_NS = MILLISECONDS.toNanos(1000);

    private final ClusterLinks cluster;
    private ClusterLinks.@Nullable Operator operator;
    private ClusterLinks.@Nullable Operator standby;
    private ClusterLinks.@Nullable Operator balanced;
    private int stableSampleCount;
    private long lastSampleNs;
    private boolean isUsingStandby;
    private long handoffNs;

    public OperatorSelector(ClusterLinks cluster) {
        this.cluster = cluster;
    }

    @Override
    public @Nullable FeedSource selectSource(boolean isWorking, long nowNs) {
        if (standby != null && standby.orderLink().getIdentity().generation() == cluster.getGeneration()) {
            operator = standby;
            isUsingStandby = true;
            handoffNs = nowNs;
        }
        isUsingStandby = isUsingStandby
                && nowNs - handoffNs < MIN_STANDBY_USE_NS
                && operator != null
                && operator.orderLink().isResponsive(nowNs);
        if (!isUsingStandby) {
            operator = cluster.selectFeedOperator(operator, isWorking);
        }
        standby = cluster.selectStandbyOperator(standby);
        if (Math.abs(nowNs - lastSampleNs) >= SAMPLE_INTERVAL_NS) {
            lastSampleNs = nowNs;
            restoreBalance();
        }
        return toSource(operator);
    }

    private void restoreBalance() {
        ClusterLinks.Operator previous = balanced;
        balanced = cluster.selectBalancedFeedOperator();
        boolean isPending = balanced != null && balanced.equals(previous) && !balanced.equals(operator);
        stableSampleCount = isPending ? stableSampleCount + 1 : 0;
        if (stableSampleCount >= STABLE_SAMPLE_COUNT) {
            operator = balanced;
        }
    }

    @Override
    public @Nullable FeedSource getStandbySource() {
        return toSource(standby);
    }

    private static @Nullable FeedSource toSource(ClusterLinks.@Nullable Operator operator) {
        return operator == null
                ? null
                : new FeedSource(operator.feedAddress(), operator.orderLink().getIdentity());
    }
}
