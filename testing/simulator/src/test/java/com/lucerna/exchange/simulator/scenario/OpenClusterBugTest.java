package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static com.lucerna.exchange.simulator.scenario.Scripts.injectOnAll;
import static com.lucerna.exchange.simulator.scenario.Scripts.listFollowers;
import static com.lucerna.exchange.simulator.scenario.Scripts.listHosts;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.simulator.check.AcknowledgmentGaps;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.Server;
import com.lucerna.exchange.simulator.cluster.Shape;
import com.lucerna.exchange.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Expected failures of a cluster's availability and alarms. */
class OpenClusterBugTest {
    private static final Shape SHAPE = Sites.extendShape(createShape(2_000, 16 << 20));

    @Test
    @ExpectedFailure(bug = "r6-k27-cut-off-operator-raises-critical-alarm", message = "alarms of the cut-off operator")
    void cutOffOperatorRaisesNoCriticalAlarm() {
        assertPassesUntraced(SHAPE, simulation -> {
            simulation.waitUntilHealthy();
            OperatorServer follower = listFollowers(simulation).getFirst();
            Runnable heal = simulation.injector.partitionHosts(
                    List.of(follower.getHost()),
                    listHosts(simulation.getActiveCluster().getOperators().stream()
                            .filter(operator -> !operator.equals(follower))
                            .toList()));
            simulation.runForMs(20_000);

            assertThat(follower.createReport().alarms())
                    .as("alarms of the cut-off operator")
                    .noneMatch(alarm -> alarm.startsWith("CRITICAL"));
            heal.run();
        });
    }

    @Test
    @ExpectedFailure(bug = "r6-k30-exception-outside-a-request", message = "acknowledgments after the fault")
    void tradingResumesAfterAnExceptionOutsideARequest() {
        assertPassesUntraced(SHAPE, simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            long position = getLeader(simulation).createReport().execution().position() + 10;
            Runnable repair = injectOnAll(simulation, operator -> operator.failEngineOutsideRequests(position));
            simulation.runForMs(3_000);
            injectOnAll(simulation, operator -> operator.rejectInput(position)).run();

            assertTradingResumes(simulation);
            repair.run();
        });
    }

    @Test
    @ExpectedFailure(bug = "r6-k31-lost-successor-stops-trading", message = "acknowledgments after the fault")
    void tradingResumesAfterTheLossOfASealedGreen() {
        assertPassesUntraced(SHAPE, simulation -> {
            simulation.workload.setTrading(true);
            var upgrade = new Upgrade(simulation, 3);
            upgrade.startGreen();
            upgrade.announce();
            upgrade.runToStep(Upgrade.Step.BLUE_COMMITTED);
            List<Runnable> restarts = upgrade.green.getOperators().stream()
                    .map(OperatorServer::kill)
                    .toList();
            simulation.runForMs(1_000);

            assertTradingResumes(simulation);
            restarts.forEach(Runnable::run);
            upgrade.finish(upgrade.waitForOutcome());
        });
    }

    @Test
    @ExpectedFailure(
            bug = "r6-record-lead-01-disconnect-refuses-orders-at-distant-sites",
            message = "reasons of refusals")
    void disconnectRefusesNoOrderBetweenDistantSites() {
        assertPassesUntraced(SHAPE, simulation -> {
            simulation.waitUntilHealthy();
            separateSites(simulation, List.of(simulation.getActiveCluster()), 90);
            assertThat(simulation.workload.listRefusalReasons()).isEmpty();
            for (int step = 0; step < 500; step++) {
                if (step >= 250 && step % 25 == 0) {
                    simulation.workload.reconnectRandomTrader();
                }
                for (int traderIndex = 0; traderIndex < 3; traderIndex++) {
                    if (simulation.workload.getSession(traderIndex).isConnected()) {
                        simulation.workload.sendOrders(
                                traderIndex, new OrderRequest().setLimit(1, Side.BUY, 9_900, 1), 1);
                    }
                }
                simulation.runForMs(20);
                assertThat(simulation.workload.listRefusalReasons())
                        .as(step < 250 ? "refusals without a disconnect" : "reasons of refusals")
                        .isEmpty();
            }
        });
    }

    @Test
    @ExpectedFailure(bug = "r6-record-lead-02-no-upgrade-at-distant-sites", message = "whether green took over")
    void upgradeCommitsBetweenDistantSites() {
        assertPassesUntraced(SHAPE, simulation -> {
            simulation.workload.setTrading(true);
            var upgrade = new Upgrade(simulation, 3);
            upgrade.startGreen();
            separateSites(simulation, List.of(upgrade.blue, upgrade.green), 60);
            upgrade.announce();

            assertThat(upgrade.waitForOutcome()).as("whether green took over").isTrue();
            upgrade.finish(true);
        });
    }

    @Test
    @ExpectedFailure(bug = "r6-record-lead-03-no-upgrade-while-a-site-is-lost", message = "recovery of green")
    void greenRecoversWhileASiteIsLost() {
        assertPassesUntraced(SHAPE, simulation -> {
            simulation.waitUntilHealthy();
            Runnable restoreSite = new Sites(simulation).cutPower(2);
            simulation.runForMs(Sites.EXCLUSION_DELAY_MS);
            SimulatedCluster green = new Upgrade(simulation, 3).green;
            green.getOperators().subList(0, 2).forEach(OperatorServer::start);
            simulation.runForMs(15_000);

            assertThat(green.listReports().map(report -> report.hasRecovered()))
                    .as("recovery of green")
                    .containsExactly(true, true);
            restoreSite.run();
            simulation.shutDownCluster(green);
        });
    }

    private static void assertTradingResumes(Simulation simulation) {
        AcknowledgmentGaps gaps = simulation.environment.checks().gaps;
        long acknowledgedCount = gaps.getAcknowledgedCount();
        simulation.runForMs(15_000);
        assertThat(gaps.getAcknowledgedCount())
                .as("acknowledgments after the fault")
                .isGreaterThan(acknowledgedCount);
    }

    /** Puts one gateway and one operator of each cluster into each site, and raises the delay in steps of 10 ms. */
    private static void separateSites(Simulation simulation, List<SimulatedCluster> clusters, long oneWayDelayMs) {
        List<List<Server>> sites = IntStream.range(0, Sites.SITE_COUNT)
                .mapToObj(site -> {
                    List<Server> servers = new ArrayList<>(List.of(simulation.gateways.get(site)));
                    clusters.forEach(
                            cluster -> servers.add(cluster.getOperators().get(site)));
                    return servers;
                })
                .toList();
        for (long delayMs = 10; delayMs <= oneWayDelayMs; delayMs += 10) {
            for (int site = 0; site < Sites.SITE_COUNT; site++) {
                for (Server first : sites.get(site)) {
                    for (Server second : sites.get((site + 1) % Sites.SITE_COUNT)) {
                        simulation.environment.fabric().delayRoutes(first.getHost(), second.getHost(), delayMs);
                    }
                }
            }
            simulation.runForMs(1_000);
        }
    }
}
