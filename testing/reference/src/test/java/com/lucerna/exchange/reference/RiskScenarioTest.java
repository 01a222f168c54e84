package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.BalanceEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FundingEventDecoder;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.Output;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Accounting and liquidation failures that other exchanges have had, and the worked examples of the trading rules. */
final class RiskScenarioTest extends ScenarioSupport {
    @ParameterizedTest
    @CsvSource({"60, 110", "110, 60"})
    void marginSumsOverAllMarkets(double firstMark, double secondMark) {
        driver.administerExchange(new MarketParameters(2).encodeCommand(), new MarketParameters(3).encodeCommand());
        reportPrice(2, 100);
        reportPrice(3, 100);
        createTrader(A, 1000);
        createAmpleTraders(B);
        executeTrade(2, A, B, 10, 100);
        executeTrade(3, A, B, 10, 100);
        reportPrice(2, firstMark);
        reportPrice(3, secondMark);

        assertThat(driver.queryAccount(A).equity()).isEqualTo(convertToCash(700));
        assertThat(driver.queryAccount(A).initialMargin()).isEqualTo(convertToCash(170));
        assertThat(placeOrder(A, Side.BUY, 54, 100).code()).isEqualTo(ResultCode.INSUFFICIENT_MARGIN);
        assertThat(placeOrder(A, Side.BUY, 53, 100).code()).isEqualTo(ResultCode.OK);
    }

    @Test
    void flipRealizesOnlyTheClosedLots() {
        createTrader(A, 1000);
        createAmpleTraders(B);
        executeTrade(A, B, 10, 100);
        executeTrade(B, A, 15, 110);
        assertThat(getCash(A)).isEqualTo(convertToCash(1100));
        assertThat(driver.queryAccount(A).positions().next().cost()).isEqualTo(convertToCash(-550));

        executeTrade(A, B, 5, 108);
        assertThat(getCash(A)).isEqualTo(convertToCash(1110));
    }

    @Test
    void feesRoundAgainstTheTrader() {
        parameters.takerFeePpm = 333;
        parameters.makerFeePpm = -111;
        applyParameters();
        createAmpleTraders(A, B);
        executeTrade(A, B, 1, 100.01);

        assertThat(takeMessages(FillEventDecoder.class))
                .extracting(FillEventDecoder::fee)
                .containsExactly(-11_101L, 33_304L);
        assertThat(getCash(Limits.FEE_ACCOUNT_ID)).isEqualTo(22_203);
    }

    @Test
    void marginTiersHaveNoJump() {
        parameters.tiers = List.of(
                new MarketParameters.Tier(0, 40_000), new MarketParameters.Tier(convertToCash(50_000), 100_000));
        applyParameters();
        createAmpleTraders(A, B);
        executeTrade(A, B, 800, 100);

        assertThat(driver.queryAccount(A).initialMargin()).isEqualTo(convertToCash(5000));
        assertThat(driver.queryAccount(A).maintenanceMargin()).isEqualTo(convertToCash(2500));
    }

    @Test
    void fundingRemainderGoesToTheInsuranceFund() {
        parameters.fundingIntervalMs = 3_600_000;
        applyParameters();
        createAmpleTraders(A, B, C, D);
        List.of(B, C, D).forEach(sellerId -> executeTrade(A, sellerId, 1, 100));
        driver.advanceTime(1000);
        reportPrice(1, 100.01);
        driver.takeOutputs();
        driver.advanceTime(3_599_000);
        reportPrice(1, 100.01);

        assertThat(driver.queryMarket(1).fundingRatePpb()).isEqualTo(12_500);
        assertThat(takeMessages(BalanceEventDecoder.class))
                .extracting(BalanceEventDecoder::amount)
                .containsExactly(-3751L, 1250L, 1250L, 1L, 1250L);
        assertThat(getCash(Limits.INSURANCE_ACCOUNT_ID)).isEqualTo(1);
    }

