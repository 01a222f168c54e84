package com.lucerna.exchange.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.ExclusionNoticeDecoder;
import com.lucerna.exchange.protocol.sbe.LinkReplyDecoder;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.protocol.sbe.OutputsDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.StreamRecordsDecoder;
import com.lucerna.exchange.simulator.cluster.GatewayServer;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.Shape;
import com.lucerna.exchange.simulator.runtime.Host;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In each test, gateway 0 is silent for long enough to be excluded from the witnesses. */
class WitnessSetTest {
    private static final Set<Short> OUTPUT_TEMPLATE_IDS =
            Set.of(OutputsDecoder.TEMPLATE_ID, StreamRecordsDecoder.TEMPLATE_ID, LinkReplyDecoder.TEMPLATE_ID);

    private static Shape createShape(int operatorCount) {
        return new Shape(operatorCount, List.of(1, 2, 1), 2_000, 100_000, 300_000, 16 << 20, 40);
    }

    private static void assertPasses(int operatorCount, Consumer<Simulation> script) {
        Scripts.assertPassesUntraced(createShape(operatorCount), simulation -> {
            simulation.waitUntilHealthy();
            simulation.workload.setTrading(true);
            script.accept(simulation);
            new Sites(simulation).waitForAllWitnesses();
        });
    }

    private static Runnable injectOnOtherGateways(Simulation simulation, Function<GatewayServer, Runnable> fault) {
        return FaultInjector.combineActions(
                simulation.gateways.stream().skip(1).map(fault).toList());
    }

    private static AtomicLong countOutputFrames(Simulation simulation) {
        var frameCount = new AtomicLong();
        List<?> operatorHosts = simulation.getActiveCluster().listHosts();
        simulation.environment.fabric().addObserver((source, target, buffer, offset, _) -> {
            if (target.equals(simulation.gateways.getFirst().getHost())
                    && operatorHosts.contains(source)
                    && OUTPUT_TEMPLATE_IDS.contains((short) Messages.getTemplateId(buffer, offset))) {
                frameCount.incrementAndGet();
            }
        });
        return frameCount;
    }

    @Test
    void resumesAfterAPowerLossOfBothSurvivingSites() {
        assertPasses(5, simulation -> {
            var sites = new Sites(simulation);
            Runnable restoreSite = sites.cutPower(0);
            simulation.runForMs(Sites.EXCLUSION_DELAY_MS + 6_000);
            FaultInjector.combineActions(List.of(sites.cutPower(1), sites.cutPower(2)))
                    .run();
            assertThat(simulation.workload.placeRestingOrders(1)).hasSize(1);
            assertThat(Scripts.getLeader(simulation).createReport().alarms())
                    .as("the exclusion, loaded from a snapshot")
                    .anyMatch(alarm -> alarm.startsWith("gateway-0"));
            restoreSite.run();
        });
    }

    @Test
    void excludedGatewayGetsNoOutputsUntilAnotherHasDroppedItsRecord() {
        assertPasses(3, simulation -> {
            Runnable startExcluded = simulation.gateways.getFirst().kill();
            simulation.runForMs(Sites.EXCLUSION_DELAY_MS);
            Runnable startSecond = simulation.gateways.get(1).kill();
            Runnable startThird = simulation.gateways.get(2).kill();
            AtomicLong frameCount = countOutputFrames(simulation);
            startExcluded.run();
            simulation.runForMs(8_000);
            assertThat(frameCount).hasValue(0);
            startSecond.run();
            simulation.runForMs(2_000);
            assertThat(frameCount).hasPositiveValue();
            startThird.run();
        });
    }

    @Test
    void exclusionEndsTheFeedsOfAGatewayThatStillReceives() {
        assertPasses(3, simulation -> {
            AtomicLong frameCount = countOutputFrames(simulation);
            Runnable heal = simulation.injector.blockRoutes(
                    List.of(simulation.gateways.getFirst().getHost()),
                    simulation.getActiveCluster().listHosts());
            simulation.runForMs(4_000);
            frameCount.set(0);
            simulation.runForMs(Sites.EXCLUSION_DELAY_MS - 4_000);
            assertThat(frameCount.getAndSet(0)).isPositive();
            simulation.runForMs(1_000);
            assertThat(frameCount).hasValue(0);
            heal.run();
        });
    }

    @Test
    void gatewayThatFailedFirstServesAloneAfterAnOutageOfAll() {
        assertPasses(3, simulation -> {
            Runnable startFirst = simulation.gateways.getFirst().kill();
            simulation.runForMs(4_500);
            Runnable startOthers = injectOnOtherGateways(simulation, GatewayServer::cutPower);
            simulation.runForMs(2_000);
            startFirst.run();
            assertThat(simulation.workload.placeRestingOrders(1)).hasSize(1);
            startOthers.run();
        });
    }

