package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static com.lucerna.exchange.simulator.scenario.Scripts.injectOnAll;
import static com.lucerna.exchange.simulator.scenario.Scripts.listFollowers;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.ExchangeSession;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.engine.RulesVersion;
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
        assertFillCount(RulesVersion.CURRENT, expectedCount, script);
    }

    private static void assertFillCount(int rulesVersion, int expectedCount, Consumer<Simulation> script) {
        assertPassesUntraced(createShape(2_000, 16 << 20), rulesVersion, simulation -> {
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
            sellBeforeTheDisconnectArrives(simulation, endOutage);
        });
    }

    /** After a step back, log time runs at half speed, so it advances by less than 1 s in this outage. */
    @Test
    void takerDoesNotOvertakeADisconnectWhileLogTimeIsAheadOfTheClocks() {
        assertFillCount(0, simulation -> {
            simulation.getActiveCluster().listHosts().forEach(host -> host.setClockOffsetMs(-10_000));
            simulation.runForMs(6_000);
            Runnable endOutage = injectOnAll(simulation, OperatorServer::pause);
            simulation.runForMs(10);
            detachMaker(simulation).close();
            simulation.runForMs(1_800);
            simulation
                    .environment
                    .fabric()
                    .resetConnections(getMakerGateway(simulation).getHost(), _ -> true);
            sellBeforeTheDisconnectArrives(simulation, endOutage);
        });
    }

    private static void sellBeforeTheDisconnectArrives(Simulation simulation, Runnable endOutage) {
        Runnable resumeGateway = getMakerGateway(simulation).pause();
        endOutage.run();
        simulation.waitUntil("a leader", () -> simulation.getActiveCluster().findLeader() != null);
        simulation.runForMs(20);
        sendTakerOrder(simulation);
        simulation.runForMs(60);
        resumeGateway.run();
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
        assertFillCount(1, simulation -> {
            detachMaker(simulation);
            Runnable resume = getMakerGateway(simulation).pause();
            simulation.runForMs(2_000);
            resume.run();
            simulation.runForMs(50);
            sendTakerOrder(simulation);
        });
    }

    /** The taker's order waits in its gateway, and is the first input after the pause. */
    @ParameterizedTest(name = "pauseMs={0}")
    @ValueSource(ints = {950, 957, 964, 971})
    void firstOrderOfAResumedGatewayTradesWithItsMakers(int pauseMs) {
        assertFillCount(1, simulation -> {
            detachMaker(simulation);
            Runnable resumeMakerGateway = getMakerGateway(simulation).pause();
            Runnable resumeTakerGateway = simulation.gateways.getFirst().pause();
            simulation.runForMs(pauseMs);
            sendTakerOrder(simulation);
            simulation.runForMs(1);
            resumeMakerGateway.run();
            simulation.runForMs(2);
            resumeTakerGateway.run();
        });
    }

    @Test
    void ordersTradeWithinTheGracePeriodOfASilence() {
        assertFillCount(1, simulation -> sellAfterGatewayFault(simulation, GatewayServer::pause, 600));
    }

    @Test
    void ordersStayWhileTheGatewaysDiskStalls() {
        assertFillCount(1, simulation -> sellAfterGatewayFault(simulation, GatewayServer::stallDisk, 3_000));
    }

    /** The order above the bid makes the gateway sync, and so notice the stall before the maker disconnects. */
    @Test
    void ordersAreCancelledAGracePeriodAfterADisconnectBehindAStalledDisk() {
        assertFillCount(0, simulation -> {
            Link makerLink = detachMaker(simulation);
            Runnable repair = getMakerGateway(simulation).stallDisk();
            simulation.workload.sendOrders(TAKER_INDEX, new OrderRequest().setLimit(1, Side.SELL, 10_010, 1), 1);
            simulation.runForMs(1_500);
            makerLink.close();
            simulation.runForMs(2_000);
            sendTakerOrder(simulation);
            simulation.runForMs(50);
            repair.run();
        });
    }

    /** The gateway hears nothing, so it closes its order link, and that close reaches the leader. */
    @Test
    void ordersDoNotTradeAfterAGatewayHasClosedItsLinkInAOneWayPartition() {
        assertFillCount(0, simulation -> {
            detachMaker(simulation);
            Runnable heal = simulation.injector.blockRoutes(
                    simulation.getActiveCluster().listHosts(),
                    List.of(getMakerGateway(simulation).getHost()));
            simulation.runForMs(4_500);
            sendTakerOrder(simulation);
            simulation.runForMs(50);
            heal.run();
        });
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

    /** The lease expires after 5 s. */
    @ParameterizedTest(name = "delayMs={0}")
    @ValueSource(ints = {860, 2_000, 4_900, 5_300})
    void ordersAreCancelledAGracePeriodAfterTheGatewayLosesPower(int delayMs) {
        assertFillCount(0, simulation -> sellAfterGatewayFault(simulation, GatewayServer::cutPower, delayMs));
    }

    /** Before rules version 4, the grace period starts only when the lease expires. */
    @ParameterizedTest(name = "rulesVersion={0} delayMs={1}")
    @CsvSource({"3, 1450, 1", "3, 1610, 0", "4, 700, 1", "4, 860, 0"})
    void killedGatewayLosesItsSessionsUnderEarlierRules(int rulesVersion, int delayMs, int expectedFillCount) {
        assertFillCount(
                rulesVersion,
                expectedFillCount,
                simulation -> sellAfterGatewayFault(simulation, GatewayServer::kill, delayMs));
    }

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

    /** The leader gets no probe reply between the start of the stall and the close of the order link. */
    @ParameterizedTest(name = "pauseMs={0}")
    @ValueSource(ints = {900, 1_300})
    void ordersStayIfTheOperatorsPauseWhileTheGatewaysDiskStalls(int pauseMs) {
        assertFillCount(1, simulation -> {
            detachMaker(simulation);
            Runnable repair = getMakerGateway(simulation).stallDisk();
            simulation.workload.sendOrders(TAKER_INDEX, new OrderRequest().setLimit(1, Side.SELL, 10_010, 1), 1);
            simulation.runForMs(100);
            Runnable resume = injectOnAll(simulation, OperatorServer::pause);
            simulation.runForMs(pauseMs);
            resume.run();
            simulation.runForMs(2_000);
            sendTakerOrder(simulation);
            simulation.runForMs(50);
            repair.run();
        });
    }

    /** Orders still execute at this sync duration, so the lease must run at full speed. */
    @ParameterizedTest(name = "isPowerCut={0}")
    @CsvSource({"false, 860", "true, 5860"})
    void slowLogDoesNotDelayTheCancel(boolean isPowerCut, int delayMs) {
        assertFillCount(0, simulation -> {
            detachMaker(simulation);
            Runnable repairDisks = injectOnAll(simulation, operator -> operator.delayLogSyncs(300));
            GatewayServer gateway = getMakerGateway(simulation);
            Runnable restart = isPowerCut ? gateway.cutPower() : gateway.kill();
            for (int elapsedMs = 0; elapsedMs < delayMs; elapsedMs += 20) {
                simulation.workload.sendOrders(TAKER_INDEX, new OrderRequest().setLimit(1, Side.SELL, 10_010, 1), 1);
                simulation.runForMs(20);
            }
            sendTakerOrder(simulation);
            repairDisks.run();
            simulation.runForMs(50);
            restart.run();
        });
    }
}
