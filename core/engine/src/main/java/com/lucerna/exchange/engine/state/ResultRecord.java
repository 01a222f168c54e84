package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.Rules;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.RecordCodec;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.util.List;
import org.agrona.UnsafeApi;

/** A result that its client has not confirmed: one slot of a block of {@link StoredResults}. */
public final class ResultRecord {
    /** A slot holds the bytes from {@link #SEQUENCE} on; a snapshot adds the session id in front. */
    public static final Layout LAYOUT = new Layout("result", 64);

    public static final Field.Int32 SESSION_ID = LAYOUT.addInt32("sessionId");
    public static final Field.Int64 SEQUENCE = LAYOUT.addInt64("sequence");
    public static final Field.Int64 POSITION = LAYOUT.addInt64("position");
    public static final Field.Int64 ORDER_ID = LAYOUT.addInt64("orderId");
    public static final Field.Int64 VALUE = LAYOUT.addInt64("value");
    public static final Field.Int32 FILLED_LOTS = LAYOUT.addInt32("filledLots");
    public static final Field.Int32 REMAINING_LOTS = LAYOUT.addInt32("remainingLots");
    public static final Field.Uint48 TIME_MS = LAYOUT.addUint48("timeMs");
    /** The result code, and from rules version 5 {@link #RETRY_FLAG}. */
    public static final Field.Uint8 CODE = LAYOUT.addUint8("code");
    /** The order status, and from rules version 5 the close reason at {@link #REASON_SHIFT}. */
    public static final Field.Uint8 STATUS = LAYOUT.addUint8("status");

    /** The word of the time, the code and the status. */
    static final Field.Int64 OUTCOME = new Field.Int64("outcome", TIME_MS.offset());

    private static final int RETRY_FLAG = 0x80;
    /** The {@link #CODE} of {@code DUPLICATE_CLIENT_ORDER_ID} with a null retry flag, which no other code has. */
    private static final int UNCOMPARED_DUPLICATE = 0xFF;

    public static final int REASON_SHIFT = 3;

    static final int SLOT_BYTES = LAYOUT.getRecordBytes() - SEQUENCE.offset();

    public static final RecordCodec CODEC = new RecordCodec(List.of(
                    SESSION_ID,
                    SEQUENCE,
                    POSITION,
                    CODE,
                    STATUS,
                    ORDER_ID,
                    FILLED_LOTS,
                    REMAINING_LOTS,
                    VALUE,
                    TIME_MS))
            .introduceFields(RulesVersion.V3, TIME_MS);

    private ResultRecord() {}

    public static int getCode(long result) {
        int code = CODE.get(result);
        return code == UNCOMPARED_DUPLICATE ? ResultCode.DUPLICATE_CLIENT_ORDER_ID.value() : code & ~RETRY_FLAG;
    }

    /** Returns the wire value of a {@link Flag}. */
    public static int getRetryFlag(long result) {
        int code = CODE.get(result);
        return code == UNCOMPARED_DUPLICATE ? Flag.NULL_VAL.value() : code / RETRY_FLAG;
    }

    /** Must precede the result code, whose bits are added. */
    public static void setRetryFlag(long result, Flag flag) {
        CODE.set(result, flag == Flag.NULL_VAL ? UNCOMPARED_DUPLICATE : flag.value() * RETRY_FLAG);
    }

    public static int getStatus(long result) {
        return STATUS.get(result) & ((1 << REASON_SHIFT) - 1);
    }

    public static int getReason(long result) {
        return STATUS.get(result) >>> REASON_SHIFT;
    }

    /** Clears what {@code rules} do not store. */
    static void clearLaterFields(long result, Rules rules) {
        if (!rules.hasIdempotencyTable()) {
            CODE.set(result, getCode(result));
        }
        if (!rules.reportsCloseReasons()) {
            STATUS.set(result, getStatus(result));
        }
        if (!rules.storesResultTime()) {
            TIME_MS.set(result, 0);
        }
    }

    /** Copies the fields that a slot holds. */
    public static void copySlot(long source, long target) {
        UnsafeApi.copyMemory(source + SEQUENCE.offset(), target + SEQUENCE.offset(), SLOT_BYTES);
    }
}