    @Test
    void leaderThatWasPausedReadmitsNoDeadGateway() {
        assertPasses(3, simulation -> {
            OperatorServer successor = Scripts.listFollowers(simulation).getFirst();
            Runnable resume = successor.pause();
            Runnable startGateway = simulation.gateways.getFirst().cutPower();
            simulation.runForMs(Sites.EXCLUSION_DELAY_MS);
            resume.run();
            simulation.runForMs(1_500);
            successor.requestLeadership();
            simulation.runForMs(1_500);

            assertThat(Scripts.getLeader(simulation)).isEqualTo(successor);
            assertThat(successor.createReport().alarms()).anyMatch(alarm -> alarm.startsWith("gateway-0"));
            startGateway.run();
        });
    }

    /** It keeps its peer's later snapshot uninstalled until a leader has sent the entries that no archive has. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void operatorThatAwaitsTheLogDoesNotBlockARecovery(boolean hasStoppedAfterExclusion) {
        assertPasses(3, simulation -> {
            simulation.getActiveCluster().getOperators().forEach(OperatorServer::expectArchive);
            List<OperatorServer> followers = Scripts.listFollowers(simulation);
            OperatorServer leader = Scripts.getLeader(simulation);
            Runnable startGateway = simulation.gateways.getFirst().kill();
            simulation.runForMs(hasStoppedAfterExclusion ? Sites.EXCLUSION_DELAY_MS : 2_500);
            Runnable startLagging = followers.getFirst().kill();
            simulation.runForMs(Sites.EXCLUSION_DELAY_MS + 4_000);
            Runnable startThird = followers.getLast().kill();
            leader.kill().run();
            startLagging.run();

            assertThat(simulation.workload.placeRestingOrders(1)).hasSize(1);
            startThird.run();
            startGateway.run();
        });
    }

    /** That operator gets its state back only from a leader's entries. */
    @Test
    void operatorWithoutItsOldestLogFilesDoesNotBlockARecovery() {
        Scripts.assertPassesUntraced(Sites.extendShape(Scripts.createShape(19_000, 16 << 20)), simulation -> {
            simulation.waitUntilHealthy();
            Scripts.injectOnAll(simulation, OperatorServer::kill).run();
            simulation.waitUntilHealthy();
            Runnable restoreSite = new Sites(simulation).cutPower(2);
            simulation.runForMs(Sites.EXCLUSION_DELAY_MS);
            Runnable restartLeader = Scripts.getLeader(simulation).kill();
            new Sites(simulation)
                    .listSurvivors(2).stream()
                            .filter(operator -> operator.createReport() != null)
                            .forEach(operator ->
                                    operator.deleteOldestLogSegments(2).run());
            restartLeader.run();
            simulation.runForMs(10_000);

            assertThat(simulation.getActiveCluster().findLeader())
                    .as("the leader")
                    .isNotNull();
            assertThat(simulation.workload.placeRestingOrders(1)).hasSize(1);
            restoreSite.run();
        });
    }

    /** No gateway gets the notice. */
    @Test
    void gatewayServesAgainIfTheOthersStoreNoRecord() {
        Scripts.assertPassesUntraced(createShape(3), RulesVersion.V4, simulation -> {
            simulation.environment.fabric().dropFrames(MessageWriter.getHeader(ExclusionNoticeDecoder.TEMPLATE_ID));
            simulation.workload.setTrading(true);
            Upgrades.runUpgrade(simulation, Upgrades.HandoffFault.NONE, Upgrade.Step.GREEN_ACTIVE, 0);
            RulesRaises.runRaise(simulation, RulesRaises.RaiseFault.NONE, 0);
            Runnable startFirst = simulation.gateways.getFirst().kill();
            simulation.runForMs(Sites.EXCLUSION_DELAY_MS);
            AtomicLong frameCount = countOutputFrames(simulation);
            startFirst.run();
            simulation.runForMs(2_000);
            assertThat(frameCount).hasPositiveValue();
        });
    }

    /** {@code OVERLOADED} would keep a session at this gateway. */
    @Test
    void excludedGatewayRefusesOrdersWithNoMajority() {
        sendOrdersThroughExcludedGateway(simulation -> assertThat(simulation.workload.listRefusalReasons())
                .contains(Refusal.NO_MAJORITY)
                .doesNotContain(Refusal.OVERLOADED));
    }

    @Test
    @ExpectedFailure(
            bug = "r6-k33-excluded-gateway-cannot-serve-alone",
            message = "refusals of the only running gateway")
    void excludedGatewayServesAloneWhileItReachesAMajority() {
        sendOrdersThroughExcludedGateway(simulation -> assertThat(simulation.workload.listRefusalReasons())
                .as("refusals of the only running gateway")
                .isEmpty());
    }

