package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.RecordCodec;
import java.util.List;

/** The open orders with a trigger on one side of a position. The record exists exactly while there is one. */
public final class StopSideRecord {
    public static final Layout LAYOUT = new Layout("stop side", 64);

    /** Twice the sort key of the position, plus the side. */
    public static final Field.Int64 KEY = LAYOUT.addInt64("key");

    /** The id from which the side's pending mass cancel spares these orders, or 0 if it spares none. */
    public static final Field.Int64 FIRST_SPARED_ID = LAYOUT.addInt64("firstSparedId");

    // The other fields are derived.
    static final Field.Int32 ORDER_COUNT = LAYOUT.addInt32("orderCount");

    /** The share of these orders in {@link PositionRecord#ACTIVE_ORDER_COUNT}. */
    static final Field.Int32 ACTIVE_COUNT = LAYOUT.addInt32("activeCount");

    /** Their share in {@link PositionRecord#OPEN_LOTS}. */
    static final Field.Int64 OPEN_LOTS = LAYOUT.addInt64("openLots");

    /** A cache: the index of an order up to which the side's list has only stops that are not voided, or 0. */
    static final Field.Int32 LAST_SKIPPED = LAYOUT.addInt32("lastSkipped");

    public static final RecordCodec CODEC = new RecordCodec(List.of(KEY, FIRST_SPARED_ID));

    private StopSideRecord() {}
}
