package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.OrdersReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Queries;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How long a client order id stays reserved, and what a query tells of a known order. */
final class KnownOrderScenarioTest extends ScenarioSupport {
    private static final String CLIENT_ORDER_ID = "once";

    @Test
    void gapInTheLogCountsAsOneSecondOfRetention() {
        createAmpleTraders(A);
        assertThat(placeImmediateOrder()).isEqualTo(ResultCode.OK);
        driver.advanceTime(12_000);
        serveFor(8_500);
        assertThat(placeImmediateOrder()).isEqualTo(ResultCode.DUPLICATE_CLIENT_ORDER_ID);
        serveFor(500);
        assertThat(placeImmediateOrder()).isEqualTo(ResultCode.OK);
    }

    @Test
    void orderOfTheWebApiIsKnownForTenMinutes() {
        createAmpleTraders(A);
        driver.logInKey(A, Limits.FIRST_WEB_SLOT, false);
        assertThat(placeImmediateOrder()).isEqualTo(ResultCode.OK);

        driver.logInKey(A, Limits.FIRST_WEB_SLOT + 1, false);
        IntStream.range(0, 599).forEach(_ -> driver.advanceTime(1_000));
        assertThat(placeImmediateOrder()).isEqualTo(ResultCode.DUPLICATE_CLIENT_ORDER_ID);

        driver.advanceTime(1_000);
        assertThat(placeImmediateOrder()).isEqualTo(ResultCode.OK);
    }

    @Test
    void everyAttemptOfARejectedWebOrderGetsItsRejectionForTenMinutes() {
        rejectWebOrderAndOfferItsFill();

        driver.logInKey(A, Limits.FIRST_WEB_SLOT + 1, false);
        IntStream.range(0, 599).forEach(_ -> driver.advanceTime(1_000));
        assertThat(placeFillOrKill(1)).isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        assertThat(queryOrders().count()).isZero();

        driver.advanceTime(1_000);
        assertThat(placeFillOrKill(1)).isEqualTo(ResultCode.OK);
    }

    @Test
    void idOfARejectedWebOrderIsFreeForOtherTerms() {
        rejectWebOrderAndOfferItsFill();

        assertThat(placeFillOrKill(9)).isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        assertThat(placeFillOrKill(1)).isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        assertThat(placeFillOrKill(2)).isEqualTo(ResultCode.OK);
        assertThat(placeFillOrKill(1)).isEqualTo(ResultCode.DUPLICATE_CLIENT_ORDER_ID);
    }

    @Test
    void retryOfAnAmendedOrderHasItsOriginalTerms() {
        createAmpleTraders(A);
        driver.logInKey(A, Limits.FIRST_WEB_SLOT, false);
        ResultDecoder placed = placeBid(5, 99);
        assertThat(placed.isRetry()).isEqualTo(Flag.NO);
        driver.sendCommand(A, Commands.encodeAmend(0, CLIENT_ORDER_ID, 7, convertToTicks(98)));

        ResultDecoder retry = placeBid(5, 99);
        assertThat(retry.isRetry()).isEqualTo(Flag.YES);
        assertThat(retry.orderId()).isEqualTo(placed.orderId());
        assertThat(retry.remainingLots()).isEqualTo(7);
        assertThat(placeBid(7, 98).isRetry()).isEqualTo(Flag.NO);
    }

