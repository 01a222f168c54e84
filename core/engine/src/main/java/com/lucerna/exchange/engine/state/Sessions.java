package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import java.util.stream.LongStream;
import org.agrona.UnsafeApi;

/** API keys and their sessions. */
public final class Sessions {
    public final Table keys;
    public final Table publicKeys;
    public final IdSet keyIds;
    public final AssignedIds assignedKeyIds;
    public final Table table;
    public final StoredResults results;
    public final SilentSessions silent = new SilentSessions();

    public final ConnectedSessions connected;
    /** Derived: all other sessions. */
    private final DisconnectedSessions disconnected;

    /** Derived: each session's account id as an int32, for threads that must not touch records which others write. */
    private final Region accountIds;

    private final long sessionsAddress;
    private int keyCount;
    /** Whether a key has ever had the risk or manage scope. */
    boolean hasOwnerScopes;

    private int scopedSessionCount;

    Sessions(Store store) {
        keys = new Table(store, KeyRecord.LAYOUT, EngineLimits.MAX_ID);
        table = new Table(store, SessionRecord.LAYOUT, EngineLimits.MAX_SESSIONS);
        publicKeys = new Table(store, PublicKeyRecord.LAYOUT, EngineLimits.MAX_ID);
        keyIds = new IdSet(store, "key ids", EngineLimits.MAX_ID);
        assignedKeyIds = new AssignedIds(keyIds);
        results = new StoredResults(store);
        connected = new ConnectedSessions(store, table);
        disconnected = new DisconnectedSessions(store, table, keys);
        accountIds = store.createRegion("account ids of sessions", (EngineLimits.MAX_SESSIONS + 1L) * Integer.BYTES);
        sessionsAddress = table.getAddress();
    }

    public static boolean isValidKeyId(int keyId) {
        return keyId >= 1 && keyId <= EngineLimits.MAX_ID;
    }

    /** Returns the key, revoked or not, or no record. */
    public long findKey(int keyId) {
        boolean exists = keyId >= 1 && keyId <= getMaxKeyId() && KeyRecord.KEY_ID.get(keys.getRecord(keyId)) != 0;
        return exists ? keys.getRecord(keyId) : NO_RECORD;
    }

    /** Creates a key with a valid id that is not in use, and returns its writable record. */
    public long createKey(int keyId, int accountId, int scopes) {
        keys.setClaimedCount(keyCount + 1);
        long key = keys.claimRecord(keyId);
        KeyRecord.KEY_ID.set(key, keyId);
        KeyRecord.ACCOUNT_ID.set(key, accountId);
        KeyRecord.SCOPES.set(key, scopes);
        assignedKeyIds.addId(keyId);
        keyCount++;
        hasOwnerScopes |= (scopes & (KeyRecord.RISK_SCOPE | KeyRecord.MANAGE_SCOPE)) != 0;
        return key;
    }

    /** Returns the {@link PublicKeyRecord} of a key, or no record. */
    public long findPublicKey(long key) {
        return publicKeys.findRecord(KeyRecord.PUBLIC_KEY.get(key));
    }

    /** Returns the writable {@link PublicKeyRecord} of a key that has none yet. */
    public long addPublicKey(long key) {
        long record = publicKeys.allocateRecord();
        PublicKeyRecord.KEY_ID.set(record, KeyRecord.KEY_ID.get(key));
        KeyRecord.PUBLIC_KEY.set(key, publicKeys.getIndex(record));
        return record;
    }

    public int getKeyCount() {
        return keyCount;
    }

    public int getMaxKeyId() {
        return keys.getIndexLimit() - 1;
    }

    public int getSessionCount() {
        return table.getRecordCount();
    }

    public boolean hasConnectedSession() {
        return !connected.isEmpty();
    }

    /** Moves a writable session to {@code shardId}. */
    public void setConnected(long session, int shardId) {
        unindexSession(session);
        SessionRecord.IS_CONNECTED.set(session, 1);
        SessionRecord.SHARD_ID.set(session, shardId);
        SessionRecord.DISCONNECT_TIME_MS.set(session, 0);
        indexSession(session);
    }

