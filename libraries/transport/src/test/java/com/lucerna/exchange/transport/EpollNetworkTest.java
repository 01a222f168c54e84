package com.lucerna.exchange.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.transport.PeerIdentity.Role;
import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import com.lucerna.exchange.transport.fairness.SourceQuota;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

class EpollNetworkTest {
    private static final List<Socket> PORT_RESERVATIONS = new ArrayList<>();
    private static final CertificateAuthority AUTHORITY = CertificateAuthority.generate();
    private static final PeerIdentity OPERATOR = new PeerIdentity(Role.OPERATOR, 7, 2);
    private static final PeerIdentity GATEWAY = new PeerIdentity(Role.GATEWAY, 0, 1);

    private final List<Network> networks = new ArrayList<>();
    private final InetSocketAddress address = findFreeAddress();
    private final LinkRecorder server = new LinkRecorder();
    private final LinkRecorder client = new LinkRecorder();

    @AfterEach
    void closeNetworks() {
        networks.forEach(Network::close);
    }

    @Test
    void identifiesBothPeersAndDeliversFramesOfAllSizesInOrder() {
        Link link = openInternalLink();
        assertThat(link.getPeer()).isEqualTo(OPERATOR);
        assertThat(server.links.getFirst().getPeer()).isEqualTo(GATEWAY);

        var random = new SplittableRandom(1);
        List<byte[]> frames = new ArrayList<>();
        for (int index = 0; index < 2000; index++) {
            byte[] frame = new byte[index == 1000 ? 8 << 20 : random.nextInt(1 << random.nextInt(17))];
            random.nextBytes(frame);
            frames.add(frame);
            send(link, frame);
            if (random.nextInt(4) == 0) {
                link.flush();
                networks.forEach(Network::poll);
            }
        }
        link.flush();
        pollUntil(() -> server.frames.size() == frames.size());
        assertThat(server.frames).containsExactlyElementsOf(frames);
        assertThat(link.getQueuedBytes()).isZero();
    }

    @Test
    void servesABoundedNumberOfSocketsInAPollAndABusyLinkInEach() {
        Link busyLink = openInternalLink();
        Network serverNetwork = networks.getFirst();
        List<Link> quietLinks = new ArrayList<>();
        for (int count = 0; count < 2 * ReadyQueue.MAX_SOCKETS_PER_POLL + 1; count++) {
            quietLinks.add(networks.getLast().connect(address, LinkKind.INTERNAL, client));
        }
        pollUntil(() -> server.links.size() == quietLinks.size() + 1 && client.links.size() == server.links.size());
        send(busyLink, new byte[10_000]);
        busyLink.flush();
        pollUntil(() -> server.frames.size() == 1);
        while (serverNetwork.poll() > 0) {}
        server.frames.clear();
        for (Link link : quietLinks) {
            send(link, new byte[1]);
            link.flush();
        }

        serverNetwork.poll();
        assertThat(server.frames).hasSizeLessThanOrEqualTo(ReadyQueue.MAX_SOCKETS_PER_POLL);
        send(busyLink, new byte[2]);
        busyLink.flush();
        pollUntil(() -> server.frames.size() == quietLinks.size() + 1);

        assertThat(server.frames.getLast())
                .as("the busy link does not wait for the round's end")
                .hasSize(1);
    }

    @Test
    void writesPacedFramesInALaterPollOrAtTheClose() {
        Link link = openInternalLink();
        List<RoundTripTimes> kernelTimes = new ArrayList<>();
        ((EpollNetwork) networks.getLast()).roundTripReader = socket -> {
            kernelTimes.add(SocketOptions.readRoundTripTimes(socket));
            return new RoundTripTimes(8_000_000, 8_000_000);
        };

        int polledCount = sendUntilDeferred(link);
        pollUntil(() -> server.frames.size() == polledCount);
        int closedCount = sendUntilDeferred(link);
        link.close();
        pollUntil(() -> !server.closeReasons.isEmpty());

        assertThat(server.frames).hasSize(polledCount + closedCount);
        assertThat(kernelTimes.getFirst().minNs())
                .isBetween(1L, kernelTimes.getFirst().smoothedNs());
    }

