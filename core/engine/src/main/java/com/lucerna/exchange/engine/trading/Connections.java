package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.KeyRecord;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.Sessions;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.wire.EventWriter;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.AbsenceInputDecoder;
import com.lucerna.exchange.protocol.sbe.DisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.KeyRevokedOutputEncoder;
import com.lucerna.exchange.protocol.sbe.LoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.SessionEndReason;
import com.lucerna.exchange.protocol.sbe.SessionEndedOutputEncoder;
import com.lucerna.exchange.protocol.sbe.TimedDisconnectInputDecoder;

/** Logins and disconnects. */
final class Connections {
    /** A client's next login is delayed as its disconnect was, so a delay up to this does not shorten the grace period. */
    private static final long TOLERATED_DISCONNECT_DELAY_MS = 1_000;

    /** By then a client that has logged in again relies on the orders that it has found open. */
    static final long MAX_LATE_CANCEL_DELAY_MS = 5_000;

    final ListenKeys listenKeys;

    private final ExchangeState state;
    private final Sessions sessions;
    private final SessionAllocator allocator;
    private final EventWriter events;
    private final LoginOutputEncoder loginOutput = new LoginOutputEncoder();
    private final SessionEndedOutputEncoder sessionEnded = new SessionEndedOutputEncoder();

    Connections(ExchangeState state, EventWriter events) {
        this.state = state;
        this.events = events;
        sessions = state.sessions;
        allocator = new SessionAllocator(state, OwnerKeyQuotas.MAX_SESSIONS);
        listenKeys = new ListenKeys(state, events);
    }

    /** Returns the session if {@code connectionId} is its present, connected connection, and otherwise no record. */
    long findConnectedSession(int sessionId, int connectionId) {
        long session = sessions.findSession(sessionId);
        boolean isPresent = session != NO_RECORD
                && isConnected(session)
                && SessionRecord.CONNECTION_ID.get(session) == connectionId;
        return isPresent ? session : NO_RECORD;
    }

