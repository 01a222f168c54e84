package com.lucerna.exchange.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.transport.PeerIdentity.Role;
import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import com.lucerna.exchange.transport.local.OffloadedNetwork;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The agent has a real thread that only a wake-up unblocks, so a lost one fails these tests. */
@ParameterizedClass
@ValueSource(ints = {0, 1})
class OffloadedNetworkTest {
    private static final CertificateAuthority AUTHORITY = CertificateAuthority.generate();

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final List<AgentLoop> loops = List.of(createLoop(), createLoop());
    private final List<OffloadedNetwork> serverNetworks =
            loops.stream().map(OffloadedNetworkTest::createServerNetwork).toList();
    private final PeerIdentity gateway;
    /** Only this one is polled, so a link on the other fails the tests. */
    private final OffloadedNetwork serverNetwork;

    private final Network clientNetwork;
    private final LinkRecorder server = new LinkRecorder();
    private final LinkRecorder client = new LinkRecorder();
    private Link clientLink;
    private Link serverLink;

    OffloadedNetworkTest(int gatewayId) {
        gateway = new PeerIdentity(Role.GATEWAY, 0, gatewayId);
        serverNetwork = serverNetworks.get(gatewayId);
        clientNetwork = new EpollNetwork(AUTHORITY.issueCredentials(gateway));
    }

    private AgentLoop createLoop() {
        return new AgentLoop("sockets", failure::complete).setMaxBlockNs(TimeUnit.HOURS.toNanos(1));
    }

    private static OffloadedNetwork createServerNetwork(AgentLoop loop) {
        return new OffloadedNetwork(
                loop.createNetwork(AUTHORITY.issueCredentials(new PeerIdentity(Role.OPERATOR, 1, 0))),
                loop::wake,
                () -> {});
    }

    @BeforeEach
    void openLink() {
        InetSocketAddress address = EpollNetworkTest.findFreeAddress();
        serverNetworks.getFirst().listenWith(serverNetworks.getLast(), address, LinkKind.INTERNAL, server);
        for (int index = 0; index < loops.size(); index++) {
            loops.get(index).start(serverNetworks.get(index).getAgent());
        }
        clientLink = clientNetwork.connect(address, LinkKind.INTERNAL, client);
        pollUntil(() -> clientLink.isOpen() && !server.links.isEmpty());
        serverLink = server.links.getFirst();
    }

    @AfterEach
    void closeNetworks() {
        loops.forEach(AgentLoop::close);
        clientNetwork.close();
        assertThat(failure).isNotDone();
    }

    @Test
    void echoesFramesOfAllSizesInOrder() {
        assertThat(serverLink.getPeer()).isEqualTo(gateway);
        server.onFrame = () -> sendFrame(serverLink, server.frames.getLast());
        var random = new SplittableRandom(1);
        List<byte[]> frames = new ArrayList<>();
        for (int index = 0; index < 3000; index++) {
            frames.add(new byte[index == 1000 ? 8 << 20 : random.nextInt(1 << random.nextInt(16))]);
            random.nextBytes(frames.getLast());
            sendFrame(clientLink, frames.getLast());
        }
        pollUntil(() -> client.frames.size() == frames.size() && serverLink.getQueuedBytes() == 0);
        assertThat(client.frames).containsExactlyElementsOf(frames);
    }

    @Test
    void countsTheBytesThatThePeerDoesNotRead() {
        clientLink.setReadEnabled(false);
        for (int index = 0; index < 100; index++) {
            sendFrame(serverLink, new byte[1 << 20]);
        }
        // A reply to a later frame shows that the agent has run since.
        sendFrame(clientLink, new byte[1]);
        pollUntil(() -> !server.frames.isEmpty());
        assertThat(serverLink.getQueuedBytes()).isGreaterThan(50 << 20);
        clientLink.setReadEnabled(true);
        pollUntil(() -> client.frames.size() == 100 && serverLink.getQueuedBytes() == 0);
    }

    @Test
    void pushesBackWhileReadingIsDisabled() {
        serverLink.setReadEnabled(false);
        // The agent executes commands in order, so it has stopped reading once this frame arrives.
        sendFrame(serverLink, new byte[1]);
        pollUntil(() -> !client.frames.isEmpty());
        for (int index = 0; index < 100; index++) {
            sendFrame(clientLink, new byte[1 << 20]);
            clientNetwork.poll();
            serverNetwork.poll();
        }
        assertThat(server.frames).isEmpty();
        assertThat(clientLink.getQueuedBytes()).isPositive();
        serverLink.setReadEnabled(true);
        pollUntil(() -> server.frames.size() == 100);
    }

    @Test
    void sendsEarlierFramesAndDeliversNoLaterOnesWhenTheOwnerCloses() {
        server.onFrame = () -> {
            serverLink.send(new UnsafeBuffer(new byte[] {7}), 0, 1);
            serverLink.close();
        };
        clientLink.send(new UnsafeBuffer(new byte[1]), 0, 1);
        sendFrame(clientLink, new byte[2]);
        pollUntil(() -> !server.closeReasons.isEmpty() && !client.closeReasons.isEmpty());
        assertThat(server.frames).hasSize(1);
        assertThat(server.closeReasons).containsExactly("closed locally");
        assertThat(client.frames).containsExactly(new byte[] {7});
    }

    @Test
    void reportsThatThePeerClosed() {
        clientLink.close();
        pollUntil(() -> !server.closeReasons.isEmpty());
        assertThat(serverLink.isOpen()).isFalse();
    }

    private static void sendFrame(Link link, byte[] frame) {
        link.send(new UnsafeBuffer(frame), 0, frame.length);
        link.flush();
    }

    private void pollUntil(BooleanSupplier condition) {
        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNs - System.nanoTime()).isPositive();
            clientNetwork.poll();
            serverNetwork.poll();
        }
    }
}
