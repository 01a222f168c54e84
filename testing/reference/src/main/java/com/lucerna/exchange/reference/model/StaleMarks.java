package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Arithmetic.divideFloor;
import static com.lucerna.exchange.reference.model.Arithmetic.multiply;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.MarketMode;

/** What an account's positions at stale marks defer, from rules version 6. */
final class StaleMarks {
    private final ExchangeState state;

    StaleMarks(ExchangeState state) {
        this.state = state;
    }

    boolean isStale(Market market) {
        return state.hasRules(RulesVersion.V6)
                && !market.isRetired()
                && (!hasCurrentIndex(market) || state.isOutdated(market));
    }

    private boolean hasCurrentIndex(Market market) {
        return market.isLive(state.steadyMs) && !market.precedesOutageEnd(market.indexTimeMs);
    }

    /** Must precede the update of the index. */
    void recordIndex(Market market, long indexTicks) {
        boolean areAllCurrent = state.steadyMs >= state.graceEndTimeMs
                && state.markets.values().stream()
                        .allMatch(other ->
                                other.markTicks == 0 || other.mode == MarketMode.DELISTED || hasCurrentIndex(other));
        if (areAllCurrent || market.indexTicks == 0 || !state.hasRules(RulesVersion.V6)) {
            market.recentIndexesTicks.clear();
            return;
        }
        if (market.recentIndexesTicks.isEmpty()) {
            market.recentIndexesTicks.add(market.indexTicks);
        }
        market.recentIndexesTicks.add(indexTicks);
    }

    long computeNotional(Account account) {
        return account.getNonzeroPositions().stream()
                .filter(position -> isStale(position.market))
                .mapToLong(position -> position.market.computeNotional(
                        position.market.recentIndexesTicks.stream().reduce(position.market.markTicks, Math::max),
                        Math.abs(position.lots)))
                .sum();
    }

    boolean defersLiquidation(Account account) {
        if (state.steadyMs < state.graceEndTimeMs) {
            return computeNotional(account) > 0 && account.computeEquity() + computeNotional(account) >= 0;
        }
        return account.computeEquity() + computeHedgeCredit(account) >= account.computeMaintenanceMargin();
    }

    private long computeHedgeCredit(Account account) {
        long staleNet = 0;
        long currentNet = 0;
        long indexLoss = 0;
        for (Position position : account.getNonzeroPositions()) {
            Market market = position.market;
            if (isStale(market)) {
                staleNet += market.computeNotional(market.markTicks, position.lots);
            } else {
                currentNet += market.computeNotional(market.markTicks, position.lots);
                indexLoss += market.recentIndexesTicks.stream()
                        .mapToLong(ticks -> market.computeNotional(ticks - market.indexTicks, position.lots))
                        .reduce(0, Math::max);
            }
        }
        long grossNotional = computeNotional(account)
                + account.getNonzeroPositions().stream()
                        .filter(position -> !isStale(position.market))
                        .mapToLong(Position::computeNotional)
                        .sum();
        boolean isHedge = (staleNet > 0 && currentNet < 0) || (staleNet < 0 && currentNet > 0);
        return isHedge
                ? Math.min(
                        indexLoss,
                        divideFloor(multiply(staleNet, staleNet), grossNotional).longValueExact())
                : 0;
    }
}
