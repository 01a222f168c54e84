package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.AbsenceInputDecoder;
import com.lucerna.exchange.protocol.sbe.DisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.IgnoreReason;
import com.lucerna.exchange.protocol.sbe.LoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.RequestsIgnoredOutputEncoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultEncoder;
import com.lucerna.exchange.protocol.sbe.ScopesDecoder;
import com.lucerna.exchange.protocol.sbe.SessionEndReason;
import com.lucerna.exchange.protocol.sbe.SessionEndedOutputEncoder;
import com.lucerna.exchange.protocol.sbe.TimedDisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.TimedShardLostInputDecoder;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Logins, disconnects, and the exactly-once execution of requests. */
final class Sessions {
    static final int MAX_SESSIONS_PER_KEY = 256;
    private static final int WINDOW_REDUCTION_RESULT_COUNT = 1 << 27;
    private static final int REDUCED_WINDOW_SIZE = 32;
    private static final long SEQUENCES_PER_MS = 65_536;
    private static final long MAX_CLOCK_MS = 1L << 45;

    /** Executes one command of a session's key. */
    interface CommandHandler {
        Outcome executeCommand(Session session, EncodedMessage command);
    }

    final ListenKeys listenKeys;

    private final ExchangeState state;
    private final EventWriter events;

    Sessions(ExchangeState state, EventWriter events) {
        this.state = state;
        this.events = events;
        listenKeys = new ListenKeys(state, events);
    }

    void handleLogin(int shardId, LoginInputDecoder login, int subAccountId) {
        ExchangeState.Key key = state.keys.get(login.keyId());
        if (key == null || state.revokedKeyIds.contains(key.id())) {
            refuseLogin(shardId, login, LoginStatus.UNKNOWN_KEY, 0);
            return;
        }
        List<Session> keySessions = state.sessions.stream()
                .filter(session -> session.key.id() == key.id())
                .toList();
        Session session = keySessions.stream()
                .filter(candidate -> candidate.slot == login.slot())
                .findAny()
                .orElseGet(() -> new Session(state.sessions.size() + 1, key, login.slot()));
        boolean isNew = session.id > state.sessions.size();
        boolean hasOwnerKey = state.ownership.hasOwnerKey(key.account().id);
        if (session.isConnected
                && session.connectionNumber == login.connectionNumber()
                && session.loginId == login.loginId()) {
            acceptLogin(shardId, session, subAccountId);
        } else if (login.connectionNumber() <= session.connectionNumber) {
            refuseLogin(shardId, login, LoginStatus.STALE_CONNECTION, session.connectionNumber);
        } else if (state.hasRules(RulesVersion.V6)
                && subAccountId != 0
                && subAccountId != selectAccount(key, subAccountId).id) {
            refuseLogin(shardId, login, LoginStatus.UNKNOWN_SUB_ACCOUNT, 0);
        } else if (isNew && keySessions.size() >= (hasOwnerKey ? 32 : MAX_SESSIONS_PER_KEY)) {
            boolean isPermanent =
                    !state.hasRules(RulesVersion.V6) || keySessions.stream().allMatch(other -> other.isConnected);
            replaceIdleSession(
                    shardId,
                    login,
                    subAccountId,
                    keySessions,
                    isPermanent ? LoginStatus.WRONG_SLOT : LoginStatus.UNAVAILABLE);
        } else if (session.id > (state.hasRules(RulesVersion.V5) ? 16_777_215 : 4_194_303)
                || (isNew && hasOwnerKey && session.id > 8_388_607)) {
            List<Session> candidates = state.sessions.stream()
                    .filter(other -> state.ownership.hasOwnerKey(other.key.account().id) == hasOwnerKey
                            && other.lastSequence + Limits.SESSION_WINDOW_SIZE <= getSequenceClock())
                    .toList();
            replaceIdleSession(shardId, login, subAccountId, candidates, LoginStatus.UNAVAILABLE);
        } else {
            if (isNew) {
                state.sessions.add(session);
            }
            connectSession(shardId, session, login, subAccountId);
            acceptLogin(shardId, session, subAccountId);
        }
    }

