package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.engine.RulesVersion;
import java.util.function.ToLongFunction;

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

    boolean hasStalePosition(Account account) {
        return account.getNonzeroPositions().stream().anyMatch(position -> isStale(position.market));
    }

    boolean defersLiquidation(Account account) {
        ToLongFunction<Position> notional =
                position -> position.market.computeNotional(position.market.markTicks, position.lots);
        ToLongFunction<Position> margin = position -> position.market.computeMargin(position.computeNotional()) / 2;
        return Long.signum(sumPositions(account, true, notional)) * Long.signum(sumPositions(account, false, notional))
                        < 0
                && account.computeEquity() >= sumPositions(account, true, margin)
                && account.computeEquity() >= sumPositions(account, false, margin);
    }

    private long sumPositions(Account account, boolean isStale, ToLongFunction<Position> term) {
        return account.getNonzeroPositions().stream()
                .filter(position -> isStale(position.market) == isStale)
                .mapToLong(term)
                .sum();
    }
}
