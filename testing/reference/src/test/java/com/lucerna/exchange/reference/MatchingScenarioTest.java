package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.BookEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Output;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Matching and session failures that other exchanges have had, each with its correct result. */
final class MatchingScenarioTest extends ScenarioSupport {
    @BeforeEach
    void createTraders() {
        createAmpleTraders(A, B, C);
    }

    @Test
    void tradesPrintAtTheRestingPrice() {
        placeOrder(B, Side.SELL, 5, 100);
        placeOrder(B, Side.SELL, 5, 101);
        assertThat(placeOrder(A, Side.BUY, 8, 103).value()).isEqualTo(convertToCash(803));
        assertThat(takeTrades()).containsExactly("5@100", "3@101");
        assertThat(describeBook()).isEqualTo("| 2@101");

        placeOrder(B, Side.BUY, 5, 100);
        placeOrder(B, Side.BUY, 5, 99);
        assertThat(placeOrder(A, Side.SELL, 8, 97).value()).isEqualTo(convertToCash(797));
        assertThat(takeTrades()).containsExactly("5@100", "3@99");
        assertThat(describeBook()).isEqualTo("2@99 | 2@101");
    }

    @Test
    void amendAfterPartialFillRestsTheTotalLessTheFills() {
        long orderId = placeOrder(A, Side.SELL, 10, 101).orderId();
        placeOrder(B, Side.BUY, 4, 101);

        assertThat(driver.sendCommand(A, Commands.encodeAmend(orderId, "", 8, convertToTicks(102)))
                        .filledLots())
                .isEqualTo(4);
        assertThat(describeBook()).isEqualTo("| 4@102");
        assertThat(driver.sendCommand(A, Commands.encodeAmend(orderId, "", 4, 0))
                        .status())
                .isEqualTo(OrderStatus.CANCELLED);
        assertThat(describeBook()).isEqualTo("|");
    }

    @Test
    void onlyASizeCutKeepsPriority() {
        long grownId = placeOrder(A, Side.SELL, 5, 101).orderId();
        long cutId = placeOrder(A, Side.SELL, 5, 101).orderId();
        long unchangedId = placeOrder(B, Side.SELL, 5, 101).orderId();
        driver.sendCommand(A, Commands.encodeAmend(grownId, "", 6, 0));
        driver.sendCommand(A, Commands.encodeAmend(cutId, "", 4, 0));

        placeOrder(C, Side.BUY, 15, 101);
        assertThat(takeMessages(TradeEventDecoder.class))
                .extracting(TradeEventDecoder::makerOrderId)
                .containsExactly(cutId, unchangedId, grownId);
    }

    @Test
    void filledOrderCannotBeCancelledOrAmended() {
        long orderId = placeOrder(A, Side.SELL, 5, 100).orderId();
        placeOrder(B, Side.BUY, 5, 100);
        driver.takeOutputs();

        assertThat(driver.sendCommand(A, Commands.encodeCancel(orderId, "")).code())
                .isEqualTo(ResultCode.ORDER_NOT_OPEN);
        assertThat(driver.sendCommand(A, Commands.encodeAmend(orderId, "", 7, convertToTicks(101)))
                        .code())
                .isEqualTo(ResultCode.ORDER_NOT_OPEN);
        assertThat(driver.takeOutputs()).extracting(Output::route).containsOnly(OutputRecord.ROUTE_GATEWAY);
        assertThat(describeBook()).isEqualTo("|");
    }

    @Test
    void anotherAccountCannotCancelAnOrder() {
        long orderId = placeOrder(A, Side.SELL, 5, 100).orderId();
        assertThat(driver.sendCommand(B, Commands.encodeCancel(orderId, "")).code())
                .isEqualTo(ResultCode.ORDER_NOT_OPEN);
        assertThat(describeBook()).isEqualTo("| 5@100");
    }

    @Test
    void cancelTakerModeDoesNotRestTheRemainder() {
        placeOrder(B, Side.SELL, 3, 100);
        placeOrder(A, Side.SELL, 5, 101);

        ResultDecoder result = placeOrder(A, Side.BUY, 10, 101, order -> order.selfTrade = SelfTradeMode.CANCEL_TAKER);
        assertThat(result.filledLots()).isEqualTo(3);
        assertThat(takeCancelReasons()).containsExactly(OrderReason.SELF_TRADE);
        assertThat(describeBook()).isEqualTo("| 5@101");
    }

    @Test
    void restingReduceOnlyOrderShrinksWithThePosition() {
        executeTrade(A, C, 10, 100);
        placeOrder(A, Side.SELL, 10, 105, order -> order.isReduceOnly = true);
        executeTrade(C, A, 6, 100);
        assertThat(describeBook()).isEqualTo("| 4@105");

        assertThat(placeOrder(B, Side.BUY, 10, 105).filledLots()).isEqualTo(4);
        assertThat(getPositionLots(A)).isZero();
    }

    @Test
    void immediateOrCancelRemainderNeverReachesTheFeed() {
        placeOrder(B, Side.SELL, 3, 100);
        driver.takeOutputs();

        ResultDecoder result = placeOrder(A, Side.BUY, 10, 101, order -> order.timeInForce = TimeInForce.IOC);
        assertThat(result.filledLots()).isEqualTo(3);
        assertThat(result.status()).isEqualTo(OrderStatus.CANCELLED);
        assertThat(takeMessages(BookEventDecoder.class)).isEmpty();
        assertThat(describeBook()).isEqualTo("|");
    }

