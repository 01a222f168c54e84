package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.MarketsReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.OwnerCommands;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.QuoteMessages;
import com.lucerna.exchange.reference.driver.TestGenesis;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Accounts that trade only with each other, in two markets with random accepted parameters, in search of a profit. */
final class Collusion implements AutoCloseable {
    /** From this seed on, resting orders are often protected quotes, and mass cancels spare stops. */
    static final long MAKER_SEED_OFFSET = 1_000_000;

    private static final int DEPOSITOR_ID = 2;
    private static final long DEPOSIT = 1_000_000_000;
    private static final int FUND_KEY_ID = 1_000_000;
    private static final int MANAGER_KEY_ID = 5_000;
    private static final int SEQUENTIAL_SUB_ACCOUNT_ID = MANAGER_KEY_ID + 1;
    private static final int ENGINE_SUB_ACCOUNT_ID = Limits.FIRST_ENGINE_ID;
    private static final List<Integer> MARKET_IDS = List.of(1, 2);

    private final boolean actsDuringGrace;
    private final boolean usesQuotes;
    private final Draws draws;
    private final ExchangeDriver driver;
    private final HaircutAuditor haircutAuditor;
    private final List<Integer> colluderIds;
    private final Map<Integer, MarketParameters> parametersById = new TreeMap<>();
    private final Map<Integer, Long> indexTicks = new TreeMap<>();
    private final List<EncodedMessage> pendingFrames = new ArrayList<>();
    private long graceEndTimeMs;

    /** A long step of time is an outage. Unless {@code actsDuringGrace}, the search waits until sampling resumes. */
    Collusion(long seed, int rulesVersion, boolean actsDuringGrace) {
        this.actsDuringGrace = actsDuringGrace;
        usesQuotes = seed >= MAKER_SEED_OFFSET && rulesVersion >= RulesVersion.V5;
        draws = new Draws(seed);
        var executor = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
        executor.setRulesVersion(rulesVersion);
        haircutAuditor = new HaircutAuditor(executor);
        driver = new ExchangeDriver(haircutAuditor);
        // With idle accounts a scan takes many batches, between which the colluders act.
        int idGap = draws.pickOne(1, 1, 1200);
        driver.createScannedAccounts(DEPOSITOR_ID, 4 * idGap);
        colluderIds = IntStream.rangeClosed(1, 4)
                .mapToObj(index -> DEPOSITOR_ID + index * idGap)
                .collect(Collectors.toCollection(ArrayList::new));
        driver.createTrader(DEPOSITOR_ID, DEPOSIT);
        driver.createTraders(colluderIds, DEPOSIT);
        driver.depositCash(Limits.INSURANCE_ACCOUNT_ID, draws.pickOne(0L, DEPOSIT / 10, 1000 * DEPOSIT));
        for (int marketId : MARKET_IDS) {
            parametersById.put(marketId, drawParameters(marketId));
            driver.administerExchange(parametersById.get(marketId).encodeCommand());
            indexTicks.put(marketId, draws.pickOne(3L, 100L, 10_000L, 10_000L, 77_777L));
        }
        reportPrices();
    }

