package com.lucerna.exchange.engine.trading;

import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.KeyRecord;
import com.lucerna.exchange.engine.state.LegacyListenKeys;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.Sessions;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.ListenKeyRegister;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.KeyChangedOutputEncoder;
import com.lucerna.exchange.protocol.sbe.ListenKeyAction;
import com.lucerna.exchange.protocol.sbe.ResultCode;

/** The listen key of each API key. Its generation never falls, and each rise is reported to the key's sessions of the web API. */
final class ListenKeys {
    private final ExchangeState state;
    private final Sessions sessions;
    private final EventWriter events;
    private final KeyChangedOutputEncoder keyChanged = new KeyChangedOutputEncoder();

    ListenKeys(ExchangeState state, EventWriter events) {
        this.state = state;
        this.events = events;
        sessions = state.sessions;
    }

    ResultCode updateListenKey(long session, ListenKeyAction action, CommandResult result) {
        long key = refreshKey(session);
        // The first use issues generation 0, whose token may come from a release that stored no listen keys.
        if (LegacyListenKeys.isUnused(key)) {
            startLifetime(key);
        }
        if (action == ListenKeyAction.CREATE || (action == ListenKeyAction.RENEW && isIssued(key))) {
            startLifetime(key);
        } else if (action == ListenKeyAction.DELETE && isIssued(key)) {
            endGeneration(key);
        }
        LegacyListenKeys.exportRegister(state, key);
        result.describeListenKey(
                KeyRecord.LISTEN_KEY_GENERATION.get(key),
                isIssued(key) ? KeyRecord.LISTEN_KEY_EXPIRY_MS.get(key) - state.getSteadyMs() : 0);
        return ResultCode.OK;
    }

    /** Returns the {@code listenKeyGeneration} of an accepted login. */
    int refreshAtLogin(long session) {
        return state.getRules().storesListenKeys() && Limits.isWebSlot(SessionRecord.SLOT.get(session))
                ? KeyRecord.LISTEN_KEY_GENERATION.get(refreshKey(session))
                : 0;
    }

    /** Returns the writable key of {@code session}, whose listen key is then either valid or not issued. */
    private long refreshKey(long session) {
        long key = sessions.findKey(SessionRecord.KEY_ID.get(session));
        sessions.keys.prepareWrite(key);
        int previousGeneration = KeyRecord.LISTEN_KEY_GENERATION.get(key);
        // Only a login on its slot writes the register. Importing its Unix time again could extend the expiry.
        if (LegacyListenKeys.isUnused(key) || SessionRecord.SLOT.get(session) == ListenKeyRegister.SLOT) {
            LegacyListenKeys.importRegister(state, key);
        }
        if (isIssued(key) && KeyRecord.LISTEN_KEY_EXPIRY_MS.get(key) <= state.getSteadyMs()) {
            endGeneration(key);
        } else if (KeyRecord.LISTEN_KEY_GENERATION.get(key) != previousGeneration) {
            notifySessions(key);
        }
        LegacyListenKeys.exportRegister(state, key);
        return key;
    }

    private static boolean isIssued(long key) {
        return KeyRecord.LISTEN_KEY_EXPIRY_MS.get(key) != 0;
    }

    private void startLifetime(long key) {
        KeyRecord.LISTEN_KEY_EXPIRY_MS.set(key, state.getSteadyMs() + Limits.LISTEN_KEY_LIFETIME_MS);
    }

    private void endGeneration(long key) {
        KeyRecord.LISTEN_KEY_GENERATION.add(key, 1);
        KeyRecord.LISTEN_KEY_EXPIRY_MS.set(key, 0);
        notifySessions(key);
    }

    private void notifySessions(long key) {
        for (long session : sessions.listSessionsOfKey(key).toArray()) {
            if (SessionRecord.IS_CONNECTED.get(session) != 0 && Limits.isWebSlot(SessionRecord.SLOT.get(session))) {
                events.beginMessage(keyChanged, OutputRecord.ROUTE_GATEWAY, SessionRecord.SHARD_ID.get(session))
                        .sessionId(SessionRecord.SESSION_ID.get(session))
                        .connectionId(SessionRecord.CONNECTION_ID.get(session))
                        .listenKeyGeneration(KeyRecord.LISTEN_KEY_GENERATION.get(key));
            }
        }
    }
}
