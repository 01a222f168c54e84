package com.lucerna.exchange.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import com.lucerna.exchange.transport.local.InProcessNetwork;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class InProcessNetworkTest {
    private final InetSocketAddress address = EpollNetworkTest.findFreeAddress();
    private final InProcessNetwork serverNetwork = new InProcessNetwork(
            new EpollNetwork(CertificateAuthority.generate()
                    .issueCredentials(new PeerIdentity(PeerIdentity.Role.GATEWAY, 0, 0))),
            () -> {});
    private final LinkRecorder server = new LinkRecorder();
    private final LinkRecorder client = new LinkRecorder();
    private Network clientNetwork;
    private Link link;

    @BeforeEach
    void openLink() {
        serverNetwork.listen(address, LinkKind.CLIENT, server);
        clientNetwork = serverNetwork.createClientNetwork(() -> {});
        link = clientNetwork.connect(address, LinkKind.CLIENT, client);
        pollBoth();
    }

    @AfterEach
    void closeNetwork() {
        serverNetwork.close();
    }

    @Test
    void deliversFramesInOrderThroughMoreFlushesThanBatchesAndPauses() {
        Link serverLink = server.links.getFirst();
        List<byte[]> frames = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            frames.add(new byte[] {(byte) index});
            link.send(new UnsafeBuffer(frames.getLast()), 0, 1);
            link.flush();
        }
        server.onFrame = () -> serverLink.setReadEnabled(server.frames.size() != 10);
        pollBoth();
        assertThat(server.frames).hasSize(10);

        serverLink.setReadEnabled(true);
        pollBoth();

        assertThat(server.frames).containsExactlyElementsOf(frames);
    }

    @Test
    void deliversTheLastFrameAndOneCloseToEachEnd() {
        server.links.getFirst().send(new UnsafeBuffer(new byte[] {7}), 0, 1);
        server.links.getFirst().close();
        clientNetwork.connect(address, LinkKind.CLIENT, client).close();
        pollBoth();

        assertThat(client.frames).containsExactly(new byte[] {7});
        assertThat(client.links).containsExactly(link).noneMatch(Link::isOpen);
        assertThat(client.closeReasons).hasSize(2);
        assertThat(server.closeReasons).hasSize(2);
    }

    @Test
    void closesOnlyTheLinkWhoseListenerFailed() {
        var other = new LinkRecorder();
        clientNetwork.connect(address, LinkKind.CLIENT, other);
        pollBoth();
        client.onFrame = () -> {
            throw new IllegalStateException("planted in the listener");
        };

        server.links.forEach(serverLink -> serverLink.send(new UnsafeBuffer(new byte[] {7}), 0, 1));
        server.links.getFirst().flush();
        pollBoth();

        assertThat(client.closeReasons).hasSize(1);
        assertThat(other.frames).hasSize(1);
        assertThat(other.closeReasons).isEmpty();
    }

    @Test
    void reportsAndBoundsWhatThePeerDoesNotRead() {
        var frame = new UnsafeBuffer(new byte[1 << 20]);
        int frameCount = 0;
        for (; link.isOpen(); frameCount++) {
            assertThat(link.getQueuedBytes()).isEqualTo(Math.max(0, frameCount - 4L) << 20);
            link.send(frame, 0, frame.capacity());
        }

        assertThat(frameCount).isEqualTo(70);
    }

    private void pollBoth() {
        for (int round = 0; round < 4; round++) {
            serverNetwork.poll();
            clientNetwork.poll();
        }
    }
}
