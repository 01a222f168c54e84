package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.RecordCodec;
import java.util.List;

/** What an account's fills in one market add to the drift of its present position there. */
public final class DriftOffsetRecord {
    public static final Layout LAYOUT = new Layout("drift offset", 32);

    /** Derived: the gain hold of those fills. A snapshot has only the records of the present hold. */
    public static final Field.Int64 HOLD_NUMBER = LAYOUT.addInt64("holdNumber");

    public static final Field.Int32 ACCOUNT_ID = LAYOUT.addInt32("accountId");
    public static final Field.Int32 MARKET_ID = LAYOUT.addInt32("marketId");
    public static final Field.Int64 AMOUNT = LAYOUT.addInt64("amount");

    public static final RecordCodec CODEC = new RecordCodec(List.of(ACCOUNT_ID, MARKET_ID, AMOUNT));

    private DriftOffsetRecord() {}

    public static long getSortKey(long record) {
        return PositionRecord.computeSortKey(ACCOUNT_ID.get(record), MARKET_ID.get(record));
    }
}
