package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.RecordCodec;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import java.util.List;

/** An account's leverage and margin mode in one market. It is created by the first change of either, and is never freed. */
public final class MarginSettingRecord {
    public static final Layout LAYOUT = new Layout("margin setting", 64);

    /** {@link EngineLimits#MAX_ID} plus the index of this record. That account exists once the mode has been isolated. */
    public static final Field.Int32 ISOLATED_ID = LAYOUT.addInt32("isolatedId");

    public static final Field.Int32 ACCOUNT_ID = LAYOUT.addInt32("accountId");
    public static final Field.Uint16 MARKET_ID = LAYOUT.addUint16("marketId");

    /** 0 selects the margin tiers alone. */
    public static final Field.Uint16 LEVERAGE = LAYOUT.addUint16("leverage");

    /** Derived: the index of the account's next setting, in an order on which no result may depend. */
    static final Field.Int32 NEXT = LAYOUT.addInt32("next");

    /** The cash that the isolated position keeps beyond what its leverage requires, until it closes. */
    public static final Field.Int64 ADDED_MARGIN = LAYOUT.addInt64("addedMargin");

    public static final Field.Uint8 IS_ISOLATED = LAYOUT.addUint8("isIsolated");

    /** What the release of the isolated account's cash awaits before it is repeated. */
    public static final Field.Uint8 RELEASE_DEFERRAL = LAYOUT.addUint8("releaseDeferral");

    /** The part of the top-ups that no opening fill has needed. It returns even if the position lacks its initial margin. */
    public static final Field.Int64 ORDER_MARGIN = LAYOUT.addInt64("orderMargin");

    /** The orders from this priority on were accepted at a stale index, and keep their whole notional. It is 0 if there is none. */
    public static final Field.Int64 COLLATERAL_PRIORITY = LAYOUT.addInt64("collateralPriority");

    public static final int NOT_DEFERRED = 0;
    public static final int AWAITS_HOLD_END = 1;
    /** It awaits both the end of any gain hold and a live market whose mark is not outdated. */
    public static final int AWAITS_MARKET = 2;

    public static final RecordCodec CODEC = new RecordCodec(List.of(
                    ISOLATED_ID,
                    ACCOUNT_ID,
                    MARKET_ID,
                    LEVERAGE,
                    ADDED_MARGIN,
                    IS_ISOLATED,
                    RELEASE_DEFERRAL,
                    ORDER_MARGIN,
                    COLLATERAL_PRIORITY))
            .introduceFields(RulesVersion.V6, ORDER_MARGIN, COLLATERAL_PRIORITY);

    private MarginSettingRecord() {}

    public static MarginMode getMode(long setting) {
        return IS_ISOLATED.get(setting) == 0 ? MarginMode.CROSS : MarginMode.ISOLATED;
    }
}
