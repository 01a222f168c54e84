package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.operator.handoff.ArchivePin;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveOutageTest {
    @ParameterizedTest(name = "isDeclaredLost={0}")
    @ValueSource(booleans = {false, true})
    void operatorsKeepTheLogForAnArchiveThatIsDown(boolean isDeclaredLost) {
        assertPasses(3, 500, 1 << 20, simulation -> {
            List<OperatorServer> operators = simulation.getActiveCluster().getOperators();
            long orderId = simulation.workload.placeRestingOrders(1).getFirst();
            operators.forEach(OperatorServer::expectArchive);
            simulation.runForMs(500);
            long baseIndex = readBaseIndex(simulation);

            sendOrdersBeyondLogBudget(simulation);

            assertThat(readBaseIndex(simulation) - baseIndex)
                    .as("the pruning of entries that no archive has")
                    .isZero();
            assertThat(simulation.workload.readBidIds())
                    .as("the orders that were accepted before the log was full")
                    .hasSizeGreaterThan(10_000);
            assertThat(simulation.workload.listRefusalReasons()).containsExactly(Refusal.DISK_FULL);
            simulation.workload.cancelRestingOrder(orderId, () -> {});

            operators.forEach(isDeclaredLost ? OperatorServer::declareArchivesLost : OperatorServer::reportArchivedLog);
            simulation.workload.placeRestingOrders(1_000);
            assertThat(readBaseIndex(simulation)).isGreaterThan(baseIndex);
        });
    }

    @Test
    @ExpectedFailure(bug = "kb10-history-lost-in-long-archive-outage", message = "refusals without an archive")
    void majorityAcceptsOrdersWhileAllArchivesAreDown() {
        Scripts.assertPassesUntraced(Scripts.createShape(500, 1 << 20), simulation -> {
            simulation.waitUntilHealthy();
            simulation.getActiveCluster().getOperators().forEach(OperatorServer::expectArchive);
            simulation.runForMs(500);

            sendOrdersBeyondLogBudget(simulation);

            assertThat(simulation.workload.listRefusalReasons())
                    .as("refusals without an archive")
                    .isEmpty();
        });
    }

    private static void sendOrdersBeyondLogBudget(Simulation simulation) {
        var order = new OrderRequest().setLimit(1, Side.BUY, 9_900, 1);
        for (int count = 0; count < 1_000; count++) {
            simulation.workload.sendOrders(count % 4, order, 20);
            simulation.runForMs(5);
        }
    }

    /** On separate hosts, an archive learns of a new cluster only from its announcement. */
    @ParameterizedTest(name = "isSourceArchived={0}")
    @ValueSource(booleans = {false, true})
    void standbyThatNoArchiveReachesFreesItsLog(boolean isSourceArchived) {
        assertPasses(3, 500, simulation -> {
            simulation.workload.setTrading(true);
            List<OperatorServer> blue = simulation.getActiveCluster().getOperators();
            var upgrade = new Upgrade(simulation, 3);
            upgrade.startGreen();
            OperatorServer standby = upgrade.green.getOperators().getFirst();
            standby.expectArchive();
            Runnable repair = isSourceArchived ? () -> {} : standby.limitLogSpace(2 << 20);
            long lastIndex = standby.createReport().log().lastIndex();

            for (int count = 0; count < 60; count++) {
                if (isSourceArchived) {
                    blue.forEach(OperatorServer::reportArchivedLog);
                }
                simulation.runForMs(50);
            }

            assertThat(standby.createReport().log().baseIndex()).isGreaterThan(lastIndex);
            repair.run();
        });
    }

    @Test
    void operatorsWithUnequalVolumesKeepTheLogForAnArchiveThatIsDown() {
        assertPasses(3, 500, simulation -> {
            List<OperatorServer> operators = simulation.getActiveCluster().getOperators();
            simulation.waitUntilHealthy();
            operators.forEach(OperatorServer::expectArchive);
            List<Runnable> repairs = IntStream.range(0, 3)
                    .mapToObj(id -> operators.get(id).limitLogVolume((600 + 200 * id) << 10))
                    .toList();
            long lastIndex = operators.getFirst().createReport().log().lastIndex();

            var order = new OrderRequest().setLimit(1, Side.BUY, 9_900, 1);
            for (int count = 0; count < 1_200; count++) {
                simulation.workload.sendOrders(count % 4, order, 20);
                simulation.runForMs(5);
            }

            assertThat(simulation.getActiveCluster().listReports())
                    .allMatch(report -> report.log().baseIndex() <= lastIndex);
            assertThat(simulation.workload.listRefusalReasons()).containsExactly(Refusal.DISK_FULL);
            operators.forEach(OperatorServer::declareArchivesLost);
            simulation.workload.placeRestingOrders(100);
            repairs.forEach(Runnable::run);
        });
    }

    @Test
    void restartedOperatorKeepsTheLogForAnArchiveThatIsDown() {
        assertPasses(3, 500, simulation -> {
            simulation.waitUntilHealthy();
            simulation.getActiveCluster().getOperators().forEach(OperatorServer::expectArchive);
            OperatorServer follower = Scripts.listFollowers(simulation).getFirst();
            long lastIndex = follower.createReport().log().lastIndex();
            Runnable restart = follower.kill();
            simulation.workload.placeRestingOrders(3_000);
            simulation.runForMs(1_500);

            restart.run();
            simulation.waitUntil("the start", () -> follower.createReport() != null);
            follower.expectArchive();
            simulation.runForMs(1_500);

            assertThat(follower.createReport().hasRecovered()).isTrue();
            assertThat(follower.createReport().log().baseIndex()).isLessThanOrEqualTo(lastIndex);
        });
    }

    @Test
    void restartedOperatorKeepsTheLogWhileThereIsNoLeader() {
        assertPasses(3, 500, simulation -> {
            simulation.waitUntilHealthy();
            simulation.getActiveCluster().getOperators().forEach(OperatorServer::expectArchive);
            OperatorServer leader = Scripts.getLeader(simulation);
            List<OperatorServer> followers = Scripts.listFollowers(simulation);
            OperatorServer follower = followers.getFirst();
            long lastIndex = follower.createReport().log().lastIndex();
            Runnable restart = follower.kill();
            simulation.workload.placeRestingOrders(3_000);
            simulation.runForMs(1_500);
            // It loads a peer's snapshot, and the log that leads to it arrives slowly.
            Runnable repairDisk = follower.slowDisks(2_000, 0);
            restart.run();
            simulation.waitUntil("the start", () -> follower.createReport() != null);
            follower.expectArchive();
            Runnable resumeLeader = leader.pause();
            simulation.runForMs(1_500);
            Runnable resumeFollower = followers.getLast().pause();
            simulation.runForMs(4_000);
            List.of(repairDisk, resumeLeader, resumeFollower).forEach(Runnable::run);
            simulation.runForMs(6_000);

            assertThat(follower.createReport().hasRecovered()).isTrue();
            assertThat(follower.createReport().log().baseIndex()).isLessThanOrEqualTo(lastIndex);
        });
    }

    @Test
    void recoveringOperatorRaisesNoArchiveAlarm() {
        assertPasses(3, 500, simulation -> {
            simulation.waitUntilHealthy();
            List<OperatorServer> operators = simulation.getActiveCluster().getOperators();
            operators.forEach(OperatorServer::expectArchive);
            simulation.runForMs(1_500);
            List<Runnable> restarts =
                    operators.stream().map(OperatorServer::kill).toList();
            OperatorServer lone = operators.getFirst();
            restarts.getFirst().run();
            simulation.waitUntil("the start", () -> lone.createReport() != null);
            lone.expectArchive();

            simulation.runForMs(17_000);

            assertThat(lone.createReport().alarms()).noneMatch(alarm -> alarm.startsWith(ArchivePin.ALARM_PREFIX));
            restarts.subList(1, 3).forEach(Runnable::run);
            simulation.waitUntilHealthy();
            assertThat(lone.createReport().alarms()).anyMatch(alarm -> alarm.startsWith(ArchivePin.ALARM_PREFIX));
        });
    }

    @Test
    void partitionedOperatorWithAnExhaustedLogAdvisesNoDeclaration() {
        Scripts.assertPassesUntraced(Scripts.createShape(500, 1 << 20), simulation -> {
            simulation.waitUntilHealthy();
            simulation.getActiveCluster().getOperators().forEach(OperatorServer::expectArchive);
            simulation.runForMs(1_500);
            OperatorServer follower = Scripts.listFollowers(simulation).getFirst();
            Runnable repair = follower.limitLogSpace(0);
            Runnable heal = simulation.injector.partitionHosts(
                    List.of(follower.getHost()),
                    simulation.listServerHosts().stream()
                            .filter(host -> !host.equals(follower.getHost()))
                            .toList());

            for (int count = 0; count < 17; count++) {
                Scripts.getLeader(simulation).reportArchivedLog();
                simulation.runForMs(1_000);
            }

            assertThat(follower.createReport().alarms())
                    .as("the alarms of the partitioned operator")
                    .noneMatch(alarm -> alarm.contains(ArchivePin.DECLARATION_COMMAND));
            heal.run();
            repair.run();
        });
    }

    /** The stalled log disks prevent an election. */
    @Test
    void leaderlessMajorityWithExhaustedLogsAdvisesTheDeclaration() {
        Scripts.assertPassesUntraced(Scripts.createShape(500, 1 << 20), simulation -> {
            simulation.waitUntilHealthy();
            List<OperatorServer> operators = simulation.getActiveCluster().getOperators();
            operators.forEach(OperatorServer::expectArchive);
            simulation.runForMs(1_500);
            Runnable repair = Scripts.injectOnAll(simulation, operator -> operator.limitLogSpace(0));
            Runnable repairDisks = Scripts.injectOnAll(simulation, operator -> operator.slowDisks(3_600_000, 0));
            Runnable restart = Scripts.getLeader(simulation).kill();

            simulation.runForMs(17_000);

            assertThat(simulation.getActiveCluster().listReports())
                    .hasSize(2)
                    .allMatch(report -> report.log().leaderId() < 0)
                    .allMatch(report ->
                            report.alarms().stream().anyMatch(alarm -> alarm.contains(ArchivePin.DECLARATION_COMMAND)));
            repairDisks.run();
            restart.run();
            repair.run();
        });
    }

    @Test
    @ExpectedFailure(
            bug = "r6-ops3-lead-exhausted-operator-blames-archives",
            message = "the alarms of the partitioned operator")
    void partitionedRetiredOperatorAdvisesNoDeclaration() {
        Scripts.assertPassesUntraced(Scripts.createShape(500, 16 << 20), simulation -> {
            simulation.waitUntilHealthy();
            var upgrade = new Upgrade(simulation, 3);
            upgrade.startGreen();
            List<OperatorServer> operators = upgrade.blue.getOperators();
            upgrade.announce();
            assertThat(upgrade.waitForOutcome()).isTrue();
            operators.forEach(OperatorServer::expectArchive);
            simulation.runForMs(500);
            OperatorServer partitioned = operators.getFirst();
            Runnable heal = simulation.injector.partitionHosts(
                    List.of(partitioned.getHost()),
                    simulation.listServerHosts().stream()
                            .filter(host -> !host.equals(partitioned.getHost()))
                            .toList());

            operators.getLast().reportArchivedLog();
            simulation.runForMs(17_000);

            assertThat(operators.get(1).createReport().alarms())
                    .as("the alarms of a connected operator")
                    .noneMatch(alarm -> alarm.contains(ArchivePin.DECLARATION_COMMAND));
            assertThat(partitioned.createReport().alarms())
                    .as("the alarms of the partitioned operator")
                    .noneMatch(alarm -> alarm.contains(ArchivePin.DECLARATION_COMMAND));
            heal.run();
            upgrade.finish(true);
        });
    }

    @Test
    void partitionedOperatorAdvisesNoDeclarationWhileAnArchiveIsCurrent() {
        assertPasses(3, 500, simulation -> {
            simulation.waitUntilHealthy();
            List<OperatorServer> operators = simulation.getActiveCluster().getOperators();
            operators.forEach(OperatorServer::expectArchive);
            simulation.runForMs(1_500);
            OperatorServer follower = Scripts.listFollowers(simulation).getFirst();
            Runnable heal = simulation.injector.partitionHosts(
                    List.of(follower.getHost()),
                    simulation.listServerHosts().stream()
                            .filter(host -> !host.equals(follower.getHost()))
                            .toList());

            for (int count = 0; count < 17; count++) {
                Scripts.getLeader(simulation).reportArchivedLog();
                simulation.runForMs(1_000);
            }

            assertThat(follower.createReport().alarms())
                    .noneMatch(alarm -> alarm.contains(ArchivePin.DECLARATION_COMMAND));
            heal.run();
        });
    }

    /** An exhausted log takes only epoch ends, so the snapshot that the operators load has its last position. */
    @Test
    void archiveFreesAnExhaustedLogAfterARestart() {
        assertPasses(3, 4_000, simulation -> {
            simulation.waitUntilHealthy();
            List<OperatorServer> operators = simulation.getActiveCluster().getOperators();
            operators.forEach(OperatorServer::expectArchive);
            Runnable repair = Scripts.injectOnAll(simulation, operator -> operator.limitLogSpace(0));
            simulation.waitUntil(
                    "a checkpoint",
                    () -> simulation
                            .getActiveCluster()
                            .matchesAllReports(report -> report.snapshots().certifiedEpoch() > 0));
            Scripts.injectOnAll(simulation, OperatorServer::kill).run();
            simulation.waitUntil("the start", () -> {
                operators.forEach(OperatorServer::expectArchive);
                return simulation.getActiveCluster().matchesAllReports(report -> report.hasRecovered());
            });
            simulation.runForMs(500);
            long baseIndex = readBaseIndex(simulation);

            operators.forEach(OperatorServer::reportArchivedLog);
            simulation.runForMs(500);

            assertThat(readBaseIndex(simulation)).isGreaterThan(baseIndex);
            repair.run();
        });
    }

    @ParameterizedTest(name = "isDeclaredLost={0}")
    @ValueSource(booleans = {false, true})
    void checkpointIsRegisteredOnlyOnceAnArchiveHasItsEntries(boolean isDeclaredLost) {
        assertPasses(3, 500, simulation -> {
            simulation.waitUntilHealthy();
            List<OperatorServer> operators = simulation.getActiveCluster().getOperators();
            operators.forEach(OperatorServer::expectArchive);
            OperatorServer leader = Scripts.getLeader(simulation);
            simulation.runForMs(1_000);
            long archivedEpoch = leader.createReport().epoch() - 1;
            leader.reportArchivedLog();

            simulation.runForMs(3_000);

            long certifiedEpoch = leader.createReport().snapshots().certifiedEpoch();
            assertThat(certifiedEpoch).isGreaterThan(archivedEpoch + 2);
            assertThat(leader.createReport().snapshots().registeredEpoch()).isBetween(1L, archivedEpoch);

            operators.forEach(isDeclaredLost ? OperatorServer::declareArchivesLost : OperatorServer::reportArchivedLog);
            simulation.waitUntil(
                    "the registration", () -> leader.createReport().snapshots().registeredEpoch() >= certifiedEpoch);
        });
    }

    private static long readBaseIndex(Simulation simulation) {
        return Scripts.getLeader(simulation).createReport().log().baseIndex();
    }
}
