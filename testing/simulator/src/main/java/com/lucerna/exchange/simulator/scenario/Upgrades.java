package com.lucerna.exchange.simulator.scenario;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.SimulatedCluster;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/** Sequences of upgrades, with faults. */
final class Upgrades {
    /** What goes wrong at the chosen step. */
    enum HandoffFault {
        NONE,
        GREEN_ABSENT,
        GREEN_SLOW,
        GREEN_DIVERGENT,
        GREEN_KILLED,
        CLUSTERS_PARTITIONED,
        GREEN_CUT_OFF_FROM_GATEWAYS,
        BLUE_LEADER_KILLED,
        BLUE_LEADER_PAUSED,
        GREEN_LEADER_KILLED,
        GREEN_LEADER_PAUSED,
        REGISTRY_DOWN,
        CANCELLED
    }

    private static final long GAP_LIMIT_MS = 1_000;

    /** Exceeds the time that blue waits for green after SEAL. */
    private static final long MIN_FAULT_DURATION_MS = 300;

    private static final long MAX_FAULT_DURATION_MS = 4_000;
    private static final long MIXED_DURATION_MS = 6_000;
    private static final long RAISE_FAULTS_DURATION_MS = 1_000;

    /** After green's report these take the active cluster's majority away, so only healing ends the gap. */
    private static final Set<HandoffFault> MAJORITY_FAULTS =
            EnumSet.of(HandoffFault.GREEN_KILLED, HandoffFault.GREEN_SLOW, HandoffFault.GREEN_CUT_OFF_FROM_GATEWAYS);

    private Upgrades() {}

    static void runWithStepFaults(Simulation simulation) {
        for (int remaining = simulation.environment.scheduler().getRandom().nextInt(1, 4); remaining > 0; remaining--) {
            HandoffFault fault = simulation.injector.pickElement(List.of(HandoffFault.values()));
            Upgrade.Step step = simulation.injector.pickElement(List.of(Upgrade.Step.values()));
            runUpgrade(simulation, fault, step, simulation.injector.pickElement(List.of(0, 0, 0, 1, 2, 4)));
            RulesRaises.runWithRandomFault(simulation);
        }
    }

    /** Runs one upgrade with {@code fault} starting {@code delayMs} after {@code step}. Returns whether green took over. */
    static boolean runUpgrade(Simulation simulation, HandoffFault fault, Upgrade.Step step, long delayMs) {
        Scheduler scheduler = simulation.environment.scheduler();
        var upgrade = new Upgrade(simulation, drawOperatorCount(simulation));
        simulation.environment.checks().gaps.restartMeasurement();
        simulation.workload.setAnswerLimitMs(FaultSchedules.ANSWER_LIMIT_MS);
        long initialRefusedCount = simulation.workload.getRefusedCount();
        long initialDisconnectCount = simulation.workload.getDisconnectCount();
        if (fault != HandoffFault.GREEN_ABSENT) {
            upgrade.startGreen();
        }
        upgrade.announce();
        upgrade.runToStep(step);
        simulation.runForMs(delayMs);
        scheduler.writeTrace("FAULT " + fault + " at " + step);
        Runnable repair = injectFault(simulation, upgrade, fault);
        simulation.runForMs(scheduler.drawLogUniform(MIN_FAULT_DURATION_MS, MAX_FAULT_DURATION_MS));
        scheduler.writeTrace("REPAIR " + fault);
        repair.run();
        boolean isCommitted = upgrade.waitForOutcome();
        upgrade.finish(isCommitted);
        simulation.waitUntilHealthy();
        if (!isCommitted || !MAJORITY_FAULTS.contains(fault)) {
            simulation.checkGap(Promise.P9, "fault=" + fault + " step=" + step, GAP_LIMIT_MS);
        }
        long refusedCount = simulation.workload.getRefusedCount() - initialRefusedCount;
        long disconnectCount = simulation.workload.getDisconnectCount() - initialDisconnectCount;
        if (fault == HandoffFault.NONE && (!isCommitted || refusedCount > 0 || disconnectCount > 0)) {
            simulation
                    .environment
                    .checks()
                    .verdict
                    .report(
                            Promise.P9,
                            "an upgrade without a fault had isCommitted=" + isCommitted + " refusedCount="
                                    + refusedCount + " disconnectCount=" + disconnectCount);
        }
        return isCommitted;
    }

