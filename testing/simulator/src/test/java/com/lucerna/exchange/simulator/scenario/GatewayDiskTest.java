package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.simulator.check.AcknowledgmentGaps;
import com.lucerna.exchange.simulator.cluster.GatewayServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayDiskTest {
    @Test
    void tradersLeaveAGatewayWithAStalledDiskAndTheLeaderStays() {
        assertPassesUntraced(createShape(2_000, 16 << 20), simulation -> {
            simulation.waitUntilHealthy();
            simulation.workload.setTrading(true);
            AcknowledgmentGaps gaps = simulation.environment.checks().gaps;
            long term = getLeader(simulation).createReport().term();
            gaps.restartMeasurement();
            // All traders are at the second gateway when its turn comes.
            for (GatewayServer gateway : simulation.gateways) {
                Runnable repair = gateway.stallDisk();
                simulation.runForMs(2_000);
                repair.run();
                simulation.runForMs(1_000);
            }

            assertThat(gaps.getMaxGapMs()).isLessThan(500);
            assertThat(getLeader(simulation).createReport().term()).isEqualTo(term);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsAcknowledgedWhileAllGatewayDisksStall(boolean isOperatorDown) {
        assertPassesUntraced(createShape(2_000, 16 << 20), simulation -> {
            simulation.waitUntilHealthy();
            Runnable startFollower = isOperatorDown
                    ? Scripts.listFollowers(simulation).getFirst().kill()
                    : () -> {};
            simulation.workload.setTrading(true);
            AcknowledgmentGaps gaps = simulation.environment.checks().gaps;
            Runnable repair = FaultInjector.combineActions(
                    simulation.gateways.stream().map(GatewayServer::stallDisk).toList());
            simulation.runForMs(10);
            long acknowledgedCount = gaps.getAcknowledgedCount();

            simulation.runForMs(2_000);
            assertThat(gaps.getAcknowledgedCount()).isEqualTo(acknowledgedCount);
            assertThat(simulation.workload.getRefusedCount()).isPositive();

            repair.run();
            simulation.runForMs(500);
            assertThat(gaps.getAcknowledgedCount()).isGreaterThan(acknowledgedCount);
            startFollower.run();
        });
    }
}