    @Test
    void fillOrKillCountsOnlyLotsThatTheMakersCanTrade() {
        executeTrade(A, C, 10, 100);
        placeOrder(A, Side.SELL, 6, 101);
        placeOrder(A, Side.SELL, 10, 102, order -> order.isReduceOnly = true);

        assertThat(placeOrder(B, Side.BUY, 11, 102, order -> order.timeInForce = TimeInForce.FOK)
                        .code())
                .isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        assertThat(describeBook()).isEqualTo("| 6@101 10@102");
        assertThat(placeOrder(B, Side.BUY, 10, 102, order -> order.timeInForce = TimeInForce.FOK)
                        .status())
                .isEqualTo(OrderStatus.FILLED);
        assertThat(describeBook()).isEqualTo("|");
    }

    @Test
    void overflowingOrdersAreRejected() {
        assertThat(placeOrder(A, Side.BUY, 3_000_000_000L, 40_000_000).code()).isEqualTo(ResultCode.INVALID_QUANTITY);
        assertThat(placeOrder(A, Side.BUY, 5_000_000_000_000_000_000L, 100).code())
                .isEqualTo(ResultCode.INVALID_QUANTITY);
        assertThat(placeOrder(A, Side.BUY, 5_000_000_000_000_000_000L, 100).code())
                .isEqualTo(ResultCode.INVALID_QUANTITY);
        assertThat(placeOrder(A, Side.SELL, 1, 40_000_000).code()).isEqualTo(ResultCode.INVALID_PRICE);
        assertThat(placeOrder(A, Side.BUY, 1, 100).code()).isEqualTo(ResultCode.OK);
        assertThat(describeBook()).isEqualTo("1@100 |");
    }

    @Test
    void resentOrderReturnsItsFirstOutcome() {
        placeOrder(B, Side.SELL, 20, 100);
        OrderRequest order = createOrder(Side.BUY, 5, 100);
        order.timeInForce = TimeInForce.IOC;
        order.clientOrderId = "c1";
        ResultDecoder first = driver.sendCommand(A, order.encodeCommand());

        driver.logInKey(A, false);
        driver.takeOutputs();
        driver.executeInputs(driver.encodeRequests(A, first.sequence(), List.of(order.encodeCommand())));
        ResultDecoder resent = takeMessages(ResultDecoder.class).getFirst();
        assertThat(resent.toString())
                .isEqualTo(first.toString()
                        .replace("connectionId=1", "connectionId=2")
                        .replace("workCount=1", "workCount=0"));

        ResultDecoder duplicate = driver.sendCommand(A, order.encodeCommand());
        assertThat(duplicate.code()).isEqualTo(ResultCode.DUPLICATE_CLIENT_ORDER_ID);
        assertThat(duplicate.orderId()).isEqualTo(first.orderId());
        assertThat(duplicate.status()).isEqualTo(OrderStatus.FILLED);
        assertThat(getPositionLots(A)).isEqualTo(5);
        assertThat(describeBook()).isEqualTo("| 15@100");

        IntStream.range(0, 10).forEach(_ -> driver.advanceTime(1_000));
        assertThat(driver.sendCommand(A, order.encodeCommand()).code()).isEqualTo(ResultCode.OK);
    }

    @Test
    void disconnectCancelsOrdersOnlyAfterTheGracePeriod() {
        LoginOutputDecoder login = driver.logInKey(A, true);
        placeOrder(A, Side.BUY, 1, 99);
        driver.executeInputs(Inputs.encodeDisconnect(login.sessionId(), login.connectionId(), false));
        driver.advanceTime(749);
        login = driver.logInKey(A, true);
        driver.advanceTime(5000);
        assertThat(describeBook()).isEqualTo("1@99 |");

        driver.executeInputs(Inputs.encodeDisconnect(login.sessionId(), login.connectionId(), false));
        driver.advanceTime(750);
        assertThat(takeCancelReasons()).containsExactly(OrderReason.DISCONNECT);
    }

    @Test
    void ordersCannotTradeInTheBatchOfTheirDeadline() {
        placeOrder(A, Side.SELL, 1, 100);
        driver.sendCommand(A, Commands.encodeDeadManSwitch(0, 1000));
        placeOrder(B, Side.SELL, 1, 100, order -> {
            order.timeInForce = TimeInForce.GTD;
            order.expireTimeMs = driver.getTimeMs() + 1000;
        });
        driver.advanceTime(999);
        assertThat(describeBook()).isEqualTo("| 2@100");

        driver.setTimeMs(driver.getTimeMs() + 1);
        assertThat(placeOrder(C, Side.BUY, 2, 100).filledLots()).isZero();
        assertThat(takeCancelReasons()).containsExactly(OrderReason.DEAD_MAN_SWITCH, OrderReason.EXPIRED);
    }

    @Test
    void feeChangeAppliesFromItsLogPositionUnderEitherRulesVersion() {
        executor.setRulesVersion(RulesVersion.V2);
        parameters.takerFeePpm = 500;
        applyParameters();
        executeTrade(A, B, 100, 100);
        executor.setRulesVersion(RulesVersion.CURRENT);
        executeTrade(A, B, 100, 100);
        parameters.takerFeePpm = 600;
        applyParameters();
        executeTrade(A, B, 100, 100);

        assertThat(takeMessages(FillEventDecoder.class))
                .filteredOn(fill -> fill.kind() == FillKind.TAKER)
                .extracting(FillEventDecoder::fee)
                .containsExactly(convertToCash(5), convertToCash(5), convertToCash(6));
    }
}
