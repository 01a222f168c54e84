package com.lucerna.exchange.benchmarks.engine;

import com.lucerna.exchange.protocol.sbe.TimeInForce;

/** The reusable fields of a new order. */
final class OrderTicket {
    int marketId;
    boolean isBuy;
    long priceTicks;
    long lots;
    TimeInForce timeInForce = TimeInForce.GTC;
    boolean isPostOnly;
    boolean isReduceOnly;
    String clientOrderId = "";

    /** Resets the ticket to a plain limit order. */
    OrderTicket setLimitOrder(int marketId, boolean isBuy, long priceTicks, long lots, TimeInForce timeInForce) {
        this.marketId = marketId;
        this.isBuy = isBuy;
        this.priceTicks = priceTicks;
        this.lots = lots;
        this.timeInForce = timeInForce;
        isPostOnly = false;
        isReduceOnly = false;
        clientOrderId = "";
        return this;
    }
}
