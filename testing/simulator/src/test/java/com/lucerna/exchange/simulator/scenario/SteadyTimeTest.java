package com.lucerna.exchange.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.operator.settings.GatewaySet;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.simulator.cluster.GatewayServer;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.PlantedBug;
import com.lucerna.exchange.simulator.cluster.Shape;
import com.lucerna.exchange.simulator.runtime.Host;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Measures durations against the simulator's true time. */
class SteadyTimeTest {
    private static final long TIMEOUT_MS = 20_000;
    private static final long MAX_ERROR_MS = 25;
    private static final long[] CLOCK_ERRORS_MS = {0, 300, 700, 950, 3_000, 60_000, 72_000_000, 79_200_000};

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seedCount", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void stepsOfAnyWallClocksWithLeaderChangesAndRestartsMoveNoTimer(int seed) {
        var random = new SplittableRandom(seed);
        assertTimerFiresOnTime(seed, RulesVersion.CURRENT, simulation -> {
            List<OperatorServer> operators = simulation.getActiveCluster().getOperators();
            for (long endMs = getNowMs(simulation) + TIMEOUT_MS - 8_000; getNowMs(simulation) < endMs; ) {
                long commonErrorMs = drawClockErrorMs(random);
                for (OperatorServer operator : operators) {
                    if (random.nextInt(4) > 0) {
                        operator.getHost()
                                .setClockOffsetMs(random.nextBoolean() ? commonErrorMs : drawClockErrorMs(random));
                    }
                }
                if (random.nextInt(3) == 0) {
                    OperatorServer target = random.nextBoolean()
                            ? Scripts.getLeader(simulation)
                            : operators.get(random.nextInt(operators.size()));
                    Runnable repair = random.nextBoolean() ? target.kill() : target.pause();
                    simulation.runForMs(random.nextLong(600));
                    repair.run();
                    simulation.waitUntilHealthy();
                }
                // The longer wait confirms a step.
                simulation.runForMs(random.nextInt(8) == 0 ? 5_500 : random.nextLong(500));
            }
        });
    }

    @ParameterizedTest(name = "rulesVersion={0} greenErrorMs={1}")
    @CsvSource({"2, 800", "3, 800", "4, 800", "4, -800", "5, 800", "5, -800"})
    void timerKeepsItsRemainingTimeThroughARaiseAndAHandoff(int rulesVersion, long greenErrorMs) {
        assertTimerFiresOnTime(1, rulesVersion, simulation -> {
            RulesRaises.runRaise(simulation, RulesRaises.RaiseFault.NONE, 0);
            runHandoff(simulation, greenErrorMs);
        });
    }

    /** The order of a live upgrade: the new cluster takes over under the earlier rules. */
    @ParameterizedTest(name = "rulesVersion={0} greenErrorMs={1}")
    @CsvSource({"5, 800", "5, -800", "6, 800", "6, -800"})
    void timerKeepsItsRemainingTimeThroughAHandoffAndARaise(int rulesVersion, long greenErrorMs) {
        assertTimerFiresOnTime(1, rulesVersion, simulation -> {
            runHandoff(simulation, greenErrorMs);
            RulesRaises.runRaise(simulation, RulesRaises.RaiseFault.NONE, 0);
        });
    }

    /** Under these rules a backward step costs the engine's durations time, which the operators' monotonic clocks do not lose. */
    @ParameterizedTest
    @ValueSource(ints = {RulesVersion.V2, RulesVersion.V4})
    void raiseAfterABackwardStepFiresNoTimerEarly(int rulesVersion) {
        runScript(1, rulesVersion, simulation -> {
            setClockErrors(simulation, -3_000);
            simulation.runForMs(8_000);
            checkTimerFiresOnTime(simulation, _ -> RulesRaises.runRaise(simulation, RulesRaises.RaiseFault.NONE, 0));
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"BLUE_COMMITTED", "GREEN_ACTIVE"})
    void restartOfTheNewClusterBesideTheOldOneCountsTheOutage(Upgrade.Step step) {
        assertTimerFiresOnTime(1, RulesVersion.CURRENT, simulation -> {
            var upgrade = new Upgrade(simulation, 3);
            upgrade.startGreen();
            upgrade.announce();
            upgrade.runToStep(step);
            Runnable restart = FaultInjector.combineActions(upgrade.green.getOperators().stream()
                    .map(OperatorServer::kill)
                    .toList());
            simulation.runForMs(6_000);
            restart.run();
            assertThat(upgrade.waitForOutcome()).isTrue();
            upgrade.finish(/* isCommitted= */ true);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 800, -800})
    void timerRunsDuringThePauseOfAnAdoption(long greenErrorMs) {
        assertTimerFiresOnTime(1, RulesVersion.CURRENT, simulation -> {
            var upgrade = new Upgrade(simulation, 3, /* adoptsState= */ true);
            upgrade.green.listHosts().forEach(host -> host.setClockOffsetMs(greenErrorMs));
            upgrade.startGreen();
            upgrade.announce();
            upgrade.runToStep(Upgrade.Step.BLUE_SEALED);
            Runnable resume = FaultInjector.combineActions(upgrade.green.getOperators().stream()
                    .map(OperatorServer::pause)
                    .toList());
            simulation.runForMs(3_000);
            resume.run();
            assertThat(upgrade.waitForOutcome()).isTrue();
            upgrade.finish(/* isCommitted= */ true);
        });
    }

    /** The new cluster executes the last batches of the old one late. */
    @ParameterizedTest
    @ValueSource(longs = {0, 800})
    void timerRunsWhileTheNewClusterLags(long greenErrorMs) {
        assertTimerFiresOnTime(1, RulesVersion.CURRENT, simulation -> {
            var upgrade = new Upgrade(simulation, 3);
            upgrade.green.listHosts().forEach(host -> host.setClockOffsetMs(greenErrorMs));
            upgrade.startGreen();
            upgrade.announce();
            Runnable repair = FaultInjector.combineActions(upgrade.green.getOperators().stream()
                    .map(operator -> operator.delayLogSyncs(40))
                    .toList());
            assertThat(upgrade.waitForOutcome()).isTrue();
            repair.run();
            upgrade.finish(/* isCommitted= */ true);
        });
    }

    @ParameterizedTest(name = "step={0} blueErrorMs={1}")
    @CsvSource({"BLUE_COMMITTED, 0", "GREEN_ACTIVE, 0", ", 0", ", 3600000"})
    void restartOfBothClustersAfterAHandoffCountsTheOutage(Upgrade.@Nullable Step step, long blueErrorMs) {
        assertTimerFiresOnTime(1, RulesVersion.CURRENT, simulation -> {
            var upgrade = new Upgrade(simulation, 3);
            upgrade.startGreen();
            upgrade.announce();
            upgrade.runToStep(step == null ? Upgrade.Step.GREEN_ACTIVE : step);
            simulation.runForMs(step == null ? 300 : 0);
            Runnable restart = FaultInjector.combineActions(
                    Stream.concat(upgrade.blue.getOperators().stream(), upgrade.green.getOperators().stream())
                            .map(OperatorServer::kill)
                            .toList());
            Runnable startGateways = FaultInjector.combineActions(
                    simulation.gateways.stream().map(GatewayServer::kill).toList());
            upgrade.blue.listHosts().forEach(host -> host.setClockOffsetMs(blueErrorMs));
            simulation.runForMs(6_000);
            restart.run();
            simulation.runForMs(1_000);
            startGateways.run();
            assertThat(upgrade.waitForOutcome()).isTrue();
            upgrade.finish(/* isCommitted= */ true);
        });
    }

    @Test
    void changesOfLeaderOverSlowLinksMoveNoTimer() {
        assertTimerFiresOnTime(1, RulesVersion.CURRENT, simulation -> {
            List<Host> hosts = simulation.getActiveCluster().listHosts();
            LongConsumer delayLinks = delayMs -> IntStream.range(0, hosts.size())
                    .forEach(index -> simulation
                            .environment
                            .fabric()
                            .delayRoutes(hosts.get(index), hosts.get((index + 1) % hosts.size()), delayMs));
            delayLinks.accept(15);
            // The estimate of the round trip rises slowly.
            simulation.runForMs(7_000);
            for (int transferCount = 0; transferCount < 6; transferCount++) {
                OperatorServer successor = Scripts.listFollowers(simulation).getFirst();
                successor.requestLeadership();
                simulation.waitUntil(
                        "the transfer",
                        () -> successor.equals(simulation.getActiveCluster().findLeader()));
                simulation.runForMs(1_200);
            }
            delayLinks.accept(0);
        });
    }

    @ParameterizedTest(name = "wrongId={0} errorMs={1} isThirdRunning={2}")
    @CsvSource({"0, 3600000, false", "1, 3600000, false", "0, 3600000, true", "1, 3600000, true", "0, -3600000, false"})
    void restartWithOneWrongClockWaitsForTheThirdOperator(int wrongId, long errorMs, boolean isThirdRunning) {
        assertWrongClockMovesNoTimer(wrongId, errorMs, isThirdRunning, /* gatewayErrorMs= */ 0);
        // The gateways then disagree, so only the third operator can decide.
        assertWrongClockMovesNoTimer(wrongId, errorMs, isThirdRunning, /* gatewayErrorMs= */ errorMs);
    }

    private static void assertWrongClockMovesNoTimer(
            int wrongId, long errorMs, boolean isThirdRunning, long gatewayErrorMs) {
        assertTimerFiresOnTime(1, RulesVersion.CURRENT, simulation -> {
            List<OperatorServer> operators = simulation.getActiveCluster().getOperators();
            Runnable repairThird =
                    isThirdRunning ? operators.get(2).pause() : operators.get(2).kill();
            Runnable restart = FaultInjector.combineActions(
                    List.of(operators.get(0).kill(), operators.get(1).kill()));
            operators.get(wrongId).getHost().setClockOffsetMs(errorMs);
            simulation.gateways.getFirst().getHost().setClockOffsetMs(gatewayErrorMs);
            simulation.runForMs(3_000);
            restart.run();
            simulation.runForMs(4_000);
            repairThird.run();
            simulation.waitUntilHealthy();
        });
    }

    @Test
    void restartWithAFastClockAndWithoutTheThirdOperatorFiresNoTimer() {
        assertFastClockFiresNoTimer(0);
    }

    @Test
    @ExpectedFailure(bug = "r6-k14-fast-clock-fires-dead-man-switch", message = "the bids before the deadline")
    void restartWithAFastClockOnAnOperatorAndAGatewayFiresNoTimer() {
        assertFastClockFiresNoTimer(3_600_000);
    }

    /** Two of four gateways have the right time, which is most of them only after the removal. */
    @Test
    void clockOfARemovedGatewayDecidesNoRestart() {
        var shape = new Shape(3, List.of(1, 1, 1, 1), 1_000, 100_000, 300_000, 16 << 20, 20);
        Scripts.assertPassesUntraced(shape, simulation -> {
            simulation.waitUntilHealthy();
            long orderId = placeGuardedBid(simulation);
            List<OperatorServer> operators = simulation.getActiveCluster().getOperators();
            List<Runnable> restarts =
                    operators.stream().map(OperatorServer::kill).toList();
            Stream.of(operators.getFirst(), simulation.gateways.get(2), simulation.gateways.get(3))
                    .forEach(server -> server.getHost().setClockOffsetMs(3_600_000));
            simulation.runForMs(3_000);
            restarts.subList(0, 2).forEach(Runnable::run);
            simulation.runForMs(3_000);

            var _ = simulation.gateways.get(3).kill();
            var remainingGateways = GatewaySet.selectGateways(
                    1, 1, simulation.environment.identity().getConfig().gateways(), List.of(3));
            operators.forEach(operator -> operator.setGateways(remainingGateways));
            simulation.runForMs(8_000);

            assertThat(simulation.workload.readBidIds())
                    .as("the bids before the deadline")
                    .contains(orderId);
            restarts.getLast().run();
        });
    }

    private static void assertFastClockFiresNoTimer(long gatewayErrorMs) {
        assertTimerFiresOnTime(1, RulesVersion.CURRENT, simulation -> {
            simulation.gateways.getFirst().getHost().setClockOffsetMs(gatewayErrorMs);
            List<OperatorServer> operators = simulation.getActiveCluster().getOperators();
            List<Runnable> restarts =
                    operators.stream().map(OperatorServer::kill).toList();
            operators.getFirst().getHost().setClockOffsetMs(3_600_000);
            simulation.runForMs(3_000);
            restarts.subList(0, 2).forEach(Runnable::run);
            simulation.runForMs(10_500);
            restarts.getLast().run();
        });
    }

    @Test
    void restartWithASlowClockAndWithoutTheThirdOperatorCountsTheOutage() {
        assertTimerFiresOnTime(1, RulesVersion.CURRENT, simulation -> {
            List<OperatorServer> operators = simulation.getActiveCluster().getOperators();
            List<Runnable> restarts =
                    operators.stream().map(OperatorServer::kill).toList();
            operators.getFirst().getHost().setClockOffsetMs(-3_600_000);
            simulation.runForMs(3_000);
            restarts.subList(0, 2).forEach(Runnable::run);
            simulation.runForMs(10_500);
            assertThat(simulation.workload.placeRestingOrders(1)).hasSize(1);
            restarts.getLast().run();
        });
    }

    @ParameterizedTest(name = "rulesVersion={0} undoneStepMs={1}")
    @CsvSource({"2, 0", "3, 0", "4, 0", "5, 0", "5, 3600000", "5, -3600000"})
    void restartOfAllOperatorsCountsTheOutage(int rulesVersion, long undoneStepMs) {
        assertTimerFiresOnTime(1, rulesVersion, simulation -> {
            setClockErrors(simulation, undoneStepMs);
            simulation.runForMs(1_000);
            restartAllOperators(simulation, 0);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {86_400_000, -86_400_000})
    void restartOfAllOperatorsWithSteppedClocksCountsAsALongOutage(long errorMs) {
        runScript(1, RulesVersion.CURRENT, simulation -> {
            long orderId = placeGuardedBid(simulation);
            restartAllOperators(simulation, errorMs);

            assertThat(simulation.workload.readBidIds()).doesNotContain(orderId);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {3_000, 3_600_000})
    void requestThatWaitsInAGatewayWhileAStepIsUndoneExpiresAfterItsLifetime(long stepMs) {
        runScript(1, RulesVersion.CURRENT, simulation -> {
            simulation.workload.setAnswerLimitMs(FaultSchedules.ANSWER_LIMIT_MS);
            setClockErrors(simulation, stepMs);
            simulation.runForMs(1_000);
            Runnable resume = FaultInjector.combineActions(
                    simulation.gateways.stream().map(GatewayServer::pause).toList());
            List<ResultCode> codes = simulation.workload.submitCommand(new Commands().setDeadManSwitch(0, 0));
            setClockErrors(simulation, 0);
            simulation.runForMs(5_100);
            resume.run();
            simulation.waitUntil("the result", () -> !codes.isEmpty());

            assertThat(codes).containsExactly(ResultCode.EXPIRED);
            assertThat(simulation.workload.sendProbe()).isEqualTo(ResultCode.OK);
        });
    }

    @Test
    void requestDoesNotOutliveItsLifetimeWhileTheLeaderWaitsForAThirdClock() {
        runScript(1, RulesVersion.CURRENT, simulation -> {
            simulation.workload.setAnswerLimitMs(FaultSchedules.ANSWER_LIMIT_MS);
            assertThat(simulation.workload.sendProbe()).isEqualTo(ResultCode.OK);
            List<OperatorServer> operators = simulation.getActiveCluster().getOperators();
            List<Runnable> restarts =
                    operators.stream().map(OperatorServer::kill).toList();
            operators.getFirst().getHost().setClockOffsetMs(3_600_000);
            simulation.gateways.getFirst().getHost().setClockOffsetMs(3_600_000);
            simulation.runForMs(2_000);
            restarts.subList(0, 2).forEach(Runnable::run);
            simulation.runForMs(2_000);
            List<ResultCode> codes = simulation.workload.submitCommand(new Commands().setDeadManSwitch(0, 0));
            simulation.runForMs(5_500);
            restarts.getLast().run();
            simulation.waitUntil("the outcome", () -> !codes.isEmpty() || simulation.workload.getRefusedCount() > 0);

            assertThat(codes).doesNotContain(ResultCode.OK);
        });
    }

    private static void assertTimerFiresOnTime(int seed, int rulesVersion, Consumer<Simulation> faults) {
        runScript(seed, rulesVersion, simulation -> checkTimerFiresOnTime(simulation, faults));
    }

    private static void runHandoff(Simulation simulation, long greenErrorMs) {
        var upgrade = new Upgrade(simulation, 3);
        upgrade.green.listHosts().forEach(host -> host.setClockOffsetMs(greenErrorMs));
        upgrade.startGreen();
        upgrade.announce();
        assertThat(upgrade.waitForOutcome()).isTrue();
        upgrade.finish(/* isCommitted= */ true);
    }

    private static void checkTimerFiresOnTime(Simulation simulation, Consumer<Simulation> faults) {
        long orderId = placeGuardedBid(simulation);
        long deadlineMs = getNowMs(simulation) + TIMEOUT_MS;
        faults.accept(simulation);
        assertThat(getNowMs(simulation)).as("the end of the faults").isLessThan(deadlineMs - MAX_ERROR_MS);

        simulation.runForMs(deadlineMs - MAX_ERROR_MS - getNowMs(simulation));
        assertThat(simulation.workload.readBidIds())
                .as("the bids before the deadline")
                .contains(orderId);
        simulation.runForMs(deadlineMs + MAX_ERROR_MS - getNowMs(simulation));
        assertThat(simulation.workload.readBidIds())
                .as("the bids after the deadline")
                .doesNotContain(orderId);
    }

    private static void runScript(int seed, int rulesVersion, Consumer<Simulation> script) {
        RunResult result = Simulation.runScript(
                seed, Scripts.createShape(1_000, 16 << 20), rulesVersion, PlantedBug.NONE, null, script);
        assertThat(result.violations()).isEmpty();
    }

    private static long placeGuardedBid(Simulation simulation) {
        long orderId = simulation.workload.placeRestingOrders(1).getFirst();
        List<ResultCode> codes = simulation.workload.submitCommand(new Commands().setDeadManSwitch(0, TIMEOUT_MS));
        simulation.waitUntil("the arming", () -> codes.contains(ResultCode.OK));
        return orderId;
    }

    private static void restartAllOperators(Simulation simulation, long clockErrorMs) {
        Runnable restart = Scripts.injectOnAll(simulation, OperatorServer::kill);
        setClockErrors(simulation, clockErrorMs);
        simulation.runForMs(6_000);
        restart.run();
        simulation.waitUntilHealthy();
    }

    private static void setClockErrors(Simulation simulation, long errorMs) {
        simulation.getActiveCluster().listHosts().forEach(host -> host.setClockOffsetMs(errorMs));
    }

    private static long drawClockErrorMs(SplittableRandom random) {
        return CLOCK_ERRORS_MS[random.nextInt(CLOCK_ERRORS_MS.length)] * (random.nextBoolean() ? 1 : -1);
    }

    private static long getNowMs(Simulation simulation) {
        return simulation.environment.scheduler().getNowMs();
    }
}
