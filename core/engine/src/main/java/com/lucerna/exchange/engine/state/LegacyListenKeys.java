package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.IdLimits;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.ListenKeyRegister;

/**
 * Converts listen keys from and to the {@link ListenKeyRegister} of earlier rules versions. A gateway of release b9a7f895
 * reads and writes that register under later rules too.
 */
public final class LegacyListenKeys {
    private LegacyListenKeys() {}

    /** Raises a writable key's listen key to its register, if it has one. */
    public static void importRegister(ExchangeState state, long key) {
        long session = state.sessions.findSessionOfKey(key, ListenKeyRegister.SLOT);
        if (session == NO_RECORD) {
            return;
        }
        var register = ListenKeyRegister.decodeNumber(SessionRecord.CONNECTION_NUMBER.get(session));
        long remainingMs = Math.clamp(register.expiryMs() - state.getNowMs(), 0, Limits.LISTEN_KEY_LIFETIME_MS);
        long expiryMs = register.expiryMs() == 0 ? 0 : state.getSteadyMs() + remainingMs;
        int generation = KeyRecord.LISTEN_KEY_GENERATION.get(key);
        if (register.generation() > generation
                || (register.generation() == generation && expiryMs > KeyRecord.LISTEN_KEY_EXPIRY_MS.get(key))) {
            KeyRecord.LISTEN_KEY_GENERATION.set(key, register.generation());
            KeyRecord.LISTEN_KEY_EXPIRY_MS.set(key, expiryMs);
        }
    }

    /** Raises a key's register, if it has one, to its listen key. */
    public static void exportRegister(ExchangeState state, long key) {
        long session = state.sessions.findSessionOfKey(key, ListenKeyRegister.SLOT);
        if (session == NO_RECORD || isUnused(key)) {
            return;
        }
        long expiryMs = KeyRecord.LISTEN_KEY_EXPIRY_MS.get(key);
        var register = new ListenKeyRegister(
                KeyRecord.LISTEN_KEY_GENERATION.get(key),
                expiryMs == 0 ? 0 : expiryMs - state.getSteadyMs() + state.getNowMs());
        state.sessions.table.prepareWrite(session);
        SessionRecord.CONNECTION_NUMBER.set(
                session, Math.max(SessionRecord.CONNECTION_NUMBER.get(session), register.encodeNumber()));
    }

    /** Returns whether the key's own fields have never held a listen key since the last change to rules that store them. */
    public static boolean isUnused(long key) {
        return KeyRecord.LISTEN_KEY_GENERATION.get(key) == 0 && KeyRecord.LISTEN_KEY_EXPIRY_MS.get(key) == 0;
    }

    /** Moves every listen key to its register, so that a return to earlier rules neither ends nor revives one. */
    static void exportRegisters(ExchangeState state) {
        Sessions sessions = state.sessions;
        for (int sessionId = sessions.getSessionCount(); sessionId >= 1; sessionId--) {
            long key = sessions.findKey(SessionRecord.KEY_ID.get(sessions.findSession(sessionId)));
            if (!isUnused(key)) {
                createRegisterIfAbsent(sessions, key);
                exportRegister(state, key);
                sessions.keys.prepareWrite(key);
                KeyRecord.LISTEN_KEY_GENERATION.set(key, 0);
                KeyRecord.LISTEN_KEY_EXPIRY_MS.set(key, 0);
            }
        }
    }

    /** If a limit prevents the register's session, it also prevents each login by which a gateway checks that listen key. */
    private static void createRegisterIfAbsent(Sessions sessions, long key) {
        if (sessions.findSessionOfKey(key, ListenKeyRegister.SLOT) == NO_RECORD
                && KeyRecord.SESSION_COUNT.get(key) < EngineLimits.MAX_SESSIONS_PER_KEY
                && sessions.getSessionCount() < IdLimits.BEFORE_V5.maxSessionCount()) {
            var _ = sessions.createSession(key, ListenKeyRegister.SLOT);
        }
    }
}
