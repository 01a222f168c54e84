package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static com.lucerna.exchange.simulator.scenario.Scripts.listFollowers;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.ExportedEntriesDecoder;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of log entries that are many segments old. */
class OldLogTest {
    private static final int ORDER_COUNT = 9_000;

    @ParameterizedTest(name = "isSourcePaused={0}")
    @ValueSource(booleans = {false, true})
    void greenImportsABacklogFromBothFollowers(boolean isSourcePaused) {
        assertPasses(3, 14_000, simulation -> {
            waitForCheckpoint(simulation);
            simulation.runForMs(3_000);
            simulation.workload.placeRestingOrders(ORDER_COUNT);
            simulation.workload.setTrading(true);
            simulation.runForMs(1_500);
            List<OperatorServer> followers = listFollowers(simulation);
            Set<String> sourceNames = new TreeSet<>();
            simulation.environment.fabric().addObserver((source, _, buffer, offset, length) -> {
                if (length > Messages.HEADER_BYTES
                        && Messages.getTemplateId(buffer, offset) == ExportedEntriesDecoder.TEMPLATE_ID) {
                    sourceNames.add(source.getName());
                }
            });

            var upgrade = new Upgrade(simulation, 3);
            simulation.startCluster(upgrade.green);
            simulation.waitUntil("entries from a second source", () -> sourceNames.size() > 1);
            assertThat(sourceNames)
                    .containsExactlyElementsOf(followers.stream()
                            .map(follower -> follower.getHost().getName())
                            .toList());
            Runnable resume = isSourcePaused ? followers.getLast().pause() : () -> {};
            upgrade.waitUntilReady();
            resume.run();

            assertThat(upgrade.green.matchesAllReports(
                            report -> report.execution().requestCount() > ORDER_COUNT
                                    && report.execution().divergenceCount() == 0))
                    .isTrue();
            simulation.shutDownCluster(upgrade.green);
        });
    }

    @Test
    void operatorPrunesDamageThatItFindsBeforeItsCheckpoint() {
        assertPasses(3, 14_000, simulation -> {
            simulation.workload.placeRestingOrders(ORDER_COUNT);

            waitForCheckpoint(simulation);
            OperatorServer follower = listFollowers(simulation).getFirst();

            follower.flipLogBit("segment-000000000004").run();
            simulation.runForMs(6_000);
            assertThat(follower.hasStartedWithLostLog()).isFalse();
            assertThat(follower.createReport().log().baseIndex()).isPositive();
            assertThat(getLeader(simulation).createReport().log().baseIndex()).isZero();
        });
    }

    private static void waitForCheckpoint(Simulation simulation) {
        simulation.waitUntil(
                "a checkpoint",
                () -> simulation
                        .getActiveCluster()
                        .matchesAllReports(report -> report.snapshots().registeredEpoch() > 0));
    }
}