    private void replaceIdleSession(
            int shardId, LoginInputDecoder login, int subAccountId, List<Session> candidates, LoginStatus refusal) {
        Session freed = candidates.stream()
                .filter(candidate -> state.hasRules(RulesVersion.V6) && isIdle(candidate))
                .min(Comparator.<Session>comparingLong(candidate -> Math.max(
                                Math.min(candidate.disconnectTimeMs, MAX_CLOCK_MS),
                                Math.ceilDiv(candidate.lastSequence + Limits.SESSION_WINDOW_SIZE, SEQUENCES_PER_MS)))
                        .thenComparingInt(candidate -> candidate.id))
                .orElse(null);
        if (freed == null) {
            refuseLogin(shardId, login, refusal, 0);
            return;
        }
        var session = new Session(freed.id, Objects.requireNonNull(state.keys.get(login.keyId())), login.slot());
        session.connectionId = freed.connectionId;
        session.lastSequence = state.sessions.stream()
                .filter(other -> other.key.id() == login.keyId())
                .mapToLong(other -> other.lastSequence + Limits.SESSION_WINDOW_SIZE)
                .reduce(getSequenceClock(), Math::max);
        session.confirmedSequence = session.lastSequence;
        listenKeys.preserveRegister(freed);
        listOwnedOrders(freed).forEach(order -> order.sessionId = 0);
        state.sessions.set(freed.id - 1, session);
        connectSession(shardId, session, login, subAccountId);
        acceptLogin(shardId, session, subAccountId);
    }

    private long getSequenceClock() {
        return Math.clamp(state.steadyMs, 0, MAX_CLOCK_MS) * SEQUENCES_PER_MS;
    }

    private boolean isIdle(Session session) {
        return !session.isConnected
                && !state.timerDeadlinesMs.containsKey(new ExchangeState.TimerId(true, session.id, 0))
                && (session.supersededTimeMs == 0 || state.steadyMs > session.supersededTimeMs + 5_000)
                && listOwnedOrders(session).noneMatch(order -> order.isInvalidatedBySession);
    }

    private Stream<Order> listOwnedOrders(Session session) {
        return state.openOrders.values().stream().filter(order -> order.sessionId == session.id);
    }

    private Account selectAccount(ExchangeState.Key key, int subAccountId) {
        return subAccountId <= Limits.MAX_ACCOUNT_ID && state.ownership.getOwnerId(subAccountId) == key.account().id
                ? state.getAccount(subAccountId)
                : key.account();
    }

    private void connectSession(int shardId, Session session, LoginInputDecoder login, int subAccountId) {
        if (session.isConnected) {
            emitSessionEnded(session, SessionEndReason.SUPERSEDED);
        }
        boolean mayBeOverdue = state.hasRules(RulesVersion.V4) && session.isConnected && session.cancelsOnDisconnect;
        session.supersededTimeMs = mayBeOverdue ? state.steadyMs : 0;
        session.supersededOrderId = state.lastOrderId;
        session.connectionId++;
        session.shardId = shardId;
        session.connectionNumber = login.connectionNumber();
        session.loginId = login.loginId();
        session.isConnected = true;
        boolean isReader = subAccountId != 0 || !ScopesDecoder.trade(session.key.scopes());
        session.cancelsOnDisconnect =
                login.cancelOnDisconnect() == Flag.YES && !(isReader && state.hasRules(RulesVersion.V5));
        state.timerDeadlinesMs.remove(new ExchangeState.TimerId(true, session.id, 0));
    }

    private void refuseLogin(int shardId, LoginInputDecoder login, LoginStatus status, long connectionNumber) {
        events.emitRecord(
                OutputRecord.ROUTE_GATEWAY,
                shardId,
                events.beginMessage(new LoginOutputEncoder())
                        .loginId(login.loginId())
                        .status(status)
                        .connectionNumber(connectionNumber));
    }

    private void acceptLogin(int shardId, Session session, int subAccountId) {
        Account account = selectAccount(session.key, subAccountId);
        int ownerId = state.ownership.getOwnerId(account.id);
        int listenKeyGeneration = listenKeys.refreshAtLogin(session);
        LoginOutputEncoder output = events.beginMessage(new LoginOutputEncoder())
                .position(state.position)
                .listenKeyGeneration(listenKeyGeneration)
                .loginId(session.loginId)
                .status(LoginStatus.ACCEPTED)
                .sessionId(session.id)
                .connectionId(session.connectionId)
                .accountId(account.id)
                .ownerId(ownerId == account.id ? 0 : ownerId)
                .requestsPerSecond(state.getAccount(ownerId).requestsPerSecond)
                .connectionNumber(session.connectionNumber)
                .lastSequence(session.lastSequence);
        output.buffer().putByte(output.scopes().offset(), session.key.scopes());
        events.emitRecord(OutputRecord.ROUTE_GATEWAY, shardId, output);
    }

