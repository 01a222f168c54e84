package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.protocol.Limits;
import java.util.function.LongPredicate;

/**
 * The disconnected sessions, in the order in which they are freed. A session that replaces a freed one starts at the
 * <em>sequence clock</em>, a multiple of the steady time. So a key needs no memory of a session that the clock has passed.
 */
public final class DisconnectedSessions {
    /** A session stays ahead of the clock only with a frame of the largest skip every 33 s. */
    private static final long SEQUENCES_PER_MS = 1 << 16;

    /** Keeps the clock at half of the highest sequence number at most. */
    static final long MAX_CLOCK_MS = (1L << 61) / SEQUENCES_PER_MS;

    /** Added to the major part for the sessions of an owner key, and of the keys that it created. */
    private static final long OWNER_KEY_OFFSET = 1L << 62;

    /**
     * Up to this many sessions, a disconnect skips the tree, because only a full table is searched. Beyond it, each addition also sorts an
     * earlier session, so few are left when the table reaches its lowest limit.
     */
    private static final int MAX_UNSORTED_COUNT = EngineLimits.MAX_SESSIONS / 8;

    private final Table sessions;
    private final Table keys;

    /** By (group and {@link #getIdleTimeMs}, sessionId). */
    private final SortedIndex sessionIds;
    /** The sessions that are not in {@link #sessionIds} yet. */
    private final IdSet unsortedIds;

    DisconnectedSessions(Store store, Table sessions, Table keys) {
        this.sessions = sessions;
        this.keys = keys;
        sessionIds = new SortedIndex(SortedIndex.createNodeTable(store, EngineLimits.MAX_SESSIONS));
        unsortedIds = new IdSet(store, "unsorted session ids", EngineLimits.MAX_SESSIONS);
    }

    public static long getSequenceClock(long steadyMs) {
        return Math.clamp(steadyMs, 0, MAX_CLOCK_MS) * SEQUENCES_PER_MS;
    }

    /** Returns a number above all that the session's client can have sent while an executed request awaits its result. */
    public static long getSequenceBound(long session) {
        return SessionRecord.LAST_SEQUENCE.get(session) + Limits.SESSION_WINDOW_SIZE;
    }

    /** Returns the later of the session's disconnect and the time at which the clock reaches its {@link #getSequenceBound}. */
    public static long getIdleTimeMs(long session) {
        return Math.max(
                SessionRecord.DISCONNECT_TIME_MS.get(session),
                Math.ceilDiv(getSequenceBound(session), SEQUENCES_PER_MS));
    }

    /** Returns a group's first session that passes {@code filter} and has a {@link #getIdleTimeMs} up to {@code steadyMs}, or no record. */
    public long findSession(boolean hasOwnerKey, long steadyMs, LongPredicate filter) {
        while (trySortSession()) {}
        long offset = hasOwnerKey ? OWNER_KEY_OFFSET : 0;
        for (long node = sessionIds.findHigherNode(offset, 0);
                node != NO_RECORD && SortedIndex.getMajor(node) - offset <= Math.min(steadyMs, MAX_CLOCK_MS);
                node = sessionIds.findNextNode(node)) {
            long session = sessions.getRecord(SortedIndex.getValue(node));
            if (filter.test(session)) {
                return session;
            }
        }
        return NO_RECORD;
    }

    /** The session's key, last sequence number and disconnect time must not change until {@link #removeSession}. */
    void addSession(long session) {
        unsortedIds.addId(SessionRecord.SESSION_ID.get(session));
        if (sessions.getRecordCount() > MAX_UNSORTED_COUNT) {
            trySortSession();
            trySortSession();
        }
    }

    /** Moves a session to the tree, and returns false if none is left. */
    private boolean trySortSession() {
        int sessionId = unsortedIds.findIdFrom(0);
        if (sessionId == IdSet.NO_ID) {
            return false;
        }
        unsortedIds.removeId(sessionId);
        sessionIds.addEntry(getSortKey(sessions.getRecord(sessionId)), sessionId, sessionId);
        return true;
    }

    void removeSession(long session) {
        int sessionId = SessionRecord.SESSION_ID.get(session);
        if (unsortedIds.containsId(sessionId)) {
            unsortedIds.removeId(sessionId);
        } else {
            sessionIds.removeEntry(getSortKey(session), sessionId);
        }
    }

    private long getSortKey(long session) {
        int keyId = SessionRecord.KEY_ID.get(session);
        boolean hasOwnerKey =
                Limits.isOwnerKeyId(keyId) || Limits.isOwnerKeyId(KeyRecord.CREATOR_KEY_ID.get(keys.getRecord(keyId)));
        return (hasOwnerKey ? OWNER_KEY_OFFSET : 0) + getIdleTimeMs(session);
    }
}
