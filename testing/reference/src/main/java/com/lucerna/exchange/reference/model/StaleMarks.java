package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.engine.RulesVersion;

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

    long computeStaleMargin(Account account, Market excludedMarket) {
        return account.getNonzeroPositions().stream()
                .filter(position -> position.market.id != excludedMarket.id && isStale(position.market))
                .mapToLong(position -> position.market.computeMargin(position.computeNotional()) / 2)
                .sum();
    }
}
