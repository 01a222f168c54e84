package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.gateway.history.ArchiveLinks;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.ArchiveQueryDecoder;
import com.lucerna.exchange.protocol.sbe.HistoryReplyDecoder;
import com.lucerna.exchange.protocol.sbe.HistoryReplyEncoder;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard prefers the archive that lacks the least of a read's history. */
class ArchiveChoiceTest {
    private static final int DECLINING = -1;
    private static final int SILENT = -2;

    private final MemoryNetwork network = new MemoryNetwork();
    private final Map<Integer, MemoryNetwork.MemoryLink> linksByArchive = new HashMap<>();
    private final List<Integer> askedArchives = new ArrayList<>();
    private final List<Long> answeringArchives = new ArrayList<>();
    private ArchiveLinks archives;
    private int[] gapLengthsMs;
    private long nowNs;

    @Test
    void asksNoOtherArchiveAfterACompleteReply() {
        createArchives(0, 0);

        assertThat(List.of(executeRead(), executeRead())).containsExactly(0L, 0L);
        assertThat(askedArchives).containsExactly(0, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50})
    void changesToAnArchiveThatLacksLess(int gapLengthMs) {
        createArchives(100, gapLengthMs);

        assertThat(List.of(executeRead(), executeRead())).containsExactly(1L, 1L);
        assertThat(askedArchives).containsExactly(0, 1, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 200, DECLINING, SILENT})
    void keepsItsReplyAndComparesAgainOnlyAfterAnInterval(int gapLengthMs) {
        createArchives(100, gapLengthMs, 0);

        assertThat(List.of(executeRead(), executeRead())).containsExactly(0L, 0L);
        assertThat(askedArchives).containsExactly(0, 1, 0);

        nowNs += TimeUnit.SECONDS.toNanos(10);
        assertThat(executeRead()).isEqualTo(2);
    }

    @Test
    void comparesANewGapAtOnceAfterOneThatBothArchivesHave() {
        createArchives(100, 100);
        assertThat(executeRead()).isZero();

        gapLengthsMs = new int[] {300, 0};
        assertThat(executeRead()).isEqualTo(1);
        gapLengthsMs = new int[] {0, 200};
        assertThat(executeRead()).isZero();
    }

    private void createArchives(int... lengthsMs) {
        gapLengthsMs = lengthsMs;
        List<InetSocketAddress> addresses = IntStream.range(0, lengthsMs.length)
                .mapToObj(index -> InetSocketAddress.createUnresolved("archive", index))
                .toList();
        addresses.forEach(address -> network.addServer(address, link -> {
            link.peer = new PeerIdentity(PeerIdentity.Role.ARCHIVE, 0, address.getPort());
            linksByArchive.put(address.getPort(), link);
        }));
        archives = new ArchiveLinks(
                addresses,
                network,
                () -> nowNs,
                (_, _, buffer, offset, _) ->
                        answeringArchives.add(Messages.wrapDecoder(new HistoryReplyDecoder(), buffer, offset)
                                .cursorMinor()));
    }

    /** Returns the index of the archive whose reply the client gets. */
    private long executeRead() {
        archives.sendQuery(new ArchiveLinks.Query(nowNs, 2, 1, 1, new UnsafeBuffer(new byte[4])));
        for (int round = 0; round < 30; round++) {
            network.poll();
            linksByArchive.forEach(this::answerQuery);
            nowNs += TimeUnit.MILLISECONDS.toNanos(100);
            archives.pollTimers(nowNs);
        }
        assertThat(answeringArchives).hasSize(1);
        return answeringArchives.removeFirst();
    }

    private void answerQuery(int index, MemoryNetwork.MemoryLink link) {
        if (link.flushedFrames.isEmpty()) {
            return;
        }
        long readId = Messages.wrapDecoder(new ArchiveQueryDecoder(), link.flushedFrames.remove(), 0)
                .readId();
        askedArchives.add(index);
        int gapLengthMs = gapLengthsMs[index];
        if (gapLengthMs != SILENT) {
            link.deliver(TestOperator.encodeReply(
                    readId, 1, gapLengthMs == DECLINING ? new byte[0] : encodePage(index, gapLengthMs)));
        }
    }

    private static byte[] encodePage(int archiveIndex, int gapLengthMs) {
        return encode(new HistoryReplyEncoder(), reply -> {
            HistoryReplyEncoder.GapsEncoder gaps =
                    reply.cursorMinor(archiveIndex).gapsCount(gapLengthMs == 0 ? 0 : 1);
            if (gapLengthMs != 0) {
                gaps.next().fromTimeMs(1).toTimeMs(gapLengthMs);
            }
            reply.putRows(new byte[0], 0, 0);
        });
    }
}
