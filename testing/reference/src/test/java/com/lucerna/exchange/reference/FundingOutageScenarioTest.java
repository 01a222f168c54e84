package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.FundingEventDecoder;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.reference.driver.Commands;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A is long 100 against B, a minute before the hourly funding. The index times out after 10 s. */
final class FundingOutageScenarioTest extends ScenarioSupport {
    private static final long HOUR_MS = 3_600_000;
    /** 0.00125% of the notional of 10,000. */
    private static final long PAYMENT = convertToCash(0.125);

    @BeforeEach
    void openPosition() {
        parameters.fundingIntervalMs = HOUR_MS;
        parameters.indexTimeoutMs = 10_000;
        applyParameters();
        driver.advanceTime(HOUR_MS - 100_000);
        driver.advanceTimeWithoutOutage(40_000);
        reportPrice(1, 100);
        createAmpleTraders(A, B);
        executeTrade(A, B, 100, 100);
    }

    /** The shortest outage ends before the funding time, and the first price follows after it. */
    @ParameterizedTest
    @ValueSource(longs = {59_000, 90_000, 3 * HOUR_MS})
    void outageKeepsTheFundingOfItsFirstInterval(long outageMs) {
        driver.advanceTime(outageMs);
        driver.advanceTimeWithoutOutage(2_000);
        reportPrice(1, 120);

        checkPayment(PAYMENT);
    }

    @Test
    void closingBeforeTheFirstPriceAvoidsNoPayment() {
        driver.advanceTime(90_000);
        executeTrade(B, A, 100, 100);

        checkPayment(PAYMENT);
    }

    @Test
    void marketWithoutReportsPaysOnlyForTheIntervalWithSamples() {
        driver.advanceTimeWithoutOutage(60_000);
        checkPayment(PAYMENT);

        driver.advanceTime(HOUR_MS);
        assertThat(takeMessages(FundingEventDecoder.class)).hasSize(1);
    }

    @Test
    void haltedMarketPaysNothing() {
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.HALTED));
        driver.advanceTimeWithoutOutage(60_000);

        checkPayment(0);
    }

    private void checkPayment(long expectedPayment) {
        assertThat(getCash(A)).isEqualTo(convertToCash(AMPLE_CASH) - expectedPayment);
        assertThat(getCash(B)).isEqualTo(convertToCash(AMPLE_CASH) + expectedPayment);
    }
}
