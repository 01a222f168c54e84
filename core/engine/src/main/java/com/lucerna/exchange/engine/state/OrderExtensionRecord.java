package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.RecordCodec;
import java.util.List;

/** The fields that few orders need, such as a trigger or an expiry. The record is created on first use. */
public final class OrderExtensionRecord {
    public static final Layout LAYOUT = new Layout("order extension", 128);

    // The first cache line has what each event, cancel and fill of the order reads.
    public static final Field.Int64 EXPIRE_TIME_MS = LAYOUT.addInt64("expireTimeMs");
    public static final Field.Int32 TRIGGER_PRICE_TICKS = LAYOUT.addInt32("triggerPriceTicks");
    public static final Field.Int32 CALLBACK_PPM = LAYOUT.addInt32("callbackPpm");
    /** The session whose disconnect cancels the open order, or 0. */
    static final Field.Int32 SESSION_ID = LAYOUT.addInt32("sessionId");
    /** The key of a quote's group, or 0. */
    static final Field.Int32 GROUP_KEY = LAYOUT.addInt32("groupKey");

    static final Field.Int32 GROUP_GENERATION = LAYOUT.addInt32("groupGeneration");
    /** Derived: the index of the {@link QuoteGroupRecord}. */
    static final Field.Int32 GROUP = LAYOUT.addInt32("group");
    /** Derived: the index of the {@link StopSideRecord} of an open order with a trigger. */
    static final Field.Int32 STOP_SIDE = LAYOUT.addInt32("stopSide");
    // Derived: the order's chunks in the OwnedOrderLists.
    static final Field.Int32 SESSION_CHUNK = LAYOUT.addInt32("sessionChunk");
    static final Field.Int32 GROUP_CHUNK = LAYOUT.addInt32("groupChunk");
    /** Derived: the order's slot in the {@link ExpiryQueue}. */
    static final Field.Int32 EXPIRY_SLOT = LAYOUT.addInt32("expirySlot");
    /** Derived: the index of the position's next resting reduce-only order. */
    static final Field.Int32 NEXT_REDUCE_ONLY = LAYOUT.addInt32("nextReduceOnly");

    public static final Field.Uint8 TRIGGER_KIND = LAYOUT.addUint8("triggerKind");
    public static final Field.Uint8 STOP_FLAGS = LAYOUT.addUint8("stopFlags");

    public static final Field.Int64 ORDER_ID = LAYOUT.startSecondLine().addInt64("orderId");
    /** See {@link LastOrderEvents}. */
    static final Field.Int64 UPDATE_TIME_MS = LAYOUT.addInt64("updateTimeMs");
    /** The round that retries the deferred trigger of an untriggered order, or 0. */
    public static final Field.Int64 RETRY_ROUND = LAYOUT.addInt64("retryRound");
    /** The steady time from which a trigger that could fill in part is no longer deferred, or 0 before its first deferral. */
    public static final Field.Int64 DEFERRAL_DEADLINE_MS = LAYOUT.addInt64("deferralDeadlineMs");
    /** Identifies the terms of a {@link OrderRecord#isRejection rejection}. */
    public static final Field.Int64 TERMS_HASH = LAYOUT.addInt64("termsHash");
    /** For an order that was deferred behind queued prices, the number of the first later price in its {@link PriceQueue}, or else 0. */
    static final Field.Int64 FIRST_PRICE_NUMBER = LAYOUT.addInt64("firstPriceNumber");
    /** The quantity that a reduce-only order with a client order id was placed with. It identifies a retry after a cut. */
    public static final Field.Int32 REQUESTED_LOTS = LAYOUT.addInt32("requestedLots");
    /** The key that placed or last amended an order with a trigger. */
    public static final Field.Int32 KEY_ID = LAYOUT.addInt32("keyId");
    /** The best price that a trailing stop has followed, or 0 before its activation. */
    public static final Field.Int32 EXTREME_TICKS = LAYOUT.addInt32("extremeTicks");

    /** Whether a price reached the trigger while the order was withheld. It then fires at any price. */
    public static final Field.Uint8 IS_TRIGGER_LATCHED = LAYOUT.addUint8("isTriggerLatched");

    // The wire values of StopFlags.
    public static final int LAST_PRICE = 1;
    public static final int PRICE_PROTECT = 1 << 1;
    public static final int ENDS_WITH_POSITION = 1 << 2;
    public static final int CLOSE_POSITION = 1 << 3;

    public static final RecordCodec CODEC = new RecordCodec(List.of(
                    ORDER_ID,
                    EXPIRE_TIME_MS,
                    TRIGGER_KIND,
                    TRIGGER_PRICE_TICKS,
                    REQUESTED_LOTS,
                    UPDATE_TIME_MS,
                    DEFERRAL_DEADLINE_MS,
                    SESSION_ID,
                    GROUP_KEY,
                    GROUP_GENERATION,
                    KEY_ID,
                    STOP_FLAGS,
                    CALLBACK_PPM,
                    EXTREME_TICKS,
                    FIRST_PRICE_NUMBER,
                    IS_TRIGGER_LATCHED))
            .introduceFields(RulesVersion.V7, IS_TRIGGER_LATCHED)
            .introduceFields(RulesVersion.V6, FIRST_PRICE_NUMBER)
            .introduceFields(RulesVersion.V5, STOP_FLAGS, CALLBACK_PPM, EXTREME_TICKS)
            .introduceFields(RulesVersion.V5, KEY_ID, SESSION_ID, GROUP_KEY, GROUP_GENERATION)
            .introduceFields(RulesVersion.V4, DEFERRAL_DEADLINE_MS)
            .introduceFields(RulesVersion.V3, REQUESTED_LOTS, UPDATE_TIME_MS);

    private OrderExtensionRecord() {}

    public static boolean hasEncodedState(long extension) {
        return EXPIRE_TIME_MS.get(extension) != 0
                || TRIGGER_KIND.get(extension) != 0
                || SESSION_ID.get(extension) != 0
                || GROUP_KEY.get(extension) != 0
                || REQUESTED_LOTS.get(extension) != 0
                || UPDATE_TIME_MS.get(extension) != 0;
    }

    public static void prefetchBothLines(long extension) {
        Prefetcher.touchRecord(extension);
        Prefetcher.touchField(extension, ORDER_ID);
    }

    public static boolean hasStopFlag(long extension, int flag) {
        return (STOP_FLAGS.get(extension) & flag) != 0;
    }

    public static boolean hasStopTerms(long extension) {
        return (STOP_FLAGS.get(extension) | CALLBACK_PPM.get(extension)) != 0;
    }
}
