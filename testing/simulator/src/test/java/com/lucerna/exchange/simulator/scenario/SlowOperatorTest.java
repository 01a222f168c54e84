package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPassesUntraced;
import static com.lucerna.exchange.simulator.scenario.Scripts.createShape;
import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static com.lucerna.exchange.simulator.scenario.Scripts.injectOnAll;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.simulator.check.AcknowledgmentGaps;
import com.lucerna.exchange.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All operators are up and connected, but some are or were slow (P8). */
class SlowOperatorTest {
    @Test
    void failoverSoonAfterPausesOfTheLeaderTakesAtMost300Ms() {
        assertFailoverGapAfterPauses(/* failureDelayMs= */ 2_000);
    }

    @Test
    void failoverWithinOneSecondOfPausesOfTheLeaderTakesAtMost300Ms() {
        assertFailoverGapAfterPauses(/* failureDelayMs= */ 300);
    }

    private static void assertFailoverGapAfterPauses(long failureDelayMs) {
        assertPassesUntraced(createShape(2_000, 16 << 20), simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            // Each pause is too short for an election, and long enough to count as a delay.
            for (long pauseMs : List.of(70L, 70L, 70L, 140L, 140L, 140L)) {
                Runnable resume = getLeader(simulation).pause();
                simulation.runForMs(pauseMs);
                resume.run();
                simulation.runForMs(100);
            }
            simulation.waitUntilHealthy();
            simulation.runForMs(failureDelayMs);
            AcknowledgmentGaps gaps = simulation.environment.checks().gaps;
            gaps.restartMeasurement();
            Runnable restart = getLeader(simulation).cutPower();

            simulation.runForMs(2_000);

            assertThat(gaps.getMaxGapMs())
                    .as("the gap of a failover after pauses")
                    .isLessThanOrEqualTo(300);
            restart.run();
        });
    }

    @Test
    void leaderWithACappedLinkCausesNoRefusal() {
        assertPassesUntraced(createShape(2_000, 16 << 20), simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            simulation.runForMs(1_500);
            Runnable repair = getLeader(simulation).capLink(9_000);

            simulation.runForMs(3_000);

            assertThat(simulation.workload.listRefusalReasons())
                    .as("refusals while two operators are healthy")
                    .isEmpty();
            repair.run();
        });
    }

    @Test
    void starvedOperatorsAreNotReportedAsALostMajority() {
        assertPassesUntraced(createShape(2_000, 16 << 20), simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            Runnable repair = injectOnAll(simulation, operator -> operator.starveCpus(200));

            // The waits for a CPU are random, and 10 s of them do not always show the bug.
            for (int round = 0; round < 12; round++) {
                simulation.runForMs(10_000);
                assertThat(simulation.workload.listRefusalReasons())
                        .as("refusals while all operators are up and connected")
                        .doesNotContain(Refusal.NO_MAJORITY);
            }
            repair.run();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowElectionIsNotReportedAsALostMajority(boolean isHandoffAnnounced) {
        assertPassesUntraced(createShape(4_000, 16 << 20), simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            Upgrade upgrade = isHandoffAnnounced ? new Upgrade(simulation, 3) : null;
            if (upgrade != null) {
                upgrade.startGreen();
                upgrade.announce();
                upgrade.runToStep(Upgrade.Step.ANNOUNCED);
            }
            Runnable restart = getLeader(simulation).pause();
            Runnable repair = injectOnAll(simulation, operator -> operator.slowDisks(700, 0));
            simulation.runForMs(4_000);

            assertThat(simulation.workload.listRefusalReasons())
                    .contains(Refusal.OVERLOADED)
                    .doesNotContain(Refusal.NO_MAJORITY);
            repair.run();
            restart.run();
            if (upgrade != null) {
                upgrade.finish(upgrade.waitForOutcome());
            }
        });
    }

    @Test
    void operatorsWithoutLinksToEachOtherAreReportedAsALostMajority() {
        assertPassesUntraced(createShape(2_000, 16 << 20), simulation -> {
            simulation.workload.setTrading(true);
            simulation.waitUntilHealthy();
            List<Host> hosts = Scripts.listHosts(simulation.getActiveCluster().getOperators());
            Runnable repair = FaultInjector.combineActions(List.of(
                    simulation.injector.partitionHosts(hosts.subList(0, 1), hosts.subList(1, 3)),
                    simulation.injector.partitionHosts(hosts.subList(1, 2), hosts.subList(2, 3))));
            simulation.runForMs(1_200);

            assertThat(simulation.workload.listRefusalReasons()).contains(Refusal.NO_MAJORITY);
            repair.run();
        });
    }
}
