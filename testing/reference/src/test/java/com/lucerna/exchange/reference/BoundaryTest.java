package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.MarketParameters;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The exact thresholds of the rules, which random histories rarely hit. */
final class BoundaryTest extends ScenarioSupport {
    private static final long BALANCE_LIMIT = 1L << 59;

    @Test
    void accountAtExactlyMaintenanceMarginIsNotLiquidated() {
        createTrader(A, 1070);
        createAmpleTraders(B);
        executeTrade(A, B, 100, 100);
        reportPrice(1, 94);
        assertThat(driver.queryAccount(A).equity())
                .isEqualTo(driver.queryAccount(A).maintenanceMargin());
        assertThat(getPositionLots(A)).isEqualTo(100);

        reportPrice(1, 93.99);
        assertThat(getPositionLots(A)).isZero();
    }

    @Test
    void liquidationEndsAtExactlyMaintenanceMargin() {
        createTrader(A, 1023);
        createAmpleTraders(B);
        executeTrade(A, B, 100, 100);
        placeOrder(B, Side.BUY, 10, 94);
        placeOrder(B, Side.BUY, 90, 94);
        reportPrice(1, 94);

        assertThat(getPositionLots(A)).isEqualTo(90);
        assertThat(driver.queryAccount(A).equity())
                .isEqualTo(driver.queryAccount(A).maintenanceMargin());
    }

