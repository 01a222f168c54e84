package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Store;
import org.agrona.BitUtil;

/** For each market, one cache line with what a sum over {@link PositionRows} needs, for a range of marks. It is derived state. */
final class MarketTerms {
    /** The notional of one lot at the lowest mark of the range. */
    static final Field.Int64 MIN_LOT_VALUE = new Field.Int64("minLotValue", 0);

    static final Field.Int64 MAX_LOT_VALUE = new Field.Int64("maxLotValue", 8);
    /** The notional of one lot at the market's highest price. */
    static final Field.Int64 LIMIT_LOT_VALUE = new Field.Int64("limitLotValue", 16);
    /** The notional of one lot at the highest mark of the range, less that at the index. */
    static final Field.Int64 BASIS_LOT_VALUE = new Field.Int64("basisLotValue", 24);
    /** Up to this time the market is live, with an index from after the last outage. */
    static final Field.Int64 CURRENT_UNTIL_MS = new Field.Int64("currentUntilMs", 32);

    private static final Field.Int64 SECOND_TIER_NOTIONAL = new Field.Int64("secondTierNotional", 40);
    private static final Field.Int32 FIRST_TIER_PPM = new Field.Int32("firstTierPpm", 48);
    private static final int RECORD_BYTES = BitUtil.CACHE_LINE_LENGTH;

    private final Markets markets;
    private final long address;

    MarketTerms(Store store, Markets markets) {
        this.markets = markets;
        address = store.createRegion("market terms", (EngineLimits.MAX_MARKET_ID + 1L) * RECORD_BYTES)
                .getAddress();
    }

    long getTerms(int marketId) {
        return address + (long) marketId * RECORD_BYTES;
    }

    void updateTerms(Market market, int minMarkTicks, int maxMarkTicks) {
        long terms = getTerms(market.id);
        MIN_LOT_VALUE.set(terms, market.getNotional(1, minMarkTicks));
        MAX_LOT_VALUE.set(terms, market.getNotional(1, maxMarkTicks));
        LIMIT_LOT_VALUE.set(terms, market.getMaxNotional(1));
        BASIS_LOT_VALUE.set(
                terms, market.getNotional(1, maxMarkTicks - MarketRecord.INDEX_PRICE_TICKS.get(market.record)));
        CURRENT_UNTIL_MS.set(terms, market.hasIndexFromBeforeOutage() ? -1 : market.getLiveUntilMs());
        SECOND_TIER_NOTIONAL.set(terms, market.getSecondTierMinNotional());
        FIRST_TIER_PPM.set(terms, market.getMinMarginPpm());
    }

    /** Returns {@link Market#computeNotionalMargin}. Only a notional beyond the first tier reads the market. */
    long computeMargin(long terms, int marketId, long notional) {
        return notional < SECOND_TIER_NOTIONAL.get(terms)
                ? Arithmetic.scalePpmUp(notional, FIRST_TIER_PPM.get(terms))
                : markets.getMarket(marketId).computeNotionalMargin(notional);
    }
}
