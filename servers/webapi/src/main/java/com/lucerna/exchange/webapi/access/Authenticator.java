package com.lucerna.exchange.webapi.access;

import com.lucerna.exchange.config.AcceptedSecrets;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Hmac;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.webapi.call.ApiCall;
import com.lucerna.exchange.webapi.call.ApiException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import org.agrona.concurrent.EpochClock;
import org.jspecify.annotations.Nullable;

/** Checks the keys and signatures on one connection. Scopes and revocation are left to the exchange to enforce. */
final class Authenticator {
    /** Under the 10 s for which the engine remembers a closed client order id, so a replayed call is a duplicate. */
    private static final long MAX_RECEIVE_WINDOW_MS = 5_000;

    private static final long MAX_CLOCK_LEAD_MS = 1_000;

    private final AcceptedSecrets masterSecrets;
    private final EpochClock clock;
    private @Nullable Credentials lastCredentials;

    private record Credentials(String webKey, ApiKey key, Hmac hmac, List<byte[]> checkedSecrets) {}

    Authenticator(AcceptedSecrets masterSecrets, EpochClock clock) {
        this.masterSecrets = masterSecrets;
        this.clock = clock;
    }

    /** Checks the web key, and if {@code isSigned} the signature and timestamp. */
    ApiKey authenticateCall(ApiCall call, boolean isSigned) {
        List<byte[]> secrets = masterSecrets.getSecrets();
        if (lastCredentials == null
                || !lastCredentials.checkedSecrets().equals(secrets)
                || !isEqual(lastCredentials.webKey(), call.webKey())) {
            ApiKey key = findKey(call.webKey(), ApiKey::computeWebKey)
                    .orElseThrow(() -> new ApiException(ApiException.BAD_API_KEY, "Invalid API-key."));
            lastCredentials = new Credentials(call.webKey(), key, key.createHmac(), secrets);
        }
        if (isSigned) {
            checkSignature(call, lastCredentials.hmac());
        }
        return lastCredentials.key();
    }

    /** Listen keys derive from the API key, so they work at every gateway and outlast a restart, but not a restore. */
    ListenKey authenticateListener(String listenKey, long historyId) {
        int generation = ListenKey.parseGeneration(listenKey);
        return findKey(listenKey, key -> new ListenKey(key, generation).computeToken(historyId))
                .map(key -> new ListenKey(key, generation))
                .orElseThrow(() -> new ApiException(ApiException.BAD_LISTEN_KEY, "This listenKey does not exist."));
    }

    private Optional<ApiKey> findKey(String token, Function<ApiKey, String> tokenFunction) {
        int keyId = ApiKey.parseKeyId(token);
        return masterSecrets.getSecrets().stream()
                .filter(_ -> keyId != Limits.OBSERVER_KEY_ID)
                .map(secret -> ApiKey.derive(secret, keyId))
                .filter(key -> isEqual(tokenFunction.apply(key), token))
                .findFirst();
    }

    private void checkSignature(ApiCall call, Hmac hmac) {
        String signature = call.parameters().getText("signature").toLowerCase(Locale.ROOT);
        boolean isValid = false;
        for (String text : call.signedTexts()) {
            isValid |= isEqual(
                    HexFormat.of().formatHex(hmac.computeTag(text.getBytes(StandardCharsets.UTF_8))), signature);
        }
        if (!isValid) {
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
}
