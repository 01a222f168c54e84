package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The risk scan spends nothing on an account that has no position, order, debt or held gain. */
final class IdleAccountScenarioTest extends ScenarioSupport {
    private static final int IDLE_CHECK_INTERVAL_SCANS = 1_024;

    private int reportCount;

    @Override
    int getRestoreIntervalBatches() {
        return 97;
    }

    @Test
    void newAccountsAreNotScannedUnlessEarlierRulesReturn() {
        driver.createIdleAccounts(10, 1_000);
        assertThat(runScan()).isZero();
        executor.setRulesVersion(RulesVersion.V4);
        assertThat(runScan()).isEqualTo(3);
    }

    @Test
    void unusedAccountsBecomeIdleAndAnOrderEndsThat() {
        driver.createScannedAccounts(10, 768);
        createTrader(A, 1000);
        createTrader(C, 1000);
        createAmpleTraders(B);
        executeTrade(A, B, 1, 100);
        executeTrade(B, A, 1, 100);
        placeOrder(C, Side.BUY, 90, 99.99);
        assertThat(runScan()).isEqualTo(3);

        for (int count = 0; count < IDLE_CHECK_INTERVAL_SCANS; count++) {
            runScan();
        }
        assertThat(runScan()).isZero();

        executeTrade(A, B, 90, 100);
        assertThat(placeOrder(B, Side.SELL, 90, 99.99).filledLots()).isEqualTo(90);
        reportPrice(1, 90);
        driver.drainPendingWork();
        assertThat(driver.queryExchange().liquidationCount()).isEqualTo(2);
    }

    /** Each offset puts the idle check into another scan of the bankruptcy. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5, 6})
    void debtsAndHeldGainsKeepTheirAccountsScanned(int scanOffset) {
        createTrader(A, 1000);
        createTrader(B, 1000);
        executeTrade(A, B, 100, 100);
        for (int count = 0; count < IDLE_CHECK_INTERVAL_SCANS - scanOffset; count++) {
            runScan();
        }
        reportPrice(1, 50);
        driver.drainPendingWork();

        assertThat(getCash(A)).isZero();
        assertThat(getCash(B)).isEqualTo(convertToCash(2000));
    }

    /** Moves the mark by a tick, and returns the number of further batches that the scan takes. */
    private int runScan() {
        reportPrice(1, ++reportCount % 2 == 0 ? 100 : 100.01);
        return driver.drainPendingWork();
    }
}
