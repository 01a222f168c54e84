package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.RecordCodec;
import java.util.List;

/** A result that its client has not confirmed. A command writes its outcome straight into this record. */
public final class ResultRecord {
    public static final Layout LAYOUT = new Layout("result", 64);

    public static final Field.Int32 SESSION_ID = LAYOUT.addInt32("sessionId");
    public static final Field.Uint8 CODE = LAYOUT.addUint8("code");
    public static final Field.Uint8 STATUS = LAYOUT.addUint8("status");
    public static final Field.Int64 SEQUENCE = LAYOUT.addInt64("sequence");
    public static final Field.Int64 POSITION = LAYOUT.addInt64("position");
    public static final Field.Int64 ORDER_ID = LAYOUT.addInt64("orderId");
    public static final Field.Int64 VALUE = LAYOUT.addInt64("value");
    public static final Field.Int32 FILLED_LOTS = LAYOUT.addInt32("filledLots");
    public static final Field.Int32 REMAINING_LOTS = LAYOUT.addInt32("remainingLots");
    static final Field.Int32 PREVIOUS = LAYOUT.addInt32("previous");
    static final Field.Int32 NEXT = LAYOUT.addInt32("next");

    public static final RecordCodec CODEC = new RecordCodec(
            List.of(SESSION_ID, SEQUENCE, POSITION, CODE, STATUS, ORDER_ID, FILLED_LOTS, REMAINING_LOTS, VALUE));

    private ResultRecord() {}
}
