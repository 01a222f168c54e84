package com.lucerna.exchange.simulator.scenario;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.Server;
import com.lucerna.exchange.simulator.cluster.Shape;
import com.lucerna.exchange.simulator.cluster.SimulatedCluster;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Three sites with one gateway each, and the operators as 1+1+1 or 2+2+1. The clients and the registry are outside them. */
record Sites(Simulation simulation) {
    static final int SITE_COUNT = 3;

    /** Covers a failover and the exclusion of a silent gateway from the witnesses. */
    static final long EXCLUSION_DELAY_MS = 6_500;

    private static final long MAX_ONE_WAY_DELAY_MS = 18;

    /** Every trader may be waiting for the lost site's gateway. */
    private static final long GAP_LIMIT_MS = 1_000;

    private static final List<Fault> SURVIVOR_FAULTS = List.of(Fault.KILL, Fault.POWER_LOSS, Fault.CLUSTER_POWER_LOSS);

    /** Returns {@code shape} with a gateway for each site. */
    static Shape extendShape(Shape shape) {
        return new Shape(
                shape.operatorCount(),
                IntStream.range(0, SITE_COUNT)
                        .mapToObj(site -> shape.shardCounts()
                                .get(site % shape.shardCounts().size()))
                        .toList(),
                shape.epochLengthMs(),
                shape.latencyNs(),
                shape.syncNs(),
                shape.logBudgetBytes(),
                shape.maxSendIntervalMs());
    }

    List<Server> listServers(int site) {
        List<Server> servers = new ArrayList<>(simulation.getActiveCluster().getOperators());
        servers.removeAll(listSurvivors(site));
        servers.add(simulation.gateways.get(site));
        return servers;
    }

    List<OperatorServer> listSurvivors(int lostSite) {
        List<OperatorServer> operators = simulation.getActiveCluster().getOperators();
        return IntStream.range(0, operators.size())
                .filter(id -> id % SITE_COUNT != lostSite)
                .mapToObj(operators::get)
                .toList();
    }

    /** Cuts the power of a site, which closes no connection, until the returned action runs. */
    Runnable cutPower(int site) {
        return FaultInjector.combineActions(
                listServers(site).stream().map(Server::cutPower).toList());
    }

    /** Gives each pair of sites a random delay. */
    void delayRoutes() {
        for (int site = 0; site < SITE_COUNT; site++) {
            delayRoutesToNextSite(site, simulation.environment.scheduler().drawLogUniform(1, MAX_ONE_WAY_DELAY_MS));
        }
    }

    void delayRoutesToNextSite(int site, long oneWayDelayMs) {
        simulation
                .environment
                .scheduler()
                .writeTrace("delayMs=" + oneWayDelayMs + " between site=" + site + " and the next");
        for (Server first : listServers(site)) {
            for (Server second : listServers((site + 1) % SITE_COUNT)) {
                simulation.environment.fabric().delayRoutes(first.getHost(), second.getHost(), oneWayDelayMs);
            }
        }
    }

    void preferSite(int site) {
        simulation.environment.scheduler().writeTrace("preferred site=" + site);
        simulation.getActiveCluster().getOperators().stream()
                .filter(listServers(site)::contains)
                .forEach(OperatorServer::preferSite);
    }

    /** Twice loses a site silently, and restarts survivors meanwhile. A disk then loses entries while the site returns. */
    void runSiteLosses() {
        Scheduler scheduler = simulation.environment.scheduler();
        SimulatedCluster cluster = simulation.getActiveCluster();
        FaultInjector injector = simulation.injector;
        delayRoutes();
        if (scheduler.getRandom().nextBoolean()) {
            preferSite(scheduler.getRandom().nextInt(SITE_COUNT));
        }
        for (int lossCount = 0; lossCount < 2; lossCount++) {
            simulation.waitUntilHealthy();
            waitForAllWitnesses();
            if (scheduler.getRandom().nextInt(4) == 0) {
                injector.pickElement(cluster.getOperators()).requestLeadership();
                simulation.runForMs(scheduler.drawLogUniform(1, 500));
            }
            int site = scheduler.getRandom().nextInt(SITE_COUNT);
            scheduler.writeTrace("FAULT loss of site=" + site + " (leader: " + cluster.findLeader() + ")");
            simulation.environment.checks().gaps.restartMeasurement();
            Runnable restoreSite = scheduler.getRandom().nextBoolean()
                    ? cutPower(site)
                    : injector.partitionHosts(
                            listServers(site).stream().map(Server::getHost).toList(),
                            simulation.listServerHosts().stream()
                                    .filter(host -> listServers(site).stream()
                                            .noneMatch(
                                                    server -> server.getHost().equals(host)))
                                    .toList());
            simulation.runForMs(EXCLUSION_DELAY_MS);
            simulation.checkGap(Promise.P8, "the loss of site=" + site, GAP_LIMIT_MS);
            injector.injectFault(
                            injector.pickElement(SURVIVOR_FAULTS), cluster, injector.pickElement(listSurvivors(site)))
                    .run();
            simulation.runForMs(100);
            simulation.workload.placeRestingOrders(1);
            restoreSite.run();
            long lagMs = scheduler.drawLogUniform(1, 2_000);
            LostDiskSchedule.runOn(simulation, cluster, () -> simulation.runForMs(lagMs));
        }
    }

    /** Waits until no gateway is excluded, and each has had time to reconnect to every operator. */
    void waitForAllWitnesses() {
        int shardCount = simulation.environment.shape().shardCounts().stream()
                .mapToInt(Integer::intValue)
                .sum();
        simulation.waitUntil(
                "every gateway to be a witness",
                () -> simulation.getActiveCluster().findLeader() != null
                        && simulation
                                .getActiveCluster()
                                .matchesAllReports(report -> report.service().reachedShardCount() == shardCount
                                        && report.alarms().stream()
                                                .noneMatch(alarm -> alarm.contains("is no witness"))));
    }
}
