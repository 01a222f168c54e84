package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.engine.RulesVersion;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plain use of an exchange whose sites are far apart, or have lost one. */
class DistantSitesTest {
    private static final Shape SHAPE = Sites.extendShape(createShape(2_000, 16 << 20));

    @Test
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
    void upgradeCommitsJustAfterTheDistanceRises() {
        assertUpgradeCommitsAfterDistanceRise(60);
    }

    @Test
    @ExpectedFailure(bug = "r6-record-lead-02-no-upgrade-at-distant-sites", message = "whether green took over")
    void upgradeCommitsJustAfterTheRoundTripRisesTo200Ms() {
        assertUpgradeCommitsAfterDistanceRise(100);
    }

    private static void assertUpgradeCommitsAfterDistanceRise(long oneWayDelayMs) {
        assertPassesUntraced(SHAPE, simulation -> {
            simulation.workload.setTrading(true);
            var upgrade = new Upgrade(simulation, 3);
            upgrade.startGreen();
            separateSites(simulation, List.of(upgrade.blue, upgrade.green), oneWayDelayMs);
            upgrade.announce();

            assertThat(upgrade.waitForOutcome()).as("whether green took over").isTrue();
            upgrade.finish(true);
        });
    }

    @Test
    @ExpectedFailure(bug = "r6-record-lead-02-no-upgrade-at-distant-sites", message = "the longest gap")
    void upgradePausesAtMostOneSecondBetweenVeryDistantSites() {
        upgradeCommitsBetweenDistantSites(100, 1_000);
    }

    @ParameterizedTest
    @CsvSource({"40, 1000", "60, 1000", "100, 2000"})
    void upgradeCommitsBetweenDistantSites(long oneWayDelayMs, long maxGapMs) {
        assertPassesUntraced(SHAPE, simulation -> {
            simulation.workload.setTrading(true);
            var upgrade = new Upgrade(simulation, 3);
            upgrade.startGreen();
            separateSites(simulation, List.of(upgrade.blue, upgrade.green), oneWayDelayMs);
            // The operators' estimate of an open link's distance rises by 5 ms a second.
            simulation.runForMs(400 * oneWayDelayMs);
            AcknowledgmentGaps gaps = simulation.environment.checks().gaps;
            gaps.restartMeasurement();
            upgrade.announce();

            assertThat(upgrade.waitForOutcome()).as("whether green took over").isTrue();
            assertThat(gaps.getMaxGapMs()).as("the longest gap").isLessThanOrEqualTo(maxGapMs);
            assertThat(simulation.workload.listRefusalReasons()).isEmpty();
            upgrade.finish(true);
        });
    }

    @Test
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

    @Test
    void greenRestartsFromACheckpointThatPrecedesTheLossOfASite() {
        assertPassesUntraced(Sites.extendShape(createShape(12_000, 16 << 20)), simulation -> {
            simulation.waitUntilHealthy();
            SimulatedCluster green = new Upgrade(simulation, 3).green;
            green.getOperators().forEach(OperatorServer::start);
            waitUntilReady(simulation, green.getOperators());
            long readyEpoch =
                    requireNonNull(Scripts.getLeader(simulation).createReport()).epoch();
            simulation.waitUntil(
                    "the next epoch",
                    () -> Scripts.getLeader(simulation).matchesReport(report -> report.epoch() > readyEpoch));
            simulation.runForMs(1_000);
            simulation.gateways.getLast().cutPower();
            green.getOperators().getLast().cutPower();
            simulation.runForMs(Sites.EXCLUSION_DELAY_MS);
            Runnable restart = green.getOperators().getFirst().cutPower();
            simulation.runForMs(1_000);
            restart.run();
            simulation.runForMs(15_000);

            assertThat(green.listReports().map(report -> report.hasRecovered()))
                    .as("recovery of green")
                    .containsExactly(true, true);
        });
    }

    @Test
    void upgradeCommitsAndGreenRestartsWhileASiteIsLost() {
        assertPassesUntraced(SHAPE, simulation -> {
            simulation.waitUntilHealthy();
            simulation.workload.setTrading(true);
            Runnable restoreGateway = simulation.gateways.getLast().cutPower();
            simulation.getActiveCluster().getOperators().getLast().cutPower();
            simulation.runForMs(Sites.EXCLUSION_DELAY_MS);
            var upgrade = new Upgrade(simulation, 3);
            List<OperatorServer> survivors = upgrade.green.getOperators().subList(0, 2);
            survivors.forEach(OperatorServer::start);
            waitUntilReady(simulation, survivors);
            survivors.stream().map(OperatorServer::kill).toList().forEach(Runnable::run);
            waitUntilReady(simulation, survivors);
            upgrade.announce();

            assertThat(upgrade.waitForOutcome()).as("whether green took over").isTrue();
            assertThat(simulation.workload.placeRestingOrders(1)).hasSize(1);
            restoreGateway.run();
            upgrade.green.getOperators().getLast().start();
            simulation.shutDownCluster(upgrade.blue);
            new Sites(simulation).waitForAllWitnesses();
        });
    }

    /** Rules version 4 forgets the exclusion at the handoff, so that gateway may have released results of green. */
    @Test
    void greenWithoutAWitnessSetAwaitsAnExcludedGateway() {
        assertPassesUntraced(SHAPE, simulation -> {
            simulation.waitUntilHealthy();
            Runnable restoreSite = new Sites(simulation).cutPower(2);
            simulation.runForMs(Sites.EXCLUSION_DELAY_MS);
            SimulatedCluster green = simulation.createStandby(3, /* adoptsState= */ false, RulesVersion.V4);
            green.getOperators().subList(0, 2).forEach(OperatorServer::start);
            simulation.runForMs(5_000);

            assertThat(green.listReports().map(report -> report.hasRecovered())).containsExactly(false, false);
            restoreSite.run();
            simulation.shutDownCluster(green);
        });
    }

    private static void waitUntilReady(Simulation simulation, List<OperatorServer> operators) {
        simulation.waitUntil(
                "green to reproduce a digest",
                () -> operators.stream()
                        .allMatch(operator -> operator.matchesReport(report ->
                                report.hasRecovered() && report.handoff().hasReproducedDigest())));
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
