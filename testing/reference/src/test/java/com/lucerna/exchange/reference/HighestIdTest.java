package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import org.junit.jupiter.api.Test;

final class HighestIdTest {
    private static final int MAX_ID = (1 << 22) - 1;

    @Test
    void highestAccountAndKeyWorkAndTheNextIdsDoNot() {
        try (var driver = new ExchangeDriver(new ComparingExecutor(/* restoreIntervalBatches= */ 3))) {
            driver.createTrader(MAX_ID, 10);
            driver.depositCash(MAX_ID + 1, 7);

            assertThat(driver.sendCommand(MAX_ID, Commands.encodeWithdraw(10)).value())
                    .isEqualTo(10);
            assertThat(driver.queryAccount(Limits.INSURANCE_ACCOUNT_ID).cash()).isEqualTo(7);
            assertThatThrownBy(() -> driver.administerExchange(Commands.encodeSetAccount(MAX_ID + 1, 0, 0)))
                    .hasMessageContaining("INVALID_PARAMETER");
            assertThatThrownBy(() -> driver.administerExchange(Commands.encodeIssueKey(MAX_ID + 1, MAX_ID, 1)))
                    .hasMessageContaining("INVALID_PARAMETER");
        }
    }
}