    private static int sendUntilDeferred(Link link) {
        int frameCount = 0;
        for (; link.getQueuedBytes() == 0; frameCount++) {
            assertThat(frameCount).isLessThan(1_000);
            send(link, new byte[1]);
            link.flush();
        }
        return frameCount;
    }

    @Test
    void appliesBackpressureWhileReadsAreDisabled() {
        Link link = openInternalLink();
        Link serverLink = server.links.getFirst();
        server.onFrame = () -> serverLink.setReadEnabled(false);
        int frameCount = 0;
        for (; link.getQueuedBytes() < (1 << 20); frameCount++) {
            send(link, new byte[10_000]);
            link.flush();
            networks.forEach(Network::poll);
        }
        assertThat(server.frames).hasSize(1);

        int expectedCount = frameCount;
        pollUntil(() -> {
            serverLink.setReadEnabled(true);
            return server.frames.size() == expectedCount;
        });
        assertThat(link.getQueuedBytes()).isZero();
    }

    @Test
    void transfersALinkWithItsUndeliveredInputAndUnflushedOutput() {
        Link link = openInternalLink();
        Link original = server.links.getFirst();
        Network target = createNetwork(AUTHORITY.issueCredentials(OPERATOR));
        var successor = new LinkRecorder();
        original.setAttachment("attachment");
        server.onFrame = () -> {
            send(original, new byte[] {9});
            assertThat(original.transferTo(target, successor)).isTrue();
        };
        link.sendFrames(new UnsafeBuffer(new byte[] {1, 0, 0, 0, 1, 1, 0, 0, 0, 2}), 0, 10);
        send(link, new byte[1 << 20]);
        link.flush();
        pollUntil(() -> successor.frames.size() == 2 && !client.frames.isEmpty());
        link.close();
        pollUntil(() -> !successor.closeReasons.isEmpty());

        assertThat(server.frames).containsExactly(new byte[] {1});
        assertThat(server.closeReasons).isEmpty();
        assertThat(successor.frames).containsExactly(new byte[] {2}, new byte[1 << 20]);
        assertThat(successor.links.getFirst().getAttachment()).isEqualTo("attachment");
        assertThat(successor.links.getFirst().getPeer()).isEqualTo(GATEWAY);
        assertThat(client.frames).containsExactly(new byte[] {9});
    }

    @Test
    void endsALinkBeforeItsKeyIsExhaustedAndLosesNoFlushedFrame() {
        listen(OPERATOR, LinkKind.INTERNAL);
        var network = (EpollNetwork) createNetwork(AUTHORITY.issueCredentials(GATEWAY));
        network.maxKeyBytes = 20_000;
        Link link = network.connect(address, LinkKind.INTERNAL, client);
        pollUntil(() -> link.isOpen() && !server.links.isEmpty());
        int sentCount = 0;
        for (; link.isOpen() && sentCount < 100; sentCount++) {
            send(link, new byte[1000]);
            link.flush();
        }
        pollUntil(() -> !server.closeReasons.isEmpty());

        assertThat(server.frames).hasSize(sentCount).hasSizeBetween(10, 20);
        assertThat(client.closeReasons).containsExactly("the link must reconnect for new TLS keys");
    }

    @Test
    void followsAKeyUpdateOfTheJdkAndEndsWithAnAlert() throws Exception {
        listen(GATEWAY, LinkKind.CLIENT);
        server.onFrame = () -> {
            send(server.links.getFirst(), new byte[] {9});
            server.links.getFirst().flush();
        };
        try (var plainSocket = new Socket(address.getAddress(), address.getPort())) {
            plainSocket.setSoTimeout(30_000);
            var socket = (SSLSocket)
                    createJdkSocketFactory().createSocket(plainSocket, "localhost", address.getPort(), true);
            var exchange = new FutureTask<>(() -> {
                for (int round = 0; round < 3; round++) {
                    // After the first call this sends a KeyUpdate that requests one in return.
                    socket.startHandshake();
                    socket.getOutputStream().write(new byte[] {1, 0, 0, 0, 5});
                    assertThat(socket.getInputStream().readNBytes(5)).containsExactly(1, 0, 0, 0, 9);
                }
                return true;
            });
            Thread.ofVirtual().start(exchange);
            pollUntil(exchange::isDone);
            exchange.get();
            server.links.getFirst().close();
            pollUntil(() -> !server.closeReasons.isEmpty());

            // A record header, two bytes of alert, the content type and the authentication tag.
            assertThat(plainSocket.getInputStream().readAllBytes()).hasSize(5 + 2 + 1 + 16);
        }
    }

