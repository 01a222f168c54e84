package com.lucerna.exchange.webapi.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.RequestsDecoder;
import com.lucerna.exchange.webapi.call.ApiException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A late attempt of a cancel-all cancels no later order, and no attempt succeeds while an order stays open. */
@ParameterizedClass(name = "path={0}")
@ValueSource(strings = {"v1/allOpenOrders", "v1/algoOpenOrders"})
class CancelAllTest {
    @AutoClose
    private final WebFixture fixture = new WebFixture();

    private final ScriptedOrders orders = fixture.shard.orders;
    private TestConnection connection;

    @Parameter
    String path;

    @BeforeEach
    void connect() throws Exception {
        connection = fixture.connectTrader();
    }

    /** The fixture's clock starts at a whole second. */
    @ParameterizedTest
    @CsvSource({"1, 250, 0", "1, 251, -1021", "0, 1250, 0", "0, 1251, -1021", "1, 5001, -1021"})
    void executesAnEqualCallOnlyWhileItCanBeANewOne(long timestampOffsetMs, long delayMs, int expectedCode)
            throws Exception {
        advanceClock(timestampOffsetMs);
        String request = fixture.signRequest("DELETE", path, "symbol=M1");
        assertThat(connection.call(request).status()).isEqualTo(200);
        orders.addOrder(1, "later", 5, 9);
        advanceClock(delayMs);

        TestConnection.Response reply = connection.call(request);

        assertThat(reply.status() == 200 ? 0 : reply.getCode()).isEqualTo(expectedCode);
        assertThat(orders.effects).hasSize(expectedCode == 0 ? 1 : 0);
    }

    @Test
    void cancelsNothingForALateAttemptAtAnotherGateway() throws Exception {
        String request = fixture.signRequest("DELETE", path, "symbol=M1");
        assertThat(connection.call(request).status()).isEqualTo(200);

        try (var other = new WebFixture()) {
            other.shard.orders.lastOrderIdsByCallId.putAll(orders.lastOrderIdsByCallId);
            other.shard.orders.logTimeMs = fixture.nowMs + 2_000;
            other.shard.orders.addOrder(1, "later", 5, 9);

            assertThat(other.connectTrader().call(request).getCode()).isEqualTo(ApiException.BAD_TIMESTAMP);
            assertThat(other.shard.orders.effects)
                    .as("effects at the other gateway")
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {2_000, 5_001, 60_000})
    void answersAResendWithSuccessWhileNoOrderIsOpen(long delayMs) throws Exception {
        orders.addOrder(1, "a", 5, 9);
        String request = fixture.signRequest("DELETE", path, "symbol=M1");
        TestConnection.Response firstReply = connection.call(request);
        assertThat(firstReply.status()).isEqualTo(200);
        advanceClock(delayMs);

        assertThat(connection.call(request).body()).isEqualTo(firstReply.body());
        assertThat(orders.effects).containsExactly("cancel a");
    }

    /** The first attempt of a cancel of all stops ends between the record of its call id and its cancels. */
    @Test
    void resendCompletesAnInterruptedAttempt() throws Exception {
        orders.addOrder(1, "a", 5, 9);
        String request = fixture.signRequest("DELETE", path, "symbol=M1");
        orders.isDryRunResultDiscarded = true;
        connection.call(request);
        orders.isDryRunResultDiscarded = false;
        advanceClock(2_000);

        assertThat(connection.call(request).status()).isEqualTo(200);
        assertThat(orders.effects).containsExactly("cancel a");
    }

    /** Each cancel of all stops holds up the next for 50 ms, so the last call waits for longer than any timeout. */
    @Test
    void answersALongPipeline() throws Exception {
        int callCount = 25;
        fixture.shard.delayedTemplates.add(RequestsDecoder.TEMPLATE_ID);

        for (int index = 0; index < callCount; index++) {
            connection.sendRequests(fixture.signRequest("DELETE", path, "symbol=M1&recvWindow=" + (5_000 + index)));
        }

        assertThat(connection.readStatuses(callCount)).containsOnly(200);
    }

    @Test
    void cancelsNothingAfterTheReceiveWindow() throws Exception {
        orders.addOrder(1, "a", 5, 9);
        String request = fixture.signRequest("DELETE", path, "symbol=M1");
        advanceClock(5_001);

        assertThat(connection.call(request).getCode()).isEqualTo(ApiException.BAD_TIMESTAMP);
        assertThat(orders.effects).isEmpty();
    }

    @Test
    void executesASignatureThatTheOtherEndpointHasUsed() throws Exception {
        String otherPath = path.equals("v1/allOpenOrders") ? "v1/algoOpenOrders" : "v1/allOpenOrders";
        String request = fixture.signRequest("DELETE", path, "symbol=M1");
        assertThat(connection
                        .call(fixture.signRequest("DELETE", otherPath, "symbol=M1"))
                        .status())
                .isEqualTo(200);
        orders.addOrder(1, "a", 5, 9);
        advanceClock(2_000);

        assertThat(connection.call(request).status()).isEqualTo(200);
        assertThat(orders.effects).containsExactly("cancel a");
    }

    private void advanceClock(long durationMs) {
        long nextMs = fixture.nowMs + durationMs;
        fixture.nowMs = nextMs;
        orders.logTimeMs = nextMs;
    }
}
