package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.FundingEventDecoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.QuoteMessages;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ClockScenarioTest extends ScenarioSupport {
    private static final long HOUR_MS = 3_600_000;
    private static final long DAY_MS = 24 * HOUR_MS;

    @Test
    void orderThatExpiredDuringASuspensionDoesNotTrade() {
        createAmpleTraders(A, B);
        long orderId = placeExpiringBid(driver.getTimeMs() + 30_000).orderId();

        driver.setClockOffsets(0, 54_000);

        assertThat(driver.sendCommand(A, Commands.encodeAmend(orderId, "", 0, convertToTicks(101)))
                        .code())
                .isEqualTo(ResultCode.INVALID_EXPIRY);
        assertThat(placeExpiringBid(driver.getTimeMs() + 30_000).code()).isEqualTo(ResultCode.INVALID_EXPIRY);
        assertThat(placeOrder(B, Side.SELL, 1, 100, order -> order.timeInForce = TimeInForce.IOC)
                        .filledLots())
                .isZero();
        assertThat(takeCancelReasons()).containsExactly(OrderReason.UNFILLED_REMAINDER);

        driver.setClockOffsets(0, 0);
        driver.advanceTime(54_000);
        assertThat(takeCancelReasons()).containsExactly(OrderReason.EXPIRED);
    }

    @ParameterizedTest(name = "isPostOnly={0}")
    @ValueSource(booleans = {false, true})
    void orderTradesOrRestsDuringAnUnconfirmedClockStep(boolean isPostOnly) {
        createAmpleTraders(A, B);
        placeExpiringBid(driver.getTimeMs() + 30_000);
        driver.setClockOffsets(0, 60_000);

        placeOrder(B, Side.SELL, 1, 100, order -> order.isPostOnly = isPostOnly);

        assertThat(describeBook()).isEqualTo("| 1@100");
        assertThat(getPositionLots(A)).isZero();
    }

    @Test
    void quoteRestsDuringAnUnconfirmedClockStep() {
        createAmpleTraders(A, B);
        placeExpiringBid(driver.getTimeMs() + 30_000);
        driver.setClockOffsets(0, 60_000);

        driver.sendCommand(B, QuoteMessages.encodeMassQuote(1, 0, new int[0], new int[] {10_000, 1}));

        assertThat(describeBook()).isEqualTo("| 1@100");
    }

    @Test
    void wrongClocksCancelNoOrderThatIsNotInTheWayOfARestingOne() {
        createAmpleTraders(A, B, C);
        placeExpiringBid(driver.getTimeMs() + 30_000);
        placeOrder(C, Side.BUY, 1, 99);
        driver.setClockOffsets(0, 60_000);

        assertThat(placeOrder(B, Side.SELL, 1, 99).filledLots()).isOne();
        placeOrder(B, Side.SELL, 1, 101);
        driver.setClockOffsets(0, 0);

        assertThat(placeOrder(B, Side.SELL, 1, 100).filledLots()).isOne();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 27_000, 54_000})
    void suspensionMakesPricesStaleAndStartsOneGracePeriod(long steadyElapsedMs) {
        parameters.indexTimeoutMs = 40_000;
        applyParameters();
        createTrader(A, 1_600);
        createAmpleTraders(B);
        executeTrade(A, B, 100, 100);
        assertThat(driver.queryAccount(A).withdrawable()).isEqualTo(convertToCash(600));

        driver.setClockOffsets(0, 54_000);
        driver.shiftSteadyTime(steadyElapsedMs);
        driver.executeInputs();
        assertThat(driver.queryAccount(A).withdrawable()).isZero();
        reportPrice(1, 86);
        driver.advanceTimeWithoutOutage(5_000);
        driver.setClockOffsets(0, 0);
        driver.shiftSteadyTime(-54_000);
        driver.advanceTime(54_000);
        driver.advanceTimeWithoutOutage(24_999);
        assertThat(getPositionLots(A)).isEqualTo(100);

        driver.advanceTime(1);
        driver.drainPendingWork();
        assertThat(getPositionLots(A)).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MS, -DAY_MS})
    void twoSecondsOfWrongClocksExpireNoOrderAndPayNoFunding(long stepMs) {
        long fundingTimeMs = startHourlyFunding();
        createAmpleTraders(A, B);
        placeExpiringBid(driver.getTimeMs() + HOUR_MS);
        long cancelledOrderId = placeExpiringBid(driver.getTimeMs() + HOUR_MS).orderId();

        driver.setClockOffsets(Math.min(0, stepMs), Math.max(0, stepMs));
        driver.advanceTimeWithoutOutage(2_000);
        driver.sendCommand(A, Commands.encodeCancel(cancelledOrderId, ""));
        driver.setClockOffsets(0, 0);

        assertThat(placeOrder(B, Side.SELL, 2, 100).filledLots()).isEqualTo(1);
        assertThat(takeCancelReasons()).containsExactly(OrderReason.CANCEL_REQUESTED);
        assertThat(driver.queryMarket(1).fundingRatePpb()).isZero();
        assertThat(driver.queryMarket(1).nextFundingTimeMs()).isEqualTo(fundingTimeMs);
    }

    @Test
    void expiriesTimersAndFundingFollowTheClocksWhileTheLogIsADayAhead() {
        long trueTimeMs = driver.getTimeMs();
        createAmpleTraders(A, B);
        driver.advanceTime(DAY_MS);
        long fundingTimeMs = startHourlyFunding() - DAY_MS;
        long leadMs = driver.getTimeMs() - trueTimeMs;
        driver.setClockOffsets(-leadMs, -leadMs);
        assertThat(placeExpiringBid(trueTimeMs + 3_000).code()).isEqualTo(ResultCode.OK);
        assertThat(executor.getNextDeadlineMs()).isEqualTo(driver.getTimeMs() + 3_000);
        placeOrder(B, Side.SELL, 1, 101);
        assertThat(driver.sendCommand(B, Commands.encodeDeadManSwitch(0, 2_000)).value())
                .isEqualTo(trueTimeMs + 2_000);
        assertThat(driver.queryMarket(1).nextFundingTimeMs()).isEqualTo(fundingTimeMs);

        for (int elapsedMs = 500; elapsedMs <= 3_000; elapsedMs += 500) {
            leadMs -= 250;
            driver.shiftSteadyTime(250);
            driver.setClockOffsets(-leadMs, -leadMs);
            driver.advanceTime(250);
            assertThat(describeBook())
                    .isEqualTo(elapsedMs < 2_000 ? "1@100 | 1@101" : elapsedMs < 3_000 ? "1@100 |" : "|");
        }
    }

    @Test
    void pricesAreStaleAfterARestartWithClocksThatWereSetBack() {
        parameters.indexTimeoutMs = 40_000;
        applyParameters();
        createTrader(A, 1_600);
        createAmpleTraders(B);
        executeTrade(A, B, 100, 100);

        driver.setClockOffsets(-DAY_MS, -DAY_MS);
        driver.shiftSteadyTime(DAY_MS);
        driver.executeInputs();

        assertThat(driver.queryAccount(A).withdrawable()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"5000, OK", "5001, EXPIRED", "60000, EXPIRED"})
    void requestThatWasStampedDuringAnUndoneStepExpiresAfterItsLifetime(long delayMs, ResultCode expectedCode) {
        createAmpleTraders(D);
        LoginOutputDecoder login = driver.logInKey(D, false);
        driver.setClockOffsets(0, 3_600_000);
        driver.executeInputs();
        long expiresAtMs = -(driver.getTimeMs() + 3_600_000 + 5_000);
        driver.setClockOffsets(0, 0);
        driver.advanceTimeWithoutOutage(delayMs);

        List<Output> outputs = driver.executeInputs(Inputs.encodeRequests(
                login.sessionId(),
                login.connectionId(),
                EncodedMessage.joinList(List.of(Commands.encodeWithdraw(1))),
                input -> input.firstSequence(1).expiresAtMs(expiresAtMs)));

        assertThat(Output.selectMessages(outputs, ResultDecoder.class)
                        .getFirst()
                        .code())
                .isEqualTo(expectedCode);
    }

    @Test
    void orderThatASearchPassedDuringAClockStepIsFoundAfterIt() {
        createAmpleTraders(A, B);
        placeExpiringBid(driver.getTimeMs() + 100_000);
        driver.setClockOffsets(0, 120_000);
        assertThat(placeOrder(B, Side.SELL, 5, 100, order -> order.timeInForce = TimeInForce.FOK)
                        .code())
                .isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        driver.setClockOffsets(0, 0);
        placeOrder(B, Side.BUY, 1, 101);
        OrderRequest order = createOrder(Side.SELL, 1, 100);
        order.timeInForce = TimeInForce.FOK;
        driver.takeOutputs();

        driver.executeInputs(driver.encodeNextRequests(
                B, List.of(Commands.encodeMassCancel(1, SideFilter.BOTH), order.encodeCommand())));

        assertThat(takeTrades()).containsExactly("1@100");
    }

    /** A longer step would start a grace period, which takes no premium samples. */
    @ParameterizedTest
    @CsvSource({RulesVersion.V5 + ", 2", RulesVersion.CURRENT + ", 3"})
    void clockStepThatIsUndoneRemovesAFundingOnlyUnderRulesVersion5(int rulesVersion, int expectedFundingCount) {
        executor.setRulesVersion(rulesVersion);
        parameters.fundingIntervalMs = 2_000;
        applyParameters();
        for (int second = 1; second <= 6; second++) {
            driver.setClockOffsets(0, second == 2 ? 2_000 : 0);
            driver.advanceTime(1_000);
            reportPrice(1, 100);
        }

        assertThat(takeMessages(FundingEventDecoder.class)).hasSize(expectedFundingCount);
    }

    /** Takes one premium sample, and returns the time of the next funding. */
    private long startHourlyFunding() {
        parameters.fundingIntervalMs = HOUR_MS;
        applyParameters();
        driver.advanceTime(1_000);
        reportPrice(1, 100);
        return driver.queryMarket(1).nextFundingTimeMs();
    }

    private ResultDecoder placeExpiringBid(long expireTimeMs) {
        return placeOrder(A, Side.BUY, 1, 100, order -> {
            order.timeInForce = TimeInForce.GTD;
            order.expireTimeMs = expireTimeMs;
        });
    }
}