    @Test
    void resetDiscardsUnflushedOutputAndEndsBothSides() {
        Link link = openInternalLink();
        send(link, new byte[] {42});
        link.resetConnection();
        pollUntil(() -> !server.closeReasons.isEmpty());
        assertThat(server.frames).isEmpty();
        assertThat(client.closeReasons).containsExactly("reset locally");
    }

    @Test
    void releasesEverySocketOfAMassClose() {
        Link first = openInternalLink();
        for (int count = 1; count < 100; count++) {
            networks.getLast().connect(address, LinkKind.INTERNAL, client);
        }
        pollUntil(() -> server.links.size() == 100 && client.links.size() == 100);
        server.links.forEach(Link::close);
        pollUntil(() -> client.closeReasons.size() == 100);
        assertThat(server.closeReasons).hasSize(100);
        assertThat(first.isOpen()).isFalse();
    }

    @Test
    void opensAndClosesMoreClientLinksThanTheConnectWindowHolds() {
        listen(GATEWAY, LinkKind.CLIENT);
        Network network = createNetwork(AUTHORITY.createClientCredentials());
        List<Link> links = Stream.generate(() -> network.connect(address, LinkKind.CLIENT, client))
                .limit(200)
                .toList();
        links.subList(50, 100).forEach(Link::close);
        pollUntil(() -> server.links.size() == 150 && client.links.size() == 150);
        server.links.forEach(Link::close);
        pollUntil(() -> client.closeReasons.size() == 200);

        assertThat(client.closeReasons)
                .filteredOn("the peer closed the connection"::equals)
                .hasSize(150);
    }

    @Test
    void deliversTheLastFrameBeforeTheClose() {
        Link link = openInternalLink();
        send(link, new byte[] {42});
        link.close();
        assertThat(client.closeReasons).isEmpty();
        pollUntil(() -> !server.closeReasons.isEmpty());
        assertThat(server.frames).containsExactly(new byte[] {42});
        assertThat(client.closeReasons).containsExactly("closed locally");
    }

    @Test
    void keepsWritingSafelyAfterThePeerResetTheConnection() {
        Link link = openInternalLink();
        send(server.links.getFirst(), new byte[] {7});
        networks.getFirst().close();
        for (int count = 0; count < 100; count++) {
            send(link, new byte[100]);
            link.flush();
        }
        pollUntil(() -> !client.closeReasons.isEmpty());
        assertThat(client.frames).containsExactly(new byte[] {7});
    }

    @Test
    void closesOnlyTheLinkWithAnOversizedFrame() {
        listen(GATEWAY, LinkKind.CLIENT);
        Network network = createNetwork(AUTHORITY.createClientCredentials());
        Link offender = network.connect(address, LinkKind.CLIENT, client);
        Link other = network.connect(address, LinkKind.CLIENT, client);
        pollUntil(() -> offender.isOpen() && other.isOpen());
        send(offender, new byte[LinkKind.CLIENT.getMaxFrameBytesToServer() + 1]);
        offender.flush();
        pollUntil(() -> !client.closeReasons.isEmpty());
        assertThat(server.closeReasons).containsExactly("frameBytes=32769 exceeds maxFrameBytes=32768");

        send(other, new byte[] {1});
        other.flush();
        pollUntil(() -> server.frames.size() == 1);
        assertThat(server.links).allMatch(link -> link.getPeer().equals(PeerIdentity.ANONYMOUS));
    }

    @Test
    void clientRejectsAServerThatIsNotAGateway() {
        listen(OPERATOR, LinkKind.CLIENT);
        assertThat(connectUntilClosed(AUTHORITY.createClientCredentials(), LinkKind.CLIENT))
                .contains("expected role=GATEWAY");
        assertThat(client.links).isEmpty();
    }

