package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import com.lucerna.exchange.webapi.session.CallSequencer;
import com.lucerna.exchange.webapi.session.CallSequencer.Ticket;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.EpochClock;

/**
 * Keeps a session for each API key in use. Beyond the limit a key that has logged in replaces another, preferably an idle one, of the
 * owner that has the most. Logins and calls in flight may exceed the limit for a while, so that they do not replace each other.
 */
public final class AccountSessions {
    private static final long IDLE_TIMEOUT_MS = TimeUnit.MINUTES.toMillis(5);

    /** Each login is a log entry, so the calls with a revoked key share its failure for this long. */
    private static final long MIN_LOGIN_INTERVAL_MS = 1_000;

    /** From this many sessions beyond the limit, even a login or a call in flight is replaced. */
    private static final int MAX_EXCESS_SESSION_COUNT = 1_000;

    /** The calls in flight of an owner with at most this many sessions are replaced only then. */
    private static final int RESERVED_SESSIONS_PER_OWNER = 32;

    private static final String REPLACEMENT_REASON = "the gateway needs this session for another API key";

    private final Int2ObjectHashMap<WebAccount> accountsByKeyId = new Int2ObjectHashMap<>();
    private final MarketCatalog catalog;
    private final Function<ApiKey, WebAccount> accountFactory;
    private final EpochClock clock;
    private final int maxSessions;

    public AccountSessions(
            MarketCatalog catalog, Function<ApiKey, WebAccount> accountFactory, EpochClock clock, int maxSessions) {
        this.catalog = catalog;
        this.accountFactory = accountFactory;
        this.clock = clock;
        this.maxSessions = maxSessions;
    }

    public MarketCatalog getCatalog() {
        return catalog;
    }

    /** Starts {@code call} once the key is logged in and {@code symbol} is cached. */
    public <T> CompletableFuture<T> startCall(
            ApiKey key, String symbol, Function<WebAccount, CompletableFuture<T>> call) {
        WebAccount account = openAccount(key, /* isCommand= */ false);
        return countCall(account, prepareCall(account, symbol).thenCompose(_ -> call.apply(account)));
    }

    /** As {@link #startCall}, for a call that reads. It also waits for the results of the earlier calls of {@code sequencer}. */
    public <T> CompletableFuture<T> startRead(
            ApiKey key, CallSequencer sequencer, String symbol, Function<WebAccount, CompletableFuture<T>> call) {
        WebAccount account = openAccount(key, /* isCommand= */ false);
        Ticket ticket = sequencer.addCall(account.timeouts);
        ticket.release();
        return runRead(account, ticket, symbol, call);
    }

    /** As {@link #startRead}, and the later commands of {@code sequencer} wait for it. {@code sessionThread} runs tasks on this thread. */
    public <T> CompletableFuture<T> startOrderedRead(
            ApiKey key,
            CallSequencer sequencer,
            String symbol,
            Executor sessionThread,
            Function<WebAccount, CompletableFuture<T>> call) {
        WebAccount account = openAccount(key, /* isCommand= */ false);
        return sequencer.runOrderedRead(
                account.timeouts, sessionThread, ticket -> runRead(account, ticket, symbol, call));
    }

    private <T> CompletableFuture<T> runRead(
            WebAccount account, Ticket ticket, String symbol, Function<WebAccount, CompletableFuture<T>> call) {
        return countCall(
                account,
                prepareCall(account, symbol)
                        .thenCompose(_ -> ticket.waitForEarlierResults())
                        .thenCompose(_ -> call.apply(account)));
    }

    /** As {@link #startCall}, for a call that submits commands through its ticket. It gets a session whatever the others hold. */
    public <T> CompletableFuture<T> startCommand(
            ApiKey key,
            CallSequencer sequencer,
            String symbol,
            BiFunction<WebAccount, Ticket, CompletableFuture<T>> call) {
        return startWithTicket(openAccount(key, /* isCommand= */ true), sequencer, symbol, call);
    }

    /** As {@link #startCommand}, for a call about a listen key, which gets a session only as a read does. */
    public <T> CompletableFuture<T> startListenKeyCall(
            ApiKey key, CallSequencer sequencer, BiFunction<WebAccount, Ticket, CompletableFuture<T>> call) {
        return startWithTicket(openAccount(key, /* isCommand= */ false), sequencer, "", call);
    }

    private <T> CompletableFuture<T> startWithTicket(
            WebAccount account,
            CallSequencer sequencer,
            String symbol,
            BiFunction<WebAccount, Ticket, CompletableFuture<T>> call) {
        Ticket ticket = sequencer.addCommand(account.timeouts);
        return countCall(
                account,
                prepareCall(account, symbol)
                        .thenCompose(_ -> call.apply(account, ticket))
                        .whenComplete((_, _) -> ticket.release()));
    }

