package com.lucerna.exchange.loadgen.control;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.faults.DiskThrottle;
import com.lucerna.exchange.faults.NetworkFaults;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.loadgen.workload.Event;
import com.lucerna.exchange.loadgen.workload.Event.FaultKind;
import com.lucerna.exchange.loadgen.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The servers that a run drives, and how far the controller can act on them.
 *
 * @param network the relays between the servers, if they were started with them
 */
public record Testbed(
        LocalCluster cluster, Access access, @Nullable NetworkFaults network) {
    /** How the servers were started. */
    public enum Access {
        /** By this run, which deletes them afterwards. */
        OWNED,
        /** By an earlier command on this machine. */
        LOCAL,
        /** Elsewhere. Faults and candidates are up to whoever runs the machines. */
        REMOTE
    }

    /** Returns the testbed of a deployment that is already running. */
    public static Testbed attachTo(Deployment deployment) {
        var cluster = new LocalCluster(deployment, /* isDetached= */ true);
        boolean isLocal = cluster.listNodes().stream()
                .allMatch(node -> cluster.findProcess(node).isPresent());
        return new Testbed(cluster, isLocal ? Access.LOCAL : Access.REMOTE, null);
    }

    public static boolean needsRelays(Workload workload) {
        return workload.cluster().operatorRoundTripMs() > 0
                || workload.cluster().hasSites()
                || workload.listActions(Event.Fault.class).stream()
                        .anyMatch(fault -> fault.kind() == FaultKind.ISOLATE);
    }

    /** Describes each setting and event of {@code workload} that cannot be applied to these servers. */
    public List<String> listUnsupported(Workload workload) {
        List<String> descriptions = new ArrayList<>();
        int operatorCount = cluster.getDeployment()
                .loadCluster(cluster.listGenerations().getFirst())
                .operators()
                .size();
        if (operatorCount != workload.cluster().operatorCount()) {
            descriptions.add("cluster.operators=" + workload.cluster().operatorCount() + ": the deployment has "
                    + operatorCount);
        }
        if (workload.cluster().operatorRoundTripMs() > 0 && network == null) {
            descriptions.add("cluster.operator_rtt_ms: it needs a cluster that the run starts");
        }
        if (workload.cluster().hasSites() && network == null) {
            descriptions.add("cluster.site_rtt_ms: it needs a cluster that the run starts");
        }
        for (Event event : workload.events()) {
            findObstacle(event.action())
                    .ifPresent(obstacle -> descriptions.add(
                            "event at_s=" + event.atSeconds() + " " + event.action() + ": " + obstacle));
        }
        return descriptions;
    }

    private boolean hasSites() {
        return cluster.getDeployment()
                        .loadManifest()
                        .getSiteLayout()
                        .listSites()
                        .size()
                > 1;
    }

    /** Returns why an event cannot be carried out, if so. */
    Optional<String> findObstacle(Event.Action action) {
        boolean needsProcesses = action instanceof Event.Fault
                || action instanceof Event.KillGateway
                || action instanceof Event.StartCandidate
                || action instanceof Event.StopCandidate;
        if (needsProcesses && access == Access.REMOTE) {
            return Optional.of("the servers are not processes of this machine");
        }
        if (action instanceof Event.StallDisks && access != Access.OWNED) {
            return Optional.of("it needs a cluster that the run starts");
        }
        if (action instanceof Event.OldClusterCheckpoint && access == Access.REMOTE) {
            return Optional.of("it needs the operators' signing keys");
        }
        if (action instanceof Event.Fault fault && fault.kind() == FaultKind.ISOLATE && network == null) {
            return Optional.of("it needs a cluster that the run starts");
        }
        if (action instanceof Event.Fault fault && fault.kind() == FaultKind.ISOLATE && hasSites()) {
            return Optional.of("the links within a site have no relays");
        }
        if (action instanceof Event.Fault fault && fault.kind() == FaultKind.SLOW_DISK && !DiskThrottle.isSupported()) {
            return Optional.of("it needs root and the blkio controller of cgroup v1");
        }
        if (action instanceof Event.Fault fault && fault.kind() == FaultKind.LOSE_SITE && !hasSites()) {
            return Optional.of("it needs several sites, which cluster.site_rtt_ms creates");
        }
        return Optional.empty();
    }
}
