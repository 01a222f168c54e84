package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.protocol.Messages.wrapDecoder;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.config.AcceptedSecrets;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AbsenceInputEncoder;
import com.lucerna.exchange.protocol.sbe.AccountChangedOutputDecoder;
import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.DisconnectInputEncoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.HelloEncoder;
import com.lucerna.exchange.protocol.sbe.KeyChangedOutputDecoder;
import com.lucerna.exchange.protocol.sbe.ListenKeyEndedEncoder;
import com.lucerna.exchange.protocol.sbe.LoginDecoder;
import com.lucerna.exchange.protocol.sbe.LoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginInputEncoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginReplyEncoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.ScopesEncoder;
import com.lucerna.exchange.protocol.sbe.SessionEndReason;
import com.lucerna.exchange.protocol.sbe.SessionEndedOutputDecoder;
import com.lucerna.exchange.protocol.sbe.SubAccountLoginInputEncoder;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Authenticates connections, and logs the start and end of each. */
final class SessionService {
    /** A login takes several steps of the leader, each of which can be late. If abandoned, it still ends its client's other connection. */
    private static final int ALLOWANCES_PER_LOGIN = 8;

    /** A login in the input queue. It outlives its connection, because its session must then be disconnected. */
    private record PendingLogin(ClientConnection client, long entry, LoginKind kind) {}

    private enum LoginKind {
        /** The client awaits the reply. */
        INITIAL,
        /** A repeat for a connection that is logged in. */
        REVALIDATION,
        /**
         * The client has left, and the login may have executed. Its entry now has the complement of its id and connection
         * number 0, so the engine changes nothing and reports the session's connection number.
         */
        PROBE,
        /** A repeat of a login that the probe showed to have executed, for the ids that its disconnect needs. */
        RECOVERY
    }

    private final Gateway gateway;
    private final ShardParts parts;
    private final PendingDisconnects disconnects;
    private final RandomGenerator random;
    private final Consumer<ClientConnection> releaseConnection;
    private final Map<Long, PendingLogin> loginsById = new HashMap<>();
    private final ArrayDeque<Long> loginIdsByAge = new ArrayDeque<>();

    /** The logins that await credit, and are not in the input queue yet. */
    private final SequencedSet<ClientConnection> heldLogins = new LinkedHashSet<>();

    private final LoginInputEncoder loginEncoder = new LoginInputEncoder();
    private final LoginReplyEncoder replyEncoder = new LoginReplyEncoder();
    private final DisconnectInputEncoder disconnectEncoder = new DisconnectInputEncoder();
    private final HelloEncoder helloEncoder = new HelloEncoder();
    private long nextLoginId;

    /** The entries of {@link #loginsById} that add no session. */
    private int revalidationCount;

    SessionService(
            Gateway gateway,
            ShardParts parts,
            PendingDisconnects disconnects,
            RandomGenerator random,
            Consumer<ClientConnection> releaseConnection) {
        this.gateway = gateway;
        this.parts = parts;
        this.disconnects = disconnects;
        this.random = random;
        this.releaseConnection = releaseConnection;
        nextLoginId = random.nextLong();
    }

    void sendHello(ClientConnection client, boolean hasFeedStall) {
        byte[] challenge = new byte[HelloEncoder.challengeLength()];
        random.nextBytes(challenge);
        client.challenge = challenge;
        parts.output()
                .send(
                        client,
                        parts.output()
                                .begin(helloEncoder)
                                .gatewayIndex(gateway.getIndex())
                                .historyId(gateway.getHistory().historyId())
                                .acceptsAbsence(Flag.YES)
                                .answersHeartbeats(Flag.YES)
                                .hasFeedStall(hasFeedStall ? Flag.YES : Flag.NO)
                                .putChallenge(challenge, 0, challenge.length));
    }

