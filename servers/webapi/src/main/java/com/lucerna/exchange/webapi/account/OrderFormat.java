package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.market.Market;
import tools.jackson.databind.node.ObjectNode;

/** Writes orders in the API's vocabulary. */
public final class OrderFormat {
    private OrderFormat() {}

    public static ObjectNode formatOrder(OrderState order, Market market, long nowMs) {
        return Json.createObject()
                .put("orderId", order.orderId())
                .put("symbol", market.getSymbol())
                .put("status", formatStatus(order))
                .put("clientOrderId", order.clientOrderId())
                .put("price", market.formatPrice(order.isMarket() ? 0 : order.priceTicks()))
                .put("avgPrice", market.formatAveragePrice(order.filledNotional(), order.filledLots()))
                .put("origQty", market.formatQuantity(order.quantityLots()))
                .put("executedQty", market.formatQuantity(order.filledLots()))
                .put("cumQuote", Json.formatCash(order.filledNotional()))
                .put("timeInForce", formatTimeInForce(order))
                .put("type", formatType(order))
                .put("reduceOnly", order.isReduceOnly())
                .put("side", order.side().name())
                .put("positionSide", "BOTH")
                .put("stopPrice", market.formatPrice(order.triggerPriceTicks()))
                .put("goodTillDate", order.expireTimeMs())
                .put("time", order.createTimeMs())
                .put("updateTime", nowMs);
    }

    static String formatStatus(OrderState order) {
        boolean isImmediate = order.timeInForce() == TimeInForce.IOC || order.timeInForce() == TimeInForce.FOK;
        return switch (order.status()) {
            case FILLED -> "FILLED";
            case CANCELLED -> isImmediate ? "EXPIRED" : "CANCELED";
            default -> order.filledLots() > 0 ? "PARTIALLY_FILLED" : "NEW";
        };
    }

    static String formatTimeInForce(OrderState order) {
        return order.isPostOnly() ? "GTX" : order.timeInForce().name();
    }

    static String formatType(OrderState order) {
        if (order.triggerPriceTicks() != 0) {
            return order.isMarket() ? "STOP_MARKET" : "STOP";
        }
        return order.isMarket() ? "MARKET" : "LIMIT";
    }
}
