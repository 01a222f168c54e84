package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.protocol.sbe.ScopesDecoder;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.legacy.LoginRegisters;
import com.lucerna.exchange.webapi.session.CallTimeouts;
import com.lucerna.exchange.webapi.session.RulesTracker;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.agrona.concurrent.EpochClock;
import tools.jackson.databind.node.ObjectNode;

/** The session that this gateway holds for one API key. */
public final class WebAccount {
    private static final int MAX_CONCURRENT_LISTS = 32;
    private static final long REFRESH_PERIOD_MS = 10_000;

    public final int keyId;
    public final AsyncSession session;
    public final UserStream stream;
    public final ListenKeyLease listenKeyLease;
    public final MatchingCommands matchingCommands;
    public final UnknownPlacements unknownPlacements;
    public final PlacedOrders placedOrders = new PlacedOrders();

    /** Bounds the memory of the lists of orders and positions that are being read or formatted. */
    private final Semaphore listPermits = new Semaphore(MAX_CONCURRENT_LISTS);

    final CallTimeouts timeouts;
    private final AccountFeed feed;
    private final RulesTracker rules;
    private final LoginRegisters legacyRegisters;

    // AccountSessions

    long createTimeMs;
    long lastUseMs;

    public WebAccount(
            SessionGroup group,
            Network network,
            SessionOptions options,
            UserStream stream,
            RulesTracker rules,
            EpochClock clock) {
        this.timeouts = new CallTimeouts(group);
        this.keyId = options.apiKey().keyId();
        this.stream = stream;
        this.unknownPlacements = new UnknownPlacements(group);
        this.feed = new AccountFeed(group, options, stream, this::advanceListenKey);
        this.session = feed.session;
        this.matchingCommands = new MatchingCommands(session, timeouts, rules);
        this.rules = rules;
        this.legacyRegisters = new LoginRegisters(network, options, timeouts, clock);
        this.listenKeyLease =
                new ListenKeyLease(session, timeouts, rules, legacyRegisters, stream.getSubscribers(), clock);
        session.scheduleTask(REFRESH_PERIOD_MS, this::refreshState);
    }

    private void advanceListenKey(int generation) {
        listenKeyLease.advanceGeneration(generation);
    }

    /** Under present rules this sends nothing unless the listen key's last known expiry has passed. */
    private void refreshState() {
        session.scheduleTask(REFRESH_PERIOD_MS, this::refreshState);
        var _ = rules.getVersion().thenAccept(version -> {
            boolean isLegacy = version <= LoginRegisters.MAX_RULES_VERSION;
            if (isLegacy) {
                legacyRegisters.refreshRateLimit();
            }
            listenKeyLease.checkStreams(/* mayMissDeletion= */ isLegacy);
        });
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
