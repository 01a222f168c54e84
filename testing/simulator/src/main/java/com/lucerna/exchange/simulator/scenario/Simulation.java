package com.lucerna.exchange.simulator.scenario;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.gateway.cluster.ClusterDirectory;
import com.lucerna.exchange.gateway.cluster.ClusterEndpoints;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryStatus;
import com.lucerna.exchange.simulator.check.Checks;
import com.lucerna.exchange.simulator.check.Verdict;
import com.lucerna.exchange.simulator.cluster.Environment;
import com.lucerna.exchange.simulator.cluster.ExchangeIdentity;
import com.lucerna.exchange.simulator.cluster.GatewayServer;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.PlantedBug;
import com.lucerna.exchange.simulator.cluster.Shape;
import com.lucerna.exchange.simulator.cluster.SimulatedCluster;
import com.lucerna.exchange.simulator.cluster.SimulatedRegistry;
import com.lucerna.exchange.simulator.engine.ExecutionHistory;
import com.lucerna.exchange.simulator.runtime.Host;
import com.lucerna.exchange.simulator.runtime.NetworkFabric;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import com.lucerna.exchange.simulator.workload.Workload;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run: an exchange whose size, speeds, workload and faults all derive from a seed. */
public final class Simulation {
    /** A simulation has thousands of memory mappings, and Linux limits a process to 65,530 by default. */
    public static final int DEFAULT_THREAD_COUNT = Math.min(Runtime.getRuntime().availableProcessors(), 16);

    static final long HEALING_TIMEOUT_MS = 30_000;
    private static final long ARCHIVE_REPORT_INTERVAL_MS = 200;

    final Environment environment;
    final Workload workload;
    final FaultInjector injector;
    final List<GatewayServer> gateways = new ArrayList<>();

    private final Scheduler scheduler;
    private final Verdict verdict;
    private final List<SimulatedCluster> clusters = new ArrayList<>();

    /** The clusters that are not shut down, the active one among them. */
    private final List<SimulatedCluster> liveClusters = new ArrayList<>();

    /** Of the manifest that the gateways have. */
    long gatewayMembershipVersion;

    /** The rules in force, as the administrator knows them. */
    int rulesVersion;

    private List<ClusterEndpoints> endpoints = List.of();
    private SimulatedCluster activeCluster;
    private int committedUpgradeCount;
    private int abortedUpgradeCount;

    private Simulation(long seed, Shape shape, int rulesVersion, PlantedBug plantedBug, @Nullable PrintWriter trace) {
        this.rulesVersion = rulesVersion;
        scheduler = new Scheduler(seed, trace);
        scheduler.writeTrace(shape.toString());
        var fabric = new NetworkFabric(scheduler);
        fabric.setLatencyNs(shape.latencyNs());
        var checks = new Checks(scheduler);
        verdict = checks.verdict;
        var identity = new ExchangeIdentity(shape.epochLengthMs(), shape.shardCounts());
        ClusterConfig config = identity.createClusterConfig(1, 0, rulesVersion, shape.operatorCount());
        var registry = new SimulatedRegistry(
                identity, config, verdict, scheduler.getRandom().split());
        environment = new Environment(
                shape, scheduler, fabric, checks, new ExecutionHistory(verdict), identity, registry, plantedBug);
        activeCluster = addCluster(config, null);
        var directory = new ClusterDirectory() {
            @Override
            public List<ClusterEndpoints> getClusters() {
                return endpoints;
            }

            @Override
            public long getMembershipVersion() {
                return gatewayMembershipVersion;
            }
        };
        for (int index = 0; index < shape.shardCounts().size(); index++) {
            gateways.add(new GatewayServer(environment, index, directory));
        }
        workload = new Workload(environment);
        injector = new FaultInjector(this);
    }

    /** Runs one seed. With {@code trace}, it prints each fault, start and login. */
    public static RunResult runScenario(
            long seed, Scenario scenario, PlantedBug plantedBug, @Nullable PrintWriter trace) {
        Shape shape = Shape.drawShape(seed);
        return runScript(
                seed,
                scenario.hasSites() ? Sites.extendShape(shape) : shape,
                scenario.getFirstRulesVersion(),
                plantedBug,
                trace,
                simulation -> {
                    simulation.workload.setTrading(true);
                    scenario.runOn(simulation);
                });
    }

    /** Sets the exchange up, runs {@code script}, waits for the cluster to heal and checks its final state. */
    static RunResult runScript(
            long seed,
            Shape shape,
            int rulesVersion,
            PlantedBug plantedBug,
            @Nullable PrintWriter trace,
            Consumer<Simulation> script) {
        var simulation = new Simulation(seed, shape, rulesVersion, plantedBug, trace);
        try {
            simulation.gateways.forEach(GatewayServer::start);
            simulation.startCluster(simulation.activeCluster);
            simulation.workload.setUpExchange();
            script.accept(simulation);
            simulation.waitUntilHealthy();
            if (simulation.activeCluster.listReports().anyMatch(Simulation::isArchiveAwaited)) {
                simulation.runArchive();
            }
            long epoch = simulation
                    .activeCluster
                    .listReports()
                    .mapToLong(OperatorReport::epoch)
                    .max()
                    .orElseThrow();
            simulation.workload.checkFinalState();
            simulation.waitUntil(
                    "every operator to reproduce a checkpoint from epoch=" + epoch,
                    () -> simulation.activeCluster.matchesAllReports(
                            report -> report.snapshots().reproducedEpoch() >= epoch));
            return simulation.createResult(seed);
        } catch (Verdict.RunFailedException _) {
            simulation.traceReports();
            return simulation.createResult(seed);
        } catch (RuntimeException failure) {
            simulation.verdict.reportFailure("the run", failure);
            return simulation.createResult(seed);
        } finally {
            simulation.clusters.forEach(cluster -> cluster.getOperators().forEach(OperatorServer::kill));
            simulation.environment.registry().close();
        }
    }

