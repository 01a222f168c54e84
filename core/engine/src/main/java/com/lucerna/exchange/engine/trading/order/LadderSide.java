package com.lucerna.exchange.engine.trading.order;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.state.BookSide;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.KnownOrders;
import com.lucerna.exchange.engine.state.Markets;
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
    private int quoteCount;
    private final OwnedOrders ownedOrders;
    private final KnownOrders knownOrders;
    private final Markets markets;

    LadderSide(int side, ExchangeState state) {
        this.side = side;
        ownedOrders = state.ownedOrders;
        knownOrders = state.knownOrders;
        markets = state.markets;
    }

    void addLevel(int levelPriceTicks, int levelLots) {
        priceTicks[levelCount] = levelPriceTicks;
        lots[levelCount++] = levelLots;
    }

    /** Finds the present quotes, and starts loading them. */
    void listQuotes(long group, long position, int marketId) {
        quoteCount = ownedOrders.listQuotes(group, position, marketId, side, quotes);
    }

    /** Starts loading the extensions of the listed quotes, and the price levels of the quotes and of the requested levels. */
    void prefetchLevels(int marketId) {
        for (int i = 0; i < quoteCount; i++) {
            Prefetcher.touchRecord(knownOrders.getExtension(quotes[i]));
            markets.prefetchBookRemoval(quotes[i]);
        }
        for (int level = 0; level < levelCount; level++) {
            markets.prefetchLevel(markets.guessLevelId(BookSide.getBookId(marketId, side), priceTicks[level]));
        }
    }

    /**
     * A quote of {@code sessionId} serves the level at its price, or else the best level that is left. A quote with a fill
     * can only stay or shrink, so that an order's fills have one price.
     */
    void planChanges(int sessionId) {
        addedCount = levelCount - quoteCount;
        addedLots = 0;
        for (int level = 0; level < levelCount; level++) {
            levelQuotes[level] = NO_RECORD;
            addedLots += lots[level];
        }
        int unmatchedCount = 0;
        for (int i = 0, level = -1; i < quoteCount; i++) {
            long quote = quotes[i];
            level = findLevel(OrderRecord.PRICE_TICKS.get(quote), level + 1);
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

    int findMaxLots() {
        int maxLots = 0;
        for (int level = 0; level < levelCount; level++) {
            maxLots = Math.max(maxLots, lots[level]);
        }
        return maxLots;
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

    /** Returns the level at a price, or -1. Quotes get their levels in the order of their ids, so the next level is likely. */
    private int findLevel(int targetTicks, int likelyLevel) {
        if (likelyLevel < levelCount && priceTicks[likelyLevel] == targetTicks) {
            return likelyLevel;
        }
        int sign = Sides.getSign(side);
        if (levelCount == 0
                || sign * (targetTicks - priceTicks[0]) > 0
                || sign * (targetTicks - priceTicks[levelCount - 1]) < 0) {
            return -1;
        }
        int level = 0;
        for (int count = levelCount; count > 0; count >>>= 1) {
            int isBetterMask = (sign * (targetTicks - priceTicks[level + (count >>> 1)])) >> 31;
            level += ((count + 1) >>> 1) & isBetterMask;
        }
        return priceTicks[level] == targetTicks ? level : -1;
    }
}
