package com.lucerna.exchange.reference;

import static com.lucerna.exchange.reference.ScenarioSupport.convertToCash;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.OwnerCommands;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** One owner's sub-accounts place isolated bids in 64 markets that have a stale index. */
final class OwnerCollateralLimitTest {
    private static final int OWNER_ID = 2;
    private static final int OTHER_OWNER_ID = 3;
    private static final int MANAGER_KEY_ID = 10;
    private static final int FIRST_SUB_ACCOUNT_KEY_ID = 100;
    private static final int MARKET_COUNT = 64;
    private static final int MAX_POSITIONS_PER_OWNER = 256;

    @AutoClose
    private final ExchangeDriver driver = new ExchangeDriver(new ComparingExecutor(/* restoreIntervalBatches= */ 7));

    @Test
    void ownerWithAllItsSubAccountsRefusesNoIsolatedOrderOfAnother() {
        long acceptedCount = placeBidsAtStaleIndex(/* subAccountCount= */ 64);

        assertThat(placeBid(OTHER_OWNER_ID, 1)).as("another owner's order").isEqualTo(ResultCode.OK);
        assertThat(acceptedCount).isEqualTo(MAX_POSITIONS_PER_OWNER);
    }

    @Test
    void cancelAndPriceFreeAnOwnersLimit() {
        assertThat(placeBidsAtStaleIndex(/* subAccountCount= */ 4)).isEqualTo(MAX_POSITIONS_PER_OWNER);
        assertThat(placeBid(OWNER_ID, 1)).isEqualTo(ResultCode.LIMIT_EXCEEDED);
        assertThat(placeBid(FIRST_SUB_ACCOUNT_KEY_ID, 1))
                .as("order of a counted position")
                .isEqualTo(ResultCode.OK);

        driver.sendCommand(FIRST_SUB_ACCOUNT_KEY_ID, Commands.encodeMassCancel(1, SideFilter.BOTH));
        assertThat(placeBid(OWNER_ID, 1)).as("order after a cancel").isEqualTo(ResultCode.OK);
        assertThat(placeBid(OWNER_ID, 2)).isEqualTo(ResultCode.LIMIT_EXCEEDED);

        driver.sendCommand(OTHER_OWNER_ID, Commands.encodePriceReport(Map.of(MARKET_COUNT, 10_000L)));
        assertThat(IntStream.rangeClosed(2, 6).mapToObj(marketId -> placeBid(OWNER_ID, marketId)))
                .as("orders after a price has released 4 positions")
                .containsExactly(ResultCode.OK, ResultCode.OK, ResultCode.OK, ResultCode.OK, ResultCode.LIMIT_EXCEEDED);
    }

    /** Returns the number of accepted bids. Each sub-account sends one for each market. */
    private long placeBidsAtStaleIndex(int subAccountCount) {
        driver.createTrader(OWNER_ID, convertToCash(2_000_000));
        driver.createTrader(OTHER_OWNER_ID, convertToCash(10_000));
        for (int marketId = 1; marketId <= MARKET_COUNT; marketId++) {
            var parameters = new MarketParameters(marketId);
            parameters.indexTimeoutMs = 1_000;
            driver.administerExchange(parameters.encodeCommand());
        }
        sendToEachMarket(OTHER_OWNER_ID, marketId -> Commands.encodePriceReport(Map.of(marketId, 10_000L)));
        driver.advanceTimeWithoutOutage(2_000);
        driver.administerExchange(Commands.encodeIssueKey(MANAGER_KEY_ID, OWNER_ID, OwnerCommands.OWNER_SCOPES));
        driver.logInKey(MANAGER_KEY_ID, /* cancelsOnDisconnect= */ false);
        isolateAllMarkets(OWNER_ID);
        isolateAllMarkets(OTHER_OWNER_ID);
        long acceptedCount = 0;
        for (int index = 0; index < subAccountCount; index++) {
            int keyId = FIRST_SUB_ACCOUNT_KEY_ID + index;
            int accountId =
                    (int) driver.sendCommand(MANAGER_KEY_ID, OwnerCommands.encodeCreateSubAccount("s" + index, 0))
                            .value();
            driver.sendCommand(
                    MANAGER_KEY_ID,
                    OwnerCommands.encodeTransfer(OWNER_ID, accountId, convertToCash(20_000), "t" + index));
            driver.administerExchange(Commands.encodeIssueKey(keyId, accountId, ExchangeDriver.TRADER_SCOPES));
            driver.logInKey(keyId, /* cancelsOnDisconnect= */ false);
            isolateAllMarkets(keyId);
            acceptedCount += sendToEachMarket(keyId, OwnerCollateralLimitTest::encodeBid);
        }
        return acceptedCount;
    }

    private void isolateAllMarkets(int keyId) {
        assertThat(sendToEachMarket(keyId, marketId -> Commands.encodeMarginMode(marketId, MarginMode.ISOLATED)))
                .isEqualTo(MARKET_COUNT);
    }

    /** Returns the number of commands that succeeded. */
    private long sendToEachMarket(int keyId, IntFunction<EncodedMessage> createCommand) {
        List<EncodedMessage> commands =
                IntStream.rangeClosed(1, MARKET_COUNT).mapToObj(createCommand).toList();
        return Output.selectMessages(
                        driver.executeInputs(driver.encodeNextRequests(keyId, commands)), ResultDecoder.class)
                .stream()
                .filter(result -> result.code() == ResultCode.OK)
                .count();
    }

    private ResultCode placeBid(int keyId, int marketId) {
        return driver.sendCommand(keyId, encodeBid(marketId)).code();
    }

    private static EncodedMessage encodeBid(int marketId) {
        return new OrderRequest(marketId, Side.BUY, 1, 6_000).encodeCommand();
    }
}
