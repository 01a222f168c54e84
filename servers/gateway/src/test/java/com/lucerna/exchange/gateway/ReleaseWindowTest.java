package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.gateway.TestMessages.ORDER;
import static com.lucerna.exchange.gateway.TestMessages.encode;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.gateway.cluster.UnsyncedWatermarks;
import com.lucerna.exchange.protocol.sbe.CommitNoticeEncoder;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** With {@code release_before_sync}, an entry that every operator has synced leaves ahead of the gateway's sync, but only soon after a synced one. */
class ReleaseWindowTest {
    private final ShardFixture fixture = ShardFixture.createStarted(GatewaySettings.SMALL.withReleaseBeforeSync(true));
    private final TestClient client = fixture.logIn(1, 0);
    private int sequence;

    @BeforeEach
    void receiveQuery() {
        fixture.leader.isOnAllDisks = true;
        assertThat(isNextResultReleased()).isTrue();
        fixture.advance(1);
        fixture.isDiskStalled = true;
    }

    private boolean isNextResultReleased() {
        client.sendRequests(++sequence, ORDER);
        client.takeReceived();
        fixture.leader.sendResults(client, sequence);
        return client.takeReceived().equals(List.of("result " + sequence));
    }

    private void openWindow() {
        fixture.leader.answerLogEndQueries();
        assertThat(isNextResultReleased())
                .as("the first entry after the log end")
                .isFalse();
        fixture.syncState();
    }

    private long loadPositionAfterKill(ByteBuffer memory) {
        return UnsyncedWatermarks.addRecords(fixture.store.getSyncedState(), memory)
                .watermark()
                .position();
    }

    @Test
    void closes100MsAfterTheQuery() {
        openWindow();
        fixture.advance(99);
        assertThat(isNextResultReleased()).isTrue();
        fixture.pauseShard(1);
        assertThat(isNextResultReleased()).isFalse();
    }

    @Test
    void lateReplyOpensNoWindow() {
        fixture.pauseShard(100);
        openWindow();
        assertThat(isNextResultReleased()).isFalse();
    }

    @Test
    void holdsAnEntryUntilEveryOperatorHasIt() {
        openWindow();
        fixture.leader.isOnAllDisks = false;
        assertThat(isNextResultReleased()).isFalse();

        fixture.leader.isOnAllDisks = true;
        client.sendRequests(4, ORDER);
        fixture.leader.sendResults(client, 4);
        assertThat(client.takeReceived()).containsExactly("result 3", "result 4");
    }

    @Test
    void endsWithItsTerm() {
        openWindow();
        assertThat(isNextResultReleased()).isTrue();
        fixture.electLeader(1);
        fixture.leader.isOnAllDisks = true;
        assertThat(isNextResultReleased()).isFalse();
        fixture.syncState();
        assertThat(isNextResultReleased()).isFalse();
    }

    @Test
    void killAtAnyByteOfAWriteKeepsEveryEarlierRelease() {
        openWindow();
        for (int releaseIndex = 0; releaseIndex < 4; releaseIndex++) {
            byte[] tornMemory = fixture.unsyncedMemory.array().clone();
            assertThat(isNextResultReleased()).isTrue();
            long position = fixture.leader.position;
            for (int offset; (offset = ByteBuffer.wrap(tornMemory).mismatch(fixture.unsyncedMemory)) >= 0; ) {
                assertThat(loadPositionAfterKill(ByteBuffer.wrap(tornMemory))).isEqualTo(position - 1);
                tornMemory[offset] = fixture.unsyncedMemory.get(offset);
            }
            assertThat(loadPositionAfterKill(fixture.unsyncedMemory)).isEqualTo(position);
        }
    }

    @Test
    void syncsReleasedEntriesInTheBackground() {
        openWindow();
        assertThat(isNextResultReleased()).isTrue();
        fixture.isDiskStalled = false;
        fixture.advance(50);
        assertThat(fixture.store.getSyncedState().watermark().position()).isEqualTo(fixture.leader.position);
    }

    @Test
    void confirmsAReleasedEntryOnlyAfterTheSync() {
        openWindow();
        assertThat(isNextResultReleased()).isTrue();
        fixture.leader.takeReceived();
        long logIndex = 100 + fixture.leader.position;
        fixture.leader.orderLink.deliver(encode(
                new CommitNoticeEncoder(),
                notice -> notice.generation(1).term(1).logIndex(logIndex)));
        fixture.runUntilIdle();
        assertThat(fixture.leader.takeReceived()).isEmpty();

        fixture.syncState();
        fixture.runUntilIdle();
        assertThat(fixture.leader.takeReceived()).containsExactly("witness term=1 index=" + logIndex);
    }
}
