package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.PublicKeyState;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.protocol.sbe.ScopesDecoder;
import com.lucerna.exchange.webapi.access.ByteRateLimiter;
import com.lucerna.exchange.webapi.access.Caller;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.memory.MemoryBudget;
import com.lucerna.exchange.webapi.session.CallTimeouts;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.agrona.concurrent.EpochClock;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The session that this gateway holds for one API key. */
public final class WebAccount {
    private static final int MAX_CONCURRENT_LISTS = 32;

    /** A feed that is later than this after a result is slower than a read. */
    private static final long MAX_EVENT_DELAY_MS = 10;

    private static final long REFRESH_PERIOD_MS = 10_000;

    public final int keyId;
    public final AsyncSession session;
    public final UserStream stream;
    public final EpochClock clock;
    public final ListenKeyLease listenKeyLease;
    public final UnknownPlacements unknownPlacements;
    public final RecentCancels recentCancels;

    /** Bounds the memory of the lists of orders and positions that are being read or formatted. */
    private final Semaphore listPermits = new Semaphore(MAX_CONCURRENT_LISTS);

    final CallTimeouts timeouts;
    private final AccountFeed feed;
    private final AccountContext context;

    private @Nullable PublicKeyState publicKey;

    // AccountTable

    /** From the login on, also after the session's end. */
    int ownerId;

    long createTimeMs;
    long lastUseMs;
    final AtomicInteger pendingCallCount = new AtomicInteger();

    WebAccount(AccountContext context, SessionOptions options) {
        this.context = context;
        timeouts = context.timeouts;
        keyId = options.apiKey().keyId();
        stream = new UserStream(context);
        clock = context.clock;
        unknownPlacements = new UnknownPlacements(context.group);
        recentCancels = new RecentCancels(keyId, context.cancelSuccesses, clock);
        feed = new AccountFeed(context.group, options, stream, context.feedGroups, this::advanceListenKey);
        session = feed.session;
        listenKeyLease = new ListenKeyLease(session, timeouts, context.rules, stream.getSubscribers(), clock);
        session.scheduleTask(REFRESH_PERIOD_MS, this::refreshState);
    }

    /** {@code listener} runs after the login, the session's end, and each change of the number of streams. */
    void setStateListener(Runnable listener) {
        feed.stateListener = listener;
    }

    public MemoryBudget getMemory() {
        return context.memory;
    }

    private void advanceListenKey(int generation) {
        listenKeyLease.advanceGeneration(generation);
    }

    /** Sends nothing unless the listen key's last known expiry has passed, or the owner has exceeded a limit of bytes. */
    private void refreshState() {
        session.scheduleTask(REFRESH_PERIOD_MS, this::refreshState);
        listenKeyLease.checkStreams();
        FeedGroups.Group group = feed.findGroup();
        if (group != null && takePauseFlags(group.budgets)) {
            // Only the reply to a login has the rate limit, which may have been raised. The present link serves until
            // then.
            session.getSession().connect();
        }
    }

    private boolean takePauseFlags(OwnerBudgets budgets) {
        boolean hasPausedInput = budgets.getInputBudget(feed.getScopes()).takePauseFlag();
        return budgets.replies.takePauseFlag() || hasPausedInput;
    }

    CompletableFuture<Integer> waitForLogin() {
        if (isClosed()) {
            return CompletableFuture.failedFuture(
                    new ApiException(ApiException.BAD_API_KEY, "The exchange has ended the session of this API key."));
        }
        return timeouts.limitWait(context.rules.checkRules().thenCompose(_ -> session.getFirstLogin()))
                .whenComplete((_, _) -> feed.subscribeIfUnrecorded());
    }

    /** Returns the user data stream once it runs, or fails if the key may not read it. */
    public CompletableFuture<UserStream> waitForStream() {
        return timeouts.limitWait(feed.waitForStart()).thenApply(_ -> stream);
    }

    /** As {@link #waitForStream}, and the stream keeps running until {@code addSubscriber} completes. */
    public <T> CompletableFuture<T> startStream(Function<UserStream, CompletableFuture<T>> addSubscriber) {
        return feed.holdSubscription(() -> waitForStream().thenCompose(addSubscriber));
    }

    /** Counts a connection and its input under this key's owner. The connection must have shown this key's signature. */
    public void attachCaller(Caller caller) {
        FeedGroups.Group group = feed.findGroup();
        if (group != null) {
            attachListener(caller);
            caller.attachInputBudget(group.budgets.getInputBudget(feed.getScopes()), feed.sessionOpenCheck);
        }
    }

    /** Counts a connection under this key's owner, but not its input, because a listen key needs no secret. */
    public void attachListener(Caller caller) {
        caller.attachOwner(keyId, getOwnerId(), feed.sessionOpenCheck);
    }

    /** Returns the account whose budgets this key uses, or 0 unless it is logged in. */
    int getOwnerId() {
        FeedGroups.Group group = feed.findGroup();
        return group == null ? 0 : group.ownerId;
    }

