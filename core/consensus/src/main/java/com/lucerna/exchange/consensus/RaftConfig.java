package com.lucerna.exchange.consensus;

import java.time.Duration;

/**
 * The settings of one node. All nodes of a cluster use the same timeouts.
 *
 * @param nodeId this node, in {@code [0, nodeCount)}
 * @param electionTimeout the timeout on a network without delay, from which the failure detector derives all timers
 * @param recoveryTimeout how long recovery waits before it reports missing servers, or repeats a query that led to no leader
 * @param maxInFlightBytes the limit on entry bytes sent to one follower and not yet acknowledged
 */
public record RaftConfig(
        int nodeId, int nodeCount, Duration electionTimeout, Duration recoveryTimeout, int maxInFlightBytes) {
    public static final int MAX_NODE_COUNT = 7;
    public static final Duration DEFAULT_ELECTION_TIMEOUT = Duration.ofMillis(100);
    public static final Duration DEFAULT_RECOVERY_TIMEOUT = Duration.ofSeconds(2);
    public static final int DEFAULT_MAX_IN_FLIGHT_BYTES = 4 << 20;

    public RaftConfig {
        if (nodeCount < 1 || nodeCount > MAX_NODE_COUNT) {
            throw new IllegalArgumentException("nodeCount=" + nodeCount + " is outside [1, " + MAX_NODE_COUNT + "]");
        }
        if (nodeId < 0 || nodeId >= nodeCount) {
            throw new IllegalArgumentException("nodeId=" + nodeId + " is outside [0, " + (nodeCount - 1) + "]");
        }
        if (!electionTimeout.isPositive() || !recoveryTimeout.isPositive() || maxInFlightBytes <= 0) {
            throw new IllegalArgumentException("electionTimeout=" + electionTimeout + ", recoveryTimeout="
                    + recoveryTimeout + " and maxInFlightBytes=" + maxInFlightBytes + " must be positive");
        }
    }

    /** Uses the default recovery timeout and in-flight limit. */
    public RaftConfig(int nodeId, int nodeCount, Duration electionTimeout) {
        this(nodeId, nodeCount, electionTimeout, DEFAULT_RECOVERY_TIMEOUT, DEFAULT_MAX_IN_FLIGHT_BYTES);
    }

    public int getMajority() {
        return nodeCount / 2 + 1;
    }
}
