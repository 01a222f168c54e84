package com.lucerna.exchange.engine.trading.market;

import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.account.GainHold;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.util.Arrays;

/** Samples premiums and advances each market's funding index. Positions settle lazily, in {@code Ledger}. */
public final class Funding {
    private static final int V2_IMPACT_LEVEL_COUNT = 16;
    /** Traders control the premium, so one payment must be well within the maintenance margin. */
    private static final int MARGIN_PER_MAX_RATE = 4;

    private static final long MAX_PREMIUM_PPB = 100_000_000;
    private static final long INTEREST_PPB = 100_000;
    private static final long MAX_INTEREST_ADJUSTMENT_PPB = 500_000;
    private static final long RATE_PERIOD_MS = 28_800_000;
    private static final long MAX_INDEX_PER_PRICE_TICK = 250_000_000;

    private final ExchangeState state;
    private final GainHold hold;
    private final EventWriter events;
    private final int[] marketIds = new int[EngineLimits.MAX_MARKET_ID];

    public Funding(ExchangeState state, GainHold hold, EventWriter events) {
        this.hold = hold;
        this.state = state;
        this.events = events;
    }

    /** Adds a sample to a writable market, if it has scheduled funding. */
    void samplePremium(Market market, long indexTicks) {
        if (MarketRecord.FUNDING_INTERVAL_MS.get(market.record) > 0) {
            long premiumTicks = Math.max(0, findImpactPrice(market, Sides.BUY, indexTicks) - indexTicks)
                    - Math.max(0, indexTicks - findImpactPrice(market, Sides.SELL, indexTicks));
            long premiumPpb =
                    Math.clamp(premiumTicks * Arithmetic.BILLION / indexTicks, -MAX_PREMIUM_PPB, MAX_PREMIUM_PPB);
            MarketRecord.PREMIUM_SUM_PPB.add(market.record, premiumPpb);
            MarketRecord.PREMIUM_COUNT.add(market.record, 1);
        }
    }

    public void applyScheduledFunding() {
        long earliestMs = RuleClocks.getEarliestMs(state.global);
        long latestMs = RuleClocks.getLatestMs(state.global);
        for (int i = 0, count = state.markets.listFundingMarkets(earliestMs, latestMs, marketIds); i < count; i++) {
            Market market = state.markets.getMarket(marketIds[i]);
            boolean isDue = MarketRecord.NEXT_FUNDING_TIME_MS.get(market.record) <= earliestMs;
            if (isDue && MarketRecord.PREMIUM_COUNT.get(market.record) > 0 && paysFunding(market)) {
                long ratePpb = computeRatePpb(market);
                if (exceedsUnsettledLimit(market, ratePpb)) {
                    continue;
                }
                if (!market.isLive(state.getSteadyMs())) {
                    hold.holdBeforeChange(market);
                }
                applyRate(market, ratePpb);
            }
            restartInterval(
                    market, isDue && state.getRules().schedulesFundingAfterEarliestTime() ? earliestMs : latestMs);
        }
    }

    /** The samples and the last index belong to the interval that ends, so a stale index does not cancel its payment. */
    private boolean paysFunding(Market market) {
        return state.getRules().appliesFundingAtStaleIndex()
                ? market.hasMode(MarketMode.OPEN)
                : market.isLive(state.getSteadyMs());
    }

    /** Clears the samples and schedules the first funding after {@code timeMs}. */
    void restartInterval(Market market, long timeMs) {
        long intervalMs = MarketRecord.FUNDING_INTERVAL_MS.get(market.record);
        market.prepareWrite();
        MarketRecord.NEXT_FUNDING_TIME_MS.set(
                market.record, intervalMs == 0 ? 0 : (timeMs / intervalMs + 1) * intervalMs);
        state.markets.indexFundingTime(market);
        clearSamples(market);
    }

    static void clearSamples(Market market) {
        MarketRecord.PREMIUM_SUM_PPB.set(market.record, 0);
        MarketRecord.PREMIUM_COUNT.set(market.record, 0);
    }

    /** Applies the administrator's rate in all of {@code markets} or in none. */
    public ResultCode settleFunding(Market[] markets, long ratePpb) {
        // A market that is not live liquidates nobody, so only this check bounds the debts that its funding creates.
        if (GlobalRecord.DEFICIT.get(state.global) > EngineLimits.BALANCE_LIMIT
                || Arrays.stream(markets).anyMatch(market -> exceedsUnsettledLimit(market, ratePpb))) {
            return ResultCode.LIMIT_EXCEEDED;
        }
        for (Market market : markets) {
            hold.holdBeforeChange(market);
            applyRate(market, ratePpb);
        }
        return ResultCode.OK;
    }

