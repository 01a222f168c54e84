package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static com.lucerna.exchange.simulator.scenario.Scripts.injectOnAll;
import static com.lucerna.exchange.simulator.scenario.Scripts.listFollowers;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.simulator.cluster.OperatorServer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches execute once a majority has received them. Slow disks keep them uncommitted while the faults happen. */
class ExecutionDuringSyncTest {
    private static final long EPOCH_LENGTH_MS = 2_000;
    private static final long SYNC_DELAY_MS = 15;

    @ParameterizedTest(name = "operatorCount={0}")
    @ValueSource(ints = {3, 5})
    void pausesAndPartitionsNeverCauseARestore(int operatorCount) {
        assertPasses(operatorCount, EPOCH_LENGTH_MS, simulation -> {
            simulation.workload.setTrading(true);
            Runnable restoreDisks = injectOnAll(simulation, operator -> operator.slowDisks(SYNC_DELAY_MS, 0));
            for (int round = 0; round < 12; round++) {
                OperatorServer leader = waitForUncommittedExecution(simulation);
                Runnable heal = round % 2 == 0 ? leader.pause() : isolateOperator(simulation, leader);
                waitForOtherLeader(simulation, leader);
                heal.run();
                for (int elapsedMs = 0; elapsedMs < 500; elapsedMs++) {
                    simulation.runForMs(1);
                    assertThat(simulation.getActiveCluster().listReports())
                            .allMatch(report -> report.execution().isLoaded());
                }
            }
            restoreDisks.run();
        });
    }

    @Test
    void operatorRestoresIfACrashAndAPartitionLoseWhatItExecuted() {
        assertPasses(3, EPOCH_LENGTH_MS, simulation -> {
            simulation.workload.setTrading(true);
            List<OperatorServer> followers = listFollowers(simulation);
            Runnable startLagging = followers.getLast().kill();
            Runnable restoreDisk = followers.getFirst().slowDisks(20 * SYNC_DELAY_MS, 0);
            OperatorServer leader = waitForUncommittedExecution(simulation);
            Runnable heal = isolateOperator(simulation, leader);
            followers.getFirst().cutPower().run();
            restoreDisk.run();
            startLagging.run();
            waitForOtherLeader(simulation, leader);
            Runnable restoreSnapshotDisk = leader.slowDisks(0, SYNC_DELAY_MS);
            heal.run();
            simulation.waitUntil(
                    "the old leader to drop its state",
                    () -> leader.matchesReport(report -> !report.execution().isLoaded()));
            restoreSnapshotDisk.run();
        });
    }

    private static OperatorServer waitForUncommittedExecution(Simulation simulation) {
        simulation.waitUntil("a leader that executed uncommitted entries", () -> {
            OperatorServer leader = simulation.getActiveCluster().findLeader();
            return leader != null
                    && leader.matchesReport(report ->
                            report.log().executedIndex() > report.log().commitIndex() + 2);
        });
        return getLeader(simulation);
    }

    private static void waitForOtherLeader(Simulation simulation, OperatorServer oldLeader) {
        simulation.waitUntil("another leader", () -> {
            OperatorServer leader = simulation.getActiveCluster().findLeader();
            return leader != null && !leader.equals(oldLeader);
        });
    }

    private static Runnable isolateOperator(Simulation simulation, OperatorServer operator) {
        return simulation.injector.partitionHosts(
                List.of(operator.getHost()),
                simulation.listServerHosts().stream()
                        .filter(host -> !host.equals(operator.getHost()))
                        .toList());
    }
}
