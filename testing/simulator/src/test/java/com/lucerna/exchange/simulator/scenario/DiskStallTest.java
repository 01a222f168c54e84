package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static com.lucerna.exchange.simulator.scenario.Scripts.injectOnAll;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.simulator.check.AcknowledgmentGaps;
import com.lucerna.exchange.simulator.cluster.GatewayServer;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import com.lucerna.exchange.simulator.workload.Workload;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disks of all operators and gateways stall together, as on shared storage. No reaction may outlast the stall. */
class DiskStallTest {
    private static final int TRADER_COUNT = 4;

    @ParameterizedTest
    @ValueSource(ints = {200, 400, 750, 1_000, 2_000})
    void nobodyIsDisconnectedAndServiceIsNormalOneSecondLater(int stallMs) {
        assertPassesUntraced(createShape(20_000, 16 << 20), simulation -> {
            Workload workload = simulation.workload;
            simulation.waitUntilHealthy();
            workload.setTrading(true);
            simulation.runForMs(1_000);
            int disconnectCount = workload.getDisconnectCount();
            List<?> links = listLinks(workload);
            stallAllDisks(simulation, stallMs);
            simulation.runForMs(1_000);

            AcknowledgmentGaps gaps = simulation.environment.checks().gaps;
            gaps.restartMeasurement();
            long refusedCount = workload.getRefusedCount();
            long unknownCount = workload.getUnknownCount();
            simulation.runForMs(2_000);
            assertThat(workload.getDisconnectCount()).isEqualTo(disconnectCount);
            assertThat(listLinks(workload)).as("the traders' connections").isEqualTo(links);
            assertThat(workload.listRefusalReasons()).doesNotContain(Refusal.NO_MAJORITY);
            assertThat(workload.getRefusedCount()).isEqualTo(refusedCount);
            assertThat(workload.getUnknownCount()).isEqualTo(unknownCount);
            assertThat(gaps.getMaxGapMs()).isLessThan(50);
            if (stallMs < 500) {
                assertThat(refusedCount).as("refusals for a brief stall").isZero();
            }
        });
    }

    /** The operators wait for a CPU as the stall begins, as they have before, so the leader reports the stall late. */
    @Test
    void gatewaysDoNotBlameTheirDisksForALateReportOfTheStall() {
        assertPassesUntraced(createShape(20_000, 16 << 20), simulation -> {
            Workload workload = simulation.workload;
            simulation.waitUntilHealthy();
            workload.setTrading(true);
            for (int pauseMs : List.of(100, 200, 300, 400)) {
                Runnable resume = injectOnAll(simulation, OperatorServer::pause);
                simulation.runForMs(pauseMs);
                resume.run();
                simulation.runForMs(100);
            }

            Scheduler scheduler = simulation.environment.scheduler();
            scheduler.scheduleAfterMs(
                    80, () -> scheduler.scheduleAfterMs(750, injectOnAll(simulation, OperatorServer::pause)));
            stallAllDisks(simulation, 2_000);
            simulation.runForMs(1_000);

            assertThat(workload.listRefusalReasons()).doesNotContain(Refusal.NO_MAJORITY);
            assertThat(workload.getDisconnectCount()).isZero();
        });
    }

    @Test
    void nobodyIsDisconnectedWhileOperatorsWaitForACpu() {
        assertPassesUntraced(createShape(20_000, 16 << 20), simulation -> {
            simulation.waitUntilHealthy();
            simulation.workload.setTrading(true);
            Runnable repairCpus = injectOnAll(simulation, operator -> operator.starveCpus(150));
            for (int count = 0; count < 30 && simulation.workload.getDisconnectCount() == 0; count++) {
                simulation.runForMs(3_000);
                stallAllDisks(simulation, 1_000);
            }
            repairCpus.run();

            assertThat(simulation.workload.getDisconnectCount())
                    .as("disconnects on starved CPUs")
                    .isZero();
        });
    }

    private static void stallAllDisks(Simulation simulation, int stallMs) {
        Runnable repairLogs = injectOnAll(simulation, operator -> operator.delayLogSyncs(stallMs));
        Runnable repairGateways = FaultInjector.combineActions(
                simulation.gateways.stream().map(GatewayServer::stallDisk).toList());
        simulation.runForMs(stallMs);
        repairLogs.run();
        repairGateways.run();
    }

    private static List<?> listLinks(Workload workload) {
        return IntStream.range(0, TRADER_COUNT)
                .mapToObj(index -> workload.getSession(index).getLink())
                .toList();
    }
}
