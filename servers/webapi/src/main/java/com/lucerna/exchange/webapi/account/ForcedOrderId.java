package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.StopOptions;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.webapi.market.Market;

/**
 * A fill of a liquidation or deleveraging has no order in the engine, so the API shows each as a filled order of its own. Its
 * order id is negative, unlike the engine's, and even, so that a client can continue a list from that id plus 1.
 */
public record ForcedOrderId(int marketId, long tradeId) {
    private static final int MARKET_BITS = 12;

    /** Decodes a negative order id, or that id plus 1. */
    public static ForcedOrderId decodeId(long orderId) {
        long bits = -(orderId >> 1);
        return new ForcedOrderId((int) (bits & ((1 << MARKET_BITS) - 1)), bits >> MARKET_BITS);
    }

    public long encodeId() {
        return -2 * (tradeId << MARKET_BITS | marketId);
    }

    public OrderState createOrder(Market market, FillKind kind, Side side, long priceTicks, long lots, long timeMs) {
        return new OrderState(
                encodeId(),
                kind == FillKind.DELEVERAGE ? "adl_autoclose" : "autoclose-" + tradeId,
                marketId,
                side,
                TimeInForce.IOC,
                false,
                true,
                true,
                OrderStatus.FILLED,
                priceTicks,
                lots,
                lots,
                market.computeNotional(priceTicks, lots),
                0,
                0,
                timeMs,
                timeMs,
                OrderReason.TRADED,
                0,
                SelfTradeMode.NULL_VAL,
                TriggerKind.NONE,
                false,
                StopOptions.NONE,
                0);
    }
}
