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
        return mayExist(state) && NonLiveSums.STALE_COUNT.get(state.nonLiveSums.claimEntry(account)) != 0;
    }

    /**
     * Returns the maintenance margin of the account's stale positions outside {@code excludedMarket}. They cannot be liquidated, so a close
     * in that market must leave this much equity.
     */
    public static long computeStaleMargin(ExchangeState state, long account, Market excludedMarket) {
        long staleMargin = mayExist(state) ? NonLiveSums.STALE_MARGIN.get(state.nonLiveSums.claimEntry(account)) : 0;
        if (staleMargin == 0 || !isStale(state, excludedMarket)) {
            return staleMargin;
        }
        long position = state.accounts.getPosition(AccountRecord.ACCOUNT_ID.get(account), excludedMarket.id);
        return staleMargin
                - excludedMarket.computeMaintenanceMargin(
                        PositionRecord.LOTS.get(position), excludedMarket.getMarkTicks());
    }

    /** Returns false only if no position has a stale mark. */
    private static boolean mayExist(ExchangeState state) {
        return state.getRules().defersStaleDecisions()
                && (OutageGrace.isActive(state) || !state.markets.areAllCurrent(state.getSteadyMs()));
    }
}
