package com.lucerna.exchange.launcher.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentManifest.Move;
import com.lucerna.exchange.config.SiteLayout;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.settlement.HttpRegistry;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandbyTest {
    @Test
    void stoppedStandbyIsNotLoading() {
        var operator = new ClusterConfig.OperatorConfig("127.0.0.1", 1, 2, 3, 4, 5, "00".repeat(32));
        var standby = new ClusterConfig(1, 2, 1, RulesVersion.CURRENT, 100, Collections.nCopies(3, operator));
        OperatorReport activeLeader = OperatorReport.fromJson("""
                {"generation": 1, "role": "LEADER", "isActiveCluster": true, "alarms": [], "snapshots": {},
                 "log": {"leaderId": 0, "recovery": "RECOVERED"},
                 "execution": {"isLoaded": true, "timeMs": 1000}, "handoff": {"phase": "NONE"}}
                """);

        assertThat(UpgradeStatus.fromReports(standby, List.of(activeLeader), List.of())
                        .stage())
                .as("the stage of a stopped standby")
                .isNotEqualTo(UpgradeStatus.Stage.LOADING);
    }

    @Test
    void localStandbyAvoidsAVacatedHost(@TempDir Path directory) {
        Deployment deployment =
                DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 1, 1, 1000));
        deployment.updateManifest(draft -> {
            draft.sites = new SiteLayout(IntStream.rangeClosed(1, 4)
                    .mapToObj(index -> new SiteLayout.HostSite("127.0.0." + index, "site-" + index))
                    .toList());
            draft.moves.add(new Move("operator-1-1", "127.0.0.1", "127.0.0.2", List.of()));
            draft.moves.add(new Move("operator-1-2", "127.0.0.3", "127.0.0.4", List.of()));
        });
        List<String> activeHosts = deployment.loadCluster(1).operators().stream()
                .map(ClusterConfig.OperatorConfig::host)
                .toList();
        assertThat(activeHosts).containsExactly("127.0.0.1", "127.0.0.2", "127.0.0.4");

        try (HttpRegistry registry = HttpRegistry.createClient(deployment)) {
            assertThat(new Upgrade(new LocalCluster(deployment, true), registry).listLocalHosts(3))
                    .as("the standby's hosts")
                    .containsExactlyInAnyOrderElementsOf(activeHosts);
        }
    }
}
