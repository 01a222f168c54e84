package com.lucerna.exchange.webapi.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.config.AuthorityTrustManager;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.transport.EpollNetwork;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.PeerIdentity;
import com.lucerna.exchange.transport.PemCertificate;
import com.lucerna.exchange.transport.TlsCredentials;
import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import com.lucerna.exchange.transport.local.InProcessNetwork;
import com.lucerna.exchange.transport.netty.EventLoops;
import com.lucerna.exchange.webapi.account.AccountSessions;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.market.ExchangeInfo;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import com.lucerna.exchange.webapi.market.PublicData;
import com.lucerna.exchange.webapi.session.SessionExecutor;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.EpochClock;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A web port in front of a shard that never answers. Its clock stands still, so all calls fall into one second. */
class WebServerTest {
    private static final int CONNECTIONS_PER_SECOND = 200;
    private static final int TIMEOUT_MS = 60_000;
    private static final CertificateAuthority AUTHORITY = CertificateAuthority.generate();
    private static final byte[] MASTER_SECRET = new byte[32];
    private static final ApiKey KEY = ApiKey.derive(MASTER_SECRET, 999_999_999);

    private final EventLoopGroup loops = EventLoops.createLoops("web-test", 1);
    private final List<AutoCloseable> resources = new ArrayList<>();
    private WebServer server;

    private static final class SilentShard implements LinkListener {
        @Override
        public void onOpen(Link link) {}

        @Override
        public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {}

        @Override
        public void onClose(Link link, String reason) {}
    }

    @BeforeEach
    void startServer() throws IOException {
        var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
        PemCertificate identity =
                AUTHORITY.issueCertificate(new PeerIdentity(PeerIdentity.Role.GATEWAY, 0, 0), List.of("127.0.0.1"));
        var shard = new InProcessNetwork(
                new EpollNetwork(new TlsCredentials(AUTHORITY.root().certificate(), identity)), () -> {});
        resources.add(shard);
        shard.listen(address, LinkKind.CLIENT, new SilentShard());
        EpochClock clock = () -> 1_000;
        var options = SessionOptions.createDefault(List.of(address), KEY);
        var publicData = new SessionExecutor<>(
                loops.next(), shard::createClientNetwork, group -> new PublicData(group, options, 1));
        var accounts = new SessionExecutor<>(
                loops.next(),
                shard::createClientNetwork,
                group -> new AccountSessions(
                        new MarketCatalog(new AsyncSession(group, options, new SessionListener() {})),
                        _ -> {
                            throw new AssertionError("a call opened a session");
                        },
                        clock,
                        1));
        var settings = new WebSettings(true, "USDT", 1, 1, 1_000, CONNECTIONS_PER_SECOND, 1, 100);
        server = new WebServer(
                loops,
                address,
                SslContextBuilder.forServer(
                                new ByteArrayInputStream(identity.certificate().getBytes(US_ASCII)),
                                new ByteArrayInputStream(identity.privateKey().getBytes(US_ASCII)))
                        .build(),
                settings.createPolicy(List.of(MASTER_SECRET), /* historyId= */ 0, clock),
                new WebApi(publicData, accounts, new ExchangeInfo("USDT", 50, 1_000), clock));
        resources.add(server);
    }

    @AfterEach
    void stopServer() {
        CloseHelper.closeAll(resources.reversed());
        EventLoops.stopLoops(loops);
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
                AuthorityTrustManager.parse(AUTHORITY.root().certificate()),
                KEY,
                TIMEOUT_MS);
    }
}
