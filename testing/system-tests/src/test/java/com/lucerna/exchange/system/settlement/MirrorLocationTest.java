package com.lucerna.exchange.system.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class MirrorLocationTest {
    @Test
    @Timeout(60)
    void registryOfSeparateHostsRefusesBothCopiesOnOneDevice(@TempDir Path directory) throws IOException {
        Deployment deployment =
                DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 1, 1, 60_000));
        Path clusterFile = deployment.getClusterFile(1);
        Files.writeString(clusterFile, Files.readString(clusterFile).replace(DeploymentPlan.LOOPBACK, "other.invalid"));

        assertThat(CommandRun.runCommand(directory, "registry").expectFailure())
                .contains("the registry needs a second disk");
    }
}
