package com.lucerna.exchange.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.gateway.history.ArchiveLinks;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.ArchiveQueryDecoder;
import com.lucerna.exchange.protocol.sbe.HistoryRefusedDecoder;
import com.lucerna.exchange.protocol.sbe.LinkReplyEncoder;
import com.lucerna.exchange.transport.PeerIdentity;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ArchiveLinksTest {
    private static final List<InetSocketAddress> ADDRESSES = List.of(
            InetSocketAddress.createUnresolved("archive-0", 1), InetSocketAddress.createUnresolved("archive-1", 1));

    private final MemoryNetwork network = new MemoryNetwork();
    private final List<MemoryNetwork.MemoryLink> archives = new ArrayList<>();
    private final List<String> replies = new ArrayList<>();
    private long timeNs;

    @Test
    void refusesWithoutAnArchive() {
        sendQuery(createLinks(List.of()), 1);
        assertThat(replies).containsExactly("1 NO_ARCHIVE");
    }

    @Test
    void asksTheNextArchiveWhenOneIsBehindAndStaysThere() {
        ArchiveLinks links = createLinks(ADDRESSES);
        sendQuery(links, 1);
        answerQuery(0, new byte[0]);
        answerQuery(1, new byte[4]);
        sendQuery(links, 2);
        answerQuery(1, new byte[4]);
        assertThat(replies).containsExactly("1 answered", "2 answered");
    }

    @Test
    void refusesOnceWhenOneArchiveClosesAndTheOtherIsSilent() {
        ArchiveLinks links = createLinks(ADDRESSES);
        sendQuery(links, 1);
        archives.getFirst().close();
        pollNetwork();
        assertThat(replies).isEmpty();
        timeNs += TimeUnit.SECONDS.toNanos(3);
        links.pollTimers(timeNs);
        pollNetwork();
        assertThat(replies).containsExactly("1 ARCHIVE_UNAVAILABLE");
    }

    private ArchiveLinks createLinks(List<InetSocketAddress> addresses) {
        addresses.forEach(address -> network.addServer(address, link -> {
            link.peer = new PeerIdentity(PeerIdentity.Role.ARCHIVE, 0, archives.size());
            archives.add(link);
        }));
        return new ArchiveLinks(
                addresses,
                network,
                () -> timeNs,
                (queryId, _, buffer, offset, _) -> replies.add(queryId + " "
                        + (Messages.getTemplateId(buffer, offset) == HistoryRefusedDecoder.TEMPLATE_ID
                                ? Messages.wrapDecoder(new HistoryRefusedDecoder(), buffer, offset)
                                        .reason()
                                : "answered")));
    }

    private void sendQuery(ArchiveLinks links, long queryId) {
        links.sendQuery(new ArchiveLinks.Query(queryId, 7, 100, 200, new UnsafeBuffer(new byte[4])));
        pollNetwork();
    }

    private void answerQuery(int archiveIndex, byte[] reply) {
        ArchiveQueryDecoder query = Messages.wrapDecoder(
                new ArchiveQueryDecoder(),
                archives.get(archiveIndex).flushedFrames.remove(),
                0);
        assertThat(List.of((long) query.accountId(), query.minPosition(), query.minTimeMs()))
                .containsExactly(7L, 100L, 200L);
        archives.get(archiveIndex)
                .deliver(TestMessages.encode(
                        new LinkReplyEncoder(),
                        encoder -> encoder.readId(query.readId()).position(100).putReply(reply, 0, reply.length)));
        pollNetwork();
    }

    private void pollNetwork() {
        network.poll();
        network.poll();
    }
}
