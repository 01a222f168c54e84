package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.BalanceEventDecoder;
import com.lucerna.exchange.protocol.sbe.BalanceReason;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fund has 2,000, so by default each of three markets may draw 1,000 a day. A and C have 1,000 each, and B is their counterparty. */
final class InsuranceCapScenarioTest extends ScenarioSupport {
    private static final long DAY_MS = 86_400_000;

    @BeforeEach
    void fundAccounts() {
        driver.administerExchange(new MarketParameters(2).encodeCommand(), new MarketParameters(3).encodeCommand());
        reportPrice(2, 100);
        reportPrice(3, 100);
        driver.depositCash(Limits.INSURANCE_ACCOUNT_ID, convertToCash(2_000));
        createTrader(A, 1_000);
        createAmpleTraders(B);
        createTrader(C, 1_000);
    }

    @Test
    void gapInOneMarketLeavesTheRestOfTheFundToOthers() {
        executeTrade(1, A, B, 100, 100);
        executeTrade(2, C, B, 100, 100);
        reportPrice(1, 60);
        checkOutcome(/* fundCash= */ 1_000, /* haircut= */ 2_000);

        reportPrice(2, 82);
        checkOutcome(/* fundCash= */ 200, /* haircut= */ 0);
        checkDraws(1_000, 800, 0);
        assertThat(driver.queryExchange().insuranceCap()).isEqualTo(convertToCash(1_000));
    }

    @ParameterizedTest
    @CsvSource({"86399999, 1000, 600", "86400000, 600, 200"})
    void gapsShareTheCapUntilTheWindowEnds(long intervalMs, int fundCash, int haircut) {
        executeTrade(A, B, 100, 100);
        reportPrice(1, 82);
        checkOutcome(/* fundCash= */ 1_200, /* haircut= */ 0);

        driver.advanceTime(intervalMs);
        executeTrade(C, B, 100, 82);
        reportPrice(1, 64);
        checkOutcome(fundCash, haircut);
    }

