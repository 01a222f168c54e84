package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The index guard in a market that earlier rules have listed. */
final class IndexGuardUpgradeTest {
    private static final int ORACLE_ID = 2;

    @ParameterizedTest
    @ValueSource(ints = {RulesVersion.V2, RulesVersion.V6})
    void existingMarketGetsTheDefaultThresholdWhenTheRulesRise(int rulesVersion) {
        var executor = new ComparingExecutor(/* restoreIntervalBatches= */ 1);
        executor.setRulesVersion(rulesVersion);
        try (var driver = new ExchangeDriver(executor)) {
            driver.keepIndexGuard();
            driver.createTrader(ORACLE_ID, 0);
            driver.administerExchange(new MarketParameters(1).encodeCommand());
            assertThat(reportAndReadIndex(driver, 6_000)).isEqualTo(6_000);
            assertThat(reportAndReadIndex(driver, 60_000)).isEqualTo(60_000);
            assertThat(driver.tryAdminister(Commands.encodeMaxIndexMove(1, 1)).code())
                    .isEqualTo(ResultCode.MALFORMED);

            executor.setRulesVersion(RulesVersion.V7);

            assertThat(reportAndReadIndex(driver, 6_000)).isEqualTo(60_000);
            assertThat(reportAndReadIndex(driver, 57_000)).isEqualTo(57_000);
        }
    }

    private static long reportAndReadIndex(ExchangeDriver driver, long priceTicks) {
        driver.sendCommand(ORACLE_ID, Commands.encodePriceReport(Map.of(1, priceTicks)));
        return driver.queryMarket(1).indexPriceTicks();
    }
}
