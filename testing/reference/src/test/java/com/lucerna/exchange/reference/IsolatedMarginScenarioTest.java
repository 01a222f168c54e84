package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.MarginEventDecoder;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.QueryErrorDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.OwnerCommands;
import com.lucerna.exchange.reference.driver.Queries;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Chosen leverage and isolated margin, at an initial margin rate of 10% and without fees unless stated. */
final class IsolatedMarginScenarioTest extends ScenarioSupport {
    @BeforeEach
    void createTraders() {
        createTrader(A, 10_000);
        createAmpleTraders(B);
    }

    @Test
    void leverageRaisesTheInitialMarginButNotTheMaintenanceMargin() {
        assertThat(setLeverage(A, 11)).isEqualTo(ResultCode.INVALID_PARAMETER);
        assertThat(setLeverage(A, -1)).isEqualTo(ResultCode.INVALID_PARAMETER);
        assertThat(setLeverage(A, 2)).isEqualTo(ResultCode.OK);
        assertThat(placeOrder(A, Side.BUY, 201, 100).code()).isEqualTo(ResultCode.INSUFFICIENT_MARGIN);
        executeTrade(A, B, 150, 100);
        assertThat(driver.queryAccount(A).initialMargin()).isEqualTo(convertToCash(7_500));
        assertThat(driver.queryAccount(A).maintenanceMargin()).isEqualTo(convertToCash(750));
        assertThat(driver.queryAccount(A).withdrawable()).isEqualTo(convertToCash(2_500));
        assertThat(setLeverage(A, 1)).isEqualTo(ResultCode.INSUFFICIENT_MARGIN);
        assertThat(setLeverage(A, 0)).isEqualTo(ResultCode.OK);
        assertThat(driver.queryAccount(A).initialMargin()).isEqualTo(convertToCash(1_500));
    }

    @Test
    void aGapCostsOnlyTheIsolatedMargin() {
        driver.depositCash(Limits.INSURANCE_ACCOUNT_ID, convertToCash(100_000));
        isolateMarket(A, 3);
        executeTrade(A, B, 30, 100);
        assertThat(getIsolatedCash(A)).isEqualTo(convertToCash(1_000));
        // This order is due before the scan finds the deficit, and must not draw cash that would pay it.
        placeOrder(A, Side.BUY, 1, 0, order -> {
            order.isMarket = true;
            order.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
            order.triggerPriceTicks = convertToTicks(60);
        });
        placeOrder(B, Side.SELL, 1, 52);
        reportPrice(1, 50);
        driver.drainPendingWork();
        assertThat(getPositionLots(A)).isZero();
        assertThat(getCash(A)).isEqualTo(convertToCash(9_000));
        assertThat(driver.queryAccount(A).withdrawable()).isEqualTo(convertToCash(9_000));
        assertThat(driver.queryExchange().insuranceCash()).isEqualTo(convertToCash(99_500));
    }

    @Test
    void aCrossLiquidationSparesTheIsolatedPositionAndItsOrders() {
        isolateMarket(A, 2);
        executeTrade(A, B, 20, 100);
        placeSellStop(A, 20, 80);
        driver.administerExchange(new MarketParameters(2).encodeCommand());
        reportPrice(2, 100);
        executeTrade(2, A, B, 800, 100);
        reportPrice(2, 50);
        driver.drainPendingWork();
        assertThat(driver.queryExchange().bankruptcyCount()).isEqualTo(1);
        assertThat(getPositionLots(A)).isEqualTo(20);
        assertThat(getIsolatedCash(A)).isEqualTo(convertToCash(1_000));
        assertThat(driver.queryAccount(A).openOrderCount()).isEqualTo(1);
    }