    /** Returns whether the login proves its key, and rejects it otherwise. */
    boolean authenticate(ClientConnection client, LoginDecoder login) {
        ProtocolException.checkField("cancelOnDisconnect", login.cancelOnDisconnectRaw(), 0, 1);
        ProtocolException.checkField("connectionNumber", login.connectionNumber(), 1, Long.MAX_VALUE);
        if (!isProofValid(client, login)) {
            rejectLogin(client, LoginStatus.BAD_PROOF, 0);
            return false;
        }
        client.link.markAuthenticated();
        // An SDK numbers its reconnects from the time of its first login, so this also ends the session of one that
        // reads no historyId.
        long minConnectionNumber = MILLISECONDS.toMicros(gateway.getHistory().restoredAtMs());
        if (login.connectionNumber() <= minConnectionNumber) {
            rejectLogin(client, LoginStatus.STALE_CONNECTION, minConnectionNumber);
            return false;
        }
        if (gateway.isRevokedBeforeRestore(login.keyId())) {
            rejectLogin(client, LoginStatus.UNKNOWN_KEY, 0);
            return false;
        }
        return true;
    }

    /** Lets a connection read one public key, which writes nothing to the log. */
    void prepareSecretRequest(ClientConnection client) {
        byte[] secret = gateway.getMasterSecrets().getSecrets().stream()
                .findFirst()
                .orElseThrow(() -> new ProtocolException("this gateway has no valid master secret"));
        client.keyDeriver = createKeyDeriver(secret);
        client.budget = Gateway.createObserverBudget(/* slot= */ 0, parts.getTimeNs());
    }

    void startSession(ClientConnection client, LoginDecoder login) {
        if (login.keyId() == Limits.OBSERVER_KEY_ID && !parts.clients().isDraining()) {
            client.state = ClientConnection.State.OBSERVING;
            client.budget = Gateway.createObserverBudget(login.slot(), parts.getTimeNs());
            sendAcceptance(client, login.connectionNumber());
            return;
        }
        long loginId = nextLoginId++;
        client.keyId = login.keyId();
        client.isKeyRevoked = gateway::isRevokedBeforeRestore;
        client.slot = login.slot();
        client.cancelsOnDisconnect = login.cancelOnDisconnect() == Flag.YES;
        client.loginInput = new byte[Messages.HEADER_BYTES + LoginInputEncoder.BLOCK_LENGTH];
        MessageWriter.beginMessage(loginEncoder, new UnsafeBuffer(client.loginInput), 0)
                .keyId(login.keyId())
                .slot(login.slot())
                .cancelOnDisconnect(login.cancelOnDisconnect())
                .connectionNumber(login.connectionNumber())
                .loginId(loginId);
        client.state = ClientConnection.State.LOGGING_IN;
        client.challenge = null;
        if (isExemptFromCredit(client) || isUnavailable(client) || (heldLogins.isEmpty() && hasLoginCredit())) {
            forwardLogin(client);
        } else if (heldLogins.size() < gateway.getSettings().maxConnections()) {
            heldLogins.add(client);
        } else {
            rejectLogin(client, LoginStatus.UNAVAILABLE, 0);
        }
    }

    /** The grace period of cancel-on-disconnect leaves no time to wait, and administration and prices have no limit. */
    private boolean isExemptFromCredit(ClientConnection client) {
        return client.cancelsOnDisconnect
                || client.keyId == Limits.ADMIN_KEY_ID
                || parts.clients().getShares().isKnownPrivilegedKey(client.keyId);
    }

    private boolean hasLoginCredit() {
        return loginsById.size() < parts.admission().getCredit().getMaxLoginCount();
    }

    private boolean isUnavailable(ClientConnection client) {
        return parts.admission().isMajorityLost()
                || parts.clients().isDraining()
                || !parts.queue().hasRoom()
                || !hasRoomForLogin(client);
    }

    private void forwardLogin(ClientConnection client) {
        if (isUnavailable(client)) {
            rejectLogin(client, LoginStatus.UNAVAILABLE, 0);
            return;
        }
        LoginInputDecoder login = decodeLoginInput(client);
        if (client.absenceMs > 0) {
            logAbsence(login, client.absenceMs);
        }
        logLogin(client, LoginKind.INITIAL);
        loginIdsByAge.add(login.loginId());
    }