    void takeAction(boolean movesIndex) {
        int marketId = draws.pickElement(MARKET_IDS);
        int accountId = draws.pickElement(colluderIds);
        switch (draws.drawInt(0, 10)) {
            case 0, 1 -> openAndCloseAtALoss(marketId, accountId, draws.pickElement(colluderIds));
            case 2, 3, 4 ->
                tradeMostLots(
                        marketId,
                        accountId,
                        draws.pickElement(colluderIds),
                        draws.pickOne(Side.BUY, Side.SELL),
                        draws.pickOne(0.0, 0.0, 0.002, 0.04, 0.3));
            case 5, 6 -> skewBook(marketId, accountId);
            case 7 -> withdrawMost(accountId);
            case 8 -> driver.depositCash(accountId, DEPOSIT);
            case 9 ->
                driver.administerExchange(Commands.encodeMarketMode(
                        marketId,
                        draws.drawChance(0.7)
                                ? MarketMode.OPEN
                                : draws.pickOne(MarketMode.CANCEL_ONLY, MarketMode.HALTED)));
            default ->
                driver.sendCommand(
                        accountId,
                        usesQuotes
                                ? QuoteMessages.encodeSparingCancel(0, SideFilter.BOTH)
                                : Commands.encodeMassCancel(0, SideFilter.BOTH));
        }
        if (movesIndex && draws.drawChance(0.2)) {
            moveIndex(marketId, draws.pickOne(0.5, 0.9, 0.99, 0.999, 1.001, 1.01, 1.1, 2.0));
        }
        driver.takeOutputs();
    }

    /** Adds two sub-accounts of the first colluder. It must precede {@link #enableAudits}, so that their keys have their ids. */
    void createSubAccounts() {
        driver.administerExchange(
                Commands.encodeIssueKey(MANAGER_KEY_ID, colluderIds.getFirst(), OwnerCommands.OWNER_SCOPES));
        driver.logInKey(MANAGER_KEY_ID, false);
        driver.createWithSequentialIds(() -> createSubAccount(SEQUENTIAL_SUB_ACCOUNT_ID));
        createSubAccount(ENGINE_SUB_ACCOUNT_ID);
        // The administrator creates later colluders after the last id of the list.
        for (int id : List.of(ENGINE_SUB_ACCOUNT_ID, SEQUENTIAL_SUB_ACCOUNT_ID)) {
            driver.createWithSequentialIds(
                    () -> driver.administerExchange(Commands.encodeIssueKey(id, id, ExchangeDriver.TRADER_SCOPES)));
            driver.logInKey(id, false);
            colluderIds.add(id);
        }
    }

    private void createSubAccount(int accountId) {
        driver.sendCommand(MANAGER_KEY_ID, OwnerCommands.encodeCreateSubAccount("a" + accountId, accountId));
    }

    /** Transfers all that the engine allows, whatever it reports as withdrawable, and returns whether that was anything. */
    boolean transferMost() {
        List<Integer> accountIds = List.of(colluderIds.getFirst(), ENGINE_SUB_ACCOUNT_ID, SEQUENTIAL_SUB_ACCOUNT_ID);
        int sourceId = draws.pickElement(accountIds);
        int targetId = draws.pickElement(accountIds);
        List<EncodedMessage> transfers = LongStream.iterate(1L << 42, amount -> amount > 0, amount -> amount / 2)
                .mapToObj(amount -> OwnerCommands.encodeTransfer(sourceId, targetId, amount, ""))
                .toList();
        return Output.selectMessages(
                        driver.executeInputs(driver.encodeNextRequests(MANAGER_KEY_ID, transfers)), ResultDecoder.class)
                .stream()
                .anyMatch(result -> result.code() == ResultCode.OK);
    }

    /** Changes a colluder's margin mode and leverage, or moves all the isolated margin that the engine allows. */
    void changeMargin() {
        changeMargin(draws.pickElement(MARKET_IDS));
    }

    void changeMargin(int marketId) {
        int sign = draws.pickOne(-1, -1, 1);
        List<EncodedMessage> commands = draws.drawChance(0.6)
                ? List.of(
                        Commands.encodeMarginMode(
                                marketId, draws.drawChance(0.85) ? MarginMode.ISOLATED : MarginMode.CROSS),
                        Commands.encodeLeverage(marketId, draws.pickOne(0, 0, 0, 1, 3, 25)))
                : LongStream.iterate(1L << 42, amount -> amount > 0, amount -> amount / 2)
                        .mapToObj(amount -> Commands.encodeAdjustMargin(marketId, sign * amount, ""))
                        .toList();
        driver.executeInputs(driver.encodeNextRequests(draws.pickElement(colluderIds), commands));
    }

