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
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.EpochClock;

/**
 * Keeps a session for each API key in use. At the limit a new key replaces another, preferably an idle one, of the owner that has the
 * most. The sessions that have not logged in count as those of one owner.
 */
public final class AccountSessions {
    private static final long IDLE_TIMEOUT_MS = TimeUnit.MINUTES.toMillis(5);

    /** Each login is a log entry, so the calls with a revoked key share its failure for this long. */
    private static final long MIN_LOGIN_INTERVAL_MS = 1_000;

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
        Ticket ticket = sequencer.addCall(account.timeouts);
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
            closeAccount(selectEviction(isCommand), "the gateway needs this session for another API key");
        }
        long nowMs = clock.time();
        if (account == null
                || (account.isClosed() && Math.abs(nowMs - account.createTimeMs) >= MIN_LOGIN_INTERVAL_MS)) {
            account = accountFactory.apply(key);
            account.createTimeMs = nowMs;
            accountsByKeyId.put(key.keyId(), account);
        }
        account.lastUseMs = nowMs;
        return account;
    }

    /** Only a command replaces an owner's only session in use. Otherwise streams that reconnect would replace each other. */
    private WebAccount selectEviction(boolean isCommand) {
        var countsByOwnerId = new Int2IntCounterMap(0);
        accountsByKeyId.values().forEach(account -> countsByOwnerId.incrementAndGet(account.getOwnerId()));
        WebAccount evicted = Collections.min(
                accountsByKeyId.values(),
                Comparator.comparing(AccountSessions::isInUse)
                        .thenComparingInt(account -> -countsByOwnerId.get(account.getOwnerId()))
                        .thenComparing(WebAccount::isBusy)
                        .thenComparingLong(account -> account.lastUseMs));
        if (!isCommand && isInUse(evicted) && countsByOwnerId.get(evicted.getOwnerId()) == 1) {
            throw new ApiException(
                    ApiException.REFUSED, "This gateway serves max_sessions=" + maxSessions + " owners already.");
        }
        return evicted;
    }

    private static boolean isInUse(WebAccount account) {
        return !account.isClosed() && (account.isBusy() || account.hasStream());
    }

    private void closeAccount(WebAccount account, String reason) {
        accountsByKeyId.remove(account.keyId);
        account.closeSession(reason);
    }

    public void closeIdleAccounts() {
        for (WebAccount account : List.copyOf(accountsByKeyId.values())) {
            boolean isIdle = !account.hasStream() && clock.time() - account.lastUseMs > IDLE_TIMEOUT_MS;
            if (isIdle || account.isClosed()) {
                closeAccount(account, "the session has ended");
            }
        }
    }
}
