package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.MarketParameters;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ways in which traders could take other accounts' money under rules version 2, and the settlement of a market. */
final class SolvencyScenarioTest extends ScenarioSupport {
    private static final int FUND = Limits.INSURANCE_ACCOUNT_ID;
    private static final int LAST = 50_000;

    @ParameterizedTest
    @EnumSource(names = {"OPEN", "POST_ONLY", "CANCEL_ONLY", "HALTED"})
    void oneLotInAMarketThatIsNotLiveDoesNotPreventLiquidation(MarketMode mode) {
        listSecondMarket();
        createTrader(A, 10_100);
        createTrader(B, 10_100);
        executeTrade(2, A, B, 1, 100);
        executeTrade(A, B, 1000, 100);
        driver.administerExchange(Commands.encodeMarketMode(2, mode));
        driver.advanceTimeWithoutOutage(mode == MarketMode.OPEN ? 5001 : 0);
        for (int price = 99; price >= 70; price--) {
            reportPrice(1, price);
        }
        assertThat(driver.queryMarket(1).openInterestLots()).isZero();
        assertThat(driver.queryMarket(2).openInterestLots()).isEqualTo(1);
        assertThat(getCash(A)).isEqualTo(convertToCash(4100));
        assertThat(getCash(B)).isEqualTo(convertToCash(16_100));
    }

    @ParameterizedTest
    @CsvSource({"20000, 10000, 2500, 1000", "40000, 5000, 3333, 10000"})
    void liquidationIntoAColludersBidDoesNotDrainTheFund(
            int initialMarginPpm, long positionLots, long soldLots, int fundingRatePpb) {
        parameters.tiers = List.of(new MarketParameters.Tier(0, initialMarginPpm));
        applyParameters();
        driver.depositCash(FUND, convertToCash(100_000));
        createTrader(A, 20_000);
        createTrader(B, 22_000);
        executeTrade(A, B, positionLots, 100);
        placeOrder(B, Side.BUY, positionLots, 95);
        // This leaves only the maintenance margin, and a tiny funding payment then starts the liquidation.
        assertThat(placeOrder(A, Side.SELL, soldLots, 95).filledLots()).isEqualTo(soldLots);
        driver.administerExchange(Commands.encodeSettleFunding(1, fundingRatePpb));
        driver.drainPendingWork();
        assertThat(getPositionLots(A)).isZero();
        assertThat(getCash(A) + getCash(B)).isEqualTo(convertToCash(42_000));
        assertThat(getCash(FUND)).isEqualTo(convertToCash(100_000));
    }

    @Test
    void fundPaysForTheDeficitOfAPriceGapAndAsMuchSlippageUnderRulesVersion3() {
        executor.setRulesVersion(RulesVersion.V3);
        createTrader(A, 1000);
        createAmpleTraders(B);
        driver.depositCash(FUND, convertToCash(5000));
        executeTrade(A, B, 100, 100);
        placeOrder(B, Side.BUY, 60, 88);
        placeOrder(B, Side.BUY, 40, 87.99);
        driver.takeOutputs();
        reportPrice(1, 89);
        assertThat(takeTrades()).containsExactly("60@88", "40@89");
        assertThat(getCash(A)).isZero();
        assertThat(getCash(FUND)).isEqualTo(convertToCash(4840));
    }

    @Test
    void fundPaysForTheDeficitOfAPriceGapButNotForSlippage() {
        createTrader(A, 1000);
        createAmpleTraders(B);
        driver.depositCash(FUND, convertToCash(5000));
        executeTrade(A, B, 100, 100);
        placeOrder(B, Side.BUY, 60, 89);
        placeOrder(B, Side.BUY, 40, 88.99);
        driver.takeOutputs();
        reportPrice(1, 89);
        assertThat(takeTrades()).containsExactly("60@89", "40@89");
        assertThat(getCash(A)).isZero();
        assertThat(driver.queryExchange().deleverageCount()).isEqualTo(1);
        assertThat(getCash(FUND)).isEqualTo(convertToCash(4900));
    }

    @Test
    void deficitFallsOnTheWinnersOfTheMarketThatMoved() {
        listSecondMarket();
        createTrader(A, 20_100);
        createTrader(B, 10_100);
        createTrader(C, 10_100);
        createTrader(D, 5000);
        executeTrade(A, B, 1000, 100);
        executeTrade(2, A, C, 1000, 100);
        reportPrice(1, 50);
        driver.drainPendingWork();
        assertThat(Stream.of(A, B, C, FUND).map(this::getCash))
                .containsExactly(0L, convertToCash(30_200), convertToCash(10_100), 0L);
        assertThat(List.of(withdrawCash(B, 30_200), withdrawCash(C, 10_100), withdrawCash(D, 5000)))
                .containsOnly(ResultCode.OK);
    }

