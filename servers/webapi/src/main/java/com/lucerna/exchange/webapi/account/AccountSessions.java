package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import com.lucerna.exchange.webapi.session.CallSequencer;
import com.lucerna.exchange.webapi.session.CallSequencer.Ticket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.EpochClock;

/** Keeps a session for each API key in use. */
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
        WebAccount account = openAccount(key);
        return prepareCall(account, symbol).thenCompose(_ -> call.apply(account));
    }

    /** As {@link #startCall}, for a call that reads. It also waits for the results of the earlier calls of {@code sequencer}. */
    public <T> CompletableFuture<T> startRead(
            ApiKey key, CallSequencer sequencer, String symbol, Function<WebAccount, CompletableFuture<T>> call) {
        WebAccount account = openAccount(key);
        Ticket ticket = sequencer.addCall(account.timeouts);
        ticket.release();
        return prepareCall(account, symbol)
                .thenCompose(_ -> ticket.waitForEarlierResults())
                .thenCompose(_ -> call.apply(account));
    }

    /** As {@link #startCall}, for a call that submits commands through its ticket. */
    public <T> CompletableFuture<T> startCommand(
            ApiKey key,
            CallSequencer sequencer,
            String symbol,
            BiFunction<WebAccount, Ticket, CompletableFuture<T>> call) {
        WebAccount account = openAccount(key);
        Ticket ticket = sequencer.addCall(account.timeouts);
        return prepareCall(account, symbol)
                .thenCompose(_ -> call.apply(account, ticket))
                .whenComplete((_, _) -> ticket.release());
    }

    private CompletableFuture<?> prepareCall(WebAccount account, String symbol) {
        CompletableFuture<?> prefetch = catalog.prefetchMarket(symbol);
        return account.waitForLogin().thenCompose(_ -> prefetch);
    }

    private WebAccount openAccount(ApiKey key) {
        WebAccount account = accountsByKeyId.get(key.keyId());
        if (account == null && accountsByKeyId.size() >= maxSessions) {
            throw new ApiException(
                    ApiException.REFUSED, "This gateway serves max_sessions=" + maxSessions + " API keys already.");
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

    public void closeIdleAccounts() {
        for (WebAccount account : List.copyOf(accountsByKeyId.values())) {
            boolean isIdle =
                    account.stream.getSubscribers().isEmpty() && clock.time() - account.lastUseMs > IDLE_TIMEOUT_MS;
            if (isIdle || account.isClosed()) {
                account.session.close();
                accountsByKeyId.remove(account.keyId);
            }
        }
    }
}
