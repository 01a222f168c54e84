package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.runtime.Host;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClockJumpTest {
    /** Log time cannot go back, so it stays an hour ahead of all clocks and of the busy clients' estimates. */
    @Test
    void ordersAndCheckpointsContinueAfterAllClocksJumpForwardAndBack() {
        assertPasses(3, 500, simulation -> {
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
                    .anyMatch(alarm -> alarm.contains("offsetMs=-359"));
        });
    }

    @Test
    void ordersContinueWhileLogTimeFollowsALastingForwardStep() {
        assertPasses(3, 15_000, simulation -> {
            simulation.listServerHosts().forEach(host -> host.setClockOffsetMs(3_600_000));
            assertThat(simulation.workload.placeRestingOrders(3)).hasSize(3);
            simulation.runForMs(598_000);
            simulation.workload.setTrading(true);
            long timeMs =
                    Scripts.getLeader(simulation).createReport().execution().timeMs();
            simulation.runForMs(4_000);

            assertThat(simulation.workload.placeRestingOrders(3)).hasSize(3);
            assertThat(Scripts.getLeader(simulation).createReport().execution().timeMs() - timeMs)
                    .isBetween(3_604_000L, 3_605_000L);
            assertThat(Scripts.getLeader(simulation).createReport().alarms())
                    .noneMatch(alarm -> alarm.contains("offsetMs"));
        });
    }

    @Test
    void logTimeIgnoresTwoSecondsOfWrongClocksOnAllOperators() {
        assertPasses(3, 500, simulation -> {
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
}
