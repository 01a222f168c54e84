package com.lucerna.exchange.loadgen.run;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.SiteLayout;
import com.lucerna.exchange.faults.DiskStalls;
import com.lucerna.exchange.faults.NetworkFaults;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.launcher.provision.Provisioner;
import com.lucerna.exchange.loadgen.control.Testbed;
import com.lucerna.exchange.loadgen.workload.Event;
import com.lucerna.exchange.loadgen.workload.Workload;
import com.lucerna.exchange.storage.LogSettings;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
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
                .withElectionTimeoutMs(electionTimeoutMs);
        cluster = workload.cluster().hasSites()
                ? createSites(directory, plan)
                : DeploymentBuilder.createLocalCluster(directory, plan);
        if (!topology.isCpuPlacementEnabled()) {
            cluster.disableCpuPlacement();
        }
        if (!workload.listActions(Event.StallDisks.class).isEmpty()) {
            DiskStalls.enableStalls(cluster);
        }
        network = Testbed.needsRelays(workload)
                ? new NetworkFaults(cluster, Duration.ofNanos((long)
                        (Math.max(roundTripMs, workload.cluster().siteRoundTripMs()) * 1e6)))
                : null;
    }

    /** Gives each site a loopback address, a replica of the registry and an equal share of the other servers. */
    private static LocalCluster createSites(Path directory, DeploymentPlan plan) {
        List<String> siteHosts = spreadHosts(Workload.Cluster.SITE_COUNT);
        SiteLayout layout = SiteLayout.NONE.assignHosts(siteHosts.stream()
                .map(host -> new SiteLayout.HostSite(host, "site-" + siteHosts.indexOf(host)))
                .toList());
        var spreadPlan = new DeploymentPlan(
                spreadHosts(plan.operatorHosts().size()),
                spreadHosts(plan.gatewayHosts().size()),
                siteHosts.getFirst(),
                plan.shardCount(),
                plan.basePort(),
                plan.epochLengthMs(),
                plan.electionTimeoutMs(),
                plan.hasFaucet());
        layout.checkMajority("operators", spreadPlan.operatorHosts());
        layout.checkMajority("gateways", spreadPlan.gatewayHosts());
        Deployment deployment = DeploymentBuilder.createDeployment(
                directory,
                spreadPlan,
                siteHosts.subList(1, siteHosts.size()),
                List.of(),
                Provisioner.createProvisioner(null));
        deployment.updateManifest(draft -> draft.sites = layout);
        return new LocalCluster(deployment, /* isDetached= */ false);
    }

    private static List<String> spreadHosts(int serverCount) {
        return IntStream.range(0, serverCount)
                .mapToObj(index -> "127.0.0." + (1 + index % Workload.Cluster.SITE_COUNT))
                .toList();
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
