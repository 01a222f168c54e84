package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.RecordCodec;
import java.util.List;

/** One of an account's quote groups. It exists exactly while it has an open quote or protection. */
public final class QuoteGroupRecord {
    public static final Layout LAYOUT = new Layout("quote group", 128);

    /** See {@link QuoteGroups#computeKey}. */
    public static final Field.Int32 KEY = LAYOUT.addInt32("key");

    /** Changes when the protection fires. The quotes of every other generation are invalidated. */
    static final Field.Int32 GENERATION = LAYOUT.addInt32("generation");

    /** 0 without protection, and then so are all fields up to {@link #FROZEN_UNTIL_MS}. */
    public static final Field.Int64 WINDOW_MS = LAYOUT.addInt64("windowMs");

    public static final Field.Int64 FREEZE_MS = LAYOUT.addInt64("freezeMs");
    public static final Field.Int64 MAX_NOTIONAL = LAYOUT.addInt64("maxNotional");
    public static final Field.Int64 MAX_NET_NOTIONAL = LAYOUT.addInt64("maxNetNotional");

    /** The steady time before which the two sums are valid. */
    static final Field.Int64 WINDOW_END_MS = LAYOUT.addInt64("windowEndMs");

    static final Field.Int64 NOTIONAL = LAYOUT.addInt64("notional");
    static final Field.Int64 NET_NOTIONAL = LAYOUT.addInt64("netNotional");

    /** In steady time. */
    static final Field.Int64 FROZEN_UNTIL_MS = LAYOUT.addInt64("frozenUntilMs");

    /** Derived; voided and invalidated quotes count. */
    static final Field.Int32 QUOTE_COUNT = LAYOUT.addInt32("quoteCount");

    public static final RecordCodec CODEC = new RecordCodec(List.of(
            KEY,
            GENERATION,
            WINDOW_MS,
            FREEZE_MS,
            MAX_NOTIONAL,
            MAX_NET_NOTIONAL,
            WINDOW_END_MS,
            NOTIONAL,
            NET_NOTIONAL,
            FROZEN_UNTIL_MS));

    private QuoteGroupRecord() {}
}
