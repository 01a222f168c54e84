package com.lucerna.exchange.webapi;

import com.lucerna.exchange.protocol.ApiKey;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
    private static final long LOGIN_TIMEOUT_MS = 900;
    private static final long IDLE_TIMEOUT_MS = TimeUnit.MINUTES.toMillis(5);
    private static final long LISTEN_KEY_LIFETIME_MS = TimeUnit.HOURS.toMillis(1);
    private static final int LISTEN_KEY_BYTES = 32;

    private final Int2ObjectHashMap<WebAccount> accountsByKeyId = new Int2ObjectHashMap<>();
    private final Map<String, WebAccount> accountsByListenKey = new HashMap<>();
    private final SecureRandom random = new SecureRandom();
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
        int keyId = ApiKey.parseKeyId(call.webKey());
        WebAccount existing = accountsByKeyId.get(keyId);
        ApiKey key = existing == null ? ApiKey.derive(masterSecret, keyId) : existing.key;
        if (!isEqual(key.computeWebKey(), call.webKey())) {
            throw new ApiException(ApiException.BAD_API_KEY, "Invalid API-key.");
        }
        if (isSigned) {
            checkSignature(call, key);
        }
        WebAccount account = existing == null || existing.session.getSession().isClosed() ? openAccount(key) : existing;
        account.lastUseMs = clock.time();
        return CallTimeouts.limitWait(account.session.getFirstLogin(), LOGIN_TIMEOUT_MS)
                .thenApply(_ -> account);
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

    private WebAccount openAccount(ApiKey key) {
        if (accountsByKeyId.size() >= maxSessions && !accountsByKeyId.containsKey(key.keyId())) {
            throw new ApiException(
                    ApiException.REFUSED, "This gateway serves max_sessions=" + maxSessions + " API keys already.");
        }
        WebAccount account = accountFactory.apply(key);
        WebAccount previous = accountsByKeyId.put(key.keyId(), account);
        if (previous != null) {
            endListenKey(previous);
        }
        return account;
    }

    /** Returns the account's listen key, new if it has none, and valid for another hour. */
    String renewListenKey(WebAccount account) {
        if (account.listenKey.isEmpty()) {
            byte[] bytes = new byte[LISTEN_KEY_BYTES];
            random.nextBytes(bytes);
            account.listenKey = HexFormat.of().formatHex(bytes);
            accountsByListenKey.put(account.listenKey, account);
        }
        account.listenKeyExpiryMs = clock.time() + LISTEN_KEY_LIFETIME_MS;
        return account.listenKey;
    }

    void endListenKey(WebAccount account) {
        accountsByListenKey.remove(account.listenKey);
        account.listenKey = "";
        account.stream.closeSubscribers("the listen key has expired");
    }

    UserStream getUserStream(String listenKey) {
        WebAccount account = accountsByListenKey.get(listenKey);
        if (account == null || account.session.getSession().isClosed()) {
            throw new ApiException(ApiException.BAD_LISTEN_KEY, "This listenKey does not exist.");
        }
        return account.stream;
    }

    void closeIdleAccounts() {
        long nowMs = clock.time();
        for (WebAccount account : List.copyOf(accountsByKeyId.values())) {
            if (nowMs > account.listenKeyExpiryMs) {
                endListenKey(account);
            }
            if (account.session.getSession().isClosed()
                    || (account.listenKey.isEmpty() && nowMs - account.lastUseMs > IDLE_TIMEOUT_MS)) {
                endListenKey(account);
                account.session.close();
                accountsByKeyId.remove(account.key.keyId());
            }
        }
    }
}
