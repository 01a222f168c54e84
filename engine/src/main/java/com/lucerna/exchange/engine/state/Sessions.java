package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.protocol.Limits;

/** API keys, their sessions, and each session's stored results. */
public final class Sessions {
    /** Results beyond the reduced windows are added only below the reduction count, and one frame at a time. */
    private static final int MAX_RESULT_COUNT = EngineLimits.WINDOW_REDUCTION_RESULT_COUNT
            + Limits.MAX_COMMANDS_PER_FRAME
            + EngineLimits.MAX_ID * EngineLimits.REDUCED_WINDOW_SIZE;

    public final Table keys;
    public final Table table;
    public final Table results;

    private int keyCount;

    Sessions(Store store) {
        keys = new Table(store, KeyRecord.LAYOUT, EngineLimits.MAX_ID);
        table = new Table(store, SessionRecord.LAYOUT, EngineLimits.MAX_ID);
        results = new Table(store, ResultRecord.LAYOUT, MAX_RESULT_COUNT);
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
        long key = keys.claimRecord(keyId);
        KeyRecord.KEY_ID.set(key, keyId);
        KeyRecord.ACCOUNT_ID.set(key, accountId);
        KeyRecord.SCOPES.set(key, scopes);
        keyCount++;
        return key;
    }

    public int getKeyCount() {
        return keyCount;
    }

    /** Returns how many results a session may hold after a frame with new commands. */
    public int getWindowSize() {
        return results.getRecordCount() < EngineLimits.WINDOW_REDUCTION_RESULT_COUNT
                ? Limits.SESSION_WINDOW_SIZE
                : EngineLimits.REDUCED_WINDOW_SIZE;
    }

    public int getMaxKeyId() {
        return keys.getIndexLimit() - 1;
    }

    public int getSessionCount() {
        return table.getRecordCount();
    }

    public long findSession(int sessionId) {
        return sessionId >= 1 && sessionId < table.getIndexLimit() ? table.getRecord(sessionId) : NO_RECORD;
    }

    /** Like {@link #findSession}, but an unknown id gives the all-zero record. */
    public long getSessionOrZero(int sessionId) {
        return table.getRecord(sessionId >= 1 && sessionId < table.getIndexLimit() ? sessionId : NO_INDEX);
    }

    public long findSessionOfKey(long key, int slot) {
        long session = KeyRecord.SESSIONS.findFirst(table, key);
        while (session != NO_RECORD && SessionRecord.SLOT.get(session) != slot) {
            session = KeyRecord.SESSIONS.findNext(table, session);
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
        KeyRecord.SESSIONS.appendRecord(table, key, session);
        KeyRecord.SESSION_COUNT.set(key, KeyRecord.SESSION_COUNT.get(key) + 1);
        return session;
    }

    /** Appends a result to a writable session's window, and returns its writable record. */
    public long appendResult(long session, long sequence) {
        long result = results.allocateRecord();
        ResultRecord.SESSION_ID.set(result, SessionRecord.SESSION_ID.get(session));
        ResultRecord.SEQUENCE.set(result, sequence);
        SessionRecord.RESULTS.appendRecord(results, session, result);
        SessionRecord.RESULT_COUNT.add(session, 1);
        return result;
    }

    /** Returns whether at least {@code count} stored results have a number up to {@code sequence}. */
    public boolean hasResultsUpTo(long session, long sequence, int count) {
        long result = SessionRecord.RESULTS.findFirst(results, session);
        for (int i = 0; i < count; i++) {
            if (result == NO_RECORD || ResultRecord.SEQUENCE.get(result) > sequence) {
                return false;
            }
            result = SessionRecord.RESULTS.findNext(results, result);
        }
        return true;
    }

    /** Frees a writable session's results with numbers up to {@code sequence}. */
    public void discardResults(long session, long sequence) {
        long result;
        while ((result = SessionRecord.RESULTS.findFirst(results, session)) != NO_RECORD
                && ResultRecord.SEQUENCE.get(result) <= sequence) {
            SessionRecord.RESULTS.removeRecord(results, session, result);
            SessionRecord.RESULT_COUNT.add(session, -1);
            results.freeRecord(result);
        }
    }

    /** Returns the stored result with this number, or no record. Resends in ascending order cost O(1) each. */
    public long findResult(long session, long sequence) {
        long result = results.getRecord(SessionRecord.RESULT_HINT.get(session));
        if (ResultRecord.SESSION_ID.get(result) != SessionRecord.SESSION_ID.get(session)
                || ResultRecord.SEQUENCE.get(result) > sequence) {
            result = SessionRecord.RESULTS.findFirst(results, session);
        }
        while (result != NO_RECORD && ResultRecord.SEQUENCE.get(result) < sequence) {
            SessionRecord.RESULT_HINT.set(session, results.getIndex(result));
            result = SessionRecord.RESULTS.findNext(results, result);
        }
        return result != NO_RECORD && ResultRecord.SEQUENCE.get(result) == sequence ? result : NO_RECORD;
    }

    long getLiveBytes() {
        return (long) keyCount * KeyRecord.LAYOUT.getRecordBytes() + table.getLiveBytes() + results.getLiveBytes();
    }
}
