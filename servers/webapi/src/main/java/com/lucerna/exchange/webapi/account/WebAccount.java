package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.session.CallTimeouts;
import com.lucerna.exchange.webapi.session.LoginProbe;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.concurrent.EpochClock;

/** The session that this gateway holds for one API key. */
public final class WebAccount {
    private static final int MAX_CONCURRENT_LISTS = 32;
    private static final long REFRESH_PERIOD_MS = 10_000;
    private static final int RATE_LIMIT_SLOT = Limits.FIRST_MARKET_DATA_SLOT - 2;

    public final int keyId;
    public final AsyncSession session;
    public final UserStream stream;
    public final ListenKeyLease listenKeyLease;
    public final MatchingCommands matchingCommands;
    public final PlacedOrders placedOrders = new PlacedOrders();

    /** Bounds the memory of the lists of orders and positions that are being read or formatted. */
    private final Semaphore listPermits = new Semaphore(MAX_CONCURRENT_LISTS);

    final CallTimeouts timeouts;
    private final AccountFeed feed;
    private final LoginProbe probe;
    private final EpochClock clock;

    // AccountSessions

    long createTimeMs;
    long lastUseMs;

    public WebAccount(
            SessionGroup group, Network network, SessionOptions options, UserStream stream, EpochClock clock) {
        this.timeouts = new CallTimeouts(group);
        this.keyId = options.apiKey().keyId();
        this.stream = stream;
        this.feed = new AccountFeed(group, options, stream);
        this.session = feed.session;
        this.matchingCommands = new MatchingCommands(session, timeouts);
        this.clock = clock;
        this.probe = new LoginProbe(network, options, timeouts);
        this.listenKeyLease = new ListenKeyLease(probe, stream.getSubscribers(), clock);
        session.scheduleTask(REFRESH_PERIOD_MS, this::refreshState);
    }

    /** Applies what has changed elsewhere. A gateway learns an account's rate limit only from a login, which this session never repeats. */
    @SuppressWarnings("FutureReturnValueIgnored") // The next period repeats a failed login.
    private void refreshState() {
        session.scheduleTask(REFRESH_PERIOD_MS, this::refreshState);
        long connectionNumber = TimeUnit.MILLISECONDS.toMicros(clock.time());
        // A gateway whose clock is ahead may have used a higher number.
        probe.logIn(RATE_LIMIT_SLOT, connectionNumber)
                .thenCompose(number -> number == connectionNumber
                        ? CompletableFuture.completedFuture(number)
                        : probe.logIn(RATE_LIMIT_SLOT, number + 1));
        listenKeyLease.checkStreams();
        matchingCommands.refreshSupport();
    }

    CompletableFuture<Integer> waitForLogin() {
        if (isClosed()) {
            return CompletableFuture.failedFuture(
                    new ApiException(ApiException.BAD_API_KEY, "The exchange has ended the session of this API key."));
        }
        return timeouts.limitWait(session.getFirstLogin());
    }

    /** Returns the user data stream once it runs, or fails if the key may not read it. */
    public CompletableFuture<UserStream> waitForStream() {
        return timeouts.limitWait(feed.waitForStart()).thenApply(_ -> stream);
    }

    boolean isClosed() {
        return session.getSession().isClosed();
    }

    public long getLogTimeMs() {
        return session.getSession().getLogTimeMs();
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

    /** Returns an order that has just closed, from its last event, or nothing if that does not arrive in time. */
    public CompletableFuture<Optional<OrderState>> waitForClosedOrder(long orderId) {
        if (feed.isRejected()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return timeouts.limitWait(stream.waitForClose(orderId)).handle((order, _) -> {
            stream.stopWaiting(orderId);
            return Optional.ofNullable(order);
        });
    }
}
