package com.lucerna.exchange.engine.trading.market;

import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.OutageGrace;
import com.lucerna.exchange.engine.state.OutagePrices;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.ScanLevels;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.state.StaleMarks;
import com.lucerna.exchange.engine.trading.account.GainHold;
import com.lucerna.exchange.engine.trading.account.IsolatedMargin;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.protocol.sbe.ConfirmIndexDecoder;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.ReportPricesDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.util.Arrays;

/** Turns the reports of price sources into index and mark prices. */
public final class PriceOracle {
    private static final int MILLITICKS_PER_TICK = 1_000;
    private static final int BASIS_SMOOTHING_DIVISOR = 8;
    /** Traders control the basis, so its whole range must be well within the maintenance margin. */
    private static final int MARGIN_PER_MAX_BASIS = 10;

    private final ExchangeState state;
    private final Funding funding;
    private final GainHold hold;
    private final IsolatedMargin isolatedMargin;
    private final EventWriter events;
    private final int[] freshPrices = new int[EngineLimits.MAX_PRICE_SOURCES];

    public PriceOracle(
            ExchangeState state, Funding funding, GainHold hold, IsolatedMargin isolatedMargin, EventWriter events) {
        this.isolatedMargin = isolatedMargin;
        this.hold = hold;
        this.state = state;
        this.funding = funding;
        this.events = events;
    }

    public ResultCode reportPrices(int keyId, ReportPricesDecoder report, CommandResult result) {
        ReportPricesDecoder.PricesDecoder prices = report.prices();
        if (prices.count() > state.getRules().getIdLimits().maxMarketId()) {
            return ResultCode.MALFORMED;
        }
        ResultCode code = ResultCode.OK;
        int acceptedCount = 0;
        while (prices.hasNext()) {
            Market market = state.markets.findMarket(prices.next().marketId());
            if (market != null && market.isValidPrice(prices.priceTicks())) {
                if (!market.isRetired()) {
                    market.prepareWrite();
                    storeSource(market.record, keyId, (int) prices.priceTicks());
                    updatePrices(market);
                }
                acceptedCount++;
            } else if (code == ResultCode.OK) {
                code = market == null ? ResultCode.UNKNOWN_MARKET : ResultCode.INVALID_PRICE;
            }
        }
        result.setValue(acceptedCount);
        return code;
    }

    /** The administrator selects among the sources, and so cannot set a price that none of them reports. */
    public ResultCode confirmIndex(ConfirmIndexDecoder command) {
        Market market = state.markets.findMarket(command.marketId());
        if (market == null) {
            return ResultCode.UNKNOWN_MARKET;
        }
        if (market.isRetired()) {
            return ResultCode.MARKET_MODE;
        }
        int priceTicks = (int) command.priceTicks();
        if (!market.isValidPrice(command.priceTicks())
                || Arrays.stream(freshPrices, 0, sortFreshPrices(market))
                        .noneMatch(sourceTicks -> IndexGuard.areInAgreement(market, sourceTicks, priceTicks))) {
            return ResultCode.INVALID_PRICE;
        }
        market.prepareWrite();
        for (int i = MarketRecord.SOURCE_COUNT.get(market.record) - 1; i >= 0; i--) {
            int sourceTicks = MarketRecord.SOURCES.get(i).priceTicks().get(market.record);
            if (!IndexGuard.areInAgreement(market, sourceTicks, priceTicks)) {
                removeSource(market.record, i);
            }
        }
        IndexGuard.clearHistory(market);
        int freshCount = sortFreshPrices(market);
        setIndex(market, IndexGuard.computeMean(freshPrices[(freshCount - 1) / 2], freshPrices[freshCount / 2]));
        return ResultCode.OK;
    }

    /** Returns whether the mark ignores the index, so that positions that cannot be liquidated neither gain nor lose. */
    boolean isMarkFrozen(Market market) {
        return !market.hasMode(MarketMode.OPEN)
                && MarketRecord.OPEN_INTEREST_LOTS.get(market.record) > 0
                && state.getRules().freezesMarkUnlessOpen();
    }

    /** Moves the mark of a writable market that has reopened to its index. */
    void unfreezeMark(Market market) {
        resumeMarket(market);
        OutagePrices.recordMarkSources(state, market);
        moveMark(market, computeMarkTicks(market), true, /* wasCurrent= */ false);
    }

    /** Must precede the first move of a writable market's mark after a stale index or a frozen mark. */
    private void resumeMarket(Market market) {
        hold.holdBeforeChange(market);
        if (state.getRules().recordsResumeTime()) {
            MarketRecord.RESUME_TIME_MS.set(market.record, state.getSteadyMs());
        }
    }

    /** Sets the index and the mark of a writable market, and drops its sources and its samples. 0 means no price. */
    void fixPrice(Market market, int priceTicks) {
        isolatedMargin.releaseCollateral(market);
        while (MarketRecord.SOURCE_COUNT.get(market.record) > 0) {
            removeSource(market.record, 0);
        }
        MarketRecord.BASIS_MILLITICKS.set(market.record, 0);
        MarketRecord.INDEX_PRICE_TICKS.set(market.record, priceTicks);
        MarketRecord.UNCONFIRMED_PRICE_TICKS.set(market.record, 0);
        IndexGuard.clearHistory(market);
        if (state.getRules().clearsFundingSamplesOnPriceOverride()) {
            Funding.clearSamples(market);
        }
        hold.holdBeforeChange(market);
        moveMark(market, priceTicks, true, /* wasCurrent= */ false);
    }

