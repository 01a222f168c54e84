package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.RecordCodec;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import java.util.List;

/** The trading state and the limits of an owner, an account or a key. It exists only while it restricts something. */
public final class RiskControlRecord {
    public static final Layout LAYOUT = new Layout("risk control", 32);

    public static final Field.Uint8 LEVEL = LAYOUT.addUint8("level");
    public static final Field.Uint8 STATE = LAYOUT.addUint8("state");
    public static final Field.Uint8 PREVENTS_SELF_TRADES = LAYOUT.addUint8("preventsSelfTrades");
    public static final Field.Int32 TARGET_ID = LAYOUT.addInt32("targetId");
    public static final Field.Int64 MAX_ORDER_NOTIONAL = LAYOUT.addInt64("maxOrderNotional");
    public static final Field.Int64 MAX_POSITION_NOTIONAL = LAYOUT.addInt64("maxPositionNotional");

    public static final RecordCodec CODEC = new RecordCodec(
            List.of(LEVEL, TARGET_ID, STATE, MAX_ORDER_NOTIONAL, MAX_POSITION_NOTIONAL, PREVENTS_SELF_TRADES));

    private RiskControlRecord() {}

    public static RiskLevel getLevel(long control) {
        return RiskLevel.get((short) LEVEL.get(control));
    }

    /** Returns a key that orders controls by level, and then by target. */
    public static long getSortKey(long control) {
        return LEVEL.get(control) * (EngineLimits.MAX_ID + 1L) + TARGET_ID.get(control);
    }

    static boolean isRestrictive(long control) {
        return STATE.get(control) != 0
                || PREVENTS_SELF_TRADES.get(control) != 0
                || MAX_ORDER_NOTIONAL.get(control) != 0
                || MAX_POSITION_NOTIONAL.get(control) != 0;
    }
}