    /** A refusal would cost the client another handshake, so a login without credit waits until its timeout. */
    private void forwardHeldLogins(long timeoutNs, long nowNs) {
        while (!heldLogins.isEmpty()) {
            if (hasLoginCredit() || isUnavailable(heldLogins.getFirst())) {
                forwardLogin(heldLogins.removeFirst());
            } else if (nowNs - heldLogins.getFirst().openTimeNs >= timeoutNs) {
                rejectLogin(heldLogins.removeFirst(), LoginStatus.UNAVAILABLE, 0);
            } else {
                return;
            }
        }
    }

    /** A revoked key passes {@link #authenticate}, so a login replaces a session only once the engine has accepted it. */
    private boolean hasRoomForLogin(ClientConnection client) {
        int excessCount = parts.clients().getSessionCount()
                + (loginsById.size() - revalidationCount)
                - gateway.getSettings().maxConnections();
        return excessCount < 0
                || (excessCount < InputQueue.MAX_EXCESS_LOGIN_COUNT
                        && parts.clients().getShares().canReplaceSession(client.keyId, client.slot));
    }

    private void logAbsence(LoginInputDecoder login, int durationMs) {
        AbsenceInputEncoder absence = parts.queue()
                .begin(new AbsenceInputEncoder())
                .keyId(login.keyId())
                .slot(login.slot())
                .connectionNumber(login.connectionNumber())
                .durationMs(durationMs);
        parts.queue().commit(absence, InputQueue.AWAITING_BARRIER, 0, parts.getTimeNs());
    }

    /** Repeats the connection's login, which the engine accepts without a change only while the session still stands. */
    void revalidateSession(ClientConnection client, boolean isAwaited) {
        // Held logins take all credit, so a connected session would get no fill for as long as they arrive.
        if (parts.queue().isHalfFull() || (!isAwaited && !hasLoginCredit())) {
            client.validatedLeaderChangeCount--;
        } else {
            logLogin(client, LoginKind.REVALIDATION);
        }
    }

    private static LoginInputDecoder decodeLoginInput(ClientConnection client) {
        return wrapDecoder(new LoginInputDecoder(), new UnsafeBuffer(requireNonNull(client.loginInput)), 0);
    }

    private void logLogin(ClientConnection client, LoginKind kind) {
        LoginInputDecoder login = decodeLoginInput(client);
        long loginId = login.loginId();
        if (!loginsById.containsKey(loginId)) {
            InputQueue queue = parts.queue();
            MessageEncoderFlyweight input = client.subAccountId == 0
                    ? queue.begin(loginEncoder)
                    : queue.begin(new SubAccountLoginInputEncoder()).subAccountId(client.subAccountId);
            input.buffer()
                    .putBytes(input.offset(), login.buffer(), Messages.HEADER_BYTES, LoginInputEncoder.BLOCK_LENGTH);
            long entry = queue.commit(input, InputQueue.AWAITING_LOGIN, 0, parts.getTimeNs());
            loginsById.put(loginId, new PendingLogin(client, entry, kind));
            revalidationCount += kind == LoginKind.REVALIDATION ? 1 : 0;
        }
    }

    private IntFunction<ApiKey> createKeyDeriver(byte[] masterSecret) {
        return keyId -> ApiKey.derive(masterSecret, keyId, gateway.getHistory().getKeyHistoryId(keyId));
    }

    private boolean isProofValid(ClientConnection client, LoginDecoder login) {
        byte[] proof = new byte[LoginDecoder.proofLength()];
        login.getProof(proof, 0, proof.length);
        byte[] challenge = requireNonNull(client.challenge);
        int messageOffset = login.offset() - Messages.HEADER_BYTES;
        AcceptedSecrets secrets = gateway.getMasterSecrets();
        // An extension checks its callers' keys itself, and its own sessions must outlast a rotation.
        boolean isExtension = client.link.isInProcess();
        for (byte[] secret : isExtension ? secrets.getSecretsSinceStart() : secrets.getSecrets()) {
            byte[] expected = createKeyDeriver(secret)
                    .apply(login.keyId())
                    .computeLoginProof(challenge, login.buffer(), messageOffset);
            if (MessageDigest.isEqual(proof, expected)) {
                client.isSecretRetired = () -> !isExtension && !secrets.isAccepted(secret);
                client.keyDeriver = createKeyDeriver(secret);
                return true;
            }
        }
        return false;
    }