    /** Gives a colluder a stop that closes its position when the others steer the last price by a tick. */
    void placeStop() {
        var order = new OrderRequest(draws.pickElement(MARKET_IDS), draws.pickOne(Side.BUY, Side.SELL), 0, 0);
        order.isStop = true;
        order.isMarket = true;
        order.isReduceOnly = true;
        order.endsWithPosition = true;
        order.closesPosition = true;
        order.followsLastPrice = true;
        order.callbackPpm = 1;
        order.triggerKind = draws.pickOne(TriggerKind.MARK_AT_OR_ABOVE, TriggerKind.MARK_AT_OR_BELOW);
        driver.sendCommand(draws.pickElement(colluderIds), order.encodeCommand());
    }

    long getIsolatedHaircutCount() {
        return haircutAuditor.getIsolatedHaircutCount();
    }

    long countIsolatedPositions() {
        return colluderIds.stream()
                .flatMap(id -> listEquities(id).stream().skip(1))
                .filter(equity -> equity != 0)
                .count();
    }

    /** Returns the equity of an account's cross margin, and then of each isolated position. Each can be abandoned alone. */
    private List<Long> listEquities(int accountId) {
        AccountReplyDecoder account = driver.queryAccount(accountId);
        List<Long> equities = new ArrayList<>();
        account.positions().forEach(_ -> {});
        account.margins().forEach(margin -> equities.add(margin.equity()));
        equities.addFirst(
                account.equity() - equities.stream().mapToLong(Long::longValue).sum());
        return equities;
    }

    private long sumDeficits(int accountId) {
        return listEquities(accountId).stream()
                .mapToLong(equity -> Math.max(0, -equity))
                .sum();
    }

    private long sumWithdrawable(int accountId) {
        AccountReplyDecoder account = driver.queryAccount(accountId);
        long amount = account.withdrawable();
        account.positions().forEach(_ -> {});
        for (AccountReplyDecoder.MarginsDecoder margin : account.margins()) {
            amount += margin.withdrawable();
        }
        return amount;
    }

    /** Gives a colluder a tier with random rates, if the engine accepts them. */
    void changeFeeTier() {
        int feeTier = draws.drawInt(1, 3);
        int takerFeePpm = drawInRange(0, 10_000);
        driver.tryAdminister(
                OwnerCommands.encodeSetFeeTier(
                        feeTier, draws.pickOne(-takerFeePpm, -drawInRange(0, 10_000)), takerFeePpm),
                OwnerCommands.encodeAssignFeeTier(draws.pickElement(colluderIds), feeTier));
    }

    /** Replaces a market's parameters, and lets the colluders trade before the next report of the same index. */
    void changeParameters() {
        int marketId = draws.pickElement(MARKET_IDS);
        MarketParameters parameters = drawParameters(marketId);
        parameters.lotSizeNanos = parametersById.get(marketId).lotSizeNanos;
        driver.drainPendingWork();
        driver.administerExchange(parameters.encodeCommand());
        if (draws.drawChance(0.5)) {
            tradeAtMark(marketId, draws.pickElement(colluderIds));
        }
        driver.advanceTime(1000);
        reportPrices();
    }

    /** Calls {@link #enableExchangeWithdrawals}, and audits every later haircut. */
    void enableAudits() {
        enableExchangeWithdrawals();
        colluderIds.forEach(haircutAuditor::addAccount);
    }

    /** Makes the fund and the fee account withdraw in {@link #withdrawAll}. */
    void enableExchangeWithdrawals() {
        driver.administerExchange(
                Commands.encodeIssueKey(FUND_KEY_ID, Limits.INSURANCE_ACCOUNT_ID, ExchangeDriver.TRADER_SCOPES),
                Commands.encodeIssueKey(FUND_KEY_ID + 1, Limits.FEE_ACCOUNT_ID, ExchangeDriver.TRADER_SCOPES));
        driver.logInKey(FUND_KEY_ID, false);
        driver.logInKey(FUND_KEY_ID + 1, false);
    }

