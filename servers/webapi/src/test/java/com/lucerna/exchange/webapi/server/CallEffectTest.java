package com.lucerna.exchange.webapi.server;

import static com.lucerna.exchange.webapi.server.WebFixture.ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.OrdersQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import com.lucerna.exchange.protocol.sbe.RefusalReason;
import com.lucerna.exchange.protocol.sbe.RequestsDecoder;
import com.lucerna.exchange.webapi.call.ApiException;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A call does what it says or is an error, and the calls of one connection take effect in order. */
class CallEffectTest {
    private static final String STOP = "symbol=M1&side=BUY&type=STOP&quantity=1&price=5&triggerPrice=9&clientAlgoId=";
    private static final String AMEND = "symbol=M1&side=BUY&quantity=1&price=6&origClientOrderId=";

    @AutoClose
    private final WebFixture fixture = new WebFixture();

    private final ScriptedOrders orders = fixture.shard.orders;
    private TestConnection connection;

    @BeforeEach
    void connect() throws Exception {
        connection = fixture.connectTrader();
    }

    @ParameterizedTest
    @ValueSource(shorts = {ReadDecoder.TEMPLATE_ID, RequestsDecoder.TEMPLATE_ID})
    void executesPipelinedCallsInOrder(short delayedTemplate) throws IOException {
        orders.addOrder(1, "old", 5, 0);
        fixture.shard.delayedTemplates.add(delayedTemplate);

        connection.sendRequests(
                fixture.signRequest("PUT", "v1/order", AMEND + "old"),
                fixture.signRequest("DELETE", "v1/order", "symbol=M1&origClientOrderId=old"),
                fixture.signRequest("POST", "v1/order", ORDER + "new"),
                fixture.signRequest("PUT", "v1/order", AMEND + "new"),
                fixture.signRequest("POST", "v1/algoOrder", STOP + "stop"),
                fixture.signRequest("DELETE", "v1/algoOrder", "clientAlgoId=stop"),
                fixture.signRequest("DELETE", "v1/allOpenOrders", "symbol=M1"));

        assertThat(connection.readStatuses(7)).containsOnly(200);
        assertThat(orders.effects)
                .containsExactly(
                        "amend old", "cancel old", "place new", "amend new", "place stop", "cancel stop", "cancel new");
    }

    @ParameterizedTest
    @ValueSource(shorts = {ReadDecoder.TEMPLATE_ID, RequestsDecoder.TEMPLATE_ID})
    void cancelsTheEarlierStopsOfItsConnectionAndNoLaterOne(short delayedTemplate) throws IOException {
        fixture.shard.delayedTemplates.add(delayedTemplate);

        connection.sendRequests(
                fixture.signRequest("POST", "v1/algoOrder", STOP + "earlier"),
                fixture.signRequest("DELETE", "v1/algoOpenOrders", "symbol=M1"),
                fixture.signRequest("POST", "v1/algoOrder", STOP + "later"));

        assertThat(connection.readStatuses(3)).containsOnly(200);
        assertThat(orders.effects).containsExactly("place earlier", "cancel earlier", "place later");
    }

    @Test
    void readsTheEffectOfAnEarlierCall() throws IOException {
        fixture.shard.delayedTemplates.add(RequestsDecoder.TEMPLATE_ID);

        connection.sendRequests(
                fixture.signRequest("POST", "v1/order", ORDER + "a"),
                fixture.signRequest("GET", "v1/order", "symbol=M1&origClientOrderId=a"));

        assertThat(connection.readStatuses(2)).containsOnly(200);
    }

