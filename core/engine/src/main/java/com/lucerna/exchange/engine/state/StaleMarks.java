package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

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
        if (!mayExist(state)) {
            return false;
        }
        for (long row = PositionRows.findFirstNonzeroRow(account);
                row != NO_RECORD;
                row = PositionRows.findNextNonzeroRow(account, row)) {
            if (isStale(state, state.markets.getRowMarket(row))) {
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
        if (!mayExist(state)) {
            return 0;
        }
        for (long row = PositionRows.findFirstNonzeroRow(account);
                row != NO_RECORD;
                row = PositionRows.findNextNonzeroRow(account, row)) {
            Market market = state.markets.getRowMarket(row);
            if (market.id != excludedMarket.id && isStale(state, market)) {
                staleMargin += market.computeMaintenanceMargin(PositionRows.LOTS.get(row), market.getMarkTicks());
            }
        }
        return staleMargin;
    }

    /** Returns false only if no position has a stale mark. */
    private static boolean mayExist(ExchangeState state) {
        return state.getRules().defersStaleDecisions()
                && (OutageGrace.isActive(state) || !state.markets.areAllCurrent(state.getSteadyMs()));
    }
}