    @Test
    void markAndFundingFollowTheBook() {
        parameters.fundingIntervalMs = 3_600_000;
        parameters.maxBasisPpm = 5000;
        applyParameters();
        createAmpleTraders(A, B);
        placeOrder(A, Side.BUY, 10, 100.30);
        placeOrder(B, Side.SELL, 10, 100.50);
        driver.advanceTime(1000);
        reportPrice(1, 100);
        assertThat(driver.queryMarket(1).markPriceTicks()).isEqualTo(convertToTicks(100.05));

        driver.advanceTime(3_599_000);
        assertThat(driver.queryMarket(1).fundingRatePpb()).isEqualTo(312_500);
    }

    @Test
    void withdrawalLeavesATenthOfTheNotional() {
        parameters.tiers = List.of(new MarketParameters.Tier(0, 20_000));
        applyParameters();
        createTrader(A, 3000);
        createAmpleTraders(B);
        executeTrade(A, B, 1000, 100);
        reportPrice(1, 102);
        assertThat(driver.sendCommand(A, Commands.encodeWithdraw(convertToCash(2900)))
                        .code())
                .isEqualTo(ResultCode.INSUFFICIENT_FUNDS);

        driver.depositCash(A, convertToCash(17_000));
        assertThat(driver.sendCommand(A, Commands.encodeWithdraw(convertToCash(11_800) + 1))
                        .code())
                .isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
        assertThat(driver.sendCommand(A, Commands.encodeWithdraw(convertToCash(11_800)))
                        .value())
                .isEqualTo(convertToCash(11_800));
    }

    @Test
    void oneBadSourceDoesNotMoveTheIndex() {
        parameters.minSourceCount = 3;
        parameters.maxOrderLots = 100;
        parameters.maxPositionLots = 100;
        parameters.marketId = 2;
        parameters.symbol = "M2";
        applyParameters();
        IntStream.rangeClosed(10, 14).forEach(keyId -> createTrader(keyId, 0));
        IntStream.rangeClosed(10, 14).forEach(keyId -> reportPrice(keyId, 2, 9150));
        // Equity equals maintenance margin at a mark of 8,500.
        createTrader(A, 1075);
        createAmpleTraders(B);
        executeTrade(2, A, B, 1, 9150);
        ResultDecoder stop = placeOrder(A, Side.SELL, 1, 8000, order -> {
            order.marketId = 2;
            order.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
            order.triggerPriceTicks = convertToTicks(9000);
        });
        assertThat(stop.status()).isEqualTo(OrderStatus.UNTRIGGERED);
        driver.takeOutputs();

        double[] prices = {9150, 9155, 9160, 9165, 1};
        IntStream.range(0, prices.length).forEach(index -> reportPrice(10 + index, 2, prices[index]));
        assertThat(driver.queryMarket(2).indexPriceTicks()).isEqualTo(convertToTicks(9155));
        assertThat(driver.takeOutputs()).extracting(Output::route).doesNotContain(OutputRecord.ROUTE_ACCOUNT);
        assertThat(getPositionLots(A)).isEqualTo(1);
    }

    @Test
    void liquidationCanCloseTheWholeOpenInterest() {
        createTrader(A, 1000);
        createTrader(B, 50_000);
        driver.depositCash(Limits.INSURANCE_ACCOUNT_ID, convertToCash(5000));
        executeTrade(A, B, 100, 100);
        placeOrder(B, Side.BUY, 100, 89);
        driver.takeOutputs();
        reportPrice(1, 89);
        assertThat(takeTrades()).containsExactly("100@89");
        assertThat(driver.queryExchange().deleverageCount()).isZero();
        assertThat(getCash(A)).isZero();
        assertThat(getCash(B)).isEqualTo(convertToCash(51_100));
        assertThat(getCash(Limits.INSURANCE_ACCOUNT_ID)).isEqualTo(convertToCash(4900));
        assertThat(driver.queryMarket(1).openInterestLots()).isZero();
        assertThat(placeOrder(B, Side.BUY, 1, 91).code()).isEqualTo(ResultCode.OK);
    }

