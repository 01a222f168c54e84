package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.TlsCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Runs the commands of docs/changes.md under load. */
final class ServerChangeTest extends RunbookFixture {
    @Test
    void changesGatewaysAndMovesAnOperatorWithoutARestart() throws Exception {
        Deployment deployment = exchange.getDeployment();
        var manual = new DocumentedCommands("changes.md", directory, deployment.directory());
        Node moved = Node.ofOperator(1, 2);
        List<Node> staying = List.of(Node.ofOperator(1, 0), Node.ofOperator(1, 1), Node.ofGateway(1));
        try (var trader = new RecordingTrader(exchange.start().connectNewTrader())) {
            var expectedProcesses = staying.stream().map(cluster::findProcess).toList();
            manual.runBlock("Adding a gateway", 0);
            manual.setVariable("NODE", "gateway-0").runBlock("Removing a gateway", 0);
            trader.waitForAcceptance();

            cluster.killNode(moved);
            Path oldHost = directory.resolve("old-host");
            copyHost(deployment, moved, oldHost);
            IoUtil.delete(deployment.getDataDirectory(moved.getName()).toFile(), false);
            manual.setVariable("NODE", moved.getName())
                    .setVariable("HOST", "127.0.0.9")
                    .runBlock("Moving a server", 0);
            checkOldOperatorIsRefused(Deployment.load(oldHost), moved);
            assertThat(staying.stream().map(cluster::findProcess)).containsExactlyElementsOf(expectedProcesses);

            for (Node leader : List.of(staying.get(1), staying.get(0))) {
                manual.setVariable("NODE", leader.getName()).runBlock("Moving the leader", 0);
                assertThat(cluster.getStatusClient()
                                .readStatus(leader)
                                .orElseThrow()
                                .path("role")
                                .asString())
                        .isEqualTo("LEADER");
                trader.waitForAcceptance();
            }

            // This recovery needs the added gateway as a witness, the moved operator as a voter, and not the removed
            // gateway.
            staying.subList(0, 2).forEach(cluster::killNode);
            cluster.startNode(staying.getFirst());
            trader.waitForAcceptance();
            trader.checkPromises();
        }
        assertThat(exchange.acceptsLogin(
                        Deployment.load(deployment.directory())
                                .exchange()
                                .getGateway(2)
                                .resolveAddress(),
                        DeploymentClients.deriveApiKey(deployment, Limits.ADMIN_KEY_ID)))
                .isTrue();
    }

    private static void copyHost(Deployment deployment, Node node, Path target) throws IOException {
        List<Path> directories = List.of(
                deployment.directory(),
                deployment.getKeyDirectory(node.getName()),
                deployment.getDataDirectory(node.getName()));
        for (Path source : directories) {
            Path copy = Files.createDirectories(
                    target.resolve(deployment.directory().relativize(source)));
            try (Stream<Path> files = Files.list(source)) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    Files.copy(file, copy.resolve(file.getFileName()));
                }
            }
        }
    }

    /** The returning host has its data and keys, and the manifest from before the move. */
    private void checkOldOperatorIsRefused(Deployment oldHost, Node operator) {
        try (var oldCluster = new LocalCluster(oldHost, false)) {
            oldCluster.startNode(operator);
            JsonNode status = Waits.waitForValue(
                    "the old operator answers",
                    TestExchange.TIMEOUT,
                    () -> oldCluster.getStatusClient().readStatus(operator));
            waitForCheckpoint(registry.getStatus().latestEpoch() + 2);
            status = oldCluster.getStatusClient().readStatus(operator).orElse(status);
            assertThat(status.path("role").asString()).isEqualTo("RECOVERING");
            OperatorConfig peer = oldHost.loadCluster(1).getOperator(0);
            ClusterFaultTest.checkRejected(
                    TlsCredentials.load(oldHost, operator.getName()), LinkKind.INTERNAL, peer.host(), peer.peerPort());
        }
    }
}
