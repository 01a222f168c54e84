package com.lucerna.exchange.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeConfig.GatewayConfig;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarketWatcherTest {
    @Test
    void connectsToAGatewayThatMovedAfterItsStart(@TempDir Path directory) throws IOException {
        Deployment deployment =
                DeploymentBuilder.createDeployment(directory, DeploymentPlan.createLocal(3, 1, 1, 1000));
        try (ServerSocketChannel oldGateway = ServerSocketChannel.open();
                ServerSocketChannel newGateway = ServerSocketChannel.open()) {
            bindGateway(deployment, oldGateway);
            var watcher = new MarketWatcher(Deployment.load(directory));
            bindGateway(deployment, newGateway);

            // Neither socket answers a login.
            assertThatThrownBy(watcher::readMarkets).isInstanceOf(ExchangeException.class);

            try (SocketChannel connection = newGateway.accept()) {
                assertThat(connection).as("a connection to the new address").isNotNull();
            }
        }
    }

    private static void bindGateway(Deployment deployment, ServerSocketChannel socket) throws IOException {
        socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)).configureBlocking(false);
        int port = socket.socket().getLocalPort();
        GatewayConfig previous = deployment.exchange().gateways().getFirst();
        deployment.updateManifest(draft -> draft.gateways.set(
                0,
                new GatewayConfig(
                        previous.host(), port, previous.webPort(), previous.statusPort(), previous.shardCount())));
    }
}
