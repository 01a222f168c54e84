package com.lucerna.exchange.simulator.scenario;

import static com.lucerna.exchange.simulator.scenario.Scripts.assertPasses;
import static com.lucerna.exchange.simulator.scenario.Scripts.getLeader;
import static com.lucerna.exchange.simulator.scenario.Scripts.injectOnAll;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.simulator.cluster.GatewayServer;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.Shape;
import com.lucerna.exchange.simulator.cluster.SimulatedCluster;
import com.lucerna.exchange.simulator.runtime.Host;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that leave Raft working, but keep the leader, a gateway or the next cluster from serving clients (P8, P9). */
class PartialFailureTest {
    @ParameterizedTest(name = "operatorCount={0} blocksInbound={1} blocksOutbound={2}")
    @CsvSource({"3, true, true", "3, true, false", "5, false, true"})
    void leaderThatIsCutOffFromGatewaysHandsOverAndReportsIt(
            int operatorCount, boolean blocksInbound, boolean blocksOutbound) {
        RunResult result = assertPasses(operatorCount, 2_000, simulation -> {
            OperatorServer leader = startTrading(simulation);
            List<Host> self = List.of(leader.getHost());
            Runnable repair = FaultInjector.combineActions(List.of(
                    simulation.injector.blockRoutes(simulation.listGatewayHosts(), blocksInbound ? self : List.of()),
                    simulation.injector.blockRoutes(blocksOutbound ? self : List.of(), simulation.listGatewayHosts())));

            simulation.runForMs(2_000);

            simulation.checkGap(Promise.P8, "a leader without gateways", 500);
            OperatorReport report = Objects.requireNonNull(leader.createReport());
            assertThat(report.canServe()).isFalse();
            assertThat(report.alarms()).anyMatch(alarm -> alarm.contains("cut off from gateways"));
            assertThat(report.service().leaderChangeReason()).contains("reached shardCount=0");
            repair.run();
            simulation.waitUntil(
                    "every operator to be healthy",
                    () -> simulation.getActiveCluster().matchesAllReports(OperatorReport::canServe));
        });
        assertThat(result.refusedCount()).isZero();
    }

    /** With 6% free, only risk-reducing commands are admitted. */
    @ParameterizedTest(name = "freePercent={0}")
    @ValueSource(ints = {15, 6})
    void leaderThatIsCutOffFromGatewaysHandsOverWhileAllLogsAreNearlyFull(int freePercent) {
        assertPasses(3, 20_000, 16 << 20, simulation -> {
            simulation.waitUntilHealthy();
            Runnable freeLogs = Scripts.injectOnAll(
                    simulation, operator -> operator.limitLogSpace((16L << 20) * freePercent / 100));
            simulation.runForMs(500);
            OperatorServer leader = getLeader(simulation);
            Runnable heal =
                    simulation.injector.partitionHosts(List.of(leader.getHost()), simulation.listGatewayHosts());

            simulation.runForMs(1_000);

            assertThat(getLeader(simulation)).isNotEqualTo(leader);
            heal.run();
            freeLogs.run();
        });
    }

