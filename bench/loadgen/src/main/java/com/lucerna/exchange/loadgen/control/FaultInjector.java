package com.lucerna.exchange.loadgen.control;

import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.faults.DiskStalls;
import com.lucerna.exchange.faults.DiskThrottle;
import com.lucerna.exchange.faults.NetworkFaults;
import com.lucerna.exchange.faults.ProcessFaults;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.session.RunClock;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.workload.Event;
import com.lucerna.exchange.loadgen.workload.Event.FaultKind;
import com.lucerna.exchange.operator.OperatorReport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies and undoes the faults of a cluster on this machine. Each call blocks for the whole fault. Thread-safe. */
final class FaultInjector {
    private static final double REJOIN_POLL_SECONDS = 0.05;
    /** An operator that has not rejoined this long after the run's end counts as never. */
    private static final double REJOIN_TIMEOUT_SECONDS = 60;

    private final RunContext context;
    private final RunClock clock;
    private final LocalCluster cluster;
    private final @Nullable NetworkFaults network;
    private final ProcessFaults processes;
    private final ClusterMonitor monitor;
    private final List<Node> faultyNodes = new ArrayList<>();
    private final MajorityTracker certainLosses;
    private final MajorityTracker outages;

    FaultInjector(RunContext context, LocalCluster cluster, @Nullable NetworkFaults network, ClusterMonitor monitor) {
        this.context = context;
        this.clock = context.clock();
        this.cluster = cluster;
        this.network = network;
        this.monitor = monitor;
        processes = new ProcessFaults(cluster);
        certainLosses = new MajorityTracker(context, monitor, Metric.NO_MAJORITY);
        outages = new MajorityTracker(context, monitor, Metric.OUTAGE);
    }

    synchronized boolean isFaulty(Node node) {
        return faultyNodes.contains(node);
    }

