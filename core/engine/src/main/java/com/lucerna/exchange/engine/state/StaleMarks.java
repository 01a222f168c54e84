package com.lucerna.exchange.engine.state;

/**
 * Bounds the error of an equity that includes a mark which is known to be stale. A stale position is assumed to have gained or lost at
 * most its notional, so its size limits what it defers. Before rules version 6 no mark counts as stale here.
 */
public final class StaleMarks {
    private interface PositionTerm {
        long computeValue(Market market, int lots);
    }

    private StaleMarks() {}

    /** Returns false only if no position has a stale mark. */
    public static boolean mayExist(ExchangeState state) {
        return state.getRules().defersStaleDecisions()
                && (OutageGrace.isActive(state) || !state.markets.areAllCurrent(state.getSteadyMs()));
    }

    /** A settlement price is final, so it is never stale. */
    public static boolean isStale(ExchangeState state, Market market) {
        return state.getRules().defersStaleDecisions()
                && !market.isRetired()
                && (!market.isLive(state.getSteadyMs())
                        || market.hasIndexFromBeforeOutage()
                        || OutagePrices.isOutdated(state, market));
    }

    /** Returns the gross notional of the account's stale positions, at the highest recent index if that exceeds the mark. */
    public static long computeNotional(ExchangeState state, long account) {
        return mayExist(state) ? sumPositions(state, account, /* isStale= */ true, StaleMarks::computeMaxNotional) : 0;
    }

    /** Returns whether an unreported gain could spare an account that is under its margin. The grace period spares any solvent one. */
    public static boolean defersLiquidation(ExchangeState state, long account, long equity, long maintenanceMargin) {
        long staleNotional = computeNotional(state, account);
        return staleNotional > 0
                && (OutageGrace.isActive(state)
                        ? equity + staleNotional >= 0
                        : equity + computeHedgeCredit(state, account, staleNotional) >= maintenanceMargin);
    }

    /** Stale positions count only if they hedge the others, and only against moves of an index. journal/outage-prices.md has the bounds. */
    private static long computeHedgeCredit(ExchangeState state, long account, long staleNotional) {
        long staleNet = sumPositions(state, account, /* isStale= */ true, StaleMarks::computeNetNotional);
        long currentNet = sumPositions(state, account, /* isStale= */ false, StaleMarks::computeNetNotional);
        if (Long.signum(staleNet) * Long.signum(currentNet) >= 0) {
            return 0;
        }
        long grossNotional =
                staleNotional + sumPositions(state, account, /* isStale= */ false, StaleMarks::computeGrossNotional);
        return Math.min(
                Arithmetic.multiplyDivideDown(Math.abs(staleNet), Math.abs(staleNet), grossNotional),
                sumPositions(state, account, /* isStale= */ false, StaleMarks::computeMaxIndexLoss));
    }

    /** Must precede each report's update of a writable market's index. */
    public static void recordIndex(ExchangeState state, Market market, int indexTicks) {
        long record = market.record;
        int maxTicks = 0;
        int minTicks = 0;
        int previousTicks = MarketRecord.INDEX_PRICE_TICKS.get(record);
        if (previousTicks != 0 && mayExist(state)) {
            boolean hasRange = MarketRecord.MAX_INDEX_TICKS.get(record) != 0;
            maxTicks = Math.max(indexTicks, hasRange ? MarketRecord.MAX_INDEX_TICKS.get(record) : previousTicks);
            minTicks = Math.min(indexTicks, hasRange ? MarketRecord.MIN_INDEX_TICKS.get(record) : previousTicks);
        }
        MarketRecord.MAX_INDEX_TICKS.set(record, maxTicks);
        MarketRecord.MIN_INDEX_TICKS.set(record, minTicks);
    }

    private static long computeMaxIndexLoss(Market market, int lots) {
        int bestTicks = (lots > 0 ? MarketRecord.MAX_INDEX_TICKS : MarketRecord.MIN_INDEX_TICKS).get(market.record);
        return bestTicks == 0
                ? 0
                : Math.max(0, market.getNotional(lots, bestTicks - MarketRecord.INDEX_PRICE_TICKS.get(market.record)));
    }

    private static long computeMaxNotional(Market market, int lots) {
        return market.getNotional(
                Math.abs(lots), Math.max(market.getMarkTicks(), MarketRecord.MAX_INDEX_TICKS.get(market.record)));
    }

    private static long computeNetNotional(Market market, int lots) {
        return market.getNotional(lots, market.getMarkTicks());
    }

    private static long computeGrossNotional(Market market, int lots) {
        return Math.abs(computeNetNotional(market, lots));
    }

    private static long sumPositions(ExchangeState state, long account, boolean isStale, PositionTerm term) {
        long sum = 0;
        for (int rank = 0; rank < AccountRecord.POSITION_COUNT.get(account); rank++) {
            long position = state.accounts.getNonzeroPosition(account, rank);
            Market market = state.markets.getMarket(PositionRecord.MARKET_ID.get(position));
            if (isStale(state, market) == isStale) {
                sum += term.computeValue(market, PositionRecord.LOTS.get(position));
            }
        }
        return sum;
    }
}
