package com.lucerna.exchange.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.launcher.provision.Provisioner;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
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
    void restartsAStoppedGatewayBeforeOneThatAnswersSlowly(@TempDir Path directory) throws IOException {
        Deployment deployment =
                DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 2, 1, 60_000));
        var address = new InetSocketAddress(
                InetAddress.getLoopbackAddress(),
                Node.ofGateway(0).getStatusAddress(deployment).getPort());
        HttpServer slowGateway = HttpServer.create(address, 0, "/", exchange -> {
            LockSupport.parkNanos(2 * StatusClient.POLL_TIMEOUT.toNanos());
            byte[] body = "{}".getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        slowGateway.start();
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
}