    /** The first gap draws 100, a day before the third. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoGapsAroundTheEndOfADayShareOneCap(boolean returnsToVersion5) {
        executeTrade(A, B, 100, 100);
        reportPrice(1, 89);
        checkOutcome(/* fundCash= */ 1_900, /* haircut= */ 0);
        driver.advanceTime(DAY_MS - 60_000);
        executeTrade(C, B, 100, 89);
        reportPrice(1, 70);
        checkOutcome(/* fundCash= */ 1_000, /* haircut= */ 0);
        if (returnsToVersion5) {
            executor.setRulesVersion(RulesVersion.V5);
            executor.setRulesVersion(RulesVersion.CURRENT);
        }

        driver.advanceTime(120_000);
        driver.depositCash(A, convertToCash(1_000));
        executeTrade(A, B, 100, 70);
        reportPrice(1, 50);
        // Half of the 1,900 that the fund had a day ago is 950. A return dates all draws by the last.
        checkOutcome(returnsToVersion5 ? 1_000 : 950, returnsToVersion5 ? 1_000 : 950);
    }

    /** A loses 2,100 in market 1 and 700 in market 2. Its largest position, which is closed first, gains. */
    @Test
    void crossMarginDeficitIsDividedByTheLosses() {
        executeTrade(1, A, B, 30, 100);
        executeTrade(2, A, B, 20, 100);
        executeTrade(3, A, B, 50, 100);
        driver.sendCommand(ORACLE, Commands.encodePriceReport(Map.of(1, 3_000L, 2, 6_500L, 3, 10_400L)));

        checkOutcome(/* fundCash= */ 600, /* haircut= */ 200);
        checkDraws(1_000, 400, 0);
    }

    @Test
    void earlierLossInAnotherMarketOpensNoSecondCap() {
        executeTrade(2, A, B, 10, 140);
        executeTrade(1, A, B, 50, 100);
        reportPrice(1, 50);

        checkOutcome(/* fundCash= */ 1_000, /* haircut= */ 900);
        checkDraws(1_000, 0, 0);
    }

    /** After an outage the gain hold of the spike lasts until the gap back, so the drift of market 1 is 0. */
    @ParameterizedTest
    @ValueSource(ints = {50, 200})
    void gapBackFromASpikeIsChargedToItsOwnMarket(int spikePrice) {
        createAmpleTraders(D);
        executeTrade(1, D, B, 1, 100);
        executeTrade(2, A, B, 1, 100);
        executeTrade(3, C, B, 1, 100);
        driver.advanceTime(6_000);
        reportPrice(1, spikePrice);
        for (int accountId : new int[] {A, C}) {
            boolean isLong = spikePrice > 100;
            executeTrade(1, isLong ? accountId : B, isLong ? B : accountId, 8_000 / spikePrice, spikePrice);
        }
        driver.sendCommand(ORACLE, Commands.encodePriceReport(Map.of(1, 10_000L, 2, 9_999L, 3, 9_999L)));
        driver.drainPendingWork();

        assertThat(getCash(Limits.INSURANCE_ACCOUNT_ID)).isBetween(convertToCash(999.98), convertToCash(1_000));
        checkDraws(1_000);
    }

    @ParameterizedTest
    @CsvSource({"75, 1000, 500", "85, 500, 0", "90, 0, 0"})
    void deficitThatTheBookAbsorbsIsNotDrawn(int bidPrice, int draw, int haircut) {
        executeTrade(A, B, 100, 100);
        placeOrder(B, Side.BUY, 50, bidPrice);
        placeOrder(B, Side.BUY, 50, bidPrice);
        reportPrice(1, 60);

        checkOutcome(2_000 - draw, haircut);
        checkDraws(draw, 0, 0);
    }

    /** The scan visits A before its counterparty, and C after it. */
    @ParameterizedTest
    @ValueSource(ints = {A, C})
    void settlementIsCapped(int accountId) {
        executeTrade(accountId, B, 100, 100);
        driver.administerExchange(Commands.encodeSettleMarket(1, convertToTicks(72)));

        checkOutcome(/* fundCash= */ 1_000, /* haircut= */ 800);
    }

    @ParameterizedTest
    @ValueSource(ints = {RulesVersion.V5, RulesVersion.CURRENT})
    void deficitInAHaltedMarketIsChargedOnceWhileItsGainsAreHeld(int rulesVersion) {
        executor.setRulesVersion(rulesVersion);
        bankruptInHaltedMarket();
        assertThat(takeHaircutTotal()).isEqualTo(convertToCash(500));
        reportPrice(2, 101);
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));

        checkOutcome(/* fundCash= */ 1_000, /* haircut= */ 0);
    }

    /** Rules version 6 counts what the fund loses: the rest of the deficit of 1,500, less the haircut of 500 that it keeps. */
    @ParameterizedTest
    @CsvSource({RulesVersion.V5 + ", 1200, 300", RulesVersion.CURRENT + ", 700, 300", RulesVersion.CURRENT + ", 1200, 0"
    })
    void depositOfTheDebtorReturnsTheDraw(int rulesVersion, int deposit, int draw) {
        executor.setRulesVersion(rulesVersion);
        bankruptInHaltedMarket();
        checkDraws(1_000, 0, 0);
        driver.depositCash(A, convertToCash(deposit));

        checkDraws(draw, 0, 0);
    }

    /** The scan waits for the price of market 2, where B pays its whole gain as a fee. */
    @ParameterizedTest
    @ValueSource(ints = {RulesVersion.V5, RulesVersion.CURRENT})
    void gainThatWasSpentOnFeesIsTakenFromTheFeeAccount(int rulesVersion) {
        executor.setRulesVersion(rulesVersion);
        var otherParameters = new MarketParameters(2);
        otherParameters.takerFeePpm = 10_000;
        driver.administerExchange(otherParameters.encodeCommand());
        createAmpleTraders(D);
        executeTrade(1, A, B, 100, 100);
        executeTrade(2, B, D, 1, 100);
        driver.advanceTime(6_000);
        reportPrice(1, 60);
        executeTrade(2, B, D, 4_000, 100);
        reportPrice(2, 100);

        checkOutcome(/* fundCash= */ 1_000, /* haircut= */ 2_000);
        assertThat(getCash(Limits.FEE_ACCOUNT_ID)).isEqualTo(convertToCash(2_001));
    }

    @Test
    void gainThatIsSpentOnFeesBeforeTheScanIsTakenFromTheFeeAccount() {
        var otherParameters = new MarketParameters(2);
        otherParameters.takerFeePpm = 10_000;
        driver.administerExchange(otherParameters.encodeCommand());
        createAmpleTraders(D);
        executeTrade(1, A, B, 100, 100);
        placeOrder(D, Side.SELL, 4_000, 100, order -> order.marketId = 2);
        executeBeforeScan(Map.of(1, 6_000L), B, new OrderRequest(2, Side.BUY, 4_000, 10_000));

        checkOutcome(/* fundCash= */ 1_000, /* haircut= */ 2_000);
        assertThat(getCash(Limits.FEE_ACCOUNT_ID)).isEqualTo(convertToCash(2_000));
    }

    /** Rules version 4 has released the gains. */
    @Test
    void fundPaysBeyondTheCapWhenNoGainIsLeft() {
        executor.setRulesVersion(RulesVersion.V4);
        bankruptInHaltedMarket();
        executor.setRulesVersion(RulesVersion.V5);
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));

        checkOutcome(/* fundCash= */ 500, /* haircut= */ 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {RulesVersion.V5, RulesVersion.CURRENT})
    void returnToRulesVersion4PaysAnOpenClaim(int rulesVersion) {
        executor.setRulesVersion(rulesVersion);
        bankruptInHaltedMarket();
        executor.setRulesVersion(RulesVersion.V4);
        driver.administerExchange(Commands.encodeMarketMode(1, MarketMode.OPEN));

        checkOutcome(/* fundCash= */ 1_000, /* haircut= */ 500);
        assertThatThrownBy(() -> driver.administerExchange(Commands.encodeInsuranceCap(1, DAY_MS)))
                .hasMessageContaining("MALFORMED");
    }

    @ParameterizedTest
    @CsvSource({"100000, 1800, 2800", "1000000, 0, 1000"})
    void administratorSetsTheCap(int capPpm, int fundCash, int haircut) {
        driver.administerExchange(Commands.encodeInsuranceCap(capPpm, DAY_MS));
        executeTrade(A, B, 100, 100);
        reportPrice(1, 60);

        checkOutcome(fundCash, haircut);
    }

    @Test
    void loggedReturnThatResetTheCapStillReplays() {
        executor.setRulesVersion(RulesVersion.V5);
        driver.administerExchange(Commands.encodeInsuranceCap(100_000, DAY_MS));
        executor.setRulesVersion(RulesVersion.V4);
        executor.setRulesVersion(RulesVersion.V5);

        assertThat(driver.queryExchange().insuranceCapPpm()).isEqualTo(500_000);
    }

    @ParameterizedTest
    @CsvSource({"0, 1000", "1000001, 1000", "1, 999", "1, 2678400001"})
    void settingOutOfRangeChangesNothing(int capPpm, long windowMs) {
        assertThatThrownBy(() -> driver.administerExchange(Commands.encodeInsuranceCap(capPpm, windowMs)))
                .hasMessageContaining("INVALID_PARAMETER");

        assertThat(driver.queryExchange().insuranceCapPpm()).isEqualTo(500_000);
        assertThat(driver.queryExchange().insuranceWindowMs()).isEqualTo(DAY_MS);
    }

    private void executeBeforeScan(Map<Integer, Long> pricesTicks, int accountId, OrderRequest... orders) {
        driver.executeInputs(
                driver.encodeNextRequests(ORACLE, List.of(Commands.encodePriceReport(pricesTicks))),
                driver.encodeNextRequests(
                        accountId,
                        Stream.of(orders).map(OrderRequest::encodeCommand).toList()));
    }

    /** Leaves A with a deficit of 1,500 from funding. */
    private void bankruptInHaltedMarket() {
        executeTrade(A, B, 100, 100);
        var funding = Commands.encodeSettleFunding(1, 50_000_000);
        driver.administerExchange(
                Commands.encodeMarketMode(1, MarketMode.HALTED), funding, funding, funding, funding, funding);
        driver.drainPendingWork();
    }

    private void checkOutcome(int fundCash, int haircut) {
        driver.drainPendingWork();
        assertThat(getCash(Limits.INSURANCE_ACCOUNT_ID)).as("fundCash").isEqualTo(convertToCash(fundCash));
        assertThat(takeHaircutTotal()).as("haircut").isEqualTo(convertToCash(haircut));
        assertThat(Math.min(
                        driver.queryAccount(A).equity(), driver.queryAccount(C).equity()))
                .as("lowest equity")
                .isZero();
    }

    private void checkDraws(int... expectedDraws) {
        for (int index = 0; index < expectedDraws.length; index++) {
            assertThat(driver.queryMarket(index + 1).insuranceDrawn())
                    .as("draw of market=%d", index + 1)
                    .isEqualTo(convertToCash(expectedDraws[index]));
        }
    }

    private long takeHaircutTotal() {
        return takeMessages(BalanceEventDecoder.class).stream()
                .filter(event -> event.reason() == BalanceReason.HAIRCUT)
                .mapToLong(event -> -event.amount())
                .sum();
    }
}
