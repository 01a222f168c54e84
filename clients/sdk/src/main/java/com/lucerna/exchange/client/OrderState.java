package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.OrdersReplyDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import java.util.List;
import org.agrona.DirectBuffer;

/** One order of an account. */
public record OrderState(
        long orderId,
        String clientOrderId,
        int marketId,
        Side side,
        TimeInForce timeInForce,
        boolean isPostOnly,
        boolean isReduceOnly,
        boolean isMarket,
        OrderStatus status,
        long priceTicks,
        long quantityLots,
        long filledLots,
        long filledNotional,
        long triggerPriceTicks,
        long expireTimeMs,
        long createTimeMs) {
    /** Returns this order with another price and total quantity. */
    public OrderState withTerms(long newPriceTicks, long newQuantityLots) {
        return createCopy(orderId, status, newPriceTicks, newQuantityLots, filledLots, filledNotional);
    }

    public OrderState withExecution(OrderStatus newStatus, long newFilledLots, long newFilledNotional) {
        return createCopy(orderId, newStatus, priceTicks, quantityLots, newFilledLots, newFilledNotional);
    }

    /** Returns this order as the result of placing, amending or cancelling it describes it. */
    public OrderState withResult(CommandResult result) {
        long totalLots =
                result.status() == OrderStatus.CANCELLED ? quantityLots : result.filledLots() + result.remainingLots();
        return createCopy(
                result.orderId(), result.status(), priceTicks, totalLots, result.filledLots(), result.value());
    }

    private OrderState createCopy(
            long id, OrderStatus newStatus, long price, long quantity, long filled, long notional) {
        return new OrderState(
                id,
                clientOrderId,
                marketId,
                side,
                timeInForce,
                isPostOnly,
                isReduceOnly,
                isMarket,
                newStatus,
                price,
                quantity,
                filled,
                notional,
                triggerPriceTicks,
                expireTimeMs,
                createTimeMs);
    }

    /** Adds the orders of an {@code OrdersReply} to {@code orders}, and returns the next cursor, empty at the end. */
    public static byte[] decodePage(DirectBuffer buffer, int offset, List<OrderState> orders) {
        OrdersReplyDecoder reply = Messages.wrapDecoder(new OrdersReplyDecoder(), buffer, offset);
        for (OrdersReplyDecoder.OrdersDecoder order : reply.orders()) {
            orders.add(new OrderState(
                    order.orderId(),
                    order.clientOrderId(),
                    order.marketId(),
                    order.side(),
                    order.timeInForce(),
                    order.flags().postOnly(),
                    order.flags().reduceOnly(),
                    order.flags().market(),
                    order.status(),
                    order.priceTicks(),
                    order.quantityLots(),
                    order.filledLots(),
                    order.filledNotional(),
                    order.triggerPriceTicks(),
                    order.expireTimeMs(),
                    order.createTimeMs()));
        }
        byte[] cursor = new byte[reply.cursorLength()];
        reply.getCursor(cursor, 0, cursor.length);
        return cursor;
    }
}
