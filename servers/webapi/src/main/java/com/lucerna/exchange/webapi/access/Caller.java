package com.lucerna.exchange.webapi.access;

import com.lucerna.exchange.client.PublicKeyState;
import com.lucerna.exchange.config.AcceptedSecrets;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.transport.fairness.SourceQuota;
import com.lucerna.exchange.webapi.call.ApiCall;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.session.CallSequencer;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.agrona.concurrent.EpochClock;
import org.jspecify.annotations.Nullable;

/**
 * The peer of one connection, and the limits that apply to it. They count it under its address until one of its API
 * keys has logged in, and under that key's owner until the key's session ends. Used only on the connection's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel cannot usefully fail.
public final class Caller {
    private static final int MAX_ANONYMOUS_QUEUED_BYTES = 1 << 20;
    private static final int MAX_QUEUED_BYTES = 4 << 20;
    private static final long READ_PAUSE_MS = 500;
    /** For a connection's first call, whose owner is not known yet. The limit on new connections bounds them. */
    private static final int FREE_SIGNATURE_CHECK_COUNT = 2;

    private static final long SECRET_CHECK_PERIOD_MS = 500;

    private final Policy policy;
    private final Channel channel;
    private final Authenticator authenticator;
    private final InputGate input;
    private final OverheadLimiter.Counter overhead;
    private final Consumer<String> evictionHandler;
    private final Map<Integer, CallSequencer> sequencersByKeyId = new HashMap<>();
    private final Map<Integer, CallSequencer> listenKeySequencersByKeyId = new HashMap<>();
    private final Object address;
    private volatile Object source;

    /** Of the key by which the connection spends an owner's budgets. */
    private BooleanSupplier isSessionOpen = () -> true;

    /** Spares a repeated call the lock of all keys' owners. */
    private @Nullable BooleanSupplier lastAttachedSession;

    private int lastAttachedKeyId;
    private boolean hasOwnerBudget;
    private boolean hasKey;
    private int freeSignatureCheckCount = FREE_SIGNATURE_CHECK_COUNT;

    private record OwnerSource(int ownerId) {}

    /** What all connections of a gateway share. */
    public record Policy(
            AcceptedSecrets masterSecrets,
            ExchangeHistory history,
            EpochClock clock,
            SourceQuota<Channel> connections,
            AnonymousCallLimiter anonymousCalls,
            AnonymousCallLimiter newConnections,
            AnonymousCallLimiter signatureChecks,
            KeyOwners keyOwners,
            ByteRateLimiter inputBeforeLogin,
            OverheadLimiter overhead) {}

    /** @param evictionHandler gets the reason, and must close the connection and start no more of its calls */
    public Caller(Policy policy, Channel channel, Object source, Consumer<String> evictionHandler) {
        this.evictionHandler = evictionHandler;
        overhead = policy.overhead().createCounter();
        this.policy = policy;
        this.channel = channel;
        authenticator = new Authenticator(
                policy.masterSecrets(), policy.history(), this::tryChargeSignatureCheck, policy.clock());
        input = new InputGate(channel, this::detachOwnerIfSessionEnded);
        address = source;
        this.source = source;
        limitOutput(MAX_ANONYMOUS_QUEUED_BYTES);
    }

    public InputGate getInput() {
        return input;
    }

    public CallSequencer getSequencer(ApiKey key) {
        return sequencersByKeyId.computeIfAbsent(key.keyId(), _ -> new CallSequencer());
    }

    public CallSequencer getListenKeySequencer(ApiKey key) {
        return listenKeySequencersByKeyId.computeIfAbsent(key.keyId(), _ -> new CallSequencer());
    }

    public long getHistoryId() {
        return policy.history().historyId();
    }

    /** Any thread may call it. */
    public boolean isConnected() {
        return channel.isActive();
    }

    public Object getSource() {
        return source;
    }

    public ApiKey authenticateCall(ApiCall call, boolean isSigned) {
        return attachKey(authenticator.authenticateCall(call, isSigned));
    }

    public ApiKey authenticateCancel(ApiCall call) {
        return attachKey(authenticator.authenticateCancel(call));
    }

    /** Returns the web key of {@code key} if that has signed {@code call}. Any thread may call it. */
    public String issueWebKey(ApiCall call, PublicKeyState key) {
        return authenticator.issueWebKey(call, key);
    }

    /** Returns the derivation of other keys, by id, from the master secret of the authenticated {@code key}. */
    public IntFunction<ApiKey> createKeyDeriver(ApiKey key) {
        return authenticator.createKeyDeriver(key);
    }

    /** Checks that the token is authentic. It may have expired, so the connection does not count under its key yet. */
    public ListenKey authenticateListener(String token) {
        return authenticator.authenticateListener(token, getHistoryId());
    }

    /** Runs {@code action} if the master secret of the listen key {@code token} is retired while {@code isInUse} holds. */
    public void watchListenKey(String token, BooleanSupplier isInUse, Runnable action) {
        checkListenKey(token, List.of(), isInUse, action);
    }

    private void checkListenKey(String token, List<byte[]> checkedSecrets, BooleanSupplier isInUse, Runnable action) {
        if (!isInUse.getAsBoolean()) {
            return;
        }
        List<byte[]> secrets = policy.masterSecrets().getSecrets();
        try {
            if (secrets.isEmpty() || !secrets.equals(checkedSecrets)) {
                authenticateListener(token);
            }
            channel.eventLoop()
                    .schedule(
                            () -> checkListenKey(token, secrets, isInUse, action),
                            SECRET_CHECK_PERIOD_MS,
                            TimeUnit.MILLISECONDS);
        } catch (ApiException _) {
            action.run();
        }
    }

    public ApiKey attachKey(ApiKey key) {
        if (!hasKey) {
            hasKey = true;
            // A revoked key passes the check of its signature, and never logs in.
            limitInputUntilLogin();
            limitOutput(MAX_QUEUED_BYTES);
        }
        return key;
    }

    public void limitInputUntilLogin() {
        input.setBudgetIfAbsent(policy.inputBeforeLogin());
    }

    /** Counts the connection under the first {@code ownerId} other than 0, while {@code isOpen} holds. Any thread may call it. */
    public synchronized void attachOwner(int keyId, int ownerId, BooleanSupplier isOpen) {
        if (ownerId == 0) {
            return;
        }
        if (keyId != lastAttachedKeyId || !isOpen.equals(lastAttachedSession)) {
            lastAttachedKeyId = keyId;
            lastAttachedSession = isOpen;
            policy.keyOwners().addKey(keyId, ownerId, isOpen);
        }
        if (!(source instanceof OwnerSource)) {
            source = new OwnerSource(ownerId);
            isSessionOpen = isOpen;
            policy.connections().moveItem(source, channel);
        }
    }

    /** Charges later bytes to {@code inputBudget} while {@code isOpen} holds. Call it only for a signed call, on any thread. */
    public synchronized void attachInputBudget(ByteRateLimiter inputBudget, BooleanSupplier isOpen) {
        if (hasOwnerBudget) {
            // A proxy's connection serves many owners.
            input.switchBudget(inputBudget);
        } else {
            input.setBudget(inputBudget);
        }
        hasOwnerBudget = true;
        isSessionOpen = isOpen;
    }

    /** Without its session nothing would report the key's revocation, so the connection counts as a new one. */
    private synchronized void detachOwnerIfSessionEnded() {
        if (!isSessionOpen.getAsBoolean()) {
            isSessionOpen = () -> true;
            hasOwnerBudget = false;
            hasKey = false;
            source = address;
            policy.connections().moveItem(source, channel);
            input.switchBudget(null);
        }
    }

    /**
     * Charges the key's owner, because a proxy's connection serves many, or the address if the key has no session. An owner key has a
     * share apart from the keys that it may have to revoke.
     */
    private boolean tryChargeSignatureCheck(int keyId) {
        if (freeSignatureCheckCount > 0) {
            freeSignatureCheckCount--;
            return true;
        }
        OptionalInt ownerId = policy.keyOwners().findOwnerId(keyId);
        Object keySource = ownerId.isPresent() ? new OwnerSource(ownerId.getAsInt()) : address;
        return policy.signatureChecks().tryAcquire(List.of(keySource, Limits.isOwnerKeyId(keyId)), 1);
    }

    private void limitOutput(int maxQueuedBytes) {
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(maxQueuedBytes / 2, maxQueuedBytes));
    }

    /** Throws if the call is over the limit. An anonymous connection is then not read for a while. */
    public void chargeAnonymousCall(int weight) {
        if (!policy.anonymousCalls().tryAcquire(source, weight)) {
            if (!hasKey && channel.config().isAutoRead()) {
                input.pauseInput();
                channel.eventLoop().schedule(input::resumeInput, READ_PAUSE_MS, TimeUnit.MILLISECONDS);
            }
            throw new ApiException(
                    ApiException.TOO_MANY_REQUESTS,
                    "Too many calls without a valid API key from this address; use the streams.");
        }
    }

    /** Charges a ping or a refused call. Returns false, and has the connection closed, if that is over the limit. */
    public boolean tryChargeOverhead() {
        Object currentSource = source;
        boolean isAdmitted = overhead.tryAddMessage(currentSource, currentSource instanceof OwnerSource);
        if (!isAdmitted) {
            evictionHandler.accept("this connection sends too many pings or refused calls");
        }
        return isAdmitted;
    }

    /** A stall can make a whole backlog late. Such a call has a valid signature, so the owner's input budget bounds its rate. */
    private synchronized boolean isLateCallOfOwner(RuntimeException failure) {
        return hasOwnerBudget && failure instanceof ApiException error && error.getCode() == ApiException.BAD_TIMESTAMP;
    }

    /** Starts a call. One that fails at once, being malformed or not authentic, is charged as an anonymous call. */
    public <T> CompletableFuture<T> startCall(Supplier<CompletableFuture<T>> call) {
        try {
            return call.get();
        } catch (RuntimeException failure) {
            if (!isLateCallOfOwner(failure) && !tryChargeOverhead()) {
                return CompletableFuture.failedFuture(failure);
            }
            return CompletableFuture.completedFuture(true).thenCompose(_ -> {
                chargeAnonymousCall(1);
                return CompletableFuture.failedFuture(failure);
            });
        }
    }
}
