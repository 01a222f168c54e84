package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.DisconnectedSessions;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.KeyRecord;
import com.lucerna.exchange.engine.state.LegacyListenKeys;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.Sessions;
import com.lucerna.exchange.protocol.ListenKeyRegister;
import com.lucerna.exchange.protocol.sbe.LoginStatus;

/**
 * Creates sessions. At a limit it frees the one that has been idle for longest, and reuses its record.
 *
 * <p>No request of a freed session can execute again. A limit that was reached stays reached, so every later session of that key
 * also reuses a record. It then starts above the numbers of the key's present sessions, which covers those that the key's own
 * logins freed, and at the sequence clock, which covers those that other keys' logins freed.
 */
final class SessionAllocator {
    private final ExchangeState state;
    private final Sessions sessions;
    private final int ownerKeySessionLimit;

    /** @param ownerKeySessionLimit the count of all sessions from which none is added for an account with an owner key */
    SessionAllocator(ExchangeState state, int ownerKeySessionLimit) {
        this.state = state;
        this.ownerKeySessionLimit = ownerKeySessionLimit;
        sessions = state.sessions;
    }

    /** Returns a new session for a {@code slot} that the key does not have, or no record. */
    long allocateSession(long key, int slot) {
        int tableLimit = hasOwnerKey(key)
                ? ownerKeySessionLimit
                : state.getRules().getIdLimits().maxSessionCount();
        if (!isAtKeyLimit(key) && sessions.getSessionCount() < tableLimit) {
            return sessions.createSession(key, slot);
        }
        long session = state.getRules().freesIdleSessions() ? findIdleSession(key) : NO_RECORD;
        if (session != NO_RECORD) {
            long lastSequence = sessions.listSessionsOfKey(key)
                    .map(DisconnectedSessions::getSequenceBound)
                    .reduce(DisconnectedSessions.getSequenceClock(state.getSteadyMs()), Math::max);
            preserveListenKey(session);
            state.ownedOrders.releaseOrders(session);
            sessions.reassignSession(session, key, slot, lastSequence);
        }
        return session;
    }

    /** Returns the status of a login for which {@link #allocateSession} found no record. */
    LoginStatus getRefusal(long key) {
        boolean mayBecomeIdle = state.getRules().freesIdleSessions()
                && sessions.listSessionsOfKey(key).anyMatch(session -> SessionRecord.IS_CONNECTED.get(session) == 0);
        return isAtKeyLimit(key) && !mayBecomeIdle ? LoginStatus.WRONG_SLOT : LoginStatus.UNAVAILABLE;
    }

    private boolean hasOwnerKey(long key) {
        return state.owners.hasOwnerKey(KeyRecord.ACCOUNT_ID.get(key));
    }

    private boolean isAtKeyLimit(long key) {
        return KeyRecord.SESSION_COUNT.get(key)
                >= (hasOwnerKey(key) ? OwnerKeyQuotas.MAX_SESSIONS_PER_KEY : EngineLimits.MAX_SESSIONS_PER_KEY);
    }

    private long findIdleSession(long key) {
        if (!isAtKeyLimit(key)) {
            return sessions.getDisconnected().findSession(hasOwnerKey(key), state.getSteadyMs(), this::isIdle);
        }
        long oldest = NO_RECORD;
        for (long session : sessions.listSessionsOfKey(key).toArray()) {
            if ((oldest == NO_RECORD
                            || DisconnectedSessions.getIdleTimeMs(session) < DisconnectedSessions.getIdleTimeMs(oldest))
                    && isIdle(session)) {
                oldest = session;
            }
        }
        return oldest;
    }

    /** Returns whether the session is disconnected, and its cancel-on-disconnect can have no further effect. */
    private boolean isIdle(long session) {
        long supersededTimeMs = SessionRecord.SUPERSEDED_TIME_MS.get(session);
        return SessionRecord.IS_CONNECTED.get(session) == 0
                && SessionRecord.IS_TIMER_ARMED.get(session) == 0
                && (supersededTimeMs == 0
                        || state.getSteadyMs() - supersededTimeMs > Connections.MAX_LATE_CANCEL_DELAY_MS)
                && !state.ownedOrders.hasInvalidatedOrdersOfSession(session);
    }

    /** Moves a listen key that only this session's register holds to its API key. */
    private void preserveListenKey(long session) {
        long key = sessions.findKey(SessionRecord.KEY_ID.get(session));
        if (SessionRecord.SLOT.get(session) == ListenKeyRegister.SLOT && LegacyListenKeys.isUnused(key)) {
            sessions.keys.prepareWrite(key);
            LegacyListenKeys.importRegister(state, key);
        }
    }
}
