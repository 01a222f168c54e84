package com.lucerna.exchange.protocol;

import com.lucerna.exchange.protocol.sbe.OwnerRequestDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;

/**
 * The texts that a trader signs with an Ed25519 key, as UTF-8. Their words are separated by one space, and the exchange id is last
 * because it may contain any character. Amounts are cash units.
 */
public final class OwnerStatement {
    private static final List<String> SCOPE_NAMES =
            List.of("read", "trade", "withdraw", "oracle", "admin", "risk", "manage");

    private OwnerStatement() {}

    /** Returns the text of a well-formed request. */
    public static byte[] encodeRequest(String exchangeId, OwnerRequestDecoder request) {
        String action = switch (request.action()) {
            case WITHDRAW -> "withdraw " + request.amount();
            case TRANSFER -> "transfer " + request.accountId() + " " + request.targetId() + " " + request.amount();
            case CREATE_KEY ->
                "create-key " + request.accountId() + " "
                        + formatScopes(request.scopes().getRaw()) + " "
                        + HexFormat.of().formatHex(readPublicKey(request));
            case REVOKE_KEY -> "revoke-key " + request.targetId();
            default -> throw new IllegalArgumentException("action=" + request.actionRaw() + " is undefined");
        };
        return encodeText(request.ownerId(), request.nonce(), action, exchangeId);
    }

    public static byte[] encodeDeposit(String exchangeId, int accountId, long requestId, long amount) {
        return encodeText(accountId, requestId, "deposit " + amount, exchangeId);
    }

    public static byte[] encodeBalanceRequest(String exchangeId, int holderId, long maxEpoch, int accountId) {
        return encodeText(holderId, maxEpoch, "prove-balance " + accountId, exchangeId);
    }

    /** Returns the text of a {@code RequestSecret}, which any key with a public key may sign. */
    public static byte[] encodeSecretRequest(String exchangeId, int keyId, byte[] challenge) {
        return ("lucerna-secret-request-v1 " + keyId + " " + HexFormat.of().formatHex(challenge) + " " + exchangeId)
                .getBytes(StandardCharsets.UTF_8);
    }

    public static byte[] readPublicKey(OwnerRequestDecoder request) {
        byte[] key = new byte[OwnerRequestDecoder.publicKeyLength()];
        request.getPublicKey(key, 0, key.length);
        return key;
    }

    public static byte[] readOwnerKey(OwnerRequestDecoder request) {
        byte[] key = new byte[OwnerRequestDecoder.ownerKeyLength()];
        request.getOwnerKey(key, 0, key.length);
        return key;
    }

    public static byte[] readSignature(OwnerRequestDecoder request) {
        byte[] signature = new byte[OwnerRequestDecoder.signatureLength()];
        request.getSignature(signature, 0, signature.length);
        return signature;
    }

    private static String formatScopes(int scopes) {
        var names = new StringJoiner(",");
        for (int bit = 0; bit < SCOPE_NAMES.size(); bit++) {
            if ((scopes >> bit & 1) != 0) {
                names.add(SCOPE_NAMES.get(bit));
            }
        }
        return names.toString();
    }

    private static byte[] encodeText(int ownerId, long nonce, String action, String exchangeId) {
        return ("lucerna-owner-v1 " + ownerId + " " + nonce + " " + action + " " + exchangeId)
                .getBytes(StandardCharsets.UTF_8);
    }
}