    @Test
    void liquidationStopsAtMaintenanceMargin() {
        parameters.liquidationPenaltyPpm = 10_000;
        applyParameters();
        createTrader(A, 1000);
        createAmpleTraders(B);
        executeTrade(A, B, 100, 100);
        placeOrder(B, Side.BUY, 30, 94);
        placeOrder(B, Side.BUY, 70, 93);
        driver.takeOutputs();
        reportPrice(1, 94);

        assertThat(takeTrades()).containsExactly("30@94");
        assertThat(driver.queryAccount(A).equity()).isEqualTo(convertToCash(371.8));
        assertThat(getCash(Limits.INSURANCE_ACCOUNT_ID)).isEqualTo(convertToCash(28.2));
    }

    @Test
    void deleveragingIsAtTheBankruptcyPriceUnderRulesVersion2() {
        executor.setRulesVersion(2);
        reportPrice(1, 10);
        createTrader(A, 1000);
        createTrader(B, 600);
        createTrader(C, 9000);
        createTrader(D, 10_000);
        driver.depositCash(Limits.INSURANCE_ACCOUNT_ID, convertToCash(500));
        executeTrade(B, A, 600, 10);
        executeTrade(C, A, 400, 10);
        executeTrade(C, D, 500, 10);
        driver.takeOutputs();
        reportPrice(1, 14);

        assertThat(takeTrades()).containsExactly("600@11", "400@11");
        assertThat(Stream.of(A, B, C, D).map(this::getPositionLots)).containsExactly(0L, 0L, 500L, -500L);
        assertThat(getCash(A)).isZero();
        assertThat(getCash(D)).isEqualTo(convertToCash(10_000));
        assertThat(getCash(Limits.INSURANCE_ACCOUNT_ID)).isEqualTo(convertToCash(500));
    }

    @Test
    void haltPausesLiquidationsTriggersAndFundingSamples() {
        parameters.fundingIntervalMs = 3_600_000;
        applyParameters();
        // Equity equals maintenance margin at a mark of 95.
        createTrader(A, 1075);
        createAmpleTraders(B);
        reportPrice(1, 101);
        executeTrade(A, B, 100, 101);
        placeSellStop(A, 100, 96);
        long bidId = placeOrder(B, Side.BUY, 100, 100).orderId();
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.HALTED));
        driver.takeOutputs();

        driver.advanceTime(1000);
        reportPrice(1, 90);
        driver.advanceTime(1000);
        reportPrice(1, 99);
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.CANCEL_ONLY));
        assertThat(placeOrder(B, Side.BUY, 1, 99).code()).isEqualTo(ResultCode.MARKET_MODE);
        assertThat(driver.sendCommand(B, Commands.encodeCancel(bidId, "")).code())
                .isEqualTo(ResultCode.OK);
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));
        driver.advanceTime(3_600_000);

        assertThat(takeMessages(FundingEventDecoder.class)).isEmpty();
        assertThat(getPositionLots(A)).isEqualTo(100);
        assertThat(driver.queryAccount(A).openOrderCount()).isEqualTo(1);
    }

    @Test
    void staleIndexPausesLiquidationUntilTheNextReport() {
        parameters.indexTimeoutMs = 5000;
        applyParameters();
        createTrader(A, 1000);
        createAmpleTraders(B);
        executeTrade(A, B, 100, 100);
        driver.advanceTimeWithoutOutage(5001);
        parameters.tiers = List.of(new MarketParameters.Tier(0, 500_000));
        applyParameters();
        assertThat(getPositionLots(A)).isEqualTo(100);

        reportPrice(1, 100);
        assertThat(getPositionLots(A)).isZero();
        assertThat(getCash(A)).isEqualTo(convertToCash(1000));
    }

    @Test
    void stopFiresOnTheMarkAndNotOnATrade() {
        createAmpleTraders(A, B, C);
        executeTrade(A, B, 10, 100);
        placeSellStop(A, 10, 96);
        executeTrade(B, C, 1, 90);
        placeOrder(B, Side.BUY, 10, 95);
        assertThat(getPositionLots(A)).isEqualTo(10);

        reportPrice(1, 96);
        assertThat(getPositionLots(A)).isZero();
    }
}
