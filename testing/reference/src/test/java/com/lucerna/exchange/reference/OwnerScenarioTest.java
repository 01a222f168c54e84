package com.lucerna.exchange.reference;

import static com.lucerna.exchange.reference.driver.OwnerCommands.OWNER_SCOPES;
import static com.lucerna.exchange.reference.driver.OwnerCommands.READ_AND_TRADE_SCOPES;
import static com.lucerna.exchange.reference.driver.OwnerCommands.encodeAssignFeeTier;
import static com.lucerna.exchange.reference.driver.OwnerCommands.encodeCreateKey;
import static com.lucerna.exchange.reference.driver.OwnerCommands.encodeCreateSubAccount;
import static com.lucerna.exchange.reference.driver.OwnerCommands.encodeDeleteKey;
import static com.lucerna.exchange.reference.driver.OwnerCommands.encodeRiskLimits;
import static com.lucerna.exchange.reference.driver.OwnerCommands.encodeSetFeeTier;
import static com.lucerna.exchange.reference.driver.OwnerCommands.encodeTradingState;
import static com.lucerna.exchange.reference.driver.OwnerCommands.encodeTransfer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OwnerReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.SetAccountLimitsEncoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SubAccountLoginInputEncoder;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TradingState;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.OwnerCommands;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sub-accounts, risk controls and fee tiers. A owns two sub-accounts with 1,000 each, whose keys have their ids. */
final class OwnerScenarioTest extends ScenarioSupport {
    private static final int MANAGER_KEY = 10;
    private static final int FIRST = Limits.FIRST_ENGINE_ID;
    private static final int SECOND = FIRST + 1;

    @BeforeEach
    void createOwner() {
        createAmpleTraders(A, B);
        assertThat(executor.getMinRulesVersion()).isEqualTo(RulesVersion.OLDEST);
        driver.administerExchange(Commands.encodeIssueKey(MANAGER_KEY, A, OWNER_SCOPES));
        assertThat(executor.getMinRulesVersion()).isEqualTo(RulesVersion.V5);
        driver.logInKey(MANAGER_KEY, false);
        for (int id : List.of(FIRST, SECOND)) {
            assertThat(sendAsManager(encodeCreateSubAccount("bot" + id, FIRST)).value())
                    .isEqualTo(id);
            assertThat(sendAsManager(encodeCreateKey(id, READ_AND_TRADE_SCOPES, 0))
                            .value())
                    .isEqualTo(id);
            assertThat(transferCash(A, id, convertToCash(1_000))).isEqualTo(ResultCode.OK);
            driver.logInKey(id, false);
        }
    }

    private ResultDecoder sendAsManager(EncodedMessage command) {
        return driver.sendCommand(MANAGER_KEY, command);
    }

    private ResultCode transferCash(int sourceId, int targetId, long amount) {
        return sendAsManager(encodeTransfer(sourceId, targetId, amount, "")).code();
    }

    @Test
    void transfersOnlyWithdrawableCashWithinTheOwner() {
        executeTrade(FIRST, B, 60, 100);
        assertThat(transferCash(FIRST, SECOND, convertToCash(400) + 1)).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
        assertThat(transferCash(FIRST, B, 1)).isEqualTo(ResultCode.UNKNOWN_ACCOUNT);
        assertThat(transferCash(B, FIRST, 1)).isEqualTo(ResultCode.UNKNOWN_ACCOUNT);
        assertThat(transferCash(SECOND, FIRST, -1)).isEqualTo(ResultCode.INVALID_AMOUNT);
        assertThat(driver.sendCommand(A, encodeTransfer(FIRST, A, 1, "")).code())
                .isEqualTo(ResultCode.NOT_PERMITTED);
        assertThat(transferCash(FIRST, SECOND, convertToCash(400))).isEqualTo(ResultCode.OK);
        assertThat(getCash(SECOND)).isEqualTo(convertToCash(1_400));
        assertThat(driver.queryAccount(SECOND).depositedTotal()).isZero();
    }

