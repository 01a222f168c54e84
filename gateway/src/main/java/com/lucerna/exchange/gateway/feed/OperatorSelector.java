package com.lucerna.exchange.gateway.feed;

import com.lucerna.exchange.gateway.cluster.ClusterLinks;
import org.jspecify.annotations.Nullable;

/** Selects a follower that keeps up, otherwise the leader. After a handoff it starts with the standby source. */
public final class OperatorSelector implements FeedSourceSelector {
    private final ClusterLinks cluster;
    private ClusterLinks.@Nullable Operator operator;
    private ClusterLinks.@Nullable Operator standby;

    public OperatorSelector(ClusterLinks cluster) {
        this.cluster = cluster;
    }

    @Override
    public @Nullable FeedSource selectSource(boolean isWorking, long nowNs) {
        if (standby != null && standby.orderLink().getIdentity().generation() == cluster.getGeneration()) {
            operator = cluster.selectFeedOperator(standby, /* isCurrentWorking= */ true);
        } else {
            operator = cluster.selectFeedOperator(operator, isWorking);
        }
        standby = cluster.selectStandbyOperator(standby);
        return toSource(operator);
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
