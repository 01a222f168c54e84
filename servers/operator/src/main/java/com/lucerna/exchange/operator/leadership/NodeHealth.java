package com.lucerna.exchange.operator.leadership;

/**
 * How well an operator serves clients, or would as the leader.
 *
 * @param canLead whether it has a current state and log space
 * @param reachedShardCount the gateway shards that answer it
 * @param serviceDelayNs its wait for a CPU, plus its round trips to the median shard and to a majority
 * @param failedDelayNs its service delay when it recently transferred leadership, or 0. A follower has less load than a leader, so this
 *     predicts its service better than its present delay does
 */
public record NodeHealth(boolean canLead, int reachedShardCount, long serviceDelayNs, long failedDelayNs) {
    static final NodeHealth UNKNOWN = new NodeHealth(false, 0, 0, 0);

    long getExpectedDelayNs() {
        return Math.max(serviceDelayNs, failedDelayNs);
    }
}
