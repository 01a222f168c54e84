package com.lucerna.exchange.webapi.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.webapi.call.ApiException;
import java.io.IOException;
import java.net.URLEncoder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A null or empty parameter is absent, and one of the wrong type is an error. */
class JsonParametersTest {
    private static final String TERMS =
            "\"symbol\":\"M1\",\"side\":\"BUY\",\"type\":\"LIMIT\",\"quantity\":1,\"price\":5";

    @AutoClose
    private final WebFixture fixture = new WebFixture();

    private TestConnection connection;

    @BeforeEach
    void connect() throws Exception {
        connection = fixture.connectTrader();
    }

    @ParameterizedTest
    @ValueSource(strings = {"null", "\"\""})
    void placesAnOrderForEachItemWithoutAClientOrderId(String value) throws IOException {
        String item = "{" + TERMS + ",\"newClientOrderId\":" + value + "}";

        JsonNode orders =
                sendList("POST", "batchOrders", "[" + item + "," + item + "]").body();

        assertThat(orders.findValuesAsString("orderId")).containsExactly("1", "2");
    }

    @Test
    void ignoresEveryOptionalParameterThatIsNull() throws IOException {
        String item =
                "{" + TERMS + ",\"stopPrice\":null,\"reduceOnly\":null,\"timeInForce\":null,\"callbackRate\":null}";

        assertThat(sendList("POST", "batchOrders", "[" + item + "]").body().findValuesAsString("status"))
                .containsExactly("NEW");
    }

    @ParameterizedTest
    @ValueSource(strings = {"false", "{}", "[]", "[\"a\"]"})
    void refusesAClientOrderIdThatIsNoText(String value) throws IOException {
        fixture.shard.orders.addOrder(1, value, 5, 0);

        var placement = sendList("POST", "batchOrders", "[{" + TERMS + ",\"newClientOrderId\":" + value + "}]");
        var cancel = sendList("DELETE", "origClientOrderIdList", "[" + value + "]");

        assertThat(placement.getCode()).isEqualTo(ApiException.BAD_PARAMETER);
        assertThat(cancel.body().findValuesAsString("code")).containsExactly("-1130");
        assertThat(fixture.shard.orders.effects).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "newClientOrderId=null&"})
    void acceptsAWebSocketSignatureWithOrWithoutTheNull(String signedNull) throws IOException {
        String key = WebFixture.KEY.computeWebKey();
        String signature = WebFixture.sign("apiKey=" + key + "&" + signedNull
                + "price=5&quantity=1&side=BUY&symbol=M1&timestamp=" + fixture.nowMs + "&type=LIMIT");

        connection.upgrade("/ws-fapi/v1").sendMessages("""
                {"id":1,"method":"order.place","params":{%s,"newClientOrderId":null,"apiKey":"%s","timestamp":%d,"signature":"%s"}}""".formatted(TERMS, key, fixture.nowMs, signature));

        assertThat(connection.readMessage().at("/result/clientOrderId").asString(""))
                .startsWith("web-");
    }

    @Test
    void refusesAParameterWithTwoValues() throws IOException {
        var response = connection.call(fixture.signRequest("POST", "v1/order", WebFixture.ORDER + "a&price=6"));

        assertThat(response.getCode()).isEqualTo(ApiException.BAD_PARAMETER);
    }

    private TestConnection.Response sendList(String method, String name, String json) throws IOException {
        return connection.call(fixture.signRequest(
                method, "v1/batchOrders", "symbol=M1&" + name + "=" + URLEncoder.encode(json, UTF_8)));
    }
}
