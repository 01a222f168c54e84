package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.protocol.sbe.MarginMode;

/** An account's leverage and margin mode in one market. */
final class MarginSetting {
    final Market market;

    /** It joins the exchange's accounts at the first change of the mode. */
    final Account isolated;

    int leverage;
    MarginMode mode = MarginMode.CROSS;
    long addedMargin;
    boolean isReleaseDeferred;
    boolean awaitsMarket;

    MarginSetting(Market market, Account isolated) {
        this.market = market;
        this.isolated = isolated;
    }

    static long computeInitialMargin(Market market, long notional, int leverage) {
        long tierMargin = market.computeMargin(notional);
        return leverage == 0 ? tierMargin : Math.max(tierMargin, Math.ceilDiv(notional, leverage));
    }
}
