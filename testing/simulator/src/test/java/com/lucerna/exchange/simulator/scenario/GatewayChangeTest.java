package com.lucerna.exchange.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.operator.settings.GatewaySet;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.Shape;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of the manifest's gateways, with rolled-back disks and stale records. */
class GatewayChangeTest {
    private static void assertPasses(int gatewayCount, Consumer<Simulation> script) {
        var shape = new Shape(3, Collections.nCopies(gatewayCount, 1), 2_000, 100_000, 300_000, 16 << 20, 40);
        Scripts.assertPassesUntraced(shape, simulation -> {
            simulation.waitUntilHealthy();
            script.accept(simulation);
        });
    }

    private static GatewaySet selectGateways(Simulation simulation, long version, int idCount, Integer... removedIds) {
        return GatewaySet.selectGateways(
                version,
                version,
                simulation.environment.identity().getConfig().gateways().subList(0, idCount),
                List.of(removedIds));
    }

    /** Gateway 1 was added, and alone releases the later orders. The old disk images have the manifest from before that. */
    @Test
    void operatorsWithAnOldManifestDoNotRecoverWithoutAnAddedGateway() {
        assertPasses(2, simulation -> {
            simulation.gatewayMembershipVersion = 2;
            simulation
                    .getActiveCluster()
                    .getOperators()
                    .forEach(operator -> operator.setGateways(selectGateways(simulation, 2, 2)));
            Runnable startOld = simulation.gateways.getFirst().kill();
            simulation.waitUntilHealthy();
            OperatorServer holder = Scripts.getLeader(simulation);
            List<OperatorServer> followers = Scripts.listFollowers(simulation);
            simulation.getActiveCluster().saveDiskImages();
            simulation.workload.placeRestingOrders(3);

            simulation.environment.executions().allowRevokedCommits();
            Runnable startHolder = holder.kill();
            Runnable startAdded = simulation.gateways.getLast().kill();
            List<Runnable> restarts = followers.stream()
                    .map(follower -> follower.rollBackDisks(2))
                    .toList();
            followers.forEach(follower -> follower.setGateways(selectGateways(simulation, 1, 1)));
            restarts.forEach(Runnable::run);
            startOld.run();
            simulation.runForMs(6_000);

            assertThat(simulation.getActiveCluster().listReports())
                    .hasSize(2)
                    .allMatch(report -> report.log().leaderId() < 0);
            followers.forEach(follower -> follower.setGateways(selectGateways(simulation, 2, 2)));
            startHolder.run();
            startAdded.run();
        });
    }

    /** Its manifest may lack the move of a peer, whose old host would give it a second majority. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void operatorWithAnOldManifestDoesNotVoteUntilItHasTheCurrentOne(boolean isPowerLoss) {
        assertPasses(2, simulation -> {
            List<OperatorServer> operators = simulation.getActiveCluster().getOperators();
            operators.forEach(operator -> operator.setGateways(selectGateways(simulation, 2, 2)));
            OperatorServer outdated = Scripts.listFollowers(simulation).getFirst();
            List<Runnable> restarts = (isPowerLoss ? operators : List.of(outdated))
                    .stream().map(OperatorServer::cutPower).toList();
            outdated.setGateways(selectGateways(simulation, 1, 2));
            restarts.forEach(Runnable::run);
            simulation.runForMs(4_000);

            assertThat(simulation.workload.placeRestingOrders(1)).hasSize(1);
            assertThat(outdated.matchesReport(report -> !report.hasRecovered()
                            && report.alarms().stream().anyMatch(alarm -> alarm.contains("current bundle"))))
                    .isTrue();

            outdated.setGateways(selectGateways(simulation, 2, 2));
            simulation.waitUntil("the operator to vote", () -> outdated.matchesReport(report -> report.hasRecovered()));
        });
    }

    /** A gateway that is down may hold an old record, which would count for more among fewer gateways. */
    @Test
    void gatewayIsRemovableOnlyOnceEveryOtherHasItsExclusion() {
        assertPasses(4, simulation -> {
            simulation.workload.setTrading(true);
            simulation.runForMs(500);
            var _ = simulation.gateways.getFirst().kill();
            simulation.runForMs(2_000);
            assertThat(Scripts.getLeader(simulation).isGatewayRemovable(0)).isFalse();
            Runnable startLast = simulation.gateways.getLast().kill();
            simulation.runForMs(Sites.EXCLUSION_DELAY_MS);
            assertThat(Scripts.getLeader(simulation).isGatewayRemovable(0)).isFalse();

            startLast.run();
            simulation.waitUntil(
                    "gateway 0 to be removable",
                    () -> Scripts.getLeader(simulation).isGatewayRemovable(0));
            List<OperatorServer> operators = simulation.getActiveCluster().getOperators();
            operators.forEach(operator -> operator.setGateways(selectGateways(simulation, 1, 4, 0)));
            simulation.waitUntil(
                    "the log to drop the exclusion",
                    () -> Scripts.getLeader(simulation)
                            .matchesReport(report ->
                                    report.alarms().stream().noneMatch(alarm -> alarm.contains("is no witness"))));

            // With the removed gateway still counted, two of four would be no majority that can exclude another.
            Runnable startSecond = simulation.gateways.get(1).kill();
            simulation.runForMs(Sites.EXCLUSION_DELAY_MS);
            List<Runnable> restarts =
                    operators.stream().map(OperatorServer::cutPower).toList();
            restarts.subList(1, 3).forEach(Runnable::run);
            assertThat(simulation.workload.placeRestingOrders(1)).hasSize(1);
            restarts.getFirst().run();
            startSecond.run();
        });
    }
}
