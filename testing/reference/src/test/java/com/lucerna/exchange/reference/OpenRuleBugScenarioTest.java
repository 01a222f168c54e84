package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.MarketParameters;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Expected failures of the trading rules. A has 2,000, and B, C and D have ample cash. */
final class OpenRuleBugScenarioTest extends ScenarioSupport {
    @BeforeEach
    void createTradersAndSecondMarket() {
        driver.administerExchange(new MarketParameters(2).encodeCommand());
        reportPrice(2, 100);
        createTrader(A, 2_000);
        createAmpleTraders(B, C, D);
    }

    @Test
    @ExpectedFailure(bug = "r6-k45-trader-blocks-return-to-rules-4", message = "earliest rules version")
    void leverageSettingOfATraderAllowsAReturnToRulesVersion4() {
        assertThat(driver.sendCommand(A, Commands.encodeLeverage(1, 5)).code()).isEqualTo(ResultCode.OK);

        assertThat(executor.getMinRulesVersion()).as("earliest rules version").isLessThanOrEqualTo(RulesVersion.V4);
    }
}
