package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.StopOptions;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.market.Market;
import java.util.EnumSet;
import java.util.Set;
import tools.jackson.databind.node.ObjectNode;

/** Writes orders in the API's vocabulary. A value that the exchange did not report is left out. */
public final class OrderFormat {
    private static final Set<OrderReason> ENTRY_CHECK_REASONS = EnumSet.of(
            OrderReason.TRIGGER_REJECTED,
            OrderReason.PRICE_BAND,
            OrderReason.REDUCE_ONLY,
            OrderReason.LIMIT_EXCEEDED,
            OrderReason.POST_ONLY_WOULD_CROSS,
            OrderReason.MARGIN,
            OrderReason.UNFILLED_REMAINDER);

    private OrderFormat() {}

    public static ObjectNode formatOrder(OrderState order, Market market) {
        ObjectNode reply = formatCommonFields(order, market, "time", "priceRate")
                .put("orderId", order.orderId())
                .put("status", formatStatus(order))
                .put("clientOrderId", order.clientOrderId())
                .put("origQty", market.formatQuantity(order.quantityLots()))
                .put("type", formatType(order))
                .put("origType", formatType(order))
                .put("stopPrice", market.formatPrice(order.computeFiringPriceTicks()));
        return addExecution(reply, market, order.filledLots(), order.filledNotional());
    }

    /** Writes what is known of an open or filled order from its amend alone. */
    public static ObjectNode formatAmendResult(CommandResult result, Market market, Side side, long priceTicks) {
        ObjectNode reply = Json.createObject()
                .put("symbol", market.getSymbol())
                .put("side", side.name())
                .put("price", market.formatPrice(priceTicks))
                .put("orderId", result.orderId())
                .put("status", formatUncancelledStatus(result.status(), result.filledLots()))
                .put("origQty", market.formatQuantity(result.filledLots() + result.remainingLots()))
                .put("updateTime", result.timeMs());
        return addExecution(reply, market, result.filledLots(), result.value());
    }

    private static String formatUncancelledStatus(OrderStatus status, long filledLots) {
        return status == OrderStatus.FILLED ? "FILLED" : filledLots > 0 ? "PARTIALLY_FILLED" : "NEW";
    }

    private static ObjectNode addExecution(ObjectNode reply, Market market, long filledLots, long filledNotional) {
        String quantity = market.formatQuantity(filledLots);
        reply.put("executedQty", quantity).put("cumQty", quantity);
        // Events have no notional before rules version 3.
        return filledLots > 0 && filledNotional == 0
                ? reply
                : reply.put("avgPrice", market.formatAveragePrice(filledNotional, filledLots))
                        .put("cumQuote", Json.formatCash(filledNotional));
    }

    /** Writes an order with a trigger as an algo order. It keeps its id when it fires. */
    public static ObjectNode formatAlgoOrder(OrderState order, Market market) {
        ObjectNode reply = formatCommonFields(order, market, "createTime", "callbackRate")
                .put("algoId", order.orderId())
                .put("clientAlgoId", order.clientOrderId())
                .put("algoType", "CONDITIONAL")
                .put("orderType", formatType(order))
                .put("algoStatus", formatAlgoStatus(order))
                .put("quantity", market.formatQuantity(order.quantityLots()))
                .put("triggerPrice", market.formatPrice(order.computeFiringPriceTicks()))
                .put("actualOrderId", hasFired(order) ? Long.toString(order.orderId()) : "")
                .put("actualPrice", market.formatAveragePrice(order.filledNotional(), order.filledLots()))
                .put("actualQty", market.formatQuantity(order.filledLots()));
        return addExecution(reply, market, order.filledLots(), order.filledNotional());
    }