    @Test
    void movesNothingForARepeatedClientIdUntilItExpiresUnderRulesVersion5() {
        executor.setRulesVersion(RulesVersion.V5);
        long number = sendAsManager(encodeTransfer(A, FIRST, 5, "t")).value();
        ResultDecoder repeat = sendAsManager(encodeTransfer(A, FIRST, 5, "t"));
        assertThat(List.<Object>of(repeat.code(), repeat.isRetry(), repeat.value()))
                .containsExactly(ResultCode.OK, Flag.YES, number);
        assertThat(sendAsManager(encodeTransfer(A, FIRST, 6, "t")).code()).isEqualTo(ResultCode.ALREADY_EXISTS);
        assertThat(getCash(FIRST)).isEqualTo(convertToCash(1_000) + 5);
        IntStream.range(0, 600).forEach(_ -> driver.advanceTime(1_000));
        assertThat(sendAsManager(encodeTransfer(A, FIRST, 6, "t")).value()).isEqualTo(number + 1);
    }

    @Test
    void limitsStoredTransfersUnderMemoryPressure() {
        assertThat(sendCommands(MANAGER_KEY, 255, index -> encodeTransfer(A, FIRST, 1, "t" + index)))
                .containsOnly(ResultCode.OK);
        List<EncodedMessage> transfers = Stream.of("t255", "t256", "t0", "")
                .map(clientId -> encodeTransfer(A, FIRST, 1, clientId))
                .toList();
        List<Output> outputs =
                driver.executeInputs(Inputs.encodeMemoryPressure(), driver.encodeNextRequests(MANAGER_KEY, transfers));
        assertThat(Output.selectMessages(outputs, ResultDecoder.class))
                .extracting(ResultDecoder::code)
                .containsExactly(ResultCode.OK, ResultCode.NOT_EXECUTED, ResultCode.OK, ResultCode.OK);
    }

    @Test
    void reportsTheOwnersRateLimitForASubAccount() {
        driver.administerExchange(Commands.encodeSetAccount(A, 0, 7));
        LoginOutputDecoder login = driver.logInKey(FIRST, false);
        assertThat(List.of(login.accountId(), login.ownerId(), login.requestsPerSecond()))
                .containsExactly(FIRST, A, 7);
        assertThatThrownBy(() -> driver.administerExchange(EncodedMessage.encodeMessage(
                        new SetAccountLimitsEncoder(),
                        command -> command.accountId(FIRST).requestsPerSecond(8))))
                .hasMessageContaining("INVALID_PARAMETER");
    }

    @ParameterizedTest
    @CsvSource({"1, 0, 1", "3, " + FIRST + ", 1", "3, 0, 0"})
    void cancelsOnDisconnectOnlyIfTheSessionCanTrade(int scopes, int subAccountId, int expectedOrderCount) {
        placeOrder(A, Side.BUY, 1, 96);
        int keyId = (int) sendAsManager(encodeCreateKey(A, scopes, 0)).value();
        LoginOutputDecoder login = Output.selectMessages(
                        driver.executeInputs(EncodedMessage.encodeMessage(
                                new SubAccountLoginInputEncoder(),
                                input -> input.keyId(keyId)
                                        .cancelOnDisconnect(Flag.YES)
                                        .connectionNumber(1)
                                        .subAccountId(subAccountId))),
                        LoginOutputDecoder.class)
                .getFirst();
        driver.executeInputs(Inputs.encodeDisconnect(login.sessionId(), login.connectionId(), false));
        IntStream.range(0, 30).forEach(_ -> driver.advanceTime(1_000));
        assertThat(driver.queryAccount(A).openOrderCount()).isEqualTo(expectedOrderCount);
    }

