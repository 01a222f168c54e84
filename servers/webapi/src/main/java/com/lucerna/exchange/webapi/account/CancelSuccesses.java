package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.webapi.account.RecentCancels.CancelKey;
import com.lucerna.exchange.webapi.memory.MemoryBudget;
import java.util.Optional;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.EpochClock;

/** The latest successful cancels of all keys on one thread. Without its record, a resend is judged by a read, as at another gateway. */
final class CancelSuccesses {
    /** Exceeds the receive window of a call plus the lifetime of its command. */
    private static final long RETENTION_MS = 12_000;

    private static final int RECORD_TIME_OFFSET = 0;
    private static final int ORDER_ID_OFFSET = 8;
    private static final int FILLED_LOTS_OFFSET = 16;
    private static final int FILLED_NOTIONAL_OFFSET = 24;
    private static final int RESULT_TIME_OFFSET = 32;
    private static final int RECORD_BYTES = 40;

    private final RecordCache resultsByCall;

    /** A record is only its time. */
    private final RecordCache timesByOrderId;

    private final EpochClock clock;

    CancelSuccesses(long maxBytes, MemoryBudget memory, EpochClock clock) {
        int cancelCount = (int) Math.max(
                1, maxBytes / (RecordCache.computeSlotCost(RECORD_BYTES) + RecordCache.computeSlotCost(Long.BYTES)));
        resultsByCall = new RecordCache(RECORD_BYTES, cancelCount, memory);
        timesByOrderId = new RecordCache(Long.BYTES, cancelCount, memory);
        this.clock = clock;
    }

    void addSuccess(int keyId, CancelKey call, CommandResult result) {
        long nowMs = clock.time();
        MutableDirectBuffer record = resultsByCall.addRecord(computeKey(keyId, call));
        record.putLong(RECORD_TIME_OFFSET, nowMs);
        record.putLong(ORDER_ID_OFFSET, result.orderId());
        record.putLong(FILLED_LOTS_OFFSET, result.filledLots());
        record.putLong(FILLED_NOTIONAL_OFFSET, result.value());
        record.putLong(RESULT_TIME_OFFSET, result.timeMs());
        timesByOrderId.addRecord(result.orderId()).putLong(RECORD_TIME_OFFSET, nowMs);
    }

    Optional<CommandResult> findSuccess(int keyId, CancelKey call) {
        return Optional.ofNullable(resultsByCall.findRecord(computeKey(keyId, call)))
                .filter(this::isRetained)
                .map(record -> createResult(
                        record.getLong(ORDER_ID_OFFSET),
                        record.getLong(FILLED_LOTS_OFFSET),
                        record.getLong(FILLED_NOTIONAL_OFFSET),
                        record.getLong(RESULT_TIME_OFFSET)));
    }

    /** Returns whether any recent call on this thread has cancelled the order. */
    boolean hasCancelled(long orderId) {
        DirectBuffer record = timesByOrderId.findRecord(orderId);
        return record != null && isRetained(record);
    }

    static CommandResult createResult(long orderId, long filledLots, long filledNotional, long timeMs) {
        return new CommandResult(
                0,
                0,
                ResultCode.OK,
                OrderStatus.CANCELLED,
                orderId,
                filledLots,
                0,
                filledNotional,
                timeMs,
                OrderReason.CANCEL_REQUESTED,
                Flag.YES);
    }

    private boolean isRetained(DirectBuffer record) {
        return Math.abs(clock.time() - record.getLong(RECORD_TIME_OFFSET)) <= RETENTION_MS;
    }

    private static long computeKey(int keyId, CancelKey call) {
        long callKey = RecordCache.computeKey(RecordCache.computeKey(keyId, call.signature()), call.requestId());
        return RecordCache.computeKey(callKey + call.orderId(), call.clientOrderId());
    }
}
