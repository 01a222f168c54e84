package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.IdLimits;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.ListenKeyRegister;

/** Converts listen keys from and to the {@link ListenKeyRegister} of earlier rules versions. */
public final class LegacyListenKeys {
    private LegacyListenKeys() {}

    /** Raises a writable key's listen key to its register. A gateway of an earlier release still writes that under later rules. */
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

    /** Moves every listen key to its register, so that a return to earlier rules neither ends nor revives one. */
    static void exportRegisters(ExchangeState state) {
        Sessions sessions = state.sessions;
        for (int sessionId = sessions.getSessionCount(); sessionId >= 1; sessionId--) {
            long key = sessions.findKey(SessionRecord.KEY_ID.get(sessions.findSession(sessionId)));
            long expiryMs = KeyRecord.LISTEN_KEY_EXPIRY_MS.get(key);
            int generation = KeyRecord.LISTEN_KEY_GENERATION.get(key);
            if (generation != 0 || expiryMs != 0) {
                raiseRegister(
                        state,
                        key,
                        new ListenKeyRegister(
                                generation, expiryMs == 0 ? 0 : expiryMs - state.getSteadyMs() + state.getNowMs()));
                sessions.keys.prepareWrite(key);
                KeyRecord.LISTEN_KEY_GENERATION.set(key, 0);
                KeyRecord.LISTEN_KEY_EXPIRY_MS.set(key, 0);
            }
        }
    }

    /** If a limit prevents the register's session, it also prevents each login by which a gateway checks that listen key. */
    private static void raiseRegister(ExchangeState state, long key, ListenKeyRegister register) {
        Sessions sessions = state.sessions;
        long session = sessions.findSessionOfKey(key, ListenKeyRegister.SLOT);
        if (session == NO_RECORD) {
            if (KeyRecord.SESSION_COUNT.get(key) >= EngineLimits.MAX_SESSIONS_PER_KEY
                    || sessions.getSessionCount() >= IdLimits.BEFORE_V5.maxSessionCount()) {
                return;
            }
            session = sessions.createSession(key, ListenKeyRegister.SLOT);
        }
        sessions.table.prepareWrite(session);
        SessionRecord.CONNECTION_NUMBER.set(
                session, Math.max(SessionRecord.CONNECTION_NUMBER.get(session), register.encodeNumber()));
    }
}
