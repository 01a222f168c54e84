package com.lucerna.exchange.webapi.market;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A market with a tick of 0.01 and a lot of 1, whose maintenance margin is 2.5%, 5% from 1,000 and 10% from 5,000. */
final class MarginBracketsTest {
    private static final long CASH_UNITS = 1_000_000;

    private final MarginBrackets brackets = createBrackets();

    @Test
    void cumMakesTheMarginContinuous() {
        assertThat(brackets.formatBrackets())
                .map(bracket -> bracket.get("cum").asDouble())
                .containsExactly(0.0, 25.0, 275.0);
    }

    /** CCXT multiplies the notional by this ratio, and ignores {@code cum}. */
    @Test
    @ExpectedFailure(bug = "r6-k26-ccxt-differences", message = "margin as CCXT computes it")
    void ratioOfABracketGivesTheMaintenanceMargin() {
        assertThat(Math.round(2_000
                        * brackets.formatBrackets().at("/1/maintMarginRatio").asDouble()))
                .as("margin as CCXT computes it")
                .isEqualTo(brackets.computeMaintenanceMargin(2_000 * CASH_UNITS) / CASH_UNITS);
    }

    /** 20 lots at 100 have a margin of 75. Long at 40, they lose 1,200 and need 20; short at 300, 4,000 and 325. */
    @ParameterizedTest
    @CsvSource({"20, 1145, 3999", "-20, 4250, 30001", "20, 5000, 0", "-20, 1000000, 0", "0, 10, 0"})
    void liquidationPriceIsTheFirstMarkBelowTheMaintenanceMargin(long lots, long excessMargin, long expectedTicks) {
        var position = new AccountState.Position(1, lots, 0, 10_000, 0, 0);
        assertThat(brackets.findLiquidationPrice(position, excessMargin * CASH_UNITS))
                .isEqualTo(expectedTicks);
    }

    @Test
    void reportsTheLeverageWhoseMarginRateWasRoundedUp() {
        for (int leverage = 1; leverage <= 1_000; leverage++) {
            assertThat(getMaxLeverage(Math.ceilDiv(1_000_000, leverage))).isEqualTo(leverage);
        }
        assertThat(getMaxLeverage(13_335)).isEqualTo(74);
    }

    private static int getMaxLeverage(int initialMarginPpm) {
        return createBrackets(List.of(new MarketParameters.MarginTier(0, initialMarginPpm)))
                .getMaxLeverage();
    }

    private static MarginBrackets createBrackets() {
        return createBrackets(List.of(
                new MarketParameters.MarginTier(0, 50_000),
                new MarketParameters.MarginTier(1_000 * CASH_UNITS, 100_000),
                new MarketParameters.MarginTier(5_000 * CASH_UNITS, 200_000)));
    }

    private static MarginBrackets createBrackets(List<MarketParameters.MarginTier> tiers) {
        return new MarginBrackets(createMarket(tiers));
    }

    static Market createMarket(List<MarketParameters.MarginTier> tiers) {
        var parameters = new MarketParameters(
                1, "TEST", 10_000_000, 1_000_000_000, 0, 0, 0, 0, 0, 0, 0, 0, 0, 100, 100, 100_000, 100, 0, 1, tiers);
        return new Market(new MarketState(parameters, MarketMode.OPEN, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0));
    }
}
