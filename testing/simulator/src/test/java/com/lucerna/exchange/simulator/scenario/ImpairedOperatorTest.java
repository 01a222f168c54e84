package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static com.lucerna.exchange.simulator.scenario.Scripts.injectOnAll;
import static com.lucerna.exchange.simulator.scenario.Scripts.listFollowers;
import static com.lucerna.exchange.simulator.scenario.Scripts.listHosts;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.simulator.check.AcknowledgmentGaps;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.Shape;
import com.lucerna.exchange.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One operator runs, but lacks its engine or some of its links. */
class ImpairedOperatorTest {
    private static final Shape SHAPE = Sites.extendShape(createShape(2_000, 16 << 20));

    @Test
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
                    .noneMatch(alarm -> alarm.startsWith("CRITICAL"))
                    .anyMatch(alarm -> alarm.contains("has not reached"));
            heal.run();
        });
    }

    @Test
    void leaderWithAStalledEngineIsReplacedAndDoesNotReturn() {
        assertPassesUntraced(SHAPE, simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            OperatorServer leader = getLeader(simulation);
            leader.preferSite();
            simulation.runForMs(1_000);
            AcknowledgmentGaps gaps = simulation.environment.checks().gaps;
            gaps.restartMeasurement();
            Runnable resume = leader.stallEngine();
            simulation.runForMs(2_000);

            assertThat(getLeader(simulation)).isNotEqualTo(leader);
            long term = getLeader(simulation).createReport().term();
            simulation.runForMs(8_000);
            assertThat(getLeader(simulation).createReport().term()).isEqualTo(term);
            assertThat(gaps.getMaxGapMs()).isLessThan(1_500);
            resume.run();
        });
    }

    @Test
    void leaderWithAStalledEngineIsReplacedAfterTheLossOfAnyFollower() {
        for (int index = 0; index < 4; index++) {
            int lostIndex = index;
            assertPassesUntraced(new Shape(5, List.of(1, 2), 2_000, 100_000, 300_000, 16 << 20, 20), simulation -> {
                simulation.workload.setTrading(true);
                simulation.waitUntilHealthy();
                OperatorServer leader = getLeader(simulation);
                OperatorServer lost = listFollowers(simulation).get(lostIndex);
                Runnable resume = leader.stallEngine();
                simulation.runForMs(450);
                Runnable restart = lost.cutPower();
                simulation.runForMs(1_500);

                assertThat(getLeader(simulation))
                        .as("the leader without follower index=%d", lostIndex)
                        .isNotEqualTo(leader);
                resume.run();
                restart.run();
            });
        }
    }

    @Test
    void stallOfEveryEngineChangesNoLeader() {
        assertPassesUntraced(SHAPE, simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            long term = getLeader(simulation).createReport().term();
            Runnable resume = injectOnAll(simulation, OperatorServer::stallEngine);
            simulation.runForMs(3_000);
            resume.run();
            simulation.runForMs(1_000);

            assertThat(getLeader(simulation).createReport().term()).isEqualTo(term);
        });
    }

    @Test
    void followerThatReachesOnlyTheLeaderIsNoSuccessor() {
        assertPassesUntraced(new Shape(5, List.of(1, 2), 2_000, 100_000, 300_000, 16 << 20, 20), simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            OperatorServer leader = getLeader(simulation);
            List<OperatorServer> followers = listFollowers(simulation);
            // With these delays, the follower without a majority has the lowest delay to one.
            List<Host> operatorHosts = simulation.getActiveCluster().listHosts();
            operatorHosts.forEach(first -> operatorHosts.forEach(
                    second -> simulation.environment.fabric().delayRoutes(first, second, 4)));
            Runnable healFollower = simulation.injector.partitionHosts(
                    listHosts(followers.subList(0, 1)), listHosts(followers.subList(1, 4)));
            simulation.runForMs(3_000);
            long term = leader.createReport().term();
            Runnable healLeader =
                    simulation.injector.partitionHosts(List.of(leader.getHost()), simulation.listGatewayHosts());
            simulation.runForMs(1_000);

            assertThat(getLeader(simulation)).isIn(followers.subList(1, 4));
            assertThat(getLeader(simulation).createReport().term())
                    .as("the term after one election")
                    .isEqualTo(term + 1);
            healFollower.run();
            healLeader.run();
        });
    }

    @Test
    void leaderThatReachesOnlyAnExcludedGatewayHandsOver() {
        assertPassesUntraced(new Shape(3, List.of(1, 1, 1), 2_000, 100_000, 300_000, 16 << 20, 20), simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            OperatorServer leader = getLeader(simulation);
            List<Host> gatewayHosts = simulation.listGatewayHosts();
            Runnable startExcluded = simulation.gateways.get(0).kill();
            simulation.runForMs(Sites.EXCLUSION_DELAY_MS);
            Runnable startThird = simulation.gateways.get(2).kill();
            Runnable healFollowers = simulation.injector.partitionHosts(
                    listHosts(listFollowers(simulation)), gatewayHosts.subList(0, 1));
            // The witness stays down until the leader has counted the excluded gateway.
            Runnable healLeader =
                    simulation.injector.partitionHosts(List.of(leader.getHost()), gatewayHosts.subList(1, 2));
            Runnable startWitness = simulation.gateways.get(1).kill();
            startExcluded.run();
            simulation.runForMs(1_000);
            startWitness.run();
            simulation.runForMs(2_000);

            assertThat(getLeader(simulation)).isNotEqualTo(leader);
            assertThat(simulation.workload.placeRestingOrders(1)).hasSize(1);
            List.of(startThird, healFollowers, healLeader).forEach(Runnable::run);
        });
    }
}
