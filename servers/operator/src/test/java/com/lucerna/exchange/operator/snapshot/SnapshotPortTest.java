package com.lucerna.exchange.operator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.replication.snapshot.SnapshotFrame;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bad input on the snapshot port costs at most its connection. */
class SnapshotPortTest {
    private static final int FIRST_PORT = 10;

    private final SnapshotCluster cluster = new SnapshotCluster();
    private final Recorder recorder = new Recorder();

    private static final class Recorder implements LinkListener {
        final List<byte[]> frames = new ArrayList<>();
        final List<Link> openedLinks = new ArrayList<>();

        @Override
        public void onOpen(Link link) {
            openedLinks.add(link);
        }

        @Override
        public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
            frames.add(new byte[length]);
            buffer.getBytes(offset, frames.getLast());
        }

        @Override
        public void onClose(Link link, String reason) {}
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void servesNothingToAGateway() {
        cluster.completeEpoch(1);
        Link link = exchangeFrames(PeerIdentity.Role.GATEWAY, new SnapshotFrame(SnapshotFrame.REQUEST, 1, 0));
        assertThat(link.isOpen()).isFalse();
        assertThat(recorder.frames).isEmpty();
    }

    @ParameterizedTest(name = "epoch={0} chunkIndex={1}")
    @CsvSource({"2, 0", "1, -2", "1, 1000000"})
    void answersARequestForAMissingChunkWithAnEmptyReply(long epoch, int chunkIndex) {
        cluster.completeEpoch(1);
        exchangeFrames(PeerIdentity.Role.OPERATOR, new SnapshotFrame(SnapshotFrame.REQUEST, epoch, chunkIndex));
        assertThat(recorder.frames)
                .filteredOn(frame -> frame[2] == SnapshotFrame.REPLY)
                .singleElement()
                .satisfies(frame -> assertThat(frame).hasSize(SnapshotFrame.HEADER_BYTES));
    }

    @Test
    void closesALinkThatSendsAnUnknownType() {
        assertThat(exchangeFrames(PeerIdentity.Role.OPERATOR, new SnapshotFrame(9, 1, 0))
                        .isOpen())
                .isFalse();
    }

    @Test
    void mutatedSummariesNeitherStopNorOutvoteAnOperator() {
        cluster.nodes.get(1).killAgent();
        cluster.nodes.getFirst().saveState(1, 1);
        cluster.nodes.getLast().saveState(1, 2);
        cluster.runFor(1000);
        exchangeFrames(PeerIdentity.Role.OPERATOR, new SnapshotFrame(SnapshotFrame.REQUEST, 9, 0));
        byte[] summary = recorder.frames.getFirst();
        Network impostor = cluster.networks.createNetwork(new PeerIdentity(PeerIdentity.Role.OPERATOR, 1, 1));
        impostor.listen(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), FIRST_PORT + 1), LinkKind.INTERNAL, recorder);
        var random = new SplittableRandom(1);
        for (int attempt = 0; attempt < 100; attempt++) {
            cluster.runFor(260);
            impostor.poll();
            byte[] frame = summary.clone();
            frame[random.nextInt(frame.length)] = (byte) random.nextInt();
            int length = random.nextInt(4) == 0 ? random.nextInt(frame.length) : frame.length;
            recorder.openedLinks.stream()
                    .skip(1)
                    .filter(Link::isOpen)
                    .forEach(link -> link.send(new UnsafeBuffer(frame), 0, length));
        }
        assertThat(recorder.openedLinks)
                .as("malformed summaries close their links")
                .hasSizeGreaterThan(20);
        for (var node : List.of(cluster.nodes.getFirst(), cluster.nodes.getLast())) {
            assertThat(node.getStatus().certifiedEpoch()).isZero();
            assertThat(node.getStatus().outvotedEpoch()).isZero();
        }
    }

    private Link exchangeFrames(PeerIdentity.Role role, SnapshotFrame request) {
        Network network = cluster.networks.createNetwork(new PeerIdentity(role, 1, 1));
        Link link = network.connect(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), FIRST_PORT), LinkKind.INTERNAL, recorder);
        request.sendFrame(link, new byte[0], 0, new ExpandableArrayBuffer());
        cluster.runFor(10);
        network.poll();
        return link;
    }
}
