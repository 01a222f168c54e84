package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveReportTest {
    @Test
    void followerThatNoArchiveReachesLearnsFromItsPeersWhatIsArchived() {
        assertPassesUntraced(createShape(500, 16 << 20), simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            simulation.getActiveCluster().getOperators().forEach(OperatorServer::expectArchive);
            OperatorServer leader = Scripts.getLeader(simulation);
            OperatorServer follower = Scripts.listFollowers(simulation).getFirst();
            long lastIndex = follower.createReport().log().lastIndex();

            for (int count = 0; count < 60; count++) {
                leader.reportArchivedLog();
                simulation.runForMs(50);
            }

            assertThat(follower.createReport().log().baseIndex()).isGreaterThan(lastIndex);
        });
    }

    @Test
    void emptiedOperatorLearnsWhichArchiveCounts() {
        assertPassesUntraced(createShape(500, 16 << 20), simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            Scripts.getLeader(simulation).reportArchivedLog(2);
            simulation.runForMs(500);
            OperatorServer emptied = Scripts.listFollowers(simulation).getFirst();
            emptied.wipeDisks().run();
            simulation.waitUntilHealthy();

            assertOnlyEarlierArchiveCounts(simulation, emptied);
        });
    }

    @Test
    void newClusterInheritsWhichArchiveCounts() {
        assertPassesUntraced(createShape(500, 16 << 20), simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            Scripts.getLeader(simulation).reportArchivedLog(2);
            var upgrade = new Upgrade(simulation, 3);
            upgrade.startGreen();
            upgrade.announce();
            OperatorServer retired = upgrade.blue.getOperators().getFirst();
            simulation.waitUntil("the handoff", () -> upgrade.green.matchesAllReports(OperatorReport::isActiveCluster));
            assertThat(retired.createReport().handoff().hasUnarchivedEntries()).isTrue();

            assertOnlyEarlierArchiveCounts(
                    simulation, upgrade.green.getOperators().getFirst());

            retired.reportArchivedLog(2);
            assertThat(retired.createReport().handoff().hasUnarchivedEntries()).isFalse();
            simulation.runArchive();
            assertThat(upgrade.waitForOutcome()).isTrue();
            upgrade.finish(true);
        });
    }

    /** The exchange's first archive started at position 2. */
    private static void assertOnlyEarlierArchiveCounts(Simulation simulation, OperatorServer operator) {
        long baseIndex = operator.createReport().log().baseIndex();
        for (long firstPosition : new long[] {3, 2}) {
            for (int count = 0; count < 40; count++) {
                operator.reportArchivedLog(firstPosition);
                simulation.runForMs(50);
            }
            assertThat(operator.createReport().log().baseIndex() > baseIndex)
                    .as("whether an archive with firstPosition=%d frees the log", firstPosition)
                    .isEqualTo(firstPosition == 2);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 700, 900})
    void fullFollowerCompletesAMajorityAfterTheArchiveReturns(int volumeKib) {
        assertPassesUntraced(createShape(500, 16 << 20), simulation -> {
            simulation.waitUntilHealthy();
            simulation.getActiveCluster().getOperators().forEach(OperatorServer::expectArchive);
            OperatorServer leader = Scripts.getLeader(simulation);
            List<OperatorServer> followers = Scripts.listFollowers(simulation);
            Runnable repair = followers.getFirst().limitLogVolume(volumeKib << 10);
            var order = new OrderRequest().setLimit(1, Side.BUY, 9_900, 1);
            for (int count = 0; count < 1_500; count++) {
                simulation.workload.sendOrders(count % 4, order, 20);
                simulation.runForMs(5);
            }
            Runnable restart = followers.getLast().kill();
            simulation.runForMs(500);
            long acknowledgedCount = simulation.environment.checks().gaps.getAcknowledgedCount();
            simulation.workload.setTrading(true);

            for (int count = 0; count < 100; count++) {
                leader.reportArchivedLog();
                simulation.runForMs(50);
            }

            assertThat(simulation.environment.checks().gaps.getAcknowledgedCount())
                    .as(
                            "acknowledgments after the archive's return, with %s",
                            followers.getFirst().createReport().log())
                    .isGreaterThan(acknowledgedCount);
            repair.run();
            restart.run();
        });
    }
}
