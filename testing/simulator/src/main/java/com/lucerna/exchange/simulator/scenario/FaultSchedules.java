package com.lucerna.exchange.simulator.scenario;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.simulator.check.AcknowledgmentGaps;
import com.lucerna.exchange.simulator.cluster.SimulatedCluster;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The two ways in which random faults follow one another. */
final class FaultSchedules {
    private static final int SINGLE_FAULT_COUNT = 4;
    private static final long MAX_FAULT_DURATION_MS = 3_500;

    /** Exceeds the timeouts of links and of gateway shards. */
    private static final long LONG_FAULT_DURATION_MS = 18_000;

    /** While its gateway works, a request is answered this soon even without a majority (P10). */
    static final long ANSWER_LIMIT_MS = 1_000;

    /** The required gap when a leader dies or freezes. */
    private static final long FAILOVER_GAP_LIMIT_MS = 300;

    private static final long OTHER_GAP_LIMIT_MS = 1_000;
    private static final Set<Fault> FAILOVER_FAULTS =
            EnumSet.of(Fault.KILL, Fault.POWER_LOSS, Fault.TORN_WRITE, Fault.PAUSE, Fault.ISOLATE, Fault.WIPE_DISK);

    private FaultSchedules() {}

    /** One fault at a time, which leaves a majority up and connected, so acknowledgments must go on (P8). */
    static void runSingleFaults(Simulation simulation) {
        List<Fault> faults = Stream.of(Fault.values())
                .filter(fault -> fault.getTarget() != Fault.Target.CLUSTER)
                .toList();
        Scheduler scheduler = simulation.environment.scheduler();
        AcknowledgmentGaps gaps = simulation.environment.checks().gaps;
        // The set-up needs only a majority, and an operator that has not started yet would be a second fault.
        simulation.waitUntilHealthy();
        for (int count = 0; count < SINGLE_FAULT_COUNT; count++) {
            SimulatedCluster cluster = simulation.getActiveCluster();
            cluster.saveDiskImages();
            simulation.runForMs(scheduler.drawLogUniform(20, 1_000));
            Fault fault = simulation.injector.pickElement(faults);
            gaps.restartMeasurement();
            Runnable repair =
                    simulation.injector.injectFault(fault, cluster, simulation.injector.pickOperator(cluster));
            simulation.runForMs(scheduler.drawLogUniform(5, MAX_FAULT_DURATION_MS));
            repair.run();
            simulation.waitUntilHealthy();
            // While one gateway is gone, all traders may happen to be waiting for it.
            if (!fault.delaysClients() || fault == Fault.CLIENT_RECONNECT) {
                long limitMs = FAILOVER_FAULTS.contains(fault) ? FAILOVER_GAP_LIMIT_MS : OTHER_GAP_LIMIT_MS;
                simulation.checkGap(Promise.P8, "fault=" + fault, limitMs);
            }
        }
    }

    /**
     * Schedules overlapping faults on any cluster for {@code durationMs}, and returns the time from now by which all are
     * repaired. Each run draws from its own random subset of the kinds, so that rare combinations repeat within it.
     */
    static long scheduleMixedFaults(Simulation simulation, long durationMs) {
        Scheduler scheduler = simulation.environment.scheduler();
        RandomGenerator random = scheduler.getRandom();
        boolean hasRollbacks = random.nextInt(3) == 0;
        double keptShare = random.nextDouble(0.1, 0.7);
        List<Fault> faults = new ArrayList<>(List.of(hasRollbacks ? Fault.ROLL_BACK_DISK : Fault.KILL));
        for (Fault fault : Fault.values()) {
            if (random.nextDouble() < keptShare && (hasRollbacks || !fault.canRollBack())) {
                faults.add(fault);
            }
        }
        long maxIntervalMs = scheduler.drawLogUniform(300, 2_000);
        long maxDurationMs =
                random.nextInt(8) == 0 ? LONG_FAULT_DURATION_MS : Math.min(MAX_FAULT_DURATION_MS, 2 * maxIntervalMs);
        if (faults.stream().noneMatch(Fault::delaysClients)) {
            simulation.workload.setAnswerLimitMs(ANSWER_LIMIT_MS);
        }
        long endMs = durationMs;
        for (long timeMs = 0; timeMs < durationMs; timeMs += scheduler.drawLogUniform(5, maxIntervalMs)) {
            Fault fault = simulation.injector.pickElement(faults);
            long faultDurationMs = scheduler.drawLogUniform(2, maxDurationMs);
            endMs = Math.max(endMs, timeMs + faultDurationMs);
            scheduler.scheduleAfterMs(timeMs, () -> {
                SimulatedCluster cluster = simulation.injector.pickElement(simulation.listLiveClusters());
                Runnable repair =
                        simulation.injector.injectFault(fault, cluster, simulation.injector.pickOperator(cluster));
                scheduler.scheduleAfterMs(faultDurationMs, repair);
                if (hasRollbacks && random.nextInt(3) == 0) {
                    cluster.saveDiskImages();
                }
            });
        }
        return endMs;
    }
}