    /** The session must be writable. */
    public void setDisconnected(long session, long disconnectTimeMs) {
        unindexSession(session);
        SessionRecord.IS_CONNECTED.set(session, 0);
        SessionRecord.DISCONNECT_TIME_MS.set(
                session, Math.clamp(disconnectTimeMs, 0, DisconnectedSessions.MAX_CLOCK_MS));
        indexSession(session);
    }

    private void indexSession(long session) {
        if (SessionRecord.IS_CONNECTED.get(session) != 0) {
            connected.addSession(session);
        } else {
            disconnected.addSession(session);
        }
    }

    private void unindexSession(long session) {
        if (SessionRecord.IS_CONNECTED.get(session) != 0) {
            connected.removeSession(session);
        } else {
            disconnected.removeSession(session);
        }
    }

    public DisconnectedSessions getDisconnected() {
        return disconnected;
    }

    /** Returns the account id of a session without a read of its record, or 0 for an unknown {@code sessionId}. */
    public int getAccountId(int sessionId) {
        return sessionId >= 1 && sessionId < table.getIndexLimit()
                ? UnsafeApi.getInt(accountIds.getAddress() + (long) sessionId * Integer.BYTES)
                : 0;
    }

    public long findSession(int sessionId) {
        return sessionId >= 1 && sessionId < table.getIndexLimit()
                ? SessionRecord.TYPE.getRecord(sessionsAddress, sessionId)
                : NO_RECORD;
    }

    /** Like {@link #findSession}, but an unknown id gives the all-zero record. */
    public long getSessionOrZero(int sessionId) {
        return SessionRecord.TYPE.getRecord(
                sessionsAddress, sessionId >= 1 && sessionId < table.getIndexLimit() ? sessionId : NO_INDEX);
    }

    public long findSessionOfKey(long key, int slot) {
        long session = table.findRecord(KeyRecord.FIRST_SESSION.get(key));
        while (session != NO_RECORD && SessionRecord.SLOT.get(session) != slot) {
            session = findNextSessionOfKey(session);
        }
        return session;
    }

    /** Returns a key's sessions, by session id. */
    public LongStream listSessionsOfKey(long key) {
        return LongStream.iterate(
                table.findRecord(KeyRecord.FIRST_SESSION.get(key)),
                session -> session != NO_RECORD,
                this::findNextSessionOfKey);
    }

    private long findNextSessionOfKey(long session) {
        return table.findRecord(SessionRecord.KEY_NEXT.get(session));
    }

    /** Returns the key's last session with an id below {@code sessionId}, or no record. */
    private long findPreviousSessionOfKey(long key, int sessionId) {
        long previous = NO_RECORD;
        for (int nextId = KeyRecord.FIRST_SESSION.get(key);
                nextId != NO_INDEX && nextId < sessionId;
                nextId = SessionRecord.KEY_NEXT.get(previous)) {
            previous = table.getRecord(nextId);
        }
        return previous;
    }

    /** Links {@code nextId} after {@code previous}, or first if that is no record, and returns the id that was there. */
    private static int replaceLink(long key, long previous, int nextId) {
        long owner = previous == NO_RECORD ? key : previous;
        Field.Int32 link = previous == NO_RECORD ? KeyRecord.FIRST_SESSION : SessionRecord.KEY_NEXT;
        int replacedId = link.get(owner);
        link.set(owner, nextId);
        return replacedId;
    }

    /** Returns the writable record of a new session, which has the next session id. */
    public long createSession(long key, int slot) {
        long session = allocateSession(key, slot);
        indexSession(session);
        return session;
    }

    /** As {@link #createSession}, with the fields of the decoded record {@code source}. */
    public long restoreSession(long key, long source) {
        long session = allocateSession(key, SessionRecord.SLOT.get(source));
        setDisconnectScope(
                session, SessionRecord.HAS_SESSION_SCOPE.get(source) != 0, SessionRecord.SPARES_STOPS.get(source) != 0);
        SessionRecord.CODEC.copyFields(source, session);
        indexSession(session);
        return session;
    }

