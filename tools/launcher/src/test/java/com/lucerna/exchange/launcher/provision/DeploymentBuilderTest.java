package com.lucerna.exchange.launcher.provision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.FileOwners;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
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

    @Test
    void failedRetirementDoesNotRetireAFutureGeneration(@TempDir Path directory) {
        Deployment deployment = createLocalDeployment(directory);
        var cluster = new LocalCluster(deployment, /* isDetached= */ false);
        assertThatThrownBy(() -> cluster.retireGeneration(2)).isInstanceOf(UserInputException.class);

        addLocalGeneration(deployment, new LocalProvisioner());

        assertThat(cluster.listGenerations()).as("the generations in use").containsExactly(1, 2);
    }

    @Test
    void addsAGenerationAfterAnInterruptedAttempt(@TempDir Path directory) {
        Deployment deployment = createLocalDeployment(directory);
        var delegate = new LocalProvisioner();
        var interruptedProvisioner = (Provisioner) Proxy.newProxyInstance(
                Provisioner.class.getClassLoader(), new Class<?>[] {Provisioner.class}, (_, method, arguments) -> {
                    Object result = method.invoke(delegate, arguments);
                    if (method.getName().equals("provisionNode")) {
                        throw new CancellationException("interrupted after the first operator");
                    }
                    return result;
                });
        assertThatThrownBy(() -> addLocalGeneration(deployment, interruptedProvisioner))
                .isInstanceOf(CancellationException.class);

        assertThatCode(() -> addLocalGeneration(deployment, new LocalProvisioner()))
                .doesNotThrowAnyException();
    }

    @Test
    void refusesASettingsTableThatNoServerReads(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("settings.toml"), "[registry]\nfaucet = false\n");

        assertThat(catchThrowable(() -> createLocalDeployment(directory)))
                .as("the error for the [registry] table")
                .isInstanceOf(UserInputException.class);
    }

    @Test
    void keepsTheFilesOfAServerWhoseConfigurationIsLost(@TempDir Path directory) throws IOException {
        Deployment deployment = createLocalDeployment(directory);
        addLocalGeneration(deployment, new LocalProvisioner());
        String signingKey = Files.readString(deployment.getSigningKeyFile("operator-2-0"));
        Files.delete(deployment.getClusterFile(2));

        assertThatThrownBy(() -> addLocalGeneration(deployment, new LocalProvisioner()))
                .isInstanceOf(UserInputException.class)
                .hasMessageContaining("has files, but no configuration");

        assertThat(deployment.getSigningKeyFile("operator-2-0")).content().isEqualTo(signingKey);
    }

    @Test
    void givesFilesToAnotherUserOnlyInThatUsersDeployment(@TempDir Path directory) throws IOException {
        assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "only root can change a file's owner");
        int serviceUserId = 65_534;
        Files.setAttribute(directory, "unix:uid", serviceUserId);
        Deployment deployment = createLocalDeployment(directory);
        Path pidFile =
                Files.createFile(Files.createDirectory(directory.resolve("run")).resolve("registry.pid"));
        assertThat(Files.getAttribute(deployment.getAuthorityKeyFile(), "unix:uid"))
                .isEqualTo(0);

        Files.setAttribute(directory.resolve("lucerna.toml"), "unix:uid", serviceUserId);
        FileOwners.inheritServerFileOwners(directory);

        assertThat(Files.getAttribute(pidFile, "unix:uid")).isEqualTo(serviceUserId);
        assertThat(Files.getAttribute(deployment.getAuthorityKeyFile(), "unix:uid"))
                .isEqualTo(0);
    }

    @Test
    void rollingRestartStopsNothingIfTheSettingsAreInvalid(@TempDir Path directory) throws IOException {
        Deployment deployment = createLocalDeployment(directory);
        Files.writeString(deployment.getSettingsFile(), "[web]\nunknown_key = 1\n");
        List<Node> restartedNodes = new ArrayList<>();

        assertThatThrownBy(() -> new LocalCluster(deployment, /* isDetached= */ false)
                        .restartInTurn(Node.listGateways(deployment), restartedNodes::add))
                .hasMessageContaining("[web]");

        assertThat(restartedNodes).isEmpty();
    }

    private static Deployment createLocalDeployment(Path directory) {
        return DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 1, 1, 60_000));
    }

    private static void addLocalGeneration(Deployment deployment, Provisioner provisioner) {
        DeploymentBuilder.addGeneration(
                deployment, Collections.nCopies(3, DeploymentPlan.LOOPBACK), 1, RulesVersion.CURRENT, provisioner);
    }

    private static long measureLogBytes(Deployment deployment, int generation) throws IOException {
        try (Stream<Path> files = Files.list(deployment.getDataDirectory(Deployment.getOperatorName(generation, 0)))) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }
}
