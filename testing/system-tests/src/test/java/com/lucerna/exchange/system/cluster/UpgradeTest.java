package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.checkpoint.Announcement;
import com.lucerna.exchange.checkpoint.SignedAnnouncement;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.faults.DivergentOperator;
import com.lucerna.exchange.faults.ProcessFaults;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.upgrade.RulesRaise;
import com.lucerna.exchange.launcher.upgrade.Upgrade;
import com.lucerna.exchange.launcher.upgrade.UpgradeRun;
import com.lucerna.exchange.launcher.upgrade.UpgradeStatus;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.settlement.ClusterRecord;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades of real processes while two traders place orders. Every acknowledged order must be open exactly once. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UpgradeTest {
    private static final long TAKER_FEE_PPM = 500;
    private static final long EPOCH_LENGTH_MS = 2000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static TestExchange exchange;
    private static LocalCluster cluster;
    private static Upgrade upgrade;

    private List<RecordingTrader> traders = List.of();

    @BeforeAll
    static void startExchange() {
        exchange = new TestExchange(directory.resolve("exchange"), EPOCH_LENGTH_MS);

        cluster = exchange.start().getCluster();
        upgrade = new Upgrade(cluster);
    }

    @AfterAll
    static void stopExchange() {
        exchange.close();
    }

    @BeforeEach
    void startTraders() {
        traders = List.of(
                new RecordingTrader(exchange.connectNewTrader()), new RecordingTrader(exchange.connectNewTrader()));
        traders.forEach(RecordingTrader::waitForAcceptance);
    }

    @AfterEach
    void checkPromises() {
        try {
            traders.forEach(RecordingTrader::waitForAcceptance);
            traders.forEach(RecordingTrader::checkPromises);
        } finally {
            traders.forEach(RecordingTrader::close);
        }
    }

    @Test
    void upgradesToFiveOperatorsAndBackAndTheOldClusterStaysRetired() {
        int firstGeneration = upgrade.findActiveGeneration();
        runUpgrade(5);
        int lastGeneration = runUpgrade(3);
        assertThat(cluster.listGenerations()).containsExactly(lastGeneration);

        List<Node> oldOperators = Node.listOperators(exchange.getDeployment(), firstGeneration);
        oldOperators.forEach(cluster::startNode);
        try {
            Waits.waitUntil("the old operators know that they are retired", TestExchange.TIMEOUT, () -> {
                List<OperatorRole> roles = oldOperators.stream()
                        .flatMap(node -> readReport(node).stream())
                        .map(OperatorReport::role)
                        .toList();
                assertThat(roles).doesNotContain(OperatorRole.LEADER);
                return roles.stream().filter(OperatorRole.RETIRED::equals).count() == oldOperators.size();
            });
        } finally {
            oldOperators.forEach(cluster::killNode);
        }
        upgrade.restartGateways(JavaLauncher.forThisBuild());
    }

    @Test
    void cancelledAndMissedHandoffsLeaveTheOldClusterActive() {
        int blue = upgrade.findActiveGeneration();
        int green = createAbsentCandidate();

        long cancelledId = upgrade.announce(green, readLeaderReport().epoch() + 1000);
        assertThatThrownBy(() -> upgrade.retire(green)).hasMessageContaining("abort the handoff first");
        assertThatThrownBy(() -> upgrade.createStandby(Collections.nCopies(3, DeploymentPlan.LOOPBACK)))
                .hasMessageContaining("generation=" + green + " is announced");
        assertThatThrownBy(() -> upgrade.retire(blue)).hasMessageContaining("is active");
        upgrade.abort();
        assertThat(upgrade.getAnnouncementState(cancelledId)).isEqualTo(ClusterRecord.State.ABORTED);

        UpgradeStatus late = Waits.waitForValue(
                "an epoch is about to end",
                TestExchange.TIMEOUT,
                () -> Optional.of(upgrade.getStatus(green))
                        .filter(status -> status.epoch() > 0 && status.epochRemainingMs() < EPOCH_LENGTH_MS / 4));
        Announcement missed = upgrade.announceForEarliestEpoch(green);
        long handoffEpoch = missed.handoffEpoch();
        long missedId = missed.id();
        assertThat(handoffEpoch).isGreaterThan(late.epoch() + 1);
        Waits.waitUntil(
                "the handoff to an absent cluster is aborted",
                TestExchange.TIMEOUT,
                () -> upgrade.getAnnouncementState(missedId) == ClusterRecord.State.ABORTED);
        Waits.waitUntil(
                "the old cluster registers the handoff epoch",
                TestExchange.TIMEOUT,
                () -> readLeaderReport().snapshots().registeredEpoch() >= handoffEpoch);
        assertThat(upgrade.findActiveGeneration()).isEqualTo(blue);
        upgrade.retire(green);
    }

    @Test
    void announcementThatReachesTheRegistryAfterItsEpochIsRepeated() {
        int green = createAbsentCandidate();
        Registry registry = HttpRegistry.createClient(exchange.getDeployment());
        List<Long> postedEpochs = new ArrayList<>();
        InvocationHandler delayFirstAnnouncement = (_, method, arguments) -> {
            if (!(arguments != null && arguments[0] instanceof SignedAnnouncement signed)) {
                return method.invoke(registry, arguments);
            }
            postedEpochs.add(signed.announcement().handoffEpoch());
            Waits.waitUntil(
                    "the first announcement's epoch is registered",
                    TestExchange.TIMEOUT,
                    () -> registry.getStatus().latestEpoch() >= postedEpochs.getFirst());
            registry.postAnnouncement(signed);
            return null;
        };

        Announcement accepted = createUpgrade(delayFirstAnnouncement).announceForEarliestEpoch(green);

        assertThat(accepted.handoffEpoch()).isEqualTo(postedEpochs.getLast()).isGreaterThan(postedEpochs.getFirst());
        waitUntilNothingIsAnnounced();
        assertThat(upgrade.getAnnouncementState(accepted.id())).isEqualTo(ClusterRecord.State.ABORTED);
        upgrade.retire(green);
    }

    @Test
    void announcementSucceedsAlthoughAnswersOfTheRegistryAreLost() {
        int green = createAbsentCandidate();
        Registry registry = HttpRegistry.createClient(exchange.getDeployment());
        List<String> callsSincePost = new ArrayList<>();
        InvocationHandler loseEverySecondAnswer = (_, method, arguments) -> {
            Object answer = method.invoke(registry, arguments);
            if (!callsSincePost.isEmpty() || method.getName().equals("postAnnouncement")) {
                callsSincePost.add(method.getName());
            }
            if (callsSincePost.size() % 2 == 1) {
                throw new RegistryUnavailableException("the answer to method=" + method.getName() + " was lost");
            }
            return answer;
        };
        Upgrade lossyUpgrade = createUpgrade(loseEverySecondAnswer);

        long announcementId = lossyUpgrade.announce(green, readLeaderReport().epoch() + 1000);

        assertThat(lossyUpgrade.getAnnouncementState(announcementId)).isEqualTo(ClusterRecord.State.PENDING);
        assertThat(callsSincePost)
                .containsExactly("postAnnouncement", "postAnnouncement", "getClusters", "getClusters");
        upgrade.abort();

        // The same candidate serves again, because the deployment's port range has no room for an eighth generation.
        checkAbortWithoutTheRegistry(green);
        upgrade.retire(green);
    }

    private static void checkAbortWithoutTheRegistry(int green) {
        waitUntilNothingIsAnnounced();
        long announcementId = upgrade.announce(green, readLeaderReport().epoch() + 1000);
        Waits.waitUntil(
                "the old cluster has logged the announcement",
                TestExchange.TIMEOUT,
                () -> upgrade.getStatus(green).stage() == UpgradeStatus.Stage.ANNOUNCED);

        createUpgrade((_, method, _) -> {
                    throw new RegistryUnavailableException("no answer to method=" + method.getName());
                })
                .abort();

        waitUntilNothingIsAnnounced();
        assertThat(upgrade.getAnnouncementState(announcementId)).isEqualTo(ClusterRecord.State.ABORTED);
    }

    private static int createAbsentCandidate() {
        waitUntilNothingIsAnnounced();
        return upgrade.createStandby(Collections.nCopies(3, DeploymentPlan.LOOPBACK))
                .generation();
    }

    private static Upgrade createUpgrade(InvocationHandler registryHandler) {
        return new Upgrade(cluster, (Registry) Proxy.newProxyInstance(
                Registry.class.getClassLoader(), new Class<?>[] {Registry.class}, registryHandler));
    }

    @Test
    void divergentLeaderIsOutvotedAndHeals() {
        Node divergent = cluster.waitForLeader();
        cluster.killNode(divergent);
        cluster.setLauncher(divergent, DivergentOperator.createLauncher(1));
        exchange.waitUntilRecovered();
        Waits.waitUntil("the divergent operator leads", TestExchange.TIMEOUT, () -> replaceLeaderUnless(divergent));

        assertThat(measureTakerFeePpm()).isEqualTo(TAKER_FEE_PPM);
        long epoch = readLeaderReport().epoch();
        Registry registry = HttpRegistry.createClient(exchange.getDeployment());
        Waits.waitUntil(
                "that very epoch is registered",
                TestExchange.TIMEOUT,
                () -> registry.getCheckpoints(epoch - 1, 1).stream()
                        .anyMatch(certificate -> certificate.checkpoint().epoch() == epoch));
        Waits.waitUntil(
                "the outvoted operator follows again",
                TestExchange.TIMEOUT,
                () -> readReport(divergent)
                        .filter(report ->
                                report.execution().divergenceCount() > 0 && report.role() != OperatorRole.RECOVERING)
                        .isPresent());
        assertThat(exchange.getDeployment().getSnapshotDirectory(divergent.getName()))
                .isDirectoryContaining("glob:**divergence*");
    }

    /** Returns true if {@code expectedLeader} leads, and otherwise pauses the leader until another one does. */
    private static boolean replaceLeaderUnless(Node expectedLeader) {
        Node leader = cluster.waitForLeader();
        if (leader.equals(expectedLeader)) {
            return true;
        }
        var faults = new ProcessFaults(cluster);
        faults.pauseNode(leader);
        try {
            Waits.waitUntil(
                    "another operator leads",
                    TestExchange.TIMEOUT,
                    () -> exchange.listFollowers(leader).stream()
                            .flatMap(node -> readReport(node).stream())
                            .anyMatch(report -> report.role() == OperatorRole.LEADER));
        } finally {
            faults.resumeNode(leader);
        }
        return false;
    }

    /** Runs last, because this release cannot follow the next one. */
    @Test
    @Order(Integer.MAX_VALUE)
    void nextReleaseChangesTheFeeAndTheStateFormatAtTheRaise() throws IOException {
        JavaLauncher nextRelease = NextRelease.buildRelease(directory.resolve("next-release"));
        List<Long> feesBeforeHandoffPpm = new ArrayList<>();
        int green = new UpgradeRun(cluster, TestExchange.TIMEOUT.multipliedBy(2), line -> {
                    // The new build must replay this fill under the old rules.
                    if (line.contains(UpgradeStatus.Stage.READY.name())) {
                        feesBeforeHandoffPpm.add(measureTakerFeePpm());
                    }
                })
                .upgradeOperators(3, nextRelease);
        assertThat(feesBeforeHandoffPpm).containsOnly(TAKER_FEE_PPM);
        assertThat(measureTakerFeePpm()).as("the fee after the handoff").isEqualTo(TAKER_FEE_PPM);
        new RulesRaise(cluster).raiseRules(NextRelease.RULES_VERSION, Set.of());
        assertThat(measureTakerFeePpm()).isEqualTo(TAKER_FEE_PPM + NextRelease.TAKER_FEE_STEP_PPM);

        long tradeEpoch = readLeaderReport().epoch() + 1;
        Waits.waitUntil(
                "a checkpoint covers that trade",
                TestExchange.TIMEOUT,
                () -> readLeaderReport().snapshots().registeredEpoch() >= tradeEpoch);
        Node.listOperators(exchange.getDeployment(), green).forEach(cluster::killNode);
        exchange.waitUntilRecovered();
        assertThat(measureTakerFeePpm())
                .as("after a restore from a snapshot with the new field")
                .isEqualTo(TAKER_FEE_PPM + 2 * NextRelease.TAKER_FEE_STEP_PPM);
    }

    /** Trades above the traders' bids, and returns the taker's fee as a share of the notional. */
    private static long measureTakerFeePpm() {
        long priceTicks = TestExchange.PRICE_TICKS + 100;
        long lots = 1000;
        try (ExchangeClient maker = exchange.connectNewTrader();
                ExchangeClient taker = exchange.connectNewTrader()) {
            long cashBefore = taker.getAccount().cash();
            var order = new OrderRequest().setLimit(TestExchange.MARKET_ID, Side.BUY, priceTicks, lots);
            assertThat(maker.execute(new Commands().placeOrder(order)).isOk()).isTrue();
            order.setLimit(TestExchange.MARKET_ID, Side.SELL, priceTicks, lots);
            long notional = taker.execute(new Commands().placeOrder(order)).value();
            return (cashBefore - taker.getAccount().cash()) * 1_000_000 / notional;
        }
    }

    private static int runUpgrade(int operatorCount) {
        return new UpgradeRun(cluster, TestExchange.TIMEOUT.multipliedBy(2), System.out::println)
                .upgradeOperators(operatorCount, JavaLauncher.forThisBuild());
    }

    private static void waitUntilNothingIsAnnounced() {
        Waits.waitUntil(
                "no announcement is pending",
                TestExchange.TIMEOUT,
                () -> upgrade.findPendingAnnouncement().isEmpty());
    }

    private static OperatorReport readLeaderReport() {
        return Waits.waitForValue(
                "the leader answers",
                TestExchange.TIMEOUT,
                () -> cluster.findLeader().flatMap(UpgradeTest::readReport));
    }

    private static Optional<OperatorReport> readReport(Node node) {
        return cluster.getStatusClient().readStatus(node).map(status -> OperatorReport.fromJson(status.toString()));
    }
}
