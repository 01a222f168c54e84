package com.lucerna.exchange.webapi.server;

import static com.lucerna.exchange.webapi.server.WebFixture.ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsDecoder;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Amends and cancels that are pipelined behind the placement of the order that they name. */
class PipelinedTargetTest {
    private static final String STOP = "symbol=M1&side=BUY&type=STOP&quantity=1&price=5&triggerPrice=9&clientAlgoId=";
    private static final String AMEND = "symbol=M1&side=BUY&quantity=1&price=6&origClientOrderId=";

    /** This many delayed reads in sequence take more than twice the timeout of a waiting call. */
    private static final int PAIR_COUNT = 40;

    private static final int ROUND_COUNT = 10;

    @AutoClose
    private final WebFixture fixture = new WebFixture();

    private TestConnection connection;

    @BeforeEach
    void connectAndLoadMarkets() throws Exception {
        connection = fixture.connectTrader();
        connection.call(fixture.signRequest("POST", "v1/order", ORDER + "first"));
    }

    @Test
    void refusesNoCallAfterPipelinedAmends() throws IOException {
        assertNoCallIsRefused(this::signOrderAndAmend);
    }

    private Stream<String> signOrderAndAmend(String clientOrderId) {
        return Stream.of(
                fixture.signRequest("POST", "v1/order", ORDER + clientOrderId),
                fixture.signRequest("PUT", "v1/order", AMEND + clientOrderId));
    }

    @Test
    void refusesNoCallAfterPipelinedAlgoCancels() throws IOException {
        assertNoCallIsRefused(clientOrderId -> Stream.of(
                fixture.signRequest("POST", "v1/algoOrder", STOP + clientOrderId),
                fixture.signRequest("DELETE", "v1/algoOrder", "clientAlgoId=" + clientOrderId)));
    }

    @Test
    void checksTheMarketOfACancelAfterADuplicateInThatMarket() throws IOException {
        fixture.shard.delayedTemplates.add(RequestsDecoder.TEMPLATE_ID);

        for (int round = 0; round < ROUND_COUNT; round++) {
            String clientOrderId = "order-" + round;
            connection.sendRequests(
                    fixture.signRequest("POST", "v1/order", ORDER + clientOrderId),
                    fixture.signRequest("POST", "v1/order", ORDER.replace("M1", "M2") + clientOrderId),
                    fixture.signRequest("DELETE", "v1/order", "symbol=M2&origClientOrderId=" + clientOrderId));
            connection.readStatuses(3);
        }

        assertThat(fixture.shard.orders.effects).anyMatch(effect -> effect.startsWith("place order-"));
        assertThat(fixture.shard.orders.effects)
                .as("effects of cancels with symbol=M2")
                .noneMatch(effect -> effect.startsWith("cancel"));
    }

    @Test
    void refusesNoCallAfterPipelinedAmendsOfUnknownOrders() throws IOException {
        fixture.shard.delayedTemplates.add(ReadDecoder.TEMPLATE_ID);
        for (int index = 0; index < PAIR_COUNT; index++) {
            connection.sendRequests(fixture.signRequest("PUT", "v1/order", AMEND + "unknown-" + index));
        }
        connection.sendRequests(fixture.signRequest("POST", "v1/order", ORDER + "last"));

        assertThat(connection.readStatuses(PAIR_COUNT)).containsOnly(400);
        assertThat(connection.readStatuses(1)).containsExactly(200);
    }

    /** Pipelines the requests that {@code pairFactory} creates for each client order id, while every read is delayed. */
    private void assertNoCallIsRefused(Function<String, Stream<String>> pairFactory) throws IOException {
        fixture.shard.delayedTemplates.add(ReadDecoder.TEMPLATE_ID);
        String[] requests = IntStream.range(0, PAIR_COUNT)
                .mapToObj(index -> "order-" + index)
                .flatMap(pairFactory)
                .toArray(String[]::new);

        connection.sendRequests(requests);
        List<Integer> statuses = connection.readStatuses(requests.length);

        assertThat(statuses).as("statuses of the pipelined calls").doesNotContain(503);
        assertThat(statuses).containsOnly(200);
    }
}
