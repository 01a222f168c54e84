package com.lucerna.exchange.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.gateway.cluster.Watermark;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.HelloDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RestoredHistoryTest {
    private final ShardFixture fixture =
            new ShardFixture(Watermark.NONE, 0, List.of(), new ExchangeHistory(1, 7, 1_000, 0, 0));

    @Test
    void helloNamesTheHistory() {
        MemoryNetwork.MemoryLink link = fixture.network.connectClient();
        fixture.runUntilIdle();

        assertThat(Messages.wrapDecoder(new HelloDecoder(), link.flushedFrames.getFirst(), 0)
                        .historyId())
                .isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(ints = {Limits.OBSERVER_KEY_ID, 5})
    void connectionNumberFromBeforeTheRestoreIsStale(int keyId) {
        var client = new TestClient(fixture);
        client.send(client.encodeLogin(ApiKey.derive(ShardFixture.MASTER_SECRET, keyId)));

        assertThat(client.takeReceived()).containsExactly("login STALE_CONNECTION");
    }

    @Test
    void leaderOfAnotherHistoryGetsNoInput() {
        fixture.electLeader(0);

        assertThat(fixture.leader.takeReceived()).isEmpty();
        assertThat(fixture.shard.getStatus().isReady()).isFalse();
    }
}
