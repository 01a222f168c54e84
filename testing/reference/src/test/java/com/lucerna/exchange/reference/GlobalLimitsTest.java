package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.IgnoreReason;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsIgnoredOutputDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.TestGenesis;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * The exchange-wide limits that bound the engine's tables, on the production engine alone. Four tests need 9 GiB and a
 * minute, so they run only with {@code -Dlucerna.fullSize=true}.
 */
final class GlobalLimitsTest {
    private static final int ACCOUNT_ID = 2;
    private static final int FRAME_SIZE = Limits.MAX_COMMANDS_PER_FRAME;
    private static final int MAX_KEYS = 1 << 20;
    private static final int MAX_PRICE_LEVELS = (1 << 25) - 1;
    private static final int MAX_SHARED_PRICE_LEVELS = (1 << 24) - 1;
    private static final int DEFAULT_MAX_OPEN_ORDERS = 100_000;
    private static final int WINDOW_REDUCTION_RESULT_COUNT = 1 << 27;

    private final ProductionExecutor executor = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
    private final ExchangeDriver driver = new ExchangeDriver(executor);

    @AfterEach
    void closeDriver() {
        driver.close();
    }

    @Test
    void refusesAKeyBeyondTheLimitAfterARestore() {
        executor.setRulesVersion(RulesVersion.V4);
        for (int firstId = 2; firstId <= MAX_KEYS; firstId += 1000) {
            driver.administerExchange(IntStream.rangeClosed(firstId, Math.min(MAX_KEYS, firstId + 999))
                    .mapToObj(keyId -> Commands.encodeIssueKey(keyId, 1, 1))
                    .toArray(EncodedMessage[]::new));
        }
        executor.restoreFromSnapshot();

        assertThatThrownBy(() -> driver.administerExchange(Commands.encodeIssueKey(MAX_KEYS + 1, 1, 1)))
                .hasMessageContaining("LIMIT_EXCEEDED");
        executor.setRulesVersion(RulesVersion.V5);
        driver.administerExchange(Commands.encodeIssueKey(MAX_KEYS + 1, 1, 1));
        assertThat(executor.getEngine().getMinRulesVersion()).isEqualTo(RulesVersion.V5);
    }

    @Test
    void refusesNewPositionsAndSwitchesAtTheirLimitAfterARestore() throws ReflectiveOperationException {
        driver.createTraders(List.of(ACCOUNT_ID, ACCOUNT_ID + 1), 1L << 40);
        driver.administerExchange(new MarketParameters(1).encodeCommand(), new MarketParameters(2).encodeCommand());
        sendCommand(Commands.encodePriceReport(Map.of(1, 100L, 2, 100L)));
        sendCommand(encodeBid(100));
        driver.sendCommand(ACCOUNT_ID + 1, new OrderRequest(1, Side.SELL, 1, 100).encodeCommand());
        sendCommand(Commands.encodeDeadManSwitch(0, 60_000));
        executor.restoreFromSnapshot();
        // This replaces 8 GiB of positions, and leaves room for one beside the two positions and the switch.
        setCount(getState().accounts, "nonzeroPositionCount", (1 << 26) - 2);
        EncodedMessage openingOrder = new OrderRequest(2, Side.BUY, 1, 100).encodeCommand();

        assertThat(sendCommand(Commands.encodeDeadManSwitch(1, 60_000))).isEqualTo(ResultCode.OK);
        assertThat(sendCommand(Commands.encodeDeadManSwitch(2, 60_000))).isEqualTo(ResultCode.LIMIT_EXCEEDED);
        assertThat(sendCommand(openingOrder)).isEqualTo(ResultCode.LIMIT_EXCEEDED);
        assertThat(sendCommand(Commands.encodeDeadManSwitch(1, 60_000)))
                .as("a renewal")
                .isEqualTo(ResultCode.OK);
        assertThat(sendCommand(encodeBid(100))).as("an order of a position").isEqualTo(ResultCode.OK);
        assertThat(sendCommand(Commands.encodeDeadManSwitch(1, 0))).isEqualTo(ResultCode.OK);
        assertThat(sendCommand(openingOrder)).isEqualTo(ResultCode.OK);
    }