    @Test
    void requestThatDiffersInAnyBitIsNoRetry() {
        createAmpleTraders(A, B);
        List.of(A, B).forEach(keyId -> driver.logInKey(keyId, Limits.FIRST_WEB_SLOT, false));
        OrderRequest order = createOrder(Side.BUY, 1, 101);
        order.clientOrderId = CLIENT_ORDER_ID;
        order.triggerKind = TriggerKind.MARK_AT_OR_ABOVE;
        order.triggerPriceTicks = convertToTicks(101);
        EncodedMessage request = order.encodeCommand();
        assertThat(driver.sendCommand(A, request).code()).isEqualTo(ResultCode.OK);
        for (int bitIndex = 0; bitIndex < request.getLength() * Byte.SIZE; bitIndex++) {
            byte[] bytes = request.toByteArray();
            bytes[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            assertThat(driver.sendCommand(A, new EncodedMessage(bytes)).isRetry())
                    .as("bitIndex=%d", bitIndex)
                    .isEqualTo(Flag.NO);
        }
        assertThat(driver.sendCommand(A, request).isRetry()).isEqualTo(Flag.YES);
        assertThat(driver.sendCommand(B, request).code()).isEqualTo(ResultCode.OK);
    }

    @Test
    void requestForAnOpenOrderIsADuplicateAfterTenMinutes() {
        createAmpleTraders(A);
        driver.logInKey(A, Limits.FIRST_WEB_SLOT, false);
        placeBid(5, 99);
        IntStream.range(0, 599).forEach(_ -> driver.advanceTime(1_000));
        assertThat(placeBid(5, 99).isRetry()).isEqualTo(Flag.YES);
        driver.advanceTime(1_000);
        ResultDecoder late = placeBid(5, 99);
        assertThat(late.code()).isEqualTo(ResultCode.DUPLICATE_CLIENT_ORDER_ID);
        assertThat(late.isRetry()).isEqualTo(Flag.NULL_VAL);
    }

    @Test
    void attemptsFromBeforeAHandoffExecuteAtMostOnce() {
        executor.setRulesVersion(RulesVersion.V4);
        rejectWebOrderAndOfferItsFill();
        assertThat(placeImmediateOrder(A, "blue")).isEqualTo(ResultCode.OK);

        executor.setRulesVersion(RulesVersion.V5);
        assertThat(placeFillOrKill(1)).isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        assertThat(placeImmediateOrder(A, "blue")).isEqualTo(ResultCode.DUPLICATE_CLIENT_ORDER_ID);
        assertThat(placeImmediateOrder(A, "green")).isEqualTo(ResultCode.OK);

        executor.setRulesVersion(RulesVersion.V4);
        assertThat(placeImmediateOrder(A, "green")).isEqualTo(ResultCode.DUPLICATE_CLIENT_ORDER_ID);
    }

    @Test
    void rejectionSurvivesAReturnToRulesVersion4AndTheNextHandoff() {
        rejectWebOrderAndOfferItsFill();
        for (int rulesVersion : new int[] {RulesVersion.V4, RulesVersion.V5, RulesVersion.V4}) {
            executor.setRulesVersion(rulesVersion);
            assertThat(placeFillOrKill(1)).isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        }
        assertThat(placeFillOrKill(2)).isEqualTo(ResultCode.OK);
    }

    @Test
    void returnToRulesVersion3ForgetsRejectionsAndKeepsClosedOrders() {
        rejectWebOrderAndOfferItsFill();
        assertThat(placeOrder(A, Side.BUY, 1, 100, order -> order.clientOrderId = "filled")
                        .code())
                .isEqualTo(ResultCode.OK);
        assertThat(placeFillOrKill(9)).isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);

        executor.setRulesVersion(3);

        assertThat(placeImmediateOrder(A, "filled")).isEqualTo(ResultCode.DUPLICATE_CLIENT_ORDER_ID);
        assertThat(placeFillOrKill(1)).isEqualTo(ResultCode.OK);
    }

    @Test
    void rejectionsDoNotCountTowardsTheLimitOfClosedWebOrders() {
        reachRejectionLimit();

        IntStream.range(0, 10)
                .forEach(index ->
                        assertThat(placeImmediateOrder(A, "order-" + index)).isEqualTo(ResultCode.OK));
        assertThat(placeImmediateOrder(A, "order-10")).isEqualTo(ResultCode.LIMIT_EXCEEDED);
    }

    @Test
    void limitOfOpenOrdersDoesNotShortenTheRetentionOfRejections() {
        reachRejectionLimit();
        assertThat(placeFillOrKill(11)).isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        assertThat(placeOrder(B, Side.SELL, 11, 100).code()).isEqualTo(ResultCode.OK);

        IntStream.range(0, 599).forEach(_ -> driver.advanceTime(1_000));
        assertThat(placeFillOrKill(1)).isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        assertThat(placeFillOrKill(10)).isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        assertThat(placeFillOrKill(11)).isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        driver.advanceTime(1_000);
        assertThat(placeFillOrKill(11)).isEqualTo(ResultCode.OK);
    }

