package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.MarketParameters;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Who pays a deficit, and when, while a mark is stale. The fund has 2,000, so each of three markets may draw 1,000. */
final class ProvisionalDeficitScenarioTest extends ScenarioSupport {
    private static final int FUND = Limits.INSURANCE_ACCOUNT_ID;
    private static final int HEDGER = 6;
    private static final int LOSER = 7;
    private static final long HOUR_MS = 3_600_000;

    @BeforeEach
    void fundAccounts() {
        driver.administerExchange(new MarketParameters(2).encodeCommand(), new MarketParameters(3).encodeCommand());
        reportPrice(2, 100);
        reportPrice(3, 100);
        driver.depositCash(FUND, convertToCash(2_000));
        createTrader(A, 1_000);
        createAmpleTraders(B, C, D);
    }

    @Test
    @ExpectedFailure(bug = "r6-rules2-06-provisional-deficit-cuts-bystander", message = "haircut of the bystander")
    void deficitThatNeverExistedChangesNoPayerOfAnotherMarketsGap() {
        gapBesideAHedge(MarketMode.HALTED);
        checkPayersOfTheGap();
    }

    @Test
    void deficitThatNeverExistedPaysNothingOfAnotherMarketsGap() {
        gapBesideAHedge(MarketMode.HALTED);

        assertThat(driver.queryAccount(HEDGER).equity()).isEqualTo(convertToCash(4_000));
        assertThat(getCash(D)).isEqualTo(convertToCash(AMPLE_CASH + 3_000));
        assertThat(getCash(FUND)).isGreaterThanOrEqualTo(convertToCash(1_000));
    }

    @Test
    void hedgeInOpenMarketsChangesNoPayerOfAnotherMarketsGap() {
        gapBesideAHedge(MarketMode.OPEN);
        checkPayersOfTheGap();
    }

    /** The scan visits the accounts by id. With lots in market 3, two markets draw for the hedger. */
    @ParameterizedTest
    @CsvSource({"6, 7, 0", "7, 6, 0", "6, 7, 40", "7, 6, 40"})
    void coverOfAnEndedDeficitPaysNothingOfTheHaltedMarketsGap(int hedgerId, int loserId, int thirdMarketLots) {
        gapInHaltedMarket(hedgerId, loserId, thirdMarketLots, /* haltDurationMs= */ 0);

        assertThat(getCash(FUND)).as("fund after a draw of its cap").isEqualTo(convertToCash(1_000));
        assertThat(getCash(loserId)).isZero();
        assertThat(driver.queryMarket(1).insuranceDrawn()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"6, 7", "7, 6"})
    void coverWhoseDrawHasExpiredPaysNothingOfTheHaltedMarketsGap(int hedgerId, int loserId) {
        gapInHaltedMarket(hedgerId, loserId, /* thirdMarketLots= */ 0, /* haltDurationMs= */ 90_000_000);

        assertThat(getCash(FUND)).as("fund after a draw within its cap").isGreaterThanOrEqualTo(convertToCash(1_000));
        assertThat(getCash(loserId)).isZero();
    }

