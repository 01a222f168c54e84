package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.RecordCodec;
import com.lucerna.exchange.engine.memory.RecordList;
import com.lucerna.exchange.engine.memory.RecordType;
import java.util.List;

/**
 * Everything about one account in one market: the position, the lists of its orders, a pending mass cancel and the
 * dead-man timer. The record for market 0 holds only the timer that covers all markets.
 */
public final class PositionRecord {
    public static final Layout LAYOUT = new Layout("position", 128);
    public static final RecordType TYPE = LAYOUT.createType();

    public static final Field.Int32 ACCOUNT_ID = LAYOUT.addInt32("accountId");
    public static final Field.Uint16 MARKET_ID = LAYOUT.addUint16("marketId");
    private static final Field.Uint8 BUY_VOID_REASON = LAYOUT.addUint8("buyVoidReason");
    private static final Field.Uint8 SELL_VOID_REASON = LAYOUT.addUint8("sellVoidReason");
    public static final Field.Int32 LOTS = LAYOUT.addInt32("lots");
    /** Derived: the exposure that the account's bound of the initial margin allows for. */
    public static final Field.Uint32 RESERVED_LOTS = LAYOUT.addUint32("reservedLots");

    // Derived, and repeated for each side: pass the address from getSideBlock.
    /** The open orders, by order id. */
    public static final RecordList ORDERS = new RecordList(
            OrderRecord.TYPE,
            LAYOUT.addInt32("firstOrder"),
            LAYOUT.addInt32("lastOrder"),
            OrderRecord.ACCOUNT_PREVIOUS,
            OrderRecord.ACCOUNT_NEXT);
    /** The remaining lots of resting orders that are neither reduce-only nor voided. */
    public static final Field.Uint32 OPEN_LOTS = LAYOUT.addUint32("openLots");
    /** The number of open orders that are not voided. */
    public static final Field.Int32 ACTIVE_ORDER_COUNT = LAYOUT.addInt32("activeOrderCount");
    /** Starts the list of resting reduce-only orders that are not voided. */
    public static final Field.Int32 FIRST_REDUCE_ONLY = LAYOUT.addInt32("firstReduceOnly");

    private static final Field.Bytes SELL_SIDE_BLOCK = LAYOUT.addBytes("sellSideBlock", 5 * Integer.BYTES);

    public static final Field.Int64 COST = LAYOUT.startSecondLine().addInt64("cost");
    public static final Field.Int64 FUNDING_INDEX = LAYOUT.addInt64("fundingIndex");
    private static final Field.Int64 BUY_VOID_ORDER_ID = LAYOUT.addInt64("buyVoidOrderId");
    private static final Field.Int64 SELL_VOID_ORDER_ID = LAYOUT.addInt64("sellVoidOrderId");

    public static final Field.Int64 RANKING_SCORE = LAYOUT.addInt64("rankingScore");
    /** 0 if the timer is not armed. */
    public static final Field.Int64 DEAD_MAN_DEADLINE_MS = LAYOUT.addInt64("deadManDeadlineMs");

    /** Derived; voided orders count. */
    public static final Field.Int32 UNTRIGGERED_COUNT = LAYOUT.addInt32("untriggeredCount");
    /** What an {@link LegacyClockStep} has done to the dead-man timer. It is 0 outside one. */
    static final Field.Int32 STEP_STATE = LAYOUT.addInt32("stepState");
    /** The position is in a deleveraging queue if this equals the exchange's ranking number. */
    public static final Field.Uint48 RANKING_NUMBER = LAYOUT.addUint48("rankingNumber");

    /** Whether the armed dead-man timer spares the orders with a trigger. */
    public static final Field.Uint8 SPARES_STOPS = LAYOUT.addUint8("sparesStops");
    /** Derived: the low byte of the index that its {@link PositionRows row} had at the last fill. */
    static final Field.Uint8 ROW_HINT = LAYOUT.addUint8("rowHint");

    public static final RecordCodec CODEC = new RecordCodec(List.of(
                    ACCOUNT_ID,
                    MARKET_ID,
                    LOTS,
                    COST,
                    FUNDING_INDEX,
                    BUY_VOID_REASON,
                    BUY_VOID_ORDER_ID,
                    SELL_VOID_REASON,
                    SELL_VOID_ORDER_ID,
                    RANKING_NUMBER,
                    RANKING_SCORE,
                    DEAD_MAN_DEADLINE_MS,
                    STEP_STATE,
                    SPARES_STOPS))
            .introduceFields(RulesVersion.V5, SPARES_STOPS)
            .introduceFields(RulesVersion.V4, STEP_STATE);

    private PositionRecord() {}

    public static long getSideBlock(long position, int side) {
        return position + (long) side * SELL_SIDE_BLOCK.length();
    }

    public static long getSortKey(long position) {
        return computeSortKey(ACCOUNT_ID.get(position), MARKET_ID.get(position));
    }

    /** Returns a key that orders positions by account id, and then by market id. For valid ids it is below 2^39. */
    public static long computeSortKey(int accountId, int marketId) {
        return accountId * (EngineLimits.MAX_MARKET_ID + 1L) + marketId;
    }

    public static long getOpenLots(long position, int side) {
        return OPEN_LOTS.get(getSideBlock(position, side));
    }

    /** Returns the larger absolute position that filling all orders of one side would give, with {@code addedLots} more on {@code side}. */
    public static long getExposureLots(long position, int side, long addedLots) {
        long lots = (long) Sides.getSign(side) * LOTS.get(position);
        return Math.max(
                getOpenLots(position, side) + addedLots + lots, getOpenLots(position, Sides.getOpposite(side)) - lots);
    }

    /** Returns a side's open lots plus a position on that side. An opposite position is not subtracted, so no fill raises the result. */
    public static long getGrossLots(long position, int side) {
        return Math.max(0, Sides.getSign(side) * LOTS.get(position)) + getOpenLots(position, side);
    }

    /** Voided orders count. */
    public static boolean hasOpenOrders(long position) {
        return (ORDERS.head().get(getSideBlock(position, Sides.BUY))
                        | ORDERS.head().get(getSideBlock(position, Sides.SELL)))
                != 0;
    }

    /** Returns the order reason of the side's voided orders, or 0 if it has none. */
    public static int getVoidReason(long position, int side) {
        return BUY_VOID_REASON.get(position + side);
    }

    /** Returns the id up to which the side's open orders are voided, or 0 if none is. */
    public static long getVoidOrderId(long position, int side) {
        return BUY_VOID_ORDER_ID.get(position + (long) side * Long.BYTES);
    }

    static void setVoided(long position, int side, int reason, long orderId) {
        BUY_VOID_REASON.set(position + side, reason);
        BUY_VOID_ORDER_ID.set(position + (long) side * Long.BYTES, orderId);
    }

    public static void prefetchBothLines(long position) {
        Prefetcher.touchRecord(position);
        Prefetcher.touchField(position, BUY_VOID_ORDER_ID);
    }

    /** Returns whether the record holds anything that cannot be derived from the orders. */
    public static boolean hasEncodedState(long position) {
        return LOTS.get(position) != 0
                || COST.get(position) != 0
                || BUY_VOID_REASON.get(position) != 0
                || SELL_VOID_REASON.get(position) != 0
                || DEAD_MAN_DEADLINE_MS.get(position) != 0
                || STEP_STATE.get(position) != 0
                || RANKING_NUMBER.get(position) != 0;
    }
}
