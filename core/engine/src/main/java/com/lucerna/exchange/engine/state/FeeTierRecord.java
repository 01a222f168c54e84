package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.RecordCodec;

/** A fee tier, whose number is its index. */
public final class FeeTierRecord {
    public static final int MAX_FEE_TIER = 15;
    public static final Layout LAYOUT = new Layout("fee tier", 32);

    /** 0 if the tier is not defined. */
    public static final Field.Int32 FEE_TIER = LAYOUT.addInt32("feeTier");

    public static final Field.Int32 MAKER_FEE_PPM = LAYOUT.addInt32("makerFeePpm");
    public static final Field.Int32 TAKER_FEE_PPM = LAYOUT.addInt32("takerFeePpm");

    public static final RecordCodec CODEC = new RecordCodec(LAYOUT.getFields());

    private FeeTierRecord() {}
}
