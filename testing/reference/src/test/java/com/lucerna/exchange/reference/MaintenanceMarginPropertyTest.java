package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.OwnerCommands;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.QuoteMessages;
import com.lucerna.exchange.reference.driver.TestGenesis;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Once no work is pending, no account is under its maintenance margin. The test computes equity and margins from the
 * positions, without the scan levels or the reference engine, which mirrors them.
 */
final class MaintenanceMarginPropertyTest {
    private static final int ORACLE_ID = 2;
    private static final int OWNER_ID = 3;
    private static final int MANAGER_KEY_ID = 4;
    private static final int FIRST_TRADER_ID = 10;
    /** A scan of this many accounts takes several slices, so commands execute between them. */
    private static final int TRADER_COUNT = 300;

    private static final int END_TRADER_ID = FIRST_TRADER_ID + TRADER_COUNT;
    private static final int MARKET_COUNT = 3;
    private static final int STEP_COUNT = 3_000;
    private static final long NOTIONAL_PER_LOT_TICK = 10_000;
    private static final long SECOND_TIER_NOTIONAL = ScenarioSupport.convertToCash(2_000);
    private static final long GRACE_MS = 30_000;

    private final ProductionExecutor executor = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
    private final ExchangeDriver driver = new ExchangeDriver(executor);
    private final MarketParameters[] parametersById = new MarketParameters[MARKET_COUNT + 1];
    private final int[] pricesTicks = new int[MARKET_COUNT + 1];
    private final Set<Integer> haltedMarketIds = new HashSet<>();
    private long graceEndTimeMs;
    private int subAccountId;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("margin.seedCount", 3));
    }

    @BeforeEach
    void createAccounts() {
        driver.createTrader(ORACLE_ID, 0);
        driver.createTrader(OWNER_ID, ScenarioSupport.convertToCash(1_000_000));
        driver.createTraders(
                IntStream.range(FIRST_TRADER_ID, END_TRADER_ID).boxed().toList(), ScenarioSupport.convertToCash(500));
    }

    @AfterEach
    void closeDriver() {
        driver.close();
    }

    /** The first half changes the rules version. The second uses quotes and sub-accounts, which prevent that. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void noAccountStaysUnderItsMaintenanceMargin(int seed) {
        var random = new SplittableRandom(seed);
        for (int marketId = 1; marketId <= MARKET_COUNT; marketId++) {
            changeParameters(random, marketId);
            pricesTicks[marketId] = 10_000;
            movePrice(marketId, 0);
        }
        for (int stepIndex = 0; stepIndex < STEP_COUNT; stepIndex++) {
            if (stepIndex == STEP_COUNT / 2) {
                executor.setRulesVersion(RulesVersion.CURRENT);
                if (seed % 2 == 0) {
                    createSubAccount(Limits.FIRST_ENGINE_ID);
                } else {
                    driver.createWithSequentialIds(() -> createSubAccount(END_TRADER_ID));
                }
            } else if (stepIndex > STEP_COUNT / 2) {
                executeVersion5Step(random);
            } else if (random.nextInt(60) == 0) {
                executor.setRulesVersion(random.nextInt(3) == 0 ? RulesVersion.V4 : RulesVersion.CURRENT);
            }
            executeStep(random, stepIndex / 300 % 2 == 0 ? -1 : 1);
            driver.takeOutputs();
            if (stepIndex % 300 == 299) {
                driftPrices(random);
            } else if (random.nextInt(8) == 0) {
                checkAccounts();
            }
        }
        assertThat(driver.queryExchange().liquidationCount()).isGreaterThan(50);
    }

    private void executeStep(SplittableRandom random, int trendSign) {
        int marketId = 1 + random.nextInt(MARKET_COUNT);
        int traderId = drawTraderId(random);
        switch (random.nextInt(100)) {
            case 0 -> movePrice(marketId, random.nextInt(-1_500, 1_600));
            case 1 ->
                driver.tryAdminister(Commands.encodeSettleFunding(marketId, random.nextLong(-5_000_000, 5_000_000)));
            case 2 -> changeParameters(random, marketId);
            case 3 -> toggleHalt(haltedMarketIds.stream().findAny().orElse(marketId));
            case 4 -> executor.restoreFromSnapshot();
            case 5, 6, 7 -> advanceTime(random);
            case 8, 9, 10, 11, 12 ->
                driver.sendCommand(
                        traderId,
                        Commands.encodeWithdraw(driver.queryAccount(traderId).withdrawable()));
            case 13, 14, 15, 16, 17, 18 -> driver.depositCash(traderId, ScenarioSupport.convertToCash(400));
            default -> {
                executeTrade(random, traderId, marketId);
                movePrice(marketId, trendSign * random.nextInt(-10, 35));
            }
        }
    }

    private void executeVersion5Step(SplittableRandom random) {
        int marketId = 1 + random.nextInt(MARKET_COUNT);
        int[] bids = {pricesTicks[marketId] * 97 / 100, random.nextInt(1, 30)};
        int[] asks = {pricesTicks[marketId] * 103 / 100, random.nextInt(1, 30)};
        switch (random.nextInt(20)) {
            case 0 -> transferCash(OWNER_ID, subAccountId, ScenarioSupport.convertToCash(5_000));
            case 1 ->
                transferCash(
                        subAccountId,
                        OWNER_ID,
                        driver.queryAccount(subAccountId).withdrawable());
            case 2 -> executeTrade(random, subAccountId, marketId);
            case 3, 4, 5 ->
                driver.sendCommand(drawTraderId(random), QuoteMessages.encodeMassQuote(marketId, 1, bids, asks));
            default -> {}
        }
    }

    private void createSubAccount(int accountId) {
        subAccountId = accountId;
        driver.administerExchange(Commands.encodeIssueKey(MANAGER_KEY_ID, OWNER_ID, OwnerCommands.OWNER_SCOPES));
        driver.logInKey(MANAGER_KEY_ID, false);
        driver.sendCommand(MANAGER_KEY_ID, OwnerCommands.encodeCreateSubAccount("bot", subAccountId));
        driver.sendCommand(
                MANAGER_KEY_ID,
                OwnerCommands.encodeCreateKey(subAccountId, OwnerCommands.READ_AND_TRADE_SCOPES, subAccountId));
        driver.logInKey(subAccountId, false);
    }

    private void transferCash(int sourceId, int targetId, long amount) {
        driver.sendCommand(MANAGER_KEY_ID, OwnerCommands.encodeTransfer(sourceId, targetId, amount, ""));
    }

    /** Ends the grace period of an outage, or sometimes starts one. */
    private void advanceTime(SplittableRandom random) {
        if (driver.getTimeMs() < graceEndTimeMs) {
            driver.advanceTimeWithoutOutage(GRACE_MS);
        } else if (random.nextInt(8) == 0) {
            driver.advanceTime(60_000);
            graceEndTimeMs = driver.getTimeMs() + GRACE_MS;
        }
    }

    private void toggleHalt(int marketId) {
        boolean isHalted = !haltedMarketIds.remove(marketId) && haltedMarketIds.add(marketId);
        driver.administerExchange(Commands.encodeMarketMode(marketId, isHalted ? MarketMode.HALTED : MarketMode.OPEN));
        movePrice(marketId, 0);
    }

    private void changeParameters(SplittableRandom random, int marketId) {
        var parameters = new MarketParameters(marketId);
        int marginPpm = 10_000 * random.nextInt(5, 12);
        parameters.takerFeePpm = random.nextInt(2_000);
        parameters.makerFeePpm = random.nextInt(1_000);
        parameters.tiers = List.of(
                new MarketParameters.Tier(0, marginPpm),
                new MarketParameters.Tier(SECOND_TIER_NOTIONAL, marginPpm + 10_000 * random.nextInt(1, 10)));
        driver.administerExchange(parameters.encodeCommand());
        parametersById[marketId] = parameters;
    }

    private void movePrice(int marketId, int moveBps) {
        pricesTicks[marketId] += pricesTicks[marketId] * moveBps / 10_000;
        driver.sendCommand(ORACLE_ID, Commands.encodePriceReport(Map.of(marketId, (long) pricesTicks[marketId])));
    }

    private static int drawTraderId(SplittableRandom random) {
        return FIRST_TRADER_ID + random.nextInt(TRADER_COUNT);
    }

    /** If one account lacks margin, the order of the other rests. */
    private void executeTrade(SplittableRandom random, int buyerId, int marketId) {
        int lots = random.nextInt(1, 50);
        long priceTicks = pricesTicks[marketId] * random.nextLong(990, 1_011) / 1_000;
        driver.sendCommand(buyerId, new OrderRequest(marketId, Side.BUY, lots, priceTicks).encodeCommand());
        driver.sendCommand(
                drawTraderId(random), new OrderRequest(marketId, Side.SELL, lots, priceTicks).encodeCommand());
    }

    /** Moves all marks in one direction and back. No other command requests a scan meanwhile, so only the bands do. */
    private void driftPrices(SplittableRandom random) {
        int moveBps = random.nextBoolean() ? 20 : -20;
        int turnIndex = random.nextInt(30);
        for (int index = 0; index < 60; index++) {
            for (int marketId = 1; marketId <= MARKET_COUNT; marketId++) {
                movePrice(marketId, index < turnIndex ? moveBps : -moveBps);
                executeTrade(random, drawTraderId(random), marketId);
            }
            checkAccounts();
        }
    }

    private void checkAccounts() {
        if (driver.getTimeMs() >= graceEndTimeMs) {
            driver.drainPendingWork();
            IntStream.range(FIRST_TRADER_ID, END_TRADER_ID).forEach(this::checkAccount);
            if (subAccountId != 0) {
                checkAccount(subAccountId);
            }
        }
    }

    private void checkAccount(int accountId) {
        AccountReplyDecoder account = driver.queryAccount(accountId);
        long equity = account.cash();
        long maintenanceMargin = 0;
        long initialMargin = 0;
        boolean hasHaltedPosition = false;
        for (AccountReplyDecoder.PositionsDecoder position : account.positions()) {
            long lots = position.lots();
            long lotNotional = position.markPriceTicks() * NOTIONAL_PER_LOT_TICK;
            long exposureLots = Math.max(position.openBuyLots() + lots, position.openSellLots() - lots);
            equity += lots * lotNotional - position.cost();
            maintenanceMargin += computeMargin(position.marketId(), Math.abs(lots) * lotNotional) / 2;
            initialMargin += computeMargin(position.marketId(), exposureLots * lotNotional);
            hasHaltedPosition |= lots != 0 && haltedMarketIds.contains(position.marketId());
        }
        assertThat(new long[] {account.equity(), account.maintenanceMargin(), account.initialMargin()})
                .as("equity, maintenanceMargin and initialMargin of accountId=%d", accountId)
                .isEqualTo(new long[] {equity, maintenanceMargin, initialMargin});
        if (maintenanceMargin > 0 && !hasHaltedPosition) {
            assertThat(equity).as("equity of accountId=%d", accountId).isGreaterThanOrEqualTo(maintenanceMargin);
        }
    }

    /** The rates are whole percentages, so nothing is rounded. */
    private long computeMargin(int marketId, long notional) {
        List<MarketParameters.Tier> tiers = parametersById[marketId].tiers;
        long firstNotional = Math.min(notional, SECOND_TIER_NOTIONAL);
        return (firstNotional * tiers.getFirst().initialMarginPpm()
                        + (notional - firstNotional) * tiers.getLast().initialMarginPpm())
                / 1_000_000;
    }
}