    /** Applies the caps of a writable market's new parameters, so that no order trades at a mark beyond them. */
    void applyCaps(Market market, int previousMarginPpm) {
        if (!state.getRules().appliesCapsOnParameterChange() || market.getMarkTicks() == 0) {
            return;
        }
        hold.holdBeforeChange(market);
        boolean hasPositions = MarketRecord.OPEN_INTEREST_LOTS.get(market.record) > 0;
        MarketRecord.PREVIOUS_MARGIN_PPM.set(market.record, hasPositions ? previousMarginPpm : 0);
        long limit = MILLITICKS_PER_TICK * computeMaxBasisTicks(market);
        MarketRecord.BASIS_MILLITICKS.set(
                market.record, Math.clamp(MarketRecord.BASIS_MILLITICKS.get(market.record), -limit, limit));
        int markTicks = computeMarkTicks(market);
        if (markTicks != market.getMarkTicks() && !isMarkFrozen(market)) {
            moveMark(market, markTicks, false, state.queuesPrices(market));
            events.emitPriceEvent(market);
        }
    }

    public void dropSources(int keyId) {
        for (Market market : state.markets.getListedMarkets()) {
            int sourceIndex = findSource(market.record, keyId);
            if (sourceIndex >= 0) {
                market.prepareWrite();
                removeSource(market.record, sourceIndex);
            }
        }
    }

    private void storeSource(long record, int keyId, int priceTicks) {
        int index = findSource(record, keyId);
        if (index < 0) {
            if (MarketRecord.SOURCE_COUNT.get(record) == EngineLimits.MAX_PRICE_SOURCES) {
                removeSource(record, findOldestSource(record));
            }
            index = MarketRecord.SOURCE_COUNT.add(record, 1) - 1;
            for (; index > 0 && MarketRecord.SOURCES.get(index - 1).keyId().get(record) > keyId; index--) {
                copySource(record, index - 1, index);
            }
        }
        setSource(record, index, keyId, priceTicks, state.getSteadyMs());
    }

    private void updatePrices(Market market) {
        int freshCount = sortFreshPrices(market);
        if (freshCount < MarketRecord.MIN_SOURCE_COUNT.get(market.record)) {
            return;
        }
        int lowTicks = freshPrices[(freshCount - 1) / 2];
        int highTicks = freshPrices[freshCount / 2];
        int indexTicks = state.getRules().guardsIndex()
                ? IndexGuard.selectIndex(market, freshCount, lowTicks, highTicks, state.getSteadyMs())
                : IndexGuard.computeMean(lowTicks, highTicks);
        if (indexTicks == IndexGuard.WITHHELD) {
            state.markets.setUnconfirmedPrice(market, IndexGuard.selectFartherPrice(market, lowTicks, highTicks));
        } else {
            setIndex(market, indexTicks);
        }
    }

    /** Writes the prices of the market's fresh sources to {@link #freshPrices} in ascending order, and returns their count. */
    private int sortFreshPrices(Market market) {
        int freshCount = 0;
        for (int i = 0; i < MarketRecord.SOURCE_COUNT.get(market.record); i++) {
            MarketRecord.Source source = MarketRecord.SOURCES.get(i);
            if (market.isFresh(source.timeMs().get(market.record), state.getSteadyMs())) {
                freshPrices[freshCount++] = source.priceTicks().get(market.record);
            }
        }
        Arrays.sort(freshPrices, 0, freshCount);
        return freshCount;
    }

    private void setIndex(Market market, int indexTicks) {
        long record = market.record;
        long nowMs = state.getSteadyMs();
        boolean wasCurrent = state.queuesPrices(market);
        boolean wasFresh = market.hasFreshIndex(nowMs);
        isolatedMargin.releaseCollateral(market);
        boolean wasStale = StaleMarks.isStale(state, market);
        MarketRecord.INDEX_PRICE_TICKS.set(record, indexTicks);
        MarketRecord.UNCONFIRMED_PRICE_TICKS.set(record, 0);
        MarketRecord.INDEX_TIME_MS.set(record, nowMs);
        long maxBasisTicks = computeMaxBasisTicks(market);
        // Traders control both samples, and could use them to bankrupt an account that the grace period spares.
        if (market.hasMode(MarketMode.OPEN)
                && !OutageGrace.isActive(state)
                && nowMs / 1000 > MarketRecord.LAST_SAMPLE_SECOND.get(record)) {
            MarketRecord.LAST_SAMPLE_SECOND.set(record, nowMs / 1000);
            sampleBasis(market, indexTicks, maxBasisTicks);
            funding.samplePremium(market, indexTicks);
        }
        int markTicks = market.getMarkTicks();
        if (!isMarkFrozen(market) || OutagePrices.defersFreeze(state, market)) {
            markTicks = computeMarkTicks(market);
            OutagePrices.recordMarkSources(state, market);
        }
        boolean isResumed = !wasFresh || (wasStale && !StaleMarks.isStale(state, market));
        if (markTicks != market.getMarkTicks() || isResumed) {
            state.requestRiskScan(ScanLevels.AT_RISK);
        }
        if (isResumed) {
            resumeMarket(market);
        }
        moveMark(market, markTicks, !wasFresh || OutageGrace.isActive(state), wasCurrent);
        events.emitPriceEvent(market);
    }