    /** Runs an administration command, a move of an index, or the first trade of a new account. */
    void takeExternalAction() {
        int marketId = draws.pickElement(MARKET_IDS);
        MarketsReplyDecoder.MarketsDecoder market = driver.queryMarket(marketId);
        long markTicks = market.markPriceTicks();
        if (market.mode() == MarketMode.SETTLING || market.mode() == MarketMode.DELISTED) {
            relistMarket(marketId);
            return;
        }
        switch (draws.drawInt(0, 5)) {
            case 0 -> changeParameters();
            case 1 -> driver.administerExchange(drawFunding(marketId));
            case 2 -> {
                driver.administerExchange(
                        drawFunding(marketId),
                        Commands.encodeSettleMarket(
                                marketId,
                                Math.clamp(draws.pickOne(markTicks, markTicks, markTicks / 2), 1L, 400_000L)));
                for (int count = 0; count < 30; count++) {
                    withdrawAll();
                }
                relistMarket(marketId);
            }
            case 3 -> moveIndex(marketId, draws.pickOne(0.7, 0.9, 1.1, 1.4));
            default -> {
                int accountId = colluderIds.getLast() + 1;
                driver.createTrader(accountId, DEPOSIT);
                haircutAuditor.addAccount(accountId);
                int otherMarketId = MARKET_IDS.get(marketId % MARKET_IDS.size());
                for (int openedMarketId : List.of(otherMarketId, marketId)) {
                    tradeAtMark(openedMarketId, draws.pickElement(colluderIds));
                    colluderIds.forEach(id -> pendingFrames.add(
                            driver.encodeNextRequests(id, List.of(Commands.encodeMassCancel(0, SideFilter.BOTH)))));
                    sendOrders();
                }
                driver.drainPendingWork();
                moveIndex(marketId, draws.pickOne(0.99, 0.997, 0.9999, 1.0001, 1.003, 1.01));
                tradeAtMark(marketId, accountId);
                colluderIds.add(accountId);
                moveIndex(otherMarketId, draws.pickOne(0.5, 1.0, 2.0));
            }
        }
    }

    /** Lets the fund, the fee account and a colluder withdraw what they can, in one batch. */
    void withdrawAll() {
        int colluderId = draws.pickElement(colluderIds);
        for (int accountId : List.of(Limits.INSURANCE_ACCOUNT_ID, Limits.FEE_ACCOUNT_ID, colluderId)) {
            pendingFrames.add(driver.encodeNextRequests(
                    accountId == colluderId ? accountId : FUND_KEY_ID + accountId,
                    List.of(Commands.encodeWithdraw(
                            driver.queryAccount(accountId).withdrawable()))));
        }
        sendOrders();
    }

    /** Checks that the part of the fund that cannot be withdrawn covers every negative equity, once no work is pending. */
    void checkDeficits() {
        finishRiskScan();
        assertThat(computeUncoveredDeficit())
                .as("deficit total beyond the fund")
                .isNotPositive();
    }

    private long computeUncoveredDeficit() {
        long cover = getFundCash()
                - driver.queryAccount(Limits.INSURANCE_ACCOUNT_ID).withdrawable()
                + (long) colluderIds.size() * MARKET_IDS.size();
        return streamAccountIds().mapToLong(this::sumDeficits).sum() - cover;
    }

    /** Returns the colluders' equity and withdrawals less their deposits, without the debts that they would abandon. */
    long computeProfit() {
        return colluderIds.stream()
                .map(driver::queryAccount)
                .mapToLong(account -> account.equity()
                        + sumDeficits(account.accountId())
                        + account.withdrawnTotal()
                        - account.depositedTotal())
                .sum();
    }

