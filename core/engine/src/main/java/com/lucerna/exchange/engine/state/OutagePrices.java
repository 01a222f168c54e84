package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import java.util.function.Predicate;

/**
 * Tells which marks still depend on a report from before the last outage. Equity that mixes such a mark with newer ones
 * never existed, so nothing irreversible may follow from it. No mark is outdated outside the grace period.
 */
public final class OutagePrices {
    private OutagePrices() {}

    /** Must follow the update of the grace period for a batch at {@code steadyMs}. */
    static void expireReports(ExchangeState state, long steadyMs) {
        if (isProtectionActive(state) && getOutageEndMs(state) == steadyMs) {
            state.markets.recordOutageEnd(steadyMs);
        }
    }

    /** Must precede the reopening of a market. During the grace period its reports then expire as if it had been open. */
    public static void expireReportsAtOpening(ExchangeState state, Market market) {
        if (isProtectionActive(state) && state.getRules().expiresReportsAtOpening()) {
            state.markets.recordOutageEnd(market, getOutageEndMs(state));
        }
    }

    /**
     * Must accompany each computation of a writable market's mark from its index. During the grace period a source that
     * counted in the previous mark keeps counting when it is stale, so that the first source to return does not decide alone.
     */
    public static void recordMarkSources(ExchangeState state, Market market) {
        if (!state.getRules().waitsForPricesAfterOutage()) {
            return;
        }
        long record = market.record;
        long countedFromMs =
                OutageGrace.isActive(state) ? MarketRecord.MARK_SOURCE_TIME_MS.get(record) : Long.MAX_VALUE;
        long oldestTimeMs = MarketRecord.INDEX_TIME_MS.get(record);
        for (int i = 0; i < MarketRecord.SOURCE_COUNT.get(record); i++) {
            long timeMs = MarketRecord.SOURCES.get(i).timeMs().get(record);
            if (timeMs >= countedFromMs || market.isFresh(timeMs, state.getSteadyMs())) {
                oldestTimeMs = Math.min(oldestTimeMs, timeMs);
            }
        }
        MarketRecord.MARK_SOURCE_TIME_MS.set(record, oldestTimeMs);
        state.markets.indexMarkSourceTime(market);
    }

    /** A settlement price is final, so it is never outdated. */
    public static boolean isOutdated(ExchangeState state, Market market) {
        return isProtectionActive(state)
                && MarketRecord.MARK_SOURCE_TIME_MS.get(market.record) < getOutageEndMs(state)
                && !market.isRetired();
    }

    /**
     * Returns whether a market that is not open left that mode with an outdated mark. That mark follows the index until
     * it is current, or the mix of prices would outlast the grace period. A halt freezes any mark, as the index may be wrong.
     */
    public static boolean defersFreeze(ExchangeState state, Market market) {
        return !market.hasMode(MarketMode.HALTED)
                && isOutdated(state, market)
                && market.precedesOutageEnd(MarketRecord.MARK_SOURCE_TIME_MS.get(market.record));
    }

    public static boolean hasOutdatedPosition(ExchangeState state, long account) {
        if (isProtectionActive(state)) {
            for (long row = PositionRows.findFirstNonzeroRow(account);
                    row != NO_RECORD;
                    row = PositionRows.findNextNonzeroRow(account, row)) {
                if (isOutdated(state, state.markets.getRowMarket(row))) {
                    return true;
                }
            }
        }
        return false;
    }

    /**
     * Returns whether a due order waits. Other markets do not delay one that reduces a position, because a failed margin check only
     * defers it. That failure would end a fill-or-kill order.
     */
    public static boolean defersOrder(ExchangeState state, long order, Market market) {
        int lots = PositionRecord.LOTS.get(state.openOrders.getPosition(order));
        boolean isIndependent = state.getRules().defersStaleDecisions()
                && OrderRecord.unpackTimeInForce(OrderRecord.ATTRIBUTES.get(order)) != TimeInForce.FOK.value()
                && Sides.getReducibleLots(lots, OrderRecord.getSide(order)) > 0;
        return isOutdated(state, market)
                || (!isIndependent && hasOutdatedPosition(state, state.openOrders.getAccount(order)));
    }

    /**
     * Returns whether a report can still replace an outdated mark on which a position or a trigger depends. Under rules
     * version 5 no stop fires until then.
     */
    public static boolean pausesTriggers(ExchangeState state) {
        return isProtectionActive(state)
                && !state.getRules().defersStaleDecisions()
                && hasOutdatedMarket(state, market -> awaitsReport(state, market));
    }

    /** The risk scan waits for the positions at an outdated mark, also a frozen one. Before rules version 6 it waits for those reports too. */
    public static boolean pausesRiskScan(ExchangeState state) {
        return isProtectionActive(state)
                && hasOutdatedMarket(
                        state,
                        market -> market.hasOpenInterest()
                                || (!state.getRules().narrowsRiskScanPause() && awaitsReport(state, market)));
    }

    private static boolean awaitsReport(ExchangeState state, Market market) {
        return (market.hasOpenInterest() || market.hasUntriggeredOrders())
                && (market.hasMode(MarketMode.OPEN) || defersFreeze(state, market));
    }

    private static boolean hasOutdatedMarket(ExchangeState state, Predicate<Market> filter) {
        return state.markets.markSourceTimes.hasMarketBefore(getOutageEndMs(state), marketId -> {
            Market market = state.markets.getMarket(marketId);
            return isOutdated(state, market) && filter.test(market);
        });
    }

    private static long getOutageEndMs(ExchangeState state) {
        return GlobalRecord.GRACE_END_TIME_MS.get(state.global) - OutageGrace.GRACE_MS;
    }

    private static boolean isProtectionActive(ExchangeState state) {
        return OutageGrace.isActive(state) && state.getRules().waitsForPricesAfterOutage();
    }
}
