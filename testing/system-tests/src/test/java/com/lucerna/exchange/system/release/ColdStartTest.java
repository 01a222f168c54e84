package com.lucerna.exchange.system.release;

import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static com.lucerna.exchange.system.release.Build.CURRENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.launcher.provision.Provisioner;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Opens the data of each release with this build, and raises its rules. Each step is a command, as an administrator would run it. */
final class ColdStartTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path rootDirectory;

    @ParameterizedTest
    @EnumSource
    void opensReleasedDataAndRaisesItsRules(Release version) {
        try (var exchange = new ReleasedExchange(version, rootDirectory)) {
            exchange.recordData();
            exchange.runReleasedCommands("cluster down");
            if (version == Release.FIRST) {
                exchange.runCurrentCommands("cluster add-archive");
            }
            DeploymentBuilder.setRegistryHosts(
                    Deployment.load(exchange.directory),
                    Collections.nCopies(3, DeploymentPlan.LOOPBACK),
                    Provisioner.createProvisioner(null));

            assertThat(exchange.runCurrentCommands("cluster up", "cluster status"))
                    .contains("runs rulesVersion=" + version.rulesVersion);
            exchange.checkAccounts(CURRENT);

            assertThat(exchange.runCurrentCommands(
                            "upgrade raise-rules", "upgrade raise-rules", "admin set-epoch-length 2", "cluster status"))
                    .containsSubsequence("Raised the rules", "already runs")
                    .doesNotContain("runs rulesVersion=");
            assertThat(exchange.readRulesVersion()).isEqualTo(RulesVersion.CURRENT);
            exchange.waitForCheckpoint();
            exchange.checkAccounts(exchange.release);
            exchange.checkClaimsAndTrading(CURRENT);
            exchange.checkFillsAddUpToPosition(3);
            exchange.runCurrentCommands(
                    "replay " + exchange.backupDirectory + " --archive archive-0", "replay archive-0 --from-epoch 0");
        }
    }

    /** The lost history may have raised the rules and created keys, of which the backup and the registry show nothing. */
    @Test
    void restoresAReleasedBackupWithNewSecretsForCreatedKeys() {
        try (var exchange = new ReleasedExchange(Release.FOURTH, rootDirectory)) {
            exchange.recordData();
            Path backupDirectory = rootDirectory.resolve("last-backup");
            exchange.runReleasedCommands("backup operator-1-0 " + backupDirectory, "cluster down");

            var cluster = new LocalCluster(Deployment.load(exchange.directory), true);
            cluster.startNode(Node.REGISTRY);
            cluster.waitUntilReady(List.of(Node.REGISTRY));
            exchange.runCurrentCommands(
                    "restore " + backupDirectory + " --accept-loss", "cluster up", "upgrade raise-rules");

            exchange.checkAccounts(CURRENT);
            assertThat(ExchangeHistory.loadHistory(Deployment.load(exchange.directory))
                            .keyRanges())
                    .isNotEmpty();
        }
    }

    /** Each replay in this test meets two orders that release 9953d830 accepted without their margin, between two that it rejected. */
    @Test
    void keepsTheFillsThatAStaleMarginCacheAllowed() {
        try (var exchange = new ReleasedExchange(Release.FOURTH, rootDirectory)) {
            exchange.recordData();
            exchange.runReleasedCommands(
                    "order place ETHUSDT sell 900 100 --key 6",
                    "withdraw 90000 --key 8",
                    "margin set-mode BTCUSDT isolated --key 8");
            assertRejectedForMargin(exchange, "order place ETHUSDT buy 1000 102 --key 8");
            exchange.runReleasedCommands(
                    "price ETHUSDT 100.01 --key 2",
                    "admin set-market ETHUSDT taker_fee_ppm=400",
                    "order place ETHUSDT buy 800 98 --key 8",
                    "order cancel-all --key 8",
                    "margin set-mode ETHUSDT isolated --key 8",
                    "margin set-leverage ETHUSDT 1 --key 8",
                    "margin set-mode ETHUSDT cross --key 8",
                    "order place ETHUSDT buy 300 100 --key 8",
                    "order place ETHUSDT buy 200 100 --key 8");
            assertRejectedForMargin(exchange, "order place ETHUSDT buy 400 100 --key 8");
            String expectedAccount = exchange.runReleasedCommands("account --key 8");
            assertThat(expectedAccount).containsPattern("ETHUSDT +500.000");
            exchange.runReleasedCommands("cluster down");

            exchange.runCurrentCommands("cluster up", "upgrade start");
            assertThat(exchange.runReleasedCommands("account --key 8")).isEqualTo(expectedAccount);
            Waits.waitUntil(
                    "the new cluster has replayed the log",
                    TIMEOUT,
                    () -> exchange.runCurrentCommands("upgrade status").contains("AWAITING_DIGEST"));
            Path backup = rootDirectory.resolve("last-backup");
            exchange.runCurrentCommands(
                    "backup operator-1-0 " + backup,
                    "upgrade retire --generation 2",
                    "upgrade raise-rules",
                    "admin set-epoch-length 2");
            exchange.waitForCheckpoint();
            assertThat(exchange.runReleasedCommands("account --key 8")).isEqualTo(expectedAccount);
            exchange.runCurrentCommands("replay " + backup + " --archive archive-0", "replay archive-0 --from-epoch 0");

            var cluster = new LocalCluster(Deployment.load(exchange.directory), true);
            cluster.stopNodes(List.of(Node.ofArchive(0)));
            Path archiveDirectory = cluster.getDeployment().getDataDirectory("archive-0");
            Build.runProcess(List.of(
                    "rm",
                    "-rf",
                    archiveDirectory.resolve("index").toString(),
                    archiveDirectory.resolve("index-checkpoints").toString()));
            exchange.runCurrentCommands("cluster up");
            exchange.waitForIndex();
            assertThat(CURRENT.runCommand(exchange.directory, "history fills --key 8"))
                    .contains(",300.000,", ",200.000,");
        }
    }

    private static void assertRejectedForMargin(ReleasedExchange exchange, String command) {
        assertThatThrownBy(() -> exchange.runReleasedCommands(command)).hasMessageContaining("INSUFFICIENT_MARGIN");
    }
}
