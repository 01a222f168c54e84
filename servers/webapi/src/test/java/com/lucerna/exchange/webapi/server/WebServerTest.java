package com.lucerna.exchange.webapi.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.config.AuthorityTrustManager;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.webapi.call.ApiException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A web port in front of a shard that never answers. Its clock stands still, so all calls fall into one second. */
class WebServerTest {
    private static final int CONNECTIONS_PER_SECOND = 200;
    private static final int TIMEOUT_MS = 60_000;
    private static final ApiKey KEY = ApiKey.derive(WebFixture.MASTER_SECRET, 999_999_999);

    private static final class SilentShard implements LinkListener {
        @Override
        public void onOpen(Link link) {}

        @Override
        public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {}

        @Override
        public void onClose(Link link, String reason) {}
    }

    private final WebFixture fixture = new WebFixture(
            new WebSettings(true, "USDT", 1, 1, 1_000, CONNECTIONS_PER_SECOND, 1, 100), new SilentShard());
    private final WebServer server = fixture.server;
    private final List<AutoCloseable> resources = new ArrayList<>(List.of(fixture));

    @AfterEach
    void stopServer() {
        CloseHelper.closeAll(resources.reversed());
        assertThat(fixture.sessionCount).as("sessions that calls opened").hasValue(0);
    }

    @Test
    void warmUpReachesTheSignatureCheckOfBothProtocols() {
        List<String> replies = sendWarmUpCalls();
        assertThat(replies).hasSize(3).startsWith("{}");
        assertThat(replies.subList(1, 3)).allMatch(reply -> reply.contains("\"code\":" + ApiException.BAD_SIGNATURE));
    }

    @Test
    void closesTheExcessConnectionsOfOneAddressAndServesAnother() throws IOException {
        List<Socket> sockets = new ArrayList<>();
        for (int count = 0; count <= CONNECTIONS_PER_SECOND / 2; count++) {
            sockets.add(new Socket(
                    InetAddress.ofLiteral("127.0.0.1"),
                    server.getAddress().getPort(),
                    InetAddress.ofLiteral("127.0.0.2"),
                    0));
            resources.add(sockets.getLast());
        }
        // Connections are accepted in order, so after these replies the server has decided on all earlier ones.
        assertThat(sendWarmUpCalls()).hasSize(3);
        sockets.getLast().setSoTimeout(1_000);
        assertThat(sockets.getLast().getInputStream().read()).isEqualTo(-1);
    }

    private List<String> sendWarmUpCalls() {
        return WebWarmUp.sendCalls(
                server.getAddress(),
                AuthorityTrustManager.parse(WebFixture.AUTHORITY.root().certificate()),
                KEY,
                TIMEOUT_MS);
    }
}