    void rejectLogin(ClientConnection client, LoginStatus status, long connectionNumber) {
        if (client.state == ClientConnection.State.CLOSED) {
            return;
        }
        parts.metrics().failedLogins.increment();
        parts.output()
                .send(
                        client,
                        parts.output()
                                .begin(replyEncoder)
                                .status(status)
                                .connectionNumber(connectionNumber)
                                .timeMs(parts.cluster().getLogTimeMs()));
        releaseConnection.accept(client);
    }

    void onLoginOutput(LoginOutputDecoder login) {
        PendingLogin pending = loginsById.remove(login.loginId());
        if (pending == null) {
            onProbeOutput(login);
            return;
        }
        parts.queue().setState(pending.entry(), InputQueue.DONE);
        ClientConnection client = pending.client();
        if (pending.kind() == LoginKind.REVALIDATION) {
            revalidationCount--;
            if (login.status() != LoginStatus.ACCEPTED) {
                endSession(client, getEndReason(client, login));
            } else if (login.sessionId() != client.sessionId || login.connectionId() != client.connectionId) {
                // The engine had ended and freed the session, so the repeat has started another.
                enqueueDisconnect(login.sessionId(), login.connectionId(), /* isCleanLogout= */ true);
                endSession(client, SessionEndReason.GATEWAY_LOST);
            } else {
                gateway.setRateLimit(client.budgetAccountId, login.requestsPerSecond(), login.position());
                sendListenKeyEnd(client, login.listenKeyGeneration());
                parts.clients().confirmSession(client);
            }
            return;
        }
        if (login.status() != LoginStatus.ACCEPTED) {
            rejectLogin(client, login.status(), login.connectionNumber());
            return;
        }
        ClientConnection predecessor = parts.clients().findSession(login.sessionId());
        if (predecessor != null) {
            // The id of a freed session passes to another key or slot.
            boolean isSameSession = predecessor.keyId == client.keyId && predecessor.slot == client.slot;
            endSession(predecessor, isSameSession ? SessionEndReason.SUPERSEDED : SessionEndReason.GATEWAY_LOST);
        }
        client.sessionId = login.sessionId();
        client.connectionId = login.connectionId();
        if (client.state == ClientConnection.State.CLOSED) {
            logDisconnect(client, /* isCleanLogout= */ false);
        } else if (client.subAccountId != 0 && client.subAccountId != login.accountId()) {
            // From rules version 6 on, the engine refuses this login itself.
            logDisconnect(client, /* isCleanLogout= */ true);
            rejectLogin(client, LoginStatus.UNKNOWN_SUB_ACCOUNT, 0);
        } else {
            makeRoomForSession(login);
            acceptLogin(client, login);
        }
    }

    /** The login has taken its session, so it stays even beyond the limit. {@link #hasRoomForLogin} bounds that excess. */
    private void makeRoomForSession(LoginOutputDecoder login) {
        ClientConnection replaced =
                parts.clients().getSessionCount() < gateway.getSettings().maxConnections()
                        ? null
                        : parts.clients().getShares().selectReplacedSession(getOwnerId(login), (byte)
                                login.scopes().getRaw());
        if (replaced != null) {
            parts.clients()
                    .close(
                            replaced,
                            CloseReason.SESSION_LOST,
                            "the gateway is full, and this owner has too many connections");
        }
    }

    private static int getOwnerId(LoginOutputDecoder login) {
        return login.ownerId() == 0 ? login.accountId() : login.ownerId();
    }