    private static ObjectNode formatCommonFields(
            OrderState order, Market market, String createTimeName, String callbackName) {
        StopOptions stop = order.stopOptions();
        ObjectNode reply = Json.createObject()
                .put("symbol", market.getSymbol())
                .put("side", order.side().name())
                .put("positionSide", "BOTH")
                .put("price", market.formatPrice(order.getLimitPriceTicks()))
                .put(
                        "timeInForce",
                        order.isPostOnly()
                                ? "GTX"
                                : stop.endsWithPosition() && order.timeInForce() != TimeInForce.GTD
                                        ? "GTE_GTC"
                                        : order.timeInForce().name())
                .put("reduceOnly", order.isReduceOnly())
                .put("closePosition", stop.closesPosition())
                .put("priceMatch", "NONE")
                .put("priceProtect", stop.isPriceProtected())
                .put("workingType", stop.followsLastPrice() ? "CONTRACT_PRICE" : "MARK_PRICE");
        if (stop.isTrailing()) {
            reply.put("activatePrice", market.formatPrice(order.triggerPriceTicks()))
                    .put(callbackName, stop.getCallbackPercent().toPlainString());
        }
        switch (order.selfTradeMode()) {
            case CANCEL_MAKER, CANCEL_TAKER, CANCEL_BOTH ->
                reply.put(
                        "selfTradePreventionMode", order.selfTradeMode().name().replace("CANCEL", "EXPIRE"));
            default -> {}
        }
        if (order.timeInForce() != TimeInForce.GTD || order.expireTimeMs() != 0) {
            reply.put("goodTillDate", order.expireTimeMs());
        }
        order.findCancelReason().ifPresent(reason -> reply.put("cancelReason", reason.name()));
        if (order.createTimeMs() != 0) {
            reply.put(createTimeName, order.createTimeMs());
        }
        return order.updateTimeMs() == 0 ? reply : reply.put("updateTime", order.updateTimeMs());
    }

    /** {@code CANCELED} is for what the account asked for, and {@code EXPIRED} for what a trading rule ended. */
    static String formatStatus(OrderState order) {
        if (order.status() != OrderStatus.CANCELLED) {
            return formatUncancelledStatus(order.status(), order.filledLots());
        }
        boolean isImmediate = order.triggerPriceTicks() == 0
                && (order.isMarket()
                        || order.timeInForce() == TimeInForce.IOC
                        || order.timeInForce() == TimeInForce.FOK);
        return switch (order.reason()) {
            case CANCEL_REQUESTED, MASS_CANCEL, AMENDED, DEAD_MAN_SWITCH, DISCONNECT -> "CANCELED";
            // The reason of the closing event is unknown.
            case NULL_VAL, PLACED -> isImmediate ? "EXPIRED" : "CANCELED";
            default -> "EXPIRED";
        };
    }

    /** CCXT takes {@code TRIGGERED} and {@code FINISHED} for a complete fill of the order, which has the same id. */
    private static String formatAlgoStatus(OrderState order) {
        return switch (order.status()) {
            case UNTRIGGERED -> "NEW";
            case OPEN -> "TRIGGERING";
            case FILLED -> "FINISHED";
            default ->
                !hasFired(order) && ENTRY_CHECK_REASONS.contains(order.reason()) ? "REJECTED" : formatStatus(order);
        };
    }

    /** An order that has filled in part can be untriggered again. */
    private static boolean hasFired(OrderState order) {
        return order.hasTriggered() || order.filledLots() > 0;
    }

    private static String formatType(OrderState order) {
        if (order.stopOptions().isTrailing()) {
            return "TRAILING_STOP_MARKET";
        }
        if (order.triggerPriceTicks() == 0) {
            return order.isMarket() ? "MARKET" : "LIMIT";
        }
        boolean isTakeProfit = order.triggerKind() == selectTriggerKind(order.side(), /* isTakeProfit= */ true);
        return (isTakeProfit ? "TAKE_PROFIT" : "STOP") + (order.isMarket() ? "_MARKET" : "");
    }

    /** A stop buys on a rise and sells on a fall, and a take-profit order does the opposite. */
    public static TriggerKind selectTriggerKind(Side side, boolean isTakeProfit) {
        return (side == Side.BUY) == isTakeProfit ? TriggerKind.MARK_AT_OR_BELOW : TriggerKind.MARK_AT_OR_ABOVE;
    }
}
