package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.runtime.Host;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import com.lucerna.exchange.simulator.scenario.Upgrade.Step;
import com.lucerna.exchange.simulator.scenario.Upgrades.HandoffFault;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClockJumpTest {
    /** Log time cannot go back, so it stays an hour ahead of all clocks and of the busy clients' estimates. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ordersAndCheckpointsContinueAfterAllClocksJumpForwardAndBack(boolean hasCurrentRules) {
        assertPassesUnderRules(hasCurrentRules, 500, simulation -> {
            simulation.workload.setTrading(true);
            List<Host> hosts = simulation.getActiveCluster().listHosts();
            hosts.forEach(host -> host.setClockOffsetMs(3_600_000));
            // A running operator would ignore the step.
            Scripts.injectOnAll(simulation, OperatorServer::kill).run();
            assertThat(simulation.workload.placeRestingOrders(1)).hasSize(1);
            simulation.runForMs(300);
            hosts.forEach(host -> host.setClockOffsetMs(0));
            simulation.runForMs(300);
            long epoch = Scripts.getLeader(simulation).createReport().epoch();

            assertThat(simulation.workload.placeRestingOrders(3)).hasSize(3);
            simulation.runForMs(2_020);
            assertThat(Scripts.getLeader(simulation).createReport().epoch()).isGreaterThanOrEqualTo(epoch + 4);
            assertThat(Scripts.getLeader(simulation).createReport().alarms())
                    .anyMatch(alarm -> alarm.matches(".*offsetMs=-(359\\d{4}|3600000)"));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ordersContinueWhileLogTimeFollowsALastingForwardStep(boolean hasCurrentRules) {
        assertPassesUnderRules(hasCurrentRules, 15_000, simulation -> {
            simulation.listServerHosts().forEach(host -> host.setClockOffsetMs(86_400_000));
            assertThat(simulation.workload.placeRestingOrders(3)).hasSize(3);
            simulation.runForMs(598_000);
            simulation.workload.setTrading(true);
            long timeMs =
                    Scripts.getLeader(simulation).createReport().execution().timeMs();
            simulation.runForMs(4_000);

            assertThat(simulation.workload.placeRestingOrders(3)).hasSize(3);
            assertThat(Scripts.getLeader(simulation).createReport().execution().timeMs() - timeMs)
                    .isBetween(86_404_000L, 86_405_000L);
            assertThat(Scripts.getLeader(simulation).createReport().alarms())
                    .noneMatch(alarm -> alarm.contains("offsetMs"));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logTimeIgnoresTwoSecondsOfWrongClocksOnAllOperators(boolean hasCurrentRules) {
        assertPasses(3, 500, simulation -> {
            if (hasCurrentRules) {
                upgradeRules(simulation);
            }
            simulation.workload.setTrading(true);
            List<Host> hosts = simulation.getActiveCluster().listHosts();
            hosts.forEach(host -> host.setClockOffsetMs(86_400_000));
            simulation.runForMs(2_000);
            assertThat(Scripts.getLeader(simulation).createReport().alarms())
                    .anyMatch(alarm -> alarm.contains("offsetMs=86"));
            hosts.forEach(host -> host.setClockOffsetMs(0));
            simulation.runForMs(300);
            long trueTimeMs = Scheduler.START_EPOCH_MS
                    + simulation.environment.scheduler().getNowMs();
            assertThat(Scripts.getLeader(simulation).createReport().execution().timeMs())
                    .isBetween(trueTimeMs - 600, trueTimeMs + 1);
        });
    }

    /** A suspended machine's monotonic clock stands still, so its processes see only a step of the wall clock. */
    @ParameterizedTest
    @CsvSource({"3, 3, true", "3, 2, true", "5, 3, true", "3, 2, false"})
    void requestFromBeforeASuspensionOfTheMajorityExpires(
            int operatorCount, int suspendedCount, boolean hasCurrentRules) {
        assertPasses(operatorCount, 500, simulation -> {
            if (hasCurrentRules) {
                upgradeRules(simulation);
            }
            assertThat(sendProbeAtStep(simulation, suspendedCount)).isEqualTo(ResultCode.EXPIRED);
            simulation.runForMs(60);
            assertThat(simulation.workload.sendProbe()).isEqualTo(ResultCode.OK);
            simulation.workload.setTrading(true);
            simulation.runForMs(5_100);
            assertThat(getLogLeadMs(simulation)).isBetween(53_400L, 54_001L);
        });
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "5, 2"})
    void stepOfAMinorityThatIncludesTheLeaderExpiresNoRequest(int operatorCount, int steppedCount) {
        assertPasses(operatorCount, 500, simulation -> {
            upgradeRules(simulation);
            assertThat(sendProbeAtStep(simulation, steppedCount)).isEqualTo(ResultCode.OK);
            simulation.runForMs(6_000);
            assertThat(getLogLeadMs(simulation)).isBetween(-600L, 1L);
        });
    }

    @Test
    void logLosesALeadInTwiceItsSize() {
        assertPasses(3, 1_000, simulation -> {
            upgradeRules(simulation);
            List<Host> hosts = simulation.getActiveCluster().listHosts();
            hosts.forEach(host -> host.setClockOffsetMs(20_000));
            simulation.runForMs(6_000);
            assertThat(getLogLeadMs(simulation)).isGreaterThan(19_000);
            hosts.forEach(host -> host.setClockOffsetMs(0));
            simulation.runForMs(42_000);
            simulation.workload.setTrading(true);
            simulation.runForMs(3_000);
            assertThat(getLogLeadMs(simulation)).isBetween(0L, 300L);
            assertThat(simulation.workload.getRefusedCount()).isZero();
        });
    }

    private static void assertPassesUnderRules(
            boolean hasCurrentRules, long epochLengthMs, Consumer<Simulation> script) {
        if (hasCurrentRules) {
            Scripts.assertPassesUntraced(Scripts.createShape(epochLengthMs, 16 << 20), script);
        } else {
            assertPasses(3, epochLengthMs, script);
        }
    }

    /** Steps the clocks of the leader and of further operators by 54 s, and sends a request at that instant. */
    private static ResultCode sendProbeAtStep(Simulation simulation, int steppedCount) {
        simulation.runForMs(1_000);
        Stream.concat(Stream.of(Scripts.getLeader(simulation)), Scripts.listFollowers(simulation).stream())
                .limit(steppedCount)
                .forEach(operator -> operator.getHost().setClockOffsetMs(54_000));
        long startMs = simulation.environment.scheduler().getNowMs();
        ResultCode code = simulation.workload.sendProbe();
        assertThat(simulation.environment.scheduler().getNowMs() - startMs).isLessThan(100);
        return code;
    }

    private static long getLogLeadMs(Simulation simulation) {
        return Scripts.getLeader(simulation).createReport().execution().timeMs()
                - Scheduler.START_EPOCH_MS
                - simulation.environment.scheduler().getNowMs();
    }

    private static void upgradeRules(Simulation simulation) {
        simulation.workload.setTrading(true);
        Upgrades.runUpgrade(simulation, HandoffFault.NONE, Step.ANNOUNCED, 0);
        RulesRaises.runRaise(simulation, RulesRaises.RaiseFault.NONE, 0);
        simulation.workload.setTrading(false);
    }
}