    /**
     * Frees a disconnected session that has no timer and owns no order, and gives its record to a new session. The connection id
     * continues, so no input of the freed session names a connection of the new one.
     */
    public void reassignSession(long session, long key, int slot, long lastSequence) {
        unindexSession(session);
        long previousKey = findKey(SessionRecord.KEY_ID.get(session));
        replaceLink(
                previousKey,
                findPreviousSessionOfKey(previousKey, SessionRecord.SESSION_ID.get(session)),
                SessionRecord.KEY_NEXT.get(session));
        KeyRecord.SESSION_COUNT.set(previousKey, KeyRecord.SESSION_COUNT.get(previousKey) - 1);
        setDisconnectScope(session, /* hasSessionScope= */ false, /* sparesStops= */ false);
        results.discardResults(session, SessionRecord.RESULT_COUNT.get(session));
        SessionRecord.INVALIDATED_ORDER_ID.set(session, 0);
        SessionRecord.LAST_SEQUENCE.set(session, lastSequence);
        SessionRecord.CONFIRMED_SEQUENCE.set(session, lastSequence);
        attachSession(session, key, slot);
        indexSession(session);
    }

    private long allocateSession(long key, int slot) {
        long session = table.allocateRecord();
        SessionRecord.SESSION_ID.set(session, table.getIndex(session));
        accountIds.ensureUsed((long) table.getIndexLimit() * Integer.BYTES);
        attachSession(session, key, slot);
        return session;
    }

    private void attachSession(long session, long key, int slot) {
        int sessionId = SessionRecord.SESSION_ID.get(session);
        SessionRecord.KEY_ID.set(session, KeyRecord.KEY_ID.get(key));
        SessionRecord.SLOT.set(session, slot);
        SessionRecord.ACCOUNT_ID.set(session, KeyRecord.ACCOUNT_ID.get(key));
        UnsafeApi.putInt(accountIds.getAddress() + (long) sessionId * Integer.BYTES, KeyRecord.ACCOUNT_ID.get(key));
        SessionRecord.SCOPES.set(session, KeyRecord.SCOPES.get(key));
        SessionRecord.KEY_NEXT.set(session, replaceLink(key, findPreviousSessionOfKey(key, sessionId), sessionId));
        KeyRecord.SESSION_COUNT.set(key, KeyRecord.SESSION_COUNT.get(key) + 1);
    }

    long getLiveBytes() {
        return (long) keyCount * KeyRecord.LAYOUT.getRecordBytes()
                + publicKeys.getLiveBytes()
                + table.getLiveBytes()
                + results.getLiveBytes();
    }

    /** Sets what a late disconnect of the session's previous connection needs. Both values are 0 if it needs nothing. */
    public void setSupersession(long session, long timeMs, long lastOrderId) {
        table.prepareWrite(session);
        SessionRecord.SUPERSEDED_TIME_MS.set(session, timeMs);
        SessionRecord.SUPERSEDED_ORDER_ID.set(session, lastOrderId);
    }

    /** For a return to rules version 3, whose snapshots lack those fields. */
    void clearSupersessions() {
        for (int sessionId = 1; sessionId <= getSessionCount(); sessionId++) {
            setSupersession(table.getRecord(sessionId), 0, 0);
        }
    }

    public void setDisconnectScope(long session, boolean hasSessionScope, boolean sparesStops) {
        table.prepareWrite(session);
        scopedSessionCount += (hasSessionScope || sparesStops ? 1 : 0)
                - (SessionRecord.HAS_SESSION_SCOPE.get(session) | SessionRecord.SPARES_STOPS.get(session));
        SessionRecord.HAS_SESSION_SCOPE.set(session, hasSessionScope ? 1 : 0);
        SessionRecord.SPARES_STOPS.set(session, sparesStops ? 1 : 0);
    }

    boolean hasDisconnectScopes() {
        return scopedSessionCount != 0;
    }

    /** For a return to rules version 4, when no session owns an order. */
    void clearInvalidations() {
        for (int sessionId = 1; sessionId <= getSessionCount(); sessionId++) {
            table.prepareWrite(table.getRecord(sessionId));
            SessionRecord.INVALIDATED_ORDER_ID.set(table.getRecord(sessionId), 0);
        }
    }

    /** For a return to rules version 5. It creates no session in place of a freed one, because the limit that freed it still holds. */
    void clearDisconnectTimes() {
        for (int sessionId = 1; sessionId <= getSessionCount(); sessionId++) {
            long session = table.getRecord(sessionId);
            if (SessionRecord.DISCONNECT_TIME_MS.get(session) != 0) {
                table.prepareWrite(session);
                setDisconnected(session, 0);
            }
        }
    }
}
