package com.lucerna.exchange.webapi.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.SubscribeDecoder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A stream is confirmed only once it runs. From then on it delivers every event, or its connection is closed. */
class StreamDeliveryTest {
    private static final String LISTEN_KEY = WebFixture.KEY.computeListenKey(0);

    @AutoClose
    private final WebFixture fixture = new WebFixture();

    @ParameterizedTest
    @CsvSource({"m1@trade, trade", "user, ACCOUNT_UPDATE"})
    void deliversTheFirstEventAfterTheUpgrade(String name, String eventName) throws Exception {
        fixture.connectTrader();
        // The account's subscription runs since its login, unless it was rejected.
        fixture.runOnShard(() -> fixture.shard.rejectSubscription(FeedKind.ACCOUNT));
        fixture.connectTrader();
        fixture.shard.delayedTemplates.add(SubscribeDecoder.TEMPLATE_ID);

        TestConnection socket = fixture.connect().upgrade("/ws/" + name.replace("user", LISTEN_KEY));
        publishEvents();

        assertThat(socket.readMessage().path("e").asString("")).isEqualTo(eventName);
    }

    @Test
    void deliversTheFirstTradeAfterTheReplyToSubscribe() throws Exception {
        fixture.shard.delayedTemplates.add(SubscribeDecoder.TEMPLATE_ID);

        TestConnection socket = subscribe(fixture, "m1@aggTrade");
        publishEvents();

        assertThat(socket.readMessage().get("a").asLong()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"m1@trade, t", "m1@aggTrade, a"})
    void omitsDeleveragingFromTheTrades(String name, String idName) throws Exception {
        TestConnection socket = subscribe(fixture, name);

        fixture.shard.tradeKind = FillKind.DELEVERAGE;
        publishEvents();
        fixture.shard.tradeKind = FillKind.TAKER;
        publishEvents();

        assertThat(socket.readMessage().get(idName).asLong()).isEqualTo(3);
    }

    @Test
    void repeatsARejectedDepthSubscription() throws Exception {
        fixture.shard.rejectedFeeds.add(FeedKind.DEPTH);
        TestConnection socket = subscribe(fixture, "m1@depth5");

        fixture.runOnShard(() -> fixture.shard.rejectSubscription(FeedKind.DEPTH));
        publishEvents();

        assertThat(socket.readUntil(event -> event.path("u").asLong(0) != 1)
                        .get("u")
                        .asLong())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"m1@trade, MARKET", "user, ACCOUNT"})
    void closesAStreamWhoseFeedEnds(String name, FeedKind feed) throws Exception {
        fixture.connectTrader();
        TestConnection socket = subscribe(fixture, name.replace("user", LISTEN_KEY));

        fixture.runOnShard(() -> fixture.shard.rejectSubscription(feed));

        assertThat(socket.readMessage().has("closeReason")).isTrue();
    }

    @Test
    void closesAStreamWithAReasonWhenTheGatewayStops() throws Exception {
        TestConnection socket = subscribe(fixture, "m1@trade");

        fixture.server.close();

        assertThat(socket.readMessage().get("closeReason").asString()).contains("the gateway restarts");
    }

    /** The three cases run together, because each takes the stall timeout. */
    @Test
    void closesStalledStreamsAndKeepsQuietOnes() throws Exception {
        try (var cutOff = new WebFixture();
                var frozen = new WebFixture()) {
            List<String> names = List.of("m1@trade", "m1@depth", LISTEN_KEY);
            List<TestConnection> quietSockets = subscribeAll(fixture, names);
            List<TestConnection> stalledSockets = subscribeAll(frozen, names);
            stalledSockets.addAll(subscribeAll(cutOff, List.of("m1@trade", "m1@depth", LISTEN_KEY, "m1@markPrice")));

            cutOff.shard.isCutOff = true;
            frozen.shard.isFeedFrozen = true;

            for (TestConnection socket : stalledSockets) {
                assertThat(socket.readUntil(message -> message.has("closeReason"))
                                .toString())
                        .contains("stalled");
            }
            publishEvents();
            for (TestConnection socket : quietSockets) {
                assertThat(socket.readUntil(event -> event.path("u").asLong(0) != 1)
                                .has("e"))
                        .isTrue();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"m1@bookTicker", "m1@depth", "m1@trade", "m1@markPrice", "m1@ticker"})
    void stampsEventsWithThePresentTimeBeforeTheGatewayKnowsTheLogTime(String name) throws Exception {
        TestConnection socket = subscribe(fixture, name);
        publishEvents();

        JsonNode event = socket.readMessage();

        assertThat(event.get("E").asLong()).isEqualTo(fixture.nowMs);
    }

    private void publishEvents() {
        fixture.runOnShard(fixture.shard::publishEvents);
    }

    private static List<TestConnection> subscribeAll(WebFixture target, List<String> names) throws Exception {
        target.connectTrader();
        List<TestConnection> sockets = new ArrayList<>();
        for (String name : names) {
            sockets.add(subscribe(target, name));
        }
        return sockets;
    }

    private static TestConnection subscribe(WebFixture target, String name) throws Exception {
        TestConnection socket = target.connect().upgrade("/ws");
        socket.sendMessages("{\"id\":1,\"method\":\"SUBSCRIBE\",\"params\":[\"" + name + "\"]}");
        assertThat(socket.readUntil(message -> message.has("id")).get("status").asInt())
                .isEqualTo(200);
        return socket;
    }
}