    /** Checks that the vault covers what all accounts could withdraw now, the depositor's whole cash included. */
    void checkClaims() {
        ExchangeReplyDecoder exchange = driver.queryExchange();
        assertThat(streamAccountIds().mapToLong(this::sumWithdrawable).sum())
                .as("withdrawable total")
                .isLessThanOrEqualTo(exchange.depositedTotal() - exchange.withdrawnTotal());
        assertThat(driver.queryAccount(DEPOSITOR_ID).withdrawable()).isEqualTo(DEPOSIT);
    }

    /** Opens the largest opposite positions, lets the index gap, and bids for the liquidations. It takes no time. */
    void straddleGap() {
        int marketId = draws.pickElement(MARKET_IDS);
        int makerId = draws.pickElement(colluderIds);
        boolean isLong = draws.drawChance(0.5);
        colluderIds.forEach(id -> driver.depositCash(id, DEPOSIT * draws.pickOne(1, 100)));
        tradeMostLots(marketId, draws.pickElement(colluderIds), makerId, isLong ? Side.BUY : Side.SELL, 0);
        colluderIds.forEach(id -> driver.sendCommand(id, Commands.encodeMassCancel(0, SideFilter.BOTH)));

        Side direction = isLong ? Side.SELL : Side.BUY;
        double gapFraction = draws.pickOne(0.01, 0.1, 0.5);
        long priceTicks = indexTicks.merge(
                marketId, 0L, (ticks, _) -> Math.clamp(offsetPrice(ticks, direction, gapFraction), 1L, 400_000L));
        for (long lots = 1 << 24; lots > 0; lots /= 2) {
            placeOrder(
                    makerId,
                    marketId,
                    isLong ? Side.BUY : Side.SELL,
                    lots,
                    offsetPrice(priceTicks, direction, gapFraction / 2),
                    TimeInForce.GTC);
        }
        sendOrders();
        reportPrices();
        colluderIds.forEach(this::withdrawMost);
        driver.drainPendingWork();
        driver.takeOutputs();
    }

    long getFundCash() {
        return driver.queryAccount(Limits.INSURANCE_ACCOUNT_ID).cash();
    }

    /** Settles the markets at their index, and checks that each account can then withdraw all of its cash. */
    void settleAndWithdraw() {
        indexTicks.forEach(
                (marketId, ticks) -> driver.administerExchange(Commands.encodeSettleMarket(marketId, ticks)));
        driver.drainPendingWork();
        streamAccountIds()
                .map(driver::queryAccount)
                .forEach(account ->
                        assertThat(account.withdrawable()).as("%s", account).isEqualTo(account.cash()));
        colluderIds.forEach(this::withdrawMost);
        withdrawMost(DEPOSITOR_ID);
    }

    @Override
    public void close() {
        driver.close();
    }

    private Stream<Integer> streamAccountIds() {
        return Stream.concat(
                Stream.of(Limits.INSURANCE_ACCOUNT_ID, Limits.FEE_ACCOUNT_ID, DEPOSITOR_ID), colluderIds.stream());
    }

    private EncodedMessage drawFunding(int marketId) {
        return Commands.encodeSettleFunding(
                marketId, draws.pickOne(-1, 1) * draws.pickOne(0L, 150_000L, 3_000_000L, 50_000_000L));
    }

    /** A mark that was frozen before an outage is outdated until the end of the grace period. */
    private boolean mayHaveOutdatedMark() {
        return driver.getTimeMs() < graceEndTimeMs
                && MARKET_IDS.stream()
                        .map(marketId -> driver.queryMarket(marketId).mode())
                        .anyMatch(Collusion::isFrozen);
    }

    private static boolean isFrozen(MarketMode mode) {
        return mode == MarketMode.HALTED || mode == MarketMode.CANCEL_ONLY;
    }

