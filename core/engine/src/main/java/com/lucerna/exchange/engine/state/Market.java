package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.PagedHeap;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.protocol.sbe.MarketMode;

/** A listed market: its {@link MarketRecord} and what is derived from it and from its orders. */
public final class Market {
    /** The mark's envelope reaches 1/64 of the mark to each side. */
    private static final int ENVELOPE_SHIFT = 6;

    public final int id;
    public final long record;
    /** The value of one lot at one tick. */
    public final long unit;

    public final MarketTriggers triggers;

    /** The untriggered orders that are deferred, and so not among the {@link #triggers}. */
    int deferredOrderCount;

    private final Table table;
    private final BookSide bids;
    private final BookSide asks;

    private final MarketSet triggerCandidates;
    private final PagedHeap longQueue;
    private final PagedHeap shortQueue;
    private final long[] tierMinNotionals = new long[EngineLimits.MAX_TIERS];
    private final long[] tierDeductions = new long[EngineLimits.MAX_TIERS];
    private final int[] tierPpms = new int[EngineLimits.MAX_TIERS];
    private int tierCount;

    // Copies that spare the usual order the cache lines of the three arrays.
    private int firstTierPpm;
    private long secondTierMinNotional;

    private int minMarkTicks;
    private int maxMarkTicks;

    Market(
            Table table,
            long record,
            BookSide bids,
            BookSide asks,
            Table treeNodes,
            Table queuePages,
            MarketSet triggerCandidates) {
        this.triggerCandidates = triggerCandidates;
        this.table = table;
        this.record = record;

        this.bids = bids;
        this.asks = asks;
        id = MarketRecord.MARKET_ID.get(record);
        unit = MarketRecord.computeUnit(
                MarketRecord.TICK_SIZE_NANOS.get(record), MarketRecord.LOT_SIZE_NANOS.get(record));
        triggers = new MarketTriggers(table, record, treeNodes);
        longQueue = new PagedHeap(queuePages);
        shortQueue = new PagedHeap(queuePages);
    }

    public void prepareWrite() {
        table.prepareWrite(record);
    }

    public BookSide getBook(int side) {
        return side == Sides.BUY ? bids : asks;
    }

    /** Must follow each move of the mark, and each addition to a trigger index. */
    void checkTriggers() {
        if (triggers.hasReachedOrder()) {
            triggerCandidates.addMarket(this);
        }
    }

    /** Returns whether the start or the end of a scanning phase can read or reset anything here. */
    public boolean hasScanState() {
        return (MarketRecord.DRIFT.get(record)
                        | MarketRecord.SCAN_DRIFT.get(record)
                        | MarketRecord.MAX_FILL_DRIFT.get(record)
                        | MarketRecord.MIN_FILL_DRIFT.get(record)
                        | MarketRecord.UNSETTLED_FUNDING.get(record)
                        | MarketRecord.SCAN_FUNDING.get(record)
                        | MarketRecord.PREVIOUS_MARGIN_PPM.get(record)
                        | MarketRecord.INSURANCE_EXCESS.get(record)
                        | MarketRecord.REQUESTED_QUEUES.get(record))
                != 0;
    }

    /**
     * Returns the ranked positions of one side. The key is (negated score, account id), and the value the position's index. A position that has closed or
     * flipped since stays in it, and is recognized by its ranking number.
     */
    public PagedHeap getDeleveragingQueue(int side) {
        return side == Sides.BUY ? longQueue : shortQueue;
    }

    /** Adds a nonzero position to the deleveraging queue of its side, under its stored score. */
    public void enqueuePosition(long position, int positionIndex) {
        int accountId = PositionRecord.ACCOUNT_ID.get(position);
        getDeleveragingQueue(Sides.getPositionSide(PositionRecord.LOTS.get(position)))
                .addEntry(-PositionRecord.RANKING_SCORE.get(position), accountId, positionIndex);
    }

