package com.lucerna.exchange.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.launcher.provision.Provisioner;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
    @Test
    void laterCommandStartsANewOperatorFromItsDistributionUntilTheUpgradeHasEnded(@TempDir Path directory) {
        Deployment deployment =
                DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 1, 1, 60_000));
        DeploymentBuilder.addGeneration(
                deployment,
                Collections.nCopies(3, DeploymentPlan.LOOPBACK),
                1,
                RulesVersion.CURRENT,
                Provisioner.createProvisioner(null));
        JavaLauncher distribution =
                JavaLauncher.forClassPath(directory.resolve("next.jar").toString());
        try (var upgrading = new LocalCluster(deployment, /* isDetached= */ false)) {
            upgrading.startGeneration(2, distribution);
        }
        var later = new LocalCluster(deployment, /* isDetached= */ false);

        assertThat(later.selectLauncher(Node.ofOperator(2, 0))).isEqualTo(distribution);
        assertThat(later.selectLauncher(Node.ofOperator(1, 0))).isEqualTo(JavaLauncher.forThisBuild());
        later.retireGeneration(1);
        assertThat(later.selectLauncher(Node.ofOperator(2, 0))).isEqualTo(JavaLauncher.forThisBuild());
    }

    @Test
    void reportsTheSignalThatEndedAServerAtItsStart(@TempDir Path directory) {
        Deployment deployment =
                DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 1, 1, 60_000));
        Node gateway = Node.ofGateway(0);
        try (var cluster = new LocalCluster(deployment, /* isDetached= */ false)) {
            cluster.startNode(gateway);
            cluster.killNode(gateway);

            assertThatThrownBy(() -> cluster.checkRunning(gateway))
                    .hasMessageStartingWith("gateway-0 has exited with exitCode=137;");
        }
    }

    @Test
    void restartsAStoppedGatewayBeforeOneThatAnswersSlowly(@TempDir Path directory) throws IOException {
        Deployment deployment =
                DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 2, 1, 60_000));
        HttpServer slowGateway =
                startStatusServer(deployment, Node.ofGateway(0), "{}", StatusClient.POLL_TIMEOUT.multipliedBy(2));
        try {
            assertThatThrownBy(() -> new LocalCluster(deployment, /* isDetached= */ false)
                            .restartInTurn(Node.listGateways(deployment), node -> {
                                throw new IllegalStateException("first=" + node.getName());
                            }))
                    .hasMessage("first=gateway-1");
        } finally {
            slowGateway.stop(0);
        }
    }

    @Test
    void restartsAGatewayWithAReplacedCertificateFirstAlthoughItIsStillReady(@TempDir Path directory)
            throws IOException {
        Deployment deployment =
                DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 2, 1, 60_000));
        List<Node> gateways = Node.listGateways(deployment);
        List<HttpServer> servers = new ArrayList<>();
        try {
            for (Node gateway : gateways) {
                servers.add(startStatusServer(deployment, gateway, "{\"ready\":true}", Duration.ZERO));
                new ProcessTable(deployment).recordProcess(gateway, ProcessHandle.current());
            }
            Files.setLastModifiedTime(
                    deployment.getCertificateFile("gateway-1"),
                    FileTime.from(Instant.now().plusSeconds(60)));

            assertThatThrownBy(() -> new LocalCluster(deployment, /* isDetached= */ false)
                            .restartInTurn(gateways, node -> {
                                throw new IllegalStateException("first=" + node.getName());
                            }))
                    .hasMessage("first=gateway-1");
        } finally {
            servers.forEach(server -> server.stop(0));
        }
    }

    @Test
    void waitsForAnArchiveUntilTheConfiguredTimeout(@TempDir Path directory) {
        Deployment deployment =
                DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 1, 1, 60_000));
        Node archive = Node.ofArchive(DeploymentBuilder.addArchive(deployment, DeploymentPlan.LOOPBACK));
        new ProcessTable(deployment).recordProcess(archive, ProcessHandle.current());
        LocalCluster cluster =
                new LocalCluster(deployment, /* isDetached= */ false).setArchiveStartTimeout(Duration.ZERO);

        assertThatThrownBy(() -> cluster.waitUntilReady(List.of(archive))).hasMessageContaining("timed out after 0 s");
    }

    @Test
    void timeoutNamesTheRegistryAndItsAlarm(@TempDir Path directory) throws IOException {
        Deployment deployment =
                DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 1, 1, 60_000));
        Node archive = Node.ofArchive(DeploymentBuilder.addArchive(deployment, DeploymentPlan.LOOPBACK));
        new ProcessTable(deployment).recordProcess(archive, ProcessHandle.current());
        LocalCluster cluster =
                new LocalCluster(deployment, /* isDetached= */ false).setArchiveStartTimeout(Duration.ZERO);
        HttpServer registry = startStatusServer(
                deployment, Node.REGISTRY, "{\"ready\": false, \"alarms\": [\"It lacks entries.\"]}", Duration.ZERO);
        try {
            assertThatThrownBy(() -> cluster.waitUntilReady(List.of(archive)))
                    .hasMessageEndingWith("registry is not ready. It lacks entries.\narchive-0 does not answer.");
        } finally {
            registry.stop(0);
        }
    }

    @Test
    void reportsNoRestartOfAServerThatItDidNotStart(@TempDir Path directory) throws IOException {
        Deployment deployment =
                DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 1, 1, 60_000));
        HttpServer gateway = startStatusServer(deployment, Node.ofGateway(0), "{}", Duration.ZERO);
        try (var cluster = new LocalCluster(deployment, /* isDetached= */ false)) {
            assertThatThrownBy(() -> cluster.restartNode(Node.ofGateway(0))).hasMessageContaining("stop it first");
            assertThat(cluster.listUnmanagedNodes(cluster.listNodes())).containsExactly(Node.ofGateway(0));
        } finally {
            gateway.stop(0);
        }
    }

    @Test
    void takesNoStatusFromAnOperatorOfAnotherCluster(@TempDir Path directory) throws IOException {
        Deployment deployment =
                DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 1, 1, 60_000));
        List<Node> operators = Node.listOperators(deployment, 1);
        List<HttpServer> servers = List.of(
                startStatusServer(deployment, operators.get(0), "{\"generation\":7,\"operatorId\":0}", Duration.ZERO),
                startStatusServer(deployment, operators.get(1), "{\"generation\":1,\"operatorId\":1}", Duration.ZERO));
        try {
            assertThat(new StatusClient(deployment).readStatuses(operators, StatusClient.COMMAND_TIMEOUT))
                    .containsOnlyKeys(operators.get(1));
        } finally {
            servers.forEach(server -> server.stop(0));
        }
    }

    @Test
    void laterCommandStartsAnOperatorFromTheReleaseThatItWentBackTo(@TempDir Path directory) {
        Deployment deployment =
                DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 1, 1, 60_000));
        DeploymentBuilder.addGeneration(
                deployment,
                Collections.nCopies(3, DeploymentPlan.LOOPBACK),
                1,
                RulesVersion.V4,
                Provisioner.createProvisioner(null));
        JavaLauncher distribution =
                JavaLauncher.forClassPath(directory.resolve("earlier.jar").toString());
        try (var upgrading = new LocalCluster(deployment, /* isDetached= */ false)) {
            upgrading.startGeneration(2, distribution);
            upgrading.retireGeneration(1);
        }

        assertThat(new LocalCluster(deployment, /* isDetached= */ false).selectLauncher(Node.ofOperator(2, 0)))
                .as("the build after going back")
                .isEqualTo(distribution);
        var later = new LocalCluster(deployment, /* isDetached= */ false);
        assertThat(later.selectLauncher(Node.ofGateway(0))).isEqualTo(distribution);
        assertThat(later.selectLauncher(Node.REGISTRY)).isEqualTo(JavaLauncher.forThisBuild());

        new ExchangeHistory(Deployment.FORMAT_VERSION, 1, 1, 0, 0).saveHistory(deployment);
        assertThat(List.of(Node.ofOperator(2, 0), Node.ofGateway(0)))
                .as("the builds after a restore")
                .map(later::selectLauncher)
                .containsOnly(JavaLauncher.forThisBuild());
    }

    private static HttpServer startStatusServer(Deployment deployment, Node node, String status, Duration delay)
            throws IOException {
        var address = new InetSocketAddress(
                InetAddress.getLoopbackAddress(),
                node.getStatusAddress(deployment).getPort());
        HttpServer server = HttpServer.create(address, 0, "/", exchange -> {
            LockSupport.parkNanos(delay.toNanos());
            byte[] body = status.getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        return server;
    }
}