    private static Runnable injectFault(Simulation simulation, Upgrade upgrade, HandoffFault fault) {
        return switch (fault) {
            case NONE, GREEN_ABSENT -> () -> {};
            case GREEN_SLOW -> applyToAll(upgrade.green, operator -> operator.slowDisks(400, 400));
            case GREEN_DIVERGENT -> {
                Runnable disarm = applyToAll(upgrade.green, OperatorServer::divergeRepeatedly);
                simulation.workload.sendBurst(1);
                // Once green has taken over, a majority of it that agrees on a wrong result is beyond any check.
                upgrade.runToStep(Upgrade.Step.BLUE_COMMITTED);
                disarm.run();
                yield () -> {};
            }
            case GREEN_KILLED -> applyToAll(upgrade.green, OperatorServer::kill);
            case CLUSTERS_PARTITIONED ->
                simulation.injector.partitionHosts(upgrade.blue.listHosts(), upgrade.green.listHosts());
            case GREEN_CUT_OFF_FROM_GATEWAYS ->
                simulation.injector.partitionHosts(upgrade.green.listHosts(), simulation.listGatewayHosts());
            case BLUE_LEADER_KILLED -> applyToLeader(upgrade.blue, OperatorServer::kill);
            case BLUE_LEADER_PAUSED -> applyToLeader(upgrade.blue, OperatorServer::pause);
            case GREEN_LEADER_KILLED -> applyToLeader(upgrade.green, OperatorServer::kill);
            case GREEN_LEADER_PAUSED -> applyToLeader(upgrade.green, OperatorServer::pause);
            case REGISTRY_DOWN -> simulation.environment.registry().startOutage();
            case CANCELLED -> {
                upgrade.cancel();
                yield () -> {};
            }
        };
    }

    private static Runnable applyToAll(SimulatedCluster cluster, Function<OperatorServer, Runnable> fault) {
        return FaultInjector.combineActions(
                cluster.getOperators().stream().map(fault).toList());
    }

    private static Runnable applyToLeader(SimulatedCluster cluster, Function<OperatorServer, Runnable> fault) {
        return fault.apply(Objects.requireNonNullElse(
                cluster.findLeader(), cluster.getOperators().getFirst()));
    }

    static void runWithMixedFaults(Simulation simulation) {
        var upgrade = new Upgrade(simulation, drawOperatorCount(simulation));
        upgrade.startGreen();
        upgrade.announce();
        Scheduler scheduler = simulation.environment.scheduler();
        // Faults that start early nearly always cause an abort, so half of the runs start them near the boundary.
        upgrade.runToStep(
                scheduler.getRandom().nextBoolean()
                        ? Upgrade.Step.BEFORE_ANNOUNCEMENT
                        : simulation.injector.pickElement(List.of(Upgrade.Step.values())));
        simulation.runForMs(
                FaultSchedules.scheduleMixedFaults(simulation, scheduler.drawLogUniform(500, MIXED_DURATION_MS)));
        upgrade.finish(upgrade.waitForOutcome());

        long durationMs = FaultSchedules.scheduleMixedFaults(simulation, RAISE_FAULTS_DURATION_MS);
        scheduler.scheduleAfterMs(
                scheduler.getRandom().nextLong(RAISE_FAULTS_DURATION_MS),
                () -> RulesRaises.requestUntilRaised(simulation));
        simulation.runForMs(durationMs);
        RulesRaises.waitUntilRaised(simulation);
    }

    static void runWithLostDisk(Simulation simulation) {
        var upgrade = new Upgrade(simulation, drawOperatorCount(simulation));
        upgrade.startGreen();
        upgrade.announce();
        SimulatedCluster cluster = simulation.injector.pickElement(List.of(upgrade.blue, upgrade.green));
        Upgrade.Step step = simulation.injector.pickElement(List.of(Upgrade.Step.values()));
        Scheduler scheduler = simulation.environment.scheduler();
        LostDiskSchedule.runOn(simulation, cluster, () -> {
            upgrade.runToStep(step);
            // While green is cut off, blue cannot learn from it that the lost entries included COMMIT.
            if (cluster.equals(upgrade.blue) && scheduler.getRandom().nextBoolean()) {
                scheduler.scheduleAfterMs(
                        scheduler.drawLogUniform(100, 4_000),
                        simulation.injector.partitionHosts(
                                upgrade.green.listHosts(),
                                simulation.listServerHosts().stream()
                                        .filter(host ->
                                                !upgrade.green.listHosts().contains(host))
                                        .toList()));
            }
        });
        upgrade.finish(upgrade.waitForOutcome());
        RulesRaises.runWithRandomFault(simulation);
    }

    private static int drawOperatorCount(Simulation simulation) {
        return simulation.injector.pickElement(List.of(3, 3, 5));
    }
}
