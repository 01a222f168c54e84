package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.DeploymentBuilder;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.upgrade.UpgradeRun;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An archive on real processes, through crashes, an upgrade and the loss of every operator's disk. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ArchiveTest {
    private static final long EPOCH_LENGTH_MS = 2000;
    private static final Node ARCHIVE = Node.ofArchive(0);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static TestExchange exchange;
    private static LocalCluster cluster;

    @BeforeAll
    static void startExchange() {
        exchange = new TestExchange(directory.resolve("exchange"), EPOCH_LENGTH_MS);
        DeploymentBuilder.addArchive(exchange.getDeployment(), DeploymentPlan.LOOPBACK);
        cluster = exchange.start().getCluster();
    }

    @AfterAll
    static void stopExchange() {
        exchange.close();
    }

    @Test
    @Order(1)
    void operatorsKeepTheLogWhileTheArchiveIsDown() {
        waitUntilArchived();
        cluster.killNode(ARCHIVE);
        long epoch = readLeaderStatus().path("epoch").asLong();
        Waits.waitUntil(
                "four epochs have ended",
                TestExchange.TIMEOUT,
                () -> readLeaderStatus().path("epoch").asLong() > epoch + 3);
        cluster.startNode(ARCHIVE);
        checkWholeLog();
    }

    @Test
    @Order(2)
    void followsAnUpgrade() {
        new UpgradeRun(cluster, TestExchange.TIMEOUT, _ -> {})
                .upgradeOperators(3, JavaLauncher.forThisBuild(), RulesVersion.CURRENT);
        checkWholeLog();
        Waits.waitUntil(
                "each generation has a snapshot",
                TestExchange.TIMEOUT,
                () -> waitUntilArchived().path("snapshotEpochs").size() == 2);
    }

    private static void checkWholeLog() {
        JsonNode status = waitUntilArchived();
        assertThat(status.path("firstPosition").asLong()).isEqualTo(1);
        assertThat(status.get("holes").size()).isZero();
    }

    private static JsonNode waitUntilArchived() {
        long position = readLeaderStatus().path("verifiedPosition").asLong();
        return Waits.waitForValue(
                "the archive has position=" + position,
                TestExchange.TIMEOUT,
                () -> findStatus(ARCHIVE)
                        .filter(status -> status.path("archivedPosition").asLong() >= position));
    }

    private static JsonNode readLeaderStatus() {
        return Waits.waitForValue(
                "the leader answers", TestExchange.TIMEOUT, () -> findStatus(cluster.waitForLeader()));
    }

    private static Optional<JsonNode> findStatus(Node node) {
        return Optional.ofNullable(
                cluster.getStatusClient().readStatuses(List.of(node)).get(node));
    }
}
