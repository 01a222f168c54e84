package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.expectation.ExpectedFailure;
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
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's listening port, in this process, with the key files of a deployment that is not started. */
final class CertificateRevocationTest {
    private static final class LinkState implements LinkListener {
        boolean hasOpened;
        boolean hasClosed;

        @Override
        public void onOpen(Link link) {
            hasOpened = true;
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
    @ExpectedFailure(bug = "kb26-revoked-certificate", message = "created before the revocation accepts")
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

    private static boolean isAccepted(TlsCredentials credentials, EpollNetwork server, InetSocketAddress address) {
        var serverLink = new LinkState();
        var clientLink = new LinkState();
        server.listen(address, LinkKind.INTERNAL, serverLink);
        try (var client = new EpollNetwork(credentials)) {
            client.connect(address, LinkKind.INTERNAL, clientLink);
            Waits.waitUntil("the handshake has ended", TestExchange.TIMEOUT, () -> {
                server.poll();
                client.poll();
                return serverLink.hasOpened || clientLink.hasClosed;
            });
        }
        return serverLink.hasOpened;
    }
}
