package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.reference.driver.Inputs;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class GatewayOutageScenarioTest extends ScenarioSupport {
    @BeforeEach
    void openPosition() {
        createTrader(A, 1_600);
        createAmpleTraders(B);
        executeTrade(A, B, 100, 100);
    }

    @Override
    int getRestoreIntervalBatches() {
        return 7;
    }

    /** The leader reports the loss after its timeout, and a gateway reports it when it starts. */
    @ParameterizedTest
    @CsvSource({
        "4, 5000, 10000",
        "4, 5000, 40000",
        "4, 15000, 0",
        "4, 1000, 4000",
        "5, 5000, 10000",
        "5, 5000, 40000",
        "5, 15000, 0",
        "5, 1000, 4000"
    })
    void solventAccountHas30SecondsAfterAnOutageOfTheGateways(int rulesVersion, long beforeLossMs, long afterLossMs) {
        loseGateways(rulesVersion, beforeLossMs, afterLossMs);
        reportPrice(1, 86);
        driver.advanceTimeWithoutOutage(29_999);
        assertThat(getPositionLots(A)).isEqualTo(100);
        driver.advanceTime(1);
        driver.drainPendingWork();
        assertThat(getPositionLots(A)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"4", "5"})
    void briefOutageStartsNoGracePeriod(int rulesVersion) {
        loseGateways(rulesVersion, 1_000, 3_999);
        driver.advanceTimeWithoutOutage(6_000);
        assertLiquidatedAtOnce();
    }

    @ParameterizedTest
    @CsvSource({"4", "5"})
    void lossOfAShardStartsNoGracePeriodWhileAnotherHasSessions(int rulesVersion) {
        executor.setRulesVersion(rulesVersion);
        driver.advanceTimeWithoutOutage(6_000);
        driver.executeInputs(Inputs.encodeShardLost(1));
        driver.advanceTimeWithoutOutage(6_000);
        assertLiquidatedAtOnce();
    }

    @Test
    void lossOfTheLastSessionStartsNoGracePeriodWhileTheServiceLeaseIsLive() {
        driver.advanceTimeWithoutOutage(6_000);
        driver.executeInputs(Inputs.encodeShardLost(0));
        driver.advanceTimeWithoutOutage(6_000);
        driver.logInKey(ORACLE, false);
        assertLiquidatedAtOnce();
    }

    /** The parts of an outage add up: a gap between batches, the time before the leader noticed, and its marked batches. */
    @ParameterizedTest
    @CsvSource({"0, 700, 4300", "0, 700, 40000", "3000, 0, 2000", "500, 4000, 1000"})
    void solventAccountHas30SecondsAfterAnOutageThatTheLeaderReports(long gapMs, int durationMs, long markedMs) {
        reportOutage(gapMs, durationMs, markedMs);
        reportPrice(1, 86);
        driver.advanceTimeWithoutOutage(29_999);
        assertThat(getPositionLots(A)).isEqualTo(100);
        driver.advanceTime(1);
        driver.drainPendingWork();
        assertThat(getPositionLots(A)).isZero();
    }

    @Test
    void briefReportedOutagesDoNotAddUp() {
        reportOutage(0, 700, 4_200);
        driver.executeInputs();
        driver.advanceTimeWithoutOutage(1_000);
        reportOutage(0, 700, 4_200);
        assertLiquidatedAtOnce();
    }

    @Test
    void reportedOutageWithoutPositionsStartsNoGracePeriod() {
        executeTrade(B, A, 100, 100);
        reportOutage(0, 700, 10_000);
        executeTrade(A, B, 100, 100);
        assertLiquidatedAtOnce();
    }

    private void reportOutage(long gapMs, int durationMs, long markedMs) {
        driver.setTimeMs(driver.getTimeMs() + gapMs);
        for (long elapsedMs = 0; elapsedMs < markedMs; elapsedMs += 100) {
            driver.executeInputs(Inputs.encodeOutage(durationMs));
            driver.setTimeMs(driver.getTimeMs() + 100);
            durationMs += 100;
        }
    }

    /** From rules version 5, only the expired service lease shows the outage. */
    private void loseGateways(int rulesVersion, long beforeLossMs, long afterLossMs) {
        executor.setRulesVersion(rulesVersion);
        if (rulesVersion == RulesVersion.V4) {
            driver.logInKey(ORACLE, false);
            driver.advanceTimeWithoutOutage(beforeLossMs);
            driver.executeInputs(Inputs.encodeShardLost(0));
            driver.advanceTimeWithoutOutage(afterLossMs);
        } else {
            long endTimeMs = driver.getTimeMs() + beforeLossMs + afterLossMs;
            driver.advanceTimeWithoutOutage(700);
            reportOutage(0, 700, beforeLossMs - 700);
            driver.executeInputs(Inputs.encodeOutage((int) beforeLossMs), Inputs.encodeShardLost(0));
            reportOutage(0, (int) beforeLossMs, afterLossMs - 100);
            driver.setTimeMs(endTimeMs);
        }
        driver.logInKey(ORACLE, false);
    }

    private void assertLiquidatedAtOnce() {
        reportPrice(1, 86);
        driver.drainPendingWork();
        assertThat(getPositionLots(A)).isZero();
    }
}
