package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Searches for an input that makes the engine throw, overflow or fail its audit. Unlike the differential test's boundary values, which are mostly
 * rejected, these are valid and at the limits together. The reference engine throws on an overflow, and each restore audits the state. The system properties
 * {@code firstSeed} and {@code seedCount} select other seeds.
 */
final class ExtremeValueFuzzTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final long SEED_COUNT = Long.getLong("seedCount", 30);
    private static final int MOVE_COUNT = 400;
    private static final long MAX_NOTIONAL = 1L << 53;
    private static final int ORACLE_ID = 2;
    private static final List<Integer> ACCOUNT_IDS = List.of(2, 3, 4, 5, 6, 7);

    @Test
    void validExtremeInputsKeepTheEnginesEqualAndTheStateConsistent() {
        List<ExchangeReplyDecoder> totals = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .parallel()
                .mapToObj(ExtremeValueFuzzTest::runHistory)
                .toList();

        assertThat(totals.stream().mapToLong(ExchangeReplyDecoder::fillCount).sum())
                .isGreaterThan(10 * SEED_COUNT);
        assertThat(totals.stream()
                        .mapToLong(ExchangeReplyDecoder::bankruptcyCount)
                        .sum())
                .isGreaterThan(SEED_COUNT);
    }

    private static ExchangeReplyDecoder runHistory(long seed) {
        var executor = new ComparingExecutor(/* restoreIntervalBatches= */ 61);
        try (var driver = new ExchangeDriver(executor)) {
            var history = new History(new Draws(seed), driver);
            for (int index = 0; index < MOVE_COUNT; index++) {
                history.makeMove();
            }
            driver.drainPendingWork();
            executor.compareFrozenState();
            return driver.queryExchange();
        } catch (AssertionError | RuntimeException failure) {
            throw new AssertionError("seed=" + seed + " failed", failure);
        }
    }

    private static final class History {
        private final Draws draws;
        private final ExchangeDriver driver;
        private final List<MarketParameters> markets = new ArrayList<>();
        /** Continues above the driver's own numbers, so that a command may fail. */
        private long adminSequence = 1_000;

        History(Draws draws, ExchangeDriver driver) {
            this.draws = draws;
            this.driver = driver;
            driver.createTraders(ACCOUNT_IDS, 1L << draws.pickOne(1, 30, 44, 50, 56));
            for (int marketId = 1, marketCount = draws.pickOne(1, 2, 3, 12); marketId <= marketCount; marketId++) {
                var market = new MarketParameters(marketId);
                long unit = 1L << draws.pickOne(0, 0, 10, 22, 33, 52, 53);
                market.tickSizeNanos = 1_000_000L << (Long.numberOfTrailingZeros(unit) / 2);
                market.lotSizeNanos = 1_000_000L * (unit >> (Long.numberOfTrailingZeros(unit) / 2));
                market.maxPositionLots = drawMagnitude(Math.min(Integer.MAX_VALUE, MAX_NOTIONAL / unit));
                market.maxOrderLots = market.maxPositionLots;
                market.maxPriceTicks = Math.min(Integer.MAX_VALUE, MAX_NOTIONAL / unit / market.maxPositionLots);
                markets.add(market);
                driver.administerExchange(drawRates(market));
                reportPrice(market, drawMagnitude(market.maxPriceTicks));
            }
        }

        void makeMove() {
            MarketParameters market = draws.pickElement(markets);
            int accountId = draws.pickElement(ACCOUNT_IDS);
            long markTicks = driver.queryMarket(market.marketId).markPriceTicks();
            switch (draws.drawInt(0, 15)) {
                case 0 -> reportPrice(market, drawMagnitude(market.maxPriceTicks));
                case 1 -> reportPrice(market, drawNearPrice(market, markTicks));
                case 2, 3 ->
                    driver.sendCommand(
                            Limits.ADMIN_KEY_ID,
                            Commands.encodeAdminister(
                                    ++adminSequence,
                                    EncodedMessage.joinList(
                                            List.of(drawAdministration(market), drawAdministration(market)))));
                case 4 ->
                    driver.depositCash(
                            draws.pickOne(accountId, accountId, 0, 1), drawMagnitude(1L << draws.pickOne(40, 53, 57)));
                case 5 ->
                    driver.sendCommand(
                            accountId,
                            Commands.encodeWithdraw(
                                    driver.queryAccount(accountId).withdrawable()));
                case 6 -> advanceClocks();
                case 7 ->
                    driver.sendCommand(
                            accountId,
                            draws.pickOne(
                                    Commands.encodeMassCancel(0, SideFilter.BOTH),
                                    Commands.encodeDeadManSwitch(0, drawMagnitude(86_400_000)),
                                    Commands.encodeAmend(
                                            0,
                                            "id" + draws.drawInt(0, 20),
                                            drawMagnitude(market.maxOrderLots),
                                            drawMagnitude(market.maxPriceTicks))));
                case 8, 9 ->
                    driver.sendCommand(accountId, drawOrder(market, markTicks).encodeCommand());
                default -> {
                    long lots = drawMagnitude(market.maxOrderLots);
                    long priceTicks = draws.drawChance(0.6) ? markTicks : drawNearPrice(market, markTicks);
                    Side side = draws.pickOne(Side.BUY, Side.SELL);
                    driver.sendCommand(
                            accountId, new OrderRequest(market.marketId, side, lots, priceTicks).encodeCommand());
                    driver.sendCommand(
                            draws.pickElement(ACCOUNT_IDS),
                            new OrderRequest(market.marketId, side == Side.BUY ? Side.SELL : Side.BUY, lots, priceTicks)
                                    .encodeCommand());
                }
            }
        }

        private void advanceClocks() {
            if (draws.drawChance(0.3)) {
                long offsetMs = draws.pickOne(0L, 0L, 0L, 1L, 1L << 42, 1 - driver.getTimeMs());
                driver.setClockOffsets(Math.min(0, offsetMs), draws.pickOne(offsetMs, Math.max(0, offsetMs)));
            }
            driver.advanceTime(draws.pickOne(1, 1_000, 1_000, 4_999, 28_800_000));
            if (draws.drawChance(0.5)) {
                driver.advanceTimeWithoutOutage(30_000);
            }
        }

        private EncodedMessage drawAdministration(MarketParameters market) {
            return switch (draws.drawInt(0, 15)) {
                case 0, 1, 2, 3 -> drawRates(market);
                case 4, 5, 6, 7 ->
                    Commands.encodeSettleFunding(
                            draws.pickOne(0, market.marketId), draws.pickOne(1, -1) * drawMagnitude(50_000_000));
                case 8 -> Commands.encodeSettleMarket(market.marketId, drawMagnitude(market.maxPriceTicks));
                case 9 ->
                    Commands.encodeMarketMode(market.marketId, draws.pickOne(MarketMode.HALTED, MarketMode.POST_ONLY));
                default -> Commands.encodeMarketMode(market.marketId, MarketMode.OPEN);
            };
        }

        private EncodedMessage drawRates(MarketParameters market) {
            market.takerFeePpm = draws.pickOne(0, 1, 10_000);
            market.makerFeePpm = draws.pickOne(-market.takerFeePpm, 0, 10_000);
            market.priceBandPpm = draws.pickOne(0, 1_000_000, 1_000_000);
            market.liquidationSlippagePpm = draws.pickOne(0, 1_000_000);
            market.liquidationPenaltyPpm = draws.pickOne(0, 50_000);
            market.maxFundingRatePpm = 50_000;
            market.maxBasisPpm = draws.pickOne(0, 50_000);
            market.fundingIntervalMs = draws.pickOne(0, 1_000, 28_800_000);
            market.indexTimeoutMs = draws.pickOne(0, 0, 0, 1, 86_400_000);
            market.impactNotional = draws.pickOne(0L, 1L, MAX_NOTIONAL);
            market.maxOrderLots = draws.drawChance(0.1) ? 1 : market.maxPositionLots;
            var firstTier = new MarketParameters.Tier(0, draws.pickOne(1_000, 1_000, 100_000, 1_000_000));
            market.tiers = draws.drawChance(0.7)
                    ? List.of(firstTier)
                    : List.of(firstTier, new MarketParameters.Tier(drawMagnitude(MAX_NOTIONAL), 1_000_000));
            return market.encodeCommand();
        }

        private OrderRequest drawOrder(MarketParameters market, long markTicks) {
            var order = new OrderRequest(
                    market.marketId,
                    draws.pickOne(Side.BUY, Side.SELL),
                    drawMagnitude(market.maxOrderLots),
                    drawMagnitude(market.maxPriceTicks));
            order.clientOrderId = "id" + draws.drawInt(0, 20);
            order.isMarket = draws.drawChance(0.2);
            order.isReduceOnly = draws.drawChance(0.3);
            order.timeInForce = draws.pickOne(TimeInForce.GTC, TimeInForce.GTD, TimeInForce.FOK);
            order.expireTimeMs =
                    order.timeInForce == TimeInForce.GTD ? draws.pickOne(driver.getTimeMs() + 1, Long.MAX_VALUE) : 0;
            if (draws.drawChance(0.3)) {
                order.triggerPriceTicks = drawMagnitude(market.maxPriceTicks);
                order.triggerKind = order.triggerPriceTicks > markTicks
                        ? TriggerKind.MARK_AT_OR_ABOVE
                        : TriggerKind.MARK_AT_OR_BELOW;
            }
            return order;
        }

        private void reportPrice(MarketParameters market, long priceTicks) {
            driver.sendCommand(ORACLE_ID, Commands.encodePriceReport(Map.of(market.marketId, priceTicks)));
        }

        private long drawNearPrice(MarketParameters market, long markTicks) {
            return Math.clamp(
                    markTicks + draws.pickOne(1, -1) * (1 + (markTicks >> draws.drawInt(0, 12))),
                    1,
                    market.maxPriceTicks);
        }

        /** Returns 1, {@code maximum}, or a value between them whose logarithm is uniform. */
        private long drawMagnitude(long maximum) {
            int shift = draws.drawInt(0, Long.SIZE - Long.numberOfLeadingZeros(maximum));
            return draws.pickOne(1L, maximum, maximum, Math.max(1, maximum >> shift), Math.max(1, maximum >> shift));
        }
    }
}
