package com.lucerna.exchange.webapi.server;

import static com.lucerna.exchange.webapi.server.WebFixture.ORDER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import com.lucerna.exchange.webapi.call.ApiException;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The documented calls, in the forms in which CCXT and Binance's SDK send them. */
class ClientCompatibilityTest {
    @AutoClose
    private final WebFixture fixture = new WebFixture();

    private TestConnection connection;

    @BeforeEach
    void connect() throws Exception {
        connection = fixture.connectTrader();
    }

    @ParameterizedTest
    @CsvSource({
        "clientOrderId=a, 200",
        "clientOrderId=b, 400",
        "postOnly=true&timeInForce=GTX, 200",
        "timeInForce=PO, 200",
        "postOnly=false, 200",
        "postOnly=true, 400",
        "marginMode=cross&hedged=false, 200",
        "marginMode=isolated, 200",
        "marginMode=portfolio, 400",
        "hedged=true, 400",
        "selfTradePrevention=expire_both&selfTradePreventionMode=EXPIRE_BOTH, 200",
        "selfTradePrevention=expire_both, 400",
        "stopLossPrice=9, 400"
    })
    void acceptsAParameterOfCcxtOnlyBesideItsTranslation(String parameters, int status) throws IOException {
        assertThat(sendCall("POST", "v1/order", ORDER + "a&" + parameters).status())
                .isEqualTo(status);
    }

    @ParameterizedTest
    @CsvSource({"stopLossPrice=9.4, 200", "stopPrice=9, 200", "stopLossPrice=8, 400", "takeProfitPrice=9, 400"})
    void acceptsATriggerPriceOfCcxtOnlyBesideItsTranslation(String parameter, int status) throws IOException {
        String stop = "symbol=M1&side=BUY&type=STOP_MARKET&quantity=1&triggerPrice=9&";

        assertThat(sendCall("POST", "v1/algoOrder", stop + parameter).status()).isEqualTo(status);
    }

    @Test
    void acceptsAFullBatchInTheQueryString() throws IOException {
        String batch = IntStream.range(0, 100).mapToObj("""
                {"symbol":"M1","side":"BUY","type":"LIMIT","timeInForce":"GTC","quantity":"1","price":"5","newClientOrderId":"%036d"}"""::formatted).collect(Collectors.joining(",", "[", "]"));

        assertThat(sendCall("POST", "v1/batchOrders", "batchOrders=" + URLEncoder.encode(batch, UTF_8))
                        .body()
                        .findValues("orderId"))
                .hasSize(100);
    }

    @Test
    void listsMoreThanTenThousandOpenOrders() throws IOException {
        IntStream.range(0, 10_001).forEach(_ -> fixture.shard.orders.addOrder(1, "", 5, 0));

        var response = sendCall("GET", "v1/openOrders", "symbol=M1");

        assertThat(response.status())
                .as(response.body().path("msg").asString(""))
                .isEqualTo(200);
        assertThat(response.body().findValuesAsString("orderId"))
                .hasSize(10_001)
                .doesNotHaveDuplicates();
        assertThat(sendCall("GET", "v1/openAlgoOrders", "").status())
                .as("a second long list")
                .isEqualTo(200);
    }

    /** A gateway refuses a connection's reads beyond 1,024 pending ones, and all public calls share one connection. */
    @Test
    void listsTheBestPricesOfTheMostMarketsWithinTheLimitOfPendingReads() throws IOException {
        fixture.shard.marketCount = Limits.MAX_MARKET_ID;
        fixture.shard.delayedTemplates.add(ReadDecoder.TEMPLATE_ID);

        assertThat(sendCall("GET", "v1/ticker/bookTicker", "").body().findValuesAsString("bidPrice"))
                .isEqualTo(IntStream.rangeClosed(1, Limits.MAX_MARKET_ID)
                        .mapToObj(Integer::toString)
                        .toList());
        assertThat(fixture.shard.maxDelayedCount).hasValueLessThan(512);
    }

    @Test
    void listsTheBestPricesOfAllMarkets() throws IOException {
        assertThat(sendCall("GET", "v1/ticker/bookTicker", "").body().findValuesAsString("bidPrice"))
                .containsExactly("1", "2");
    }

    @ParameterizedTest
    @CsvSource({
        "POST, " + ORDER + "a, 503",
        "PUT, symbol=M1&side=BUY&quantity=1&price=5&orderId=1, 408",
        "DELETE, symbol=M1&orderId=1, 408"
    })
    void reportsAnUnknownOutcomeInTheFormThatClientsRecognize(String method, String parameters, int status)
            throws IOException {
        fixture.shard.isOutcomeUnknown = true;

        var response = sendCall(method, "v1/order", parameters);

        assertThat(response.status()).isEqualTo(status);
        assertThat(response.getCode()).isEqualTo(ApiException.OUTCOME_UNKNOWN);
        assertThat(response.body().get("msg").asString())
                .startsWith("Unknown error, please check your request or try again later.");
    }

    @ParameterizedTest
    @CsvSource({
        "GET, 0, -2013, Order does not exist.",
        "DELETE, 0, -2011, Unknown order sent.",
        "GET, 20000, -1021, Timestamp for this request"
    })
    void startsAnErrorWithTheTextThatHummingbotRequires(String method, long delayMs, int code, String text)
            throws IOException {
        String request = fixture.signRequest(method, "v1/order", "symbol=M1&origClientOrderId=absent");
        long receiveTimeMs = fixture.nowMs + delayMs;
        fixture.nowMs = receiveTimeMs;

        var response = connection.call(request);

        assertThat(response.getCode()).isEqualTo(code);
        assertThat(response.body().get("msg").asString()).startsWith(text);
    }

    private TestConnection.Response sendCall(String method, String path, String parameters) throws IOException {
        return connection.call(fixture.signRequest(method, path, parameters));
    }
}