    @Test
    void keepsAHeldGainForTheHaircut() {
        executeTrade(FIRST, SECOND, 100, 100);
        // One batch, so that the transfers precede the scan. The long closes at 150, and realizes 5,000.
        List<Output> outputs = driver.executeInputs(
                driver.encodeNextRequests(ORACLE, List.of(Commands.encodePriceReport(Map.of(1, convertToTicks(150))))),
                driver.encodeNextRequests(
                        B, List.of(createOrder(Side.BUY, 100, 150).encodeCommand())),
                driver.encodeNextRequests(
                        FIRST, List.of(createOrder(Side.SELL, 100, 150).encodeCommand())),
                driver.encodeNextRequests(
                        MANAGER_KEY,
                        List.of(
                                encodeTransfer(FIRST, A, convertToCash(1_000), ""),
                                encodeTransfer(FIRST, A, 1, ""),
                                encodeTransfer(SECOND, A, 1, ""))));
        assertThat(Output.selectMessages(outputs, ResultDecoder.class))
                .extracting(ResultDecoder::code)
                .endsWith(ResultCode.OK, ResultCode.INSUFFICIENT_FUNDS, ResultCode.INSUFFICIENT_FUNDS);
        driver.drainPendingWork();
        assertThat(List.of(getCash(FIRST), getCash(SECOND))).containsExactly(convertToCash(1_000), 0L);
    }

    @Test
    void liquidatesOneSubAccountWithoutTouchingTheOthers() {
        sendAsManager(encodeRiskLimits(RiskLevel.OWNER, A, 0, 0, /* preventsSelfTrades= */ true));
        executeTrade(FIRST, B, 100, 100);
        placeOrder(SECOND, Side.BUY, 1, 50);
        reportPrice(1, 85);
        driver.drainPendingWork();
        assertThat(getPositionLots(FIRST)).isZero();
        assertThat(List.of(getCash(SECOND), getCash(A)))
                .containsExactly(convertToCash(1_000), convertToCash(AMPLE_CASH - 2_000.0));
        assertThat(describeBook()).isEqualTo("1@50 |");
    }

    @Test
    void preventsTradesWithinTheOwnerOnRequest() {
        executeTrade(FIRST, SECOND, 1, 100);
        sendAsManager(encodeRiskLimits(RiskLevel.OWNER, A, 0, 0, /* preventsSelfTrades= */ true));
        placeOrder(SECOND, Side.SELL, 1, 100);
        assertThat(placeOrder(A, Side.BUY, 1, 100, order -> order.timeInForce = TimeInForce.FOK)
                        .code())
                .isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        assertThat(placeOrder(FIRST, Side.BUY, 1, 100).filledLots()).isZero();
        assertThat(takeCancelReasons()).containsExactly(OrderReason.SELF_TRADE);
    }

    @Test
    void appliesPositionLimitsToTheOwner() {
        parameters.maxOrderLots = 10;
        parameters.maxPositionLots = 10;
        applyParameters();
        executeTrade(FIRST, B, 4, 100);
        placeOrder(A, Side.BUY, 3, 99);
        assertThat(placeOrder(SECOND, Side.BUY, 4, 99).code()).isEqualTo(ResultCode.POSITION_LIMIT_EXCEEDED);
        sendAsManager(encodeRiskLimits(RiskLevel.OWNER, A, 0, convertToCash(900), false));
        assertThat(placeOrder(SECOND, Side.BUY, 3, 99).code()).isEqualTo(ResultCode.POSITION_NOTIONAL_LIMIT);
        long orderId = placeOrder(SECOND, Side.BUY, 2, 99).orderId();
        assertThat(driver.sendCommand(SECOND, Commands.encodeAmend(orderId, "", 3, 0))
                        .code())
                .isEqualTo(ResultCode.POSITION_NOTIONAL_LIMIT);
        sendAsManager(encodeRiskLimits(RiskLevel.KEY, FIRST, convertToCash(300), 1, false));
        assertThat(placeOrder(FIRST, Side.SELL, 4, 101).code()).isEqualTo(ResultCode.ORDER_NOTIONAL_LIMIT);
        assertThat(placeOrder(FIRST, Side.SELL, 3, 101, order -> order.timeInForce = TimeInForce.IOC)
                        .code())
                .as("an order that only closes")
                .isEqualTo(ResultCode.OK);
    }

