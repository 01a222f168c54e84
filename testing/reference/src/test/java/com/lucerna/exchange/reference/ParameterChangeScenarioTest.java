package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.MarketParameters;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The basis and the funding rate stay within the margin that accounts hold when the administrator changes a market. */
final class ParameterChangeScenarioTest extends ScenarioSupport {
    @Override
    int getRestoreIntervalBatches() {
        return 3;
    }

    @Test
    void lowerMarginRateCapsTheBasisAtOnce() {
        setMarginRate(100_000);
        quoteAboveIndex();
        for (int count = 0; count < 30; count++) {
            takeSample();
        }
        assertThat(getMarkTicks()).isGreaterThan(10_090);
        setMarginRate(5000);
        assertThat(getMarkTicks()).isEqualTo(10_005);
        setMarginRate(100_000);
        assertThat(getMarkTicks()).isEqualTo(10_005);
    }

    @Test
    void higherMarginRateWidensTheCapsOnlyAfterAScanOfTheLiveMarket() {
        setMarginRate(1000);
        driver.depositCash(Limits.INSURANCE_ACCOUNT_ID, convertToCash(1000));
        driver.createScannedAccounts(10, 7000);
        createTrader(50_000, 100);
        createAmpleTraders(B);
        executeTrade(B, 50_000, 1000, 100);
        quoteAboveIndex();
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.HALTED));
        setMarginRate(100_000);
        driver.drainPendingWork();
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));
        takeSample();
        driver.drainPendingWork();
        assertThat(getCash(Limits.INSURANCE_ACCOUNT_ID)).isEqualTo(convertToCash(1000));
        takeSample();
        assertThat(getMarkTicks()).isGreaterThan(10_010);
    }

    @Test
    void premiumSamplesDoNotSurviveADelisting() {
        parameters.fundingIntervalMs = 3_600_000;
        applyParameters();
        quoteAboveIndex();
        takeSample();
        driver.administerExchange(Commands.encodeSettleMarket(1, 10_000));
        driver.drainPendingWork();
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));
        takeSample();
        driver.advanceTime(3_598_000);
        assertThat(driver.queryMarket(1).fundingRatePpb()).isEqualTo(12_500);
    }

    /** Gateways and clients cache the market of a symbol, and compare symbols in any case. */
    @ParameterizedTest
    @CsvSource({
        "4, 1, M1OLD, false",
        "4, 1, m1, false",
        "4, 2, m1, false",
        "4, 1, M1, true",
        "4, 2, M2, true",
        "3, 1, M1OLD, true",
        "3, 2, m1, true",
        "3, 2, M1, false"
    })
    void symbolKeepsItsMarket(int rulesVersion, int marketId, String symbol, boolean isAccepted) {
        executor.setRulesVersion(rulesVersion);
        parameters.marketId = marketId;
        parameters.symbol = symbol;

        if (isAccepted) {
            applyParameters();
            executor.setRulesVersion(RulesVersion.V4);
            applyParameters();
            assertThat(driver.queryMarket(marketId).symbol()).isEqualTo(symbol);
        } else {
            assertThatThrownBy(this::applyParameters).hasMessageContaining("INVALID_PARAMETER");
            assertThat(driver.queryMarket(1).symbol()).isEqualTo("M1");
        }
    }

    private void setMarginRate(int initialMarginPpm) {
        parameters.maxBasisPpm = 10_000;
        parameters.tiers = List.of(new MarketParameters.Tier(0, initialMarginPpm));
        applyParameters();
    }

    private void quoteAboveIndex() {
        createAmpleTraders(A);
        placeOrder(A, Side.BUY, 1, 102);
        placeOrder(A, Side.SELL, 1, 103);
    }

    private void takeSample() {
        driver.advanceTime(1000);
        reportPrice(1, 100);
    }

    private long getMarkTicks() {
        return driver.queryMarket(1).markPriceTicks();
    }
}
