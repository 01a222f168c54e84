package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.EngineLimits;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.KeyRecord;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.Sessions;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.DisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.LoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.SessionEndReason;
import com.lucerna.exchange.protocol.sbe.SessionEndedOutputEncoder;
import com.lucerna.exchange.protocol.sbe.TimedDisconnectInputDecoder;

/** Logins and disconnects. */
final class Connections {
    /** A client's next login is delayed as its disconnect was, so a delay up to this does not shorten the grace period. */
    private static final long TOLERATED_DISCONNECT_DELAY_MS = 1_000;

    private final ExchangeState state;
    private final Sessions sessions;
    private final EventWriter events;
    private final LoginOutputEncoder loginOutput = new LoginOutputEncoder();
    private final SessionEndedOutputEncoder sessionEnded = new SessionEndedOutputEncoder();

    Connections(ExchangeState state, EventWriter events) {
        this.state = state;
        this.events = events;
        sessions = state.sessions;
    }

    /** Returns the session if {@code connectionId} is its present, connected connection, and otherwise no record. */
    long findConnectedSession(int sessionId, int connectionId) {
        long session = sessions.findSession(sessionId);
        boolean isPresent = session != NO_RECORD
                && isConnected(session)
                && SessionRecord.CONNECTION_ID.get(session) == connectionId;
        return isPresent ? session : NO_RECORD;
    }

    void logIn(LoginInputDecoder login, int shardId) {
        long key = sessions.findKey(login.keyId());
        if (key == NO_RECORD || KeyRecord.IS_REVOKED.get(key) != 0) {
            beginLoginOutput(login, shardId, LoginStatus.UNKNOWN_KEY);
            return;
        }
        long session = sessions.findSessionOfKey(key, login.slot());
        long connectionNumber = session == NO_RECORD ? 0 : SessionRecord.CONNECTION_NUMBER.get(session);
        boolean isRepeat = session != NO_RECORD
                && isConnected(session)
                && login.connectionNumber() == connectionNumber
                && login.loginId() == SessionRecord.LOGIN_ID.get(session);
        if (isRepeat) {
            acceptLogin(login, shardId, session);
        } else if (login.connectionNumber() <= connectionNumber) {
            beginLoginOutput(login, shardId, LoginStatus.STALE_CONNECTION).connectionNumber(connectionNumber);
        } else if (session == NO_RECORD && KeyRecord.SESSION_COUNT.get(key) >= EngineLimits.MAX_SESSIONS_PER_KEY) {
            beginLoginOutput(login, shardId, LoginStatus.WRONG_SLOT);
        } else if (session == NO_RECORD && sessions.getSessionCount() >= EngineLimits.MAX_ID) {
            beginLoginOutput(login, shardId, LoginStatus.UNAVAILABLE);
        } else {
            connectSession(login, shardId, session == NO_RECORD ? sessions.createSession(key, login.slot()) : session);
        }
    }

    void disconnectSession(DisconnectInputDecoder disconnect) {
        long session = findConnectedSession(disconnect.sessionId(), disconnect.connectionId());
        if (session != NO_RECORD) {
            markDisconnected(session, disconnect.isCleanLogout() == Flag.YES, 0);
        }
    }

    /** The timer may be due afterwards. */
    void disconnectSession(TimedDisconnectInputDecoder disconnect) {
        long session = findConnectedSession(disconnect.sessionId(), disconnect.connectionId());
        if (session != NO_RECORD) {
            long latestMs = RuleClocks.getLatestMs(state.global);
            long delayMs = latestMs - Math.max(0, disconnect.timeMs());
            // A gateway learns of a step of the clocks late, so its time may be from before the step.
            long stepMs = delayMs > TOLERATED_DISCONNECT_DELAY_MS ? state.unconfirmedStep.findStepWithin(delayMs) : 0;
            markDisconnected(
                    session,
                    false,
                    Math.max(delayMs - stepMs, TOLERATED_DISCONNECT_DELAY_MS) - TOLERATED_DISCONNECT_DELAY_MS);
            if (stepMs > 0) {
                state.unconfirmedStep.backdateDisconnect(session);
            }
        }
    }

