package com.lucerna.exchange.simulator.scenario;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.SimulatedCluster;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Objects;

/** The second step of an upgrade, with faults. */
final class RulesRaises {
    /** What goes wrong after the administrator's request. */
    enum RaiseFault {
        NONE,
        LEADER_KILLED,
        LEADER_PAUSED,
        LEADER_POWER_CUT,
        CLUSTER_POWER_CUT
    }

    /** Exceeds the number of events from the request until the leader takes inputs again. */
    static final int MAX_DELAY_EVENTS = 400;

    private static final long GAP_LIMIT_MS = 1_000;
    private static final long REPETITION_INTERVAL_MS = 200;
    private static final long FAULT_DURATION_MS = 1_200;

    private RulesRaises() {}

    static void runWithRandomFault(Simulation simulation) {
        runRaise(
                simulation,
                simulation.injector.pickElement(List.of(RaiseFault.values())),
                simulation.environment.scheduler().drawLogUniform(1, MAX_DELAY_EVENTS));
    }

    /** Raises earlier rules to the current ones, with {@code fault} starting {@code delayEvents} after the first request. */
    static void runRaise(Simulation simulation, RaiseFault fault, long delayEvents) {
        if (simulation.rulesVersion == RulesVersion.CURRENT) {
            return;
        }
        Scheduler scheduler = simulation.environment.scheduler();
        SimulatedCluster cluster = simulation.getActiveCluster();
        simulation.waitUntilHealthy();
        simulation.waitUntil("a leader", () -> cluster.findLeader() != null);
        OperatorServer leader = Objects.requireNonNull(cluster.findLeader());
        simulation.environment.checks().gaps.restartMeasurement();
        long initialErrorCount = countErrors(simulation);

        requestUntilRaised(simulation);
        long faultEventCount = scheduler.getEventCount() + delayEvents;
        scheduler.runUntil(() -> scheduler.getEventCount() >= faultEventCount, Simulation.HEALING_TIMEOUT_MS);
        scheduler.writeTrace("FAULT " + fault + " in the raise of the rules");
        Runnable repair = switch (fault) {
            case NONE -> () -> {};
            case LEADER_KILLED -> leader.kill();
            case LEADER_PAUSED -> leader.pause();
            case LEADER_POWER_CUT -> leader.cutPower();
            case CLUSTER_POWER_CUT ->
                FaultInjector.combineActions(cluster.getOperators().stream()
                        .map(OperatorServer::cutPower)
                        .toList());
        };
        simulation.runForMs(fault == RaiseFault.NONE ? 0 : FAULT_DURATION_MS);
        repair.run();
        waitUntilRaised(simulation);

        if (fault != RaiseFault.CLUSTER_POWER_CUT) {
            simulation.checkGap(Promise.P9, "a raise of the rules and fault=" + fault, GAP_LIMIT_MS);
        }
        long errorCount = countErrors(simulation) - initialErrorCount;
        if (fault == RaiseFault.NONE && errorCount > 0) {
            simulation
                    .environment
                    .checks()
                    .verdict
                    .report(Promise.P9, "a raise without a fault had " + errorCount + " refusals and disconnects");
        }
    }

    private static long countErrors(Simulation simulation) {
        return simulation.workload.getRefusedCount() + simulation.workload.getDisconnectCount();
    }

    /** Repeats the request in the background, as the command does. */
    static void requestUntilRaised(Simulation simulation) {
        if (!isRaised(simulation)) {
            simulation
                    .getActiveCluster()
                    .getOperators()
                    .forEach(operator -> operator.requestRulesRaise(RulesVersion.CURRENT));
            simulation
                    .environment
                    .scheduler()
                    .scheduleAfterMs(REPETITION_INTERVAL_MS, () -> requestUntilRaised(simulation));
        }
    }

    static void waitUntilRaised(Simulation simulation) {
        simulation.waitUntil("a leader with the raised rules", () -> isRaised(simulation));
        simulation.rulesVersion = RulesVersion.CURRENT;
        simulation.waitUntilHealthy();
    }

    private static boolean isRaised(Simulation simulation) {
        return simulation
                .getActiveCluster()
                .listReports()
                .anyMatch(report -> report.role() == OperatorRole.LEADER
                        && report.execution().rulesVersion() == RulesVersion.CURRENT);
    }
}
