package com.lucerna.exchange.webapi.order;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.webapi.call.ApiException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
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
            false);

    @Test
    void returnsOriginalOnlyForEqualTerms() {
        assertThat(matchOriginal(completedFuture(Optional.of(ORDER)), Optional.empty()))
                .isCompletedWithValue(ORDER);
        assertThat(getErrorCode(completedFuture(Optional.of(ORDER.withTerms(101, 5)))))
                .isEqualTo(ApiException.DUPLICATE_CLIENT_ORDER_ID);
    }

    @ParameterizedTest
    @EnumSource
    void reportsUnknownOutcomeWhenReadIsRefused(Refusal refusal) {
        CompletableFuture<Optional<OrderState>> read = failedFuture(new ExchangeException.Refused(refusal, 0));

        assertThat(getErrorCode(read)).isEqualTo(ApiException.OUTCOME_UNKNOWN);
        assertThat(matchOriginal(read, Optional.of(ORDER))).isCompletedWithValue(ORDER);
    }

    @Test
    void reportsDuplicateWhenKeyMayNotRead() {
        CompletableFuture<Optional<OrderState>> read =
                failedFuture(new ExchangeException.QueryRejected(ResultCode.NOT_PERMITTED));

        assertThat(getErrorCode(read)).isEqualTo(ApiException.DUPLICATE_CLIENT_ORDER_ID);
        assertThat(getErrorCode(read.copy())).isEqualTo(ApiException.DUPLICATE_CLIENT_ORDER_ID);
    }

    private static int getErrorCode(CompletableFuture<Optional<OrderState>> read) {
        return ApiException.fromFailure(matchOriginal(read, Optional.empty()).exceptionNow())
                .toJson()
                .get("code")
                .asInt();
    }

    private static CompletableFuture<OrderState> matchOriginal(
            CompletableFuture<Optional<OrderState>> read, Optional<OrderState> finalState) {
        var retry = new OrderPlacements.NewOrder(ORDER, OrderParser.Dialect.ORDER, /* isIdDerived= */ false);
        return OrderPlacements.matchOriginal(read, retry, ORDER.orderId(), finalState);
    }
}