    @Test
    void cancelsNoOrderOfAnotherMarket() throws IOException {
        orders.addOrder(1, "elsewhere", 5, 0);
        sendCall("POST", "v1/order", ORDER + "here");
        sendCall("POST", "v1/algoOrder", STOP + "stop");

        for (String id :
                new String[] {"orderId=1", "orderId=2", "origClientOrderId=elsewhere", "origClientOrderId=here"}) {
            assertThat(sendCall("DELETE", "v1/order", "symbol=M2&" + id).getCode())
                    .isEqualTo(ApiException.UNKNOWN_ORDER);
            assertThat(sendCall("DELETE", "v1/order", "symbol=NONE&" + id).getCode())
                    .isEqualTo(ApiException.BAD_SYMBOL);
        }
        assertThat(sendCall("DELETE", "v1/algoOrder", "symbol=M2&algoId=3").status())
                .isEqualTo(400);
        assertThat(sendCall("DELETE", "v1/batchOrders", "symbol=M2&orderIdList=[1,2]")
                        .body()
                        .findValuesAsString("code"))
                .containsExactly("-2011", "-2011");
        assertThat(sendCall("DELETE", "v1/batchOrders", "symbol=M1&orderIdList=[1,9,2]")
                        .body()
                        .findValuesAsString("status"))
                .containsExactly("CANCELED", "CANCELED");
        assertThat(orders.effects).containsExactly("place here", "place stop", "cancel elsewhere", "cancel here");
    }

    @Test
    void checksTheMarketOfItsOwnOrderForAKeyThatMayNotRead() throws IOException {
        fixture.shard.hasReadScope = false;
        fixture.shard.delayedTemplates.add(RequestsDecoder.TEMPLATE_ID);

        connection.sendRequests(
                fixture.signRequest("POST", "v1/order", ORDER + "a"),
                fixture.signRequest("DELETE", "v1/order", "symbol=M2&origClientOrderId=a"),
                fixture.signRequest("DELETE", "v1/order", "symbol=M2&orderId=1"),
                fixture.signRequest("DELETE", "v1/order", "symbol=M1&orderId=1"));

        assertThat(connection.readStatuses(4)).containsExactly(200, 400, 400, 200);
    }

    @Test
    void cancelsAnOrderWhoseReadIsRateLimited() throws IOException {
        sendCall("POST", "v1/order", ORDER + "here");
        orders.addOrder(1, "elsewhere", 5, 0);
        fixture.shard.readRefusal = RefusalReason.RATE_LIMITED;

        assertThat(sendCall("DELETE", "v1/order", "symbol=M1&orderId=2").status())
                .isEqualTo(200);
        assertThat(orders.effects).containsExactly("place here", "cancel elsewhere");
    }

    @Test
    void refusesNoCallAfterPipelinedCancelsOfUnknownOrders() throws IOException {
        int cancelCount = 40;
        sendCall("POST", "v1/order", ORDER + "first");
        fixture.shard.delayedTemplates.add(ReadDecoder.TEMPLATE_ID);

        for (int index = 0; index < cancelCount; index++) {
            connection.sendRequests(fixture.signRequest("DELETE", "v1/order", "symbol=M1&orderId=" + (100 + index)));
        }
        connection.sendRequests(fixture.signRequest("POST", "v1/order", ORDER + "last"));

        assertThat(connection.readStatuses(cancelCount)).containsOnly(400);
        assertThat(connection.readStatuses(1)).containsExactly(200);
    }

    @Test
    void cancelsAnOrderAfterADuplicateOfItsIdInAnotherMarket() throws IOException {
        orders.addOrder(2, "a", 5, 0);
        fixture.shard.delayedTemplates.add(RequestsDecoder.TEMPLATE_ID);

        connection.sendRequests(
                fixture.signRequest("POST", "v1/order", ORDER + "a"),
                fixture.signRequest("DELETE", "v1/order", "symbol=M2&origClientOrderId=a"));

        assertThat(connection.readStatuses(2)).containsExactly(400, 200);
    }

    @Test
    void ignoresAnUnsupportedParameterThatIsEmpty() throws IOException {
        assertThat(sendCall("POST", "v1/order", ORDER + "a&callbackRate=").status())
                .isEqualTo(200);
        assertThat(sendCall("POST", "v1/order", ORDER + "b&callbackRate=1").getCode())
                .isEqualTo(ApiException.UNREAD_PARAMETER);
    }

