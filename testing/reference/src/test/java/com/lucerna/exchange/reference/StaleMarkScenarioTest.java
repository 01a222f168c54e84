package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.BalanceEventDecoder;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.MarketParameters;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Market 2 gets a stale mark while market 1 moves. A has 2,000, and B, C and D have ample cash. */
final class StaleMarkScenarioTest extends ScenarioSupport {
    private static final int FUND = Limits.INSURANCE_ACCOUNT_ID;

    enum Cause {
        OUTAGE,
        OUTAGE_WITHOUT_INDEX_TIMEOUT,
        INDEX_TIMEOUT,
        HALT
    }

    private final MarketParameters staleParameters = new MarketParameters(2);

    @BeforeEach
    void createTradersAndSecondMarket() {
        driver.administerExchange(staleParameters.encodeCommand());
        reportPrice(2, 100);
        createTrader(A, 2_000);
        createAmpleTraders(B, C, D);
    }

    @Test
    @ExpectedFailure(
            bug = "r6-k04-stale-mark-liquidates-hedged-account",
            message = "liquidations of the hedged account")
    void markFromBeforeAnOutageLiquidatesNoHedgedAccount() {
        openHedge();
        driver.advanceTime(7_000);
        reportPrice(1, 85);
        driver.advanceTimeWithoutOutage(36_000);
        driver.drainPendingWork();

        assertThat(driver.queryExchange().liquidationCount())
                .as("liquidations of the hedged account")
                .isZero();
    }

    @Test
    void markFromBeforeAnOutageCostsAHedgedAccountNoEquity() {
        openHedge();
        driver.advanceTime(7_000);
        reportPrice(1, 85);
        driver.advanceTimeWithoutOutage(36_000);
        driver.drainPendingWork();
        moveMark(2, 85);

        assertThat(driver.queryAccount(A).equity()).isEqualTo(convertToCash(2_000));
    }

    @Test
    void missingPriceOfAnotherMarketDelaysNoStop() {
        executeTrade(1, A, B, 1, 100);
        executeTrade(2, C, D, 1, 100);
        placeOrder(B, Side.BUY, 1, 97);
        placeSellStop(A, 1, 99);
        driver.advanceTime(7_000);
        reportPrice(1, 97);
        driver.drainPendingWork();

        assertThat(getPositionLots(A)).as("position after the stop's price").isZero();
    }

    @Test
    void missingPriceOfItsOwnSmallPositionDelaysNoStop() {
        executeTrade(1, A, B, 100, 100);
        executeTrade(2, C, A, 1, 100);
        placeOrder(B, Side.BUY, 10, 97);
        placeSellStop(A, 10, 99);
        driver.advanceTime(7_000);
        moveMark(1, 97);
        assertThat(getPositionLots(A)).isEqualTo(90);

        moveMark(1, 70);
        driver.advanceTimeWithoutOutage(30_000);
        driver.drainPendingWork();
        assertThat(driver.queryMarket(1).openInterestLots()).isZero();
        assertThat(driver.queryMarket(2).openInterestLots()).isOne();
    }

    @Test
    @ExpectedFailure(bug = "r6-k13-missing-price-delays-all-stops", message = "cash of the bankrupt account")
    void missingPriceOfAnotherMarketDelaysNoLiquidationOrHaircut() {
        executeTrade(1, A, B, 100, 100);
        executeTrade(2, C, D, 100, 100);
        driver.advanceTime(7_000);
        moveMark(1, 70);

        assertThat(getCash(A)).as("cash of the bankrupt account").isZero();
        assertThat(getCash(B)).isEqualTo(convertToCash(AMPLE_CASH + 2_000));
    }