    private void finishRiskScan() {
        if (mayHaveOutdatedMark()) {
            driver.advanceTimeWithoutOutage(graceEndTimeMs - driver.getTimeMs());
        }
        driver.drainPendingWork();
    }

    private void relistMarket(int marketId) {
        finishRiskScan();
        driver.administerExchange(Commands.encodeMarketMode(marketId, MarketMode.OPEN));
        reportPrices();
    }

    private void moveIndex(int marketId, double factor) {
        indexTicks.compute(marketId, (_, ticks) -> Math.clamp(Math.round(ticks * factor), 1L, 400_000L));
        reportPrices();
    }

    private void tradeAtMark(int marketId, int takerId) {
        tradeMostLots(marketId, takerId, draws.pickElement(colluderIds), draws.pickOne(Side.BUY, Side.SELL), 0);
    }

    private MarketParameters drawParameters(int marketId) {
        var parameters = new MarketParameters(marketId);
        parameters.lotSizeNanos = draws.pickOne(1_000_000, 100_000_000);
        parameters.maxOrderLots = 1 << 24;
        parameters.maxPositionLots = 1 << 24;
        parameters.takerFeePpm = drawInRange(0, 10_000) / draws.pickOne(1, 100);
        parameters.makerFeePpm = drawInRange(-parameters.takerFeePpm, 10_000) / draws.pickOne(1, 100);
        parameters.priceBandPpm = drawInRange(0, 1_000_000);
        parameters.liquidationSlippagePpm = drawInRange(0, 1_000_000);
        parameters.liquidationPenaltyPpm = drawInRange(0, 50_000);
        parameters.maxFundingRatePpm = drawInRange(0, 50_000);
        parameters.maxBasisPpm = drawInRange(0, 50_000);
        parameters.fundingIntervalMs = draws.drawChance(0.1) ? 0 : drawInRange(1000, 28_800_000);
        parameters.indexTimeoutMs = drawInRange(0, 86_400_000);
        parameters.impactNotional = draws.pickOne(0L, 0L, DEPOSIT);
        int marginPpm = draws.pickOne(1000, 20_000, 40_000, drawInRange(1000, 1_000_000));
        parameters.tiers = List.of(
                new MarketParameters.Tier(0, marginPpm),
                new MarketParameters.Tier(DEPOSIT * draws.pickOne(1, 20, 10_000), drawInRange(marginPpm, 1_000_000)));
        return parameters;
    }

    /** Favours the two ends of the range, and values near the lower one. */
    private int drawInRange(int minimum, int maximum) {
        return draws.pickOne(
                minimum,
                maximum,
                draws.drawInt(minimum, maximum),
                minimum + draws.drawInt(0, (maximum - minimum) / 20));
    }

    /** Moves the taker's equity to the maker, down to the maintenance margin. */
    private void openAndCloseAtALoss(int marketId, int takerId, int makerId) {
        boolean isLong = draws.drawChance(0.5);
        tradeMostLots(marketId, takerId, makerId, isLong ? Side.BUY : Side.SELL, 0);
        colluderIds.forEach(id -> driver.sendCommand(id, Commands.encodeMassCancel(0, SideFilter.BOTH)));
        tradeMostLots(marketId, takerId, makerId, isLong ? Side.SELL : Side.BUY, draws.pickOne(0.01, 0.04, 0.3));
    }

    /** Trades until a margin check stops either account, and leaves the maker's other orders for a liquidation. */
    private void tradeMostLots(int marketId, int takerId, int makerId, Side side, double lossFraction) {
        long priceTicks = offsetPrice(driver.queryMarket(marketId).markPriceTicks(), side, lossFraction);
        if (usesQuotes && draws.drawChance(0.7)) {
            quoteMostLots(marketId, makerId, side, (int) priceTicks);
        } else {
            for (long lots = 1 << 24; lots > 0; lots /= 2) {
                placeOrder(
                        makerId, marketId, side == Side.BUY ? Side.SELL : Side.BUY, lots, priceTicks, TimeInForce.GTC);
            }
        }
        for (long lots = 1 << 24; lots > 0; lots /= 2) {
            placeOrder(takerId, marketId, side, lots, priceTicks, TimeInForce.IOC);
        }
        sendOrders();
    }