    public int getMarkTicks() {
        return MarketRecord.MARK_PRICE_TICKS.get(record);
    }

    public boolean hasMode(MarketMode mode) {
        return MarketRecord.MODE.get(record) == mode.value();
    }

    public boolean hasOpenOrders() {
        return bids.getOrderCount() > 0 || asks.getOrderCount() > 0 || hasUntriggeredOrders();
    }

    boolean hasOpenInterest() {
        return MarketRecord.OPEN_INTEREST_LOTS.get(record) > 0;
    }

    boolean hasUntriggeredOrders() {
        return deferredOrderCount > 0 || !triggers.isEmpty();
    }

    /** Returns whether the market is settling or delisted. */
    public boolean isRetired() {
        return hasMode(MarketMode.SETTLING) || hasMode(MarketMode.DELISTED);
    }

    /** Returns the lowest initial margin rate, which is that of the first tier. */
    public int getMinMarginPpm() {
        return firstTierPpm;
    }

    long getSecondTierMinNotional() {
        return secondTierMinNotional;
    }

    public int getMaxMarginPpm() {
        return tierPpms[tierCount - 1];
    }

    /** Returns the lowest margin rate that a position may have. It caps the basis and the funding rate. */
    public int getCapMarginPpm() {
        int previousPpm = (int) MarketRecord.PREVIOUS_MARGIN_PPM.get(record);
        return previousPpm == 0 ? firstTierPpm : Math.min(previousPpm, firstTierPpm);
    }

    /**
     * Returns the time below which the next funding was scheduled by clocks that were ahead. It precedes the last funding by
     * an interval, so that a small correction does not repeat that funding.
     */
    public long getFundingScheduleStartMs() {
        return MarketRecord.NEXT_FUNDING_TIME_MS.get(record) - 2 * MarketRecord.FUNDING_INTERVAL_MS.get(record);
    }

    /** Sets a field, and makes the market writable only if that changes it. */
    public void updateField(Field.Int64 field, long value) {
        if (field.get(record) != value) {
            prepareWrite();
            field.set(record, value);
        }
    }

    public boolean isFresh(long timeMs, long nowMs) {
        long timeoutMs = MarketRecord.INDEX_TIMEOUT_MS.get(record);
        return timeoutMs == 0 || (nowMs - timeMs <= timeoutMs && !precedesOutageEnd(timeMs));
    }

    public boolean precedesOutageEnd(long timeMs) {
        long outageEndMs = MarketRecord.OUTAGE_END_TIME_MS.get(record);
        return outageEndMs != 0 && timeMs < outageEndMs;
    }

    /** Without an index timeout such a market is still live. */
    boolean hasIndexFromBeforeOutage() {
        return precedesOutageEnd(MarketRecord.INDEX_TIME_MS.get(record));
    }

    public boolean hasUnconfirmedPrice() {
        return MarketRecord.UNCONFIRMED_PRICE_TICKS.get(record) != 0;
    }

    /** Returns whether the only source has reported a move beyond the index that has not lasted yet. */
    public boolean hasWaitingReports() {
        return MarketRecord.WAITING_REPORT_COUNT.get(record) != 0;
    }

    public boolean hasFreshIndex(long nowMs) {
        return MarketRecord.INDEX_PRICE_TICKS.get(record) != 0
                && !hasUnconfirmedPrice()
                && isFresh(MarketRecord.INDEX_TIME_MS.get(record), nowMs);
    }

    public boolean isLive(long nowMs) {
        return hasMode(MarketMode.OPEN) && hasFreshIndex(nowMs);
    }

    /** Returns the last time at which a market that has an index is live, or -1 if there is none. */
    long getLiveUntilMs() {
        long indexTimeMs = MarketRecord.INDEX_TIME_MS.get(record);
        if (!hasMode(MarketMode.OPEN) || hasUnconfirmedPrice() || !isFresh(indexTimeMs, indexTimeMs)) {
            return -1;
        }
        long timeoutMs = MarketRecord.INDEX_TIMEOUT_MS.get(record);
        return timeoutMs == 0 ? Long.MAX_VALUE : indexTimeMs + timeoutMs;
    }

