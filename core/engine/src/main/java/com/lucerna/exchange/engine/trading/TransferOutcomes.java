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
    private static final int DERIVED_PREFIX_LENGTH = Limits.DERIVED_TRANSFER_ID_PREFIX.length();

    private final ExchangeState state;
    private final CommandResult result;

    TransferOutcomes(ExchangeState state, CommandResult result) {
        this.state = state;
        this.result = result;
    }

    /** Runs {@code action} unless the client id that ends {@code message} has an outcome. The id may be empty. */
    ResultCode executeOnce(int accountId, long message, Supplier<ResultCode> action) {
        int length = WireFields.ITEM_LENGTH.get(message);
        if (!hasDerivedId(message)) {
            return executeOnce(accountId, message, IdempotencyTable.hashRequest(message, length), action);
        }
        // The result equals the hash of the same message without the prefix.
        long tail = WireFields.getTail(message);
        long hash = IdempotencyTable.mixBytes(length - DERIVED_PREFIX_LENGTH, message, (int) (tail - message));
        hash = IdempotencyTable.mixTerm(hash, Limits.DERIVED_TRANSFER_ID_DIGITS);
        hash = IdempotencyTable.mixBytes(
                hash, tail + Byte.BYTES + DERIVED_PREFIX_LENGTH, Limits.DERIVED_TRANSFER_ID_DIGITS);
        return executeOnce(accountId, message, hash, action);
    }

    /** Returns whether the client id that ends {@code message} is valid with {@link Limits#DERIVED_TRANSFER_ID_PREFIX}. */
    boolean hasDerivedId(long message) {
        long id = WireFields.getTail(message) + Byte.BYTES;
        int idLength = UnsafeApi.getByte(id - Byte.BYTES) & 0xFF;
        boolean isDerived = state.getRules().keepsTransferOutcomes()
                && idLength == DERIVED_PREFIX_LENGTH + Limits.DERIVED_TRANSFER_ID_DIGITS
                && hasPrefix(id, idLength, Limits.DERIVED_TRANSFER_ID_PREFIX);
        for (int index = DERIVED_PREFIX_LENGTH; isDerived && index < idLength; index++) {
            isDerived = "0123456789abcdef".indexOf(UnsafeApi.getByte(id + index)) >= 0;
        }
        return isDerived;
    }

    /** {@code requestHash} covers the terms that a retry must repeat. */
    ResultCode executeOnce(int accountId, long message, long requestHash, Supplier<ResultCode> action) {
        boolean keepsOutcomes = state.getRules().keepsTransferOutcomes();
        long id = WireFields.getTail(message) + Byte.BYTES;
        int idLength = UnsafeApi.getByte(id - Byte.BYTES) & 0xFF;
        if (idLength == 0) {
            return !keepsOutcomes && state.idempotency.isFull() ? ResultCode.LIMIT_EXCEEDED : action.get();
        }
        boolean isDerived = hasDerivedId(message);
        int prefixLength = isDerived ? DERIVED_PREFIX_LENGTH : 0;
        var key = new TransferKey(
                accountId,
                keepsOutcomes ? WireFields.TEMPLATE_ID.get(message) : 0,
                IdempotencyTable.hashRequest(id + prefixLength, idLength - prefixLength));
        ResultCode code = repeatOutcome(key, requestHash);
        if (code != null) {
            return code;
        }
        boolean isPermanent =
                keepsOutcomes && !isDerived && !hasPrefix(id, idLength, Limits.TEMPORARY_TRANSFER_ID_PREFIX);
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

    private static boolean hasPrefix(long id, int idLength, String prefix) {
        for (int index = 0; index < prefix.length(); index++) {
            if (index == idLength || UnsafeApi.getByte(id + index) != prefix.charAt(index)) {
                return false;
            }
        }
        return true;
    }
}
