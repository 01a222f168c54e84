package com.lucerna.exchange.webapi.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TradeEventEncoder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What the public streams and their snapshots contain. */
class PublicStreamTest {
    @AutoClose
    private final WebFixture fixture = new WebFixture();

    @Test
    void publishesNoUpdateForASnapshot() throws Exception {
        TestConnection socket = fixture.connect().upgrade("/ws/m1@depth");
        assertThat(socket.readMessage().get("u").asLong()).isEqualTo(1);
        TestConnection poller = fixture.connect();

        for (int sequence = 2; sequence <= 4; sequence++) {
            fixture.runOnShard(fixture.shard::publishToAccountSubscribers);
            JsonNode snapshot = poller.call("GET /fapi/v1/depth?symbol=M1&limit=5 HTTP/1.1\r\n\r\n")
                    .body();
            assertThat(snapshot.get("lastUpdateId").asLong()).isEqualTo(sequence);
            assertThat(snapshot.at("/bids/0/1").asDecimal()).isEqualByComparingTo(Integer.toString(sequence));
            assertThat(snapshot.get("asks")).isEmpty();
        }
        fixture.runOnShard(fixture.shard::publishEvents);

        JsonNode update = socket.readMessage();
        assertThat(List.of("U", "pu", "u"))
                .map(name -> update.get(name).asInt())
                .containsExactly(1, 1, 5);
    }

    /** The gateway is paused until all trades wait for it, because its timer would publish an aggregate in between. */
    @Test
    void aggregatesConsecutiveTradesOfOnePriceSideAndPeriod() throws Exception {
        TestConnection socket = fixture.connect().upgrade("/ws/m1@aggTrade");

        fixture.runOnShardAtomically(() -> {
            publishTrade(100, Side.BUY, 100);
            publishTrade(100, Side.BUY, 100);
            publishTrade(100, Side.BUY, 199);
            publishTrade(100, Side.BUY, 200);
            publishTrade(101, Side.BUY, 200);
            publishTrade(101, Side.SELL, 200);
            publishTrade(101, Side.SELL, 200);
        });

        List<String> aggregates = new ArrayList<>();
        for (long lastId = 0; lastId != 8; ) {
            JsonNode event = socket.readMessage();
            lastId = event.get("a").asLong();
            assertThat(event.get("l").asLong()).isEqualTo(lastId);
            aggregates.add(
                    event.get("f") + "-" + lastId + " q=" + event.get("q").asString() + " T=" + event.get("T"));
        }
        assertThat(aggregates).containsExactly("2-4 q=3 T=100", "5-5 q=1 T=200", "6-6 q=1 T=200", "7-8 q=2 T=200");
    }

    @Test
    void wrapsEachEventWithTheNameAsItsSubscriberSpelledIt() throws Exception {
        TestConnection plain = fixture.connect().upgrade("/ws/m1@trade");
        TestConnection combined = fixture.connect().upgrade("/stream?streams=M1@trade");

        fixture.runOnShard(fixture.shard::publishEvents);

        JsonNode wrapper = combined.readMessage();
        assertThat(wrapper.get("stream").asString()).isEqualTo("M1@trade");
        assertThat(wrapper.get("data")).isEqualTo(plain.readMessage());
    }

    @Test
    void sendsNoEventOfAStreamAfterItsUnsubscription() throws Exception {
        TestConnection socket = fixture.connect().upgrade("/ws/m1@trade/m1@aggTrade");
        TestConnection other = fixture.connect().upgrade("/ws/m1@trade");
        socket.sendMessages("{\"id\":1,\"method\":\"UNSUBSCRIBE\",\"params\":[\"m1@trade\"]}");
        socket.readMessage();

        fixture.runOnShard(fixture.shard::publishEvents);

        assertThat(other.readMessage().get("e").asString()).isEqualTo("trade");
        assertThat(socket.readMessage().get("e").asString()).isEqualTo("aggTrade");
    }

    @Test
    void omitsThePricesOfAMarketWithoutAReport() throws Exception {
        fixture.shard.markPriceTicks = 0;

        JsonNode row = fixture.connect()
                .call("GET /fapi/v1/premiumIndex?symbol=M1 HTTP/1.1\r\n\r\n")
                .body();
        JsonNode event = fixture.connect().upgrade("/ws/m1@markPrice").readMessage();

        assertThat(row.propertyNames()).contains("symbol").doesNotContain("markPrice", "indexPrice");
        assertThat(event.propertyNames()).contains("s").doesNotContain("p", "i");
    }

    @Test
    void letsAPageOfAnotherOriginReadTheHeaders() throws Exception {
        TestConnection connection = fixture.connect();
        connection.sendRequests("GET /fapi/v1/ping HTTP/1.1\r\n\r\n");

        assertThat(connection.readHead()).contains("access-control-expose-headers: retry-after, x-lucerna-history-id");
    }

    private void publishTrade(long priceTicks, Side takerSide, long timeMs) {
        fixture.shard.publishEvent(
                FeedKind.MARKET,
                (writer, sequence) -> writer.begin(new TradeEventEncoder())
                        .sequence(sequence)
                        .marketId(1)
                        .takerSide(takerSide)
                        .kind(FillKind.TAKER)
                        .priceTicks(priceTicks)
                        .lots(1)
                        .timeMs(timeMs));
    }
}
