package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static com.lucerna.exchange.simulator.scenario.Scripts.listFollowers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.simulator.cluster.GatewayServer;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutageGraceTest {
    private static final long POSITION_LOTS = 900_000;

    @Test
    void outageThroughStalledLogDisksStartsTheGracePeriod() {
        assertStartsGracePeriod(simulation -> {
            List<Runnable> repairs = listFollowers(simulation).stream()
                    .map(follower -> follower.slowDisks(3_600_000, 0))
                    .toList();
            simulation.runForMs(2_000);
            simulation.workload.sendOrders(3, new OrderRequest().setLimit(1, Side.SELL, 10_000, 1), 1);
            simulation.runForMs(6_000);
            assertThat(simulation.workload.getRefusedCount()).isPositive();
            repairs.forEach(Runnable::run);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void outageOfAllGatewaysStartsTheGracePeriod(boolean isLeaderKilled) {
        assertStartsGracePeriod(simulation -> {
            List<Runnable> restarts =
                    simulation.gateways.stream().map(GatewayServer::kill).toList();
            simulation.runForMs(2_500);
            if (isLeaderKilled) {
                requireNonNull(simulation.getActiveCluster().findLeader())
                        .kill()
                        .run();
            }
            simulation.runForMs(2_500);
            restarts.forEach(Runnable::run);
            simulation.runForMs(2_000);
        });
    }

    /** {@code offsetMs} moves the outage against the idle batches, one of which the leader logs before it notices. */
    @ParameterizedTest
    @ValueSource(ints = {0, 170, 340})
    void outageCountsFromItsStartIfTheLeaderIsKilledBeforeItNotices(int offsetMs) {
        assertStartsGracePeriod(simulation -> {
            simulation.runForMs(offsetMs);
            List<Runnable> resumptions =
                    simulation.gateways.stream().map(GatewayServer::pause).toList();
            simulation.runForMs(550);
            requireNonNull(simulation.getActiveCluster().findLeader()).kill().run();
            simulation.runForMs(4_550);
            resumptions.forEach(Runnable::run);
            simulation.runForMs(2_000);
        });
    }

    private static Runnable stallGatewayDisks(Simulation simulation) {
        return FaultInjector.combineActions(
                simulation.gateways.stream().map(GatewayServer::stallDisk).toList());
    }

    @Test
    void outageThroughStalledGatewayDisksCountsFromItsStart() {
        assertStartsGracePeriod(simulation -> {
            Runnable repair = stallGatewayDisks(simulation);
            simulation.workload.sendOrders(3, new OrderRequest().setLimit(1, Side.SELL, 10_000, 1), 1);
            simulation.runForMs(5_300);
            repair.run();
            simulation.runForMs(300);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 2_000})
    void outageContinuesIfTheGatewayDisksStallBeforeTheMajorityReturns(int overlapMs) {
        assertStartsGracePeriod(simulation -> {
            Runnable resume = FaultInjector.combineActions(listFollowers(simulation).stream()
                    .map(OperatorServer::pause)
                    .toList());
            simulation.runForMs(4_000 - overlapMs);
            Runnable repair = stallGatewayDisks(simulation);
            simulation.runForMs(overlapMs);
            resume.run();
            simulation.runForMs(3_500);
            repair.run();
            simulation.runForMs(300);
        });
    }

    private static void assertStartsGracePeriod(Consumer<Simulation> outage) {
        assertPassesUntraced(createShape(2_000, 16 << 20), simulation -> {
            openPosition(simulation);
            outage.accept(simulation);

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
        simulation.workload.allowPriceGaps();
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
