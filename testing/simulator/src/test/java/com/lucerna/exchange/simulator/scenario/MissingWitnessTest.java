package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.Shape;
import org.junit.jupiter.api.Test;

/** One operator and one gateway lose power, and the other two operators restart with their disks. */
class MissingWitnessTest {
    private static final String BUG = "r6-k32-restarted-majority-awaits-missing-gateway";
    private static final String LEADER_DESCRIPTION = "leader of the restarted majority";
    private static final Shape TWO_GATEWAYS = createShape(2_000, 16 << 20);
    private static final Shape THREE_GATEWAYS = Sites.extendShape(TWO_GATEWAYS);

    @Test
    void majorityServesAfterTheExclusionOfOneOfThreeGateways() {
        assertServesAfterRestart(THREE_GATEWAYS, Sites.EXCLUSION_DELAY_MS);
    }

    @Test
    @ExpectedFailure(bug = BUG, message = LEADER_DESCRIPTION)
    void majorityServesWithOneOfTwoGateways() {
        assertServesAfterRestart(TWO_GATEWAYS, Sites.EXCLUSION_DELAY_MS);
    }

    @Test
    @ExpectedFailure(bug = BUG, message = LEADER_DESCRIPTION)
    void majorityServesAfterARestartJustAfterTheLossOfASite() {
        assertServesAfterRestart(THREE_GATEWAYS, /* restartDelayMs= */ 2_000);
    }

    private static void assertServesAfterRestart(Shape shape, long restartDelayMs) {
        assertPassesUntraced(shape, simulation -> {
            simulation.waitUntilHealthy();
            var sites = new Sites(simulation);
            Runnable restoreSite = sites.cutPower(1);
            simulation.runForMs(restartDelayMs);
            sites.listSurvivors(1).stream().map(OperatorServer::kill).toList().forEach(Runnable::run);
            simulation.runForMs(15_000);

            assertThat(simulation.getActiveCluster().findLeader())
                    .as(LEADER_DESCRIPTION)
                    .isNotNull();
            assertThat(simulation.workload.placeRestingOrders(1)).hasSize(1);
            restoreSite.run();
            sites.waitForAllWitnesses();
        });
    }
}