    void logIn(LoginInputDecoder login, int subAccountId, int shardId) {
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
            acceptLogin(login, subAccountId, shardId, session);
        } else if (login.connectionNumber() <= connectionNumber) {
            beginLoginOutput(login, shardId, LoginStatus.STALE_CONNECTION).connectionNumber(connectionNumber);
        } else if (state.getRules().checksSubAccountAtLogin() && !canSelectAccount(key, subAccountId)) {
            beginLoginOutput(login, shardId, LoginStatus.UNKNOWN_SUB_ACCOUNT);
        } else {
            session = session == NO_RECORD ? allocator.allocateSession(key, login.slot()) : session;
            if (session == NO_RECORD) {
                beginLoginOutput(login, shardId, allocator.getRefusal(key));
            } else {
                connectSession(login, subAccountId, shardId, session);
            }
        }
    }

    private boolean canSelectAccount(long key, int subAccountId) {
        int accountId = KeyRecord.ACCOUNT_ID.get(key);
        return subAccountId == 0 || subAccountId == accountId || state.owners.ownsAccount(accountId, subAccountId);
    }

    void disconnectSession(DisconnectInputDecoder disconnect) {
        long session = findConnectedSession(disconnect.sessionId(), disconnect.connectionId());
        if (session != NO_RECORD) {
            markDisconnected(session, disconnect.isCleanLogout() == Flag.YES, 0);
        }
    }

    /** The timer may be due afterwards. */
    void disconnectSession(TimedDisconnectInputDecoder disconnect) {
        long nowMs = state.getRules().logsSteadyTime() ? state.getSteadyMs() : RuleClocks.getLatestMs(state.global);
        long delayMs = nowMs - Math.max(0, disconnect.timeMs());
        // The leader may have set the time before a step of the clocks.
        long stepMs = delayMs > TOLERATED_DISCONNECT_DELAY_MS ? state.unconfirmedStep.findStepWithin(delayMs) : 0;
        long usedGraceMs = delayMs - stepMs - TOLERATED_DISCONNECT_DELAY_MS;
        long session = findConnectedSession(disconnect.sessionId(), disconnect.connectionId());
        if (session == NO_RECORD) {
            cancelAfterLateLogin(disconnect, usedGraceMs);
            return;
        }
        markDisconnected(session, false, Math.max(0, usedGraceMs));
        if (stepMs > 0) {
            state.unconfirmedStep.backdateDisconnect(session);
        }
    }

    /** Cancels the orders from before a login that overtook this disconnect, if the grace period had ended by then. */
    private void cancelAfterLateLogin(TimedDisconnectInputDecoder disconnect, long usedGraceMs) {
        long session = sessions.findSession(disconnect.sessionId());
        if (session == NO_RECORD
                || SessionRecord.SUPERSEDED_TIME_MS.get(session) == 0
                || SessionRecord.CONNECTION_ID.get(session) - 1 != disconnect.connectionId()) {
            return;
        }
        long sinceLoginMs = state.getSteadyMs() - SessionRecord.SUPERSEDED_TIME_MS.get(session);
        if (sinceLoginMs > MAX_LATE_CANCEL_DELAY_MS
                || usedGraceMs < sinceLoginMs + GlobalRecord.DISCONNECT_GRACE_MS.get(state.global)) {
            return;
        }
        long lastOrderId = SessionRecord.SUPERSEDED_ORDER_ID.get(session);
        sessions.setSupersession(session, 0, 0);
        if (SessionRecord.HAS_SESSION_SCOPE.get(session) != 0) {
            state.ownedOrders.invalidateOrders(session, lastOrderId);
            return;
        }
        boolean sparesStops = SessionRecord.SPARES_STOPS.get(session) != 0;
        for (Market market : state.markets.getListedMarkets()) {
            long position = state.marginSettings.getTradingPosition(SessionRecord.ACCOUNT_ID.get(session), market.id);
            state.openOrders.voided.voidOrdersUpTo(
                    position, Sides.BUY, OrderReason.DISCONNECT, lastOrderId, sparesStops);
            state.openOrders.voided.voidOrdersUpTo(
                    position, Sides.SELL, OrderReason.DISCONNECT, lastOrderId, sparesStops);
        }
    }

    /**
     * Makes the disconnect timer due if the client itself reports an absence beyond the grace period, which a silent gateway
     * cannot. The login that follows makes every later copy of the input stale.
     */
    void recordAbsence(AbsenceInputDecoder absence) {
        long key = sessions.findKey(absence.keyId());
        long session = key == NO_RECORD ? NO_RECORD : sessions.findSessionOfKey(key, absence.slot());
        if (session != NO_RECORD
                && absence.connectionNumber() > SessionRecord.CONNECTION_NUMBER.get(session)
                && SessionRecord.CANCEL_ON_DISCONNECT.get(session) != 0
                && (isConnected(session) || SessionRecord.IS_TIMER_ARMED.get(session) != 0)
                && absence.durationMs() - TOLERATED_DISCONNECT_DELAY_MS
                        >= GlobalRecord.DISCONNECT_GRACE_MS.get(state.global)) {
            state.timers.disarmDisconnectTimer(session);
            state.timers.armDisconnectTimer(session, state.getSteadyMs());
        }
    }

    /** With a positive {@code usedGraceMs}, timers may be due afterwards. */
    void endSessionsOfShard(int shardId, long usedGraceMs) {
        for (long session : sessions.connected.listSessionsOfShard(shardId)) {
            endSession(session, SessionEndReason.GATEWAY_LOST, usedGraceMs);
        }
    }

    void endSessionsOfKey(long key) {
        for (long session : sessions.listSessionsOfKey(key).toArray()) {
            endSession(session, SessionEndReason.KEY_REVOKED, 0);
        }
    }

    /** Gateways keep the key on their disks, where it outlives the entries that a restore loses. */
    void reportRevocation(int keyId) {
        if (state.getRules().reportsRevocations()) {
            events.beginMessage(new KeyRevokedOutputEncoder(), OutputRecord.ROUTE_GATEWAY, OutputRecord.ALL_SHARDS)
                    .keyId(keyId);
        }
    }

    private void connectSession(LoginInputDecoder login, int subAccountId, int shardId, long session) {
        if (isConnected(session)) {
            emitSessionEnded(session, SessionEndReason.SUPERSEDED);
        }
        if (state.getRules().recordsSupersessions()
                && isConnected(session)
                && SessionRecord.CANCEL_ON_DISCONNECT.get(session) != 0) {
            sessions.setSupersession(session, state.getSteadyMs(), GlobalRecord.LAST_ORDER_ID.get(state.global));
        } else {
            sessions.setSupersession(session, 0, 0);
        }
        state.timers.disarmDisconnectTimer(session);
        sessions.table.prepareWrite(session);
        SessionRecord.CONNECTION_ID.add(session, 1);
        SessionRecord.CONNECTION_NUMBER.set(session, login.connectionNumber());
        SessionRecord.LOGIN_ID.set(session, login.loginId());
        sessions.setConnected(session, shardId);
        boolean canTrade = (SessionRecord.SCOPES.get(session) & KeyRecord.TRADE_SCOPE) != 0 && subAccountId == 0;
        SessionRecord.CANCEL_ON_DISCONNECT.set(
                session,
                canTrade || !state.getRules().requiresTradingForCancelOnDisconnect()
                        ? login.cancelOnDisconnectRaw()
                        : 0);
        acceptLogin(login, subAccountId, shardId, session);
    }

    private void acceptLogin(LoginInputDecoder login, int subAccountId, int shardId, long session) {
        int keyAccountId = SessionRecord.ACCOUNT_ID.get(session);
        int accountId = state.owners.ownsAccount(keyAccountId, subAccountId) ? subAccountId : keyAccountId;
        int ownerId = state.owners.getOwnerId(accountId);
        int listenKeyGeneration = listenKeys.refreshAtLogin(session);
        beginLoginOutput(login, shardId, LoginStatus.ACCEPTED)
                .position(GlobalRecord.POSITION.get(state.global))
                .listenKeyGeneration(listenKeyGeneration)
                .sessionId(SessionRecord.SESSION_ID.get(session))
                .connectionId(SessionRecord.CONNECTION_ID.get(session))
                .accountId(accountId)
                .ownerId(ownerId == accountId ? 0 : ownerId)
                .requestsPerSecond(AccountRecord.REQUESTS_PER_SECOND.get(state.accounts.getAccount(ownerId)))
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

    private void endSession(long session, SessionEndReason reason, long usedGraceMs) {
        if (isConnected(session)) {
            markDisconnected(session, false, usedGraceMs);
            emitSessionEnded(session, reason);
        }
    }

    private void markDisconnected(long session, boolean isClean, long usedGraceMs) {
        sessions.table.prepareWrite(session);
        sessions.setDisconnected(session, state.getRules().freesIdleSessions() ? state.getSteadyMs() : 0);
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
