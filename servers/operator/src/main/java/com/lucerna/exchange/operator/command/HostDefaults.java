package com.lucerna.exchange.operator.command;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.Hosts;
import com.lucerna.exchange.operator.OperatorLog;
import com.lucerna.exchange.operator.sequencer.StateMemory;
import com.lucerna.exchange.operator.settings.OperatorSettings;
import com.lucerna.exchange.storage.LogSettings;

/** Loads the settings whose defaults depend on the operator's host, which {@code operatorCount} operators share. */
record HostDefaults(boolean isLoopback, int operatorCount) {
    static HostDefaults fromCluster(ClusterConfig cluster, int operatorId) {
        String host = cluster.getOperator(operatorId).host();
        boolean isLoopback = Hosts.isLoopback(host);
        return new HostDefaults(isLoopback, (int) cluster.operators().stream()
                .filter(operator -> operator.host().equals(host) || (isLoopback && Hosts.isLoopback(operator.host())))
                .count());
    }

    OperatorSettings loadOperatorSettings(Deployment deployment) {
        return deployment.loadSettings(
                "operator",
                OperatorSettings.class,
                OperatorSettings.DEFAULT.withMaxStateBytes(StateMemory.computeMachineLimitBytes(operatorCount)));
    }

    /** An operator with a host of its own fills its log's budget in advance, but leaves half of the volume to other files. */
    LogSettings loadLogSettings(Deployment deployment, long volumeBytes) {
        LogSettings configured = OperatorLog.loadSettings(deployment);
        long derivedBytes = isLoopback || operatorCount > 1 ? 0 : Math.min(configured.maxBytes(), volumeBytes / 2);
        return OperatorLog.fitLargestEntry(
                deployment.loadSettings("log", LogSettings.class, configured.withPreallocatedBytes(derivedBytes)));
    }
}
