package com.lucerna.exchange.launcher;

import java.util.Collections;
import java.util.List;

/**
 * The choices behind a new deployment.
 *
 * @param basePort the first of the consecutive ports that the servers take, or 0 to pick free ones on this machine
 */
public record DeploymentPlan(
        List<String> operatorHosts,
        List<String> gatewayHosts,
        String registryHost,
        int shardCount,
        int basePort,
        long epochLengthMs,
        int electionTimeoutMs,
        boolean hasFaucet) {
    public static final String LOOPBACK = "127.0.0.1";
    public static final int DEFAULT_ELECTION_TIMEOUT_MS = 100;

    /** Returns a plan for a test exchange on loopback, with free ports and a faucet. */
    public static DeploymentPlan createLocal(int operatorCount, int gatewayCount, int shardCount, long epochLengthMs) {
        return new DeploymentPlan(
                Collections.nCopies(operatorCount, LOOPBACK),
                Collections.nCopies(gatewayCount, LOOPBACK),
                LOOPBACK,
                shardCount,
                0,
                epochLengthMs,
                DEFAULT_ELECTION_TIMEOUT_MS,
                true);
    }

    public DeploymentPlan withBasePort(int port) {
        return new DeploymentPlan(
                operatorHosts,
                gatewayHosts,
                registryHost,
                shardCount,
                port,
                epochLengthMs,
                electionTimeoutMs,
                hasFaucet);
    }

    public DeploymentPlan withElectionTimeoutMs(int timeoutMs) {
        return new DeploymentPlan(
                operatorHosts, gatewayHosts, registryHost, shardCount, basePort, epochLengthMs, timeoutMs, hasFaucet);
    }
}