    private static boolean isArchiveAwaited(OperatorReport report) {
        return report.archives().watermark().awaitsArchive();
    }

    /** Ends an outage of the archive for the rest of the run, so that checkpoints are registered. */
    void runArchive() {
        liveClusters.forEach(cluster -> cluster.getOperators().forEach(OperatorServer::reportArchivedLog));
        scheduler.scheduleAfterMs(ARCHIVE_REPORT_INTERVAL_MS, this::runArchive);
    }

    private void traceReports() {
        if (scheduler.isTracing()) {
            liveClusters.stream()
                    .flatMap(SimulatedCluster::listReports)
                    .forEach(report -> scheduler.writeTrace(report.toJson()));
        }
    }

    private RunResult createResult(long seed) {
        Registry registry = environment.registry().getReliableAccess();
        return new RunResult(
                seed,
                verdict.getLog().getViolations(),
                scheduler.getNowMs(),
                scheduler.getEventCount(),
                environment.checks().gaps.getAcknowledgedCount(),
                workload.getRefusedCount(),
                workload.getUnknownCount(),
                workload.getLiquidationCount(),
                registry.getCheckpoints(RegistryStatus.NO_EPOCH, Registry.MAX_PAGE_LENGTH)
                        .size(),
                committedUpgradeCount,
                abortedUpgradeCount,
                injector.getCounts());
    }

    private SimulatedCluster addCluster(ClusterConfig config, @Nullable SimulatedCluster source) {
        var cluster = new SimulatedCluster(environment, config, source);
        clusters.add(cluster);
        liveClusters.add(cluster);
        endpoints = clusters.stream().map(SimulatedCluster::getEndpoints).toList();
        return cluster;
    }

    /** Creates the next generation, which takes over from the active cluster, without starting it. */
    SimulatedCluster createStandby(int operatorCount, boolean adoptsState, int rulesVersion) {
        ClusterConfig config = environment
                .identity()
                .createClusterConfig(
                        clusters.size() + 1, activeCluster.getConfig().generation(), rulesVersion, operatorCount);
        return addCluster(
                new ClusterConfig(
                        config.formatVersion(),
                        config.generation(),
                        config.sourceGeneration(),
                        config.rulesVersion(),
                        config.electionTimeoutMs(),
                        adoptsState,
                        config.operators()),
                activeCluster);
    }

    void startCluster(SimulatedCluster cluster) {
        for (OperatorServer operator : cluster.getOperators()) {
            scheduler.scheduleAfterMs(scheduler.drawLogUniform(1, 200), operator::start);
        }
    }

    void shutDownCluster(SimulatedCluster cluster) {
        scheduler.writeTrace("shutting down generation=" + cluster.getConfig().generation());
        liveClusters.remove(cluster);
        cluster.getOperators().forEach(OperatorServer::kill);
    }

    void recordOutcome(SimulatedCluster candidate, boolean isCommitted) {
        scheduler.writeTrace(
                "the handoff to generation=" + candidate.getConfig().generation() + " has isCommitted=" + isCommitted);
        if (isCommitted) {
            activeCluster = candidate;
            committedUpgradeCount++;
        } else {
            abortedUpgradeCount++;
        }
    }

    SimulatedCluster getActiveCluster() {
        return activeCluster;
    }

    List<SimulatedCluster> listLiveClusters() {
        return liveClusters;
    }

    List<Host> listGatewayHosts() {
        return gateways.stream().map(GatewayServer::getHost).toList();
    }

    List<Host> listServerHosts() {
        return Stream.concat(
                        clusters.stream().flatMap(cluster -> cluster.listHosts().stream()),
                        gateways.stream().map(GatewayServer::getHost))
                .toList();
    }

    void runForMs(long durationMs) {
        verdict.runForMs(durationMs);
    }

    void waitUntil(String description, BooleanSupplier condition) {
        verdict.waitUntil(Promise.P8, description, HEALING_TIMEOUT_MS, condition);
    }

    /** Waits until an order is acknowledged and every operator of the active cluster votes and has verified it. */
    void waitUntilHealthy() {

        workload.placeRestingOrders(1);
        long position = environment.checks().history.getAcknowledgedPosition();
        waitUntil(
                "every operator to recover and verify position=" + position,
                () -> activeCluster.matchesAllReports(
                        report -> report.hasRecovered() && report.verifiedPosition() >= position));
        activeCluster.listReports().forEach(environment.executions()::checkDivergenceCount);
    }

    /** Checks the longest acknowledgment gap since its measurement was restarted. */
    void checkGap(Promise promise, String cause, long limitMs) {
        long gapMs = environment.checks().gaps.getMaxGapMs();
        scheduler.writeTrace("gapMs=" + gapMs + " with " + cause);
        if (gapMs > limitMs) {
            verdict.report(
                    promise, "nothing was acknowledged for gapMs=" + gapMs + " with " + cause + "; limitMs=" + limitMs);
        }
    }
}