    private static void sendOrdersThroughExcludedGateway(Consumer<Simulation> assertOutcome) {
        Scripts.assertPassesUntraced(createShape(3), simulation -> {
            simulation.waitUntilHealthy();
            List<Host> gatewayHosts = simulation.listGatewayHosts();
            Runnable healClients =
                    simulation.injector.partitionHosts(simulation.workload.getHosts(), gatewayHosts.subList(1, 3));
            Runnable healExcluded = simulation.injector.partitionHosts(
                    gatewayHosts.subList(0, 1), simulation.getActiveCluster().listHosts());
            simulation.runForMs(Sites.EXCLUSION_DELAY_MS);
            Runnable startOthers = injectOnOtherGateways(simulation, GatewayServer::kill);
            healExcluded.run();
            simulation.runForMs(500);
            for (int traderIndex = 0; traderIndex < simulation.gateways.size(); traderIndex++) {
                simulation.workload.sendOrders(traderIndex, new OrderRequest().setLimit(1, Side.BUY, 9_900, 1), 1);
            }
            simulation.runForMs(1_000);
            assertOutcome.accept(simulation);
            healClients.run();
            startOthers.run();
        });
    }

    /** Gateway 2 misses the readmission, so its record still names gateway 0, which alone releases the later orders. */
    @Test
    void staleRecordDoesNotHideARollback() {
        assertPasses(3, simulation -> {
            Runnable startExcluded = simulation.gateways.getFirst().kill();
            simulation.runForMs(Sites.EXCLUSION_DELAY_MS);
            Runnable startStale = simulation.gateways.get(2).kill();
            startExcluded.run();
            simulation.runForMs(1_000);
            Runnable startOthers = injectOnOtherGateways(simulation, GatewayServer::kill);
            simulation.waitUntilHealthy();

            OperatorServer holder = Scripts.getLeader(simulation);
            List<OperatorServer> followers = Scripts.listFollowers(simulation);
            simulation.getActiveCluster().saveDiskImages();
            Runnable startLagging = followers.getLast().kill();
            simulation.workload.placeRestingOrders(3);
            simulation.environment.executions().allowRevokedCommits();
            Runnable startHolder = holder.kill();
            Runnable startReleaser = simulation.gateways.getFirst().kill();
            followers.getFirst().rollBackDisks(2).run();
            List.of(startLagging, startStale, startOthers).forEach(Runnable::run);
            simulation.runForMs(6_000);

            assertThat(simulation.getActiveCluster().listReports()).hasSize(2).allSatisfy(report -> {
                assertThat(report.log().leaderId()).isNegative();
                assertThat(report.awaitedServers()).contains("gateway-0");
            });
            startHolder.run();
            startReleaser.run();
        });
    }

    /**
     * Only one answering operator's log, or with {@code isReadmissionInSnapshot} its snapshot, has the readmission. With five operators,
     * the three that were rolled back are a majority without it.
     */
    @ParameterizedTest(name = "operatorCount={0} isReadmissionInSnapshot={1} isLaggingRestarted={2}")
    @CsvSource({"3, false, true", "3, true, true", "3, false, false", "5, false, true", "5, false, false"})
    void readmissionInOneLogExposesRolledBackRecords(
            int operatorCount, boolean isReadmissionInSnapshot, boolean isLaggingRestarted) {
        var shape = new Shape(
                operatorCount,
                List.of(1, 2, 1),
                isReadmissionInSnapshot ? 500 : 20_000,
                100_000,
                300_000,
                16 << 20,
                40);
        Scripts.assertPassesUntraced(shape, simulation -> {
            simulation.waitUntilHealthy();
            GatewayServer releaser = simulation.gateways.getFirst();
            Runnable readmit = releaser.kill();
            simulation.runForMs(Sites.EXCLUSION_DELAY_MS);
            simulation.getActiveCluster().saveDiskImages();
            simulation.gateways.forEach(GatewayServer::saveDiskImage);
            readmit.run();
            simulation.runForMs(1_500);
            Runnable startOthers = injectOnOtherGateways(simulation, GatewayServer::rollBackDisk);
            simulation.waitUntilHealthy();

            OperatorServer holder = Scripts.getLeader(simulation);
            List<OperatorServer> followers = Scripts.listFollowers(simulation);
            OperatorServer lagging = followers.getLast();
            Runnable reconnectLagging = isLaggingRestarted
                    ? lagging.kill()
                    : simulation.injector.partitionHosts(List.of(lagging.getHost()), simulation.listServerHosts());
            simulation.workload.placeRestingOrders(3);
            simulation.environment.executions().allowRevokedCommits();
            Runnable startHolder = holder.kill();
            Runnable startReleaser = releaser.kill();
            followers.subList(0, followers.size() - 1).stream()
                    .map(follower -> follower.rollBackDisks(2))
                    .toList()
                    .forEach(Runnable::run);
            List.of(reconnectLagging, startOthers).forEach(Runnable::run);
            simulation.runForMs(8_000);

            assertThat(simulation.getActiveCluster().listReports())
                    .hasSize(operatorCount - 1)
                    .allMatch(report -> report.role() != OperatorRole.LEADER);
            assertThat(followers.getFirst().createReport().awaitedServers()).contains("gateway-0");
            startHolder.run();
            startReleaser.run();
        });
    }
}