    void runFault(double atSeconds, Event.Fault fault) {
        // A stale disk is copied earlier, which decides the node.
        clock.sleepUntil(atSeconds - fault.ageSeconds());
        List<Node> nodes = resolveNodes(fault.node());
        if (fault.kind() == FaultKind.LOSE_SITE) {
            nodes = nodes.stream()
                    .flatMap(node -> NetworkFaults.listSiteNodes(cluster, node).stream())
                    .distinct()
                    .toList();
        }
        if (nodes.isEmpty()) {
            context.observations()
                    .addMissedExpectation("event at_s=" + atSeconds + ": no operator is node=" + fault.node());
        }
        List<Runnable> tasks = nodes.stream()
                .<Runnable>map(node -> () -> runOnNode(atSeconds, fault, node))
                .toList();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            tasks.stream()
                    .map(task -> CompletableFuture.runAsync(task, executor))
                    .toList()
                    .forEach(ExchangeClient::awaitResult);
        }
    }

    void killGateway(double atSeconds, Event.KillGateway event) {
        Node gateway = Node.ofGateway(event.gatewayIndex()
                % context.deployment().exchange().gateways().size());
        clock.sleepUntil(atSeconds);
        setFaulty(gateway, true);
        cluster.killNode(gateway);
        clock.sleepUntil(
                Math.min(atSeconds + event.forSeconds(), context.getWorkload().getDurationSeconds()));
        cluster.startNode(gateway);
        setFaulty(gateway, false);
        context.observations().addInterval(Metric.FAULT, atSeconds, clock.getRunSeconds(), 0);
    }

    void stallDisks(Event.StallDisks event) {
        double startSeconds = clock.getRunSeconds();
        DiskStalls.stallDisks(cluster, () -> clock.sleepUntil(startSeconds + event.forSeconds()));
        context.observations().addInterval(Metric.FAULT, startSeconds, clock.getRunSeconds(), 0);
        context.observations().addInterval(Metric.OUTAGE, startSeconds, clock.getRunSeconds(), 0);
    }

    private void runOnNode(double atSeconds, Event.Fault fault, Node node) {
        Path copyDirectory = context.deployment().directory().resolve("stale-" + node.getName() + "-" + atSeconds);
        if (fault.kind() == FaultKind.STALE_DISK) {
            processes.copyDisk(node, copyDirectory);
        }
        clock.sleepUntil(atSeconds);
        double startSeconds = clock.getRunSeconds();
        setFaulty(node, true);
        outages.countFault(node, 1);
        Runnable undo = applyFault(fault, node, copyDirectory);
        // A slow disk leaves its operator up.
        int downCount = fault.kind() == FaultKind.SLOW_DISK ? 0 : 1;
        certainLosses.countFault(node, downCount);
        clock.sleepUntil(Math.min(
                startSeconds + fault.forSeconds(), context.getWorkload().getDurationSeconds()));
        double endSeconds = clock.getRunSeconds();
        certainLosses.countFault(node, -downCount);
        // After a handoff the old cluster's operators are not started again.
        boolean isInUse =
                node.kind() != Node.Kind.OPERATOR || cluster.listGenerations().contains(node.generation());
        if (isInUse) {
            undo.run();
        }
        setFaulty(node, false);
        context.observations().addInterval(Metric.FAULT, startSeconds, endSeconds, 0);
        if (isInUse && node.kind() == Node.Kind.OPERATOR) {
            measureRejoin(node, endSeconds);
        }
        outages.countFault(node, -1);
    }

    /** Returns what undoes the fault. */
    private Runnable applyFault(Event.Fault fault, Node node, Path copyDirectory) {
        return switch (fault.kind()) {
            case PAUSE, POWER_LOSS, LOSE_SITE -> {
                processes.pauseNode(node);
                yield fault.kind() == FaultKind.PAUSE
                        ? () -> processes.resumeNode(node)
                        : () -> processes.restartNode(node);
            }
            case ISOLATE -> {
                NetworkFaults relays = Objects.requireNonNull(network);
                relays.setIsolated(node, true);
                yield () -> relays.setIsolated(node, false);
            }
            case SLOW_DISK -> new DiskThrottle(cluster, node, (long) (fault.diskMibPerSecond() * (1 << 20)))::close;
            case KILL, STALE_DISK, LOSE_DISK -> {
                cluster.killNode(node);
                if (fault.kind() == FaultKind.STALE_DISK) {
                    processes.restoreDisk(node, copyDirectory);
                } else if (fault.kind() == FaultKind.LOSE_DISK) {
                    processes.wipeDisk(node);
                }
                yield () -> cluster.startNode(node);
            }
        };
    }

    private void measureRejoin(Node node, double endSeconds) {
        double undoneSeconds = clock.getRunSeconds();
        double deadlineSeconds = context.getWorkload().getDurationSeconds() + REJOIN_TIMEOUT_SECONDS;
        while (!monitor.hasRejoined(node, undoneSeconds)) {
            if (isFaulty(node) || !cluster.listGenerations().contains(node.generation())) {
                return;
            }
            if (clock.getRunSeconds() > deadlineSeconds) {
                context.observations().addInterval(Metric.REJOIN, endSeconds, Double.POSITIVE_INFINITY, 0);
                return;
            }
            RunClock.sleepSeconds(REJOIN_POLL_SECONDS);
        }
        context.observations().addInterval(Metric.REJOIN, endSeconds, clock.getRunSeconds(), 0);
    }

    private List<Node> resolveNodes(Event.Node role) {
        int generation = role == Event.Node.CANDIDATE_FOLLOWER
                ? monitor.getNewestRunningGeneration()
                : monitor.getActiveGeneration();
        List<Node> operators = Node.listOperators(context.deployment(), generation);
        if (role == Event.Node.ALL) {
            return operators;
        }
        if (role == Event.Node.CANDIDATE_FOLLOWER && generation == monitor.getActiveGeneration()) {
            return List.of();
        }
        // The newest term's view decides, because a leader that is cut off may still claim the role.
        int leaderId = monitor.getReports().values().stream()
                .filter(report ->
                        report.generation() == generation && report.log().leaderId() >= 0)
                .max(Comparator.comparingLong(OperatorReport::term))
                .map(report -> report.log().leaderId())
                .orElse(-1);
        List<Node> healthyNodes =
                operators.stream().filter(node -> !isFaulty(node)).toList();
        return Stream.concat(
                        healthyNodes.stream().filter(node -> (node.id() == leaderId) == (role == Event.Node.LEADER)),
                        // Without a majority there is no leader, and the remaining operator stands for both roles.
                        healthyNodes.stream())
                .limit(1)
                .toList();
    }

    private synchronized void setFaulty(Node node, boolean isFaulty) {
        if (isFaulty) {
            faultyNodes.add(node);
        } else {
            faultyNodes.remove(node);
        }
    }
}
