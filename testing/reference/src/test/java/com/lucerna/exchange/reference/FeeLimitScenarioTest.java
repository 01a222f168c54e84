package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.Output;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Deposits cannot exceed the balance limit, so the fee account passes it only while another account has a deficit. */
final class FeeLimitScenarioTest extends ScenarioSupport {
    private static final long BALANCE_LIMIT = 1L << 59;

    /** The deposits are 3,000 and the fee 3,000, so the fee account ends {@code excess} above the limit. */
    @ParameterizedTest
    @CsvSource({"0, OK", "1, LIMIT_EXCEEDED"})
    void ordersStopOnceTheFeeAccountExceedsTheBalanceLimit(long excess, ResultCode expectedCode) {
        createTrader(A, 1_000);
        createTrader(B, 1_000);
        driver.createTrader(C, convertToCash(1_000) - excess);
        driver.depositCash(Limits.FEE_ACCOUNT_ID, BALANCE_LIMIT - convertToCash(3_000) + excess);
        executeTrade(A, B, 50, 100);
        executeTrade(C, B, 50, 100);
        parameters.takerFeePpm = 10_000;
        applyParameters();

        // One batch, so that no risk scan covers B's deficit in between.
        List<Output> outputs = driver.executeInputs(
                encodeRequest(ORACLE, Commands.encodePriceReport(Map.of(1, convertToTicks(10_000)))),
                encodeRequest(C, createOrder(Side.BUY, 30, 10_000).encodeCommand()),
                encodeRequest(A, createOrder(Side.SELL, 30, 10_000).encodeCommand()),
                encodeRequest(A, createOrder(Side.SELL, 1, 10_000).encodeCommand()));

        assertThat(Output.selectMessages(outputs, ResultDecoder.class))
                .extracting(ResultDecoder::code)
                .containsExactly(ResultCode.OK, ResultCode.OK, ResultCode.OK, expectedCode);
    }

    private EncodedMessage encodeRequest(int keyId, EncodedMessage command) {
        return driver.encodeNextRequests(keyId, List.of(command));
    }

    @ParameterizedTest
    @CsvSource({"5000, 0.94", "50, 0.47", "0, 0"})
    void makerGetsItsRebateFromALiquidationUpToThePenalty(int penaltyPpm, double expectedRebate) {
        parameters.makerFeePpm = -100;
        parameters.takerFeePpm = 500;
        parameters.liquidationPenaltyPpm = penaltyPpm;
        applyParameters();
        createTrader(20, 1_010);
        createAmpleTraders(21, 22);
        executeTrade(20, 21, 100, 100);
        placeOrder(22, Side.BUY, 100, 94);
        reportPrice(1, 94);
        assertThat(getPositionLots(22)).isEqualTo(100);
        assertThat(getCash(22)).isEqualTo(convertToCash(AMPLE_CASH) + convertToCash(expectedRebate));
    }
}