    @Test
    void operatorIsHealthyOnlyOnceItHasCaughtUp() {
        assertPasses(3, 2_000, simulation -> {
            OperatorServer leader = startTrading(simulation);
            simulation.runForMs(3_000);
            OperatorServer follower = Scripts.listFollowers(simulation).getFirst();
            long missedPosition = leader.createReport().verifiedPosition();
            Runnable repairDisk = follower.slowDisks(0, 200);
            follower.kill().run();

            simulation.environment.scheduler().runUntil(() -> follower.matchesReport(OperatorReport::canServe), 10_000);

            assertThat(follower.createReport().canServe()).isTrue();
            assertThat(follower.createReport().verifiedPosition()).isGreaterThanOrEqualTo(missedPosition);
            repairDisk.run();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void leaderThatIsCutOffFromTheRegistryHandsOverToAnOperatorThatIsNot(int operatorCount) {
        RunResult result = assertPasses(operatorCount, 2_000, simulation -> {
            OperatorServer leader = startTrading(simulation);
            OperatorServer connected = Scripts.listFollowers(simulation).getLast();
            List<Runnable> repairs = simulation.getActiveCluster().getOperators().stream()
                    .filter(operator -> !operator.equals(connected))
                    .map(OperatorServer::cutRegistryLink)
                    .toList();

            simulation.runForMs(6_000);

            assertThat(getLeader(simulation)).isEqualTo(connected);
            assertThat(leader.createReport().alarms()).anyMatch(alarm -> alarm.contains("cut off from the registry"));
            repairs.forEach(Runnable::run);
        });
        assertThat(result.refusedCount()).isZero();
    }

    @Test
    void peersAreNoMajorityWithoutALinkBetweenThemOrWhileOneRecovers() {
        assertPasses(3, 20_000, simulation -> {
            OperatorServer leader = startTrading(simulation);
            List<OperatorServer> followers = Scripts.listFollowers(simulation);
            BooleanSupplier hasMajority =
                    () -> Objects.requireNonNull(leader.createReport().service().hasMajorityOfPeers());
            assertThat(hasMajority.getAsBoolean()).isTrue();

            Runnable heal = simulation.injector.partitionHosts(
                    List.of(followers.getFirst().getHost()),
                    List.of(followers.getLast().getHost()));
            simulation.waitUntil("the leader to learn of the cut", () -> !hasMajority.getAsBoolean());
            heal.run();
            simulation.waitUntil("the leader to learn of the repair", hasMajority);

            Runnable start = followers.getFirst().kill();
            simulation.runForMs(2_000);
            assertThat(hasMajority.getAsBoolean()).isFalse();
            start.run();
            simulation.waitUntil("a majority of peers", hasMajority);
            assertThat(followers.getFirst().createReport().role()).isEqualTo(OperatorRole.FOLLOWER);
        });
    }

    @Test
    void peersAreNoMajorityWhileOneStoresNoEntries() {
        Scripts.assertPassesUntraced(Scripts.createShape(20_000, 16 << 20), simulation -> {
            OperatorServer leader = startTrading(simulation);
            Runnable resumeDisk = Scripts.listFollowers(simulation).getFirst().slowDisks(100_000, 0);

            simulation.runForMs(3_000);

            assertThat(leader.createReport().service().hasMajorityOfPeers())
                    .as("whether the peers are a majority with a stalled disk")
                    .isFalse();
            resumeDisk.run();
        });
    }

    @Test
    void outageOfTheRegistryChangesNoLeader() {
        assertPasses(3, 2_000, simulation -> {
            OperatorServer leader = startTrading(simulation);
            long term = leader.createReport().term();
            Runnable endOutage = simulation.environment.registry().startOutage();
            simulation.runForMs(6_000);
            endOutage.run();
            simulation.runForMs(3_000);

            assertThat(leader.createReport().term()).isEqualTo(term);
        });
    }

    @Test
    void leaderWithoutGatewaysPassesOverFollowersWithStalledDisks() {
        assertPasses(5, 2_000, simulation -> {
            OperatorServer firstLeader = startTrading(simulation);
            OperatorServer stalled = Scripts.listFollowers(simulation).getFirst();
            Runnable resumeDisk = stalled.slowDisks(100_000, 0);
            Runnable resumeLeader = firstLeader.pause();
            simulation.runForMs(500);
            resumeLeader.run();
            OperatorServer leader = getLeader(simulation);
            // The other followers become a little slower, so the stalled one looks best.
            List<Runnable> repairs = Scripts.listFollowers(simulation).stream()
                    .filter(follower -> !follower.equals(stalled))
                    .map(follower -> follower.starveCpus(2))
                    .toList();
            simulation.runForMs(1_000);
            Runnable heal =
                    simulation.injector.partitionHosts(List.of(leader.getHost()), simulation.listGatewayHosts());

            simulation.runForMs(1_000);

            assertThat(getLeader(simulation)).isNotIn(leader, stalled);
            repairs.forEach(Runnable::run);
            resumeDisk.run();
            heal.run();
        });
    }

    @Test
    void leaderThatIsCutOffFromOneGatewayHandsOverBeforeAnyRefusal() {
        RunResult result = assertPasses(3, 2_000, simulation -> {
            OperatorServer leader = startTrading(simulation);
            Runnable repair = simulation.injector.partitionHosts(
                    List.of(leader.getHost()), simulation.listGatewayHosts().subList(0, 1));
            simulation.runForMs(2_000);
            assertThat(getLeader(simulation)).isNotEqualTo(leader);
            repair.run();
        });
        assertThat(result.refusedCount() + result.unknownCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void sessionsLeaveGatewayThatReachesNoOperator(int gatewayIndex) {
        assertPasses(3, 2_000, simulation -> {
            startTrading(simulation);
            Runnable repair = simulation.injector.partitionHosts(
                    simulation.getActiveCluster().listHosts(),
                    List.of(simulation.listGatewayHosts().get(gatewayIndex)));

            simulation.runForMs(4_000);

            assertThat(simulation.workload.getRefusedCount() + simulation.workload.getUnknownCount())
                    .isZero();
            repair.run();
        });
    }

    @Test
    void congestedOrderLinkIsOverloadAndKeepsTheLeader() {
        assertPasses(3, 20_000, simulation -> {
            Host leaderHost = startTrading(simulation).getHost();
            long term = getTerm(simulation);
            simulation
                    .environment
                    .fabric()
                    .stallBusyConnections(
                            leaderHost, simulation.listGatewayHosts().getFirst(), 1_000, 1_300);
            simulation.runForMs(3_000);

            assertThat(simulation.workload.listRefusalReasons()).containsExactly(Refusal.OVERLOADED);
            assertThat(getTerm(simulation)).isEqualTo(term);
        });
    }

    @Test
    void briefSilencesOfDifferentGatewaysKeepTheLeader() {
        RunResult result = assertPasses(
                new Shape(3, List.of(1, 1, 1, 1, 1), 20_000, 100_000, 300_000, 16 << 20, 20), simulation -> {
                    List<Host> leaderHosts = List.of(startTrading(simulation).getHost());
                    long term = getTerm(simulation);
                    for (int round = 0; round < 30; round++) {
                        Runnable repair = simulation.injector.partitionHosts(
                                leaderHosts,
                                List.of(simulation.listGatewayHosts().get(round % 5)));
                        simulation.environment.scheduler().scheduleAfterMs(330, repair);
                        simulation.runForMs(200);
                    }

                    assertThat(getTerm(simulation)).isEqualTo(term);
                });
        assertThat(result.refusedCount()).isZero();
    }

    @Test
    void failuresOfGatewaysKeepTheLeader() {
        assertPasses(3, 2_000, simulation -> {
            startTrading(simulation);
            long term = getTerm(simulation);
            for (int round = 0; round < 6; round++) {
                GatewayServer gateway = simulation.gateways.get(round % 2);
                Runnable repair = round < 2 ? gateway.kill() : round < 4 ? gateway.cutPower() : gateway.pause();
                simulation.runForMs(1_007);
                repair.run();
                simulation.runForMs(2_000);
            }
            assertThat(getTerm(simulation)).isEqualTo(term);
        });
    }

    @ParameterizedTest(name = "operatorCount={0} isLinkCapped={1}")
    @CsvSource({"3, true", "3, false", "5, true", "5, false"})
    void slowLeaderIsReplacedOnce(int operatorCount, boolean isLinkCapped) {
        assertPasses(operatorCount, 20_000, simulation -> {
            OperatorServer leader = startTrading(simulation);
            long term = getTerm(simulation);
            Runnable repair = createSlowdown(simulation, isLinkCapped).apply(leader);

            simulation.runForMs(2_000);
            assertThat(getLeader(simulation)).isNotEqualTo(leader);
            simulation.runForMs(12_000);

            assertThat(getTerm(simulation)).isEqualTo(term + 1);
            repair.run();
        });
    }

    @ParameterizedTest(name = "operatorCount={0}")
    @ValueSource(ints = {3, 5})
    void leaderHandsOverAlthoughItsQueueNeverDrains(int operatorCount) {
        assertPasses(operatorCount, 20_000, simulation -> {
            OperatorServer leader = startTrading(simulation);
            // Less than its heartbeats and probes take.
            Runnable repair = leader.capLink(3_000L * operatorCount);

            simulation.runForMs(2_500);

            assertThat(getLeader(simulation)).isNotEqualTo(leader);
            simulation.checkGap(Promise.P8, "a capped link", 1_000);
            repair.run();
        });
    }

    @ParameterizedTest(name = "isLinkCapped={0}")
    @CsvSource({"true, 2", "false, 0"})
    void leadershipSettlesWhenEveryOperatorIsSlow(boolean isLinkCapped, int maxChangeCount) {
        assertPasses(3, 20_000, simulation -> {
            startTrading(simulation);
            long term = getTerm(simulation);
            Runnable repair = injectOnAll(simulation, createSlowdown(simulation, isLinkCapped));

            simulation.runForMs(40_000);

            assertThat(getTerm(simulation) - term).isLessThanOrEqualTo(maxChangeCount);
            repair.run();
        });
    }

    @ParameterizedTest(name = "gatewayCount={0}")
    @ValueSource(ints = {1, 2})
    void greenThatMissesGatewaysIsNeverSealed(int gatewayCount) {
        assertPasses(3, 1_000, simulation -> {
            startTrading(simulation);
            var upgrade = new Upgrade(simulation, 3);
            upgrade.startGreen();
            simulation.injector.partitionHosts(
                    upgrade.green.listHosts(), simulation.listGatewayHosts().subList(0, gatewayCount));
            upgrade.announce();

            assertThat(upgrade.waitForOutcome()).isFalse();

            assertThat(upgrade.green.listReports())
                    .allMatch(report -> report.handoff().missingShardCount() > 0);
            simulation.checkGap(Promise.P9, "a new cluster without gateways", 25);
            upgrade.finish(false);
        });
    }

    /** Returns a cap at two thirds of what the leader sends, or a CPU quota of a tenth. */
    private static Function<OperatorServer, Runnable> createSlowdown(Simulation simulation, boolean isLinkCapped) {
        Host host = getLeader(simulation).getHost();
        long initialBytes = host.getSentBytes();
        simulation.runForMs(1_000);
        long bytesPerSecond = (host.getSentBytes() - initialBytes) * 2 / 3;
        return operator -> isLinkCapped ? operator.capLink(bytesPerSecond) : operator.throttleCpu(8, 80);
    }

    private static OperatorServer startTrading(Simulation simulation) {
        simulation.workload.setTrading(true);
        simulation.waitUntilHealthy();
        simulation.runForMs(1_500);
        simulation.environment.checks().gaps.restartMeasurement();
        return getLeader(simulation);
    }

    private static long getTerm(Simulation simulation) {
        SimulatedCluster cluster = simulation.getActiveCluster();
        simulation.environment.scheduler().runUntil(() -> cluster.findLeader() != null, Simulation.HEALING_TIMEOUT_MS);
        return Objects.requireNonNull(getLeader(simulation).createReport()).term();
    }
}
