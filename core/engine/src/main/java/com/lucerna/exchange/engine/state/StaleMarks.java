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
     * Returns whether the account's stale positions oppose its others, and {@code equity} covers the maintenance margin of each of the two
     * groups. Then no move of one group within its maintenance rate can create a deficit.
     */
    public static boolean defersLiquidation(ExchangeState state, long account, long equity, long maintenanceMargin) {
        long staleMargin = 0;
        long staleNotional = 0;
        long otherNotional = 0;
        int positionCount = mayExist(state) ? AccountRecord.POSITION_COUNT.get(account) : 0;
        for (int rank = 0; rank < positionCount; rank++) {
            long position = state.accounts.getNonzeroPosition(account, rank);
            Market market = getMarket(state, position);
            int lots = PositionRecord.LOTS.get(position);
            if (isStale(state, market)) {
                staleMargin += market.computeMaintenanceMargin(lots, market.getMarkTicks());
                staleNotional += market.getNotional(lots, market.getMarkTicks());
            } else {
                otherNotional += market.getNotional(lots, market.getMarkTicks());
            }
        }
        return Long.signum(staleNotional) * Long.signum(otherNotional) < 0
                && equity >= Math.max(staleMargin, maintenanceMargin - staleMargin);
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