    /** A long reply is formatted on another thread, which then completes {@code call}. */
    private static <T> CompletableFuture<T> countCall(WebAccount account, CompletableFuture<T> call) {
        account.pendingCallCount.incrementAndGet();
        return call.whenComplete((_, _) -> account.pendingCallCount.decrementAndGet());
    }

    private CompletableFuture<?> prepareCall(WebAccount account, String symbol) {
        CompletableFuture<?> prefetch = catalog.prefetchMarket(symbol);
        return account.waitForLogin().thenCompose(_ -> prefetch);
    }

    private WebAccount openAccount(ApiKey key, boolean isCommand) {
        WebAccount account = accountsByKeyId.get(key.keyId());
        if (account == null && accountsByKeyId.size() >= maxSessions) {
            admitExcessKey(isCommand);
        }
        long nowMs = clock.time();
        if (account == null
                || (account.isClosed() && Math.abs(nowMs - account.createTimeMs) >= MIN_LOGIN_INTERVAL_MS)) {
            account = accountFactory.apply(key);
            account.createTimeMs = nowMs;
            accountsByKeyId.put(key.keyId(), account);
            var _ = account.session.getFirstLogin().thenRun(this::closeExcessAccounts);
        }
        account.lastUseMs = nowMs;
        return account;
    }

    /** Only a command replaces an owner's only session in use. Otherwise streams that reconnect would replace each other. */
    private void admitExcessKey(boolean isCommand) {
        Int2IntCounterMap countsByOwnerId = countSessionsByOwner();
        // A refused login leaves a closed session, whose replacement makes no room.
        List<WebAccount> openAccounts = accountsByKeyId.values().stream()
                .filter(account -> !account.isClosed())
                .toList();
        if (!isCommand
                && openAccounts.size() >= maxSessions
                && openAccounts.stream()
                        .allMatch(account -> isInUse(account)
                                && (isLoggingIn(account) || countsByOwnerId.get(account.getOwnerId()) == 1))) {
            throw new ApiException(
                    ApiException.REFUSED, "This gateway serves max_sessions=" + maxSessions + " owners already.");
        }
        if (accountsByKeyId.size() >= maxSessions + MAX_EXCESS_SESSION_COUNT) {
            closeAccount(
                    Collections.min(accountsByKeyId.values(), createEvictionOrder(countsByOwnerId)),
                    REPLACEMENT_REASON);
        }
    }

    private void closeExcessAccounts() {
        if (accountsByKeyId.size() <= maxSessions) {
            return;
        }
        Int2IntCounterMap countsByOwnerId = countSessionsByOwner();
        List<WebAccount> settledAccounts = accountsByKeyId.values().stream()
                .filter(account -> !isLoggingIn(account))
                .toList();
        settledAccounts.stream()
                .filter(account -> account.isClosed()
                        || !account.isBusy()
                        || countsByOwnerId.get(account.getOwnerId()) > RESERVED_SESSIONS_PER_OWNER)
                .sorted(createEvictionOrder(countsByOwnerId))
                .limit(Math.max(0, settledAccounts.size() - maxSessions))
                .toList()
                .forEach(account -> closeAccount(account, REPLACEMENT_REASON));
    }

    /** The sessions that are not logged in count as those of owner 0. */
    private Int2IntCounterMap countSessionsByOwner() {
        var countsByOwnerId = new Int2IntCounterMap(0);
        accountsByKeyId.values().forEach(account -> countsByOwnerId.incrementAndGet(account.getOwnerId()));
        return countsByOwnerId;
    }

    private static Comparator<WebAccount> createEvictionOrder(Int2IntCounterMap countsByOwnerId) {
        return Comparator.comparing((WebAccount account) -> !account.isClosed())
                .thenComparing(AccountSessions::isInUse)
                .thenComparingInt(account -> -countsByOwnerId.get(account.getOwnerId()))
                .thenComparing(WebAccount::isBusy)
                .thenComparingLong(account -> account.lastUseMs);
    }

    private static boolean isLoggingIn(WebAccount account) {
        return !account.isClosed() && !account.session.getSession().hasLoggedIn();
    }

    private static boolean isInUse(WebAccount account) {
        return !account.isClosed() && (account.isBusy() || account.hasStream());
    }

    private void closeAccount(WebAccount account, String reason) {
        accountsByKeyId.remove(account.keyId);
        account.closeSession(reason);
    }

    public void closeIdleAccounts() {
        closeExcessAccounts();
        for (WebAccount account : List.copyOf(accountsByKeyId.values())) {
            boolean isIdle = !account.hasStream() && clock.time() - account.lastUseMs > IDLE_TIMEOUT_MS;
            if (isIdle || account.isClosed()) {
                closeAccount(account, "the session has ended");
            }
        }
    }
}
