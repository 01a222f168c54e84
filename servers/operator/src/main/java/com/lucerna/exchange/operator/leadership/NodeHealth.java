package com.lucerna.exchange.operator.leadership;

/**
 * How well an operator serves clients, or would as the leader.
 *
 * @param canLead whether it has a current state
 * @param hasStandbyDefect whether it would keep its new cluster from taking over
 * @param reachedShardCount the gateway shards that answer it
 * @param serviceDelayNs its wait for a CPU, plus its round trips to the median shard and to a majority
 * @param failedDelayNs its service delay when it recently transferred leadership, or 0. A follower has less load than a leader, so this
 *     predicts its service better than its present delay does
 * @param isRegistryReached only the leader logs the registry's deposits and announcements
 * @param priority 0, {@link #SITE_PRIORITY}, or more after a request of the administrator; a later request has the higher value
 */
public record NodeHealth(
        boolean canLead,
        LogSpaceLevel logSpace,
        boolean hasStandbyDefect,
        int reachedShardCount,
        long serviceDelayNs,
        long failedDelayNs,
        boolean isRegistryReached,
        long priority) {
    static final NodeHealth UNKNOWN = new NodeHealth(false, LogSpaceLevel.AMPLE, false, 0, 0, 0, false, 0);

    /** The {@code failedDelayNs} after a transfer for another fault than slowness. */
    static final long NO_DELAY = 1;

    static final long SITE_PRIORITY = 1;

    boolean hasSpaceForOrders() {
        return logSpace.compareTo(LogSpaceLevel.CLOSED_TO_NEW_ORDERS) < 0;
    }

    long getExpectedDelayNs() {
        return Math.max(serviceDelayNs, failedDelayNs);
    }
}
