package com.lucerna.exchange.simulator.scenario;

import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.Server;
import com.lucerna.exchange.simulator.cluster.SimulatedCluster;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The hardest case for recovery, which random faults seldom reach: a bare majority holds the latest entries, then one of
 * it loses them while the rest of it is unreachable, and the operators that lagged come back.
 */
final class LostDiskSchedule {
    private static final List<Fault> LAG_FAULTS =
            List.of(Fault.KILL, Fault.ISOLATE_FROM_PEERS, Fault.PAUSE, Fault.POWER_LOSS);
    private static final List<Fault> LOSS_FAULTS =
            List.of(Fault.ROLL_BACK_DISK, Fault.ROLL_BACK_DISK, Fault.WIPE_DISK, Fault.FLIP_DISK_BIT);
    private static final List<Fault> ABSENCE_FAULTS =
            List.of(Fault.KILL, Fault.PAUSE, Fault.ISOLATE, Fault.ISOLATE_FROM_PEERS, Fault.BLOCK_OUTBOUND);

    private static final List<Fault> CONCURRENT_FAULTS = List.of(
            Fault.GATEWAY_KILL,
            Fault.GATEWAY_PAUSE,
            Fault.GATEWAY_PARTITION,
            Fault.ISOLATE_FROM_GATEWAYS,
            Fault.CLOCK_FORWARD,
            Fault.CLOCK_BACKWARD);

    private LostDiskSchedule() {}

    /** {@code advanceToLoss} runs the simulation from the start of the lag to the moment of the loss. */
    static void runOn(Simulation simulation, SimulatedCluster cluster, Runnable advanceToLoss) {
        Scheduler scheduler = simulation.environment.scheduler();
        FaultInjector injector = simulation.injector;
        List<OperatorServer> operators = new ArrayList<>(cluster.getOperators());
        Collections.shuffle(operators, scheduler.getRandom());
        int lagCount = operators.size() / 2;
        OperatorServer victim = operators.get(lagCount);
        List<OperatorServer> holders = operators.subList(lagCount + 1, operators.size());

        cluster.saveDiskImages();
        Runnable endLag = injectOnEach(injector, LAG_FAULTS, cluster, operators.subList(0, lagCount));
        advanceToLoss.run();
        // Outputs that are still in flight from a holder reach the gateways only after the recovery.
        Runnable releaseOutputs = injector.blockRoutes(
                scheduler.getRandom().nextInt(3) == 0
                        ? holders.stream().map(Server::getHost).toList()
                        : List.of(),
                simulation.gateways.stream().map(Server::getHost).toList());
        simulation.runForMs(scheduler.getRandom().nextBoolean() ? 0 : scheduler.drawLogUniform(1, 50));
        Runnable endAbsence = injectOnEach(injector, ABSENCE_FAULTS, cluster, holders);
        for (int count = scheduler.getRandom().nextInt(4); count > 0; count--) {
            scheduler.scheduleAfterMs(
                    scheduler.drawLogUniform(1, 6_000),
                    injector.injectFault(injector.pickElement(CONCURRENT_FAULTS), cluster, victim));
        }
        injector.injectFault(injector.pickElement(LOSS_FAULTS), cluster, victim).run();
        scheduler.scheduleAfterMs(scheduler.drawLogUniform(1, 50), endLag);
        scheduler.scheduleAfterMs(scheduler.drawLogUniform(10, 2_000), releaseOutputs);
        simulation.runForMs(scheduler.drawLogUniform(100, 6_000));
        endAbsence.run();
    }

    private static Runnable injectOnEach(
            FaultInjector injector, List<Fault> faults, SimulatedCluster cluster, List<OperatorServer> operators) {
        return FaultInjector.combineActions(operators.stream()
                .map(operator -> injector.injectFault(injector.pickElement(faults), cluster, operator))
                .toList());
    }
}
