package com.lucerna.exchange.client;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.OwnerStatement;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** An API key whose Ed25519 private key only the trader holds: an owner key, or a key that an owner has added. Thread-safe. */
public final class TraderKey {
    private static final int RETRY_DELAY_MS = 100;

    private final String exchangeId;
    private final int keyId;
    private final SigningKey privateKey;
    private final AtomicLong lastNonce = new AtomicLong();

    /** The {@code keyId} of an owner key is the id of its account. */
    public TraderKey(String exchangeId, int keyId, SigningKey privateKey) {
        this.exchangeId = exchangeId;
        this.keyId = keyId;
        this.privateKey = privateKey;
    }

    /**
     * Proves the key to the first gateway that answers, and returns the credentials for {@link SessionOptions}. It blocks for up to
     * {@link ExchangeClient#DEFAULT_TIMEOUT}, in which a first deposit can still open the account.
     */
    public ApiKey fetchApiKey(List<InetSocketAddress> gateways, Path authorityFile) {
        try (var thread = new SessionThread("key", authorityFile)) {
            var deadline = new CallDeadline(ExchangeClient.DEFAULT_TIMEOUT);
            for (int attempt = 0; ; attempt++) {
                InetSocketAddress gateway = gateways.get(attempt % gateways.size());
                try {
                    return ExchangeClient.awaitResult(thread.submitTask(group ->
                            SecretRequest.sendRequest(group.getNetwork(), gateway, keyId, this::signChallenge)));
                } catch (ExchangeException.SessionFailed | ExchangeException.QueryRejected failure) {
                    boolean isFinal = failure instanceof ExchangeException.QueryRejected rejected
                            && !(rejected.getCode() == ResultCode.UNKNOWN_KEY && Limits.isOwnerKeyId(keyId));
                    if (isFinal
                            || !deadline.awaitRetry(
                                    new ExchangeException.Refused(Refusal.NOT_CONNECTED, RETRY_DELAY_MS))) {
                        throw new ExchangeException.SessionFailed(
                                "no login with the private key as keyId=" + keyId + ": " + failure.getMessage());
                    }
                }
            }
        }
    }

    /**
     * Signs a request of an owner key. The exchange executes requests only in the order of signing, and within 60 s of this host's
     * clock. For 10 minutes, and until the next one executes, a repeat from any session gets the first result.
     */
    public Commands signRequest(OwnerRequest request) {
        long nonce = lastNonce.updateAndGet(last -> Math.max(last + 1, System.currentTimeMillis()));
        return request.encodeCommand(exchangeId, keyId, privateKey.getVerifyingKey(), nonce, privateKey::signMessage);
    }

    private byte[] signChallenge(byte[] challenge) {
        return privateKey
                .signMessage(OwnerStatement.encodeSecretRequest(exchangeId, keyId, challenge))
                .toBytes();
    }
}