    @Test
    void attemptThatIsDelayedForOverAMinuteGetsARejectionThatWasBeyondTheLimit() {
        reachRejectionLimit();
        assertThat(placeFillOrKill(11)).isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        assertThat(placeOrder(B, Side.SELL, 11, 100).code()).isEqualTo(ResultCode.OK);
        serveFor(60_000);

        assertThat(placeFillOrKill(11)).as("the delayed attempt").isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
    }

    @Test
    void returnToRulesVersion3ForgetsRejectionsBeyondTheLimit() {
        reachRejectionLimit();
        assertThat(placeFillOrKill(11)).isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        assertThat(placeOrder(B, Side.SELL, 11, 100).code()).isEqualTo(ResultCode.OK);
        executor.setRulesVersion(3);
        assertThat(placeFillOrKill(11)).isEqualTo(ResultCode.OK);
    }

    @Test
    void delayedAttemptGetsARejectionThatWasBeyondTheLimit() {
        reachRejectionLimit();
        assertThat(placeFillOrKill(11)).isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        assertThat(placeOrder(B, Side.SELL, 11, 100).code()).isEqualTo(ResultCode.OK);

        assertThat(placeFillOrKill(11)).as("the delayed attempt").isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
    }

    @Test
    void accountAtItsLimitOfClosedWebOrdersIsRefusedAndLosesNone() {
        createAmpleTraders(A, B);
        driver.administerExchange(Commands.encodeSetAccount(A, 1, 0));
        List.of(A, B).forEach(keyId -> driver.logInKey(keyId, Limits.FIRST_WEB_SLOT, false));
        IntStream.range(0, 10)
                .forEach(index ->
                        assertThat(placeImmediateOrder(A, "id" + index)).isEqualTo(ResultCode.OK));

        assertThat(placeImmediateOrder()).isEqualTo(ResultCode.LIMIT_EXCEEDED);
        assertThat(placeImmediateOrder(A, "id0")).isEqualTo(ResultCode.DUPLICATE_CLIENT_ORDER_ID);
        assertThat(placeImmediateOrder(B, "id0")).isEqualTo(ResultCode.OK);
        driver.logInKey(A, false);
        assertThat(placeImmediateOrder()).isEqualTo(ResultCode.OK);
    }

    @Test
    void retentionPausesWhileNoSessionIsConnected() {
        createAmpleTraders(A);
        assertThat(placeImmediateOrder()).isEqualTo(ResultCode.OK);
        driver.executeInputs(Inputs.encodeShardLost(0));
        serveFor(15_000);
        driver.logInKey(A, false);
        serveFor(9_500);
        assertThat(queryOrders().count()).isOne();
        serveFor(500);
        assertThat(queryOrders().count()).isZero();
    }

    @Test
    void returnToRulesVersion2KeepsTheRemainingRetention() {
        createAmpleTraders(A);
        driver.advanceTime(12_000);
        assertThat(placeImmediateOrder()).isEqualTo(ResultCode.OK);
        executor.setRulesVersion(2);
        serveFor(9_500);
        assertThat(queryOrders().next().updateTimeMs()).isZero();
        serveFor(500);
        assertThat(queryOrders().count()).isZero();
    }

    @Test
    void queryReportsTheTimeOfAMassCancel() {
        createAmpleTraders(A);
        sendCommands(A, 5_000, _ -> createOrder(Side.BUY, 1, 99).encodeCommand());
        placeOrder(A, Side.BUY, 1, 99, order -> order.clientOrderId = CLIENT_ORDER_ID);

        driver.sendCommand(A, Commands.encodeMassCancel(0, SideFilter.BOTH));

        assertThat(queryOrders().next().status()).isEqualTo(OrderStatus.CANCELLED);
        assertThat(queryOrders().next().updateTimeMs())
                .as("update time before the removal")
                .isEqualTo(driver.getTimeMs());
    }