    private Optional<Session> findConnectedSession(int sessionId, int connectionId) {
        return Optional.of(sessionId)
                .filter(id -> Arithmetic.isInRange(id, 1, state.sessions.size()))
                .map(id -> state.sessions.get(id - 1))
                .filter(session -> session.isConnected && session.connectionId == connectionId);
    }

    void handleDisconnect(DisconnectInputDecoder input) {
        findConnectedSession(input.sessionId(), input.connectionId())
                .ifPresent(session -> disconnectSession(session, input.isCleanLogout() == Flag.YES, 0));
    }

    void handleDisconnect(TimedDisconnectInputDecoder input) {
        long nowMs = state.hasRules(RulesVersion.V5) ? state.steadyMs : state.latestMs;
        long delayMs = nowMs - Math.clamp(input.timeMs(), 0, nowMs);
        long stepMs = delayMs > 1_000 && delayMs >= state.unconfirmedStep.stepMs / 2 ? state.unconfirmedStep.stepMs : 0;
        long graceEndMs = state.steadyMs - (delayMs - stepMs) + 1_000 + state.disconnectGraceMs;
        for (Session session : state.sessions) {
            if (session.id == input.sessionId()
                    && session.connectionId == input.connectionId() + 1L
                    && session.supersededTimeMs != 0
                    && state.steadyMs <= session.supersededTimeMs + 5_000
                    && session.supersededTimeMs >= graceEndMs) {
                session.supersededTimeMs = 0;
                session.cancelOrders(session.supersededOrderId);
            }
        }
        findConnectedSession(input.sessionId(), input.connectionId()).ifPresent(session -> {
            disconnectSession(session, false, Math.clamp(delayMs - stepMs - 1_000, 0, state.disconnectGraceMs));
            if (stepMs > 0) {
                state.unconfirmedStep.backdateTimer(new ExchangeState.TimerId(true, session.id, 0));
            }
        });
    }

    void handleAbsence(AbsenceInputDecoder input) {
        for (Session session : state.sessions) {
            var timerId = new ExchangeState.TimerId(true, session.id, 0);
            boolean isCancelPending =
                    session.isConnected ? session.cancelsOnDisconnect : state.timerDeadlinesMs.containsKey(timerId);
            if (isCancelPending
                    && session.key.id() == input.keyId()
                    && session.slot == input.slot()
                    && session.connectionNumber < input.connectionNumber()
                    && input.durationMs() >= state.disconnectGraceMs + 1_000) {
                state.timerDeadlinesMs.put(timerId, state.steadyMs);
            }
        }
    }

    void handleShardLoss(TimedShardLostInputDecoder input) {
        endSessions(
                session -> session.shardId == input.shardId(),
                SessionEndReason.GATEWAY_LOST,
                Math.clamp(input.elapsedMs(), 0, state.disconnectGraceMs));
    }

    void endSessions(Predicate<Session> filter, SessionEndReason reason) {
        endSessions(filter, reason, 0);
    }

    private void endSessions(Predicate<Session> filter, SessionEndReason reason, long usedGraceMs) {
        for (Session session : state.sessions) {
            if (session.isConnected && filter.test(session)) {
                disconnectSession(session, false, usedGraceMs);
                emitSessionEnded(session, reason);
            }
        }
    }

    private void disconnectSession(Session session, boolean isCleanLogout, long usedGraceMs) {
        session.isConnected = false;
        session.disconnectTimeMs = state.hasRules(RulesVersion.V6) ? state.steadyMs : 0;
        if (session.cancelsOnDisconnect && !isCleanLogout) {
            state.timerDeadlinesMs.put(
                    new ExchangeState.TimerId(true, session.id, 0),
                    state.steadyMs + state.disconnectGraceMs - usedGraceMs);
            state.unconfirmedStep.recordArming(new ExchangeState.TimerId(true, session.id, 0));
        }
    }

    private void emitSessionEnded(Session session, SessionEndReason reason) {
        events.emitRecord(
                OutputRecord.ROUTE_GATEWAY,
                session.shardId,
                events.beginMessage(new SessionEndedOutputEncoder())
                        .sessionId(session.id)
                        .connectionId(session.connectionId)
                        .reason(reason));
    }