    @ParameterizedTest
    @ValueSource(strings = {"stopPrice=8", "priceMatch=QUEUE"})
    void refusesAnAmendOfATermThatCannotChange(String term) throws IOException {
        orders.addOrder(1, "a", 5, 9);

        assertThat(sendCall("PUT", "v1/order", AMEND + "a&" + term).status()).isEqualTo(400);
        assertThat(orders.effects).isEmpty();
    }

    @Test
    void refusesALeverageAboveTheFirstTier() throws IOException {
        assertThat(sendCall("POST", "v1/leverage", "symbol=M1&leverage=11").getCode())
                .isEqualTo(ApiException.BAD_LEVERAGE);
        assertThat(orders.effects).isEmpty();
    }

    @Test
    void derivesATemporaryWithdrawalIdFromTheSignature() throws IOException {
        String parameters = "coin=USDT&amount=1";

        connection.call(fixture.signRequest("POST", "v1/capital/withdraw/apply", parameters)
                .replace("/fapi/", "/sapi/"));

        assertThat(orders.effects)
                .containsExactly("withdraw tmp "
                        + WebFixture.sign(parameters + "&timestamp=" + fixture.nowMs)
                                .substring(0, 32));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsTheOriginalAsARetryOnlyForEqualTerms(boolean hasRequest) throws IOException {
        assertThat(sendCall("POST", "v1/order", ORDER + "a").body().has("isRetry"))
                .isFalse();
        orders.getOrder(1).hasRequest = hasRequest;

        assertThat(sendCall("POST", "v1/order", ORDER + "a").body().toString())
                .contains("\"orderId\":1,", "\"isRetry\":true");
        assertThat(sendCall("POST", "v1/order", ORDER.replace("price=5", "price=6") + "a")
                        .getCode())
                .isEqualTo(ApiException.DUPLICATE_CLIENT_ORDER_ID);
        assertThat(orders.effects).containsExactly("place a");
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = "NULL_VAL|SBE_UNKNOWN")
    void answersARetryFromALateResultIfItsReadIsRefused(RefusalReason refusal) throws IOException {
        fixture.shard.isOutcomeUnknown = true;
        fixture.shard.hasLateResults = true;
        assertThat(sendCall("POST", "v1/order", ORDER + "a").getCode()).isEqualTo(ApiException.OUTCOME_UNKNOWN);
        fixture.shard.isOutcomeUnknown = false;
        // The reply to this read follows the late result on the link.
        assertThat(sendCall("GET", "v1/order", "symbol=M1&orderId=1").status()).isEqualTo(200);
        fixture.shard.readRefusal = refusal;

        assertThat(sendCall("POST", "v1/order", ORDER + "a").body().toString())
                .contains("\"orderId\":1,", "\"isRetry\":true");
        assertThat(orders.effects).containsExactly("place a");
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = "NULL_VAL|SBE_UNKNOWN")
    void reportsNoFailureForARetryWhoseReadIsRefused(RefusalReason refusal) throws IOException {
        sendCall("POST", "v1/order", ORDER + "a");
        fixture.shard.readRefusal = refusal;

        assertThat(sendCall("POST", "v1/order", ORDER + "a").body().path("code").asInt(0))
                .isZero();
        orders.getOrder(1).hasRequest = false;
        assertThat(sendCall("POST", "v1/order", ORDER + "a").getCode()).isEqualTo(ApiException.OUTCOME_UNKNOWN);
    }

    @Test
    void recognizesTheRetryOfAKeyThatMayNotRead() throws IOException {
        fixture.shard.hasReadScope = false;
        sendCall("POST", "v1/order", ORDER + "a");

        assertThat(sendCall("POST", "v1/order", ORDER + "a").body().path("code").asInt(0))
                .isZero();
    }

    @Test
    void sendsNoRetryWhileTheOutcomeOfTheFirstAttemptIsUnknown() throws IOException {
        fixture.shard.isOutcomeUnknown = true;
        assertThat(sendCall("POST", "v1/order", ORDER + "a").getCode()).isEqualTo(ApiException.OUTCOME_UNKNOWN);
        fixture.shard.isOutcomeUnknown = false;

        assertThat(sendCall("POST", "v1/order", ORDER + "a").getCode()).isEqualTo(ApiException.OUTCOME_UNKNOWN);
        assertThat(orders.effects).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "v1/order?symbol=M1&orderId=1",
                "v1/order?origClientOrderId=a",
                "v1/batchOrders?symbol=M1&orderIdList=[1]"
            })
    void answersAResentCancelWithItsFirstSuccess(String call) throws IOException {
        orders.addOrder(1, "a", 5, 0);
        String path = call.substring(0, call.indexOf('?'));
        String parameters = call.substring(path.length() + 1);

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(sendCall("DELETE", path, parameters).body().findValuesAsString("status"))
                    .containsExactly("CANCELED");
        }
        advanceClock(1);
        assertThat(sendCall("DELETE", path, parameters).body().findValuesAsString("code"))
                .as("another call")
                .containsExactly("-2011");
        assertThat(orders.effects).containsExactly("cancel a");
    }

    @Test
    void answersACancelThatIsResentToAnotherGatewayWithItsFirstSuccess() throws Exception {
        ScriptedOrders.Order order = orders.addOrder(1, "a", 5, 0);
        String request = fixture.signRequest("DELETE", "v1/order", "orderId=1");
        assertThat(connection.call(request).status()).isEqualTo(200);

        try (var other = new WebFixture()) {
            ScriptedOrders.Order copy = other.shard.orders.addOrder(1, "a", 5, 0);
            copy.status = order.status;
            copy.updateTimeMs = fixture.nowMs;
            assertThat(other.connectTrader().call(request).status())
                    .as("reply at the other gateway")
                    .isEqualTo(200);
        }
    }

    @Test
    void answersACancelThatIsResentAfterItsReceiveWindowWithItsFirstSuccess() throws IOException {
        orders.addOrder(1, "a", 5, 0);
        String request = fixture.signRequest("DELETE", "v1/order", "orderId=1");
        assertThat(connection.call(request).status()).isEqualTo(200);
        long resendTimeMs = fixture.nowMs + 5_100;
        fixture.nowMs = resendTimeMs;

        assertThat(connection.call(request).status())
                .as("reply after the receive window")
                .isEqualTo(200);
    }

    /** The client's clock may be 1 s ahead, and a command executes within 5 s of the receive window's end. */
    @ParameterizedTest
    @CsvSource({
        "M1, -1001, 0, -2011",
        "M1, -1000, 0, 0",
        "M2, 0, 0, -2011",
        "M1, 10000, 20000, 0",
        "M1, 10001, 20000, -1021",
        "M1, 0, 60001, -1021"
    })
    void recognizesAnAttemptAtAnotherGatewayByItsTime(
            String symbol, long cancelDelayMs, long resendDelayMs, int expectedCode) throws IOException {
        ScriptedOrders.Order order = orders.addOrder(1, "a", 5, 0);
        order.status = OrderStatus.CANCELLED;
        order.updateTimeMs = fixture.nowMs + cancelDelayMs;
        String request = fixture.signRequest("DELETE", "v1/order", "orderId=1&symbol=" + symbol);
        advanceClock(resendDelayMs);

        assertThat(connection.call(request).getCode()).isEqualTo(expectedCode);
    }

    @Test
    @ExpectedFailure(bug = "r6-k22-resent-cancel-reports-failure", message = "reply to a key that may not read")
    void recognizesAnAttemptAtAnotherGatewayForAKeyThatMayNotRead() throws IOException {
        ScriptedOrders.Order order = orders.addOrder(1, "a", 5, 0);
        order.status = OrderStatus.CANCELLED;
        order.updateTimeMs = fixture.nowMs;
        fixture.shard.hasReadScope = false;

        assertThat(sendCall("DELETE", "v1/order", "orderId=1").status())
                .as("reply to a key that may not read")
                .isEqualTo(200);
    }

    @Test
    void rejectsASecondCallForAnOrderThatItsKeyHasJustCancelled() throws IOException {
        orders.addOrder(1, "a", 5, 0).updateTimeMs = fixture.nowMs;
        assertThat(sendCall("DELETE", "v1/order", "orderId=1").status()).isEqualTo(200);
        advanceClock(1);

        assertThat(sendCall("DELETE", "v1/order", "orderId=1").getCode()).isEqualTo(ApiException.UNKNOWN_ORDER);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "v1/order orderId=1",
                "v1/batchOrders symbol=M1&orderIdList=[1]",
                "v1/algoOrder algoId=1",
                "v1/algoOpenOrders symbol=M1"
            })
    void answersALateCancelOnlyFromItsEarlierAttempt(String call) throws IOException {
        orders.addOrder(1, "a", 5, 9);
        String[] parts = call.split(" ", -1);
        String request = fixture.signRequest("DELETE", parts[0], parts[1]);
        advanceClock(5_001);
        assertThat(connection.call(request).getCode()).isEqualTo(ApiException.BAD_TIMESTAMP);
        assertThat(orders.effects).isEmpty();

        request = fixture.signRequest("DELETE", parts[0], parts[1]);
        JsonNode firstReply = connection.call(request).body();
        advanceClock(5_001);

        assertThat(connection.call(request).body()).isEqualTo(firstReply);
        assertThat(orders.effects).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"v1/allOpenOrders", "v1/algoOpenOrders"})
    void executesBothCancelAllCallsOfOneSecondOnTwoConnections(String path) throws Exception {
        String request = fixture.signRequest("DELETE", path, "symbol=M1");
        assertThat(connection.call(request).status()).isEqualTo(200);
        advanceClock(500);
        assertThat(sendCall("POST", "v1/algoOrder", STOP + "stop").status()).isEqualTo(200);

        assertThat(fixture.connectTrader().call(request).status()).isEqualTo(200);
        assertThat(orders.effects.getLast()).startsWith("cancel");
    }

    @ParameterizedTest
    @ValueSource(strings = {"v1/allOpenOrders", "v1/algoOpenOrders"})
    void executesBothCancelAllCallsOfOneMillisecondAndConnection(String path) throws IOException {
        assertThat(sendCall("DELETE", path, "symbol=M1").status()).isEqualTo(200);
        assertThat(sendCall("POST", "v1/algoOrder", STOP + "stop").status()).isEqualTo(200);

        assertThat(sendCall("DELETE", path, "symbol=M1").status()).isEqualTo(200);
        assertThat(orders.effects.getLast()).startsWith("cancel");
    }

    @Test
    void executesCancelAllCallsWithOneSignatureAtBothEndpoints() throws Exception {
        assertThat(sendCall("DELETE", "v1/algoOpenOrders", "symbol=M1").status())
                .isEqualTo(200);
        orders.addOrder(1, "a", 5, 0);

        fixture.connectTrader().call(fixture.signRequest("DELETE", "v1/allOpenOrders", "symbol=M1"));

        assertThat(orders.effects).containsExactly("cancel a");
    }

    @Test
    void reportsAnUnknownOutcomeToALateCancelWhoseFirstAttemptIsPending() throws IOException {
        orders.addOrder(1, "a", 5, 0);
        fixture.shard.isOutcomeUnknown = true;
        String request = fixture.signRequest("DELETE", "v1/order", "orderId=1");
        assertThat(connection.call(request).getCode()).isEqualTo(ApiException.OUTCOME_UNKNOWN);
        advanceClock(5_001);

        assertThat(connection.call(request).getCode()).isEqualTo(ApiException.OUTCOME_UNKNOWN);
    }

    @Test
    void readsNoEffectOfALaterCall() throws IOException {
        fixture.shard.delayedTemplates.add(ReadDecoder.TEMPLATE_ID);
        for (int index = 0; index < 10; index++) {
            orders.addOrder(1, "a" + index, 5, 0);
            connection.sendRequests(
                    fixture.signRequest("GET", "v1/order", "symbol=M1&origClientOrderId=a" + index),
                    fixture.signRequest("DELETE", "v1/order", "origClientOrderId=a" + index));

            assertThat(connection.readResponse().body().findValuesAsString("status"))
                    .as("status before the cancel")
                    .containsExactly("NEW");
            assertThat(connection.readResponse().status()).isEqualTo(200);
        }
    }

    /** Each pair takes 50 ms, so the last call waits for longer than any timeout. */
    @Test
    void answersALongPipelineThatAlternatesReadsAndCommands() throws IOException {
        fixture.shard.delayedTemplates.add(RequestsDecoder.TEMPLATE_ID);

        for (int index = 0; index < 25; index++) {
            connection.sendRequests(
                    fixture.signRequest("POST", "v1/order", ORDER + "a" + index),
                    fixture.signRequest("GET", "v1/openOrder", "symbol=M1&origClientOrderId=a" + index));
        }

        assertThat(connection.readStatuses(50)).containsOnly(200);
    }

    @Test
    void rejectsTheAmendOfAnUntriggeredStopAsABadParameter() throws IOException {
        orders.addOrder(1, "stop", 5, 9);
        orders.rejectsAmendOfStop = true;

        assertThat(sendCall("PUT", "v1/order", AMEND + "stop").getCode()).isEqualTo(ApiException.BAD_PARAMETER);
    }

    @Test
    void refusesASlowReadInsteadOfTheCancelBehindIt() throws IOException {
        orders.addOrder(1, "a", 5, 0);
        fixture.runOnShard(() -> fixture.reads.deferReads(OrdersQueryDecoder.TEMPLATE_ID));
        orders.queryListener = () -> {
            if (!orders.effects.isEmpty()) {
                orders.queryListener = () -> {};
                fixture.shard.scheduleTask(fixture.reads::resumeReads);
            }
        };

        connection.sendRequests(
                fixture.signRequest("GET", "v1/openOrders", ""),
                fixture.signRequest("DELETE", "v1/order", "orderId=1"));

        assertThat(connection.readStatuses(2)).containsExactly(503, 200);
    }

    @Test
    void treatsTheTextNullAsAbsent() throws IOException {
        for (int index = 0; index < 2; index++) {
            advanceClock(1);
            assertThat(sendCall("POST", "v1/order", ORDER + "null&stopPrice=null")
                            .status())
                    .isEqualTo(200);
        }
        assertThat(orders.effects).hasSize(2).allMatch(effect -> effect.startsWith("place web-"));
    }

    @Test
    void cancelsAStopThatHasFiredWithAllStops() throws IOException {
        orders.addOrder(1, "fired", 5, 9).status = OrderStatus.OPEN;
        orders.addOrder(1, "limit", 5, 0);

        assertThat(sendCall("DELETE", "v1/algoOpenOrders", "symbol=M1").status())
                .isEqualTo(200);
        assertThat(orders.effects).containsExactly("cancel fired");
    }

    @Test
    void reportsTheFillsOfACancelledStopAlsoToAResentCall() throws IOException {
        orders.addOrder(1, "stop", 5, 9).filledLots = 7;

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(sendCall("DELETE", "v1/algoOrder", "symbol=M1&clientAlgoId=stop")
                            .body()
                            .findValuesAsString("executedQty"))
                    .containsExactly("7");
        }
    }

    @Test
    void submitsNothingAfterTheReceiveWindow() throws IOException {
        orders.addOrder(1, "stop", 5, 9);
        long lateTimeMs = fixture.nowMs + 5_001;
        orders.queryListener = () -> fixture.nowMs = lateTimeMs;

        assertThat(sendCall("DELETE", "v1/algoOpenOrders", "symbol=M1").getCode())
                .isEqualTo(ApiException.BAD_TIMESTAMP);
        assertThat(orders.effects).isEmpty();
    }

    @Test
    void reportsWhyNoStopWasCancelled() throws IOException {
        orders.addOrder(1, "stop", 5, 9);
        orders.hasTradeScope = false;

        assertThat(sendCall("DELETE", "v1/algoOpenOrders", "symbol=M1").getCode())
                .isEqualTo(ApiException.BAD_API_KEY);
    }

    @Test
    void reportsAnUnknownOutcomeOfACancelOfAllStops() throws IOException {
        orders.addOrder(1, "stop", 5, 9);
        fixture.shard.isOutcomeUnknown = true;

        assertThat(sendCall("DELETE", "v1/algoOpenOrders", "symbol=M1").getCode())
                .isEqualTo(ApiException.OUTCOME_UNKNOWN);
    }

    /**  One at a time, these would take 2 s. */
    @Test
    void submitsPipelinedBatchAmendsInOrderWithoutWaitingForResults() throws IOException {
        int batchCount = 40;
        orders.addOrder(1, "a", 5, 0);
        String batch = URLEncoder.encode(
                "[{\"symbol\":\"M1\",\"side\":\"BUY\",\"quantity\":1,\"price\":6,\"orderId\":1}]",
                StandardCharsets.UTF_8);
        fixture.shard.delayedTemplates.add(RequestsDecoder.TEMPLATE_ID);

        connection.sendRequests(
                fixture.signRequest("PUT", "v1/batchOrders", "batchOrders=" + batch)
                        .repeat(batchCount),
                fixture.signRequest("DELETE", "v1/order", "orderId=1"));

        assertThat(connection.readStatuses(batchCount + 1)).containsOnly(200);
        assertThat(orders.effects).hasSize(batchCount + 1).endsWith("amend a", "cancel a");
    }

    @Test
    void omitsTheTermsThatARetryCannotRead() throws IOException {
        fixture.shard.hasReadScope = false;
        assertThat(sendCall("POST", "v1/order", ORDER + "a").body().propertyNames())
                .contains("price", "time");

        assertThat(sendCall("POST", "v1/order", ORDER + "a").body().propertyNames())
                .contains("isRetry", "orderId", "status")
                .doesNotContain("price", "time");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE v1/batchOrders symbol=M1&orderIdList=[1]&origClientOrderIdList=[%22b%22]",
                "DELETE v1/allOpenOrders symbol=M1&side=BUY",
                "DELETE v1/order symbol=M1&orderId=1&cancelRestrictions=ONLY_NEW",
                "DELETE v1/algoOrder algoId=1&side=SELL",
                "POST v1/leverage symbol=M1&leverage=10&positionSide=LONG",
                "POST v1/marginType symbol=M1&marginType=CROSSED&leverage=2",
                "POST v1/positionMargin symbol=M1&type=1&amount=1&asset=BTC",
                "DELETE v1/algoOpenOrders symbol=M1&side=BUY",
                "POST v1/countdownCancelAll symbol=M1&countdownTime=1000&side=BUY"
            })
    void refusesAParameterThatACancelWouldIgnore(String call) throws IOException {
        orders.addOrder(1, "a", 5, 9);
        String[] parts = call.split(" ", -1);

        assertThat(sendCall(parts[0], parts[1], parts[2]).getCode()).isEqualTo(ApiException.UNREAD_PARAMETER);
        assertThat(orders.effects).isEmpty();
    }

    @Test
    void refusesAParameterThatDiffersBetweenTheQueryAndTheBody() throws IOException {
        String query = ORDER + "a&timestamp=" + fixture.nowMs;
        String body = "quantity=2";

        var response = connection.call("POST /fapi/v1/order?" + query + "&signature=" + WebFixture.sign(query + body)
                + " HTTP/1.1\r\nX-MBX-APIKEY: " + WebFixture.KEY.computeWebKey() + "\r\nContent-Length: "
                + body.length() + "\r\n\r\n" + body);

        assertThat(response.getCode()).isEqualTo(ApiException.BAD_PARAMETER);
        assertThat(orders.effects).isEmpty();
    }

    private void advanceClock(long durationMs) {
        long nextMs = fixture.nowMs + durationMs;
        fixture.nowMs = nextMs;
    }

    private TestConnection.Response sendCall(String method, String path, String parameters) throws IOException {
        return connection.call(fixture.signRequest(method, path, parameters));
    }
}