    @Test
    void queryReportsTheLastEventAndTheRequestedQuantity() {
        createAmpleTraders(A, B);
        executeTrade(A, B, 3, 100);
        long createTimeMs = driver.getTimeMs();
        ResultDecoder result = placeOrder(A, Side.SELL, 5, 101, order -> {
            order.isReduceOnly = true;
            order.clientOrderId = CLIENT_ORDER_ID;
        });
        assertThat(result.timeMs()).isEqualTo(createTimeMs);
        serveFor(500);
        assertThat(queryOrders().next().updateTimeMs()).isEqualTo(createTimeMs);

        placeOrder(B, Side.BUY, 2, 101);
        serveFor(500);
        assertThat(queryOrders().next().updateTimeMs()).isEqualTo(createTimeMs + 500);

        driver.sendCommand(A, Commands.encodeAmend(0, CLIENT_ORDER_ID, 1, convertToTicks(102)));
        serveFor(500);
        OrdersReplyDecoder.OrdersDecoder order = queryOrders().next();
        assertThat(order.reason()).isEqualTo(OrderReason.AMENDED);
        assertThat(order.requestedLots()).isEqualTo(5);
        assertThat(List.of(order.createTimeMs(), order.updateTimeMs(), order.quantityLots(), order.priceTicks()))
                .containsExactly(createTimeMs, createTimeMs + 1_000, 3L, convertToTicks(101));
    }

    @Test
    void updateTimeIsExactAtAnyAge() {
        createAmpleTraders(A);
        long createTimeMs = driver.getTimeMs();
        placeOrder(A, Side.BUY, 10, 99, order -> order.clientOrderId = CLIENT_ORDER_ID);
        long lots = 10;
        for (long ageMs : new long[] {0, 65_533, 65_534, 65_535, 100_000}) {
            driver.setTimeMs(createTimeMs + ageMs);
            driver.sendCommand(A, Commands.encodeAmend(0, CLIENT_ORDER_ID, --lots, 0));
            assertThat(queryOrders().next().updateTimeMs()).isEqualTo(createTimeMs + ageMs);
        }
    }

    private ResultDecoder placeBid(long lots, double price) {
        return placeOrder(A, Side.BUY, lots, price, order -> order.clientOrderId = CLIENT_ORDER_ID);
    }

    private void reachRejectionLimit() {
        createAmpleTraders(A, B);
        driver.administerExchange(Commands.encodeSetAccount(A, 1, 0));
        driver.logInKey(A, Limits.FIRST_WEB_SLOT, false);
        IntStream.rangeClosed(1, 10)
                .forEach(lots -> assertThat(placeFillOrKill(lots)).isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED));
    }

    private void rejectWebOrderAndOfferItsFill() {
        createAmpleTraders(A, B);
        driver.logInKey(A, Limits.FIRST_WEB_SLOT, false);
        assertThat(placeFillOrKill(1)).isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        assertThat(placeOrder(B, Side.SELL, 5, 100).code()).isEqualTo(ResultCode.OK);
    }

    private ResultCode placeFillOrKill(long lots) {
        return placeOrder(A, Side.BUY, lots, 100, order -> {
                    order.timeInForce = TimeInForce.FOK;
                    order.clientOrderId = CLIENT_ORDER_ID;
                })
                .code();
    }

    private ResultCode placeImmediateOrder() {
        return placeImmediateOrder(A, CLIENT_ORDER_ID);
    }

    private ResultCode placeImmediateOrder(int accountId, String clientOrderId) {
        return placeOrder(accountId, Side.BUY, 1, 100, order -> {
                    order.timeInForce = TimeInForce.IOC;
                    order.clientOrderId = clientOrderId;
                })
                .code();
    }

    /** Executes the empty batches of an idle leader. */
    private void serveFor(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 500) {
            driver.advanceTime(500);
        }
    }

    private OrdersReplyDecoder.OrdersDecoder queryOrders() {
        return executor.answerQuery(A, Queries.encodeOrder(0, CLIENT_ORDER_ID))
                .decodeAs(OrdersReplyDecoder.class)
                .orders();
    }
}
