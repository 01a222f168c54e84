package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.RecordCodec;
import com.lucerna.exchange.engine.memory.RecordType;
import java.util.List;

/** An account. Cancelling an order touches only the first cache line. */
public final class AccountRecord {
    public static final Layout LAYOUT = new Layout("account", 128);
    public static final RecordType TYPE = LAYOUT.createType();

    /** Derived: see {@link PositionDirectories}. An address has at most 48 bits. */
    static final Field.Uint48 DIRECTORY = LAYOUT.addUint48("directory");
    /** See {@link ScanLevels}. */
    public static final Field.Uint8 SCAN_LEVEL = LAYOUT.addUint8("scanLevel");

    public static final Field.Uint8 IS_LIQUIDATING = LAYOUT.addUint8("isLiquidating");
    public static final Field.Int64 SEQUENCE = LAYOUT.addInt64("sequence");
    public static final Field.Int64 CASH = LAYOUT.addInt64("cash");
    /** 0 selects the default. */
    public static final Field.Int32 MAX_OPEN_ORDERS = LAYOUT.addInt32("maxOpenOrders");
    /** Derived; voided orders count. */
    public static final Field.Int32 OPEN_ORDER_COUNT = LAYOUT.addInt32("openOrderCount");

    // Derived: see MarginSums.
    static final Field.Int64 SUMS_STAMP = LAYOUT.addInt64("sumsStamp");
    public static final Field.Int64 MIN_POSITION_VALUE = LAYOUT.addInt64("minPositionValue");
    public static final Field.Int64 MAX_INITIAL_MARGIN = LAYOUT.addInt64("maxInitialMargin");
    public static final Field.Int64 MAX_MAINTENANCE_MARGIN =
            LAYOUT.startSecondLine().addInt64("maxMaintenanceMargin");
    /** The notional of all positions at the highest prices of their markets. */
    public static final Field.Int64 MAX_GROSS_NOTIONAL = LAYOUT.addInt64("maxGrossNotional");

    /** The cost of all positions plus their unsettled funding. See {@link MarginSums#hasCurrentDebit}. */
    public static final Field.Int64 POSITION_DEBIT = LAYOUT.addInt64("positionDebit");

    public static final Field.Int64 DEPOSITED_TOTAL = LAYOUT.addInt64("depositedTotal");
    public static final Field.Int64 WITHDRAWN_TOTAL = LAYOUT.addInt64("withdrawnTotal");

    public static final Field.Int32 ACCOUNT_ID = LAYOUT.addInt32("accountId");
    public static final Field.Int32 REQUESTS_PER_SECOND = LAYOUT.addInt32("requestsPerSecond");
    /** Derived: the funding version at which every position was last found settled. */
    public static final Field.Int32 SETTLED_FUNDING_VERSION = LAYOUT.addInt32("settledFundingVersion");
    /** The index of the {@link AccountExtensionRecord}, if there is one. */
    static final Field.Int32 EXTENSION = LAYOUT.addInt32("extension");
    /** Derived: the number of nonzero positions. */
    public static final Field.Uint16 POSITION_COUNT = LAYOUT.addUint16("positionCount");

    /** Derived. */
    public static final Field.Uint16 POSITION_RECORD_COUNT = LAYOUT.addUint16("positionRecordCount");
    /** Derived: see {@link PositionRows}. */
    static final Field.Uint16 ROW_COUNT = LAYOUT.addUint16("rowCount");

    public static final Field.Uint8 EXISTS = LAYOUT.addUint8("exists");
    private static final Field.Uint8 PREFETCH_BYTE = LAYOUT.addUint8("prefetchByte");

    public static final RecordCodec CODEC = new RecordCodec(List.of(
                    ACCOUNT_ID,
                    SEQUENCE,
                    CASH,
                    DEPOSITED_TOTAL,
                    WITHDRAWN_TOTAL,
                    MAX_OPEN_ORDERS,
                    REQUESTS_PER_SECOND,
                    IS_LIQUIDATING,
                    SCAN_LEVEL))
            .introduceFields(RulesVersion.V5, SCAN_LEVEL);

    private AccountRecord() {}

    public static int getMaxOpenOrders(long account) {
        int storedLimit = MAX_OPEN_ORDERS.get(account);
        return storedLimit == 0 ? EngineLimits.DEFAULT_MAX_OPEN_ORDERS : storedLimit;
    }

    public static void prefetchBothLines(long account) {
        Prefetcher.touchRecord(account);
        PREFETCH_BYTE.set(account, 0);
    }
}
