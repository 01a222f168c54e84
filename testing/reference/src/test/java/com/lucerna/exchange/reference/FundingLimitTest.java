package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.MarketParameters;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FundingLimitTest extends ScenarioSupport {
    private static final long MAX_RATE_PPB = 50_000_000;

    @Test
    void scheduledFundingGoesOnPastAQuarterOfTheHighestPrice() {
        openPosition(10_000);
        IntStream.range(0, 5).forEach(_ -> driver.administerExchange(Commands.encodeSettleFunding(2, MAX_RATE_PPB)));
        long cash = getCash(A);

        driver.advanceTime(3_600_000);
        reportPrice(2, 100);

        assertThat(cash - getCash(A)).isEqualTo(convertToCash(0.00125));
    }

    @Test
    void paymentsStayExactWhileTheIndexWrapsAround() {
        openPosition(2_000_000_000);

        // These add 2 * 10^19 to the index, which is more than 2^64.
        for (int count = 1; count <= 200; count++) {
            driver.depositCash(A, convertToCash(1_000_000));
            driver.administerExchange(Commands.encodeSettleFunding(2, MAX_RATE_PPB));
            assertThat(getCash(B)).isEqualTo(convertToCash(AMPLE_CASH + count * 1e6));
        }
    }

    @Test
    void fundingBeyondTheUnsettledLimitIsRefusedOrWaitsForTheScan() {
        openPosition(10_000);
        driver.createScannedAccounts(10, 10_000);

        assertThatThrownBy(() ->
                        driver.administerExchange(Collections.nCopies(6, Commands.encodeSettleFunding(2, MAX_RATE_PPB))
                                .toArray(EncodedMessage[]::new)))
                .hasMessageContainingAll("LIMIT_EXCEEDED", "value=5");
        driver.advanceTime(3_600_000);
        reportPrice(2, 100);
        driver.drainPendingWork();
        driver.executeInputs();

        assertThat(getCash(A)).isEqualTo(convertToCash(AMPLE_CASH - 25.00125));
    }

    /** Lists market 2 with hourly funding, and lets A buy one lot from B at its highest price. */
    private void openPosition(long priceTicks) {
        var market = new MarketParameters(2);
        market.maxOrderLots = 1;
        market.maxPositionLots = 1;
        market.maxPriceTicks = priceTicks;
        market.fundingIntervalMs = 3_600_000;
        driver.administerExchange(market.encodeCommand());
        reportPrice(2, priceTicks / 100.0);
        createAmpleTraders(A, B);
        executeTrade(2, A, B, 1, priceTicks / 100.0);
    }
}