    @Test
    void zeroEquityIsNotBankruptAndRanksLast() {
        // Only these rules move the mark of a halted market.
        executor.setRulesVersion(2);
        createTrader(A, 1000);
        createTrader(C, 2000);
        createAmpleTraders(B, D);
        driver.administerExchange(new MarketParameters(2).encodeCommand());
        reportPrice(2, 100);
        executeTrade(A, C, 100, 100);
        executeTrade(D, B, 100, 100);
        executeTrade(2, C, D, 100, 100);
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.HALTED));
        reportPrice(2, 70);
        reportPrice(1, 90);

        assertThat(driver.queryAccount(C).equity()).isZero();
        assertThat(Stream.of(A, B, C).map(this::getPositionLots)).containsExactly(0L, 0L, -100L);
        assertThat(driver.queryExchange().bankruptcyCount()).isZero();
    }

    @Test
    void fundThatExactlyCoversTheDeficitSparesTheCounterparty() {
        driver.administerExchange(Commands.encodeInsuranceCap(/* capPpm= */ 1_000_000, /* windowMs= */ 1_000));
        createTrader(A, 1000);
        createAmpleTraders(B);
        driver.depositCash(Limits.INSURANCE_ACCOUNT_ID, convertToCash(500));
        executeTrade(A, B, 100, 100);
        driver.takeOutputs();
        reportPrice(1, 85);

        assertThat(takeTrades()).containsExactly("100@85");
        assertThat(getCash(Limits.INSURANCE_ACCOUNT_ID)).isZero();
        assertThat(getCash(B)).isEqualTo(convertToCash(AMPLE_CASH + 1500));
        assertThat(getCash(A)).isZero();
    }

    @Test
    void fillMayUseAllEquityButNoMore() {
        createTrader(A, 1000);
        createAmpleTraders(B);
        executeTrade(A, B, 100, 100);
        placeOrder(B, Side.BUY, 100, 89.99);
        assertThat(placeOrder(A, Side.SELL, 100, 80).code()).isEqualTo(ResultCode.INSUFFICIENT_MARGIN);

        placeOrder(B, Side.BUY, 100, 90);
        assertThat(placeOrder(A, Side.SELL, 100, 80).filledLots()).isEqualTo(100);
        assertThat(getCash(A)).isZero();
    }

    @Test
    void clientOrderIdMayUseTheFirstAndLastPrintableCharacters() {
        createAmpleTraders(A);
        assertThat(Stream.of("!", "~", "x".repeat(36), " ", "\u007F", "x".repeat(37))
                        .map(clientOrderId ->
                                placeOrder(A, Side.BUY, 1, 99, order -> order.clientOrderId = clientOrderId)
                                                .code()
                                        == ResultCode.OK))
                .containsExactly(true, true, true, false, false, false);
    }

    @Test
    void priceReportHoldsAtMostOneEntryForEachMarketId() {
        checkPriceReportLimit(2_048);
        executor.setRulesVersion(RulesVersion.V4);
        checkPriceReportLimit(256);
    }

    private void checkPriceReportLimit(int maxEntryCount) {
        Map<Integer, Long> prices = new TreeMap<>();
        IntStream.rangeClosed(1, maxEntryCount).forEach(marketId -> prices.put(marketId, 10_000L));
        ResultDecoder result = driver.sendCommand(ORACLE, Commands.encodePriceReport(prices));
        assertThat(result.code()).isEqualTo(ResultCode.UNKNOWN_MARKET);
        assertThat(result.value()).isEqualTo(1);

        prices.put(maxEntryCount + 1, 10_000L);
        assertThat(driver.sendCommand(ORACLE, Commands.encodePriceReport(prices))
                        .code())
                .isEqualTo(ResultCode.MALFORMED);
    }

    @Test
    void amendMayReachTheOrderSizeLimit() {
        createAmpleTraders(A);
        long orderId = placeOrder(A, Side.BUY, 1, 99).orderId();
        assertThat(driver.sendCommand(A, Commands.encodeAmend(orderId, "", parameters.maxOrderLots + 1, 0))
                        .code())
                .isEqualTo(ResultCode.INVALID_QUANTITY);
        assertThat(driver.sendCommand(A, Commands.encodeAmend(orderId, "", parameters.maxOrderLots, 0))
                        .code())
                .isEqualTo(ResultCode.OK);
    }

    @Test
    void depositEndsALiquidationThatAHaltInterrupted() {
        createTrader(A, 1000);
        createAmpleTraders(B);
        driver.createScannedAccounts(10, 5000);
        executeTrade(A, B, 100, 100);
        driver.drainPendingWork();
        reportPrice(1, 94);
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.CANCEL_ONLY));
        driver.drainPendingWork();
        assertThat(driver.sendCommand(A, Commands.encodeWithdraw(1)).code()).isEqualTo(ResultCode.IN_LIQUIDATION);

        driver.depositCash(A, convertToCash(10_000));
        assertThat(driver.sendCommand(A, Commands.encodeWithdraw(1)).code()).isEqualTo(ResultCode.OK);
    }

    @Test
    void deleveragingSpansSeveralSlices() {
        int distantAccountId = 5000;
        driver.createScannedAccounts(10, 4990);
        createTrader(distantAccountId, 1000);
        createAmpleTraders(B);
        executeTrade(distantAccountId, B, 100, 100);
        driver.drainPendingWork();
        driver.takeOutputs();
        reportPrice(1, 85);

        assertThat(driver.drainPendingWork()).isGreaterThanOrEqualTo(3);
        assertThat(takeTrades()).containsExactly("100@85");
        assertThat(getCash(B)).isEqualTo(convertToCash(AMPLE_CASH + 1000));
    }

    @Test
    void depositsStopAtTheBalanceLimit() {
        driver.depositCash(A, BALANCE_LIMIT - 1);
        driver.depositCash(A, 2);
        driver.depositCash(A, 1);
        assertThat(getCash(A)).isEqualTo(BALANCE_LIMIT);
    }

    @Test
    void fundingSettlesInALaterSliceThanItsRate() {
        int distantAccountId = 5000;
        driver.createScannedAccounts(10, 4990);
        createAmpleTraders(A, distantAccountId);
        executeTrade(A, distantAccountId, 3, 100);
        driver.drainPendingWork();
        driver.administerExchange(Commands.encodeSettleFunding(1, 12_501));
        assertThat(getCash(distantAccountId)).isEqualTo(convertToCash(AMPLE_CASH));
        assertThat(driver.queryAccount(distantAccountId).equity()).isEqualTo(convertToCash(AMPLE_CASH) + 3750);

        driver.drainPendingWork();
        assertThat(getCash(distantAccountId)).isEqualTo(convertToCash(AMPLE_CASH) + 3750);
        assertThat(getCash(Limits.INSURANCE_ACCOUNT_ID)).isEqualTo(1);
    }
}
