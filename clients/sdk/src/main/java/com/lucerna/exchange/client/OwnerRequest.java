package com.lucerna.exchange.client;

import com.lucerna.exchange.checkpoint.Ed25519Signature;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OwnerStatement;
import com.lucerna.exchange.protocol.sbe.OwnerAction;
import com.lucerna.exchange.protocol.sbe.OwnerRequestDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerRequestEncoder;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A withdrawal, transfer or change of keys of an account with an owner key, which {@link TraderKey#signRequest} signs. The result's
 * {@code value} is that of the unsigned command. Amounts are cash units.
 */
public record OwnerRequest(
        OwnerAction action,
        int accountId,
        int targetId,
        long amount,
        Set<Scope> scopes,
        @Nullable VerifyingKey publicKey,
        String clientTransferId) {
    private static final int VERSION_WITHOUT_CLIENT_ID = 4;

    public static OwnerRequest withdrawCash(long amount) {
        return new OwnerRequest(OwnerAction.WITHDRAW, 0, 0, amount, Set.of(), null, "");
    }

    public static OwnerRequest transferCash(int sourceAccountId, int targetAccountId, long amount) {
        return transferCash(sourceAccountId, targetAccountId, amount, "");
    }

    /** A retry with this {@code clientTransferId} gets the first outcome, whatever its nonce. An id needs rules version 6. */
    public static OwnerRequest transferCash(
            int sourceAccountId, int targetAccountId, long amount, String clientTransferId) {
        return new OwnerRequest(
                OwnerAction.TRANSFER, sourceAccountId, targetAccountId, amount, Set.of(), null, clientTransferId);
    }

    /** Without {@code publicKey}, {@link ExchangeClient#getCreatedKey} returns the key's secret. */
    public static OwnerRequest createKey(int accountId, Set<Scope> scopes, @Nullable VerifyingKey publicKey) {
        return new OwnerRequest(OwnerAction.CREATE_KEY, accountId, 0, 0, scopes, publicKey, "");
    }

    public static OwnerRequest revokeKey(int keyId) {
        return new OwnerRequest(OwnerAction.REVOKE_KEY, 0, keyId, 0, Set.of(), null, "");
    }

    /** Returns the command. {@code signer} returns the signature of the text that it is given. */
    public Commands encodeCommand(
            String exchangeId,
            int ownerId,
            VerifyingKey ownerKey,
            long nonce,
            Function<byte[], Ed25519Signature> signer) {
        OwnerRequestEncoder request = new MessageWriter()
                .begin(new OwnerRequestEncoder())
                .ownerId(ownerId)
                .nonce(nonce)
                .action(action)
                .accountId(accountId)
                .targetId(targetId)
                .amount(amount)
                .putOwnerKey(ownerKey.toBytes(), 0, VerifyingKey.LENGTH_BYTES);
        Scope.encodeScopes(scopes, request.scopes());
        if (publicKey != null) {
            request.putPublicKey(publicKey.toBytes(), 0, VerifyingKey.LENGTH_BYTES);
        }
        OwnerRequestDecoder fields = Messages.wrapDecoder(
                new OwnerRequestDecoder(), request.buffer(), request.offset() - Messages.HEADER_BYTES);
        byte[] signature =
                signer.apply(OwnerStatement.encodeRequest(exchangeId, fields)).toBytes();
        request.putSignature(signature, 0, signature.length)
                .clientTransferId(
                        WireFields.checkText("clientTransferId", clientTransferId, Limits.MAX_CLIENT_ORDER_ID_LENGTH));
        int offset = request.offset() - Messages.HEADER_BYTES;
        int length = MessageVersions.downgradeMessage(
                request.buffer(),
                offset,
                MessageWriter.getMessageLength(request),
                clientTransferId.isEmpty() ? VERSION_WITHOUT_CLIENT_ID : MessageVersions.LATEST);
        var commands = new Commands();
        commands.getList().append(request.buffer(), offset, length);
        return commands;
    }

    /** Parses the public key of a new key. Zeros select a key with a secret, as in the signed text, and give null. */
    public static @Nullable VerifyingKey parseNewPublicKey(String hex) {
        VerifyingKey key = VerifyingKey.fromString(hex);
        if (hex.matches("0+")) {
            return null;
        }
        if (key.hasSmallOrder()) {
            throw new IllegalArgumentException(
                    "publicKey=" + hex + " has a small order, so no private key can sign for it");
        }
        return key;
    }
}