    /** Returns whether the rate must wait until a risk scan has settled the earlier ones, so that no payment overflows. */
    private boolean exceedsUnsettledLimit(Market market, long ratePpb) {
        long change = Math.abs(MarketRecord.INDEX_PRICE_TICKS.get(market.record) * ratePpb);
        return state.getRules().limitsUnsettledFunding()
                && MarketRecord.UNSETTLED_FUNDING.get(market.record) + change > getIndexLimit(market);
    }

    private static long getIndexLimit(Market market) {
        return MarketRecord.MAX_PRICE_TICKS.get(market.record) * MAX_INDEX_PER_PRICE_TICK;
    }

    private void applyRate(Market market, long ratePpb) {
        long indexTicks = MarketRecord.INDEX_PRICE_TICKS.get(market.record);
        // The index may wrap around, because payments use only its differences.
        long fundingIndex = MarketRecord.FUNDING_INDEX.get(market.record) + indexTicks * ratePpb;
        if (indexTicks == 0
                || (!state.getRules().limitsUnsettledFunding() && Math.abs(fundingIndex) > getIndexLimit(market))) {
            return;
        }
        market.prepareWrite();
        if (state.getRules().limitsUnsettledFunding()) {
            MarketRecord.UNSETTLED_FUNDING.add(market.record, Math.abs(indexTicks * ratePpb));
            MarketRecord.SCAN_FUNDING.add(market.record, Math.abs(indexTicks * ratePpb));
        }
        hold.recordMove(market, -indexTicks * ratePpb);
        state.markets.setFundingIndex(market, fundingIndex);
        MarketRecord.FUNDING_RATE_PPB.set(market.record, ratePpb);
        events.emitFundingEvent(market, ratePpb);
        state.requestRiskScan();
    }

    private long computeRatePpb(Market market) {
        long record = market.record;
        long premiumPpb = MarketRecord.PREMIUM_SUM_PPB.get(record) / MarketRecord.PREMIUM_COUNT.get(record);
        long periodRatePpb = premiumPpb
                + Math.clamp(INTEREST_PPB - premiumPpb, -MAX_INTEREST_ADJUSTMENT_PPB, MAX_INTEREST_ADJUSTMENT_PPB);
        long maxRatePpb = 1000L * MarketRecord.MAX_FUNDING_RATE_PPM.get(record);
        if (state.getRules().capsFundingRateByMargin()) {
            maxRatePpb = Math.min(maxRatePpb, 1000L * market.getCapMarginPpm() / MARGIN_PER_MAX_RATE);
        }
        return Math.clamp(
                periodRatePpb * MarketRecord.FUNDING_INTERVAL_MS.get(record) / RATE_PERIOD_MS, -maxRatePpb, maxRatePpb);
    }

    /** Returns the impact price if it is better than the index. A worse one adds no premium, so the walk ends there. */
    private long findImpactPrice(Market market, int side, long indexTicks) {
        BookSide book = market.getBook(side);
        long missingNotional = MarketRecord.IMPACT_NOTIONAL.get(market.record);
        if (state.getRules().pricesFromLiveOrders()) {
            return findLiveImpactPrice(market, book, missingNotional, indexTicks);
        }
        int levelId = book.getBestLevelId();
        int maxLevelCount = state.getRules().readsAllImpactLevels() ? Integer.MAX_VALUE : V2_IMPACT_LEVEL_COUNT;
        for (int i = 0; i < maxLevelCount && levelId != BookSide.NO_LEVEL; i++) {
            int priceTicks = book.getPriceTicks(levelId);
            if (book.isWorsePrice(priceTicks, (int) indexTicks)) {
                break;
            }
            // A level's notional can exceed 64 bits, so the comparison is in lots.
            if (book.getTotalLots(levelId) >= Math.ceilDiv(missingNotional, market.getNotional(1, priceTicks))) {
                return priceTicks;
            }
            missingNotional -= market.getNotional(book.getTotalLots(levelId), priceTicks);
            levelId = book.findNextLevelId(levelId);
        }
        return indexTicks;
    }

    /** The totals of levels include orders that cannot trade, so this reads the orders. */
    private long findLiveImpactPrice(Market market, BookSide book, long impactNotional, long indexTicks) {
        long missingNotional = impactNotional;
        long order = book.findFirstOrder(book.getBestLevelId());
        for (;
                (order = book.findLiveOrderFrom(order, state.openOrders, RuleClocks.getLatestMs(state.global)))
                        != Table.NO_RECORD;
                order = book.findNextOrder(order)) {
            int priceTicks = OrderRecord.PRICE_TICKS.get(order);
            if (book.isWorsePrice(priceTicks, (int) indexTicks)) {
                break;
            }
            missingNotional -= market.getNotional(OrderRecord.getRemainingLots(order), priceTicks);
            if (missingNotional <= 0) {
                return priceTicks;
            }
        }
        return indexTicks;
    }
}
