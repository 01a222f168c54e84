package com.lucerna.exchange.loadgen.run;

import com.lucerna.exchange.faults.NetworkFaults;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.loadgen.control.Testbed;
import com.lucerna.exchange.loadgen.workload.Workload;
import com.lucerna.exchange.storage.LogSettings;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The servers of a run on this machine, sized for its workload. */
public final class LocalServers implements AutoCloseable {
    /** The log bytes of a message, with its share of the headers. */
    private static final long LOG_BYTES_PER_MESSAGE = 56;
    /** The log is pruned one epoch and one snapshot behind. */
    private static final double RETAINED_EPOCH_COUNT = 2.5;

    private static final long GENESIS_EPOCH_MS = 600_000;

    private final LocalCluster cluster;
    private final @Nullable NetworkFaults network;

    /**
     * Creates the deployment in {@code directory}, and starts nothing.
     *
     * @param electionTimeoutMs raised to ten round trips between operators
     * @param settings the text of its settings file; a table {@code log} is added if it has none
     */
    public LocalServers(
            Path directory,
            Workload workload,
            Topology topology,
            int basePort,
            int electionTimeoutMs,
            String settings) {
        String logTable =
                settings.contains("[log]") ? "" : "\n[log]\npreallocated_bytes = " + estimateLogBytes(workload) + "\n";
        ResultFiles.writeFile(
                directory.resolve("settings.toml"), (settings + logTable).getBytes(StandardCharsets.UTF_8));
        double roundTripMs = workload.cluster().operatorRoundTripMs();
        DeploymentPlan plan = DeploymentPlan.createLocal(
                        workload.cluster().operatorCount(),
                        topology.gatewayCount(),
                        topology.shardCount(),
                        GENESIS_EPOCH_MS)
                .withBasePort(basePort)
                .withElectionTimeoutMs(Math.max(electionTimeoutMs, (int) (10 * roundTripMs)));
        cluster = DeploymentBuilder.createLocalCluster(directory, plan);
        if (!topology.isCpuPlacementEnabled()) {
            cluster.disableCpuPlacement();
        }
        network = Testbed.needsRelays(workload)
                ? new NetworkFaults(cluster, Duration.ofNanos((long) (roundTripMs * 1e6)))
                : null;
    }

    public Testbed getTestbed() {
        return new Testbed(cluster, Testbed.Access.OWNED, network);
    }

    @Override
    public void close() {
        cluster.close();
        if (network != null) {
            network.close();
        }
    }

    /** Allocating log segments during the run would compete with the log's syncs, as it does not in a steady state. */
    private static long estimateLogBytes(Workload workload) {
        double runCount = workload.phases().stream()
                .mapToDouble(Workload.Phase::getMessageCount)
                .sum();
        double retainedCount =
                Math.min(runCount, RETAINED_EPOCH_COUNT * workload.cluster().epochSeconds() * workload.getPeakRate());
        long bytes = (long) ((workload.book().restingOrderCount() + retainedCount) * LOG_BYTES_PER_MESSAGE);
        return Math.min(bytes, LogSettings.DEFAULT.maxBytes());
    }
}