    @Test
    void clientRejectsAGatewayOfAnotherExchange() {
        listen(GATEWAY, LinkKind.CLIENT);
        assertThat(connectUntilClosed(CertificateAuthority.generate().createClientCredentials(), LinkKind.CLIENT))
                .contains("TLS handshake failed");
        assertThat(client.links).isEmpty();
    }

    @Test
    void internalPortRejectsAPeerWithoutACertificate() {
        listen(GATEWAY, LinkKind.INTERNAL);
        connectUntilClosed(AUTHORITY.createClientCredentials(), LinkKind.CLIENT);
        assertThat(server.links).isEmpty();
    }

    @Test
    void internalPortRejectsACertificateOfAnotherExchange() {
        listen(OPERATOR, LinkKind.INTERNAL);
        PemCertificate foreign = CertificateAuthority.generate().issueCertificate(GATEWAY, List.of());
        connectUntilClosed(new TlsCredentials(AUTHORITY.root().certificate(), foreign), LinkKind.INTERNAL);
        assertThat(server.links).isEmpty();
    }

    @Test
    void internalPortRejectsARevokedCertificateAndAcceptsItsReplacement() {
        PemCertificate leaked = AUTHORITY.issueCertificate(GATEWAY, List.of("gateway.example", "::1"));
        CertificateAuthority authority = AUTHORITY
                .revokeCertificate(leaked.certificate())
                .revokeCertificate(
                        AUTHORITY.issueCertificate(OPERATOR, List.of()).certificate());
        createNetwork(authority.issueCredentials(OPERATOR)).listen(address, LinkKind.INTERNAL, server);
        connectUntilClosed(new TlsCredentials(AUTHORITY.root().certificate(), leaked), LinkKind.INTERNAL);
        assertThat(server.links).isEmpty();

        PemCertificate replacement = authority.reissueCertificate(leaked.certificate());
        createNetwork(new TlsCredentials(authority.root().certificate(), replacement))
                .connect(address, LinkKind.INTERNAL, new LinkRecorder());
        pollUntil(() -> !server.links.isEmpty());
        assertThat(server.links.getFirst().getPeer()).isEqualTo(GATEWAY);
    }

    @Test
    void clientRejectsARevokedGateway() {
        PemCertificate leaked = AUTHORITY.issueCertificate(GATEWAY, List.of());
        createNetwork(new TlsCredentials(AUTHORITY.root().certificate(), leaked))
                .listen(address, LinkKind.CLIENT, server);
        TlsCredentials credentials =
                AUTHORITY.revokeCertificate(leaked.certificate()).createClientCredentials();
        assertThat(connectUntilClosed(credentials, LinkKind.CLIENT)).contains("TLS handshake failed");
        assertThat(client.links).isEmpty();

        // The trust manager has now cached the validation of that certificate's chain.
        networks.getLast().connect(address, LinkKind.CLIENT, client);
        pollUntil(() -> client.closeReasons.size() == 2);
        assertThat(client.closeReasons).allMatch(reason -> reason.contains("TLS handshake failed"));
        assertThat(client.links).isEmpty();
    }

    @Test
    void reportsARefusedConnectionOnce() {
        assertThat(connectUntilClosed(AUTHORITY.createClientCredentials(), LinkKind.CLIENT))
                .contains("refused");
        networks.forEach(Network::poll);
        assertThat(client.closeReasons).hasSize(1);
    }

    @Test
    void timesOutAServerThatNeverAnswers() throws IOException {
        try (var _ = new ServerSocket(address.getPort(), 1, address.getAddress())) {
            assertThat(connectUntilClosed(AUTHORITY.issueCredentials(GATEWAY), LinkKind.INTERNAL))
                    .contains("timeoutMs=5000");
        }
    }

