package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.MarketParameters;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A coalition holds all positions in market 1, which moves, and in market 2, whose mark is stale. The bystanders C and D trade only in
 * market 3. The margin rate is 10%, and the fund has 2,000.
 */
final class StaleMarkPropertyTest extends ScenarioSupport {
    private static final int FUND = Limits.INSURANCE_ACCOUNT_ID;
    private static final int FUND_CASH = 2_000;
    private static final List<Integer> LEVERAGED_IDS = List.of(10, 11, 12, 13);

    private final long[] pricesTicks = {0, 10_000, 10_000, 10_000};
    private double coalitionDeposit;

    static IntStream streamSeeds() {
        return IntStream.range(0, Integer.getInteger("seedCount", 16));
    }

    @Override
    int getRestoreIntervalBatches() {
        return 20;
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void coalitionGainsNothingWithoutAGap(int seed) {
        var random = new Random(seed);
        openPositions(random, /* hasCommonSide= */ false);
        makeMarkStale(seed);
        int trendPpm = seed / 4 % 2 == 0 ? -10_000 : 10_000;
        for (int stepIndex = 0; stepIndex < 50; stepIndex++) {
            driver.sendCommand(A, Commands.encodeMassCancel(1, SideFilter.BOTH));
            placeOrder(
                    A,
                    trendPpm < 0 ? Side.BUY : Side.SELL,
                    random.nextInt(1, 50),
                    pricesTicks[1] / 100.0 * (1 + trendPpm * random.nextDouble(1, 4) / 1e6));
            moveMarkets(Map.of(1, trendPpm + random.nextInt(-5_000, 5_001), 3, random.nextInt(-10_000, 10_001)));
        }
        assertThat(driver.queryExchange().liquidationCount())
                .as("liquidations at the stale mark")
                .isPositive();
        resumeMarket(random.nextInt(-10_000, 10_001));

        assertThat(getCash(FUND)).as("cash of the fund").isGreaterThanOrEqualTo(convertToCash(FUND_CASH));
        assertThat(computeCoalitionProfit()).as("profit of the coalition").isNotPositive();
        checkBystanders();
    }

    /** Each move is under the maintenance rate of 5%. A quotes away from the index, for the liquidations and the stops. */
    @ParameterizedTest
    @MethodSource("streamSeeds")
    void movesUnderTheMaintenanceRateLeaveNoDeficit(int seed) {
        var random = new Random(seed);
        openPositions(random, /* hasCommonSide= */ false);
        makeMarkStale(seed);
        int sign = seed / 4 % 2 == 0 ? -1 : 1;
        for (int stepIndex = 0; stepIndex < 12; stepIndex++) {
            moveAgainstAccompliceOrder(sign * random.nextInt(30_000, 49_900), sign * random.nextInt(20_000));
        }
        resumeMarket(-sign * 49_900);

        checkAbsenceOfDeficits();
    }

    /** The account has an equity of 943 and a maintenance margin of 942.2 before the last move, which fires ten stops or liquidates it. */
    @ParameterizedTest
    @MethodSource("streamSeeds")
    void closeBesideAStalePositionKeepsItsMargin(int seed) {
        var random = new Random(seed);
        openPositions(random, /* hasCommonSide= */ false);
        int accountId = 14;
        createTrader(accountId, 2_099);
        executeTrade(1, accountId, B, 100, 100);
        executeTrade(2, B, accountId, 100, 100);
        for (int stopIndex = 0; stopIndex < (seed / 4 % 2 == 0 ? 10 : 0); stopIndex++) {
            placeSellStop(accountId, 10, 86);
        }
        makeMarkStale(seed);
        for (int movePpm : new int[] {-40_000, -40_000, -40_473}) {
            moveMarkets(Map.of(1, movePpm));
        }
        moveAgainstAccompliceOrder(-random.nextInt(48_000, 49_900), -random.nextInt(3_000, 4_900));
        resumeMarket(49_900);

        checkAbsenceOfDeficits();
    }

    /** Moves market 1 while A has an order at {@code offsetPpm} from the new index. */
    private void moveAgainstAccompliceOrder(int movePpm, int offsetPpm) {
        driver.sendCommand(A, Commands.encodeMassCancel(1, SideFilter.BOTH));
        double price = pricesTicks[1] / 100.0 * (1 + movePpm / 1e6) * (1 + offsetPpm / 1e6);
        placeOrder(A, movePpm < 0 ? Side.BUY : Side.SELL, 500, price);
        moveMarkets(Map.of(1, movePpm));
    }

    private void checkAbsenceOfDeficits() {
        assertThat(driver.queryExchange().bankruptcyCount()).as("bankruptcies").isZero();
        assertThat(getCash(FUND)).as("cash of the fund").isGreaterThanOrEqualTo(convertToCash(FUND_CASH));
        assertThat(driver.queryMarket(1).insuranceDrawn()
                        + driver.queryMarket(2).insuranceDrawn())
                .as("draws of the fund")
                .isZero();
        checkBystanders();
    }

    /** After the gap, its winner B loses its gain to A through the moves of market 3. */
    @ParameterizedTest
    @MethodSource("streamSeeds")
    void coalitionGainsAtMostTheCapFromAGap(int seed) {
        var random = new Random(seed);
        openPositions(random, /* hasCommonSide= */ true);
        makeMarkStale(seed);
        moveMarkets(Map.of(1, random.nextInt(-700_000, -500_000)));
        executeTrade(3, B, A, 5_000, 100);
        for (int stepIndex = 0; stepIndex < 6; stepIndex++) {
            moveMarkets(Map.of(3, -10_000));
        }
        resumeMarket(0);

        assertThat(getCash(FUND)).as("cash of the fund").isEqualTo(convertToCash(FUND_CASH / 2.0));
        assertThat(computeCoalitionProfit()).as("profit of the coalition").isEqualTo(convertToCash(FUND_CASH / 2.0));
        checkBystanders();
    }

    /** Each leveraged account has about its initial margin, against B. Most of them are hedged, and some have a stop. */
    private void openPositions(Random random, boolean hasCommonSide) {
        driver.administerExchange(new MarketParameters(2).encodeCommand(), new MarketParameters(3).encodeCommand());
        moveMarkets(Map.of(2, 0, 3, 0));
        driver.depositCash(FUND, convertToCash(FUND_CASH));
        createAmpleTraders(A, B, C, D);
        coalitionDeposit = 2.0 * AMPLE_CASH;
        executeTrade(3, D, C, 100, 100);
        for (int accountId : LEVERAGED_IDS) {
            int liveLots = random.nextInt(50, 100);
            int staleLots = random.nextInt(1, 120);
            int cash = 10 * (liveLots + staleLots) + random.nextInt(200);
            createTrader(accountId, cash);
            coalitionDeposit += cash;
            boolean isLong = hasCommonSide || accountId % 2 == 0;
            boolean isStaleLong = isLong == (random.nextInt(4) == 0);
            executeTrade(1, isLong ? accountId : B, isLong ? B : accountId, liveLots, 100);
            executeTrade(2, isStaleLong ? accountId : B, isStaleLong ? B : accountId, staleLots, 100);
            if (isLong && random.nextBoolean()) {
                placeSellStop(accountId, liveLots / 4, random.nextInt(85, 99));
            }
        }
    }

    /** It returns after the grace period. */
    private void makeMarkStale(int seed) {
        if (seed % 2 == 0) {
            var staleParameters = new MarketParameters(2);
            staleParameters.indexTimeoutMs = 10_000;
            driver.administerExchange(staleParameters.encodeCommand());
        }
        if (seed % 4 == 1) {
            driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.HALTED));
        } else if (seed % 4 != 0) {
            driver.advanceTime(7_000);
        }
        driver.advanceTimeWithoutOutage(31_000);
        moveMarkets(Map.of(1, 0, 3, 0));
    }

    private void resumeMarket(int movePpm) {
        moveMarkets(Map.of(2, movePpm));
        driver.administerExchange(Commands.encodeMarketMode(2, MarketMode.OPEN));
        driver.drainPendingWork();
    }

    private void moveMarkets(Map<Integer, Integer> movesPpm) {
        movesPpm.keySet().stream().sorted().forEach(marketId -> {
            pricesTicks[marketId] += pricesTicks[marketId] * movesPpm.get(marketId) / 1_000_000;
            reportPrice(marketId, pricesTicks[marketId] / 100.0);
        });
        driver.drainPendingWork();
    }

    /** The coalition abandons an account with a deficit. */
    private long computeCoalitionProfit() {
        return IntStream.concat(IntStream.of(A, B), LEVERAGED_IDS.stream().mapToInt(Integer::intValue))
                        .mapToLong(accountId ->
                                Math.max(0, driver.queryAccount(accountId).equity()))
                        .sum()
                - convertToCash(coalitionDeposit);
    }

    private void checkBystanders() {
        long gain = 100 * (driver.queryMarket(3).markPriceTicks() - 10_000) * convertToCash(0.01);
        assertThat(List.of(
                        driver.queryAccount(C).equity(), driver.queryAccount(D).equity()))
                .as("equities of the bystanders")
                .containsExactly(convertToCash(AMPLE_CASH) - gain, convertToCash(AMPLE_CASH) + gain);
    }
}