    @Test
    void marketWithOnlyStopsDelaysNoLiquidationOrHaircut() {
        assertThat(placeOrder(C, Side.SELL, 1, 0, order -> {
                            order.marketId = 2;
                            order.isMarket = true;
                            order.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
                            order.triggerPriceTicks = convertToTicks(90);
                        })
                        .status())
                .isEqualTo(OrderStatus.UNTRIGGERED);

        executeTrade(1, A, B, 100, 100);
        driver.advanceTime(7_000);
        moveMark(1, 70);

        assertThat(getCash(A)).as("cash of the bankrupt account").isZero();
        assertThat(getCash(B)).isEqualTo(convertToCash(AMPLE_CASH + 2_000));
    }

    /** At 89 the equity is 900, under the maintenance margin of 945. */
    @ParameterizedTest
    @CsvSource({
        "OUTAGE, 90, 0",
        "OUTAGE_WITHOUT_INDEX_TIMEOUT, 90, 0",
        "INDEX_TIMEOUT, 90, 0",
        "HALT, 90, 0",
        "OUTAGE, 89, 1",
        "OUTAGE_WITHOUT_INDEX_TIMEOUT, 89, 1",
        "INDEX_TIMEOUT, 89, 1",
        "HALT, 89, 1"
    })
    void hedgedAccountKeepsItsEquityAndNoMoneyMoves(Cause cause, int lastPrice, int liquidationCount) {
        openHedge();
        makeMarkStale(cause);
        driver.takeOutputs();
        for (int price = 99; price >= lastPrice; price--) {
            moveMark(1, price);
        }
        resumeMarket(lastPrice);

        assertThat(takeMessages(BalanceEventDecoder.class)).isEmpty();
        assertThat(driver.queryExchange().liquidationCount()).isEqualTo(liquidationCount);
        assertThat(driver.queryMarket(2).openInterestLots()).isEqualTo(100);
        assertThat(driver.queryAccount(A).equity()).isEqualTo(convertToCash(2_000));
        assertThat(driver.queryAccount(B).withdrawable())
                .isEqualTo(convertToCash(AMPLE_CASH + 1_100.0 * liquidationCount));
    }

    @ParameterizedTest
    @CsvSource({"OUTAGE, 0", "OUTAGE_WITHOUT_INDEX_TIMEOUT, 0", "INDEX_TIMEOUT, 400", "HALT, 400", "HALT, 5000"})
    void hedgeThatFailsIsPaidByTheFundAndTheWinner(Cause cause, int fundCash) {
        driver.depositCash(FUND, convertToCash(fundCash));
        openHedge();
        makeMarkStale(cause);
        moveMark(1, 70);
        resumeMarket(100);

        int draw = Math.min(1_000, fundCash / 2);
        assertThat(getCash(A)).isZero();
        assertThat(getCash(FUND)).isEqualTo(convertToCash(fundCash - draw));
        assertThat(getCash(B)).isEqualTo(convertToCash(AMPLE_CASH + 2_000.0 + draw));
        assertThat(getCash(C)).isEqualTo(convertToCash(AMPLE_CASH));
    }

    @ParameterizedTest
    @CsvSource({"5000, 0", "0, 1000"})
    void deficitBesideAHaltedPositionIsCoveredAtOnceAndHoldsNoGain(int fundCash, int haircut) {
        driver.depositCash(FUND, convertToCash(fundCash));
        openHedge();
        makeMarkStale(Cause.HALT);
        moveMark(1, 70);

        assertThat(driver.queryAccount(B).withdrawable()).isEqualTo(convertToCash(AMPLE_CASH + 3_000.0 - haircut));
        assertThat(driver.queryAccount(FUND).withdrawable()).isEqualTo(convertToCash(Math.max(0, fundCash - 1_000)));
    }

