package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HighestIdTest {
    @ParameterizedTest
    @CsvSource({"4, 4194303", "5, 67108863"})
    void highestAccountAndKeyWorkAndTheNextIdsDoNot(int rulesVersion, int maxId) {
        var executor = new ComparingExecutor(/* restoreIntervalBatches= */ 3);
        executor.setRulesVersion(rulesVersion);
        try (var driver = new ExchangeDriver(executor)) {
            driver.createTrader(maxId, 10);
            driver.depositCash(maxId + 1, 7);

            assertThat(driver.sendCommand(maxId, Commands.encodeWithdraw(10)).value())
                    .isEqualTo(10);
            assertThat(driver.queryAccount(Limits.INSURANCE_ACCOUNT_ID).cash()).isEqualTo(7);
            assertThatThrownBy(() -> driver.administerExchange(Commands.encodeSetAccount(maxId + 1, 0, 0)))
                    .hasMessageContaining("INVALID_PARAMETER");
            assertThatThrownBy(() -> driver.administerExchange(Commands.encodeIssueKey(maxId + 1, maxId, 1)))
                    .hasMessageContaining("INVALID_PARAMETER");
        }
    }
}
