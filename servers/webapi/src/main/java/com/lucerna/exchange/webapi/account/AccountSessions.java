package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

    /** Starts {@code call} once the key is logged in, {@code symbol} is cached, and its earlier calls have started. */
    @SuppressWarnings("FutureReturnValueIgnored") // The outer future marks the start, and the inner one is returned.
    public <T> CompletableFuture<T> startCall(
            ApiKey key, String symbol, Function<WebAccount, CompletableFuture<T>> call) {
        WebAccount account = openAccount(key);
        CompletableFuture<?> prefetch = catalog.prefetchMarket(symbol);
        CompletableFuture<CompletableFuture<T>> started = CompletableFuture.allOf(
                        account.lastStart, account.waitForLogin().thenCompose(_ -> prefetch))
                .thenApply(_ -> call.apply(account));
        account.lastStart = started.handle((_, _) -> true);
        return started.thenCompose(Function.identity());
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
