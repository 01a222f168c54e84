package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.reference.driver.Commands;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The orders that count in the samples of the basis and the premium. */
final class SampleScenarioTest extends ScenarioSupport {
    @ParameterizedTest(name = "rulesVersion={0}")
    @CsvSource({"3, 10006, 1187500", "4, 10000, 12500"})
    void voidedOrdersMoveTheMarkAndTheFundingRateOnlyUnderRulesVersion3(
            int rulesVersion, long expectedMarkTicks, long expectedRatePpb) {
        executor.setRulesVersion(rulesVersion);
        parameters.maxBasisPpm = 5_000;
        parameters.fundingIntervalMs = 3_600_000;
        parameters.impactNotional = convertToCash(1_000);
        applyParameters();
        createAmpleTraders(A, B);
        placeOrder(B, Side.BUY, 100, 98);
        placeOrder(B, Side.SELL, 100, 102);
        sendCommands(A, 200, _ -> createOrder(Side.BUY, 1, 101).encodeCommand());
        driver.sendCommand(A, Commands.encodeMassCancel(0, SideFilter.BOTH));
        driver.advanceTime(1_000);
        reportPrice(1, 100);

        assertThat(describeBook()).contains("@101");
        assertThat(driver.queryMarket(1).markPriceTicks()).isEqualTo(expectedMarkTicks);
        driver.advanceTime(3_599_000);
        assertThat(driver.queryMarket(1).fundingRatePpb()).isEqualTo(expectedRatePpb);
    }
}
