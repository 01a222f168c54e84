package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.IdempotencyRecord;
import com.lucerna.exchange.engine.state.IdempotencyTable;
import com.lucerna.exchange.engine.state.IdempotencyTable.TransferKey;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.engine.trading.wire.WireFields;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.util.function.Supplier;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/** Gives all attempts of a withdrawal, transfer, margin adjustment or signed request the outcome of the first that executes. */
final class TransferOutcomes {
    private final ExchangeState state;
    private final CommandResult result;

    TransferOutcomes(ExchangeState state, CommandResult result) {
        this.state = state;
        this.result = result;
    }

    /** Runs {@code action} unless the client id that ends {@code message} has an outcome. The id may be empty. */
    ResultCode executeOnce(int accountId, long message, Supplier<ResultCode> action) {
        long requestHash = IdempotencyTable.hashRequest(message, WireFields.ITEM_LENGTH.get(message));
        return executeOnce(accountId, message, requestHash, action);
    }

    /** {@code requestHash} covers the terms that a retry must repeat. */
    ResultCode executeOnce(int accountId, long message, long requestHash, Supplier<ResultCode> action) {
        boolean keepsOutcomes = state.getRules().keepsTransferOutcomes();
        long id = WireFields.getTail(message) + Byte.BYTES;
        int idLength = UnsafeApi.getByte(id - Byte.BYTES) & 0xFF;
        if (idLength == 0) {
            return !keepsOutcomes && state.idempotency.isFull() ? ResultCode.LIMIT_EXCEEDED : action.get();
        }
        var key = new TransferKey(
                accountId,
                keepsOutcomes ? WireFields.TEMPLATE_ID.get(message) : 0,
                IdempotencyTable.hashRequest(id, idLength));
        ResultCode code = repeatOutcome(key, requestHash);
        if (code != null) {
            return code;
        }
        boolean isPermanent = keepsOutcomes && !isTemporaryId(id, idLength);
        if (!hasRoom(accountId, isPermanent)) {
            boolean isFinal = isPermanent && state.idempotency.isAtPermanentLimit(accountId);
            return isFinal || !keepsOutcomes ? ResultCode.LIMIT_EXCEEDED : ResultCode.NOT_EXECUTED;
        }
        code = action.get();
        if (code == ResultCode.OK || keepsOutcomes) {
            state.idempotency.addTransfer(key, requestHash, code, result.getValue(), isPermanent);
        }
        return code;
    }

    /** Writes the stored outcome of {@code key} to the result and returns its code, or returns null if there is none. */
    @Nullable
    ResultCode repeatOutcome(TransferKey key, long requestHash) {
        long entry = state.idempotency.findTransfer(key);
        if (entry == NO_RECORD) {
            return null;
        }
        result.setValue(IdempotencyRecord.TRANSFER_NUMBER.get(entry));
        if (IdempotencyRecord.REQUEST_HASH.get(entry) != requestHash) {
            return ResultCode.ALREADY_EXISTS;
        }
        result.setRetryFlag(Flag.YES);
        return ResultCode.get((short) IdempotencyRecord.CODE.get(entry));
    }

    /** Stores {@code code} and the result's value if the table has room, and returns whether it had. */
    boolean tryStoreOutcome(TransferKey key, long requestHash, ResultCode code, boolean isPermanent) {
        boolean hasRoom = hasRoom(key.accountId(), isPermanent);
        if (hasRoom) {
            state.idempotency.addTransfer(key, requestHash, code, result.getValue(), isPermanent);
        }
        return hasRoom;
    }

    private boolean hasRoom(int accountId, boolean isPermanent) {
        return state.idempotency.hasRoomForTransfer(accountId, isPermanent, state.hasMemoryPressure);
    }

    private static boolean isTemporaryId(long id, int idLength) {
        String prefix = Limits.TEMPORARY_TRANSFER_ID_PREFIX;
        for (int index = 0; index < prefix.length(); index++) {
            if (index == idLength || UnsafeApi.getByte(id + index) != prefix.charAt(index)) {
                return false;
            }
        }
        return true;
    }
}
