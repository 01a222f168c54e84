package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static com.lucerna.exchange.simulator.scenario.Scripts.injectOnAll;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.simulator.check.AcknowledgmentGaps;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** One log entry must not stop a majority (P8). */
class FatalInputTest {
    @Test
    void fullFrameOfOrdersStopsNoOperatorWithASmallMaxPayload() {
        assertPassesUntraced(createShape(2_000, 16 << 20), simulation -> {
            simulation.getActiveCluster().getOperators().forEach(operator -> operator.setMaxPayloadBytes(8_192));
            injectOnAll(simulation, OperatorServer::kill).run();
            simulation.waitUntilHealthy();

            simulation.workload.sendOrders(
                    0, new OrderRequest().setLimit(1, Side.BUY, 9_900, 1), Limits.MAX_COMMANDS_PER_FRAME);
            simulation.runForMs(1_000);
        });
    }

    @Test
    void tradingResumesAfterAnExceptionInTheEngine() {
        assertPassesUntraced(createShape(2_000, 16 << 20), simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            long position = getLeader(simulation).createReport().execution().position() + 10;
            var fatalPosition = new AtomicLong();
            Runnable repair = injectOnAll(
                    simulation,
                    operator -> operator.failEngineAt(candidate -> candidate >= position
                            && (fatalPosition.compareAndSet(0, candidate) || fatalPosition.get() == candidate)));
            simulation.runForMs(3_000);
            assertThat(simulation.getActiveCluster().listReports())
                    .noneMatch(report -> report.verifiedPosition() >= fatalPosition.get());
            injectOnAll(simulation, operator -> operator.rejectInput(fatalPosition.get()))
                    .run();
            AcknowledgmentGaps gaps = simulation.environment.checks().gaps;
            long acknowledgedCount = gaps.getAcknowledgedCount();

            simulation.runForMs(2_000);

            assertThat(gaps.getAcknowledgedCount())
                    .as("acknowledgments after an exception in the engine")
                    .isGreaterThan(acknowledgedCount);
            repair.run();
        });
    }
}
