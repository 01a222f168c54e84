package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.simulator.check.AcknowledgmentGaps;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.Shape;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Five operators as 2+2+1 with default settings. */
class SitePlacementTest {
    private static final int FAR_SITE = 2;

    private static void runOnSites(List<Integer> oneWayDelaysMs, BiConsumer<Simulation, Sites> script) {
        Scripts.assertPassesUntraced(
                new Shape(5, List.of(1, 1, 1), 10_000, 50_000, 300_000, 16 << 20, 20), simulation -> {
                    var sites = new Sites(simulation);
                    for (int site = 0; site < Sites.SITE_COUNT; site++) {
                        sites.delayRoutesToNextSite(site, oneWayDelaysMs.get(site));
                    }
                    simulation.waitUntilHealthy();
                    script.accept(simulation, sites);
                });
    }

    private static int getLeaderSite(Simulation simulation) {
        return simulation.getActiveCluster().getOperators().indexOf(getLeader(simulation)) % Sites.SITE_COUNT;
    }

    @ParameterizedTest(name = "nearDelayMs={0} farDelayMs={1}")
    @CsvSource({"1, 1, 100", "5, 5, 100", "5, 18, 360"})
    void lossOfTheLeadersSiteRefusesNothingAndAnswersEveryClientInTime(int nearDelayMs, int farDelayMs, long maxGapMs) {
        runOnSites(List.of(nearDelayMs, farDelayMs, farDelayMs), (simulation, sites) -> {
            simulation.runForMs(25_000);
            simulation.workload.setTrading(true);
            simulation.runForMs(500);
            AcknowledgmentGaps gaps = simulation.environment.checks().gaps;
            gaps.restartMeasurement();
            Runnable restoreSite = sites.cutPower(getLeaderSite(simulation));

            simulation.runForMs(2_500);

            assertThat(gaps.getMaxGapMs()).isLessThanOrEqualTo(maxGapMs);
            assertThat(simulation.workload.getRefusedCount() + simulation.workload.getUnknownCount())
                    .isZero();
            restoreSite.run();
        });
    }

    @Test
    void leadershipReturnsToThePreferredSiteUnlessTheAdministratorHasMovedIt() {
        runOnSites(List.of(5, 18, 15), (simulation, sites) -> {
            simulation.workload.setTrading(true);
            sites.preferSite(FAR_SITE);
            simulation.runForMs(12_000);
            assertThat(getLeaderSite(simulation)).isEqualTo(FAR_SITE);

            for (OperatorServer requested : sites.listSurvivors(FAR_SITE).subList(0, 2)) {
                requested.requestLeadership();
                simulation.runForMs(500);
                assertThat(getLeader(simulation)).isEqualTo(requested);
            }
            OperatorServer leader = getLeader(simulation);
            simulation.runForMs(15_000);
            assertThat(getLeader(simulation)).isEqualTo(leader);
            assertThat(simulation.workload.getRefusedCount()).isZero();

            leader.kill().run();
            simulation.runForMs(12_000);
            assertThat(getLeaderSite(simulation)).isEqualTo(FAR_SITE);
        });
    }

    @Test
    void preferredOperatorThatIsSlowOnlyAsTheLeaderDoesNotFlap() {
        runOnSites(List.of(1, 1, 1), (simulation, sites) -> {
            simulation.workload.setTrading(true);
            sites.preferSite(FAR_SITE);
            simulation.runForMs(6_000);
            OperatorServer preferred = getLeader(simulation);
            assertThat(getLeaderSite(simulation)).isEqualTo(FAR_SITE);
            long term = preferred.createReport().term();
            long initialBytes = preferred.getHost().getSentBytes();
            simulation.runForMs(1_000);
            Runnable repair = preferred.capLink((preferred.getHost().getSentBytes() - initialBytes) * 2 / 3);

            simulation.runForMs(25_000);

            assertThat(getLeader(simulation).createReport().term()).isEqualTo(term + 1);
            repair.run();
        });
    }
}
