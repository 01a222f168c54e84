package com.lucerna.exchange.engine.trading.window;

import com.lucerna.exchange.engine.state.AccountDeltas;
import com.lucerna.exchange.engine.state.Arithmetic;
import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.Sides;

/** What the commands and fills of a window can cost at most, in each market. No mark changes within a window. */
final class MarketBounds {
    /** Each market has a cache line, which its worker writes. */
    private static final int STRIDE = 8;

    private static final int MAX_ORDER_LOTS = 0;
    private static final int COST_PER_LOT = 1;
    private static final int TRADE_NOTIONAL_PER_LOT = 2;
    private static final int MAX_NOTIONAL_PER_LOT = 3;
    // The prices from which a trade makes a stop on the last price due.
    private static final int RISING_LIMIT = 4;
    private static final int FALLING_LIMIT = 5;
    // The edges of the band.
    private static final int MAX_BUY_TICKS = 6;
    private static final int MIN_SELL_TICKS = 7;

    private final long[] values = new long[(EngineLimits.MAX_MARKET_ID + 1) * STRIDE];

    /** Updates the market's bounds, and returns its {@link Window#lossPpm}. */
    long surveyMarket(Market market) {
        int markTicks = market.getMarkTicks();
        int bidTicks = getBestTicks(market, Sides.BUY);
        int feePpm = Math.max(
                0,
                Math.max(MarketRecord.MAKER_FEE_PPM.get(market.record), MarketRecord.TAKER_FEE_PPM.get(market.record)));
        int maxTicks = market.getBandEdgeTicks(Sides.BUY);
        long bandTicks = Math.max(0, Math.max(maxTicks - markTicks, markTicks - market.getBandEdgeTicks(Sides.SELL)));
        // A lot adds at most the last tier's margin. Its fill loses at most the width of the band and the fee. Each is
        // rounded up.
        long costPerLot = Arithmetic.scalePpmUp(market.getNotional(1, markTicks), market.getMaxMarginPpm())
                + market.getNotional(1, bandTicks)
                + Arithmetic.scalePpmUp(market.getNotional(1, maxTicks), feePpm)
                + 2;
        setValue(market, MAX_ORDER_LOTS, MarketRecord.MAX_ORDER_LOTS.get(market.record));
        setValue(market, COST_PER_LOT, costPerLot);
        setValue(market, TRADE_NOTIONAL_PER_LOT, market.getNotional(1, Math.max(maxTicks, bidTicks)));
        setValue(market, MAX_NOTIONAL_PER_LOT, market.getMaxNotional(1));
        setValue(market, MAX_BUY_TICKS, maxTicks);
        setValue(market, MIN_SELL_TICKS, market.getBandEdgeTicks(Sides.SELL));
        surveyStops(market);
        if (markTicks == 0) {
            return 0;
        }
        long adverseTicks = Math.max(0, Math.max(bidTicks - markTicks, markTicks - getBestTicks(market, Sides.SELL)));
        long adversePpm =
                Math.min(Math.ceilDiv(adverseTicks * Arithmetic.MILLION, markTicks), AccountDeltas.MAX_LOSS_PPM);
        long lotLossPpm = adversePpm
                + Arithmetic.scalePpmUp(Arithmetic.MILLION + adversePpm, feePpm)
                + Math.ceilDiv(Arithmetic.MILLION, market.getNotional(1, markTicks));
        // The open lots of both sides are at most twice the exposure that the initial margin is for.
        return Math.ceilDiv(2 * lotLossPpm * Arithmetic.MILLION, market.getMinMarginPpm());
    }

    /** A trade has a price from its sell order's to its buy order's. If a resting order is beyond a limit, so is every new one. */
    private void surveyStops(Market market) {
        long risingTicks = market.triggers.findLastPriceLimit(Sides.BUY);
        long fallingTicks = market.triggers.findLastPriceLimit(Sides.SELL);
        boolean isBookBeyond = market.triggers.followsLastPrice()
                && (market.getBook(Sides.BUY).isReachedBy(Math.clamp(risingTicks, 0, Integer.MAX_VALUE))
                        || market.getBook(Sides.SELL).isReachedBy(Math.clamp(fallingTicks, 0, Integer.MAX_VALUE)));
        setValue(market, RISING_LIMIT, isBookBeyond ? Long.MIN_VALUE : risingTicks);
        setValue(market, FALLING_LIMIT, isBookBeyond ? Long.MAX_VALUE : fallingTicks);
    }

    /** Returns whether an order at this price could lead to a trade that makes a stop due. */
    boolean canReachStop(int marketId, int side, long priceTicks) {
        return side == Sides.BUY
                ? priceTicks >= values[marketId * STRIDE + RISING_LIMIT]
                : priceTicks <= values[marketId * STRIDE + FALLING_LIMIT];
    }

    /** Returns the price of a market order. */
    long getBandEdgeTicks(int marketId, int side) {
        return values[marketId * STRIDE + (side == Sides.BUY ? MAX_BUY_TICKS : MIN_SELL_TICKS)];
    }

    boolean isListed(int marketId) {
        return marketId <= EngineLimits.MAX_MARKET_ID && values[marketId * STRIDE + COST_PER_LOT] != 0;
    }

    /** Returns the most lots that a request for {@code lots} can add. */
    long clampLots(int marketId, long lots) {
        return Math.max(0, Math.min(lots, values[marketId * STRIDE + MAX_ORDER_LOTS]));
    }

    /** Returns the most that an order can add to its account's initial margin and lose by its fills. */
    long getCost(int marketId, long lots) {
        return lots * values[marketId * STRIDE + COST_PER_LOT];
    }

    /** Returns the highest notional of the trades of a taker order. */
    long getTradeNotional(int marketId, long lots) {
        return lots * values[marketId * STRIDE + TRADE_NOTIONAL_PER_LOT];
    }

    /** See {@link Market#getMaxNotional}. */
    long getMaxNotional(int marketId, long lots) {
        return lots * values[marketId * STRIDE + MAX_NOTIONAL_PER_LOT];
    }

    /** Returns the mark for an empty side. */
    private static int getBestTicks(Market market, int side) {
        BookSide book = market.getBook(side);
        return book.getBestLevelId() == BookSide.NO_LEVEL
                ? market.getMarkTicks()
                : book.getPriceTicks(book.getBestLevelId());
    }

    /** An unchanged value stays in the caches of the other workers. */
    private void setValue(Market market, int offset, long value) {
        if (values[market.id * STRIDE + offset] != value) {
            values[market.id * STRIDE + offset] = value;
        }
    }
}
