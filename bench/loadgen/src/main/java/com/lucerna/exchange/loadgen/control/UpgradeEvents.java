package com.lucerna.exchange.loadgen.control;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.faults.DivergentOperator;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.upgrade.Upgrade;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.workload.Event;
import com.lucerna.exchange.operator.OperatorReport;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/** Carries out the upgrade events through the administrator's procedure. Thread-safe. */
final class UpgradeEvents {
    private static final int DIVERGENT_FILL_INTERVAL = 10_000;
    private static final Duration CHECKPOINT_TIMEOUT = Duration.ofMinutes(5);

    private final RunContext context;
    private final LocalCluster cluster;
    private final Upgrade upgrade;
    private final ClusterMonitor monitor;
    private final RegistryMonitor registry;
    private int preparedGeneration;

    UpgradeEvents(RunContext context, LocalCluster cluster, ClusterMonitor monitor, RegistryMonitor registry) {
        this.context = context;
        this.cluster = cluster;
        this.monitor = monitor;
        this.registry = registry;
        upgrade = new Upgrade(cluster);
    }

    /** Creates the first candidate's keys and disks before the run, as new machines would have them. */
    synchronized void prepareStandby() {
        preparedGeneration = createStandby();
    }

    synchronized void startStandby(Event.StartCandidate event) {
        long fromEpoch = monitor.convertEpoch(event.fromEpoch());
        if (!Waits.pollUntil(CHECKPOINT_TIMEOUT, () -> registry.getLatestEpoch() >= fromEpoch)) {
            context.observations()
                    .addMissedExpectation("start_candidate: from_epoch=" + event.fromEpoch() + " was not registered");
            return;
        }
        int generation = preparedGeneration != 0 ? preparedGeneration : createStandby();
        preparedGeneration = 0;
        monitor.addStandby(generation, context.clock().getRunSeconds(), !event.isDivergent());
        cluster.startGeneration(
                generation,
                event.isDivergent()
                        ? DivergentOperator.createLauncher(DIVERGENT_FILL_INTERVAL)
                        : JavaLauncher.forThisBuild());
    }

    synchronized void stopStandby() {
        int generation = monitor.getNewestRunningGeneration();
        if (generation == monitor.getActiveGeneration()) {
            context.observations().addMissedExpectation("stop_candidate: there is no candidate");
            return;
        }
        if (upgrade.findPendingAnnouncement()
                .filter(pending -> pending.cluster().generation() == generation)
                .isPresent()) {
            upgrade.abort();
        }
        upgrade.retire(generation);
        monitor.removeStandby(generation);
    }

    synchronized void requestHandoff(Event.RequestHandoff event) {
        try {
            int generation = monitor.getNewestRunningGeneration();
            if (generation == monitor.getActiveGeneration()) {
                throw new UserInputException("no candidate is running");
            }
            upgrade.announce(generation, monitor.convertEpoch(event.epoch()) + 1);
        } catch (UserInputException e) {
            if (event.isHandoffExpected()) {
                context.observations()
                        .addMissedExpectation(
                                "request_handoff: epoch=" + event.epoch() + " was refused: " + e.getMessage());
            }
        }
    }

    /** Stops each old cluster that reports that it is no longer needed. */
    void retireOldClusters() {
        monitor.getReports().values().stream()
                .filter(report -> report.handoff().canShutDown() && report.generation() < monitor.getActiveGeneration())
                .mapToInt(OperatorReport::generation)
                .distinct()
                .filter(cluster.listGenerations()::contains)
                .forEach(cluster::retireGeneration);
    }

    void checkExpectations() {
        List<Event.RequestHandoff> requests = context.getWorkload().listActions(Event.RequestHandoff.class);
        for (long epoch :
                requests.stream().map(Event.RequestHandoff::epoch).distinct().toList()) {
            boolean isExpected =
                    requests.stream().anyMatch(request -> request.epoch() == epoch && request.isHandoffExpected());
            if (monitor.hasHandedOff(monitor.convertEpoch(epoch) + 1) != isExpected) {
                String reasons = monitor.getReports().values().stream()
                        .map(report -> report.handoff().abortReason())
                        .distinct()
                        .collect(Collectors.joining(" "))
                        .strip();
                context.observations()
                        .addMissedExpectation("request_handoff: epoch=" + epoch + " did not end as expect="
                                + (isExpected ? "handoff" : "no_handoff")
                                + (reasons.isEmpty() ? "" : "; the last abort: " + reasons));
            }
        }
    }

    private int createStandby() {
        List<String> hosts =
                Collections.nCopies(context.getWorkload().cluster().operatorCount(), DeploymentPlan.LOOPBACK);
        return upgrade.createStandby(hosts).generation();
    }
}