    /** A negative count is a long, which hedges nothing. */
    @ParameterizedTest
    @ValueSource(ints = {1, 10, -80})
    void smallOrParallelStalePositionPreventsNoLiquidation(int shortLots) {
        executeTrade(1, A, B, 100, 100);
        executeTrade(2, shortLots > 0 ? C : A, shortLots > 0 ? A : C, Math.abs(shortLots), 100);
        makeMarkStale(Cause.OUTAGE_WITHOUT_INDEX_TIMEOUT);
        for (int price = 99; price >= 70; price--) {
            moveMark(1, price);
        }

        assertThat(driver.queryMarket(1).openInterestLots()).isZero();
        assertThat(driver.queryMarket(2).openInterestLots()).isEqualTo(Math.abs(shortLots));
        assertThat(driver.queryAccount(A).equity()).isPositive();
    }

    @Test
    void positionOpenedAtAStaleMarkCreatesNoDeficit() {
        makeMarkStale(Cause.INDEX_TIMEOUT);
        executeTrade(2, C, A, 10, 100);
        executeTrade(1, A, B, 190, 100);
        for (int price = 99; price >= 70; price--) {
            moveMark(1, price);
        }

        assertThat(driver.queryAccount(A).equity()).isPositive();
    }

    @Test
    void fundingAtAConstantIndexBankruptsNoHedgedAccount() {
        openHedge();
        makeMarkStale(Cause.HALT);
        for (int count = 0; count < 30; count++) {
            driver.administerExchange(Commands.encodeSettleFunding(1, 10_000_000));
            moveMark(1, 100);
        }

        assertThat(driver.queryAccount(A).equity()).isPositive();
    }

    /** B is short in market 1 and long in market 2, and both fall by 30%. So C has the only gain. */
    @Test
    @ExpectedFailure(bug = "r6-k04-stale-mark-liquidates-hedged-account", message = "equity of the hedged winner")
    void gainThatAStaleMarkOverstatesIsNotCut() {
        executeTrade(1, A, B, 100, 100);
        executeTrade(2, B, C, 100, 100);
        makeMarkStale(Cause.HALT);
        moveMark(1, 70);
        assertThat(getPositionLots(A)).isZero();
        resumeMarket(70);

        assertThat(getCash(A)).isZero();
        assertThat(driver.queryAccount(B).equity())
                .as("equity of the hedged winner")
                .isEqualTo(convertToCash(AMPLE_CASH));
        assertThat(driver.queryAccount(C).equity()).isEqualTo(convertToCash(AMPLE_CASH + 2_000));
    }

    @Test
    void smallStalePositionOfAWinnerDelaysNoHaircut() {
        executeTrade(1, A, B, 100, 100);
        executeTrade(2, B, C, 1, 100);
        makeMarkStale(Cause.HALT);
        moveMark(1, 70);

        assertThat(getCash(A)).isZero();
        assertThat(getCash(B)).isEqualTo(convertToCash(AMPLE_CASH + 2_000));
    }

