package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.BookEventDecoder;
import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.QuoteMessages;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mass quotes, their protection, and cancel scopes. A is the maker. Quote prices are ticks, and the mark is 10,000. */
final class QuoteScenarioTest extends ScenarioSupport {
    private static final int[] NO_LEVELS = {};
    private static final int SECOND_KEY = 20;

    @BeforeEach
    void createTraders() {
        createAmpleTraders(A, B, C);
        driver.administerExchange(
                new MarketParameters(2).encodeCommand(),
                Commands.encodeIssueKey(SECOND_KEY, A, ExchangeDriver.TRADER_SCOPES));
        reportPrice(2, 100);
    }

    @Test
    void unchangedAndSmallerQuotesKeepTheirPriority() {
        sendQuotes(1, NO_LEVELS, new int[] {10_100, 5, 10_200, 5, 10_300, 5});
        List.of(101, 102, 103).forEach(price -> placeOrder(C, Side.SELL, 1, price));
        assertThat(sendQuotes(1, NO_LEVELS, new int[] {10_100, 5, 10_200, 4, 10_300, 6})
                        .value())
                .isEqualTo(2);
        placeOrder(B, Side.BUY, 18, 103);
        assertThat(takeTrades()).containsExactly("5@101", "1@101", "4@102", "1@102", "1@103", "6@103");
    }

    @Test
    void ladderMovesThroughItsOwnQuotesWithoutCrossingTheBook() {
        sendQuotes(1, new int[] {9_900, 1}, new int[] {10_100, 1});
        driver.takeOutputs();
        sendQuotes(1, new int[] {10_200, 1}, new int[] {10_300, 1});
        sendQuotes(1, new int[] {9_700, 1}, new int[] {9_800, 1});
        assertThat(takeMessages(BookEventDecoder.class))
                .extracting(BookEventDecoder::priceTicks)
                .containsExactly(10_300L, 10_200L, 9_700L, 9_800L);
        assertThat(describeBook()).isEqualTo("1@97 | 1@98");
    }

    @Test
    void rejectionLeavesTheOldLadder() {
        placeOrder(B, Side.BUY, 1, 100);
        sendQuotes(1, new int[] {9_900, 1}, new int[] {10_100, 1});
        driver.takeOutputs();
        int[] bids = {9_000, 1};
        assertThat(Stream.of(
                                new int[] {10_000, 1},
                                new int[] {10_200, 0},
                                new int[] {10_200, 1, 10_200, 1},
                                new int[] {9_000, 1},
                                createAsks(65))
                        .map(asks -> sendQuotes(1, bids, asks).code()))
                .containsExactly(
                        ResultCode.POST_ONLY_WOULD_CROSS,
                        ResultCode.INVALID_QUANTITY,
                        ResultCode.INVALID_PRICE,
                        ResultCode.INVALID_PRICE,
                        ResultCode.INVALID_PARAMETER);
        assertThat(takeMessages(OrderEventDecoder.class)).isEmpty();
        assertThat(describeBook()).isEqualTo("1@100 1@99 | 1@101");
    }

    @Test
    void sweepAcrossMarketsEndsWithTheFillThatReachesTheLimit() {
        protectAsks(/* freezeMs= */ 0);
        assertThat(sendCommands(B, 2, index -> new OrderRequest(index + 1, Side.BUY, 10, 10_200).encodeCommand()))
                .containsOnly(ResultCode.OK);
        driver.drainPendingWork();
        assertThat(getPositionLots(A)).isEqualTo(-3);
        assertThat(takeCancelReasons()).hasSize(17).containsOnly(OrderReason.QUOTE_PROTECTION);

        driver.sendCommand(B, Commands.encodeMassCancel(0, SideFilter.BOTH));
        driver.sendCommand(A, QuoteMessages.encodeProtection(0, 1_000, 1, 1, 0));
        driver.advanceTime(2_000);
        assertThat(sendQuotes(1, NO_LEVELS, createAsks(1)).code()).isEqualTo(ResultCode.QUOTES_FROZEN);
        assertThat(sendQuotes(1, NO_LEVELS, NO_LEVELS).code()).isEqualTo(ResultCode.OK);
        assertThat(placeOrder(A, Side.BUY, 3, 100).code()).as("a hedge").isEqualTo(ResultCode.OK);
        driver.sendCommand(A, QuoteMessages.encodeReset(0));
        assertThat(sendQuotes(1, NO_LEVELS, createAsks(1)).value()).isEqualTo(1);
    }

    @Test
    void windowAndFreezeEndWithTime() {
        protectAsks(/* freezeMs= */ 500);
        placeOrder(B, Side.BUY, 2, 102);
        driver.advanceTime(1_000);
        assertThat(placeOrder(B, Side.BUY, 8, 102, order -> order.timeInForce = TimeInForce.IOC)
                        .filledLots())
                .isEqualTo(3);
        driver.advanceTime(499);
        assertThat(sendQuotes(1, NO_LEVELS, createAsks(1)).code()).isEqualTo(ResultCode.QUOTES_FROZEN);
        driver.advanceTime(1);
        assertThat(sendQuotes(1, NO_LEVELS, createAsks(1)).code()).isEqualTo(ResultCode.OK);
    }