    /** The first debtor lacks 1,000, which is the cap of market 1. The hedger appears to lack 1,000 in markets 1 and 3. */
    @Test
    void endedClaimKeepsThePaidDrawOfAnotherClaim() {
        int debtorId = 6;
        int hedgerId = 7;
        createTrader(debtorId, 2_000);
        createTrader(hedgerId, 2_000);
        executeTrade(1, debtorId, D, 100, 100);
        executeTrade(1, hedgerId, B, 60, 100);
        executeTrade(3, hedgerId, B, 40, 100);
        executeTrade(2, B, hedgerId, 100, 100);
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.HALTED));
        driver.sendCommand(ORACLE, Commands.encodePriceReport(Map.of(1, 7_000L, 2, 7_000L, 3, 7_000L)));
        driver.drainPendingWork();
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.OPEN));
        driver.drainPendingWork();

        assertThat(driver.queryMarket(1).insuranceDrawn()).isEqualTo(convertToCash(1_000));

        executeTrade(1, A, D, 100, 70);
        reportPrice(1, 49);
        driver.drainPendingWork();

        assertThat(driver.queryAccount(A).equity()).isZero();
        assertThat(getCash(FUND)).as("fund after two gaps in market 1").isGreaterThanOrEqualTo(convertToCash(1_000));
    }

    /** The hedger's draw of 1,000 from market 1 has left the window when a gap leaves A with a deficit of 400. */
    @Test
    void endedClaimWhoseDrawHasExpiredKeepsALaterDraw() {
        createTrader(HEDGER, 2_000);
        executeTrade(1, HEDGER, B, 100, 100);
        executeTrade(2, B, HEDGER, 100, 100);
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.HALTED));
        var report = Commands.encodePriceReport(Map.of(1, 7_000L, 2, 7_000L, 3, 7_000L));
        driver.sendCommand(ORACLE, report);
        driver.drainPendingWork();
        driver.advanceTime(90_000_000);
        driver.advanceTimeWithoutOutage(31_000);
        driver.sendCommand(ORACLE, report);
        executeTrade(1, A, D, 100, 70);
        reportPrice(1, 56);
        driver.drainPendingWork();
        assertThat(driver.queryMarket(1).insuranceDrawn()).isEqualTo(convertToCash(400));

        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.OPEN));
        driver.drainPendingWork();

        assertThat(driver.queryAccount(HEDGER).equity()).isEqualTo(convertToCash(2_000));
        assertThat(driver.queryMarket(1).insuranceDrawn())
                .as("draw after the halt")
                .isEqualTo(convertToCash(400));
    }

    /** The hedger draws 500 at hour 0, and A's paid claim draws 400 at hour 12. With lots in market 3, that market draws too. */
    @ParameterizedTest
    @CsvSource({"0", "40"})
    void refundKeepsTheExpiryOfALaterPaidDraw(int thirdMarketLots) {
        openProvisionalClaim(/* deficit= */ 500, thirdMarketLots);
        advanceHours(12);
        executeTrade(1, A, D, 100, 70);
        reportPrice(1, 56);
        driver.drainPendingWork();
        setModes(MarketMode.OPEN, 2);
        advanceHours(13);

        assertThat(driver.queryMarket(1).insuranceDrawn())
                .as("draw 13 hours after its payment")
                .isEqualTo(convertToCash(400));
        assertThat(driver.queryExchange().insuranceCap()).isEqualTo(convertToCash(1_000));

        advanceHours(12);

        assertThat(driver.queryMarket(1).insuranceDrawn()).isZero();
    }

    /** A's paid claim draws 400 at hour 0, and the hedger draws 500 at hour 12. */
    @Test
    void refundKeepsTheExpiryOfAnEarlierPaidDraw() {
        executeTrade(1, A, D, 100, 100);
        reportPrice(1, 86);
        driver.drainPendingWork();
        advanceHours(12);
        driver.sendCommand(ORACLE, Commands.encodePriceReport(Map.of(1, 10_000L, 2, 10_000L, 3, 10_000L)));
        openProvisionalClaim(/* deficit= */ 500, /* thirdMarketLots= */ 0);
        setModes(MarketMode.OPEN, 2);

        assertThat(driver.queryMarket(1).insuranceDrawn()).isEqualTo(convertToCash(400));

        advanceHours(13);

        assertThat(driver.queryMarket(1).insuranceDrawn()).isZero();
    }

    @Test
    @ExpectedFailure(bug = "r6-engine2-01-ended-claim-lowers-other-excess", message = "fund after one gap in market 1")
    void claimThatEndsInTheScanOfAGapKeepsTheCap() {
        checkCapAfterReopening(() -> setModes(MarketMode.OPEN, 1, 2));
    }

    @Test
    void claimThatEndsBeforeTheScanOfAGapKeepsTheCap() {
        checkCapAfterReopening(() -> {
            setModes(MarketMode.OPEN, 2);
            setModes(MarketMode.OPEN, 1);
        });
    }

    /** The hedger draws 600 from market 1 and 400 from market 3. A lacks 2,000 once market 1 reopens, and the scan visits it first. */
    private void checkCapAfterReopening(Runnable reopenMarkets) {
        openProvisionalClaim(/* deficit= */ 1_000, /* thirdMarketLots= */ 40);
        executeTrade(1, A, D, 100, 70);
        setModes(MarketMode.HALTED, 1);
        reportPrice(1, 40);
        reopenMarkets.run();

        assertThat(driver.queryAccount(A).equity()).isZero();
        assertThat(getCash(FUND)).as("fund after one gap in market 1").isEqualTo(convertToCash(1_000));
    }

    /** After 27 hours, A's draw of 400 replaces the hedger's expired draw in the same bucket. */
    @Test
    @ExpectedFailure(bug = "r6-engine2-02-longer-window-refunds-expired-draw", message = "paid draw after the refund")
    void longerWindowRefundsNoExpiredDraw() {
        openProvisionalClaim(/* deficit= */ 500, /* thirdMarketLots= */ 0);
        advanceHours(27);
        executeTrade(1, A, D, 100, 70);
        reportPrice(1, 56);
        driver.drainPendingWork();
        driver.administerExchange(Commands.encodeInsuranceCap(/* capPpm= */ 500_000, 48 * HOUR_MS));
        assertThat(driver.queryMarket(1).insuranceDrawn()).isEqualTo(convertToCash(400));

        setModes(MarketMode.OPEN, 2);

        assertThat(driver.queryMarket(1).insuranceDrawn())
                .as("paid draw after the refund")
                .isEqualTo(convertToCash(400));
    }

    /** All indexes fall by 30% while market 2 is halted, so the solvent hedger appears to lack {@code deficit}. */
    private void openProvisionalClaim(int deficit, int thirdMarketLots) {
        createTrader(HEDGER, 3_000 - deficit);
        executeTrade(1, HEDGER, B, 100 - thirdMarketLots, 100);
        if (thirdMarketLots > 0) {
            executeTrade(3, HEDGER, B, thirdMarketLots, 100);
        }
        executeTrade(2, B, HEDGER, 100, 100);
        setModes(MarketMode.HALTED, 2);
        reportFallenIndexes();
    }

    /** Also ends the grace period that the step starts, and renews the indexes. */
    private void advanceHours(int hourCount) {
        driver.advanceTime(hourCount * HOUR_MS - 31_000);
        driver.advanceTimeWithoutOutage(31_000);
        reportFallenIndexes();
    }

    private void reportFallenIndexes() {
        driver.sendCommand(ORACLE, Commands.encodePriceReport(Map.of(1, 7_000L, 2, 7_000L, 3, 7_000L)));
        driver.drainPendingWork();
    }

    private void setModes(MarketMode mode, int... marketIds) {
        driver.administerExchange(IntStream.of(marketIds)
                .mapToObj(marketId -> Commands.encodeMarketMode(marketId, mode))
                .toArray(EncodedMessage[]::new));
        driver.drainPendingWork();
    }

    /** All indexes fall by 30% while market 2 is halted. The hedger appears to lack 1,000, and the loser really lacks 4,000. */
    private void gapInHaltedMarket(int hedgerId, int loserId, int thirdMarketLots, long haltDurationMs) {
        createTrader(hedgerId, 2_000);
        createTrader(loserId, 2_000);
        executeTrade(1, hedgerId, B, 100 - thirdMarketLots, 100);
        if (thirdMarketLots > 0) {
            executeTrade(3, hedgerId, B, thirdMarketLots, 100);
        }
        executeTrade(2, B, hedgerId, 100, 100);
        executeTrade(2, loserId, D, 200, 100);
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.HALTED));
        var report = Commands.encodePriceReport(Map.of(1, 7_000L, 2, 7_000L, 3, 7_000L));
        driver.sendCommand(ORACLE, report);
        driver.drainPendingWork();
        if (haltDurationMs > 0) {
            driver.advanceTime(haltDurationMs);
            driver.advanceTimeWithoutOutage(31_000);
            driver.sendCommand(ORACLE, report);
        }
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.OPEN));
        driver.drainPendingWork();
    }

    /**
     * HEDGER is long in market 1 against the bystander B, and short in market 2 against C. Both indexes fall by 30%. Then a gap in
     * market 3 leaves LOSER with a deficit of 4,000, and D with a gain of 6,000.
     */
    private void gapBesideAHedge(MarketMode hedgeMode) {
        createTrader(HEDGER, 4_000);
        createTrader(LOSER, 2_000);
        executeTrade(1, HEDGER, B, 200, 100);
        executeTrade(2, C, HEDGER, 200, 100);
        executeTrade(3, LOSER, D, 200, 100);
        driver.administerExchange(Commands.encodeMarketMode(2, hedgeMode));
        driver.sendCommand(ORACLE, Commands.encodePriceReport(Map.of(1, 7_000L, 2, 7_000L)));
        driver.drainPendingWork();
        reportPrice(3, 70);
        driver.drainPendingWork();
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.OPEN));
        driver.drainPendingWork();
    }

    private void checkPayersOfTheGap() {
        assertThat(driver.queryAccount(HEDGER).equity()).isEqualTo(convertToCash(4_000));
        assertThat(convertToCash(AMPLE_CASH + 6_000) - driver.queryAccount(B).equity())
                .as("haircut of the bystander")
                .isZero();
        assertThat(Stream.of(FUND, LOSER, D).map(this::getCash))
                .containsExactly(convertToCash(1_000), 0L, convertToCash(AMPLE_CASH + 3_000));
    }
}