    void handleRequests(int shardId, RequestsInputDecoder input, CommandHandler handler) {
        Session session =
                findConnectedSession(input.sessionId(), input.connectionId()).orElse(null);
        if (session == null) {
            ignoreRequests(shardId, input, IgnoreReason.STALE_CONNECTION);
            return;
        }
        byte[] list = new byte[input.commandsLength()];
        input.getCommands(list, 0, list.length);
        List<EncodedMessage> commands = EncodedMessage.splitList(list).orElse(List.of());
        long firstSequence = input.firstSequence();
        if (!Arithmetic.isInRange(commands.size(), 1, Limits.MAX_COMMANDS_PER_FRAME)
                || !Arithmetic.isInRange(firstSequence, 1, 1L << 62)
                || input.skippedCount() < 0) {
            ignoreRequests(shardId, input, IgnoreReason.MALFORMED);
            return;
        }
        if (firstSequence > session.lastSequence && firstSequence - 1 - input.skippedCount() != session.lastSequence) {
            ignoreRequests(shardId, input, IgnoreReason.OUT_OF_ORDER);
            return;
        }
        long confirmedSequence = Math.max(session.confirmedSequence, firstSequence - 1 - input.unconfirmedCount());
        long newCount = LongStream.range(firstSequence, firstSequence + commands.size())
                .filter(sequence -> sequence > session.lastSequence)
                .count();
        int windowSize = state.hasRules(RulesVersion.V4) ? Limits.SESSION_WINDOW_SIZE : computeWindowSize();
        if (newCount > 0 && session.results.tailMap(confirmedSequence, false).size() + newCount > windowSize) {
            ignoreRequests(shardId, input, IgnoreReason.WINDOW_FULL);
            return;
        }
        session.confirmedSequence = confirmedSequence;
        session.results.headMap(confirmedSequence, true).clear();
        boolean isExpired = (input.expiresAtMs() < 0 && state.hasRules(RulesVersion.V5))
                ? state.steadyMs + state.requestOffsetMs + input.expiresAtMs() > 0
                : input.expiresAtMs() != 0 && state.latestMs > input.expiresAtMs();
        for (int index = 0; index < commands.size(); index++) {
            long sequence = firstSequence + index;
            state.workCount = 0;
            boolean isNew = sequence > session.lastSequence;
            session.lastSequence = Math.max(session.lastSequence, sequence);
            if (isNew && (!state.hasRules(RulesVersion.V4) || session.results.size() < computeWindowSize())) {
                Outcome outcome = isExpired
                        ? Outcome.createFromCode(ResultCode.EXPIRED, 0)
                        : handler.executeCommand(session, commands.get(index));
                session.results.put(
                        sequence,
                        new Session.StoredResult(
                                state.position, state.hasRules(RulesVersion.V3) ? state.nowMs : 0, outcome));
            }
            emitResult(shardId, session, sequence);
        }
    }

    private int computeWindowSize() {
        long storedCount =
                state.sessions.stream().mapToLong(other -> other.results.size()).sum();
        return storedCount < WINDOW_REDUCTION_RESULT_COUNT ? Limits.SESSION_WINDOW_SIZE : REDUCED_WINDOW_SIZE;
    }

    private void ignoreRequests(int shardId, RequestsInputDecoder input, IgnoreReason reason) {
        events.emitRecord(
                OutputRecord.ROUTE_GATEWAY,
                shardId,
                events.beginMessage(new RequestsIgnoredOutputEncoder())
                        .sessionId(input.sessionId())
                        .connectionId(input.connectionId())
                        .firstSequence(input.firstSequence())
                        .reason(reason));
    }

    private void emitResult(int shardId, Session session, long sequence) {
        ResultCode missingCode =
                sequence <= session.confirmedSequence ? ResultCode.RESULT_DISCARDED : ResultCode.NOT_EXECUTED;
        Session.StoredResult result = session.results.getOrDefault(
                sequence, new Session.StoredResult(0, 0, Outcome.createFromCode(missingCode, 0)));
        Outcome outcome = result.outcome();
        events.emitRecord(
                OutputRecord.ROUTE_GATEWAY,
                shardId,
                events.beginMessage(new ResultEncoder())
                        .sessionId(session.id)
                        .connectionId(session.connectionId)
                        .sequence(sequence)
                        .position(result.position())
                        .code(outcome.code())
                        .status(outcome.status())
                        .orderId(outcome.orderId())
                        .filledLots(outcome.filledLots())
                        .remainingLots(outcome.remainingLots())
                        .value(outcome.value())
                        .timeMs(result.timeMs())
                        .workCount(state.workCount)
                        .reason(outcome.reason())
                        .isRetry(outcome.retryFlag()));
    }
}
