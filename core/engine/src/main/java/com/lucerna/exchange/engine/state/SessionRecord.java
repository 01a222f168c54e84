package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.Prefetcher;
import com.lucerna.exchange.engine.memory.RecordCodec;
import com.lucerna.exchange.engine.memory.RecordType;
import java.util.List;

/** A session, whose id is its index. A request touches only the first cache line. */
public final class SessionRecord {
    public static final Layout LAYOUT = new Layout("session", 128);
    public static final RecordType TYPE = LAYOUT.createType();

    public static final Field.Int32 SESSION_ID = LAYOUT.addInt32("sessionId");
    public static final Field.Int32 CONNECTION_ID = LAYOUT.addInt32("connectionId");
    public static final Field.Int64 LAST_SEQUENCE = LAYOUT.addInt64("lastSequence");
    public static final Field.Int64 CONFIRMED_SEQUENCE = LAYOUT.addInt64("confirmedSequence");
    public static final Field.Int32 KEY_ID = LAYOUT.addInt32("keyId");
    /** Derived from the key, like the scopes. */
    public static final Field.Int32 ACCOUNT_ID = LAYOUT.addInt32("accountId");

    public static final Field.Uint8 SCOPES = LAYOUT.addUint8("scopes");
    public static final Field.Uint8 IS_CONNECTED = LAYOUT.addUint8("isConnected");
    public static final Field.Uint16 SHARD_ID = LAYOUT.addUint16("shardId");
    // The stored results, which a snapshot finds through these fields.
    public static final Field.Int32 FIRST_RESULT_BLOCK = LAYOUT.addInt32("firstResultBlock");
    static final Field.Int32 LAST_RESULT_BLOCK = LAYOUT.addInt32("lastResultBlock");
    public static final Field.Int32 RESULT_COUNT = LAYOUT.addInt32("resultCount");
    public static final Field.Uint8 FIRST_RESULT_SLOT = LAYOUT.addUint8("firstResultSlot");

    /** The slot after the last result, in the last block. */
    static final Field.Uint8 END_RESULT_SLOT = LAYOUT.addUint8("endResultSlot");

    /** Whether cancel-on-disconnect covers only the orders that the session owns. */
    public static final Field.Uint8 HAS_SESSION_SCOPE = LAYOUT.addUint8("hasSessionScope");

    /** Whether cancel-on-disconnect spares the orders with a trigger. */
    public static final Field.Uint8 SPARES_STOPS = LAYOUT.addUint8("sparesStops");

    /** Derived: the block in which the last search for a stored result ended, or 0. */
    static final Field.Int32 RESULT_HINT = LAYOUT.addInt32("resultHint");

    public static final Field.Int64 CONNECTION_NUMBER = LAYOUT.addInt64("connectionNumber");
    public static final Field.Int64 LOGIN_ID = LAYOUT.addInt64("loginId");
    public static final Field.Int64 TIMER_DEADLINE_MS = LAYOUT.addInt64("timerDeadlineMs");
    /** The steady time at which the present connection replaced one with cancel-on-disconnect, or 0. */
    public static final Field.Int64 SUPERSEDED_TIME_MS = LAYOUT.addInt64("supersededTimeMs");

    /** The last order id at that time, or 0. */
    public static final Field.Int64 SUPERSEDED_ORDER_ID = LAYOUT.addInt64("supersededOrderId");

    /** The id up to which the session's {@link OwnedOrders} are invalidated. */
    static final Field.Int64 INVALIDATED_ORDER_ID = LAYOUT.addInt64("invalidatedOrderId");

    /** The steady time at which the last connection ended. It is 0 while the session is connected, and before rules version 6. */
    static final Field.Uint48 DISCONNECT_TIME_MS = LAYOUT.addUint48("disconnectTimeMs");

    public static final Field.Uint16 SLOT = LAYOUT.addUint16("slot");
    public static final Field.Uint8 IS_TIMER_ARMED = LAYOUT.addUint8("isTimerArmed");
    public static final Field.Uint8 CANCEL_ON_DISCONNECT = LAYOUT.addUint8("cancelOnDisconnect");
    /** What an {@link LegacyClockStep} has done to the armed timer. It is 0 outside one. */
    static final Field.Uint8 STEP_STATE = LAYOUT.addUint8("stepState");

    /** Derived: the key's session with the next higher id. */
    static final Field.Int32 KEY_NEXT = LAYOUT.addInt32("keyNext");

    public static final RecordCodec CODEC = new RecordCodec(List.of(
                    SESSION_ID,
                    KEY_ID,
                    SLOT,
                    CONNECTION_ID,
                    CONNECTION_NUMBER,
                    LOGIN_ID,
                    IS_CONNECTED,
                    SHARD_ID,
                    CANCEL_ON_DISCONNECT,
                    IS_TIMER_ARMED,
                    TIMER_DEADLINE_MS,
                    LAST_SEQUENCE,
                    CONFIRMED_SEQUENCE,
                    STEP_STATE,
                    SUPERSEDED_TIME_MS,
                    SUPERSEDED_ORDER_ID,
                    HAS_SESSION_SCOPE,
                    SPARES_STOPS,
                    INVALIDATED_ORDER_ID,
                    DISCONNECT_TIME_MS))
            .introduceFields(RulesVersion.V6, DISCONNECT_TIME_MS)
            .introduceFields(RulesVersion.V5, HAS_SESSION_SCOPE, SPARES_STOPS, INVALIDATED_ORDER_ID)
            .introduceFields(RulesVersion.V4, STEP_STATE, SUPERSEDED_TIME_MS, SUPERSEDED_ORDER_ID);

    private SessionRecord() {}

    public static void prefetchSecondLine(long session) {
        Prefetcher.touchField(session, SUPERSEDED_ORDER_ID);
    }

    /** Returns the id of the session if it becomes an owner of a new order, and otherwise 0. */
    public static int getOwnerId(long session, boolean hasTrigger) {
        return HAS_SESSION_SCOPE.get(session) == 0 || (hasTrigger && SPARES_STOPS.get(session) != 0)
                ? 0
                : SESSION_ID.get(session);
    }
}
