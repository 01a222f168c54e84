package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.RecordCodec;
import com.lucerna.exchange.engine.memory.RecordType;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.List;

/**
 * A known order. The first cache line holds what matching and unlinking need. Links and indexes are derived, so writing
 * a neighbour's link copies nothing during a freeze.
 */
public final class OrderRecord {
    public static final Layout LAYOUT = new Layout("order", 128);
    public static final RecordType TYPE = LAYOUT.createType();

    public static final Field.Int64 ORDER_ID = LAYOUT.addInt64("orderId");
    /** Bit 0 is the side, 1-2 the time in force, 3-5 the flags, 6-7 the self-trade mode and 8-10 the status. */
    public static final Field.Uint16 ATTRIBUTES = LAYOUT.addUint16("attributes");

    public static final Field.Uint16 MARKET_ID = LAYOUT.addUint16("marketId");
    public static final Field.Int32 ACCOUNT_ID = LAYOUT.addInt32("accountId");
    public static final Field.Int32 PRICE_TICKS = LAYOUT.addInt32("priceTicks");
    public static final Field.Int32 QUANTITY_LOTS = LAYOUT.addInt32("quantityLots");
    public static final Field.Int32 FILLED_LOTS = LAYOUT.addInt32("filledLots");
    public static final Field.Int32 POSITION = LAYOUT.addInt32("position");
    /** The price level, or 0 if the order does not rest. */
    public static final Field.Int32 LEVEL = LAYOUT.addInt32("level");

    public static final Field.Int32 LEVEL_PREVIOUS = LAYOUT.addInt32("levelPrevious");
    public static final Field.Int32 LEVEL_NEXT = LAYOUT.addInt32("levelNext");
    /** The links of the position's list. Once the order has closed, the next link is the order that closed next. */
    public static final Field.Int32 ACCOUNT_PREVIOUS = LAYOUT.addInt32("accountPrevious");

    public static final Field.Int32 ACCOUNT_NEXT = LAYOUT.addInt32("accountNext");
    public static final Field.Int32 ID_CHAIN_NEXT = LAYOUT.addInt32("idChainNext");

    public static final Field.Int64 PRIORITY = LAYOUT.startSecondLine().addInt64("priority");
    /** In {@link RuleClocks#getServiceMs service time}. It replaces the priority when the order closes. */
    public static final Field.Int64 CLOSE_TIME_MS = new Field.Int64("closeTimeMs", PRIORITY.offset());

    public static final Field.Uint48 CREATE_TIME_MS = LAYOUT.addUint48("createTimeMs");

    /** See {@link LastOrderEvents}. */
    static final Field.Uint16 UPDATE_AGE = LAYOUT.addUint16("updateAge");

    public static final Field.Int64 FILLED_NOTIONAL = LAYOUT.addInt64("filledNotional");

    public static final Field.Bytes CLIENT_ORDER_ID =
            LAYOUT.addBytes("clientOrderId", Limits.MAX_CLIENT_ORDER_ID_LENGTH);
    /** The index of the {@link OrderExtensionRecord}, if there is one. */
    public static final Field.Int32 EXTENSION = LAYOUT.addInt32("extension");

    /** See {@link LastOrderEvents}. It replaces a link when the order closes, and is small enough to prefetch through. */
    static final Field.Int32 CLOSE_CAUSE = new Field.Int32("closeCause", ACCOUNT_PREVIOUS.offset());

    public static final RecordCodec OPEN_CODEC =
            createCodec(PRIORITY, UPDATE_AGE).introduceFields(RulesVersion.V3, UPDATE_AGE);
    public static final RecordCodec CLOSED_CODEC = createCodec(CLOSE_TIME_MS, UPDATE_AGE, CLOSE_CAUSE)
            .introduceFields(RulesVersion.V3, UPDATE_AGE, CLOSE_CAUSE);

    // The wire values of OrderStatus. NONE marks a new order that is still executing and is in no index yet.
    public static final int STATUS_NONE = 0;
    public static final int STATUS_OPEN = 1;
    public static final int STATUS_FILLED = 2;
    public static final int STATUS_CANCELLED = 3;
    public static final int STATUS_UNTRIGGERED = 4;

