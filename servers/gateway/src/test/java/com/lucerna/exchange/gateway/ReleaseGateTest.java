package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.ORDER;
import static com.lucerna.exchange.gateway.TestMessages.encode;
import static com.lucerna.exchange.protocol.Messages.wrapDecoder;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.gateway.cluster.GenerationRecord;
import com.lucerna.exchange.gateway.cluster.ReleasedHash;
import com.lucerna.exchange.protocol.sbe.ArchiveQueryDecoder;
import com.lucerna.exchange.protocol.sbe.CommitNoticeEncoder;
import com.lucerna.exchange.protocol.sbe.CutOffDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryEncoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.HistoryKind;
import com.lucerna.exchange.protocol.sbe.HistoryQueryEncoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.StreamRecordsEncoder;
import com.lucerna.exchange.protocol.sbe.WitnessRequestEncoder;
import com.lucerna.exchange.transport.PeerIdentity;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that reveals a log entry leaves a shard before the gateway's disk has it. */
class ReleaseGateTest {
    private static final String CUT_OFF = "template " + CutOffDecoder.TEMPLATE_ID;

    private final ShardFixture fixture = ShardFixture.createStarted();
    private final TestClient client = fixture.logIn(1, 0);

    @Test
    void releasesOnlyTheResultsThatASyncCovers() {
        client.sendRequests(1, ORDER, ORDER, ORDER);
        fixture.isDiskStalled = true;
        fixture.leader.sendResults(client, 1, 2);
        assertThat(client.takeReceived()).isEmpty();

        fixture.syncState();
        fixture.leader.sendResults(client, 3);
        assertThat(client.takeReceived()).containsExactly("result 1", "result 2");

        fixture.syncState();
        assertThat(client.takeReceived()).containsExactly("result 3");
    }

    @Test
    void needsAWakeUpOnlyWhileItHoldsAFrame() {
        client.sendRequests(1, ORDER);
        fixture.isDiskStalled = true;
        assertThat(fixture.shard.isAwaitingSync()).isFalse();

        fixture.leader.sendResults(client, 1);
        assertThat(client.takeReceived()).isEmpty();
        assertThat(fixture.shard.isAwaitingSync()).isTrue();

        fixture.syncState();
        assertThat(client.takeReceived()).containsExactly("result 1");
        assertThat(fixture.shard.isAwaitingSync()).isFalse();
    }

    @Test
    void holdsEventsUntilTheSync() {
        client.subscribe(FeedKind.MARKET, 0);
        fixture.advance(3);
        client.takeReceived();
        fixture.isDiskStalled = true;
        fixture.publishThrough(300);
        fixture.advance(20);
        assertThat(client.takeReceived()).doesNotContain("event 300");

        fixture.isDiskStalled = false;
        fixture.advance(3);
        assertThat(client.takeReceived()).endsWith("event 300");
    }

    @Test
    void holdsAReadUntilTheSync() {
        fixture.isDiskStalled = true;
        client.sendRead(encode(new ExchangeQueryEncoder(), _ -> {}));
        fixture.leader.position = 20;
        fixture.leader.answerQueries();
        assertThat(client.takeReceived()).isEmpty();

        fixture.syncState();
        assertThat(client.takeReceived()).containsExactly("read at 20: error OK");
    }

    @Test
    void holdsAnArchivesReplyUntilASyncCoversItsPosition() {
        List<MemoryNetwork.MemoryLink> archiveLinks = new ArrayList<>();
        fixture.network.addServer(ShardFixture.ARCHIVE_ADDRESS, link -> {
            link.peer = new PeerIdentity(PeerIdentity.Role.ARCHIVE, 0, 0);
            archiveLinks.add(link);
        });
        List<byte[]> positionReply = List.of(encode(new ExchangeReplyEncoder(), _ -> {}));
        client.sendRead(encode(
                new HistoryQueryEncoder(),
                query -> query.kind(HistoryKind.TRADES).maxCount(1)));
        fixture.leader.answerQueries(positionReply);
        fixture.advance(5);
        MemoryNetwork.MemoryLink archive = archiveLinks.getFirst();
        long queryId = wrapDecoder(new ArchiveQueryDecoder(), archive.flushedFrames.remove(), 0)
                .readId();

        fixture.isDiskStalled = true;
        archive.deliver(TestOperator.encodeReply(
                queryId, 20, encode(new QueryErrorEncoder(), error -> error.code(ResultCode.OK))));
        fixture.advance(5);
        fixture.leader.position = 21;
        fixture.leader.answerQueries(positionReply);
        assertThat(client.takeReceived()).isEmpty();

        fixture.syncState();
        assertThat(client.takeReceived()).containsExactly("read at 20: error OK");
    }

