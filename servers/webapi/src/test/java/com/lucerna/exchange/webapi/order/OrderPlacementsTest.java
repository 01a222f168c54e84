package com.lucerna.exchange.webapi.order;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.client.StopOptions;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.webapi.call.ApiException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The reply to an order whose client order id the engine already knows. */
class OrderPlacementsTest {
    private static final OrderState ORDER = new OrderState(
            7,
            "a1",
            1,
            Side.BUY,
            TimeInForce.GTC,
            false,
            false,
            false,
            OrderStatus.OPEN,
            100,
            5,
            0,
            0,
            0,
            0,
            0,
            0,
            OrderReason.PLACED,
            0,
            SelfTradeMode.CANCEL_MAKER,
            TriggerKind.NONE,
            false,
            StopOptions.NONE,
            0);

    @ParameterizedTest
    @EnumSource
    void reportsUnknownOutcomeWhenReadIsRefused(Refusal refusal) {
        var retry = new OrderPlacements.NewOrder(ORDER, OrderParser.Dialect.ORDER, /* isIdDerived= */ false);

        Throwable failure = OrderPlacements.matchOriginal(
                        failedFuture(new ExchangeException.Refused(refusal, 0)), retry)
                .exceptionNow();

        assertThat(ApiException.fromFailure(failure).toJson().get("code").asInt())
                .isEqualTo(ApiException.OUTCOME_UNKNOWN);
    }
}