    /** A key's public key never changes, so it is read once. */
    CompletableFuture<PublicKeyState> getPublicKey() {
        return publicKey != null
                ? CompletableFuture.completedFuture(publicKey)
                : PublicKeyState.readKey(session, keyId).thenApply(key -> publicKey = key);
    }

    /** Returns whether a call or a request awaits its answer. */
    boolean isBusy() {
        return pendingCallCount.get() > 0 || session.getSession().getPendingCount() > 0;
    }

    boolean hasStream() {
        return feed.getStreamCount() > 0;
    }

    void closeSession(String reason) {
        session.close();
        feed.leaveGroup(reason);
    }

    ObjectNode formatPermissions() {
        return Json.createObject()
                .put("canTrade", ScopesDecoder.trade(feed.getScopes()))
                .put("canDeposit", true)
                .put("canWithdraw", ScopesDecoder.withdraw(feed.getScopes()));
    }

    boolean isClosed() {
        return session.getSession().isClosed();
    }

    public long getLogTimeMs() {
        return session.getSession().getLogTimeMs();
    }

    /** Runs a read and charges the owner for its reply, or refuses it while earlier replies exceed the owner's limit. */
    public CompletableFuture<byte[]> limitReplyBytes(Supplier<CompletableFuture<byte[]>> read) {
        FeedGroups.Group group = feed.findGroup();
        if (group == null) {
            return read.get();
        }
        ByteRateLimiter replies = group.budgets.replies;
        long pauseNs = replies.chargeBytes(0, TimeUnit.MILLISECONDS.toNanos(clock.time()));
        if (pauseNs > 0) {
            throw new ApiException(
                    ApiException.TOO_MANY_REQUESTS,
                    "This owner's replies exceed its limit of bytes; name a symbol, or use version 3 of the call or the user data stream.",
                    (int) Math.ceilDiv(pauseNs, 1_000_000));
        }
        return read.get().thenApply(reply -> {
            var _ = replies.chargeBytes(reply.length, TimeUnit.MILLISECONDS.toNanos(clock.time()));
            return reply;
        });
    }

    /** Runs a call whose reply may be long, or refuses it if too many of this key's are pending. */
    public <T> CompletableFuture<T> limitLists(Supplier<CompletableFuture<T>> call) {
        if (!listPermits.tryAcquire()) {
            throw new ApiException(
                    ApiException.TOO_MANY_REQUESTS,
                    MAX_CONCURRENT_LISTS + " calls that list orders or positions are pending already.");
        }
        return CompletableFuture.allOf().thenCompose(_ -> call.get()).whenComplete((_, _) -> listPermits.release());
    }

    /** Returns a recently closed order from its last event, if this key may read it. */
    public Optional<OrderState> findClosedOrder(long orderId, String clientOrderId) {
        return ScopesDecoder.read(feed.getScopes())
                ? context.closedOrders.findOrder(stream.accountId, orderId, clientOrderId)
                : Optional.empty();
    }

    /** Returns an order that has just closed, from its last event, or nothing if that does not arrive in time. */
    public CompletableFuture<Optional<OrderState>> waitForClosedOrder(long orderId) {
        if (!feed.canReadClosedOrders()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return timeouts.limitWait(context.closedOrders.waitForOrder(stream.accountId, orderId))
                .handle((order, _) -> {
                    context.closedOrders.stopWaiting(orderId);
                    return Optional.ofNullable(order);
                });
    }

    /** Records an order that this key has placed, and that is open. */
    public void addOpenOrder(OrderState order) {
        context.orderOrigins.addOrder(stream.accountId, order);
    }

    /** Returns whether {@link #describeFromEvent} can be expected to find the order once it is cancelled. */
    public boolean canDescribeFromEvent(long orderId, String clientOrderId) {
        return feed.canReadClosedOrders()
                && context.orderOrigins.mayHaveOrder(stream.accountId, orderId, clientOrderId);
    }

    /** Returns all terms of an order that has just closed, or nothing if its event is late or it was not placed here. */
    public CompletableFuture<Optional<OrderState>> describeFromEvent(long orderId) {
        CompletableFuture<Optional<OrderState>> order = context.closedOrders
                .waitForOrder(stream.accountId, orderId)
                .thenApply(context.orderOrigins::completeEvent);
        if (!order.isDone()) {
            context.group.scheduleTask(MAX_EVENT_DELAY_MS, () -> {
                context.closedOrders.stopWaiting(orderId);
                order.complete(Optional.empty());
            });
        }
        return order;
    }

    /** Follows the description of a command that has taken effect, or gives {@code fallback} if its reads take too long. */
    public <T> CompletableFuture<T> limitDescription(CompletableFuture<T> description, T fallback) {
        return timeouts.limitWait(description).exceptionally(_ -> fallback);
    }
}
