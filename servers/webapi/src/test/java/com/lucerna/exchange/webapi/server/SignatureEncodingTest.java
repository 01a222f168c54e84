package com.lucerna.exchange.webapi.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.webapi.call.ApiException;
import java.io.IOException;
import java.net.URLEncoder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Binance's SDK signs the output of {@code encodeURIComponent}, and sends a form or JSON. */
class SignatureEncodingTest {
    private static final String ID = "a+&=%7E~*'(!) b";
    private static final String FORM_ID = "a%2B%26%3D%257E%7E*%27%28%21%29+b";
    private static final String URI_COMPONENT_ID = "a%2B%26%3D%257E~*'(!)%20b";

    @AutoClose
    private final WebFixture fixture = new WebFixture();

    private TestConnection connection;

    @BeforeEach
    void connect() throws Exception {
        connection = fixture.connectTrader();
    }

    @ParameterizedTest
    @ValueSource(strings = {FORM_ID, URI_COMPONENT_ID})
    void acceptsARestSignatureOfEitherEncoding(String signedId) throws IOException {
        assertThat(sendRestOrder(ID, signedId).body().path("clientOrderId").asString(""))
                .isEqualTo(ID);
    }

    @ParameterizedTest
    @CsvSource({"a+b, a%20b", "a+b, a+b", "a%7Eb, a~b", "a b, a%2Bb"})
    void refusesARestSignatureOfAnotherValue(String id, String signedId) throws IOException {
        assertThat(sendRestOrder(id, signedId).getCode()).isEqualTo(ApiException.BAD_SIGNATURE);
    }

    @ParameterizedTest
    @ValueSource(strings = {ID, FORM_ID, URI_COMPONENT_ID})
    void acceptsAWebSocketSignatureOfAnyEncoding(String signedId) throws IOException {
        String key = WebFixture.KEY.computeWebKey();
        String signature = WebFixture.sign("apiKey=" + key + "&newClientOrderId=" + signedId
                + "&price=5&quantity=1&side=BUY&symbol=M1&timestamp=" + fixture.nowMs + "&type=LIMIT");

        connection.upgrade("/ws-fapi/v1").sendMessages("""
                {"id":1,"method":"order.place","params":{"symbol":"M1","side":"BUY","type":"LIMIT","quantity":1,"price":5,\
                "newClientOrderId":"%s","apiKey":"%s","timestamp":%d,"signature":"%s"}}""".formatted(ID, key, fixture.nowMs, signature));

        assertThat(connection.readMessage().at("/result/clientOrderId").asString(""))
                .isEqualTo(ID);
    }

    private TestConnection.Response sendRestOrder(String id, String signedId) throws IOException {
        return connection.call(fixture.signRequest("POST", "v1/order", WebFixture.ORDER + signedId)
                .replace(WebFixture.ORDER + signedId, WebFixture.ORDER + URLEncoder.encode(id, UTF_8)));
    }
}
