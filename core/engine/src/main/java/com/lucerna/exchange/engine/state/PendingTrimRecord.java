package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.RecordCodec;
import java.util.List;

/** A position that awaits trimming. The limits of a side are 0 unless a trade has left that side nothing to reduce. */
public final class PendingTrimRecord {
    public static final Layout LAYOUT = new Layout("pending trim", 64);

    public static final Field.Int32 ACCOUNT_ID = LAYOUT.addInt32("accountId");
    public static final Field.Int32 MARKET_ID = LAYOUT.addInt32("marketId");

    /** By side, the priority up to which the resting reduce-only orders have lapsed. An older stop can rest later. */
    static final List<Field.Int64> LAPSED_PRIORITIES =
            List.of(LAYOUT.addInt64("buyLapsedPriority"), LAYOUT.addInt64("sellLapsedPriority"));

    /** By side, the id up to which the untriggered tied orders have lapsed. */
    static final List<Field.Int64> LAPSED_ORDER_IDS =
            List.of(LAYOUT.addInt64("buyLapsedOrderId"), LAYOUT.addInt64("sellLapsedOrderId"));

    public static final RecordCodec CODEC = new RecordCodec(LAYOUT.getFields());

    private PendingTrimRecord() {}

    public static long getSortKey(long record) {
        return PositionRecord.computeSortKey(ACCOUNT_ID.get(record), MARKET_ID.get(record));
    }
}