    @Test
    void marginFollowsOrdersAndThePosition() {
        isolateMarket(A, 5);
        long orderId = placeOrder(A, Side.BUY, 10, 90).orderId();
        assertThat(getIsolatedCash(A)).isEqualTo(convertToCash(200));
        assertThat(setMode(A, MarginMode.CROSS)).isEqualTo(ResultCode.ORDERS_OPEN);
        driver.sendCommand(A, Commands.encodeAmend(orderId, "", 20, 0));
        assertThat(getIsolatedCash(A)).isEqualTo(convertToCash(400));
        placeOrder(B, Side.SELL, 15, 90);
        driver.sendCommand(A, Commands.encodeMassCancel(0, SideFilter.BOTH));
        assertThat(getIsolatedCash(A)).as("a fifth of the cost").isEqualTo(convertToCash(270));
        assertThat(setMode(A, MarginMode.CROSS)).isEqualTo(ResultCode.POSITION_OPEN);
        assertThat(setLeverage(A, 4)).isEqualTo(ResultCode.POSITION_OPEN);
        executeTrade(B, A, 5, 100);
        assertThat(getIsolatedCash(A)).isEqualTo(convertToCash(180));
        executeTrade(B, A, 10, 100);
        assertThat(getIsolatedCash(A)).isZero();
        assertThat(driver.queryAccount(A).withdrawable()).isEqualTo(convertToCash(10_150));
        assertThat(setMode(A, MarginMode.CROSS)).isEqualTo(ResultCode.OK);
    }

    @Test
    void aMarketOrderKeepsOnlyItsMarginAndARejectedOneMovesNothing() {
        parameters.takerFeePpm = 500;
        applyParameters();
        isolateMarket(A, 10);
        placeOrder(B, Side.SELL, 2_000, 100);
        driver.takeOutputs();
        assertThat(placeOrder(A, Side.BUY, 1_000, 0, order -> order.isMarket = true)
                        .code())
                .isEqualTo(ResultCode.INSUFFICIENT_MARGIN);
        assertThat(takeMessages(MarginEventDecoder.class)).isEmpty();
        assertThat(placeOrder(A, Side.BUY, 990, 0, order -> order.isMarket = true)
                        .filledLots())
                .isEqualTo(990);
        assertThat(getIsolatedCash(A)).isEqualTo(convertToCash(9_900));
    }

    @Test
    void aRestingOrderAtTheHighestLeverageTradesAfterTheMarkHasPassedIt() {
        isolateMarket(A, 10);
        placeOrder(A, Side.BUY, 10, 100);
        reportPrice(1, 97);
        assertThat(placeOrder(B, Side.SELL, 10, 100).filledLots()).isEqualTo(10);
    }

    @Test
    void addedMarginStaysUntilThePositionCloses() {
        isolateMarket(A, 5);
        assertThat(adjustMargin(A, 50)).isEqualTo(ResultCode.MARGIN_MODE);
        executeTrade(A, B, 10, 100);
        assertThat(adjustMargin(A, 9_801)).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
        assertThat(adjustMargin(A, 50)).isEqualTo(ResultCode.OK);
        assertThat(setLeverage(A, 10)).isEqualTo(ResultCode.OK);
        placeSellStop(A, 10, 80);
        assertThat(getIsolatedCash(A)).isEqualTo(convertToCash(250));
        assertThat(adjustMargin(A, -151)).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
        assertThat(adjustMargin(A, -20)).isEqualTo(ResultCode.OK);
        executeTrade(B, A, 10, 100);
        assertThat(getIsolatedCash(A)).isZero();
    }

    @Test
    void aRepeatedAdjustmentMovesNothing() {
        isolateMarket(A, 5);
        executeTrade(A, B, 10, 100);
        assertThat(adjustMargin(A, 5_000, "first")).isEqualTo(ResultCode.OK);
        assertThat(adjustMargin(A, -20, "second")).isEqualTo(ResultCode.OK);
        assertThat(adjustMargin(A, -20, "second")).isEqualTo(ResultCode.OK);
        ResultDecoder repeat = driver.sendCommand(A, Commands.encodeAdjustMargin(1, convertToCash(5_000), "first"));
        assertThat(repeat.value()).as("the first result's value").isEqualTo(convertToCash(5_200));
        assertThat(adjustMargin(A, 1, "first")).isEqualTo(ResultCode.ALREADY_EXISTS);
        assertThat(adjustMargin(A, 1, "a b")).isEqualTo(ResultCode.INVALID_PARAMETER);
        assertThat(getIsolatedCash(A)).isEqualTo(convertToCash(5_180));
    }