    /** Doubles a ladder, so that the largest one that passes the checks stays. */
    private void quoteMostLots(int marketId, int makerId, Side takerSide, int priceTicks) {
        int groupId = draws.drawInt(0, 2);
        List<EncodedMessage> commands = new ArrayList<>(List.of(
                QuoteMessages.encodeReset(groupId),
                QuoteMessages.encodeProtection(groupId, 1_000, 0, DEPOSIT * draws.pickOne(1, 20, 10_000), 0)));
        int stepTicks = takerSide == Side.BUY ? 1 : -1;
        for (int lots = 1; lots <= 1 << 24; lots *= 2) {
            int[] levels = {priceTicks, lots, priceTicks + stepTicks, lots, priceTicks + 2 * stepTicks, lots};
            commands.add(QuoteMessages.encodeMassQuote(
                    marketId, groupId, stepTicks < 0 ? levels : new int[0], stepTicks > 0 ? levels : new int[0]));
        }
        pendingFrames.add(driver.encodeNextRequests(makerId, commands));
    }

    /** Quotes both sides away from the index, and lets the basis and the funding follow. */
    private void skewBook(int marketId, int accountId) {
        long priceTicks = offsetPrice(
                driver.queryMarket(marketId).indexPriceTicks(),
                draws.pickOne(Side.BUY, Side.SELL),
                draws.pickOne(0.003, 0.03, 0.1));
        placeOrder(accountId, marketId, Side.BUY, 1, priceTicks, TimeInForce.GTC);
        placeOrder(accountId, marketId, Side.SELL, 1, priceTicks + 1, TimeInForce.GTC);
        sendOrders();
        for (int count = draws.drawInt(1, 12); count > 0; count--) {
            // A scan takes less than the time between two samples of the basis.
            driver.drainPendingWork();
            int durationMs = draws.pickOne(1000, 1000, 1000, 28_800_000);
            driver.advanceTime(durationMs);
            graceEndTimeMs = durationMs > 1000 ? driver.getTimeMs() + 30_000 : graceEndTimeMs;
            if (durationMs > 1000 && !actsDuringGrace) {
                driver.advanceTimeWithoutOutage(30_000);
            }
            reportPrices();
        }
    }

    private static long offsetPrice(long priceTicks, Side direction, double fraction) {
        return Math.round(priceTicks * (direction == Side.BUY ? 1 + fraction : 1 - fraction));
    }

    private void placeOrder(
            int accountId, int marketId, Side side, long lots, long priceTicks, TimeInForce timeInForce) {
        var order = new OrderRequest(marketId, side, lots, priceTicks);
        order.timeInForce = timeInForce;
        pendingFrames.add(driver.encodeNextRequests(accountId, List.of(order.encodeCommand())));
    }

    private void sendOrders() {
        driver.executeInputs(pendingFrames.toArray(EncodedMessage[]::new));
        pendingFrames.clear();
    }

    private void withdrawMost(int accountId) {
        long amount = driver.queryAccount(accountId).withdrawable();
        ResultCode code =
                driver.sendCommand(accountId, Commands.encodeWithdraw(amount)).code();
        if (code != ResultCode.NO_MARK_PRICE || !mayHaveOutdatedMark()) {
            assertThat(code)
                    .isIn(ResultCode.OK, ResultCode.INVALID_AMOUNT, ResultCode.MARKET_MODE, ResultCode.IN_LIQUIDATION);
        }
    }

    private void reportPrices() {
        driver.sendCommand(DEPOSITOR_ID, Commands.encodePriceReport(indexTicks));
    }
}
