package com.lucerna.exchange.webapi.access;

import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.client.PublicKeyState;
import com.lucerna.exchange.config.AcceptedSecrets;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Hmac;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.webapi.call.ApiCall;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.ReceiveWindow;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.concurrent.EpochClock;
import org.jspecify.annotations.Nullable;

/** Checks the keys and signatures on one connection. Scopes and revocation are left to the exchange to enforce. */
final class Authenticator {
    private static final Pattern PUBLIC_KEY_SUFFIX = Pattern.compile("-([0-9a-f]{64})$");

    private final AcceptedSecrets masterSecrets;
    private final ExchangeHistory history;
    private final IntPredicate signatureChecks;
    private final EpochClock clock;
    private @Nullable Credentials lastCredentials;

    /** {@code verifier} takes a text and its signature. */
    private record Credentials(
            String webKey, ApiKey key, BiPredicate<byte[], byte[]> verifier, List<byte[]> checkedSecrets) {}

    /** @param signatureChecks takes a key id, and returns whether an Ed25519 signature of that key may be checked now */
    Authenticator(
            AcceptedSecrets masterSecrets, ExchangeHistory history, IntPredicate signatureChecks, EpochClock clock) {
        this.signatureChecks = signatureChecks;
        this.masterSecrets = masterSecrets;
        this.history = history;
        this.clock = clock;
    }

    /** Checks the web key, and if {@code isSigned} the signature and timestamp. */
    ApiKey authenticateCall(ApiCall call, boolean isSigned) {
        Credentials credentials = getCredentials(call);
        if (isSigned) {
            checkSignature(call, credentials.verifier()).checkTime(clock.time());
        }
        return credentials.key();
    }

    /** As {@link #authenticateCall}, but accepts a resend after the receive window. The caller must submit nothing for that. */
    ApiKey authenticateCancel(ApiCall call) {
        Credentials credentials = getCredentials(call);
        checkSignature(call, credentials.verifier()).checkResendTime(clock.time());
        return credentials.key();
    }

    private Credentials getCredentials(ApiCall call) {
        List<byte[]> secrets = masterSecrets.getSecrets();
        if (lastCredentials == null
                || !lastCredentials.checkedSecrets().equals(secrets)
                || !isEqual(lastCredentials.webKey(), call.webKey())) {
            lastCredentials = findCredentials(call.webKey(), secrets)
                    .orElseThrow(() -> new ApiException(ApiException.BAD_API_KEY, "Invalid API-key."));
        }
        return lastCredentials;
    }

    private Optional<Credentials> findCredentials(String webKey, List<byte[]> secrets) {
        Matcher suffix = PUBLIC_KEY_SUFFIX.matcher(webKey);
        if (suffix.find()) {
            VerifyingKey publicKey = VerifyingKey.fromString(suffix.group(1));
            return findKey(webKey, key -> key.computeWebKey(publicKey.toBytes()))
                    .map(key -> new Credentials(webKey, key, createVerifier(key.keyId(), publicKey), secrets));
        }
        return findKey(webKey, ApiKey::computeWebKey).map(key -> {
            Hmac hmac = key.createHmac();
            return new Credentials(
                    webKey, key, (text, signature) -> MessageDigest.isEqual(hmac.computeTag(text), signature), secrets);
        });
    }

    /** The check precedes the account's rate limit, so it has a limit of its own. */
    private BiPredicate<byte[], byte[]> createVerifier(int keyId, VerifyingKey publicKey) {
        return (text, signature) -> {
            if (!signatureChecks.test(keyId)) {
                throw new ApiException(
                        ApiException.TOO_MANY_REQUESTS,
                        "Too many Ed25519 signatures at this gateway; a key with a secret has no such limit.");
            }
            return publicKey.verifySignature(text, signature);
        };
    }

    /** Returns the web key of {@code key} if that has signed {@code call}. Any thread may call it. */
    String issueWebKey(ApiCall call, PublicKeyState key) {
        checkSignature(call, key.publicKey()::verifySignature).checkTime(clock.time());
        byte[] secret = masterSecrets.getSecrets().stream()
                .findFirst()
                .orElseThrow(() -> new ApiException(ApiException.REFUSED, "This gateway has no valid master secret."));
        return deriveKey(secret, key.keyId()).computeWebKey(key.publicKey().toBytes());
    }

    /** Returns the derivation of other keys, by id, from the master secret of {@code key}. Any thread may call the result. */
    IntFunction<ApiKey> createKeyDeriver(ApiKey key) {
        byte[] masterSecret = masterSecrets.getSecrets().stream()
                .filter(secret -> isEqual(deriveKey(secret, key.keyId()).secret(), key.secret()))
                .findFirst()
                .orElseThrow(() -> new ApiException(ApiException.BAD_API_KEY, "Invalid API-key."));
        return keyId -> deriveKey(masterSecret, keyId);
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
                .map(secret -> deriveKey(secret, keyId))
                .filter(key -> isEqual(tokenFunction.apply(key), token))
                .findFirst();
    }

    private ApiKey deriveKey(byte[] masterSecret, int keyId) {
        return ApiKey.derive(masterSecret, keyId, history.getKeyHistoryId(keyId));
    }

    /** Returns the window that the call has signed, for the caller to check. */
    private static ReceiveWindow checkSignature(ApiCall call, BiPredicate<byte[], byte[]> verifier) {
        byte[] signature = call.parameters().getSignature("signature");
        boolean isValid = false;
        for (String text : call.signedTexts()) {
            isValid = isValid || verifier.test(text.getBytes(StandardCharsets.UTF_8), signature);
        }
        if (!isValid) {
            throw new ApiException(ApiException.BAD_SIGNATURE, "Signature for this request is not valid.");
        }
        return ReceiveWindow.fromParameters(call.parameters());
    }

    private static boolean isEqual(String expected, String actual) {
        return MessageDigest.isEqual(
                expected.getBytes(StandardCharsets.UTF_8), actual.getBytes(StandardCharsets.UTF_8));
    }
}
