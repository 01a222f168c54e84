package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One person who holds both sides of a price gap, in the accounts A and B. */
final class InsuranceReserveTest extends ScenarioSupport {
    private static final int FUND = Limits.INSURANCE_ACCOUNT_ID;

    @BeforeEach
    void createAccounts() {
        driver.depositCash(FUND, convertToCash(16_000));
        createTrader(A, 0);
        createTrader(B, 10_000);
    }

    @Test
    void gapsTakeAtMostAQuarterOfTheFundInADay() {
        assertThat(computeProfitOfGap()).isEqualTo(convertToCash(4_000));
        assertThat(computeProfitOfGap()).isZero();

        driver.advanceTime(86_400_000);

        assertThat(computeProfitOfGap()).isEqualTo(convertToCash(3_000));
        assertThat(getCash(FUND)).isEqualTo(convertToCash(9_000));
    }

    @Test
    void slippageIntoAColludersBidCountsTowardsTheQuarter() {
        openPosition();
        placeOrder(B, Side.BUY, 1_000, 84);

        reportPrice(1, 87);
        driver.drainPendingWork();

        assertThat(getCash(FUND)).isEqualTo(convertToCash(13_000));
    }

    @Test
    void haircutsDoNotReplaceWhatWasWithdrawnFromTheFund() {
        driver.administerExchange(Commands.encodeIssueKey(C, FUND, ExchangeDriver.TRADER_SCOPES));
        driver.logInKey(C, false);
        driver.sendCommand(C, Commands.encodeWithdraw(convertToCash(8_000)));

        assertThat(computeProfitOfGap()).isEqualTo(convertToCash(2_000));
        assertThat(getCash(FUND)).isEqualTo(convertToCash(6_000));
    }

    /** Halves the price, which leaves A a deficit of 40,000. */
    private long computeProfitOfGap() {
        openPosition();
        long cash = getCash(A) + getCash(B);
        reportPrice(1, 50);
        driver.drainPendingWork();
        assertThat(getCash(A)).isZero();
        return getCash(B) - cash;
    }

    private void openPosition() {
        reportPrice(1, 100);
        driver.depositCash(A, convertToCash(10_000));
        executeTrade(A, B, 1_000, 100);
    }
}
