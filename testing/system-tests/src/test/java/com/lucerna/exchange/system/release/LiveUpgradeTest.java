package com.lucerna.exchange.system.release;

import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static com.lucerna.exchange.system.release.Build.CURRENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.client.history.HistoryClient;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades an exchange of the last release while programs on both SDKs trade. Each step is a command, as an administrator would run it. */
final class LiveUpgradeTest {
    private static final long MAX_GAP_MS = 1_000;
    private static final String UPGRADE_COMMAND = "upgrade run --timeout-s 180";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path rootDirectory;

    @Test
    @Tag("timed")
    void upgradesGoesBackAndUpgradesAgain() throws Exception {
        try (var exchange = new ReleasedExchange(Release.FIFTH, rootDirectory)) {
            exchange.recordData();
            exchange.runReleasedCommands("admin set-epoch-length 2");
            Deployment deployment = Deployment.load(exchange.directory);
            String returnCommand = UPGRADE_COMMAND + " --distribution "
                    + exchange.release.launcher().classPath();
            try (var releasedTrader = new TraderProcess(exchange.release, deployment, 2, 5);
                    var currentTrader = new TraderProcess(CURRENT, deployment, 3, 7)) {
                assertRefused(
                        exchange,
                        "upgrade raise-rules",
                        "without rulesVersion=",
                        "registry",
                        "operator-1-2",
                        "gateway-1",
                        "archive-0");

                exchange.runCurrentCommands(UPGRADE_COMMAND + " --keep-rules");
                assertThat(exchange.countReleasedServers()).isZero();
                assertThat(exchange.readRulesVersion()).isEqualTo(RulesVersion.PREVIOUS);

                exchange.runCurrentCommands(returnCommand);
                assertThat(exchange.countReleasedServers())
                        .as("the operators and gateways")
                        .isEqualTo(5);
                exchange.checkAccounts(exchange.release);

                exchange.runCurrentCommands(UPGRADE_COMMAND);
                assertThat(exchange.countReleasedServers()).isZero();
                assertThat(exchange.readRulesVersion()).isEqualTo(RulesVersion.CURRENT);
                exchange.waitForCheckpoint();

                assertThat(releasedTrader.finishAndGetMaxGapMs())
                        .as("P9, released SDK")
                        .isLessThanOrEqualTo(MAX_GAP_MS);
                assertThat(currentTrader.finishAndGetMaxGapMs())
                        .as("P9, current SDK")
                        .isLessThanOrEqualTo(MAX_GAP_MS);
            }
            assertRefused(exchange, returnCommand, "the rules never go back");
            exchange.checkAccounts(exchange.release);
            exchange.checkClaimsAndTrading(exchange.release);
            exchange.checkFillsAddUpToPosition(5);
            assertThat(exchange.callExchange(5, client -> new HistoryClient(client).readPage(HistoryQuery.FILLS))
                            .gaps())
                    .isEmpty();
            exchange.runCurrentCommands("replay archive-0 --from-epoch 0");
            checkReleasedGatewayIsNotServed(exchange);
        }
    }

    private static void assertRefused(ReleasedExchange exchange, String command, String... expectedTexts) {
        assertThatThrownBy(() -> exchange.runCurrentCommands(command)).hasMessageContainingAll(expectedTexts);
    }

    private static void checkReleasedGatewayIsNotServed(ReleasedExchange exchange) {
        var cluster = new LocalCluster(Deployment.load(exchange.directory), true);
        Node gateway = Node.ofGateway(0);
        cluster.stopNodes(List.of(gateway));
        cluster.setLauncher(gateway, exchange.release.launcher());
        cluster.startNode(gateway);
        Waits.waitUntil(
                "the leader reports the released gateway",
                TIMEOUT,
                () -> cluster.findLeader()
                        .flatMap(cluster.getStatusClient()::readStatus)
                        .filter(status -> status.path("alarms").toString().contains("gateway indexes=[0]"))
                        .isPresent());
        exchange.waitForCheckpoint();

        assertThat(cluster.getStatusClient()
                        .readStatus(gateway)
                        .orElseThrow()
                        .path("ready")
                        .asBoolean())
                .isFalse();
    }
}