    public static final int POST_ONLY = 1 << 3;
    public static final int REDUCE_ONLY = 1 << 4;
    public static final int MARKET_ORDER = 1 << 5;
    /** This bit and the next spare matching a read of the second cache line. */
    public static final int HAS_CLIENT_ORDER_ID = 1 << 11;

    public static final int HAS_EXPIRY = 1 << 12;

    /** The order stays known for longer after it closes. Never set before rules version 3. */
    public static final int FROM_WEB_API = 1 << 13;

    /** A web order that was placed under memory pressure. Never set before rules version 4. */
    public static final int UNDER_PRESSURE = 1 << 14;

    /** An open order that is among the {@link OwnedOrders}. Never set before rules version 5. */
    public static final int HAS_OWNER = 1 << 15;

    private static final int TIME_IN_FORCE_SHIFT = 1;
    private static final int FLAGS_SHIFT = 3;
    private static final int SELF_TRADE_SHIFT = 6;
    private static final int STATUS_SHIFT = 8;

    private OrderRecord() {}

    /** Packs validated wire values. */
    public static int packAttributes(int side, int timeInForce, int flags, int selfTradeMode) {
        return side
                | timeInForce << TIME_IN_FORCE_SHIFT
                | flags << FLAGS_SHIFT
                | selfTradeMode << SELF_TRADE_SHIFT
                | (timeInForce == TimeInForce.GTD.value() ? HAS_EXPIRY : 0);
    }

    public static int unpackSide(int attributes) {
        return attributes & 1;
    }

    public static int unpackTimeInForce(int attributes) {
        return (attributes >> TIME_IN_FORCE_SHIFT) & 3;
    }

    public static int unpackFlags(int attributes) {
        return (attributes >> FLAGS_SHIFT) & 7;
    }

    public static int unpackSelfTradeMode(int attributes) {
        return (attributes >> SELF_TRADE_SHIFT) & 3;
    }

    /** Returns whether the attributes are those of a GTC or GTD limit order. */
    public static boolean canRest(int attributes) {
        return (attributes & MARKET_ORDER) == 0
                && (unpackTimeInForce(attributes) == TimeInForce.GTC.value() || (attributes & HAS_EXPIRY) != 0);
    }

    public static boolean hasAttribute(long order, int attribute) {
        return (ATTRIBUTES.get(order) & attribute) != 0;
    }

    public static int getSide(long order) {
        return unpackSide(ATTRIBUTES.get(order));
    }

    public static int getStatus(long order) {
        return (ATTRIBUTES.get(order) >> STATUS_SHIFT) & 7;
    }

    public static boolean isOpen(long order) {
        int status = getStatus(order);
        return status == STATUS_OPEN || status == STATUS_UNTRIGGERED;
    }

    /**
     * Returns whether the record is that of a rejected web order, which exists from rules version 4. It is among the closed web
     * orders, has no id, and has its result code as {@link #CLOSE_CAUSE}.
     */
    public static boolean isRejection(long order) {
        return ORDER_ID.get(order) == 0;
    }

    public static boolean isResting(long order) {
        return LEVEL.get(order) != 0;
    }

    public static int getRemainingLots(long order) {
        return QUANTITY_LOTS.get(order) - FILLED_LOTS.get(order);
    }

    public static void prefetchBothLines(long order) {
        Prefetcher.touchRecord(order);
        Prefetcher.touchField(order, FILLED_NOTIONAL);
    }

    static void setStatus(long order, int status) {
        ATTRIBUTES.set(order, (ATTRIBUTES.get(order) & ~(7 << STATUS_SHIFT)) | status << STATUS_SHIFT);
    }

    private static RecordCodec createCodec(Field... lastFields) {
        List<Field> fields = new ArrayList<>(List.of(
                ORDER_ID,
                ACCOUNT_ID,
                MARKET_ID,
                ATTRIBUTES,
                PRICE_TICKS,
                QUANTITY_LOTS,
                FILLED_LOTS,
                FILLED_NOTIONAL,
                CREATE_TIME_MS,
                CLIENT_ORDER_ID));
        fields.addAll(List.of(lastFields));
        return new RecordCodec(fields);
    }
}
