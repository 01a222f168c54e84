package com.lucerna.exchange.launcher.provision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.DeploymentPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeploymentBuilderTest {
    private static final long PREALLOCATED_BYTES = 32 << 20;

    @Test
    void preallocatesLocalLogsAndGeneratesNoKeyOfARemoteOperator(@TempDir Path directory) throws IOException {
        Files.writeString(
                directory.resolve("settings.toml"),
                "[log]\nsegment_bytes = 2_097_152\npreallocated_bytes = " + PREALLOCATED_BYTES + "\n");
        Deployment deployment = DeploymentBuilder.createDeployment(
                directory, DeploymentPlan.createLocal(3, 1, 1, 60_000).withBasePort(7400));
        assertThatThrownBy(() -> DeploymentBuilder.addGeneration(
                        deployment,
                        List.of("a.invalid", "b.invalid", "c.invalid"),
                        1,
                        deployment.loadCluster(1).rulesVersion(),
                        Provisioner.createProvisioner(null)))
                .hasMessageContaining("lucerna host keygen operator-2-0");

        assertThat(measureLogBytes(deployment, 1)).isGreaterThanOrEqualTo(PREALLOCATED_BYTES);
        assertThat(deployment.getKeyDirectory("operator-2-0")).doesNotExist();
    }

    private static long measureLogBytes(Deployment deployment, int generation) throws IOException {
        try (Stream<Path> files = Files.list(deployment.getDataDirectory(Deployment.getOperatorName(generation, 0)))) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }
}