    @Test
    void accountsThatTryEveryMarketLeaveABoundedNumberOfPositionRecords() {
        List<Integer> accountIds = IntStream.range(2, 1_500).boxed().toList();
        driver.createTraders(accountIds, 1);
        for (int marketId = 1; marketId <= Limits.MAX_MARKET_ID; marketId++) {
            driver.administerExchange(new MarketParameters(marketId).encodeCommand());
        }
        List<List<EncodedMessage>> frames = IntStream.rangeClosed(1, Limits.MAX_MARKET_ID)
                .mapToObj(marketId -> Commands.encodeDeadManSwitch(marketId, 0))
                .gather(Gatherers.windowFixed(FRAME_SIZE))
                .toList();
        for (int accountId : accountIds) {
            frames.forEach(frame -> executeUnobserved(driver.encodeNextRequests(accountId, frame)));
        }

        // All 3 million records would take 400 MB.
        assertThat(executor.getEngine().getStateBytes()).isLessThan(200_000_000);
    }

    private ExchangeState getState() throws ReflectiveOperationException {
        Field stateField = executor.getEngine().getClass().getDeclaredField("state");
        stateField.setAccessible(true);
        return (ExchangeState) stateField.get(executor.getEngine());
    }

    @Test
    @EnabledIfSystemProperty(named = "lucerna.fullSize", matches = "true")
    void refusesANewPriceLevelBeyondTheLimit() {
        executor.setRulesVersion(RulesVersion.V3);
        driver.createTrader(ACCOUNT_ID, 1L << 58);
        var market = new MarketParameters(1);
        market.tickSizeNanos = 1_000;
        market.maxPositionLots = 1 << 26;
        driver.administerExchange(market.encodeCommand(), Commands.encodeSetAccount(ACCOUNT_ID, 1 << 26, 0));
        driver.sendCommand(ACCOUNT_ID, Commands.encodePriceReport(Map.of(1, 1L << 26)));
        placeBids(ACCOUNT_ID, 1, MAX_PRICE_LEVELS);
        int unusedTicks = MAX_PRICE_LEVELS + 1;

        assertThat(executor.getEngine().getRestingOrderCount()).isEqualTo(MAX_PRICE_LEVELS);
        assertThat(sendCommand(encodeBid(unusedTicks))).isEqualTo(ResultCode.LIMIT_EXCEEDED);
        assertThat(sendCommand(encodeBid(5))).isEqualTo(ResultCode.OK);
        assertThat(sendCommand(Commands.encodeAmend(5, "", 0, unusedTicks))).isEqualTo(ResultCode.LIMIT_EXCEEDED);
        assertThat(sendCommand(Commands.encodeCancel(6, ""))).isEqualTo(ResultCode.OK);
        assertThat(sendCommand(encodeBid(unusedTicks))).isEqualTo(ResultCode.OK);
    }

    @Test
    @EnabledIfSystemProperty(named = "lucerna.fullSize", matches = "true")
    void refusesAnAmendToANewLevelUntilACancelFreesASharedLevel() {
        executor.setRulesVersion(RulesVersion.V4);
        driver.createTrader(ACCOUNT_ID, 1L << 58);
        var market = new MarketParameters(1);
        market.tickSizeNanos = 1_000;
        market.maxPositionLots = 1 << 26;
        driver.administerExchange(market.encodeCommand(), Commands.encodeSetAccount(ACCOUNT_ID, 1 << 26, 0));
        driver.sendCommand(ACCOUNT_ID, Commands.encodePriceReport(Map.of(1, 1L << 26)));
        placeBids(ACCOUNT_ID, 1, MAX_SHARED_PRICE_LEVELS - 1);
        // This order keeps the level of order 5 in use after its amend.
        assertThat(sendCommand(encodeBid(5))).isEqualTo(ResultCode.OK);
        assertThat(sendCommand(encodeBid(MAX_SHARED_PRICE_LEVELS))).isEqualTo(ResultCode.OK);
        int unusedTicks = MAX_SHARED_PRICE_LEVELS + 1;

        assertThat(sendCommand(encodeBid(unusedTicks))).isEqualTo(ResultCode.LIMIT_EXCEEDED);
        assertThat(sendCommand(Commands.encodeAmend(5, "", 0, unusedTicks))).isEqualTo(ResultCode.LIMIT_EXCEEDED);
        assertThat(sendCommand(Commands.encodeCancel(6, ""))).isEqualTo(ResultCode.OK);
        assertThat(sendCommand(Commands.encodeAmend(5, "", 0, unusedTicks))).isEqualTo(ResultCode.OK);
        assertThat(sendCommand(encodeBid(unusedTicks + 1))).isEqualTo(ResultCode.LIMIT_EXCEEDED);
    }