    @Test
    void haircutIsProportionalToTheGains() {
        reportPrice(1, 10);
        createTrader(A, 1000);
        createTrader(B, 600);
        createTrader(C, 9000);
        createTrader(D, 10_000);
        driver.depositCash(FUND, convertToCash(1000));
        executeTrade(B, A, 600, 10);
        executeTrade(C, A, 400, 10);
        executeTrade(C, D, 500, 10);
        driver.takeOutputs();
        reportPrice(1, 14);
        assertThat(takeTrades()).containsExactly("600@14", "400@14");
        assertThat(Stream.of(A, B, C, D).map(this::getPositionLots)).containsExactly(0L, 0L, 500L, -500L);
        assertThat(Stream.of(A, B, C, D, FUND).map(this::getCash))
                .containsExactly(
                        0L,
                        convertToCash(600 + 2400 - 1000),
                        convertToCash(9000 + 1600 - 1500),
                        convertToCash(10_000),
                        convertToCash(500));
    }

    @Test
    void winnerCannotWithdrawAGainBeforeTheScanFindsTheDeficit() {
        driver.createScannedAccounts(10, 10_000);
        createTrader(LAST, 10_000);
        createTrader(B, 10_000);
        createTrader(C, 10_000);
        executeTrade(LAST, B, 1000, 100);
        reportPrice(1, 50);
        executeTrade(B, C, 1000, 50);
        assertThat(getCash(B)).isEqualTo(convertToCash(60_000));
        assertThat(withdrawCash(B, 10_000.01)).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
        assertThat(withdrawCash(B, 10_000)).isEqualTo(ResultCode.OK);
        driver.drainPendingWork();
        assertThat(getCash(LAST)).isZero();
        assertThat(List.of(withdrawCash(B, 10_000), withdrawCash(C, 10_000))).containsOnly(ResultCode.OK);
    }

    @Test
    void positionAtAStalePriceGetsNoLeverage() {
        listSecondMarket();
        createTrader(A, 12_000);
        createAmpleTraders(B);
        executeTrade(2, A, B, 100, 100);
        assertThat(driver.queryAccount(A).withdrawable()).isEqualTo(convertToCash(11_000));
        driver.advanceTimeWithoutOutage(5001);
        assertThat(withdrawCash(A, 2000.01)).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
        assertThat(withdrawCash(A, 1000)).isEqualTo(ResultCode.OK);
        placeOrder(B, Side.SELL, 100, 100, order -> order.marketId = 2);
        assertThat(placeOrder(A, Side.BUY, 11, 100, order -> order.marketId = 2).filledLots())
                .isZero();
        assertThat(placeOrder(A, Side.BUY, 10, 100, order -> order.marketId = 2).filledLots())
                .isEqualTo(10);
    }