    /** After a pause of liquidations any move can create a deficit, because accounts may be under their margin already. */
    private void moveMark(Market market, int markTicks, boolean isAfterPause, boolean wasCurrent) {
        boolean isMove = markTicks != market.getMarkTicks();
        if (isAfterPause && isMove && MarketRecord.OPEN_INTEREST_LOTS.get(market.record) > 0) {
            hold.holdForNextScan();
        }
        hold.recordMove(market, (markTicks - market.getMarkTicks()) * Arithmetic.BILLION);
        state.markets.setMarkTicks(market, markTicks, wasCurrent);
        if (isMove) {
            ScanLevels.recordMove(state, market);
        }
    }

    private int computeMarkTicks(Market market) {
        long maxBasisTicks = computeMaxBasisTicks(market);
        long basisTicks = MarketRecord.BASIS_MILLITICKS.get(market.record) / MILLITICKS_PER_TICK;
        return market.clampPrice(MarketRecord.INDEX_PRICE_TICKS.get(market.record)
                + Math.clamp(basisTicks, -maxBasisTicks, maxBasisTicks));
    }

    private long computeMaxBasisTicks(Market market) {
        int maxBasisPpm = MarketRecord.MAX_BASIS_PPM.get(market.record);
        if (state.getRules().capsBasisByMargin()) {
            maxBasisPpm = Math.min(maxBasisPpm, market.getCapMarginPpm() / MARGIN_PER_MAX_BASIS);
        }
        return Arithmetic.scalePpmDown(MarketRecord.INDEX_PRICE_TICKS.get(market.record), maxBasisPpm);
    }

    private void sampleBasis(Market market, long indexTicks, long maxBasisTicks) {
        long bid = findBestOrder(market.getBook(Sides.BUY));
        long ask = findBestOrder(market.getBook(Sides.SELL));
        long sample = 0;
        if (bid != Table.NO_RECORD && ask != Table.NO_RECORD) {
            long doubleMidTicks = (long) OrderRecord.PRICE_TICKS.get(bid) + OrderRecord.PRICE_TICKS.get(ask);
            long limit = MILLITICKS_PER_TICK * maxBasisTicks;
            sample = Math.clamp(MILLITICKS_PER_TICK * (doubleMidTicks - 2 * indexTicks) / 2, -limit, limit);
        }
        long basis = MarketRecord.BASIS_MILLITICKS.get(market.record);
        MarketRecord.BASIS_MILLITICKS.add(market.record, (sample - basis) / BASIS_SMOOTHING_DIVISOR);
    }

    /** From rules version 4 only an order that can trade counts, because the others would steer the mark at no risk. */
    private long findBestOrder(BookSide book) {
        long order = book.findFirstOrder(book.getBestLevelId());
        return state.getRules().pricesFromLiveOrders()
                ? book.findLiveOrderFrom(order, state.openOrders, RuleClocks.getLatestMs(state.global))
                : order;
    }

    private static int findSource(long record, int keyId) {
        int index = MarketRecord.SOURCE_COUNT.get(record) - 1;
        while (index >= 0 && MarketRecord.SOURCES.get(index).keyId().get(record) != keyId) {
            index--;
        }
        return index;
    }

    /** Sources are sorted by key id, so the first of equally old ones has the lowest. */
    private static int findOldestSource(long record) {
        int oldestIndex = 0;
        for (int i = 1; i < MarketRecord.SOURCE_COUNT.get(record); i++) {
            if (MarketRecord.SOURCES.get(i).timeMs().get(record)
                    < MarketRecord.SOURCES.get(oldestIndex).timeMs().get(record)) {
                oldestIndex = i;
            }
        }
        return oldestIndex;
    }

    private static void removeSource(long record, int index) {
        int lastIndex = MarketRecord.SOURCE_COUNT.add(record, -1);
        for (int i = index; i < lastIndex; i++) {
            copySource(record, i + 1, i);
        }
        setSource(record, lastIndex, 0, 0, 0);
    }

    private static void copySource(long record, int fromIndex, int toIndex) {
        MarketRecord.Source from = MarketRecord.SOURCES.get(fromIndex);
        setSource(
                record,
                toIndex,
                from.keyId().get(record),
                from.priceTicks().get(record),
                from.timeMs().get(record));
    }

    private static void setSource(long record, int index, int keyId, int priceTicks, long timeMs) {
        MarketRecord.Source source = MarketRecord.SOURCES.get(index);
        source.keyId().set(record, keyId);
        source.priceTicks().set(record, priceTicks);
        source.timeMs().set(record, timeMs);
    }
}
