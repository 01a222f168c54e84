package com.lucerna.exchange.gateway.feed;

/** The requests that the cluster executed in a recent second, and the number of shards that sent them. */
public record ClusterLoad(long requestsPerSecond, int shardCount) {
    public static final ClusterLoad UNKNOWN = new ClusterLoad(0, 0);
}