    @ParameterizedTest
    @CsvSource({"6, 30, 20, YES", "5, 10, 40, YES", "3, 10, 20, NO", "7, 10, 20, YES"})
    void updateChangesOnlyTheNamedLimits(int keptBits, long maxOrder, long maxPosition, Flag preventsSelfTrades) {
        sendAsManager(encodeRiskLimits(RiskLevel.OWNER, A, 10, 20, /* preventsSelfTrades= */ true));
        sendAsManager(
                OwnerCommands.encodeRiskUpdate(RiskLevel.OWNER, A, 30, 40, /* preventsSelfTrades= */ false, keptBits));
        OwnerReplyDecoder.ControlsDecoder control = queryControls().next();
        assertThat(control.maxOrderNotional()).isEqualTo(maxOrder);
        assertThat(control.maxPositionNotional()).isEqualTo(maxPosition);
        assertThat(control.preventsSelfTrades()).isEqualTo(preventsSelfTrades);
    }

    @Test
    void listsTheControlsOfOverAThousandKeys() {
        int keyCount = 1_100;
        driver.administerExchange(IntStream.range(100, 100 + keyCount)
                .mapToObj(keyId -> Commands.encodeIssueKey(keyId, A, READ_AND_TRADE_SCOPES))
                .toArray(EncodedMessage[]::new));
        assertThat(sendCommands(
                        MANAGER_KEY, keyCount, index -> encodeRiskLimits(RiskLevel.KEY, 100 + index, 1, 0, false)))
                .containsOnly(ResultCode.OK);
        assertThat(queryControls().count()).isEqualTo(keyCount);
    }

    private OwnerReplyDecoder.ControlsDecoder queryControls() {
        OwnerReplyDecoder owner =
                executor.answerQuery(A, OwnerCommands.OWNER_QUERY).decodeAs(OwnerReplyDecoder.class);
        owner.feeTiers().forEach(_ -> {});
        owner.subAccounts().forEach(_ -> {});
        owner.keys().forEach(_ -> {});
        return owner.controls();
    }

    @ParameterizedTest
    @CsvSource({"OWNER, 2", "ACCOUNT, " + FIRST, "KEY, " + FIRST})
    void restingClosingOrderOpensNoPositionAboveTheLimit(RiskLevel level, int targetId) {
        executeTrade(FIRST, B, 50, 100);
        sendAsManager(encodeRiskLimits(level, targetId, 0, convertToCash(1_000), false));
        assertThat(placeOrder(FIRST, Side.SELL, 50, 101).code()).isEqualTo(ResultCode.POSITION_NOTIONAL_LIMIT);
        assertThat(placeOrder(FIRST, Side.SELL, 10, 101).code()).isEqualTo(ResultCode.OK);
        placeOrder(B, Side.BUY, 50, 100);
        placeOrder(FIRST, Side.SELL, 50, 100, order -> order.isReduceOnly = true);
        placeOrder(B, Side.BUY, 100, 101);
        assertThat(getPositionLots(FIRST)).isEqualTo(-10);
    }

    @ParameterizedTest
    @CsvSource({"OWNER, 2, 3", "ACCOUNT, " + FIRST + ", 2", "KEY, " + FIRST + ", 1"})
    void blocksUntilARiskKeyUnblocks(RiskLevel level, int targetId, int expectedCancelCount) {
        executeTrade(FIRST, B, 5, 100);
        placeSellStop(FIRST, 5, 98);
        placeOrder(FIRST, Side.BUY, 1, 96);
        placeOrder(SECOND, Side.BUY, 1, 96);
        placeOrder(B, Side.BUY, 5, 97);
        assertThat(sendAsManager(encodeTradingState(level, targetId, TradingState.BLOCKED))
                        .value())
                .isEqualTo(expectedCancelCount);
        for (int keyId : List.of(A, FIRST)) {
            assertThat(driver.sendCommand(keyId, encodeTradingState(level, targetId, TradingState.ACTIVE))
                            .code())
                    .isEqualTo(ResultCode.NOT_PERMITTED);
        }
        ResultDecoder rejection = placeOrder(FIRST, Side.SELL, 1, 101, order -> order.isReduceOnly = true);
        assertThat(rejection.code()).isEqualTo(ResultCode.TRADING_BLOCKED);
        assertThat(rejection.value()).isEqualTo(level.value());
        reportPrice(1, 97);
        driver.drainPendingWork();
        assertThat(takeCancelReasons()).containsOnly(OrderReason.RISK_CONTROL);
        assertThat(getPositionLots(FIRST)).isEqualTo(5);
        assertThat(driver.queryAccount(FIRST).openOrderCount()).isZero();
        sendAsManager(encodeTradingState(level, targetId, TradingState.ACTIVE));
        assertThat(placeOrder(FIRST, Side.BUY, 1, 96).code()).isEqualTo(ResultCode.OK);
    }

