package com.lucerna.exchange.webapi.market;

import tools.jackson.databind.node.ObjectNode;

/**
 * Consecutive trades of one price and taker side, within one period of the log time. No candle's boundary divides a period.
 *
 * @param timeMs of the first trade
 */
record AggregateTrade(long firstId, long lastId, long timeMs, long priceTicks, long lots, boolean isBuyerMaker) {
    static final int PERIOD_MS = 100;

    boolean canMerge(AggregateTrade next) {
        return next.priceTicks == priceTicks
                && next.isBuyerMaker == isBuyerMaker
                && next.timeMs / PERIOD_MS == timeMs / PERIOD_MS;
    }

    AggregateTrade mergeTrade(AggregateTrade next) {
        return new AggregateTrade(firstId, next.lastId, timeMs, priceTicks, lots + next.lots, isBuyerMaker);
    }

    /** Adds the fields that the events {@code trade} and {@code aggTrade} have in common. */
    ObjectNode addFields(ObjectNode event, Market market) {
        return event.put("T", timeMs)
                .put("p", market.formatPrice(priceTicks))
                .put("q", market.formatQuantity(lots))
                .put("m", isBuyerMaker);
    }
}