    @Test
    void collateralOfAHaltedPositionCannotLeaveThroughAnotherMarket() {
        listSecondMarket();
        createTrader(A, 5000);
        createAmpleTraders(B);
        executeTrade(2, A, B, 100, 100);
        executeTrade(A, B, 1, 100);
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.HALTED));
        placeOrder(B, Side.SELL, 50, 150);
        assertThat(placeOrder(A, Side.BUY, 50, 150).filledLots()).isZero();
        executeTrade(B, A, 1, 100);
        assertThat(getCash(A)).isEqualTo(convertToCash(5000));
    }

    @Test
    void collateralOfAStalePositionCannotLeaveThroughAPartialClose() {
        listSecondMarket();
        createTrader(A, 3000);
        createAmpleTraders(B);
        executeTrade(2, A, B, 100, 100);
        driver.advanceTimeWithoutOutage(5001);

        assertThat(sellToColluder(2, 50, 50)).isZero();
        assertThat(sellToColluder(2, 50, 94.99)).isZero();
        assertThat(sellToColluder(2, 50, 95)).isEqualTo(50);
    }

    @Test
    void collateralOfAStalePositionCannotLeaveThroughARoundTripInALiveMarket() {
        listSecondMarket();
        createTrader(A, 10_500);
        createAmpleTraders(B);
        executeTrade(2, A, B, 100, 100);
        driver.advanceTimeWithoutOutage(5001);
        executeTrade(A, B, 100, 100);

        assertThat(sellToColluder(1, 100, 50)).isZero();
        assertThat(withdrawCash(A, 0.01)).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
        assertThat(sellToColluder(1, 100, 95)).isEqualTo(100);

        placeOrder(B, Side.SELL, 1, 100);
        assertThat(placeOrder(A, Side.BUY, 1, 100).filledLots()).isZero();
        assertThat(getCash(A)).isEqualTo(convertToCash(10_000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marginOfALivePositionCannotLeaveAnAccountWithAStalePosition(boolean isMaker) {
        openLiveAndStalePositions();
        placeOrder(isMaker ? A : B, isMaker ? Side.SELL : Side.BUY, 1000, 95);
        placeOrder(isMaker ? B : A, isMaker ? Side.BUY : Side.SELL, 1000, 95);
        assertThat(driver.queryAccount(A).equity()).isEqualTo(convertToCash(11_000));
        driver.sendCommand(B, Commands.encodeMassCancel(0, SideFilter.BOTH));
        assertThat(sellToColluder(1, 1000, 99)).isEqualTo(1000);
    }

    @Test
    void accountWithoutFullCollateralClosesOnlyIfTheOtherPartyGainsNothing() {
        parameters.takerFeePpm = 500;
        parameters.makerFeePpm = -100;
        openLiveAndStalePositions();
        reportPrice(1, 98);
        applyParameters();
        assertThat(sellToColluder(1, 10, 98)).isZero();
        assertThat(sellToColluder(1, 10, 98.01)).isEqualTo(10);
    }

    @Test
    void accountUnderItsMarginClosesEachOfSeveralPositionsNearTheMark() {
        driver.administerExchange(new MarketParameters(2).encodeCommand());
        reportPrice(2, 100);
        createTrader(A, 2000);
        createAmpleTraders(B);
        executeTrade(A, B, 100, 100);
        executeTrade(2, A, B, 100, 100);
        driver.advanceTime(5000);
        reportPrice(1, 92);
        reportPrice(2, 92);

        assertThat(sellToColluder(1, 100, 91.99)).isEqualTo(100);
        assertThat(sellToColluder(2, 100, 91.99)).isEqualTo(100);
    }

    @Test
    void accountUnderItsMarginClosesALivePositionBesideOneHaltedLot() {
        driver.administerExchange(new MarketParameters(2).encodeCommand());
        driver.administerExchange(new MarketParameters(3).encodeCommand());
        reportPrice(2, 100);
        reportPrice(3, 100);
        createTrader(A, 2010);
        createAmpleTraders(B);
        executeTrade(A, B, 100, 100);
        executeTrade(2, A, B, 100, 100);
        executeTrade(3, A, B, 1, 100);
        driver.administerExchange(Commands.encodeMarketMode(3, MarketMode.HALTED));
        driver.advanceTime(5000);
        reportPrice(1, 92);
        reportPrice(2, 92);

        assertThat(sellToColluder(1, 100, 91.99)).as("closed lots").isEqualTo(100);
    }

    /** The equity is 400, so a liquidation of either position could lose 200, which is 2 for each lot. */
    @ParameterizedTest
    @ValueSource(longs = {1, 100})
    void accountUnderItsMarginClosesAtAnyPriceThatALiquidationWouldAccept(long lots) {
        driver.administerExchange(new MarketParameters(2).encodeCommand());
        reportPrice(2, 100);
        createTrader(A, 2000);
        createAmpleTraders(B);
        executeTrade(A, B, 100, 100);
        executeTrade(2, A, B, 100, 100);
        driver.advanceTime(5000);
        reportPrice(1, 92);
        reportPrice(2, 92);
        assertThat(sellToColluder(1, lots, 89.99)).isZero();
        assertThat(sellToColluder(1, lots, 90)).isEqualTo(lots);
        assertThat(sellToColluder(2, lots, 90)).isEqualTo(lots);
    }

    @Test
    void accountClosesEachOfTwoStalePositionsNearTheMark() {
        parameters.indexTimeoutMs = 5000;
        applyParameters();
        openLiveAndStalePositions();

        assertThat(sellToColluder(2, 100, 99)).isZero();
        assertThat(sellToColluder(2, 100, 99.99)).isEqualTo(100);
        assertThat(sellToColluder(1, 1000, 99.99)).isEqualTo(1000);
    }

    @Test
    void liquidationPassesNoCollateralOfAStalePositionToABid() {
        openLiveAndStalePositions();
        placeOrder(B, Side.BUY, 1000, 90);
        driver.takeOutputs();
        reportPrice(1, 94);
        assertThat(takeTrades()).containsExactly("1000@94");
        assertThat(getCash(A)).isEqualTo(convertToCash(5000));
    }

    @Test
    @ExpectedFailure(bug = "kb03", message = "equity of both accounts")
    void oneOwnerOfBothSidesGainsNothingFromAPriceGap() {
        driver.depositCash(FUND, convertToCash(15_000));
        createTrader(A, 10_000);
        createTrader(B, 10_000);
        executeTrade(A, B, 1000, 100);
        reportPrice(1, 75);
        driver.drainPendingWork();
        assertThat(getCash(A) + getCash(B)).as("equity of both accounts").isEqualTo(convertToCash(20_000));
    }

    @Test
    void markOfAHaltedMarketMovesOnlyWhenItReopens() {
        createTrader(A, 1000);
        createTrader(B, 1000);
        executeTrade(A, B, 100, 100);
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.HALTED));
        reportPrice(1, 50);
        assertThat(driver.queryAccount(B).equity()).isEqualTo(convertToCash(1000));
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));
        driver.drainPendingWork();
        assertThat(driver.queryMarket(1).markPriceTicks()).isEqualTo(convertToTicks(50));
        assertThat(Stream.of(A, B).map(this::getCash)).containsExactly(0L, convertToCash(2000));
    }

    @Test
    void settlementClosesEveryPositionAndOrderAndDelistsTheMarket() {
        createTrader(A, 1000);
        createTrader(B, 5000);
        driver.createScannedAccounts(10, 10_000);
        createTrader(LAST, 5000);
        createTrader(C, 5000);
        executeTrade(A, LAST, 100, 100);
        executeTrade(B, LAST, 50, 100);
        placeOrder(C, Side.BUY, 5, 99);
        placeSellStop(B, 50, 90);
        driver.takeOutputs();
        driver.administerExchange(Commands.encodeSettleMarket(1, convertToTicks(80)));
        assertThatThrownBy(() -> driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN)))
                .hasMessageContaining("MARKET_MODE");
        reportPrice(1, 120);
        driver.drainPendingWork();
        driver.administerExchange(Commands.encodeMarketMode(0, MarketMode.OPEN));
        assertThat(takeCancelReasons()).containsExactly(OrderReason.DELISTING, OrderReason.DELISTING);
        assertThat(Stream.of(A, B, LAST).map(this::getCash))
                .containsExactly(0L, convertToCash(4000), convertToCash(7000));
        assertThat(driver.queryMarket(1).mode()).isEqualTo(MarketMode.DELISTED);
        assertThat(placeOrder(C, Side.BUY, 1, 80).code()).isEqualTo(ResultCode.MARKET_MODE);

        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));
        assertThat(placeOrder(C, Side.BUY, 1, 80).code()).isEqualTo(ResultCode.NO_MARK_PRICE);
        reportPrice(1, 120);
        assertThat(placeOrder(C, Side.BUY, 1, 120).code()).isEqualTo(ResultCode.OK);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 16, 60})
    void oneLotBidsDoNotChangeTheFundingRate(int bidCount) {
        parameters.fundingIntervalMs = 3_600_000;
        parameters.impactNotional = convertToCash(10_000);
        applyParameters();
        createAmpleTraders(A, B);
        placeOrder(A, Side.BUY, 1000, 101);
        sendCommands(
                B,
                bidCount,
                index -> createOrder(Side.BUY, 1, 101.01 + index * 0.01).encodeCommand());
        driver.advanceTime(1000);
        reportPrice(1, 100);
        driver.advanceTime(3_599_000);
        assertThat(driver.queryMarket(1).fundingRatePpb()).isEqualTo(1_187_500);
    }

    private void listSecondMarket() {
        var second = new MarketParameters(2);
        second.indexTimeoutMs = 5000;
        driver.administerExchange(second.encodeCommand());
        reportPrice(2, 100);
    }

    /** Leaves A with an equity of 11,000, a stale position of 10,000 in market 2, and a live one of 100,000. */
    private void openLiveAndStalePositions() {
        listSecondMarket();
        createTrader(A, 11_000);
        createAmpleTraders(B);
        executeTrade(2, A, B, 100, 100);
        executeTrade(A, B, 1000, 100);
        driver.advanceTimeWithoutOutage(5001);
    }

    /** Returns the lots that A sells into a new bid of B. */
    private long sellToColluder(int marketId, long lots, double price) {
        placeOrder(B, Side.BUY, lots, price, order -> order.marketId = marketId);
        return placeOrder(A, Side.SELL, lots, price, order -> order.marketId = marketId)
                .filledLots();
    }

    private ResultCode withdrawCash(int accountId, double amount) {
        return driver.sendCommand(accountId, Commands.encodeWithdraw(convertToCash(amount)))
                .code();
    }
}