    @Test
    void fillOrKillCountsOnlyTheQuotesThatProtectionLeaves() {
        protectAsks(/* freezeMs= */ 0);
        assertThat(placeOrder(B, Side.BUY, 4, 102, order -> order.timeInForce = TimeInForce.FOK)
                        .code())
                .isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        placeOrder(C, Side.SELL, 1, 102);
        assertThat(placeOrder(B, Side.BUY, 4, 102, order -> order.timeInForce = TimeInForce.FOK)
                        .filledLots())
                .isEqualTo(4);
        assertThat(getPositionLots(A)).isEqualTo(-3);
    }

    @Test
    void disconnectWithSessionScopeSparesOtherSessionsAndItsOwnStops() {
        executeTrade(A, B, 2, 100);
        LoginOutputDecoder login = driver.logInKey(A, true);
        driver.logInKey(SECOND_KEY, false);
        driver.sendCommand(A, QuoteMessages.encodeDisconnectScope(DisconnectScope.SESSION, /* sparesStops= */ true));
        sendQuotes(1, NO_LEVELS, createAsks(40));
        for (int keyId : List.of(A, SECOND_KEY)) {
            placeOrder(keyId, Side.BUY, 1, keyId == A ? 98 : 99);
            placeSellStop(keyId, 1, 90);
        }
        driver.takeOutputs();
        driver.executeInputs(Inputs.encodeDisconnect(login.sessionId(), login.connectionId(), false));
        driver.advanceTime(1_000);
        driver.drainPendingWork();
        assertThat(takeCancelReasons()).hasSize(41).containsOnly(OrderReason.DISCONNECT);
        assertThat(describeBook()).isEqualTo("1@99 |");
        assertThat(driver.queryAccount(A).openOrderCount()).isEqualTo(3);
    }

    /** The bid is below or above the first old ask. */
    @ParameterizedTest
    @ValueSource(ints = {99, 102})
    void ladderAfterAReconnectReplacesTheInvalidatedQuotes(int bidPrice) {
        LoginOutputDecoder login = driver.logInKey(A, true);
        driver.sendCommand(A, QuoteMessages.encodeDisconnectScope(DisconnectScope.SESSION, /* sparesStops= */ false));
        sendCommands(A, 200, _ -> createOrder(Side.SELL, 1, 104).encodeCommand());
        sendQuotes(1, NO_LEVELS, createAsks(64));
        driver.executeInputs(Inputs.encodeDisconnect(login.sessionId(), login.connectionId(), false));
        driver.advanceTime(1_000);
        driver.logInKey(A, true);

        ResultDecoder result = sendQuotes(1, new int[] {100 * bidPrice, 1}, new int[] {10_300, 1});
        driver.drainPendingWork();

        assertThat(describeBook()).isEqualTo("1@" + bidPrice + " | 1@103");
        assertThat(result.value()).isEqualTo(66);
        assertThat(takeCancelReasons()).hasSize(264).containsOnly(OrderReason.DISCONNECT);
    }

    @Test
    void sparedStopFiresWhileTheCancelledOrdersAwaitRemoval() {
        executeTrade(A, B, 2, 100);
        placeOrder(C, Side.BUY, 2, 98);
        placeSellStop(A, 2, 99);
        sendCommands(A, 200, _ -> createOrder(Side.SELL, 1, 104).encodeCommand());
        assertThat(driver.sendCommand(A, QuoteMessages.encodeSparingCancel(0, SideFilter.BOTH))
                        .value())
                .isEqualTo(200);
        assertThat(executor.getMinRulesVersion()).isEqualTo(RulesVersion.V5);
        reportPrice(1, 98);
        assertThat(getPositionLots(A)).isZero();
        assertThat(executor.hasPendingWork()).isTrue();
    }

    @Test
    void sparingSwitchRestoresNoStopThatAnEarlierCancelCovered() {
        sendCommands(A, 200, _ -> createOrder(Side.SELL, 1, 104).encodeCommand());
        placeSellStop(A, 1, 90);
        driver.sendCommand(A, Commands.encodeMassCancel(0, SideFilter.BOTH));
        placeSellStop(A, 1, 91);
        placeOrder(A, Side.SELL, 1, 104);
        driver.sendCommand(A, QuoteMessages.encodeSparingSwitch(0, 100));
        driver.advanceTime(200);
        driver.drainPendingWork();
        assertThat(takeCancelReasons()).hasSize(202);
        assertThat(driver.queryAccount(A).openOrderCount()).isEqualTo(1);
    }

    /** Quotes 10 asks in both markets, of which the third fill within a second reaches the limit. */
    private void protectAsks(long freezeMs) {
        long lotNotional = 10_100 * parameters.tickSizeNanos * (parameters.lotSizeNanos / 1_000) / 1_000_000_000;
        driver.sendCommand(A, QuoteMessages.encodeProtection(0, 1_000, freezeMs, 3 * lotNotional, 0));
        sendQuotes(1, NO_LEVELS, createAsks(10));
        sendQuotes(2, NO_LEVELS, createAsks(10));
    }

    private static int[] createAsks(int levelCount) {
        return IntStream.range(0, levelCount)
                .flatMap(level -> IntStream.of(10_100 + level, 1))
                .toArray();
    }

    private ResultDecoder sendQuotes(int marketId, int[] bids, int[] asks) {
        return driver.sendCommand(A, QuoteMessages.encodeMassQuote(marketId, 0, bids, asks));
    }
}
