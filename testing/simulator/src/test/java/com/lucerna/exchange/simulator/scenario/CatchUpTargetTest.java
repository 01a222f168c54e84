package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static com.lucerna.exchange.simulator.scenario.Scripts.listFollowers;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.engine.DivergentEngine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpTargetTest {
    private static final long EPOCH_LENGTH_MS = 18_000;

    @ParameterizedTest(name = "isCertifiedInTime={0}")
    @ValueSource(booleans = {true, false})
    void wipedFollowerAwaitsTheEarlyCheckpointForALimitedTime(boolean isCertifiedInTime) {
        assertPasses(3, EPOCH_LENGTH_MS, simulation -> {
            simulation.workload.placeRestingOrders(3_000);
            List<OperatorServer> followers = listFollowers(simulation);
            OperatorServer wiped = followers.getFirst();
            Runnable repair = followers.getLast().slowDisks(0, isCertifiedInTime ? 3_000 : 15_000);

            wiped.wipeDisks().run();
            simulation.runForMs(2_000);
            OperatorReport waiting = wiped.createReport();
            assertThat(waiting.execution().isLoaded()).isFalse();
            assertThat(waiting.log().lastIndex())
                    .isLessThan(getLeader(simulation).createReport().log().lastIndex());

            if (isCertifiedInTime) {
                repair.run();
            }
            simulation.waitUntil("the rejoin", () -> wiped.matchesReport(OperatorReport::hasRecovered));
            if (!isCertifiedInTime) {
                repair.run();
            }
            // An operator counts a request when it is verified, which begins only at the rejoin.
            simulation.runForMs(100);
            assertThat(wiped.createReport().execution().requestCount() >= 3_000).isEqualTo(!isCertifiedInTime);
        });
    }

    @Test
    void restartedFollowerLoadsWhileFrequentCheckpointsNeedItsSignature() {
        assertPasses(3, 2_000, simulation -> {
            simulation.workload.placeRestingOrders(3_000);
            simulation.workload.setTrading(true);
            OperatorServer leader = getLeader(simulation);
            List<OperatorServer> followers = listFollowers(simulation);
            Runnable repairFollower = followers.getFirst().slowDisks(0, 3_600_000);
            Runnable repairLeader = leader.slowDisks(0, 20);
            simulation.runForMs(2_500);
            Runnable restart = followers.getLast().kill();
            simulation.workload.placeRestingOrders(9_000);
            simulation.runForMs(3_000);
            long certifiedEpoch = leader.createReport().snapshots().certifiedEpoch();

            // With a fast disk it could load and replay before the leader's next status names a target.
            Runnable repairRestarted = followers.getLast().slowDisks(0, 20);
            restart.run();
            simulation.runForMs(5_000);
            repairRestarted.run();
            assertThat(followers.getLast().createReport().execution().isLoaded())
                    .as("the follower must first wait for a checkpoint")
                    .isFalse();
            simulation.runForMs(15_000);

            assertThat(leader.createReport().snapshots().certifiedEpoch()).isGreaterThan(certifiedEpoch);
            repairFollower.run();
            repairLeader.run();
            followers.getFirst().kill().run();
        });
    }

    /** Without an earlier tie, the first different digests are those of the checkpoint that the follower awaits. */
    @ParameterizedTest(name = "epochLengthMs={0} hasEarlierTie={1} isLeaderDiverged={2}")
    @CsvSource({
        "1000, true, true",
        "1000, true, false",
        "18000, true, true",
        "18000, false, true",
        "18000, false, false"
    })
    void restartedFollowerAwaitsNoCheckpointWhileTheOthersSignDifferentDigests(
            long epochLengthMs, boolean hasEarlierTie, boolean isLeaderDiverged) {
        Scripts.assertPassesUntraced(Scripts.createShape(epochLengthMs, 16 << 20), simulation -> {
            simulation.waitUntilHealthy();
            OperatorServer leader = getLeader(simulation);
            OperatorServer restarted = listFollowers(simulation).getFirst();
            OperatorServer diverged =
                    isLeaderDiverged ? leader : listFollowers(simulation).getLast();
            Runnable restart = restarted.kill();
            diverged.diverge(DivergentEngine.Divergence.STATE);
            simulation.workload.placeRestingOrders(3_000);
            simulation.workload.setTrading(true);
            simulation.runForMs(hasEarlierTie ? epochLengthMs + 500 : 100);
            long certifiedEpoch = leader.createReport().snapshots().certifiedEpoch();

            // With a fast disk it could load and replay before the leader's next status names a target.
            Runnable repair = restarted.slowDisks(0, 20);
            restart.run();
            simulation.runForMs(500);
            repair.run();
            simulation.runForMs(500);

            assertThat(restarted.createReport().snapshots().certifiedEpoch()).isGreaterThan(certifiedEpoch);
            assertThat(diverged.createReport().execution().divergenceCount()).isPositive();
        });
    }

    @Test
    void wipedFollowerDoesNotBringAnAnnouncedHandoffForward() {
        assertPasses(3, 6_000, simulation -> {
            var upgrade = new Upgrade(simulation, 3);
            upgrade.startGreen();
            upgrade.announce();
            upgrade.runToStep(Upgrade.Step.ANNOUNCED);
            OperatorServer leader = getLeader(simulation);
            long epoch = leader.createReport().epoch();
            simulation.workload.placeRestingOrders(3_000);

            OperatorServer wiped = listFollowers(simulation).getFirst();
            wiped.wipeDisks().run();
            simulation.waitUntil("the rejoin", () -> wiped.matchesReport(OperatorReport::hasRecovered));

            assertThat(leader.createReport().epoch()).isEqualTo(epoch);
            upgrade.finish(upgrade.waitForOutcome());
        });
    }
}