    @ParameterizedTest
    @CsvSource({"KEY, BLOCKED", "ACCOUNT, REDUCE_ONLY"})
    void fillsNoRestrictedStopThatRestsAlready(RiskLevel level, TradingState state) {
        placeOrder(FIRST, Side.BUY, 1, 100, order -> {
            order.triggerKind = TriggerKind.MARK_AT_OR_ABOVE;
            order.triggerPriceTicks = convertToTicks(101);
        });
        reportPrice(1, 101);
        assertThat(describeBook()).isEqualTo("1@100 |");
        sendAsManager(encodeTradingState(level, FIRST, state));
        assertThat(placeOrder(B, Side.SELL, 1, 100, order -> order.timeInForce = TimeInForce.FOK)
                        .code())
                .isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        assertThat(placeOrder(B, Side.SELL, 1, 100).filledLots()).isZero();
        assertThat(takeCancelReasons()).containsExactly(OrderReason.RISK_CONTROL);
    }

    @Test
    void fillsNoStopThatABlockedKeyHasAmended() {
        long orderId = placeOrder(A, Side.BUY, 1, 100, order -> {
                    order.triggerKind = TriggerKind.MARK_AT_OR_ABOVE;
                    order.triggerPriceTicks = convertToTicks(101);
                })
                .orderId();
        reportPrice(1, 101);
        sendAsManager(Commands.encodeAmend(orderId, "", 50, 0));
        assertThat(describeBook()).isEqualTo("50@100 |");
        sendAsManager(encodeTradingState(RiskLevel.KEY, MANAGER_KEY, TradingState.BLOCKED));
        assertThat(placeOrder(B, Side.SELL, 50, 100).filledLots()).isZero();
    }

    /** If the closing order rested, a reduce-only order could close the position, and the first would then open a short. */
    @ParameterizedTest
    @CsvSource({"10, 0, POSITION_LIMIT_EXCEEDED", "100, 1000, POSITION_NOTIONAL_LIMIT"})
    void countsARestingClosingOrderTowardTheOwnersLimit(int maxLots, int maxNotional, ResultCode expectedCode) {
        parameters.maxOrderLots = 10;
        parameters.maxPositionLots = maxLots;
        applyParameters();
        sendAsManager(encodeRiskLimits(RiskLevel.OWNER, A, 0, convertToCash(maxNotional), false));
        executeTrade(FIRST, SECOND, 10, 100);
        assertThat(placeOrder(FIRST, Side.SELL, 10, 101).code()).isEqualTo(expectedCode);
        placeOrder(B, Side.BUY, 10, 100);
        assertThat(placeOrder(FIRST, Side.SELL, 10, 100, order -> order.timeInForce = TimeInForce.IOC)
                        .filledLots())
                .isEqualTo(10);
    }