    @Test
    void closesAConnectionThatDoesNotSpeakTls() throws IOException {
        listen(GATEWAY, LinkKind.CLIENT);
        try (var socket = new Socket(address.getAddress(), address.getPort())) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            CompletableFuture<byte[]> reply = readAsync(socket, 1000);
            pollUntil(reply::isDone);
        }
        assertThat(server.links).isEmpty();
    }

    /** Repeated, because the first frame only sometimes arrives together with the end of the handshake. */
    @RepeatedTest(10)
    void servesAClientThatUsesTheTlsOfTheJdk() throws Exception {
        listen(GATEWAY, LinkKind.CLIENT);
        server.onFrame = () -> {
            send(server.links.getFirst(), new byte[] {9});
            server.links.getFirst().flush();
        };
        try (Socket socket = createJdkSocketFactory().createSocket(address.getAddress(), address.getPort())) {
            socket.setSoTimeout(10_000);
            Thread.ofVirtual().start(() -> writeBytewise(socket, new byte[] {2, 0, 0, 0, 5, 6}));
            CompletableFuture<byte[]> reply = readAsync(socket, 5);
            pollUntil(reply::isDone);
            assertThat(reply.get()).containsExactly(1, 0, 0, 0, 9);
            assertThat(server.frames).containsExactly(new byte[] {5, 6});
            // Closing the JDK's socket waits for the server's side to close.
            closeNetworks();
        }
    }

    @Test
    void sharesAClientPortBetweenNetworksButNotAnInternalPort() {
        listen(GATEWAY, LinkKind.CLIENT);
        listen(GATEWAY, LinkKind.CLIENT);
        assertThatThrownBy(() -> listen(OPERATOR, LinkKind.INTERNAL))
                .isInstanceOf(UserInputException.class)
                .hasMessageContaining("cannot listen");
        Network network = createNetwork(AUTHORITY.createClientCredentials());
        for (int index = 0; index < 300; index++) {
            network.connect(address, LinkKind.CLIENT, client);
        }
        pollUntil(() -> server.links.size() == 300 && client.links.size() == 300);
        network.close();
        pollUntil(() -> server.closeReasons.size() == 300);
        assertThat(client.closeReasons).isEmpty();
    }

    @Test
    void sharesTheUnauthenticatedConnectionsBetweenAddresses() throws IOException {
        networks.add(new EpollNetwork(AUTHORITY.issueCredentials(GATEWAY), new SourceQuota<>(3)));
        networks.getLast().listen(address, LinkKind.CLIENT, server);
        Network network = createNetwork(AUTHORITY.createClientCredentials());
        for (int count = 1; count <= 4; count++) {
            network.connect(address, LinkKind.CLIENT, client);
            int expectedCount = count;
            pollUntil(() -> server.links.size() == expectedCount);
            if (count == 1) {
                server.links.getFirst().markAuthenticated();
            }
        }

        network.connect(address, LinkKind.CLIENT, client);
        pollUntil(() -> client.closeReasons.size() == 1);
        assertThat(server.links).hasSize(4).allMatch(Link::isOpen);

        try (var _ = new Socket(address.getAddress(), address.getPort(), InetAddress.ofLiteral("127.0.0.2"), 0)) {
            pollUntil(() -> !server.closeReasons.isEmpty());
            assertThat(server.links).extracting(Link::isOpen).containsExactly(true, false, true, true);
        }
    }

    /** The port stays bound without listening, which admits the test's listener and keeps the kernel from reusing it. */
    static InetSocketAddress findFreeAddress() {
        try {
            var reservation = new Socket();
            PORT_RESERVATIONS.add(reservation);
            reservation.setReuseAddress(true);
            reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            return new InetSocketAddress(InetAddress.getLoopbackAddress(), reservation.getLocalPort());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static CompletableFuture<byte[]> readAsync(Socket socket, int byteCount) {
        return CompletableFuture.supplyAsync(() -> {
            try {
                return socket.getInputStream().readNBytes(byteCount);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static SSLSocketFactory createJdkSocketFactory() throws IOException {
        var authority = new ByteArrayInputStream(AUTHORITY.root().certificate().getBytes(StandardCharsets.US_ASCII));
        var context = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authority)
                .build();
        return context.context().getSocketFactory();
    }

    private static void writeBytewise(Socket socket, byte[] bytes) {
        try {
            for (byte value : bytes) {
                socket.getOutputStream().write(value);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void refusesBothEndsOfALinkBetweenHistoriesUntilTheIdsAgree() {
        var clientHistoryId = new AtomicLong(0);
        createNetwork(bindHistory(OPERATOR, () -> 7, false)).listen(address, LinkKind.INTERNAL, server);
        TlsCredentials credentials = bindHistory(GATEWAY, clientHistoryId::get, false);
        assertThat(connectUntilClosed(credentials, LinkKind.INTERNAL)).contains("does not have history_id=0");
        assertThat(client.links).isEmpty();

        clientHistoryId.set(7);
        Link link = networks.getLast().connect(address, LinkKind.INTERNAL, client);
        pollUntil(link::isOpen);
        send(link, new byte[1]);
        link.flush();
        pollUntil(() -> !server.frames.isEmpty());
        assertThat(server.links).hasSize(1);
    }

    @Test
    void acceptsAPeerWithoutAHistoryIdOnlyIfNoneIsRequired() {
        createNetwork(AUTHORITY.issueCredentials(OPERATOR)).listen(address, LinkKind.INTERNAL, server);
        assertThat(connectUntilClosed(bindHistory(GATEWAY, () -> 7, true), LinkKind.INTERNAL))
                .contains("does not prove history_id=7");
        Link link = createNetwork(bindHistory(GATEWAY, () -> 7, false)).connect(address, LinkKind.INTERNAL, client);
        pollUntil(link::isOpen);
        assertThat(client.links).containsExactly(link);
    }

    @Test
    void closesAnAcceptedLinkThatLacksARequiredHistoryId() {
        createNetwork(bindHistory(OPERATOR, () -> 7, true)).listen(address, LinkKind.INTERNAL, server);
        connectUntilClosed(AUTHORITY.issueCredentials(GATEWAY), LinkKind.INTERNAL);
        assertThat(server.links).isEmpty();
    }

    private static TlsCredentials bindHistory(PeerIdentity identity, LongSupplier historyId, boolean isRequired) {
        return AUTHORITY.issueCredentials(identity).bindHistory(new HistoryBinding(historyId, _ -> isRequired));
    }

    @Test
    void closesAConnectionAtTheLimitOfOpenFiles() throws IOException {
        listen(GATEWAY, LinkKind.CLIENT);
        int excessCount = Integer.MAX_VALUE / 2 + Integer.MAX_VALUE / 4;
        EpollNetwork.SOCKET_COUNT.addAndGet(excessCount);
        try (var socket = SocketChannel.open(address)) {
            socket.configureBlocking(false);
            long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
            while (socket.read(ByteBuffer.allocate(1)) == 0) {
                assertThat(deadlineNs - System.nanoTime())
                        .as("the time left for the close")
                        .isPositive();
                networks.forEach(Network::poll);
            }
        } finally {
            EpollNetwork.SOCKET_COUNT.addAndGet(-excessCount);
        }

        Link link = createNetwork(AUTHORITY.issueCredentials(OPERATOR)).connect(address, LinkKind.CLIENT, client);
        pollUntil(link::isOpen);
    }

    private Link openInternalLink() {
        listen(OPERATOR, LinkKind.INTERNAL);
        Link link = createNetwork(AUTHORITY.issueCredentials(GATEWAY)).connect(address, LinkKind.INTERNAL, client);
        pollUntil(() -> link.isOpen() && !server.links.isEmpty());
        return link;
    }

    private String connectUntilClosed(TlsCredentials credentials, LinkKind kind) {
        createNetwork(credentials).connect(address, kind, client);
        pollUntil(() -> !client.closeReasons.isEmpty());
        return client.closeReasons.getFirst();
    }

    private void listen(PeerIdentity identity, LinkKind kind) {
        createNetwork(AUTHORITY.issueCredentials(identity)).listen(address, kind, server);
    }

    private Network createNetwork(TlsCredentials credentials) {
        networks.add(new EpollNetwork(credentials));
        return networks.getLast();
    }

    private static void send(Link link, byte[] frame) {
        link.send(new UnsafeBuffer(frame), 0, frame.length);
    }

    private void pollUntil(BooleanSupplier condition) {
        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNs - System.nanoTime())
                    .as("closes: %s %s", server.closeReasons, client.closeReasons)
                    .isPositive();
            networks.forEach(Network::poll);
        }
    }
}
