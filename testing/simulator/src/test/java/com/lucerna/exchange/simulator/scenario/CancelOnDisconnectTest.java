package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static com.lucerna.exchange.simulator.scenario.Scripts.injectOnAll;
import static com.lucerna.exchange.simulator.scenario.Scripts.listFollowers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.ExchangeSession;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.simulator.cluster.GatewayServer;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.runtime.Host;
import com.lucerna.exchange.transport.Link;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A maker with cancel-on-disconnect has a bid through one gateway, and a taker uses the other. */
class CancelOnDisconnectTest {
    private static final int MAKER_INDEX = 1;
    private static final int TAKER_INDEX = 2;

    private static ExchangeSession getMaker(Simulation simulation) {
        return simulation.workload.getSession(MAKER_INDEX);
    }

    /** Returns the maker's link, which it no longer reads or replaces. */
    private static Link detachMaker(Simulation simulation) {
        return requireNonNull(getMaker(simulation).detachLink());
    }

    private static GatewayServer getMakerGateway(Simulation simulation) {
        return simulation.gateways.getLast();
    }

    private static void sendTakerOrder(Simulation simulation) {
        simulation.workload.sendOrders(TAKER_INDEX, new OrderRequest().setLimit(1, Side.SELL, 10_000, 1), 1);
    }

    private static void assertFillCount(int expectedCount, Consumer<Simulation> script) {
        assertPassesUntraced(createShape(2_000, 16 << 20), simulation -> {
            simulation.waitUntilHealthy();
            simulation.workload.sendOrders(MAKER_INDEX, new OrderRequest().setLimit(1, Side.BUY, 10_000, 1), 1);
            simulation.runForMs(100);
            script.accept(simulation);
            simulation.runForMs(1_000);
            assertThat(simulation.workload.getRefusedCount()).isZero();
            assertThat(simulation.workload.readAccount(TAKER_INDEX).positions())
                    .as("the taker's fills against the maker's bid")
                    .filteredOn(position -> position.lots() != 0)
                    .hasSize(expectedCount);
            getMaker(simulation).connect();
        });
    }

    @ParameterizedTest(name = "isEveryOperatorPaused={0}")
    @ValueSource(booleans = {false, true})
    void takerDoesNotOvertakeADisconnectThatWaitedThroughAnOutage(boolean isEveryOperatorPaused) {
        assertFillCount(0, simulation -> {
            Runnable endOutage = isEveryOperatorPaused
                    ? injectOnAll(simulation, OperatorServer::pause)
                    : FaultInjector.combineActions(listFollowers(simulation).stream()
                            .map(OperatorServer::pause)
                            .toList());
            simulation.runForMs(500);
            detachMaker(simulation).close();
            simulation.runForMs(2_000);
            Runnable resumeGateway = getMakerGateway(simulation).pause();
            endOutage.run();
            simulation.waitUntil("a leader", () -> simulation.getActiveCluster().findLeader() != null);
            simulation.runForMs(20);
            sendTakerOrder(simulation);
            simulation.runForMs(60);
            resumeGateway.run();
        });
    }