    /** Keeps the login of a closing connection from taking its session later, when the client may be connected elsewhere. */
    void abandonLogin(ClientConnection client) {
        heldLogins.remove(client);
        long loginId = decodeLoginInput(client).loginId();
        PendingLogin pending = loginsById.remove(loginId);
        if (pending == null) {
            return;
        }
        if (hasLeftShard(pending)) {
            wrapEntry(pending).loginId(~loginId).connectionNumber(0);
            loginsById.put(loginId, new PendingLogin(client, pending.entry(), LoginKind.PROBE));
        } else {
            parts.queue().setState(pending.entry(), InputQueue.DONE);
        }
    }

    private void onProbeOutput(LoginOutputDecoder output) {
        long loginId = ~output.loginId();
        PendingLogin pending = loginsById.get(loginId);
        if (pending == null || pending.kind() != LoginKind.PROBE) {
            return;
        }
        long connectionNumber = decodeLoginInput(pending.client()).connectionNumber();
        if (output.connectionNumber() == connectionNumber) {
            // The next barrier finds the entry unanswered, and resends it.
            wrapEntry(pending).loginId(loginId).connectionNumber(connectionNumber);
            loginsById.put(loginId, new PendingLogin(pending.client(), pending.entry(), LoginKind.RECOVERY));
        } else {
            parts.queue().setState(pending.entry(), InputQueue.DONE);
            loginsById.remove(loginId);
        }
    }

    private LoginInputEncoder wrapEntry(PendingLogin pending) {
        return parts.queue().wrapEntry(loginEncoder, pending.entry());
    }

    private boolean hasLeftShard(PendingLogin pending) {
        return pending.entry() < parts.sender().getNeverSentPosition();
    }

    private static SessionEndReason getEndReason(ClientConnection client, LoginOutputDecoder refusal) {
        if (refusal.status() == LoginStatus.UNKNOWN_KEY) {
            return SessionEndReason.KEY_REVOKED;
        }
        return refusal.connectionNumber() > decodeLoginInput(client).connectionNumber()
                ? SessionEndReason.SUPERSEDED
                : SessionEndReason.GATEWAY_LOST;
    }

    /** Must precede the change of the connection's state to closed. */
    void releaseBudget(ClientConnection client) {
        if (client.budget != null
                && client.state != ClientConnection.State.OBSERVING
                && client.secretSignature == null) {
            gateway.getBudgets().releaseBudget(client.budgetAccountId, parts.getTimeNs());
        }
    }

    private void acceptLogin(ClientConnection client, LoginOutputDecoder login) {
        client.state = ClientConnection.State.ACTIVE;
        client.accountId = login.accountId();
        client.scopes = (byte) login.scopes().getRaw();
        client.budgetAccountId = getOwnerId(login);
        client.budget = gateway.getBudgets().acquireBudget(client.budgetAccountId, parts.getTimeNs());
        gateway.setRateLimit(client.budgetAccountId, login.requestsPerSecond(), login.position());
        // Otherwise each new connection could send one frame beyond the budget.
        client.chargeResumeBudget(1, parts.getTimeNs());
        client.loginSequence = login.lastSequence();
        client.lastForwardedSequence = login.lastSequence();
        parts.clients().addSession(client);
        sendAcceptance(client, login.connectionNumber());
        sendListenKeyEnd(client, login.listenKeyGeneration());
    }

    /** This notice and {@link #onKeyChanged} can be lost only with the leader's link, after which every session is revalidated. */
    void onAccountChanged(AccountChangedOutputDecoder change) {
        gateway.setRateLimit(change.accountId(), change.requestsPerSecond(), change.position());
    }

    void onKeyChanged(KeyChangedOutputDecoder change) {
        ClientConnection client = parts.clients().findConnection(change.sessionId(), change.connectionId());
        if (client != null) {
            sendListenKeyEnd(client, change.listenKeyGeneration());
        }
    }

    private void sendListenKeyEnd(ClientConnection client, int generation) {
        if (generation > 0) {
            parts.output()
                    .send(
                            client,
                            parts.output().begin(new ListenKeyEndedEncoder()).generation(generation));
        }
    }

