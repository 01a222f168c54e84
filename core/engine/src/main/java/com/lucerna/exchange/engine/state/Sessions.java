package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;

/** API keys and their sessions. */
public final class Sessions {
    public final Table keys;
    public final Table publicKeys;
    public final IdSet keyIds;
    public final AssignedIds assignedKeyIds;
    public final Table table;
    public final StoredResults results;

    /** Derived: the ids of the connected sessions, by (shardId, sessionId). */
    private final SortedIndex connectedIds;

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
        connectedIds = new SortedIndex(SortedIndex.createNodeTable(store, EngineLimits.MAX_SESSIONS));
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
        return !connectedIds.isEmpty();
    }

    /** Moves a writable session to {@code shardId}. */
    public void setConnected(long session, int shardId) {
        setDisconnected(session);
        SessionRecord.IS_CONNECTED.set(session, 1);
        SessionRecord.SHARD_ID.set(session, shardId);
        int sessionId = SessionRecord.SESSION_ID.get(session);
        connectedIds.addEntry(shardId, sessionId, sessionId);
    }

    /** The session must be writable. */
    public void setDisconnected(long session) {
        if (SessionRecord.IS_CONNECTED.get(session) != 0) {
            connectedIds.removeEntry(SessionRecord.SHARD_ID.get(session), SessionRecord.SESSION_ID.get(session));
            SessionRecord.IS_CONNECTED.set(session, 0);
        }
    }

    /** Returns the session with the lowest id that is connected on {@code shardId}, or no record. */
    public long findFirstConnectedSession(int shardId) {
        long node = connectedIds.findHigherNode(shardId, 0);
        return node != NO_RECORD && SortedIndex.getMajor(node) == shardId
                ? findSession(SortedIndex.getValue(node))
                : NO_RECORD;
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
        long session = KeyRecord.SESSIONS.findFirst(table.getAddress(), key);
        while (session != NO_RECORD && SessionRecord.SLOT.get(session) != slot) {
            session = KeyRecord.SESSIONS.findNext(table.getAddress(), session);
        }
        return session;
    }

    /** Returns the writable record of a new session, which has the next session id. */
    public long createSession(long key, int slot) {
        long session = table.allocateRecord();
        SessionRecord.SESSION_ID.set(session, table.getIndex(session));
        SessionRecord.KEY_ID.set(session, KeyRecord.KEY_ID.get(key));
        SessionRecord.SLOT.set(session, slot);
        SessionRecord.ACCOUNT_ID.set(session, KeyRecord.ACCOUNT_ID.get(key));
        SessionRecord.SCOPES.set(session, KeyRecord.SCOPES.get(key));
        KeyRecord.SESSIONS.appendRecord(table.getAddress(), key, session);
        KeyRecord.SESSION_COUNT.set(key, KeyRecord.SESSION_COUNT.get(key) + 1);
        return session;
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
}
