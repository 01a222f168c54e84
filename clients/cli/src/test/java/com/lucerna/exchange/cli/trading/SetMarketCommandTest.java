package com.lucerna.exchange.cli.trading;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SetMarketCommandTest {
    @Test
    void deploymentOnSeparateHostsNeedsTwoSources(@TempDir Path directory) throws IOException {
        Deployment deployment =
                DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 1, 1, 600_000));
        assertThat(SetMarketCommand.selectMinSourceCount(deployment)).isEqualTo(1);

        Path clusterFile = deployment.getClusterFile(1);
        Files.writeString(
                clusterFile, Files.readString(clusterFile).replaceFirst(DeploymentPlan.LOOPBACK, "b.example"));

        assertThat(SetMarketCommand.selectMinSourceCount(deployment)).isEqualTo(2);
    }
}