    @Test
    void refusesRequestsBeyondTheReducedWindowAndGoesOnAfterAConfirmation() throws ReflectiveOperationException {
        driver.createTrader(ACCOUNT_ID, 100);
        setStoredResultCount(WINDOW_REDUCTION_RESULT_COUNT);
        List<EncodedMessage> commands = Collections.nCopies(40, Commands.encodeWithdraw(1));
        List<ResultCode> expectedCodes = new ArrayList<>(Collections.nCopies(32, ResultCode.OK));
        expectedCodes.addAll(Collections.nCopies(8, ResultCode.NOT_EXECUTED));

        assertThat(sendRequests(1, commands)).isEqualTo(expectedCodes);
        assertThat(sendRequests(1, commands)).as("the resend").isEqualTo(expectedCodes);
        assertThat(sendRequests(41, commands)).isEqualTo(expectedCodes);
        assertThat(driver.queryAccount(ACCOUNT_ID).cash()).isEqualTo(100 - 2 * 32);
    }

    /** Replaces 6 GiB of results. {@link #reducesTheWindowWhileTooManyResultsAreStored} stores them. */
    private void setStoredResultCount(int resultCount) throws ReflectiveOperationException {
        setCount(getState().sessions.results, "resultCount", resultCount);
    }

    private static void setCount(Object owner, String fieldName, int count) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(fieldName);
        field.setAccessible(true);
        field.setInt(owner, count);
    }

    private List<ResultCode> sendRequests(long firstSequence, List<EncodedMessage> commands) {
        return Output.selectMessages(
                        driver.executeInputs(driver.encodeRequests(ACCOUNT_ID, firstSequence, commands)),
                        ResultDecoder.class)
                .stream()
                .map(ResultDecoder::code)
                .toList();
    }

    @Test
    @EnabledIfSystemProperty(named = "lucerna.fullSize", matches = "true")
    void reducesTheWindowWhileTooManyResultsAreStored() {
        driver.createTrader(ACCOUNT_ID, 1);
        EncodedMessage command = Commands.encodeWithdraw(0);
        byte[] frame = EncodedMessage.joinList(Collections.nCopies(FRAME_SIZE, command));
        for (int index = 0; index < WINDOW_REDUCTION_RESULT_COUNT / Limits.SESSION_WINDOW_SIZE; index++) {
            int keyId = ACCOUNT_ID + 1 + index;
            driver.administerExchange(Commands.encodeIssueKey(keyId, ACCOUNT_ID, ExchangeDriver.TRADER_SCOPES));
            LoginOutputDecoder login = driver.logInKey(keyId, false);
            executeUnobserved(IntStream.range(0, Limits.SESSION_WINDOW_SIZE / FRAME_SIZE)
                    .mapToObj(frameIndex -> Inputs.encodeRequests(
                            login.sessionId(),
                            login.connectionId(),
                            frame,
                            input -> input.firstSequence(1L + (long) FRAME_SIZE * frameIndex)
                                    .unconfirmedCount(FRAME_SIZE * frameIndex)))
                    .toArray(EncodedMessage[]::new));
        }
        executor.setRulesVersion(RulesVersion.V3);
        List<Output> refused =
                driver.executeInputs(driver.encodeRequests(ACCOUNT_ID, 1, Collections.nCopies(33, command)));
        List<Output> accepted =
                driver.executeInputs(driver.encodeRequests(ACCOUNT_ID, 1, Collections.nCopies(32, command)));

        assertThat(Output.selectMessages(refused, RequestsIgnoredOutputDecoder.class))
                .extracting(RequestsIgnoredOutputDecoder::reason)
                .containsExactly(IgnoreReason.WINDOW_FULL);
        assertThat(Output.selectMessages(accepted, ResultDecoder.class)).hasSize(32);

        executor.setRulesVersion(RulesVersion.V4);
        assertThat(sendRequests(33, Collections.nCopies(33, command)))
                .hasSize(33)
                .endsWith(ResultCode.INVALID_AMOUNT, ResultCode.NOT_EXECUTED);
    }

    @Test
    @EnabledIfSystemProperty(named = "lucerna.fullSize", matches = "true")
    void accountsWithDefaultLimitsLeavePriceLevelsForAnother() {
        driver.createTrader(ACCOUNT_ID, 1L << 48);
        var market = new MarketParameters(1);
        market.tickSizeNanos = 1_000;
        market.maxPositionLots = 1 << 26;
        driver.administerExchange(market.encodeCommand());
        driver.sendCommand(ACCOUNT_ID, Commands.encodePriceReport(Map.of(1, 1L << 26)));
        for (int baseTicks = 0; baseTicks < MAX_PRICE_LEVELS; baseTicks += DEFAULT_MAX_OPEN_ORDERS) {
            int accountId = ACCOUNT_ID + 1 + baseTicks / DEFAULT_MAX_OPEN_ORDERS;
            int lastTicks = Math.min(MAX_PRICE_LEVELS, baseTicks + DEFAULT_MAX_OPEN_ORDERS);
            driver.createTrader(accountId, 1L << 48);
            placeBids(accountId, baseTicks + 1, lastTicks);
        }

        assertThat(sendCommand(encodeBid(MAX_PRICE_LEVELS + 1)))
                .as("the first order of an account")
                .isEqualTo(ResultCode.OK);
        for (int orderCount = 1; orderCount < 16; orderCount++) {
            assertThat(sendCommand(encodeBid(MAX_PRICE_LEVELS + 1 + orderCount)))
                    .isEqualTo(ResultCode.OK);
        }
        assertThat(sendCommand(encodeBid(5))).isEqualTo(ResultCode.LIMIT_EXCEEDED);
        // This account, and each of the 168 that began after the shared levels were used, has 16.
        assertThat(executor.getEngine().getRestingOrderCount()).isEqualTo(MAX_PRICE_LEVELS / 2 + 169 * 16);
    }

    @Test
    void webOrdersOfOneAccountStopGrowingTheStateUnderMemoryPressure() {
        driver.createTrader(ACCOUNT_ID, 1);
        driver.administerExchange(new MarketParameters(1).encodeCommand());
        driver.logInKey(ACCOUNT_ID, Limits.FIRST_WEB_SLOT, false);
        long[] memoryBytes = new long[20];
        for (int frameIndex = 0; frameIndex < memoryBytes.length; frameIndex++) {
            List<EncodedMessage> commands = IntStream.range(frameIndex * 100, frameIndex * 100 + 100)
                    .mapToObj(index -> {
                        var order = new OrderRequest(1, Side.SELL, 1, 1);
                        order.clientOrderId = "id" + index;
                        return order.encodeCommand();
                    })
                    .toList();
            driver.executeInputs(Inputs.encodeMemoryPressure(), driver.encodeNextRequests(ACCOUNT_ID, commands));
            memoryBytes[frameIndex] = executor.getEngine().getMemoryBytes();
        }

        assertThat(memoryBytes[19] - memoryBytes[9])
                .as("growth of the state under memory pressure")
                .isLessThan(10_000);
    }

    private void placeBids(int accountId, int minTicks, int maxTicks) {
        for (int firstTicks = minTicks; firstTicks <= maxTicks; firstTicks += FRAME_SIZE) {
            executeUnobserved(driver.encodeNextRequests(
                    accountId,
                    IntStream.rangeClosed(firstTicks, Math.min(maxTicks, firstTicks + FRAME_SIZE - 1))
                            .mapToObj(GlobalLimitsTest::encodeBid)
                            .toList()));
        }
    }

    private ResultCode sendCommand(EncodedMessage command) {
        return driver.sendCommand(ACCOUNT_ID, command).code();
    }

    /** Bypasses the driver, which would decode and keep every output. */
    private void executeUnobserved(EncodedMessage... inputs) {
        executor.executeBatch(1, driver.getTimeMs(), EncodedMessage.joinList(List.of(inputs)));
    }

    private static EncodedMessage encodeBid(int priceTicks) {
        return new OrderRequest(1, Side.BUY, 1, priceTicks).encodeCommand();
    }
}
