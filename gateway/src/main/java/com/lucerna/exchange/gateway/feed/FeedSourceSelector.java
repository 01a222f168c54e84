package com.lucerna.exchange.gateway.feed;

import com.lucerna.exchange.gateway.cluster.ClusterLinks;
import org.jspecify.annotations.Nullable;

/** Chooses where a shard gets its feeds. */
public interface FeedSourceSelector {
    /** Returns the source to use now, or null if none is known. {@code isWorking} describes the previous choice. */
    @Nullable
    FeedSource selectSource(boolean isWorking, long nowNs);

    /** Returns a selector of a follower that keeps up, otherwise of the leader. */
    static FeedSourceSelector createForOperators(ClusterLinks cluster) {
        return new FeedSourceSelector() {
            private ClusterLinks.@Nullable Operator operator;
            private @Nullable FeedSource source;

            @Override
            public @Nullable FeedSource selectSource(boolean isWorking, long nowNs) {
                ClusterLinks.Operator selected = cluster.selectFeedOperator(operator, isWorking);
                if (selected != null && !selected.equals(operator)) {
                    operator = selected;
                    source = new FeedSource(
                            selected.feedAddress(), selected.orderLink().getIdentity());
                }
                return source;
            }
        };
    }
}