    void endSessionsOfShard(int shardId) {
        for (int sessionId = 1; sessionId <= sessions.getSessionCount(); sessionId++) {
            long session = sessions.table.getRecord(sessionId);
            if (SessionRecord.SHARD_ID.get(session) == shardId) {
                endSession(session, SessionEndReason.GATEWAY_LOST);
            }
        }
    }

    void endSessionsOfKey(long key) {
        long session = KeyRecord.SESSIONS.findFirst(sessions.table.getAddress(), key);
        for (; session != NO_RECORD; session = KeyRecord.SESSIONS.findNext(sessions.table.getAddress(), session)) {
            endSession(session, SessionEndReason.KEY_REVOKED);
        }
    }

    private void connectSession(LoginInputDecoder login, int shardId, long session) {
        if (isConnected(session)) {
            emitSessionEnded(session, SessionEndReason.SUPERSEDED);
        }
        state.timers.disarmDisconnectTimer(session);
        sessions.table.prepareWrite(session);
        SessionRecord.CONNECTION_ID.add(session, 1);
        SessionRecord.CONNECTION_NUMBER.set(session, login.connectionNumber());
        SessionRecord.LOGIN_ID.set(session, login.loginId());
        sessions.setConnected(session, true);
        SessionRecord.SHARD_ID.set(session, shardId);
        SessionRecord.CANCEL_ON_DISCONNECT.set(session, login.cancelOnDisconnectRaw());
        acceptLogin(login, shardId, session);
    }

    private void acceptLogin(LoginInputDecoder login, int shardId, long session) {
        int accountId = SessionRecord.ACCOUNT_ID.get(session);
        beginLoginOutput(login, shardId, LoginStatus.ACCEPTED)
                .sessionId(SessionRecord.SESSION_ID.get(session))
                .connectionId(SessionRecord.CONNECTION_ID.get(session))
                .accountId(accountId)
                .requestsPerSecond(AccountRecord.REQUESTS_PER_SECOND.get(state.accounts.getAccount(accountId)))
                .connectionNumber(SessionRecord.CONNECTION_NUMBER.get(session))
                .lastSequence(SessionRecord.LAST_SEQUENCE.get(session));
        loginOutput.buffer().putByte(loginOutput.offset() + LoginOutputEncoder.scopesEncodingOffset(), (byte)
                SessionRecord.SCOPES.get(session));
    }

    private LoginOutputEncoder beginLoginOutput(LoginInputDecoder login, int shardId, LoginStatus status) {
        return events.beginMessage(loginOutput, OutputRecord.ROUTE_GATEWAY, shardId)
                .loginId(login.loginId())
                .status(status);
    }

    private void endSession(long session, SessionEndReason reason) {
        if (isConnected(session)) {
            markDisconnected(session, false, 0);
            emitSessionEnded(session, reason);
        }
    }

    private void markDisconnected(long session, boolean isClean, long usedGraceMs) {
        sessions.table.prepareWrite(session);
        sessions.setConnected(session, false);
        if (!isClean && SessionRecord.CANCEL_ON_DISCONNECT.get(session) != 0) {
            state.timers.armDisconnectTimer(
                    session,
                    state.getSteadyMs()
                            + Math.max(0, GlobalRecord.DISCONNECT_GRACE_MS.get(state.global) - usedGraceMs));
            state.unconfirmedStep.recordDisconnect(session);
        }
    }

    private void emitSessionEnded(long session, SessionEndReason reason) {
        events.beginMessage(sessionEnded, OutputRecord.ROUTE_GATEWAY, SessionRecord.SHARD_ID.get(session))
                .sessionId(SessionRecord.SESSION_ID.get(session))
                .connectionId(SessionRecord.CONNECTION_ID.get(session))
                .reason(reason);
    }

    private static boolean isConnected(long session) {
        return SessionRecord.IS_CONNECTED.get(session) != 0;
    }
}
