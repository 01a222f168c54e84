package com.lucerna.exchange.webapi.order;

import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.Market;
import java.util.Map;
import java.util.Set;

/** Reads a new order from the parameters of a call. */
final class OrderParser {
    private static final Set<String> NAMES = Set.of(
            "symbol",
            "side",
            "positionSide",
            "type",
            "timeInForce",
            "quantity",
            "price",
            "reduceOnly",
            "newClientOrderId",
            "newOrderRespType",
            "goodTillDate",
            "selfTradePreventionMode",
            "timestamp",
            "recvWindow",
            "signature",
            "apiKey",
            "returnRateLimits");
    private static final Map<String, Side> SIDES = Map.of("BUY", Side.BUY, "SELL", Side.SELL);
    private static final Map<String, Boolean> IS_MARKET_BY_TYPE = Map.of("LIMIT", false, "MARKET", true);
    private static final Map<String, TimeInForce> TIMES_IN_FORCE = Map.of(
            "GTC",
            TimeInForce.GTC,
            "GTX",
            TimeInForce.GTC,
            "IOC",
            TimeInForce.IOC,
            "FOK",
            TimeInForce.FOK,
            "GTD",
            TimeInForce.GTD);
    private static final Map<String, SelfTradeMode> SELF_TRADE_MODES = Map.of(
            "EXPIRE_MAKER",
            SelfTradeMode.CANCEL_MAKER,
            "EXPIRE_TAKER",
            SelfTradeMode.CANCEL_TAKER,
            "EXPIRE_BOTH",
            SelfTradeMode.CANCEL_BOTH);

    /** An order as requested, before it has an id or a status. */
    record ParsedOrder(OrderState order, SelfTradeMode selfTradeMode) {
        OrderRequest toRequest() {
            OrderRequest request = order.isMarket()
                    ? new OrderRequest().setMarket(order.marketId(), order.side(), order.quantityLots())
                    : new OrderRequest()
                            .setLimit(order.marketId(), order.side(), order.priceTicks(), order.quantityLots());
            if (order.timeInForce() == TimeInForce.GTD) {
                request.setExpireTimeMs(order.expireTimeMs());
            }
            return request.setTimeInForce(order.timeInForce())
                    .setPostOnly(order.isPostOnly())
                    .setReduceOnly(order.isReduceOnly())
                    .setSelfTradeMode(selfTradeMode)
                    .setClientOrderId(order.clientOrderId());
        }
    }

    private OrderParser() {}

    static ParsedOrder parseOrder(Parameters parameters, Market market, String defaultClientOrderId, long nowMs) {
        parameters.checkNames(NAMES);
        parameters.getChoice("positionSide", "BOTH", Map.of("BOTH", true));
        boolean isMarket = parameters.getChoice("type", "", IS_MARKET_BY_TYPE);
        TimeInForce timeInForce = parameters.getChoice("timeInForce", isMarket ? "IOC" : "GTC", TIMES_IN_FORCE);
        var order = new OrderState(
                0,
                parameters.has("newClientOrderId") ? parameters.getText("newClientOrderId") : defaultClientOrderId,
                market.getId(),
                parameters.getChoice("side", "", SIDES),
                timeInForce,
                parameters.getText("timeInForce", "").equalsIgnoreCase("GTX"),
                parameters.getFlag("reduceOnly"),
                isMarket,
                OrderStatus.NONE,
                isMarket ? 0 : market.getParameters().toTicks(parameters.getDecimal("price")),
                market.getParameters().toLots(parameters.getDecimal("quantity")),
                0,
                0,
                0,
                timeInForce == TimeInForce.GTD ? parameters.getLong("goodTillDate") : 0,
                nowMs);
        return new ParsedOrder(
                order, parameters.getChoice("selfTradePreventionMode", "EXPIRE_MAKER", SELF_TRADE_MODES));
    }
}