    @Test
    void disconnectKeepsItsTimeWhileARestartedLeaderWaitsForAThirdClock() {
        assertFillCount(0, simulation -> {
            var operators = simulation.getActiveCluster().getOperators();
            var restarts = operators.stream().map(OperatorServer::kill).toList();
            operators.getFirst().getHost().setClockOffsetMs(3_600_000);
            detachMaker(simulation).close();
            simulation.runForMs(3_000);
            restarts.subList(0, 2).forEach(Runnable::run);
            simulation.runForMs(3_000);
            restarts.getLast().run();
            simulation.runForMs(400);
            sendTakerOrder(simulation);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3_600_000, -3_600_000})
    void disconnectKeepsItsTimeIfTheClocksStepDuringAnOutage(long stepMs) {
        assertFillCount(0, simulation -> {
            Runnable resume = injectOnAll(simulation, OperatorServer::pause);
            simulation.runForMs(500);
            detachMaker(simulation).close();
            simulation.getActiveCluster().listHosts().forEach(host -> host.setClockOffsetMs(stepMs));
            simulation.runForMs(2_000);
            resume.run();
            simulation.runForMs(400);
            sendTakerOrder(simulation);
        });
    }

    private static void sellAfterGatewayFault(
            Simulation simulation, Function<GatewayServer, Runnable> fault, long delayMs) {
        detachMaker(simulation);
        Runnable repair = fault.apply(getMakerGateway(simulation));
        simulation.runForMs(delayMs);
        sendTakerOrder(simulation);
        simulation.runForMs(50);
        repair.run();
    }

    @Test
    void ordersAreCancelledAGracePeriodAfterTheGatewayIsKilled() {
        assertFillCount(0, simulation -> sellAfterGatewayFault(simulation, GatewayServer::kill, 860));
    }

    @Test
    void ordersStayWithinTheGracePeriodAfterTheGatewayIsKilled() {
        assertFillCount(1, simulation -> sellAfterGatewayFault(simulation, GatewayServer::kill, 700));
    }

    @Test
    void ordersStayWhileTheGatewayOnlyPauses() {
        assertFillCount(1, simulation -> sellAfterGatewayFault(simulation, GatewayServer::pause, 2_000));
    }

    @Test
    void ordersStayWhileTheGatewaysDiskStalls() {
        assertFillCount(1, simulation -> sellAfterGatewayFault(simulation, GatewayServer::stallDisk, 3_000));
    }

    @Test
    void ordersStayIfTheClocksStepForwardDuringABriefAbsence() {
        assertFillCount(1, simulation -> {
            detachMaker(simulation).close();
            simulation.runForMs(10);
            simulation.getActiveCluster().listHosts().forEach(host -> host.setClockOffsetMs(900));
            simulation.runForMs(200);
            getMaker(simulation).connect();
            simulation.runForMs(100);
            sendTakerOrder(simulation);
        });
    }

    /** To the operators a power loss looks like a pause, so the grace period starts when the lease expires. */
    @Test
    void ordersAreCancelledAGracePeriodAfterTheLeaseOfAGatewayWithoutPowerExpires() {
        assertFillCount(0, simulation -> sellAfterGatewayFault(simulation, GatewayServer::cutPower, 5_860));
    }

    @ParameterizedTest(name = "absenceMs={0}")
    @CsvSource({"0, 1", "1800, 0", "3200, 0"})
    void loginElsewhereKeepsTheOrdersOnlyAfterABriefAbsence(int absenceMs, int expectedFillCount) {
        assertFillCount(expectedFillCount, simulation -> {
            Runnable restorePower = getMakerGateway(simulation).cutPower();
            Runnable resumeGateway = simulation.gateways.getFirst().pause();
            Host silentHost = getMakerGateway(simulation).getHost();
            simulation
                    .workload
                    .getHosts()
                    .forEach(host -> simulation.environment.fabric().resetConnections(host, silentHost::equals));
            simulation.runForMs(absenceMs);
            resumeGateway.run();
            simulation.runForMs(100);
            simulation.waitUntil(
                    "the logins",
                    () -> getMaker(simulation).isConnected()
                            && simulation.workload.getSession(TAKER_INDEX).isConnected());
            sendTakerOrder(simulation);
            simulation.runForMs(50);
            restorePower.run();
        });
    }

    @ParameterizedTest(name = "stallMs={0}")
    @ValueSource(ints = {200, 750, 1_000, 2_000})
    void ordersStayWhileAllDisksStall(int stallMs) {
        assertFillCount(1, simulation -> {
            detachMaker(simulation);
            Runnable repairOperators = injectOnAll(simulation, operator -> operator.slowDisks(3_600_000, 3_600_000));
            List<Runnable> gatewayRepairs =
                    simulation.gateways.stream().map(GatewayServer::stallDisk).toList();
            simulation.workload.sendOrders(TAKER_INDEX, new OrderRequest().setLimit(1, Side.SELL, 10_010, 1), 50);
            simulation.runForMs(stallMs);
            repairOperators.run();
            gatewayRepairs.forEach(Runnable::run);
            simulation.runForMs(7_000);
            sendTakerOrder(simulation);
        });
    }
}
