package com.lucerna.exchange.webapi.server;

import static com.lucerna.exchange.webapi.server.WebFixture.ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.OrderEventEncoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.RefusalReason;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.webapi.call.ApiException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** An amend or a cancel changes only an order with the terms that it names. */
class OrderTargetTest {
    private static final String AMEND = "side=BUY&quantity=1&price=6&symbol=";

    @AutoClose
    private final WebFixture fixture = new WebFixture();

    private final ScriptedOrders orders = fixture.shard.orders;
    private TestConnection connection;

    @Test
    void checksTheMarketOfAnyOrderForAKeyThatMayNotRead() throws Exception {

        fixture.shard.hasReadScope = false;
        orders.addOrder(1, "elsewhere", 5, 0);

        sendCall("DELETE", "v1/order", "symbol=M2&orderId=1");

        assertThat(orders.effects).as("effects on the order of another market").isEmpty();
    }

    @Test
    void checksTheMarketOfAnOrderWhoseReadFails() throws Exception {
        sendCall("POST", "v1/order", ORDER + "here");
        orders.addOrder(1, "elsewhere", 5, 0);
        fixture.shard.readRefusal = RefusalReason.RATE_LIMITED;

        sendCall("DELETE", "v1/order", "symbol=M2&orderId=2");

        assertThat(orders.effects).as("effects on the order of another market").containsExactly("place here");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "postOnly=true",
                "reduceOnly=true",
                "timeInForce=GTX",
                "triggerPrice=9",
                "goodTillDate=1",
                "postOnly=false",
                "newClientOrderId=b"
            })
    void refusesAnAmendWithATermThatItWouldIgnore(String term) throws Exception {
        orders.addOrder(1, "a", 5, 0);

        assertThat(sendCall("PUT", "v1/order", AMEND + "M1&orderId=1&" + term).getCode())
                .isEqualTo(ApiException.UNREAD_PARAMETER);
        assertThat(sendCall("PUT", "v1/order", AMEND + "M1&orderId=1&origClientOrderId=a&clientOrderId=a&modifyId=3")
                        .status())
                .isEqualTo(200);
    }

    @Test
    void namesTheTermThatDiffers() throws Exception {
        orders.addOrder(1, "a", 5, 0);

        assertThat(sendCall("PUT", "v1/order", AMEND + "M2&orderId=1").getCode())
                .isEqualTo(ApiException.NO_SUCH_ORDER);
        assertThat(sendCall("PUT", "v1/order", AMEND + "M1&orderId=9").getCode())
                .isEqualTo(ApiException.NO_SUCH_ORDER);
        assertThat(sendCall("PUT", "v1/order", AMEND.replace("BUY", "SELL") + "M1&orderId=1")
                        .getCode())
                .isEqualTo(ApiException.BAD_PARAMETER);
        assertThat(sendCall("PUT", "v1/order", AMEND + "M1&orderId=1&stopPrice=9")
                        .getCode())
                .isEqualTo(ApiException.UNREAD_PARAMETER);
        assertThat(sendCall("DELETE", "v1/algoOrder", "algoId=1").getCode()).isEqualTo(ApiException.NO_SUCH_ORDER);
        assertThat(sendCall("DELETE", "v1/order", "orderId=1").status()).isEqualTo(200);
        assertThat(sendCall("PUT", "v1/order", AMEND + "M1&orderId=1").getCode())
                .isEqualTo(ApiException.UNKNOWN_ORDER);
        assertThat(orders.effects).containsExactly("cancel a");
    }

    @Test
    void describesAnOrderThatIsNamedByItsId() throws Exception {
        orders.addOrder(1, "a", 5, 0);
        orders.addOrder(1, "stop", 5, 9);

        JsonNode amended = sendCall("PUT", "v1/order", AMEND + "M1&orderId=1").body();
        assertThat(amended.get("clientOrderId").asString()).isEqualTo("a");
        assertThat(amended.get("price").asString()).isEqualTo("6");
        assertThat(sendCall("DELETE", "v1/algoOrder", "algoId=2")
                        .body()
                        .get("clientAlgoId")
                        .asString())
                .isEqualTo("stop");
    }

    @Test
    void reportsAnAmendAsASuccessWhenItsReadFails() throws Exception {
        sendCall("POST", "v1/order", ORDER + "a");
        fixture.shard.readRefusal = RefusalReason.RATE_LIMITED;

        assertThat(sendCall("PUT", "v1/order", AMEND + "M2&orderId=1").getCode())
                .isEqualTo(ApiException.BAD_PARAMETER);
        JsonNode amended = sendCall("PUT", "v1/order", AMEND + "M1&orderId=1").body();
        assertThat(amended.get("status").asString()).isEqualTo("NEW");
        assertThat(amended.get("price").asString()).isEqualTo("6");
        assertThat(orders.effects).containsExactly("place a", "amend a");
    }

    @Test
    void refusesCallsUntilTheRulesAreRaised() throws Exception {
        orders.rulesVersion = 5;
        connection = fixture.connect();
        String message;
        do {
            TestConnection.Response response = sendCall("POST", "v1/order", ORDER + "a");
            assertThat(response.getCode()).isEqualTo(ApiException.REFUSED);
            message = response.body().get("msg").asString();
        } while (message.contains("unavailable"));
        assertThat(message).contains("rulesVersion=5", "lucerna upgrade raise-rules");
        assertThat(orders.effects).isEmpty();

        orders.rulesVersion = 6;

        assertThat(sendCall("POST", "v1/order", ORDER + "a").status()).isEqualTo(200);
    }

    @Test
    void describesACancelledOrderFromItsEventWithoutARead() throws Exception {
        JsonNode placed = sendCall("POST", "v1/order", ORDER + "a&selfTradePreventionMode=EXPIRE_BOTH")
                .body();
        // The scripted shard sends no events by itself. This one shows an amend through another gateway.
        fixture.runOnShard(
                () -> fixture.shard.publishAccountEvent((writer, sequence) -> writer.begin(new OrderEventEncoder())
                        .sequence(sequence)
                        .marketId(1)
                        .side(Side.BUY)
                        .timeInForce(TimeInForce.GTC)
                        .status(OrderStatus.CANCELLED)
                        .reason(OrderReason.CANCEL_REQUESTED)
                        .orderId(1)
                        .priceTicks(8)
                        .quantityLots(1)
                        .timeMs(9)
                        .clientOrderId("a")));
        var readCount = new AtomicInteger();
        orders.queryListener = readCount::incrementAndGet;

        JsonNode cancelled =
                sendCall("DELETE", "v1/order", "symbol=M1&origClientOrderId=a").body();

        assertThat(readCount).hasValue(0);
        assertThat(cancelled.toString()).contains("\"price\":\"8\"", "CANCELED", "EXPIRE_BOTH");
        assertThat(cancelled.get("time")).isEqualTo(placed.get("time"));
    }

    @Test
    void readsACancelledOrderWhoseEventIsLate() throws Exception {
        sendCall("POST", "v1/order", ORDER + "a");

        assertThat(sendCall("DELETE", "v1/order", "symbol=M1&orderId=1").body().toString())
                .contains("\"price\":\"5\"", "CANCELED");
    }

    @Test
    void cancelsAnOrderOnceThatABatchNamesThreeTimes() throws Exception {
        orders.addOrder(1, "a", 5, 0);

        for (int attempt = 0; attempt < 2; attempt++) {
            JsonNode rows = sendCall("DELETE", "v1/batchOrders", "symbol=M1&orderIdList=[1,1,%221%22]")
                    .body();

            assertThat(rows.valueStream().map(row -> row.path("code").asInt(0)))
                    .containsExactly(0, ApiException.UNKNOWN_ORDER, ApiException.UNKNOWN_ORDER);
        }
        assertThat(orders.effects).containsExactly("cancel a");
    }

    /** Connects at the first call, so that a test can set the rules version and the scopes before the login. */
    private TestConnection.Response sendCall(String method, String path, String parameters) throws Exception {
        if (connection == null) {
            connection = fixture.connectTrader();
        }
        return connection.call(fixture.signRequest(method, path, parameters));
    }
}
