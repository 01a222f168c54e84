package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The production engine decides most margin checks on cached bounds that survive small price moves. Here accounts whose
 * cash is spread finely around a threshold all send the same commands, so that any unsafe bound changes some decision.
 * There are no account queries and no restores, because both renew the bounds.
 */
final class MarginThresholdTest {
    private static final int MAKER_ID = 2;
    private static final List<Integer> ACCOUNT_IDS =
            IntStream.range(10, 70).boxed().toList();
    private static final long START_PRICE_TICKS = 10_000;
    private static final long THRESHOLD_LOTS = 100;
    private static final long THRESHOLD_NOTIONAL = 10_000_000_000L;

    private final ExchangeDriver driver =
            new ExchangeDriver(new ComparingExecutor(/* restoreIntervalBatches= */ Integer.MAX_VALUE));
    private final MarketParameters parameters = new MarketParameters(1);
    private long markTicks = START_PRICE_TICKS;

    @AfterEach
    void closeDriver() {
        driver.close();
    }

    @ParameterizedTest
    @CsvSource({"BUY, 100, 1", "BUY, 100, 90", "BUY, -100, 1", "SELL, 100, 1", "SELL, 100, 90", "SELL, -100, 90"})
    void orderEntryUsesTheMovedMark(Side side, long moveTicks, long firstOrderLots) {
        createAccounts(400_000);
        long restingPriceTicks = side == Side.BUY ? 9000 : 11_000;
        placeForAll(side, firstOrderLots, restingPriceTicks);
        // A parameter change invalidates the bounds, so the next order recomputes them with the first one resting.
        setInitialMargin(400_000);
        placeForAll(side, 92 - firstOrderLots, restingPriceTicks);
        moveMark(moveTicks);

        assertThat(placeForAll(side, THRESHOLD_LOTS - 92, restingPriceTicks))
                .extracting(ResultDecoder::code)
                .contains(ResultCode.OK, ResultCode.INSUFFICIENT_MARGIN);
    }

    @ParameterizedTest
    @CsvSource({
        "BUY, 150, 1000000",
        "BUY, -150, 1000000",
        "SELL, 150, 1000000",
        "SELL, -150, 1000000",
        "BUY, -20, 100000",
        "SELL, 20, 100000"
    })
    void liquidationUsesTheMovedMark(Side side, long moveTicks, int raisedMarginPpm) {
        createAccounts(raisedMarginPpm / 100 * 45);
        driver.sendCommand(
                MAKER_ID,
                new OrderRequest(1, side == Side.BUY ? Side.SELL : Side.BUY, 100_000, markTicks).encodeCommand());
        placeForAll(side, THRESHOLD_LOTS * 9 / 10, markTicks);
        // Maintenance margin of 90 lots at the raised rate equals initial margin of 100 lots at 45% of that rate.
        setInitialMargin(raisedMarginPpm);
        long earlierCount = driver.queryExchange().liquidationCount();
        moveMark(moveTicks);

        assertThat(earlierCount).isBetween(1L, ACCOUNT_IDS.size() - 1L);
        assertThat(driver.queryExchange().liquidationCount() > earlierCount)
                .isEqualTo((side == Side.BUY) == (moveTicks < 0));
    }

    @ParameterizedTest
    @CsvSource({"BUY, 150", "BUY, -150", "SELL, 150", "SELL, -150"})
    void orderEntryUsesTheMovedValueOfAPosition(Side side, long moveTicks) {
        createAccounts(400_000);
        driver.sendCommand(
                MAKER_ID,
                new OrderRequest(1, side == Side.BUY ? Side.SELL : Side.BUY, 100_000, markTicks).encodeCommand());
        placeForAll(side, 90, markTicks);
        moveMark(moveTicks);

        assertThat(placeForAll(side, THRESHOLD_LOTS - 90, side == Side.BUY ? 9000 : 11_000))
                .extracting(ResultDecoder::code)
                .contains(ResultCode.OK, ResultCode.INSUFFICIENT_MARGIN);
    }

    /** Spreads the accounts' cash over 6% to each side of the initial margin of {@code THRESHOLD_LOTS}. */
    private void createAccounts(int initialMarginPpm) {
        driver.createTrader(MAKER_ID, 10_000 * THRESHOLD_NOTIONAL);
        setInitialMargin(initialMarginPpm);
        moveMark(0);
        for (int index = 0; index < ACCOUNT_IDS.size(); index++) {
            driver.createTrader(
                    ACCOUNT_IDS.get(index), THRESHOLD_NOTIONAL / 1_000_000_000 * initialMarginPpm * (941 + 2L * index));
        }
    }

    private void setInitialMargin(int initialMarginPpm) {
        parameters.tiers = List.of(new MarketParameters.Tier(0, initialMarginPpm));
        driver.administerExchange(parameters.encodeCommand());
        driver.drainPendingWork();
    }

    private void moveMark(long moveTicks) {
        markTicks += moveTicks;
        driver.sendCommand(MAKER_ID, Commands.encodePriceReport(Map.of(1, markTicks)));
        driver.drainPendingWork();
    }

    private List<ResultDecoder> placeForAll(Side side, long lots, long priceTicks) {
        EncodedMessage order = new OrderRequest(1, side, lots, priceTicks).encodeCommand();
        return ACCOUNT_IDS.stream()
                .map(accountId -> driver.sendCommand(accountId, order))
                .toList();
    }
}
