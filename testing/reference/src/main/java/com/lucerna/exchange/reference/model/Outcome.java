package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;

/** The fields of a {@code Result} that its command determines. */
record Outcome(
        ResultCode code,
        OrderStatus status,
        long orderId,
        long filledLots,
        long remainingLots,
        long value,
        OrderReason reason,
        Flag retryFlag) {
    static Outcome createFromCode(ResultCode code, long value) {
        return new Outcome(code, OrderStatus.NONE, 0, 0, 0, value, OrderReason.PLACED, Flag.NO);
    }

    static Outcome describeRejection(ResultCode code, long fieldId, long value) {
        return new Outcome(code, OrderStatus.NONE, fieldId, 0, 0, value, OrderReason.PLACED, Flag.NO);
    }

    static Outcome describeListenKey(int generation, long remainingMs) {
        return new Outcome(ResultCode.OK, OrderStatus.NONE, generation, 0, 0, remainingMs, OrderReason.PLACED, Flag.NO);
    }

    static Outcome describeOrder(ResultCode code, Order order) {
        long remainingLots = order.isActive() ? order.getRemainingLots() : 0;
        return new Outcome(
                code,
                order.getVisibleStatus(),
                order.id,
                order.filledLots,
                remainingLots,
                order.filledNotional,
                order.getVisibleReason(),
                Flag.NO);
    }

    Outcome withOrderId(long newOrderId) {
        return new Outcome(code, status, newOrderId, filledLots, remainingLots, value, reason, retryFlag);
    }

    Outcome withDetails(OrderReason newReason, Flag newRetryFlag) {
        return new Outcome(code, status, orderId, filledLots, remainingLots, value, newReason, newRetryFlag);
    }
}