    /** A is long in both markets, and has a deficit of 2,000 once its position in market 1 is closed. */
    @ParameterizedTest
    @CsvSource({"1000, 104", "2000, 100"})
    void provisionalDeficitIsChargedToTheMarketOfTheGap(int fundCash, int resumedPrice) {
        driver.depositCash(FUND, convertToCash(fundCash));
        executeTrade(1, A, B, 100, 100);
        executeTrade(2, A, D, 30, 100);
        executeTrade(2, C, D, 100, 100);
        makeMarkStale(Cause.HALT);
        moveMark(1, 60);
        resumeMarket(resumedPrice);

        assertThat(getCash(A)).isZero();
        // The fund keeps the part of the cover that the reopening makes unnecessary.
        assertThat(getCash(FUND)).isEqualTo(convertToCash(fundCash / 2.0 + 30.0 * (resumedPrice - 100)));
        assertThat(driver.queryAccount(C).equity()).isEqualTo(convertToCash(AMPLE_CASH + 100.0 * (resumedPrice - 100)));
        assertThat(driver.queryMarket(2).insuranceDrawn()).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void deficitThatNeverExistedCostsTheFundNothing(Cause cause) {
        driver.depositCash(FUND, convertToCash(5_000));
        openHedge();
        makeMarkStale(cause);
        moveMark(1, 70);
        resumeMarket(70);

        assertThat(driver.queryAccount(A).equity()).isEqualTo(convertToCash(2_000));
        assertThat(driver.queryAccount(FUND).withdrawable()).isEqualTo(convertToCash(5_000));
        assertThat(driver.queryMarket(1).insuranceDrawn()).isZero();
    }

    /** B and C gain 2,000 each, and owe 1,000 each. */
    @ParameterizedTest
    @ValueSource(ints = {10, 15, 1_000})
    void stalePositionOfAWinnerDefersNoHaircut(int staleLots) {
        executeTrade(1, A, B, 50, 100);
        executeTrade(1, A, C, 50, 100);
        executeTrade(2, B, D, staleLots, 100);
        makeMarkStale(Cause.HALT);
        moveMark(1, 60);
        moveMark(1, 61);
        assertThat(getCash(B)).isEqualTo(convertToCash(AMPLE_CASH + 1_000));
        assertThat(getCash(C)).isEqualTo(convertToCash(AMPLE_CASH + 1_000));

        resumeMarket(100);
        assertThat(getCash(A)).isZero();
        assertThat(getCash(B)).isEqualTo(convertToCash(AMPLE_CASH + 1_000));
    }

    /** A and B have one owner, and opposite hedges. */
    @Test
    void ownerOfOppositeHedgesGainsNothingDuringAHalt() {
        driver.depositCash(FUND, convertToCash(4_000));
        executeTrade(1, A, B, 100, 100);
        executeTrade(2, B, A, 100, 100);
        makeMarkStale(Cause.HALT);
        for (int price = 99; price >= 60; price--) {
            moveMark(1, price);
        }
        resumeMarket(100);

        assertThat(driver.queryAccount(A).equity() + driver.queryAccount(B).equity())
                .as("equity of both accounts")
                .isEqualTo(convertToCash(AMPLE_CASH + 2_000));
    }

    /** D always bids one tick below the mark for the whole position. */
    @Test
    void stopLossFiresBesideALargeHaltedPosition() {
        openHedge();
        assertThat(placeSellStop(A, 100, 97).status()).isEqualTo(OrderStatus.UNTRIGGERED);
        makeMarkStale(Cause.HALT);
        for (int price = 99; price >= 70; price--) {
            long bidId = placeOrder(D, Side.BUY, 100, price - 0.01).orderId();
            moveMark(1, price);
            driver.sendCommand(D, Commands.encodeCancel(bidId, ""));
        }

        assertThat(getFirstMarketLots(A))
                .as("position beyond the stop's trigger")
                .isZero();
        assertThat(driver.queryExchange().liquidationCount()).isZero();
        assertThat(getCash(A)).isEqualTo(convertToCash(2_000 - 301));
    }

    /** A close of 100 lots at 98 frees a margin of 490, so the bid may be 0.49 lower. */
    @ParameterizedTest
    @CsvSource({"97.51, " + RulesVersion.CURRENT + ", 0", "97.50, " + RulesVersion.CURRENT + ", 100", "97.99, 5, 100"})
    void stopBesideAHaltedPositionLosesAtMostATenthOfTheFreedMargin(double bidPrice, int rulesVersion, int lots) {
        executor.setRulesVersion(rulesVersion);
        openHedge();
        placeSellStop(A, 100, 99);
        makeMarkStale(Cause.HALT);
        placeOrder(D, Side.BUY, 100, bidPrice);
        moveMark(1, 98);

        assertThat(getFirstMarketLots(A)).isEqualTo(lots);
    }

    /** The scan reaches A before its stop is in turn. The fill raises its equity from -100 to 110, which is under its margin. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void stopThatRestoresSolvencyKeepsTheGracePeriod(int otherStopCount) {
        executeTrade(1, A, B, 100, 100);
        placeSellStop(A, 10, 90);
        executeTrade(1, C, B, 100, 100);
        IntStream.range(0, otherStopCount).forEach(_ -> placeSellStop(C, 1, 99));
        placeOrder(D, Side.BUY, 110, 100);
        driver.advanceTime(7_000);
        moveMark(1, 79);

        assertThat(driver.queryExchange().liquidationCount()).isZero();
        assertThat(getFirstMarketLots(A)).isEqualTo(90);
    }

    /** Both markets halve. With both marks current, A would keep an equity of 500, above its maintenance margin. */
    @Test
    @ExpectedFailure(
            bug = "r6-k04-stale-mark-liquidates-hedged-account",
            message = "liquidations of the partly hedged account")
    void staleMarkLiquidatesNoSolventAccountThatIsPartlyHedged() {
        driver.depositCash(A, convertToCash(3_000));
        executeTrade(1, A, B, 100, 100);
        executeTrade(2, C, A, 10, 100);
        makeMarkStale(Cause.HALT);
        for (int price = 99; price >= 50; price--) {
            moveMark(1, price);
        }
        resumeMarket(50);

        assertThat(driver.queryExchange().liquidationCount())
                .as("liquidations of the partly hedged account")
                .isZero();
    }

    /** A has a halted position and a deficit of 2,000. B then loses its gain of 4,000 to C in market 3. */
    @Test
    void winnerCannotPassAnAwaitedHaircutToTheFund() {
        driver.administerExchange(new MarketParameters(3).encodeCommand());
        reportPrice(3, 100);
        driver.depositCash(FUND, convertToCash(2_000));
        executeTrade(1, A, B, 100, 100);
        executeTrade(2, A, D, 20, 100);
        makeMarkStale(Cause.HALT);
        moveMark(1, 60);
        executeTrade(3, B, C, 1_000, 100);
        for (int price = 99; price >= 96; price--) {
            moveMark(3, price);
        }
        executeTrade(3, C, B, 1_000, 96);
        resumeMarket(100);

        assertThat(getCash(FUND)).as("fund after a draw of its cap").isGreaterThanOrEqualTo(convertToCash(1_000));
    }

    @Test
    void returnToRulesVersion5CollectsAProvisionalDeficit() {
        openHedge();
        makeMarkStale(Cause.HALT);
        moveMark(1, 70);
        executor.setRulesVersion(RulesVersion.V5);
        moveMark(1, 69);
        executor.setRulesVersion(RulesVersion.CURRENT);
        resumeMarket(100);

        assertThat(getCash(A)).isZero();
        assertThat(getCash(B)).isEqualTo(convertToCash(AMPLE_CASH + 2_000));
    }

    private long getFirstMarketLots(int accountId) {
        for (var position : driver.queryAccount(accountId).positions()) {
            if (position.marketId() == 1) {
                return position.lots();
            }
        }
        return 0;
    }

    private void openHedge() {
        executeTrade(1, A, B, 100, 100);
        executeTrade(2, C, A, 100, 100);
    }

    /** It returns after the grace period. */
    private void makeMarkStale(Cause cause) {
        if (cause == Cause.OUTAGE || cause == Cause.INDEX_TIMEOUT) {
            staleParameters.indexTimeoutMs = 10_000;
            driver.administerExchange(staleParameters.encodeCommand());
        }
        if (cause == Cause.HALT) {
            driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.HALTED));
        } else if (cause != Cause.INDEX_TIMEOUT) {
            driver.advanceTime(7_000);
        }
        driver.advanceTimeWithoutOutage(31_000);
        moveMark(1, 100);
    }

    private void resumeMarket(double price) {
        moveMark(2, price);
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.OPEN));
        driver.drainPendingWork();
    }

    private void moveMark(int marketId, double price) {
        reportPrice(marketId, price);
        driver.drainPendingWork();
    }
}
