package com.lucerna.exchange.engine.trading.order;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.OwnedOrders;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.protocol.QuoteLimits;

/** One side of a mass quote, and the plan that turns the present quotes into its levels. One instance per side is reused. */
final class LadderSide {
    final int side;

    // The requested levels, best price first.
    final int[] priceTicks = new int[QuoteLimits.MAX_LEVELS];
    final int[] lots = new int[QuoteLimits.MAX_LEVELS];
    int levelCount;

    /** For each level the present quote that will serve it, or no record. */
    final long[] levelQuotes = new long[QuoteLimits.MAX_LEVELS];

    /** The present quotes that serve no level, by order id. */
    final long[] removedQuotes = new long[QuoteLimits.MAX_LEVELS];

    int removedCount;

    /** The change in the number of quotes. */
    int addedCount;

    /** The change in their remaining lots. */
    long addedLots;

    private final long[] quotes = new long[QuoteLimits.MAX_LEVELS];
    private final OwnedOrders ownedOrders;

    LadderSide(int side, OwnedOrders ownedOrders) {
        this.side = side;
        this.ownedOrders = ownedOrders;
    }

    void addLevel(int levelPriceTicks, int levelLots) {
        priceTicks[levelCount] = levelPriceTicks;
        lots[levelCount++] = levelLots;
    }

    /**
     * A quote of {@code sessionId} serves the level at its price, or else the best level that is left. A quote with a fill
     * can only stay or shrink, so that an order's fills have one price.
     */
    void planChanges(long group, long position, int marketId, int sessionId) {
        int quoteCount = ownedOrders.listQuotes(group, position, marketId, side, quotes);
        addedCount = levelCount - quoteCount;
        addedLots = 0;
        for (int level = 0; level < levelCount; level++) {
            levelQuotes[level] = NO_RECORD;
            addedLots += lots[level];
        }
        int unmatchedCount = 0;
        for (int i = 0; i < quoteCount; i++) {
            long quote = quotes[i];
            int level = findLevel(OrderRecord.PRICE_TICKS.get(quote));
            addedLots -= OrderRecord.getRemainingLots(quote);
            if (level >= 0
                    && levelQuotes[level] == NO_RECORD
                    && isReusable(quote, sessionId)
                    && (lots[level] <= OrderRecord.getRemainingLots(quote)
                            || OrderRecord.FILLED_LOTS.get(quote) == 0)) {
                levelQuotes[level] = quote;
            } else {
                quotes[unmatchedCount++] = quote;
            }
        }
        removedCount = 0;
        for (int i = 0, level = 0; i < unmatchedCount; i++) {
            long quote = quotes[i];
            while (level < levelCount && levelQuotes[level] != NO_RECORD) {
                level++;
            }
            if (level < levelCount && isReusable(quote, sessionId) && OrderRecord.FILLED_LOTS.get(quote) == 0) {
                levelQuotes[level] = quote;
            } else {
                removedQuotes[removedCount++] = quote;
            }
        }
    }

    private boolean isReusable(long quote, int sessionId) {
        return ownedOrders.getSessionId(quote) == sessionId && !ownedOrders.isInvalidated(quote);
    }

    /** Returns whether the level joins the back of a queue, and so must pass the entry checks. */
    boolean isEntering(int level) {
        long quote = levelQuotes[level];
        return quote == NO_RECORD
                || OrderRecord.PRICE_TICKS.get(quote) != priceTicks[level]
                || OrderRecord.getRemainingLots(quote) < lots[level];
    }

    /** Returns the level at a price, or -1. */
    private int findLevel(int targetTicks) {
        int low = 0;
        int high = levelCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Sides.getSign(side) * (priceTicks[middle] - targetTicks) > 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < levelCount && priceTicks[low] == targetTicks ? low : -1;
    }
}
