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
    long orderMargin;
    long collateralPriority;
    boolean isReleaseDeferred;
    boolean awaitsMarket;

    MarginSetting(Market market, Account isolated) {
        this.market = market;
        this.isolated = isolated;
    }

    void chargeOrderMargin(long amount, long steadyMs) {
        if (market.isLive(steadyMs)) {
            reduceOrderMargin(amount, steadyMs);
        } else {
            orderMargin = Math.max(0, orderMargin - amount);
        }
    }

    /** Lowers {@link #orderMargin} to the cash that the position does not need, by at most {@code maxDecrease}. */
    void reduceOrderMargin(long maxDecrease, long steadyMs) {
        Position position = isolated.getPosition(market);
        long profit = market.computeNotional(market.markTicks, position.lots) - position.cost;
        long surplus = Math.min(
                isolated.cash - addedMargin - computeInitialMargin(market, Math.abs(position.cost), leverage),
                isolated.cash + profit - computeInitialMargin(market, position.computeNotional(), leverage));
        surplus = Math.min(surplus, isolated.cash + profit - isolated.computeCollateral(steadyMs));
        orderMargin = Math.max(0, Math.clamp(surplus, orderMargin - maxDecrease, orderMargin));
    }

    static long computeInitialMargin(Market market, long notional, int leverage) {
        long tierMargin = market.computeMargin(notional);
        return leverage == 0 ? tierMargin : Math.max(tierMargin, Math.ceilDiv(notional, leverage));
    }
}