    @Test
    void confirmsATermOrACommitOnlyAfterTheSync() {
        TestOperator standby = fixture.operators.get(3);
        fixture.isDiskStalled = true;
        standby.orderLink.deliver(encode(
                new CommitNoticeEncoder(),
                notice -> notice.generation(2).term(7).logIndex(40)));
        standby.orderLink.deliver(encode(
                new WitnessRequestEncoder(), request -> request.generation(2).term(8)));
        fixture.runUntilIdle();
        assertThat(standby.takeReceived()).isEmpty();

        fixture.syncState();
        fixture.runUntilIdle();
        assertThat(standby.takeReceived()).containsExactly("witness term=7 index=40", "witness term=7 index=40");
        assertThat(fixture.store.getSyncedState().generations()).contains(new GenerationRecord(2, 8, 7, 40));
    }

    @Test
    void syncsTheOutputHashOfEventsAndKeepsItAfterAnEntryWithoutOne() {
        fixture.getFeedOperator()
                .feedPort
                .broadcast(encode(
                        new StreamRecordsEncoder(),
                        records -> records.generation(1)
                                .term(1)
                                .logIndex(500)
                                .hashPrefix(77)
                                .putRecords(new byte[0], 0, 0)));
        fixture.runUntilIdle();
        fixture.leader.orderLink.deliver(encode(
                new CommitNoticeEncoder(),
                notice -> notice.generation(1).term(1).logIndex(501)));
        fixture.runUntilIdle();

        assertThat(fixture.store.getSyncedState().watermark().logIndex()).isEqualTo(501);
        assertThat(fixture.store.getSyncedState().hash()).isEqualTo(new ReleasedHash(1, 1, 500, 77));
    }

    @Test
    void actsAsCutOffWhileItsDiskStallsAndServesAgainAfterwards() {
        client.sendRequests(1, ORDER);
        fixture.isDiskStalled = true;
        fixture.leader.sendResults(client, 1);
        fixture.advance(310);
        assertThat(client.takeReceived()).containsExactly(CUT_OFF);
        fixture.advance(500);
        client.sendRequests(2, ORDER);
        assertThat(client.takeReceived()).containsExactly("unknown 1", "refused 2 NO_MAJORITY retry=100");
        assertThat(fixture.shard.getStatus().isReady()).isFalse();
        fixture.advance(1_000);
        assertThat(fixture.operators).noneMatch(operator -> operator.orderLink.isOpen());

        fixture.isDiskStalled = false;
        fixture.advance(100);
        assertThat(fixture.leader.takeReceived()).startsWith("requests 1 after 0");
        fixture.leader.sendResults(client, 1);
        assertThat(client.takeReceived()).endsWith("result 1");
        assertThat(fixture.shard.getStatus().isReady()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {900, 1_200, 2_500})
    void staysCutOffWhileEachSyncOutlastsTheHoldTimeout(int syncMs) {
        client.subscribe(FeedKind.MARKET, 0);
        fixture.advance(3);
        client.takeReceived();
        fixture.isDiskStalled = true;
        fixture.publishThrough(300);
        fixture.advance(syncMs);
        for (int round = 0; round < 3; round++) {
            fixture.syncState();
            fixture.advance(100);
            assertThat(fixture.shard.getStatus().isReady()).isFalse();
            assertThat(fixture.operators).noneMatch(operator -> operator.orderLink.isOpen());
            fixture.advance(syncMs - 100);
        }
        assertThat(client.takeReceived()).contains(CUT_OFF);

        fixture.isDiskStalled = false;
        fixture.advance(100);
        assertThat(fixture.shard.getStatus().isReady()).isTrue();
    }

    @Test
    void sendsNoCutOffAfterTheLeadersLateReportOfACommonStall() {
        TestClient otherClient = fixture.logIn(2, 0);
        client.sendRequests(1, ORDER);
        fixture.isDiskStalled = true;
        fixture.leader.sendResults(client, 1);
        fixture.advance(310);
        assertThat(client.takeReceived()).containsExactly(CUT_OFF);
        fixture.leader.isLogStalled = true;
        fixture.advance(60);

        otherClient.sendRequests(1, ORDER);
        fixture.advance(100);

        assertThat(otherClient.takeReceived()).isEmpty();
    }

    @Test
    void doesNotTakeItsOwnPauseForAStalledDisk() {
        client.sendRequests(1, ORDER);
        fixture.isDiskStalled = true;
        fixture.leader.sendResults(client, 1);
        fixture.runUntilIdle();
        fixture.pauseShard(2_000);
        fixture.runUntilIdle();
        fixture.isDiskStalled = false;

        assertThat(client.takeReceived()).containsExactly("unknown 1", "result 1");
    }
}
