package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static com.lucerna.exchange.simulator.scenario.Scripts.listFollowers;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.protocol.sbe.Side;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutageGraceTest {
    private static final long POSITION_LOTS = 900_000;

    @Test
    void outageThroughStalledLogDisksStartsTheGracePeriod() {
        assertPassesUntraced(createShape(2_000, 16 << 20), simulation -> {
            openPosition(simulation);
            List<Runnable> repairs = listFollowers(simulation).stream()
                    .map(follower -> follower.slowDisks(3_600_000, 0))
                    .toList();
            simulation.runForMs(2_000);
            simulation.workload.sendOrders(3, new OrderRequest().setLimit(1, Side.SELL, 10_000, 1), 1);
            simulation.runForMs(6_000);
            assertThat(simulation.workload.getRefusedCount()).isPositive();
            repairs.forEach(Runnable::run);

            assertPositionIsSpared(simulation);
        });
    }

    @Test
    void outageOfGatewaysThatSendButReceiveNothingStartsTheGracePeriod() {
        assertPassesUntraced(createShape(2_000, 16 << 20), simulation -> {
            openPosition(simulation);
            List<Runnable> repairs = simulation.getActiveCluster().listHosts().stream()
                    .flatMap(operator -> simulation.gateways.stream()
                            .map(gateway -> simulation.environment.fabric().blockRoute(operator, gateway.getHost())))
                    .toList();
            simulation.runForMs(5_500);
            repairs.forEach(Runnable::run);

            assertPositionIsSpared(simulation);
        });
    }

    private static void openPosition(Simulation simulation) {
        simulation.waitUntilHealthy();
        simulation.workload.reportPrice(1, 10_000);
        for (long lots = 0; lots < POSITION_LOTS; lots += 100 * 1_000) {
            simulation.workload.sendOrders(2, new OrderRequest().setLimit(1, Side.SELL, 10_000, 1_000), 100);
            simulation.workload.sendOrders(3, new OrderRequest().setLimit(1, Side.BUY, 10_000, 1_000), 100);
            simulation.runForMs(200);
        }
        assertThat(readPositionLots(simulation)).isEqualTo(POSITION_LOTS);
    }

    private static void assertPositionIsSpared(Simulation simulation) {
        // The equity stays positive, but is below the maintenance margin.
        simulation.workload.reportPrice(1, 9_300);
        simulation.runForMs(2_000);

        assertThat(readPositionLots(simulation))
                .as("the position of a solvent account after the outage")
                .isEqualTo(POSITION_LOTS);
        simulation.workload.reportPrice(1, 10_000);
    }

    private static long readPositionLots(Simulation simulation) {
        return simulation.workload.readAccount(3).positions().stream()
                .mapToLong(position -> position.lots())
                .sum();
    }
}
