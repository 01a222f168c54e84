package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.TestGenesis;
import org.junit.jupiter.api.Test;

final class UnsignedInputTest {
    /** The driver writes inputs as a gateway or a leader does, and has no trader's secret. */
    @Test
    @ExpectedFailure(bug = "kb25", message = "cash after an unsigned withdrawal")
    void executesNoRequestThatTheTraderHasNotSigned() {
        try (var driver = new ExchangeDriver(new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER))) {
            driver.createTrader(2, 1_000);
            assertThat(driver.queryAccount(2).cash()).isEqualTo(1_000);

            driver.sendCommand(2, Commands.encodeWithdraw(400));

            assertThat(driver.queryAccount(2).cash())
                    .as("cash after an unsigned withdrawal")
                    .isEqualTo(1_000);
        }
    }
}