    public boolean isValidPrice(long priceTicks) {
        return priceTicks >= 1 && priceTicks <= MarketRecord.MAX_PRICE_TICKS.get(record);
    }

    public int clampPrice(long priceTicks) {
        return Math.clamp(priceTicks, 1, MarketRecord.MAX_PRICE_TICKS.get(record));
    }

    /** Returns the highest price of a buy, or the lowest of a sell. */
    public int getBandEdgeTicks(int side) {
        long markTicks = getMarkTicks();
        return clampPrice(markTicks
                + Sides.getSign(side) * (markTicks * MarketRecord.PRICE_BAND_PPM.get(record) / Arithmetic.MILLION));
    }

    public long getNotional(long lots, long priceTicks) {
        return lots * priceTicks * unit;
    }

    /** Returns the notional of a position at the highest price. */
    public long getMaxNotional(long signedLots) {
        return getNotional(Math.abs(signedLots), MarketRecord.MAX_PRICE_TICKS.get(record));
    }

    /** Returns the initial margin of {@code lots >= 0} at a mark. It never falls as either argument rises. */
    public long computeMargin(long lots, int markTicks) {
        return computeNotionalMargin(getNotional(lots, markTicks));
    }

    /** Returns the initial margin that the tiers require for {@code notional >= 0}. */
    public long computeNotionalMargin(long notional) {
        if (notional < secondTierMinNotional) {
            return Arithmetic.scalePpmUp(notional, firstTierPpm);
        }
        int tier = tierCount - 1;
        while (tier > 0 && tierMinNotionals[tier] > notional) {
            tier--;
        }
        return Arithmetic.scalePpmUp(notional, tierPpms[tier]) - tierDeductions[tier];
    }

    public long computeMaintenanceMargin(long signedLots, int markTicks) {
        return computeMargin(Math.abs(signedLots), markTicks) / 2;
    }

    /** Returns the funding payment that a position has not settled yet. */
    public long computeFundingPayment(long position) {
        long indexChange = MarketRecord.FUNDING_INDEX.get(record) - PositionRecord.FUNDING_INDEX.get(position);
        return indexChange == 0 ? 0 : Arithmetic.scalePpbUp(PositionRecord.LOTS.get(position) * unit, indexChange);
    }

    /** Returns the lower end of the envelope that the mark stays in until the envelope version changes. */
    public int getMinMarkTicks() {
        return minMarkTicks;
    }

    public int getMaxMarkTicks() {
        return maxMarkTicks;
    }

    void centerEnvelope() {
        int markTicks = getMarkTicks();
        minMarkTicks = markTicks - (markTicks >> ENVELOPE_SHIFT);
        maxMarkTicks = (int)
                Math.min((long) markTicks + (markTicks >> ENVELOPE_SHIFT), MarketRecord.MAX_PRICE_TICKS.get(record));
    }

    void loadTiers() {
        tierCount = MarketRecord.TIER_COUNT.get(record);
        for (int i = 0; i < tierCount; i++) {
            tierMinNotionals[i] = MarketRecord.TIERS.get(i).minNotional().get(record);
            tierPpms[i] = MarketRecord.TIERS.get(i).initialMarginPpm().get(record);
            tierDeductions[i] = i == 0
                    ? 0
                    : tierDeductions[i - 1]
                            + Arithmetic.scalePpmDown(tierMinNotionals[i], tierPpms[i] - tierPpms[i - 1]);
        }
        firstTierPpm = tierPpms[0];
        secondTierMinNotional = tierCount > 1 ? tierMinNotionals[1] : Long.MAX_VALUE;
    }
}
