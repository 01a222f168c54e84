package com.lucerna.exchange.webapi;

import com.lucerna.exchange.protocol.ApiKey;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.EpochClock;

/** Authenticates calls, and keeps a session for each API key in use. Scopes are left to the exchange to enforce. */
final class AccountSessions {
    /** Under the 10 s for which the engine remembers a closed client order id, so a replayed call is a duplicate. */
    private static final long MAX_RECEIVE_WINDOW_MS = 5_000;

    private static final long MAX_CLOCK_LEAD_MS = 1_000;
    private static final long IDLE_TIMEOUT_MS = TimeUnit.MINUTES.toMillis(5);

    private final Int2ObjectHashMap<WebAccount> accountsByKeyId = new Int2ObjectHashMap<>();
    private final byte[] masterSecret;
    private final Function<ApiKey, WebAccount> accountFactory;
    private final EpochClock clock;
    private final int maxSessions;

    AccountSessions(
            byte[] masterSecret, Function<ApiKey, WebAccount> accountFactory, EpochClock clock, int maxSessions) {
        this.masterSecret = masterSecret;
        this.accountFactory = accountFactory;
        this.clock = clock;
        this.maxSessions = maxSessions;
    }

    /** Checks the key, and if {@code isSigned} the signature and timestamp, and returns the logged-in account. */
    CompletableFuture<WebAccount> authenticate(ApiCall call, boolean isSigned) {
        ApiKey key = findKey(call.webKey());
        if (!isEqual(key.computeWebKey(), call.webKey())) {
            throw new ApiException(ApiException.BAD_API_KEY, "Invalid API-key.");
        }
        if (isSigned) {
            checkSignature(call, key);
        }
        return logIn(key);
    }

    /** Listen keys derive from the API key, so they work at every gateway and outlast a restart. */
    CompletableFuture<WebAccount> authenticateListener(String listenKey) {
        ApiKey key = findKey(listenKey);
        if (!isEqual(key.computeListenKey(), listenKey)) {
            throw new ApiException(ApiException.BAD_LISTEN_KEY, "This listenKey does not exist.");
        }
        return logIn(key);
    }

    private ApiKey findKey(String token) {
        int keyId = ApiKey.parseKeyId(token);
        WebAccount existing = accountsByKeyId.get(keyId);
        return existing == null ? ApiKey.derive(masterSecret, keyId) : existing.key;
    }

    private CompletableFuture<WebAccount> logIn(ApiKey key) {
        WebAccount existing = accountsByKeyId.get(key.keyId());
        if (existing == null && accountsByKeyId.size() >= maxSessions) {
            throw new ApiException(
                    ApiException.REFUSED, "This gateway serves max_sessions=" + maxSessions + " API keys already.");
        }
        WebAccount account =
                existing == null || existing.session.getSession().isClosed() ? accountFactory.apply(key) : existing;
        accountsByKeyId.put(key.keyId(), account);
        account.lastUseMs = clock.time();
        return account.timeouts.limitWait(account.session.getFirstLogin()).thenApply(_ -> account);
    }

    private void checkSignature(ApiCall call, ApiKey key) {
        String expected = HexFormat.of().formatHex(key.sign(call.signedText().getBytes(StandardCharsets.UTF_8)));
        if (!isEqual(expected, call.parameters().getText("signature").toLowerCase(Locale.ROOT))) {
            throw new ApiException(ApiException.BAD_SIGNATURE, "Signature for this request is not valid.");
        }
        long windowMs =
                Math.clamp(call.parameters().getLong("recvWindow", MAX_RECEIVE_WINDOW_MS), 0, MAX_RECEIVE_WINDOW_MS);
        long timestampMs = call.parameters().getLong("timestamp");
        long nowMs = clock.time();
        if (timestampMs < nowMs - windowMs || timestampMs > nowMs + MAX_CLOCK_LEAD_MS) {
            throw new ApiException(
                    ApiException.BAD_TIMESTAMP,
                    "timestamp=" + timestampMs + " is outside recvWindow=" + windowMs + " of serverTime=" + nowMs);
        }
    }

    private static boolean isEqual(String expected, String actual) {
        return MessageDigest.isEqual(
                expected.getBytes(StandardCharsets.UTF_8), actual.getBytes(StandardCharsets.UTF_8));
    }

    void closeIdleAccounts() {
        for (WebAccount account : List.copyOf(accountsByKeyId.values())) {
            boolean isIdle =
                    account.stream.getSubscribers().isEmpty() && clock.time() - account.lastUseMs > IDLE_TIMEOUT_MS;
            if (isIdle || account.session.getSession().isClosed()) {
                account.session.close();
                accountsByKeyId.remove(account.key.keyId());
            }
        }
    }
}
