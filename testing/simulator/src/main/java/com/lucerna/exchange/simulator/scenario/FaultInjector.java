package com.lucerna.exchange.simulator.scenario;

import static java.util.Objects.requireNonNull;

import com.lucerna.exchange.simulator.cluster.GatewayServer;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.SimulatedCluster;
import com.lucerna.exchange.simulator.engine.DivergentEngine;
import com.lucerna.exchange.simulator.runtime.Host;
import com.lucerna.exchange.simulator.runtime.NetworkFabric;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import com.lucerna.exchange.simulator.runtime.SimulatedDisk;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Applies faults to a simulation. Each returns the action that ends it. */
public final class FaultInjector {

    private static final long MAX_THREAD_STALL_MS = 600;
    private static final long MAX_MEAN_CPU_WAIT_MS = 200;
    private static final long MAX_BURST_BATCH_COUNT = 1_500;
    private static final long MAX_CLOCK_JUMP_MS = 86_400_000;

    private final Simulation simulation;
    private final Scheduler scheduler;
    private final NetworkFabric fabric;
    private final RandomGenerator random;
    private final Map<Fault, Integer> counts = new EnumMap<>(Fault.class);

    FaultInjector(Simulation simulation) {
        this.simulation = simulation;
        scheduler = simulation.environment.scheduler();
        fabric = simulation.environment.fabric();
        random = scheduler.getRandom().split();
    }

    public Map<Fault, Integer> getCounts() {
        return counts;
    }

    /** Picks the leader with the probability of all followers together. */
    OperatorServer pickOperator(SimulatedCluster cluster) {
        OperatorServer leader = cluster.findLeader();
        return leader != null && random.nextBoolean() ? leader : pickElement(cluster.getOperators());
    }

    <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /**
     * Applies {@code fault} to {@code operator}, to its cluster, or to a random gateway. It does nothing if the fault
     * would leave fewer than a majority of intact disks or a second divergent operator, which no protocol survives.
     */
    public Runnable injectFault(Fault fault, SimulatedCluster cluster, OperatorServer operator) {
        boolean isDivergence = fault == Fault.DIVERGE_OUTPUT || fault == Fault.DIVERGE_STATE;
        if ((fault.losesData() && !cluster.tryLoseDisk(operator)) || (isDivergence && !cluster.tryDiverge(operator))) {
            return () -> {};
        }
        counts.merge(fault, 1, Integer::sum);
        GatewayServer gateway = pickElement(simulation.gateways);
        String description = fault
                + switch (fault.getTarget()) {
                    case OPERATOR -> " " + operator;
                    case GATEWAY -> " " + gateway;
                    case CLUSTER, OTHER -> "";
                };
        scheduler.writeTrace("FAULT " + description + " (leader: " + cluster.findLeader() + ")");
        if (fault.canRollBack()) {
            simulation.environment.executions().allowRevokedCommits();
        }
        Runnable repair = applyFault(fault, cluster, operator, gateway);
        return () -> {
            scheduler.writeTrace("REPAIR " + description);
            repair.run();
        };
    }

