package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.launcher.upgrade.Upgrade;
import com.lucerna.exchange.launcher.upgrade.UpgradeCommand;
import com.lucerna.exchange.launcher.upgrade.UpgradeRun;
import com.lucerna.exchange.system.settlement.CommandRun;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** What {@code upgrade run} does besides the handoff. */
final class UpgradeCommandTest {
    private static final long EPOCH_LENGTH_MS = 1_000;
    private static final long LONG_EPOCH_LENGTH_MS = 3_600_000;

    @TempDir
    Path directory;

    @Test
    void endsAfterTheAdministratorAborts() {
        try (var exchange = new TestExchange(directory, EPOCH_LENGTH_MS)) {
            LocalCluster cluster = exchange.start().getCluster();
            var upgrade = new Upgrade(cluster);
            var isAborted = new AtomicBoolean();
            Consumer<String> progressListener = line -> {
                if (isAborted.get()) {
                    assertThat(upgrade.findPendingAnnouncement())
                            .as("the announcement after the abort")
                            .isEmpty();
                } else if (line.contains(": READY")) {
                    postponeEpochEnd(exchange, upgrade);
                } else if (line.contains(": ANNOUNCED")) {
                    upgrade.abort();
                    isAborted.set(true);
                }
            };

            try {
                new UpgradeRun(cluster, TestExchange.TIMEOUT.multipliedBy(2), progressListener)
                        .upgradeOperators(3, JavaLauncher.forThisBuild());
            } catch (UserInputException exception) {
                assertThat(isAborted).as("isAborted at %s", exception).isTrue();
            }
            assertThat(upgrade.findActiveGeneration()).isOne();
        }
    }

    @Test
    void repetitionContinuesAnInterruptedRun() {
        try (var exchange = new TestExchange(directory, EPOCH_LENGTH_MS)) {
            LocalCluster cluster = exchange.start().getCluster();
            JavaLauncher build = JavaLauncher.forThisBuild();
            // Each run ends at the first line of its progress that shows one of these, or a later stage.
            for (String pattern : List.of("generation.*", ".*: (ANNOUNCED|HANDED_OFF|COMPLETE).*", "Retired.*")) {
                var run = new UpgradeRun(cluster, TestExchange.TIMEOUT.multipliedBy(2), line -> {
                    if (line.matches(pattern)) {
                        throw new CancellationException();
                    }
                });
                assertThatThrownBy(() -> run.upgradeOperators(3, build)).isInstanceOf(CancellationException.class);
            }

            new UpgradeRun(cluster, TestExchange.TIMEOUT, _ -> {}).upgradeOperators(3, build);

            assertThat(cluster.getDeployment().listGenerations()).containsExactly(1, 2);
            assertThat(cluster.listGenerations()).containsExactly(2);
        }
    }

    @Test
    void startCreatesAClusterAfterARunThatWasInterruptedAfterItsHandoff() {
        try (var exchange = new TestExchange(directory, EPOCH_LENGTH_MS)) {
            LocalCluster cluster = exchange.start().getCluster();
            var run = new UpgradeRun(cluster, TestExchange.TIMEOUT.multipliedBy(2), line -> {
                if (line.startsWith("Retired")) {
                    throw new CancellationException();
                }
            });
            assertThatThrownBy(() -> run.upgradeOperators(3, JavaLauncher.forThisBuild()))
                    .isInstanceOf(CancellationException.class);

            new CommandLine(new UpgradeCommand())
                    .execute(
                            "start",
                            "--dir",
                            cluster.getDeployment().directory().toString());

            assertThat(cluster.listGenerations()).containsExactly(2, 3);
        }
    }

    /** Keeps the handoff from racing with the abort. An anchor within the present epoch would end that epoch. */
    private static void postponeEpochEnd(TestExchange exchange, Upgrade upgrade) {
        long anchorTimeMs = System.currentTimeMillis() - LONG_EPOCH_LENGTH_MS / 4;
        exchange.administer(new AdminCommands().setEpochSchedule(anchorTimeMs, LONG_EPOCH_LENGTH_MS));
        Waits.waitUntil(
                "the long epoch has begun",
                TestExchange.TIMEOUT,
                () -> upgrade.getStatus(2).epochRemainingMs() > LONG_EPOCH_LENGTH_MS / 2);
    }

    @ParameterizedTest(name = "hasStoppedArchive={0}")
    @ValueSource(booleans = {false, true})
    void restartsTheArchiveOfADeploymentWithOneGateway(boolean hasStoppedArchive) {
        Deployment deployment =
                DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 1, 1, EPOCH_LENGTH_MS));
        Node archive = Node.ofArchive(DeploymentBuilder.addArchive(deployment, DeploymentPlan.LOOPBACK));
        List<Node> stoppedArchives = hasStoppedArchive
                ? List.of(Node.ofArchive(DeploymentBuilder.addArchive(deployment, DeploymentPlan.LOOPBACK)))
                : List.of();
        try (var cluster = new LocalCluster(deployment, /* isDetached= */ false)) {
            long oldProcessId =
                    cluster.start().findProcess(archive).orElseThrow().pid();
            stoppedArchives.forEach(cluster::killNode);

            CommandRun.runCommand(directory, "upgrade", "run", "--timeout-s", 180)
                    .expectSuccess();

            assertThat(cluster.findProcess(archive).orElseThrow().pid())
                    .as("the archive's process id after the upgrade")
                    .isNotEqualTo(oldProcessId);
        }
    }
}