    @Test
    void keepsAStopLossInTheReduceOnlyState() {
        executeTrade(FIRST, B, 5, 100);
        placeSellStop(FIRST, 5, 98);
        placeOrder(FIRST, Side.BUY, 1, 96);
        placeOrder(B, Side.BUY, 5, 97);
        assertThat(sendAsManager(encodeTradingState(RiskLevel.OWNER, A, TradingState.REDUCE_ONLY))
                        .value())
                .isOne();
        assertThat(placeOrder(FIRST, Side.BUY, 1, 96).code()).isEqualTo(ResultCode.REDUCE_ONLY_REQUIRED);
        reportPrice(1, 97);
        assertThat(getPositionLots(FIRST)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"OWNER, 2", "ACCOUNT, " + FIRST, "KEY, " + FIRST})
    void stopLimitClosesAShortThatThePriceTookOverTheLimit(RiskLevel level, int targetId) {
        sendAsManager(encodeRiskLimits(level, targetId, 0, convertToCash(5_000), false));
        executeTrade(B, FIRST, 49, 100);
        placeOrder(FIRST, Side.BUY, 49, 104, order -> {
            order.triggerKind = TriggerKind.MARK_AT_OR_ABOVE;
            order.triggerPriceTicks = convertToTicks(103);
        });
        placeOrder(B, Side.SELL, 100, 103);
        reportPrice(1, 103);
        assertThat(getPositionLots(FIRST)).isZero();
    }

    @Test
    void limitsWhatAnOwnerCreates() {
        assertThat(sendCommands(MANAGER_KEY, 63, index -> encodeCreateSubAccount("s" + index, 0))
                        .indexOf(ResultCode.LIMIT_EXCEEDED))
                .isEqualTo(62);
        assertThat(sendCommands(MANAGER_KEY, 255, _ -> encodeCreateKey(A, 1, 0)).indexOf(ResultCode.LIMIT_EXCEEDED))
                .isEqualTo(254);
        assertThat(sendCommands(MANAGER_KEY, 5, index -> encodeCreateKey(FIRST, 4 << index, 0)))
                .containsOnly(ResultCode.INVALID_PARAMETER);
        assertThat(sendAsManager(encodeDeleteKey(B)).code()).isEqualTo(ResultCode.UNKNOWN_KEY);
        assertThat(sendAsManager(encodeDeleteKey(FIRST)).code()).isEqualTo(ResultCode.OK);
        assertThat(sendAsManager(encodeCreateKey(A, 1, 0)).code()).isEqualTo(ResultCode.OK);
        assertThatThrownBy(() -> driver.administerExchange(Commands.encodeSetAccount(FIRST, 0, 0)))
                .hasMessageContaining("ALREADY_EXISTS");
    }

    @Test
    void revokesCreatedKeysWithTheirCreator() {
        driver.administerExchange(Commands.encodeRevokeKey(MANAGER_KEY));
        assertThat(driver.logInKey(SECOND, false).status()).isEqualTo(LoginStatus.UNKNOWN_KEY);
        assertThat(driver.logInKey(A, false).status()).isEqualTo(LoginStatus.ACCEPTED);
    }

    /** The maker's tier has -30 and 300 ppm, and the taker's 0 and 40. A fee of 1 ppm is 100 cash units. */
    @ParameterizedTest
    @CsvSource({"100, 500, -30, 40", "0, 0, 0, 0", "0, 20, -20, 20", "-100, 500, -100, 100"})
    void paysNoRebateBeyondTheTakerFee(int marketMakerPpm, int marketTakerPpm, long makerPpm, long takerPpm) {
        parameters.makerFeePpm = marketMakerPpm;
        parameters.takerFeePpm = marketTakerPpm;
        applyParameters();
        driver.administerExchange(
                encodeSetFeeTier(1, -30, 300),
                encodeSetFeeTier(2, 0, 40),
                encodeAssignFeeTier(A, 1),
                encodeAssignFeeTier(B, 2));
        executeTrade(B, FIRST, 1, 100);
        assertThat(takeMessages(FillEventDecoder.class))
                .extracting(FillEventDecoder::fee)
                .containsExactly(100 * makerPpm, 100 * takerPpm);
        for (EncodedMessage command : List.of(
                encodeSetFeeTier(1, -41, 300),
                encodeSetFeeTier(3, 0, 29),
                encodeAssignFeeTier(FIRST, 1),
                encodeAssignFeeTier(A, 3))) {
            assertThatThrownBy(() -> driver.administerExchange(command)).hasMessageContaining("INVALID_PARAMETER");
        }
    }
}