    private Runnable applyFault(Fault fault, SimulatedCluster cluster, OperatorServer operator, GatewayServer gateway) {
        List<Host> self = List.of(operator.getHost());
        List<Host> others = simulation.listServerHosts();
        return switch (fault) {
            case KILL -> operator.kill();
            case POWER_LOSS -> operator.cutPower();
            case TORN_WRITE -> operator.failNextWrite(SimulatedDisk.PendingFault.POWER_LOSS);
            case IO_ERROR -> operator.failNextWrite(SimulatedDisk.PendingFault.IO_ERROR);
            case PAUSE -> operator.pause();
            case ISOLATE -> partitionHosts(self, others);
            case ISOLATE_FROM_PEERS -> partitionHosts(self, cluster.listHosts());
            case ISOLATE_FROM_GATEWAYS -> blockRandomDirections(self, simulation.listGatewayHosts());
            case THROTTLE_CPU -> {
                long runMs = scheduler.drawLogUniform(2, 12);
                yield operator.throttleCpu(runMs, 10 * runMs);
            }
            case CAP_LINK -> operator.capLink(scheduler.drawLogUniform(10_000, 200_000));
            case BLOCK_INBOUND -> blockRoutes(others, self);
            case BLOCK_OUTBOUND -> blockRoutes(self, others);
            case BLOCK_ONE_PEER -> blockRandomDirections(self, List.of(pickElement(cluster.listHosts())));
            case RESET_CONNECTIONS -> {
                fabric.resetConnections(operator.getHost(), _ -> random.nextBoolean());
                yield () -> {};
            }
            case SLOW_DISK ->
                operator.slowDisks(scheduler.drawLogUniform(1, 1_000), scheduler.drawLogUniform(1, 1_000));
            case STALL_THREAD -> operator.stallRandomThread(scheduler.drawLogUniform(5, MAX_THREAD_STALL_MS));
            case REQUEST_BURST -> {
                simulation.workload.sendBurst((int) scheduler.drawLogUniform(10, MAX_BURST_BATCH_COUNT));
                yield () -> {};
            }
            case FULL_DISK -> operator.fillDisks();
            case CLOCK_FORWARD -> shiftClock(operator.getHost(), scheduler.drawLogUniform(10, MAX_CLOCK_JUMP_MS));
            case CLOCK_BACKWARD -> shiftClock(operator.getHost(), -scheduler.drawLogUniform(10, MAX_CLOCK_JUMP_MS));
            case WIPE_DISK -> operator.wipeDisks();
            case ROLL_BACK_DISK -> operator.rollBackDisks();
            case FLIP_DISK_BIT -> random.nextBoolean() ? operator.flipLogBit() : operator.flipSnapshotBit();
            case DIVERGE_OUTPUT -> operator.diverge(DivergentEngine.Divergence.OUTPUT);
            case DIVERGE_STATE -> operator.diverge(DivergentEngine.Divergence.STATE);
            case CLUSTER_POWER_LOSS -> cutClusterPower(cluster);
            case CLUSTER_PARTITION -> {
                Map<Boolean, List<Host>> sides =
                        cluster.listHosts().stream().collect(Collectors.partitioningBy(_ -> random.nextBoolean()));
                yield blockRandomDirections(requireNonNull(sides.get(true)), requireNonNull(sides.get(false)));
            }
            case CLUSTER_CPU_STARVATION -> {
                long meanWaitMs = scheduler.drawLogUniform(2, MAX_MEAN_CPU_WAIT_MS);
                yield combineActions(cluster.getOperators().stream()
                        .map(member -> member.starveCpus(meanWaitMs))
                        .toList());
            }
            case GATEWAY_KILL -> gateway.kill();
            case GATEWAY_POWER_LOSS -> gateway.cutPower();
            case GATEWAY_PAUSE -> gateway.pause();
            case GATEWAY_DRAIN -> gateway.drain();
            case GATEWAY_PARTITION ->
                blockRandomDirections(List.of(gateway.getHost()), random.nextBoolean() ? self : cluster.listHosts());
            case CLIENT_PARTITION ->
                blockRandomDirections(List.of(gateway.getHost()), List.of(pickElement(simulation.workload.getHosts())));
            case CLIENT_RECONNECT -> {
                simulation.workload.reconnectRandomTrader();
                yield () -> {};
            }
            case REGISTRY_OUTAGE -> simulation.environment.registry().startOutage();
            case REGISTRY_WIPE_DISK, REGISTRY_ROLL_BACK_DISK ->
                simulation.environment.registry().restartWithLostEntries(fault == Fault.REGISTRY_WIPE_DISK);
            case REGISTRY_LOST_REPLIES -> simulation.environment.registry().startLosingReplies();
        };
    }

    /** The operators come back one by one, within half a second of the repair. */
    private Runnable cutClusterPower(SimulatedCluster cluster) {
        List<Runnable> restarts =
                cluster.getOperators().stream().map(OperatorServer::cutPower).toList();
        return () -> restarts.forEach(restart -> scheduler.scheduleAfterMs(scheduler.drawLogUniform(1, 500), restart));
    }

    private static Runnable shiftClock(Host host, long offsetMs) {
        host.setClockOffsetMs(offsetMs);
        return () -> host.setClockOffsetMs(0);
    }

    private Runnable blockRandomDirections(List<Host> first, List<Host> second) {
        return switch (random.nextInt(4)) {
            case 0 -> blockRoutes(first, second);
            case 1 -> blockRoutes(second, first);
            default -> partitionHosts(first, second);
        };
    }

    public Runnable partitionHosts(List<Host> first, List<Host> second) {
        return combineActions(List.of(blockRoutes(first, second), blockRoutes(second, first)));
    }

    public Runnable blockRoutes(List<Host> sources, List<Host> targets) {
        return combineActions(sources.stream()
                .flatMap(source -> targets.stream().map(target -> fabric.blockRoute(source, target)))
                .toList());
    }

    static Runnable combineActions(List<Runnable> actions) {
        return () -> actions.forEach(Runnable::run);
    }
}
