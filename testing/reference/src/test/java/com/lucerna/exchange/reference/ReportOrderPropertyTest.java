package com.lucerna.exchange.reference;

import static com.lucerna.exchange.reference.ScenarioSupport.convertToCash;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.BalanceEventDecoder;
import com.lucerna.exchange.protocol.sbe.BalanceReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Output;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sources report the same prices within the grace period, in any order and at any times. */
final class ReportOrderPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 20);
    private static final int ORDER_COUNT = 3;
    private static final int MARKET_COUNT = 3;
    private static final List<Integer> SOURCE_IDS = List.of(2, 3, 4);
    private static final int MAKER_ID = 5;
    private static final List<Integer> TRADER_IDS =
            IntStream.range(6, 16).boxed().toList();
    private static final long FUNDING_INTERVAL_MS = 3_600_000;
    private static final long START_PRICE_TICKS = 10_000;

    private record Report(int sourceId, int marketId, long priceTicks) {}

    private int rulesVersion = RulesVersion.CURRENT;
    private boolean hasStops = true;

    private final Set<BalanceReason> observedReasons = EnumSet.noneOf(BalanceReason.class);

    @ParameterizedTest
    @ValueSource(ints = {0, 500})
    void orderOfReportsChangesNoBalanceUnderRulesVersion5(int fundCash) {
        rulesVersion = RulesVersion.V5;
        checkBalancesForEachOrder(fundCash);
    }

    /** The books have orders, and the comparison includes the fund and the winners. */
    @ParameterizedTest
    @ValueSource(ints = {0, 500})
    void orderOfReportsChangesNoBalanceWithoutStops(int fundCash) {
        hasStops = false;
        checkBalancesForEachOrder(fundCash);
    }

    @Test
    @ExpectedFailure(bug = "r6-stale-01-report-order-changes-balances", message = "balances and positions of seed=")
    void orderOfReportsChangesNoBalance() {
        checkBalancesForEachOrder(/* fundCash= */ 0);
    }

    private void checkBalancesForEachOrder(int fundCash) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            List<String> expectedAccounts = runOutage(seed, fundCash, 0);
            for (int orderSeed = 1; orderSeed <= ORDER_COUNT; orderSeed++) {
                assertThat(runOutage(seed, fundCash, orderSeed))
                        .as("balances and positions of seed=%d orderSeed=%d", seed, orderSeed)
                        .isEqualTo(expectedAccounts);
            }
        }
        assertThat(observedReasons).contains(BalanceReason.FUNDING, BalanceReason.INSURANCE, BalanceReason.HAIRCUT);
    }

    /** Returns every account after the grace period. With {@code orderSeed} 0 all reports arrive in one batch. */
    private List<String> runOutage(int seed, int fundCash, int orderSeed) {
        var random = new Random(seed);
        var executor = new ComparingExecutor(50);
        executor.setRulesVersion(rulesVersion);
        try (var driver = new ExchangeDriver(executor)) {
            // The outage includes a funding time.
            driver.advanceTime(FUNDING_INTERVAL_MS - 34_000);
            driver.advanceTimeWithoutOutage(31_000);
            openPositions(driver, random);
            driver.depositCash(Limits.INSURANCE_ACCOUNT_ID, convertToCash(fundCash));
            List<Report> reports = drawReports(random, 5_000);
            driver.advanceTime(random.nextLong(5_000, 15_000));
            if (orderSeed > 0) {
                var orderRandom = new Random(random.nextLong() + orderSeed);
                Collections.shuffle(reports, orderRandom);
                for (int reportCount = 1; reportCount < reports.size(); reportCount++) {
                    sendReports(driver, reports.subList(0, reportCount));
                    driver.advanceTime(orderRandom.nextLong(3_700));
                }
            }
            for (int roundIndex = 0; roundIndex < 10; roundIndex++) {
                sendReports(driver, reports);
                driver.advanceTime(4_000);
            }
            Output.selectMessages(driver.takeOutputs(), BalanceEventDecoder.class)
                    .forEach(event -> observedReasons.add(event.reason()));
            return IntStream.rangeClosed(0, TRADER_IDS.getLast())
                    .mapToObj(accountId -> describeAccount(driver, accountId))
                    .toList();
        }
    }

    private void openPositions(ExchangeDriver driver, Random random) {
        driver.createTraders(SOURCE_IDS, 0);
        driver.createTrader(MAKER_ID, convertToCash(ScenarioSupport.AMPLE_CASH));
        driver.createTraders(TRADER_IDS, convertToCash(1_000));
        for (int marketId = 1; marketId <= MARKET_COUNT; marketId++) {
            var parameters = new MarketParameters(marketId);
            parameters.fundingIntervalMs = FUNDING_INTERVAL_MS;
            parameters.indexTimeoutMs = 10_000;
            parameters.liquidationPenaltyPpm = 10_000;
            parameters.minSourceCount = random.nextInt(SOURCE_IDS.size());
            driver.administerExchange(parameters.encodeCommand());
        }
        sendReports(driver, drawReports(random, 0));
        List<Integer> traderIds = new ArrayList<>(TRADER_IDS);
        for (int marketId = 1; marketId <= MARKET_COUNT; marketId++) {
            Collections.shuffle(traderIds, random);
            // The last market sometimes has stops but no open interest.
            int holderCount = marketId == MARKET_COUNT && random.nextInt(4) == 0 ? 0 : traderIds.size() - 2;
            for (int index = 0; index < holderCount; index += 2) {
                long lots = random.nextLong(1, 34);
                placeOrder(
                        driver, traderIds.get(index), new OrderRequest(marketId, Side.SELL, lots, START_PRICE_TICKS));
                placeOrder(
                        driver,
                        traderIds.get(index + 1),
                        new OrderRequest(marketId, Side.BUY, lots, START_PRICE_TICKS));
            }
            for (int traderId : hasStops ? traderIds : List.<Integer>of()) {
                placeOrder(driver, traderId, drawStop(random, marketId));
            }
            for (long distanceTicks = 1_000; distanceTicks <= 3_000; distanceTicks += 400) {
                placeOrder(
                        driver, MAKER_ID, new OrderRequest(marketId, Side.BUY, 3, START_PRICE_TICKS - distanceTicks));
                placeOrder(
                        driver, MAKER_ID, new OrderRequest(marketId, Side.SELL, 3, START_PRICE_TICKS + distanceTicks));
            }
        }
    }

    /** The stops of one market compete for its book, and those of one account for its margin. */
    private static OrderRequest drawStop(Random random, int marketId) {
        boolean isSell = random.nextBoolean();
        var stop = new OrderRequest(marketId, isSell ? Side.SELL : Side.BUY, random.nextLong(1, 8), 0);
        stop.isMarket = true;
        stop.triggerKind = isSell ? TriggerKind.MARK_AT_OR_BELOW : TriggerKind.MARK_AT_OR_ABOVE;
        stop.triggerPriceTicks = START_PRICE_TICKS + (isSell ? -1 : 1) * random.nextLong(1, 4_000);
        return stop;
    }

    /** Moves each market by up to {@code maxMoveTicks}. Its sources deviate from that by up to a tenth as much. */
    private static List<Report> drawReports(Random random, long maxMoveTicks) {
        List<Report> reports = new ArrayList<>();
        for (int marketId = 1; marketId <= MARKET_COUNT; marketId++) {
            long priceTicks = START_PRICE_TICKS + random.nextLong(-maxMoveTicks, maxMoveTicks + 1);
            for (int sourceId : SOURCE_IDS) {
                reports.add(new Report(sourceId, marketId, priceTicks + random.nextLong(maxMoveTicks / 10 + 1)));
            }
        }
        return reports;
    }

    private static void sendReports(ExchangeDriver driver, List<Report> reports) {
        driver.executeInputs(reports.stream()
                .map(report -> driver.encodeNextRequests(
                        report.sourceId(),
                        List.of(Commands.encodePriceReport(Map.of(report.marketId(), report.priceTicks())))))
                .toArray(EncodedMessage[]::new));
        driver.drainPendingWork();
    }

    private static void placeOrder(ExchangeDriver driver, int accountId, OrderRequest order) {
        assertThat(driver.sendCommand(accountId, order.encodeCommand()).code()).isEqualTo(ResultCode.OK);
    }

    private static String describeAccount(ExchangeDriver driver, int accountId) {
        AccountReplyDecoder account = driver.queryAccount(accountId);
        var text =
                new StringBuilder("account=" + accountId + " cash=" + account.cash() + " equity=" + account.equity());
        account.positions().forEach(position -> text.append(" lots" + position.marketId() + "=" + position.lots()));
        return text.toString();
    }
}
