package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.system.settlement.CommandRun;
import com.lucerna.exchange.transport.EpollNetwork;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.TlsCredentials;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's listening port, in this process, with the key files of a deployment that is not started. */
final class CertificateRevocationTest {
    private static final class LinkState implements LinkListener {
        boolean hasOpened;
        boolean hasClosed;
        int openCount;

        @Override
        public void onOpen(Link link) {
            hasOpened = true;
            openCount++;
        }

        @Override
        public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {}

        @Override
        public void onClose(Link link, String reason) {
            hasClosed = true;
        }
    }

    @TempDir
    Path directory;

    @Test
    void runningOperatorRefusesARevokedCertificate() {
        try (var exchange = new TestExchange(directory.resolve("exchange"), 2_000)) {
            Deployment deployment = exchange.getDeployment();
            String operatorName = Node.listOperators(deployment, 1).getFirst().getName();
            OperatorConfig operator = deployment.loadCluster(1).getOperator(0);
            TlsCredentials revoked = TlsCredentials.load(deployment, Deployment.getGatewayName(0));
            try (var running = new EpollNetwork(TlsCredentials.load(deployment, operatorName))) {
                CommandRun.runCommand(
                                deployment.directory(), "admin", "replace-certificate", Deployment.getGatewayName(0))
                        .expectSuccess();
                try (var restarted = new EpollNetwork(TlsCredentials.load(deployment, operatorName))) {
                    assertThat(isAccepted(
                                    revoked, restarted, new InetSocketAddress(operator.host(), operator.statusPort())))
                            .isFalse();
                }

                assertThat(isAccepted(revoked, running, new InetSocketAddress(operator.host(), operator.orderPort())))
                        .as("the network created before the revocation accepts the certificate")
                        .isFalse();
            }
        }
    }

    @Test
    void revocationClosesOpenLinksAndNoOthers() {
        try (var exchange = new TestExchange(directory.resolve("exchange"), 2_000)) {
            Deployment deployment = exchange.getDeployment();
            String operatorName = Node.listOperators(deployment, 1).getFirst().getName();
            OperatorConfig operator = deployment.loadCluster(1).getOperator(0);
            var address = new InetSocketAddress(operator.host(), operator.orderPort());
            var revokedLink = new LinkState();
            var validLink = new LinkState();
            try (var server = new EpollNetwork(TlsCredentials.load(deployment, operatorName));
                    var revoked = new EpollNetwork(TlsCredentials.load(deployment, Deployment.getGatewayName(0)));
                    var valid = new EpollNetwork(TlsCredentials.load(deployment, Deployment.ADMINISTRATOR_NAME))) {
                List<EpollNetwork> networks = List.of(server, revoked, valid);
                var serverLinks = new LinkState();
                server.listen(address, LinkKind.INTERNAL, serverLinks);
                revoked.connect(address, LinkKind.INTERNAL, revokedLink);
                valid.connect(address, LinkKind.INTERNAL, validLink);
                pollUntil("both links are open", networks, () -> serverLinks.openCount == 2);

                CommandRun.runCommand(
                                deployment.directory(), "admin", "replace-certificate", Deployment.getGatewayName(0))
                        .expectSuccess();

                pollUntil("the link of the revoked certificate has closed", networks, () -> revokedLink.hasClosed);
                assertThat(validLink.hasClosed).isFalse();
            }
        }
    }

    private static void pollUntil(String description, List<EpollNetwork> networks, BooleanSupplier condition) {
        Waits.waitUntil(description, TestExchange.TIMEOUT, () -> {
            networks.forEach(EpollNetwork::poll);
            return condition.getAsBoolean();
        });
    }

    private static boolean isAccepted(TlsCredentials credentials, EpollNetwork server, InetSocketAddress address) {
        var serverLink = new LinkState();
        var clientLink = new LinkState();
        server.listen(address, LinkKind.INTERNAL, serverLink);
        try (var client = new EpollNetwork(credentials)) {
            client.connect(address, LinkKind.INTERNAL, clientLink);
            pollUntil(
                    "the handshake has ended",
                    List.of(server, client),
                    () -> serverLink.hasOpened || clientLink.hasClosed);
        }
        return serverLink.hasOpened;
    }
}
