package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;

/** The fields of a new order. Mutable, so that a latency-sensitive caller can reuse one instance. */
public final class OrderRequest {
    int marketId;
    Side side = Side.BUY;
    long priceTicks;
    long quantityLots;
    TimeInForce timeInForce = TimeInForce.GTC;
    SelfTradeMode selfTradeMode = SelfTradeMode.CANCEL_MAKER;
    TriggerKind triggerKind = TriggerKind.NONE;
    long triggerPriceTicks;
    StopOptions stopOptions = StopOptions.NONE;
    long expireTimeMs;
    boolean isPostOnly;
    boolean isReduceOnly;
    boolean isMarket;
    String clientOrderId = "";

    /** Makes this a good-till-cancelled limit order, and resets every option. */
    public OrderRequest setLimit(int newMarketId, Side newSide, long newPriceTicks, long newQuantityLots) {
        marketId = newMarketId;
        side = newSide;
        priceTicks = newPriceTicks;
        quantityLots = newQuantityLots;
        timeInForce = TimeInForce.GTC;
        selfTradeMode = SelfTradeMode.CANCEL_MAKER;
        triggerKind = TriggerKind.NONE;
        triggerPriceTicks = 0;
        stopOptions = StopOptions.NONE;
        expireTimeMs = 0;
        isPostOnly = false;
        isReduceOnly = false;
        isMarket = false;
        clientOrderId = "";
        return this;
    }

    /** Makes this an immediate-or-cancel order at the edge of the price band, and resets every option. */
    public OrderRequest setMarket(int newMarketId, Side newSide, long newQuantityLots) {
        setLimit(newMarketId, newSide, 0, newQuantityLots).isMarket = true;
        return setTimeInForce(TimeInForce.IOC);
    }

    public OrderRequest setTimeInForce(TimeInForce value) {
        timeInForce = value;
        return this;
    }

    /** Makes the order good till {@code timeMs}, in log time. */
    public OrderRequest setExpireTimeMs(long timeMs) {
        expireTimeMs = timeMs;
        return setTimeInForce(TimeInForce.GTD);
    }

    public OrderRequest setTrigger(TriggerKind kind, long markPriceTicks) {
        triggerKind = kind;
        triggerPriceTicks = markPriceTicks;
        return this;
    }

    /** For an order with a {@link #setTrigger trigger}. One that ends with its position must also be reduce-only. */
    public OrderRequest setStopOptions(StopOptions value) {
        stopOptions = value;
        return this;
    }

    public OrderRequest setSelfTradeMode(SelfTradeMode value) {
        selfTradeMode = value;
        return this;
    }

    public OrderRequest setPostOnly(boolean value) {
        isPostOnly = value;
        return this;
    }

    public OrderRequest setReduceOnly(boolean value) {
        isReduceOnly = value;
        return this;
    }

    public OrderRequest setClientOrderId(String value) {
        clientOrderId = value;
        return this;
    }
}
