package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.StopPrices;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.OrdersReplyDecoder;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import java.util.List;
import java.util.Optional;
import org.agrona.DirectBuffer;

/**
 * One order of an account. A time that is unknown is 0. An older exchange reports none of the fields from {@code
 * updateTimeMs} on, and their enums are then {@code NULL_VAL}.
 *
 * @param updateTimeMs the log time of the order's last event
 * @param reason why the order closed or had this event; {@code PLACED} in a query if it is open or that is unknown
 * @param requestedLots the quantity that a reduce-only order with a client order id was placed with, and otherwise 0
 * @param extremePriceTicks the best price that an active trailing stop has followed, and otherwise 0
 */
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
        long createTimeMs,
        long updateTimeMs,
        OrderReason reason,
        long requestedLots,
        SelfTradeMode selfTradeMode,
        TriggerKind triggerKind,
        boolean hasTriggered,
        StopOptions stopOptions,
        long extremePriceTicks) {

    /** Returns the price at which an active trailing stop fires now, if that is known, and otherwise {@code triggerPriceTicks}. */
    public long computeFiringPriceTicks() {
        int sign = triggerKind == TriggerKind.MARK_AT_OR_ABOVE ? 1 : -1;
        return extremePriceTicks == 0
                ? triggerPriceTicks
                : extremePriceTicks
                        + sign * StopPrices.computeCallbackTicks(extremePriceTicks, stopOptions.callbackPpm());
    }

    /** Returns 0 for a market order, whose {@code priceTicks} can be the edge of the price band. */
    public long getLimitPriceTicks() {
        return isMarket ? 0 : priceTicks;
    }

    /** Returns why the order ended with lots unfilled, if it has and the exchange reported the reason. */
    public Optional<OrderReason> findCancelReason() {
        boolean isKnown = reason != OrderReason.NULL_VAL && reason != OrderReason.PLACED;
        return status == OrderStatus.CANCELLED && isKnown ? Optional.of(reason) : Optional.empty();
    }

    /** Returns this order with another price and total quantity. */
    public OrderState withTerms(long newPriceTicks, long newQuantityLots) {
        return createCopy(
                orderId, status, newPriceTicks, newQuantityLots, filledLots, filledNotional, updateTimeMs, reason);
    }

    public OrderState withExecution(OrderStatus newStatus, long newFilledLots, long newFilledNotional) {
        return createCopy(
                orderId, newStatus, priceTicks, quantityLots, newFilledLots, newFilledNotional, updateTimeMs, reason);
    }

    /** Returns this order as the result of placing, amending or cancelling it describes it. */
    public OrderState withResult(CommandResult result) {
        long totalLots =
                result.status() == OrderStatus.CANCELLED ? quantityLots : result.filledLots() + result.remainingLots();
        return createCopy(
                result.orderId(),
                result.status(),
                priceTicks,
                totalLots,
                result.filledLots(),
                result.value(),
                result.timeMs(),
                result.reason());
    }

    /** Returns this order, which is from an event, with the terms that events omit. */
    public OrderState withOrigin(long originalCreateTimeMs, SelfTradeMode originalSelfTradeMode) {
        return new OrderState(
                orderId,
                clientOrderId,
                marketId,
                side,
                timeInForce,
                isPostOnly,
                isReduceOnly,
                isMarket,
                status,
                priceTicks,
                quantityLots,
                filledLots,
                filledNotional,
                triggerPriceTicks,
                expireTimeMs,
                originalCreateTimeMs,
                updateTimeMs,
                reason,
                requestedLots,
                originalSelfTradeMode,
                triggerKind,
                hasTriggered,
                stopOptions,
                extremePriceTicks);
    }

    /** An order that gets its id here is created at {@code timeMs}. */
    private OrderState createCopy(
            long id,
            OrderStatus newStatus,
            long price,
            long quantity,
            long filled,
            long notional,
            long timeMs,
            OrderReason newReason) {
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
                id == orderId ? createTimeMs : timeMs,
                timeMs,
                newReason,
                requestedLots,
                selfTradeMode,
                triggerKind,
                hasTriggered,
                stopOptions,
                extremePriceTicks);
    }

    /** Returns the order after an event, which omits its creation time, requested lots and self-trade mode. */
    public static OrderState decodeEvent(OrderEventDecoder event) {
        return new OrderState(
                event.orderId(),
                event.clientOrderId(),
                event.marketId(),
                event.side(),
                event.timeInForce(),
                event.flags().postOnly(),
                event.flags().reduceOnly(),
                event.flags().market(),
                event.status(),
                event.priceTicks(),
                event.quantityLots(),
                event.filledLots(),
                event.filledNotional(),
                event.triggerPriceTicks(),
                event.expireTimeMs(),
                0,
                event.timeMs(),
                event.reason(),
                0,
                SelfTradeMode.NULL_VAL,
                event.triggerKind(),
                event.hasTriggered() == Flag.YES,
                StopOptions.decodeOptions(event.stopFlags(), event.callbackPpm()),
                event.extremePriceTicks());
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
                    order.createTimeMs(),
                    order.updateTimeMs(),
                    order.reason(),
                    order.requestedLots(),
                    order.selfTrade(),
                    order.triggerKind(),
                    order.hasTriggered() == Flag.YES,
                    StopOptions.decodeOptions(order.stopFlags(), order.callbackPpm()),
                    order.extremePriceTicks()));
        }
        byte[] cursor = new byte[reply.cursorLength()];
        reply.getCursor(cursor, 0, cursor.length);
        return cursor;
    }
}
