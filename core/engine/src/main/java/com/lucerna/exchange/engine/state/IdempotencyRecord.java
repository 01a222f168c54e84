package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.RecordCodec;
import com.lucerna.exchange.protocol.Limits;
import java.util.List;

/** An entry of the {@link IdempotencyTable}. Only its link changes, except at a return to earlier rules. */
public final class IdempotencyRecord {
    public static final Layout LAYOUT = new Layout("idempotency entry", 128);

    public static final Field.Int64 REQUEST_HASH = LAYOUT.addInt64("requestHash");
    /** The order that the request placed, or 0 if it was rejected with {@link #CODE}. A transfer has a negative hash of its client id. */
    public static final Field.Int64 ORDER_ID = LAYOUT.addInt64("orderId");
    /** In {@link RuleClocks#getServiceMs service time}, or {@code Long.MAX_VALUE} for a permanent entry. */
    public static final Field.Int64 EXPIRE_TIME_MS = LAYOUT.addInt64("expireTimeMs");

    public static final Field.Int32 ACCOUNT_ID = LAYOUT.addInt32("accountId");
    /** Derived: the index of the entry that was created next. */
    public static final Field.Int32 NEXT = LAYOUT.addInt32("next");

    public static final Field.Uint8 CODE = LAYOUT.addUint8("code");

    // Only a rejection has these fields, from which a return to rules version 4 builds its record.
    static final Field.Uint16 MARKET_ID = LAYOUT.addUint16("marketId");
    static final Field.Bytes CLIENT_ORDER_ID = LAYOUT.addBytes("clientOrderId", Limits.MAX_CLIENT_ORDER_ID_LENGTH);
    static final Field.Int64 TERMS_HASH = LAYOUT.addInt64("termsHash");
    /** Only a transfer has it. */
    public static final Field.Int64 TRANSFER_NUMBER = new Field.Int64("transferNumber", TERMS_HASH.offset());
    /** Only a transfer from rules version 6 on has it. It is the namespace of the id, and 0 matches each. */
    static final Field.Uint16 TEMPLATE_ID = new Field.Uint16("templateId", MARKET_ID.offset());

    public static final RecordCodec CODEC = new RecordCodec(
            List.of(ACCOUNT_ID, REQUEST_HASH, ORDER_ID, CODE, EXPIRE_TIME_MS, MARKET_ID, CLIENT_ORDER_ID, TERMS_HASH));

    private IdempotencyRecord() {}
}
