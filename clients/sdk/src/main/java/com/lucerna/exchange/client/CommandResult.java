package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;

/**
 * The engine's answer to an acknowledged command. A {@code code} other than {@code OK} is a business reject.
 *
 * @param position the input position at which the command executed
 * @param value an order's filled notional, or the lifetime total of a withdrawal
 * @param timeMs the log time of the execution, or 0 before rules version 3
 * @param reason why the order closed, and otherwise {@code PLACED}; {@code NULL_VAL} before rules version 5
 * @param retryFlag whether a web order repeated an earlier request exactly, and so placed nothing; {@code NULL_VAL} if the
 *     engine does not have that request
 */
public record CommandResult(
        long sequence,
        long position,
        ResultCode code,
        OrderStatus status,
        long orderId,
        long filledLots,
        long remainingLots,
        long value,
        long timeMs,
        OrderReason reason,
        Flag retryFlag) {
    public static CommandResult decode(ResultDecoder result) {
        return new CommandResult(
                result.sequence(),
                result.position(),
                result.code(),
                result.status(),
                result.orderId(),
                result.filledLots(),
                result.remainingLots(),
                result.value(),
                result.timeMs(),
                result.reason(),
                result.isRetry());
    }

    public boolean isOk() {
        return code == ResultCode.OK;
    }
}
