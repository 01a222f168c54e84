package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stops of other accounts neither starve an account's retries, nor decide whether it is liquidated. */
final class StopFairnessTest extends ScenarioSupport {
    @BeforeEach
    void createTraders() {
        createAmpleTraders(A, C, D);
        createTrader(B, 1_100);
    }

    @Override
    int getRestoreIntervalBatches() {
        return 3;
    }

    @ParameterizedTest(name = "areDeferred={0}")
    @ValueSource(booleans = {false, true})
    void retryDoesNotWaitForTheStopsOfAnotherAccount(boolean areDeferred) {
        driver.administerExchange(new MarketParameters(2).encodeCommand());
        reportPrice(2, 100);
        sendCommands(A, 300, _ -> encodeUnfillableStop(2, 99));
        executeTrade(B, C, 100, 100);
        placeSellStop(B, 100, 99);
        if (areDeferred) {
            reportPrice(2, 99);
            driver.drainPendingWork();
        }
        reportPrice(1, 99);
        driver.drainPendingWork();
        placeOrder(D, Side.BUY, 100, 98.99);
        reportPrice(2, 98);
        assertThat(getPositionLots(B)).isZero();
    }

    @Test
    void accountIsLiquidatedIfItsStopCannotTrade() {
        executeTrade(B, C, 100, 100);
        placeSellStop(B, 100, 99);
        reportPrice(1, 93);
        driver.drainPendingWork();
        assertThat(driver.queryExchange().liquidationCount()).isOne();
        assertThat(getPositionLots(B)).isZero();
    }

    @Test
    void trailingStopDoesNotFireBeforeItsActivation() {
        executeTrade(B, C, 100, 100);
        assertThat(placeOrder(B, Side.SELL, 100, 0, order -> {
                            order.isStop = true;
                            order.isMarket = true;
                            order.triggerKind = TriggerKind.MARK_AT_OR_ABOVE;
                            order.triggerPriceTicks = convertToTicks(80);
                            order.callbackPpm = 10_000;
                        })
                        .code())
                .isEqualTo(ResultCode.OK);
        placeOrder(D, Side.BUY, 100, 93);
        reportPrice(1, 93);
        assertThat(driver.queryExchange().liquidationCount()).isOne();
    }

    /** A gap passes each trader's stop and liquidation price, but not its bankruptcy price. The book has a bid for all. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void noAccountIsLiquidatedWhileItsStopCanTrade(int seed) {
        var draws = new Draws(seed);
        List<Integer> traderIds =
                IntStream.range(10, 10 + draws.drawInt(3, 50)).boxed().toList();
        driver.createTraders(traderIds, convertToCash(1_000));
        sendCommands(A, draws.drawInt(100, 200), _ -> encodeUnfillableStop(1, draws.drawInt(97, 99)));
        for (int traderId : traderIds) {
            driver.sendCommand(
                    traderId, Commands.encodeMarginMode(1, draws.pickOne(MarginMode.CROSS, MarginMode.ISOLATED)));
            executeTrade(traderId, C, 90, 100);
            int firstLots = draws.drawInt(1, 89);
            placeSellStop(traderId, firstLots, draws.drawInt(94, 99));
            placeSellStop(traderId, 90 - firstLots, draws.drawInt(94, 99));
        }
        // The book has no bid yet, so the stops that become due are deferred.
        for (int count = draws.drawInt(0, 3); count > 0; count--) {
            reportPrice(1, draws.drawInt(96, 99));
        }
        double mark = draws.drawInt(91, 93);
        driver.takeOutputs();
        driver.executeInputs(
                driver.encodeNextRequests(
                        D, List.of(createOrder(Side.BUY, 10_000, mark).encodeCommand())),
                driver.encodeNextRequests(
                        ORACLE, List.of(Commands.encodePriceReport(Map.of(1, convertToTicks(mark))))));
        driver.drainPendingWork();
        assertThat(takeMessages(FillEventDecoder.class))
                .extracting(FillEventDecoder::kind)
                .containsOnly(FillKind.MAKER, FillKind.TAKER);
        assertThat(traderIds).allMatch(traderId -> getPositionLots(traderId) == 0);
    }

    /** The book never has an ask. */
    private static EncodedMessage encodeUnfillableStop(int marketId, double triggerPrice) {
        var order = new OrderRequest(marketId, Side.BUY, 1, 0);
        order.isMarket = true;
        order.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
        order.triggerPriceTicks = convertToTicks(triggerPrice);
        return order.encodeCommand();
    }
}