    private void sendAcceptance(ClientConnection client, long connectionNumber) {
        parts.metrics().logins.increment();
        parts.output()
                .begin(replyEncoder)
                .status(LoginStatus.ACCEPTED)
                .accountId(client.accountId)
                .ownerId(client.budgetAccountId)
                .requestsPerSecond(
                        Math.clamp(client.getBudget().orders().getTokenCount(SECONDS.toNanos(1)), 0, Integer.MAX_VALUE))
                .windowSize(Limits.SESSION_WINDOW_SIZE)
                .connectionNumber(connectionNumber)
                .lastSequence(client.loginSequence)
                .timeMs(parts.cluster().getLogTimeMs())
                .requestTimeMs(parts.cluster().getRequestTimeMs());
        ScopesEncoder scopes = replyEncoder.scopes();
        scopes.buffer().putByte(scopes.offset(), client.scopes);
        parts.output().send(client, replyEncoder);
    }

    void onSessionEnded(SessionEndedOutputDecoder ended) {
        ClientConnection client = parts.clients().findConnection(ended.sessionId(), ended.connectionId());
        if (client != null) {
            endSession(client, ended.reason());
        }
    }

    private void endSession(ClientConnection client, SessionEndReason reason) {
        switch (reason) {
            case SUPERSEDED -> parts.clients().close(client, CloseReason.SUPERSEDED, "a later login took the session");
            case KEY_REVOKED -> parts.clients().close(client, CloseReason.KEY_REVOKED, "the API key was revoked");
            default -> parts.clients().close(client, CloseReason.SESSION_LOST, "the cluster ended the session");
        }
    }

    /** Logs the end of a connection. The engine ignores it if a later connection holds the session. */
    void logDisconnect(ClientConnection client, boolean isCleanLogout) {
        long entry = enqueueDisconnect(client.sessionId, client.connectionId, isCleanLogout);
        if (client.cancelsOnDisconnect && !isCleanLogout) {
            disconnects.addDisconnect(entry, client, parts.getTimeNs());
        }
    }

    private long enqueueDisconnect(int sessionId, int connectionId, boolean isCleanLogout) {
        parts.queue()
                .begin(disconnectEncoder)
                .sessionId(sessionId)
                .connectionId(connectionId)
                .isCleanLogout(isCleanLogout ? Flag.YES : Flag.NO);
        return parts.queue().commit(disconnectEncoder, InputQueue.AWAITING_BARRIER, 0, parts.getTimeNs());
    }

    /** Ends the logins that have waited too long. Only one that never left this shard can be refused. */
    void pollTimers(long nowNs) {
        long timeoutNs = MILLISECONDS.toNanos(gateway.getSettings().loginTimeoutMs());
        forwardHeldLogins(timeoutNs, nowNs);
        while (!loginIdsByAge.isEmpty()) {
            PendingLogin pending = loginsById.get(loginIdsByAge.getFirst());
            if (pending != null && pending.kind() == LoginKind.INITIAL) {
                long receiveTimeNs = parts.queue().getReceiveTimeNs(pending.entry());
                boolean isReplyExpected = hasLeftShard(pending)
                        && nowNs - receiveTimeNs
                                < ALLOWANCES_PER_LOGIN * parts.cluster().getLeaderAllowanceNs();
                if (nowNs - receiveTimeNs < timeoutNs
                        && (isReplyExpected || !parts.admission().isHoldExpired(receiveTimeNs, nowNs))) {
                    return;
                }
                if (hasLeftShard(pending)) {
                    parts.metrics().failedLogins.increment();
                    parts.sender().resetSilentLink(nowNs);
                    parts.clients()
                            .close(
                                    pending.client(),
                                    CloseReason.SESSION_LOST,
                                    "the cluster has not answered the login, which may have taken effect");
                } else {
                    rejectLogin(pending.client(), LoginStatus.UNAVAILABLE, 0);
                }
            }
            loginIdsByAge.removeFirst();
        }
    }
}
