package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.operator.handoff.SecondCopyPin;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import org.junit.jupiter.api.Test;

/** An exchange with two archives, of which archive 0 always runs. Only the leader gets their reports. */
class SecondArchiveTest {
    @Test
    void operatorsKeepAnEntryUntilTwoArchivesHaveIt() {
        assertPassesUntraced(createShape(500, 16 << 20), simulation -> {
            startExchange(simulation);
            OperatorServer follower = Scripts.listFollowers(simulation).getFirst();
            long lastIndex = follower.createReport().log().lastIndex();
            Runnable restart = follower.kill();
            simulation.workload.placeRestingOrders(3_000);
            runArchives(simulation, 1, 2_000);
            // A peer's snapshot must not replace its log.
            restart.run();
            simulation.waitUntil("the start", () -> follower.createReport() != null);
            follower.expectTwoArchives();

            runArchives(simulation, 1, 17_000);

            assertThat(simulation.getActiveCluster().listReports()).hasSize(3).allSatisfy(report -> {
                assertThat(report.log().baseIndex()).isLessThanOrEqualTo(lastIndex);
                assertThat(report.alarms()).anyMatch(alarm -> alarm.startsWith(SecondCopyPin.ALARM_PREFIX));
            });

            runArchives(simulation, 2, 2_000);

            assertThat(simulation.getActiveCluster().listReports()).allSatisfy(report -> {
                assertThat(report.log().baseIndex()).isGreaterThan(lastIndex);
                assertThat(report.alarms()).noneMatch(alarm -> alarm.startsWith(SecondCopyPin.ALARM_PREFIX));
            });
        });
    }

    @Test
    void missingArchiveStopsNoOrder() {
        assertPassesUntraced(createShape(500, 1 << 20), simulation -> {
            startExchange(simulation);
            OperatorServer leader = Scripts.getLeader(simulation);
            long lastIndex = leader.createReport().log().lastIndex();

            var order = new OrderRequest().setLimit(1, Side.BUY, 9_900, 1);
            for (int count = 0; count < 320; count++) {
                simulation.workload.sendOrders(count % 4, order, 100);
                runArchives(simulation, 1, 50);
            }

            assertThat(simulation.workload.listRefusalReasons()).isEmpty();
            assertThat(leader.createReport().log().baseIndex()).isGreaterThan(lastIndex);
            assertThat(leader.createReport().alarms()).anyMatch(alarm -> alarm.contains("only one disk may hold it"));
        });
    }

    private static void startExchange(Simulation simulation) {
        simulation.waitUntilHealthy();
        simulation.getActiveCluster().getOperators().forEach(OperatorServer::expectTwoArchives);
        runArchives(simulation, 2, 1_000);
    }

    private static void runArchives(Simulation simulation, int archiveCount, long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 50) {
            for (int archiveId = 0; archiveId < archiveCount; archiveId++) {
                Scripts.getLeader(simulation).reportArchivedLog(archiveId, 1);
            }
            simulation.runForMs(50);
        }
    }
}
