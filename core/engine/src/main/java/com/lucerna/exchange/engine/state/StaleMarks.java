package com.lucerna.exchange.engine.state;

/**
 * Tells which marks are known to be stale. A position at such a mark is not liquidated, and its account gets no insurance payment.
 * Before rules version 6 no mark counts as stale here.
 */
public final class StaleMarks {
    private StaleMarks() {}

    /** A settlement price is final, so it is never stale. */
    public static boolean isStale(ExchangeState state, Market market) {
        return state.getRules().defersStaleDecisions()
                && !market.isRetired()
                && (!market.isLive(state.getSteadyMs())
                        || market.hasIndexFromBeforeOutage()
                        || OutagePrices.isOutdated(state, market));
    }

    public static boolean hasStalePosition(ExchangeState state, long account) {
        int positionCount = mayExist(state) ? AccountRecord.POSITION_COUNT.get(account) : 0;
        for (int rank = 0; rank < positionCount; rank++) {
            if (isStale(state, getMarket(state, state.accounts.getNonzeroPosition(account, rank)))) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns the maintenance margin of the account's stale positions outside {@code excludedMarket}. They cannot be liquidated, so a close
     * in that market must leave this much equity.
     */
    public static long computeStaleMargin(ExchangeState state, long account, Market excludedMarket) {
        long staleMargin = 0;
        int positionCount = mayExist(state) ? AccountRecord.POSITION_COUNT.get(account) : 0;
        for (int rank = 0; rank < positionCount; rank++) {
            long position = state.accounts.getNonzeroPosition(account, rank);
            Market market = getMarket(state, position);
            if (market.id != excludedMarket.id && isStale(state, market)) {
                staleMargin +=
                        market.computeMaintenanceMargin(PositionRecord.LOTS.get(position), market.getMarkTicks());
            }
        }
        return staleMargin;
    }

    /** Returns false only if no position has a stale mark. */
    private static boolean mayExist(ExchangeState state) {
        return state.getRules().defersStaleDecisions()
                && (OutageGrace.isActive(state) || !state.markets.areAllCurrent(state.getSteadyMs()));
    }

    private static Market getMarket(ExchangeState state, long position) {
        return state.markets.getMarket(PositionRecord.MARKET_ID.get(position));
    }
}
