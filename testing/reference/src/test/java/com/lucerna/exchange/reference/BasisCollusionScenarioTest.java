package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.MarketParameters;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BasisCollusionScenarioTest extends ScenarioSupport {
    @Test
    @ExpectedFailure(bug = "new-money-03", message = "cash that covers the halted position")
    void collateralOfAHaltedPositionCannotLeaveThroughTheBasis() {
        parameters.maxBasisPpm = 5_000;
        parameters.tiers = List.of(new MarketParameters.Tier(0, 50_000));
        applyParameters();
        driver.administerExchange(new MarketParameters(2).encodeCommand());
        reportPrice(2, 100);
        createTrader(A, 10_000);
        createAmpleTraders(B, C);
        executeTrade(A, B, 1_800, 100);
        executeTrade(2, A, C, 100, 100);
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.HALTED));
        assertThat(driver.queryAccount(A).withdrawable()).isZero();

        // B's quotes lower the mark while the index is constant.
        placeOrder(B, Side.BUY, 1, 99);
        placeOrder(B, Side.SELL, 1, 99.6);
        for (int sampleIndex = 0; sampleIndex < 25; sampleIndex++) {
            driver.advanceTimeWithoutOutage(1_000);
            reportPrice(1, 100);
        }
        driver.sendCommand(B, Commands.encodeMassCancel(0, SideFilter.BOTH));
        double markPrice = driver.queryMarket(1).markPriceTicks() / 100.0;
        placeOrder(B, Side.BUY, 1_800, markPrice);
        placeOrder(A, Side.SELL, 1_800, markPrice, order -> order.isReduceOnly = true);

        assertThat(getCash(A)).as("cash that covers the halted position").isEqualTo(convertToCash(10_000));
    }
}