    @Test
    void aGainReturnsOnlyAfterItsHold() {
        isolateMarket(A, 2);
        executeTrade(A, B, 10, 100);
        placeOrder(B, Side.BUY, 10, 104);
        driver.takeOutputs();
        driver.executeInputs(
                driver.encodeNextRequests(ORACLE, List.of(Commands.encodePriceReport(Map.of(1, convertToTicks(104))))),
                driver.encodeNextRequests(
                        A,
                        List.of(
                                createOrder(Side.SELL, 10, 104).encodeCommand(),
                                Commands.encodeWithdraw(convertToCash(10_001)))));
        driver.drainPendingWork();
        List<Output> outputs = driver.takeOutputs();
        assertThat(Output.selectMessages(outputs, ResultDecoder.class).getLast().code())
                .isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
        assertThat(Output.selectMessages(outputs, MarginEventDecoder.class))
                .extracting(MarginEventDecoder::amount)
                .containsExactly(convertToCash(-500), convertToCash(-40));
    }

    @ParameterizedTest
    @EnumSource(names = {"HALTED", "CANCEL_ONLY"})
    void theMarginOfAnOrderCancelledInAPauseReturnsAfterIt(MarketMode mode) {
        isolateMarket(A, 5);
        executeTrade(A, B, 10, 100);
        placeOrder(A, Side.BUY, 100, 99);
        driver.administerExchange(Commands.encodeMarketMode(1, mode));
        driver.drainPendingWork();
        driver.sendCommand(A, Commands.encodeMassCancel(0, SideFilter.BOTH));
        driver.drainPendingWork();
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));
        reportPrice(1, 100);
        driver.drainPendingWork();
        assertThat(getIsolatedCash(A)).isEqualTo(convertToCash(200));
    }

    @Test
    void theMarginOfAnOrderCancelledAfterAnOutageReturnsWithTheNextPrice() {
        isolateMarket(A, 5);
        executeTrade(A, B, 10, 100);
        placeOrder(A, Side.BUY, 100, 99);
        driver.advanceTime(600_000);
        driver.drainPendingWork();
        driver.sendCommand(A, Commands.encodeMassCancel(0, SideFilter.BOTH));
        driver.drainPendingWork();
        reportPrice(1, 100);
        driver.drainPendingWork();
        assertThat(getIsolatedCash(A)).isEqualTo(convertToCash(200));
    }

    @Test
    void theCashLeftByALiquidationReturns() {
        isolateMarket(A, 10);
        executeTrade(A, B, 10, 100);
        for (int price = 99; price >= 95; price--) {
            reportPrice(1, price);
            driver.drainPendingWork();
        }
        placeOrder(B, Side.BUY, 10, 94.5);
        reportPrice(1, 94.5);
        driver.drainPendingWork();
        assertThat(getPositionLots(A)).isZero();
        assertThat(getIsolatedCash(A)).isZero();
        assertThat(getCash(A)).isGreaterThan(convertToCash(9_900));
    }

    @Test
    void thePositionLimitOfAnOwnerCountsIsolatedPositions() {
        parameters.maxOrderLots = 10;
        parameters.maxPositionLots = 10;
        applyParameters();
        driver.administerExchange(Commands.encodeIssueKey(20, A, OwnerCommands.OWNER_SCOPES));
        driver.logInKey(20, false);
        int subAccountId = (int) driver.sendCommand(20, OwnerCommands.encodeCreateSubAccount("second", 0))
                .value();
        driver.administerExchange(Commands.encodeIssueKey(30, subAccountId, ExchangeDriver.TRADER_SCOPES));
        driver.logInKey(30, false);
        driver.depositCash(A, convertToCash(10_000));
        driver.sendCommand(20, OwnerCommands.encodeTransfer(A, subAccountId, convertToCash(10_000), ""));
        isolateMarket(A, 2);
        isolateMarket(30, 2);
        executeTrade(A, B, 6, 100);
        assertThat(placeOrder(30, Side.BUY, 5, 100).code()).isEqualTo(ResultCode.POSITION_LIMIT_EXCEEDED);
        assertThat(placeOrder(30, Side.BUY, 4, 100).code()).isEqualTo(ResultCode.OK);
    }

    @Test
    void manyOwnersOnBothSidesOfAGapAreBoundedByTheLimitsOfTheMarket() {
        parameters.maxOpenInterestLots = 1_000;
        applyParameters();
        driver.depositCash(Limits.INSURANCE_ACCOUNT_ID, convertToCash(10_000));
        List<Integer> accountIds = IntStream.range(100, 122).boxed().toList();
        driver.createTraders(accountIds, convertToCash(1_500));
        accountIds.forEach(accountId -> isolateMarket(accountId, 10));
        for (int accountId = 100; accountId < 120; accountId += 2) {
            executeTrade(accountId, accountId + 1, 100, 100);
        }
        assertThat(placeOrder(120, Side.BUY, 1, 100).code()).isEqualTo(ResultCode.POSITION_LIMIT_EXCEEDED);
        reportPrice(1, 50);
        driver.drainPendingWork();
        assertThat(driver.queryExchange().insuranceCash())
                .as("half of the fund")
                .isEqualTo(convertToCash(5_000));
        assertThat(accountIds.stream()
                        .mapToLong(id -> driver.queryAccount(id).withdrawable())
                        .sum())
                .isEqualTo(convertToCash(22 * 1_500 + 5_000));
    }

    @Test
    void manyOwnersDrawOnlyTheDefaultCapThroughRepeatedGaps() {
        driver.depositCash(Limits.INSURANCE_ACCOUNT_ID, convertToCash(10_000));
        List<Integer> accountIds = IntStream.range(100, 220).boxed().toList();
        driver.createTraders(accountIds, convertToCash(1_500));
        accountIds.forEach(accountId -> isolateMarket(accountId, 10));
        for (int gapIndex = 0, price = 100; gapIndex < 3; gapIndex++) {
            for (int accountId = 100 + 40 * gapIndex; accountId < 140 + 40 * gapIndex; accountId += 2) {
                executeTrade(accountId, accountId + 1, 9_000 / price, price);
            }
            price /= 2;
            reportPrice(1, price);
            driver.drainPendingWork();
            assertThat(driver.queryExchange().bankruptcyCount()).isEqualTo(20L * (gapIndex + 1));
            assertThat(driver.queryExchange().insuranceCash()).isEqualTo(convertToCash(5_000));
        }
    }

    @Test
    void noInputNamesAnIsolatedAccount() {
        isolateMarket(A, 2);
        int isolatedId = Limits.MAX_ACCOUNT_ID + 1;
        assertThat(executor.answerQuery(isolatedId, Queries.ACCOUNT)
                        .decodeAs(QueryErrorDecoder.class)
                        .code())
                .isEqualTo(ResultCode.UNKNOWN_ACCOUNT);
        assertThat(driver.tryAdminister(Commands.encodeIssueKey(20, isolatedId, ExchangeDriver.TRADER_SCOPES))
                        .code())
                .isEqualTo(ResultCode.UNKNOWN_ACCOUNT);
        driver.depositCash(isolatedId, 1);
        assertThat(getIsolatedCash(A)).isZero();
        assertThat(driver.queryExchange().nextAccountId()).isEqualTo(ORACLE + 1);
        assertThat(executor.getMinRulesVersion()).isEqualTo(RulesVersion.V5);
    }

    @Test
    void followsTheHoldersOpenOrderLimit() {
        driver.administerExchange(Commands.encodeSetAccount(A, 2, 0));
        isolateMarket(A, 10);
        driver.administerExchange(Commands.encodeSetAccount(A, 4, 0));
        assertThat(sendCommands(A, 5, _ -> createOrder(Side.BUY, 1, 90).encodeCommand()))
                .endsWith(ResultCode.OK, ResultCode.LIMIT_EXCEEDED);
    }

    @Test
    void aFlipReturnsTheAddedMargin() {
        isolateMarket(A, 10);
        executeTrade(A, B, 100, 100);
        assertThat(adjustMargin(A, 5_000)).isEqualTo(ResultCode.OK);
        executeTrade(B, A, 200, 100);
        assertThat(getIsolatedCash(A)).isEqualTo(convertToCash(1_000));
    }

    @ParameterizedTest(name = "crossLots={0}")
    @ValueSource(ints = {1, 200})
    void aStopOutlastsTheHaltOfAnotherMarket(int crossLots) {
        isolateMarket(A, 10);
        driver.administerExchange(new MarketParameters(2).encodeCommand());
        reportPrice(2, 100);
        executeTrade(2, A, B, crossLots, 100);
        placeOrder(A, Side.BUY, 10, 0, order -> {
            order.isMarket = true;
            order.triggerKind = TriggerKind.MARK_AT_OR_ABOVE;
            order.triggerPriceTicks = convertToTicks(101);
        });
        placeOrder(B, Side.SELL, 10, 101);
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.HALTED));
        reportPrice(1, 101);
        assertThat(describeBook()).as("the halted notional is not free").isEqualTo(crossLots == 1 ? "|" : "| 10@101");
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.OPEN));
        assertThat(getPositionLots(A)).isEqualTo(10);
    }

    @Test
    void aHaltedShortAllowsNoMoveToAnIsolatedAccount() {
        isolateMarket(A, 10);
        driver.administerExchange(new MarketParameters(2).encodeCommand());
        reportPrice(2, 100);
        executeTrade(A, B, 1, 100);
        executeTrade(2, B, A, 10, 100);
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.HALTED));

        assertThat(adjustMargin(A, 5_000)).isEqualTo(ResultCode.MARKET_MODE);
        assertThat(placeOrder(A, Side.BUY, 100, 100).code()).isEqualTo(ResultCode.INSUFFICIENT_MARGIN);
    }

    @Test
    void aHolderThatGainedNothingPaysNoHaircut() {
        isolateMarket(A, 1);
        driver.administerExchange(new MarketParameters(2).encodeCommand());
        reportPrice(2, 100);
        createTrader(C, 100);
        executeTrade(A, C, 10, 100);
        executeTrade(2, B, A, 10, 100);
        driver.sendCommand(ORACLE, Commands.encodePriceReport(new TreeMap<>(Map.of(1, 13_000L, 2, 13_000L))));
        driver.drainPendingWork();
        assertThat(driver.queryAccount(A).equity())
                .as("equity of the hedged holder")
                .isEqualTo(convertToCash(10_000));
    }

    private void isolateMarket(int accountId, int leverage) {
        assertThat(setMode(accountId, MarginMode.ISOLATED)).isEqualTo(ResultCode.OK);
        assertThat(setLeverage(accountId, leverage)).isEqualTo(ResultCode.OK);
    }

    private ResultCode setMode(int accountId, MarginMode mode) {
        return driver.sendCommand(accountId, Commands.encodeMarginMode(1, mode)).code();
    }

    private ResultCode setLeverage(int accountId, int leverage) {
        return driver.sendCommand(accountId, Commands.encodeLeverage(1, leverage))
                .code();
    }

    private ResultCode adjustMargin(int accountId, double amount) {
        return adjustMargin(accountId, amount, "");
    }

    private ResultCode adjustMargin(int accountId, double amount, String clientTransferId) {
        return driver.sendCommand(accountId, Commands.encodeAdjustMargin(1, convertToCash(amount), clientTransferId))
                .code();
    }

    private long getIsolatedCash(int accountId) {
        AccountReplyDecoder account = driver.queryAccount(accountId);
        account.positions().forEach(_ -> {});
        return account.margins().next().cash();
    }
}
