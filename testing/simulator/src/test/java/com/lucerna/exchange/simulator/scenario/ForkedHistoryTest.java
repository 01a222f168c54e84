package com.lucerna.exchange.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.simulator.cluster.GatewayServer;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two operators and all gateways return to earlier disks and clocks, which no recovery can notice. The third operator later returns with the
 * abandoned history and its higher terms. The run's final check requires every order that the new history has acknowledged.
 */
class ForkedHistoryTest {
    private static final long EPOCH_MS = 15_000;
    private static final long DAY_MS = 86_400_000;

    /** The abandoned history acknowledges no order, because the checks would rightly report its loss. */
    private static void recoverWithoutLastOperator(
            Simulation simulation, List<OperatorServer> majority, OperatorServer last) {
        Runnable startLast = last.cutPower();
        FaultInjector.combineActions(
                        majority.stream().map(OperatorServer::cutPower).toList())
                .run();
        simulation.runForMs(1_000);
        startLast.run();
        simulation.runForMs(1_000);
    }

    /** Its log is the longest, so it wins the election, and then finds neither a witness nor all disks for its branch. */
    @Test
    void leaderThatCannotConfirmItsBranchHandsOver() {
        Scripts.assertPassesUntraced(Scripts.createShape(EPOCH_MS, 16 << 20), simulation -> {
            simulation.waitUntilHealthy();
            OperatorServer leader = Scripts.getLeader(simulation);
            List<OperatorServer> followers = Scripts.listFollowers(simulation);
            Runnable startMissing = followers.getFirst().cutPower();
            Runnable startRestarted = followers.getLast().cutPower();
            simulation.workload.setTrading(true);
            simulation.runForMs(50);
            Runnable heal =
                    simulation.injector.partitionHosts(List.of(leader.getHost()), simulation.listGatewayHosts());
            simulation.runForMs(1_000);

            startRestarted.run();
            simulation.waitUntil(
                    "an election",
                    () -> leader.matchesReport(report -> report.log().leaderId() == report.operatorId()));
            long acknowledgedCount = simulation.environment.checks().gaps.getAcknowledgedCount();
            simulation.runForMs(2_000);

            assertThat(simulation.environment.checks().gaps.getAcknowledgedCount())
                    .isGreaterThan(acknowledgedCount);
            heal.run();
            startMissing.run();
        });
    }

    @ParameterizedTest(name = "restartsAllOperators={0}")
    @ValueSource(booleans = {false, true})
    void returningOperatorErasesNoOrderAndNamesTheFork(boolean restartsAllOperators) {
        Scripts.assertPassesUntraced(Scripts.createShape(EPOCH_MS, 16 << 20), simulation -> {
            simulation.waitUntilHealthy();
            simulation.runForMs(100);
            List<OperatorServer> majority =
                    simulation.getActiveCluster().getOperators().subList(0, 2);
            OperatorServer returning =
                    simulation.getActiveCluster().getOperators().getLast();
            simulation.getActiveCluster().saveDiskImages();
            simulation.gateways.forEach(GatewayServer::saveDiskImage);
            for (int count = 0; count < 3; count++) {
                recoverWithoutLastOperator(simulation, majority, returning);
            }
            long abandonedTerm = returning.createReport().term();

            simulation.environment.executions().allowRevokedCommits();
            Runnable startReturning = returning.cutPower();
            Runnable startGateways = FaultInjector.combineActions(simulation.gateways.stream()
                    .map(GatewayServer::rollBackDisk)
                    .toList());
            Runnable startMajority = FaultInjector.combineActions(
                    majority.stream().map(operator -> operator.rollBackDisks(2)).toList());
            majority.forEach(operator -> operator.getHost().setClockOffsetMs(-DAY_MS));
            startGateways.run();
            startMajority.run();
            simulation.waitUntil("a leader", () -> simulation.getActiveCluster().findLeader() != null);
            majority.forEach(operator -> operator.getHost().setClockOffsetMs(0));
            simulation.workload.placeRestingOrders(20);
            assertThat(Scripts.getLeader(simulation).createReport().term()).isLessThan(abandonedTerm);

            startReturning.run();
            if (restartsAllOperators) {
                FaultInjector.combineActions(
                                majority.stream().map(OperatorServer::cutPower).toList())
                        .run();
            }
            simulation.runForMs(3_000);

            assertThat(returning.createReport().alarms())
                    .anyMatch(alarm -> alarm.contains("has forked")
                            && alarm.contains("of operator-1-0 and operator-1-1")
                            && alarm.contains("of operator-1-2"));
            returning.wipeDisks().run();
        });
    }
}
