package com.lucerna.exchange.gateway;

import static java.util.Objects.requireNonNull;

import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OwnerStatement;
import com.lucerna.exchange.protocol.sbe.CreateKeyEncoder;
import com.lucerna.exchange.protocol.sbe.CreateSubAccountEncoder;
import com.lucerna.exchange.protocol.sbe.KeyReplyDecoder;
import com.lucerna.exchange.protocol.sbe.KeyReplyEncoder;
import com.lucerna.exchange.protocol.sbe.OwnerAction;
import com.lucerna.exchange.protocol.sbe.OwnerReplyDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerReplyEncoder;
import com.lucerna.exchange.protocol.sbe.OwnerRequestDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerRequestEncoder;
import com.lucerna.exchange.protocol.sbe.PublicKeyQueryEncoder;
import com.lucerna.exchange.protocol.sbe.PublicKeyReplyDecoder;
import com.lucerna.exchange.protocol.sbe.PublicKeyReplyEncoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorEncoder;
import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import com.lucerna.exchange.protocol.sbe.ReadEncoder;
import com.lucerna.exchange.protocol.sbe.RequestSecretDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ScopesDecoder;
import com.lucerna.exchange.protocol.sbe.ScopesEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/** Sets the fields of an owner's commands and replies that depend on what only a gateway knows. */
final class OwnerMessages {
    private OwnerMessages() {}

    /** Sets each {@code minId} of a message list, so that no id of a history that a restore has lost is used again. */
    static void setMinIds(MutableDirectBuffer buffer, int listOffset, int endOffset, ExchangeHistory history) {
        int minKeyId = selectMinId(history.firstEngineKeyId(), history.firstKeyId());
        int minAccountId = selectMinId(history.firstEngineAccountId(), history.firstAccountId());
        for (int item = listOffset; item < endOffset; item = MessageList.getNextItemOffset(buffer, item)) {
            int templateId = Messages.getTemplateId(buffer, item + MessageList.LENGTH_BYTES);
            int blockOffset = item + MessageList.LENGTH_BYTES + Messages.HEADER_BYTES;
            int blockLength = MessageList.getMessageLength(buffer, item) - Messages.HEADER_BYTES;
            if (templateId == CreateKeyEncoder.TEMPLATE_ID && blockLength == CreateKeyEncoder.BLOCK_LENGTH) {
                new CreateKeyEncoder().wrap(buffer, blockOffset).minId(minKeyId);
            } else if (templateId == OwnerRequestEncoder.TEMPLATE_ID
                    && blockLength >= OwnerRequestEncoder.BLOCK_LENGTH) {
                new OwnerRequestEncoder().wrap(buffer, blockOffset).minId(minKeyId);
            } else if (templateId == CreateSubAccountEncoder.TEMPLATE_ID
                    && blockLength == CreateSubAccountEncoder.BLOCK_LENGTH) {
                new CreateSubAccountEncoder()
                        .wrap(buffer, blockOffset)
                        .minId(minAccountId <= Limits.MAX_ACCOUNT_ID ? minAccountId : 0);
            }
        }
    }

    /**
     * Rules version 6 ignores an id outside the engine's range, and version 5 accepts any above the lost ones. A high id in that range,
     * which the administrator can have caused under earlier rules, would leave owner keys few ids or none.
     */
    static int selectMinId(int firstEngineId, int firstId) {
        int minId = firstEngineId != 0 ? firstEngineId : firstId;
        return minId < Limits.FIRST_SCARCE_ENGINE_ID ? minId : Math.max(firstId, Limits.LAST_ENGINE_ID + 1);
    }

    /** Returns what the client gets in place of the engine's reply at {@code offset}, or null if it gets that reply. */
    static @Nullable DirectBuffer rewriteReply(ClientConnection client, DirectBuffer buffer, int offset) {
        return switch (Messages.getTemplateId(buffer, offset)) {
            case KeyReplyDecoder.TEMPLATE_ID -> completeKeyReply(client, buffer, offset);
            case PublicKeyReplyDecoder.TEMPLATE_ID ->
                client.secretSignature == null
                        ? null
                        : answerSecretRequest(client, client.secretSignature, buffer, offset);
            case OwnerReplyDecoder.TEMPLATE_ID ->
                filterOwnerReply(buffer, offset, ScopesDecoder.read(client.scopes), client.isKeyRevoked);
            default -> null;
        };
    }

    /**
     * Returns the {@code KeyReply} at {@code offset} with its secret, or an error unless the client's key has created that key. The
     * master secret is the one that the login proved, so a key of a retiring one reveals nothing of the next.
     */
    private static DirectBuffer completeKeyReply(ClientConnection client, DirectBuffer buffer, int offset) {
        KeyReplyDecoder key = Messages.wrapDecoder(new KeyReplyDecoder(), buffer, offset);
        var writer = new MessageWriter();
        MessageEncoderFlyweight reply;
        if (key.creatorKeyId() == client.keyId) {
            byte[] secret = deriveSecret(client, key.keyId());
            reply = writer.begin(new KeyReplyEncoder())
                    .keyId(key.keyId())
                    .creatorKeyId(client.keyId)
                    .putSecret(secret, 0, secret.length);
        } else {
            reply = writer.begin(new QueryErrorEncoder()).code(ResultCode.NOT_PERMITTED);
        }
        return new UnsafeBuffer(writer.getBuffer(), 0, MessageWriter.getMessageLength(reply));
    }

    /** Returns the {@code OwnerReply} at {@code offset} without the scopes of revoked keys. Only its fees need no read scope. */
    static DirectBuffer filterOwnerReply(DirectBuffer buffer, int offset, boolean mayRead, IntPredicate isKeyRevoked) {
        OwnerReplyDecoder owner = Messages.wrapDecoder(new OwnerReplyDecoder(), buffer, offset);
        if (mayRead) {
            return clearRevokedScopes(owner, offset, isKeyRevoked);
        }
        var writer = new MessageWriter();
        OwnerReplyEncoder reply =
                writer.begin(new OwnerReplyEncoder()).ownerId(owner.ownerId()).feeTier(owner.feeTier());
        OwnerReplyDecoder.FeeTiersDecoder tiers = owner.feeTiers();
        OwnerReplyEncoder.FeeTiersEncoder rows = reply.feeTiersCount(tiers.count());
        tiers.forEach(tier -> rows.next()
                .feeTier(tier.feeTier())
                .makerFeePpm(tier.makerFeePpm())
                .takerFeePpm(tier.takerFeePpm()));
        reply.subAccountsCount(0);
        reply.keysCount(0);
        reply.controlsCount(0);
        return new UnsafeBuffer(writer.getBuffer(), 0, MessageWriter.getMessageLength(reply));
    }

    /** Copies {@code owner}. The engine takes a key for valid if a restore has lost its revocation, and its owner needs the id to revoke it again. */
    private static DirectBuffer clearRevokedScopes(OwnerReplyDecoder owner, int offset, IntPredicate isKeyRevoked) {
        var copy = new UnsafeBuffer(new byte[Messages.HEADER_BYTES + owner.sbeDecodedLength()]);
        copy.putBytes(0, owner.buffer(), offset, copy.capacity());
        owner.feeTiers().forEach(OwnerReplyDecoder.FeeTiersDecoder::sbeSkip);
        owner.subAccounts().forEach(OwnerReplyDecoder.SubAccountsDecoder::sbeSkip);
        for (OwnerReplyDecoder.KeysDecoder key : owner.keys()) {
            if (isKeyRevoked.test(key.keyId())) {
                new ScopesEncoder().wrap(copy, key.scopes().offset() - offset).clear();
            }
        }
        return copy;
    }

    /** Keeps the request's signature in {@code client}, and returns the read of the public key that must verify it. */
    static ReadDecoder createKeyRead(ClientConnection client, RequestSecretDecoder request) {
        byte[] signature = new byte[RequestSecretDecoder.signatureLength()];
        request.getSignature(signature, 0, signature.length);
        client.secretSignature = signature;
        var query = new MessageWriter();
        int queryLength = MessageWriter.getMessageLength(
                query.begin(new PublicKeyQueryEncoder()).keyId(request.keyId()));
        var read = new MessageWriter();
        read.begin(new ReadEncoder()).putQuery(query.getBuffer(), 0, queryLength);
        return Messages.wrapDecoder(new ReadDecoder(), read.getBuffer(), 0);
    }

    private static DirectBuffer answerSecretRequest(
            ClientConnection client, byte[] signature, DirectBuffer buffer, int offset) {
        PublicKeyReplyDecoder key = Messages.wrapDecoder(new PublicKeyReplyDecoder(), buffer, offset);
        byte[] publicKey = new byte[PublicKeyReplyDecoder.publicKeyLength()];
        key.getPublicKey(publicKey, 0, publicKey.length);
        byte[] exchangeId = new byte[key.exchangeIdLength()];
        key.getExchangeId(exchangeId, 0, exchangeId.length);
        byte[] text = OwnerStatement.encodeSecretRequest(
                new String(exchangeId, StandardCharsets.UTF_8), key.keyId(), requireNonNull(client.challenge));
        var writer = new MessageWriter();
        MessageEncoderFlyweight reply = new VerifyingKey(publicKey).verifySignature(text, signature)
                ? writer.begin(new PublicKeyReplyEncoder())
                        .keyId(key.keyId())
                        .accountId(key.accountId())
                        .putPublicKey(publicKey, 0, publicKey.length)
                        .putSecret(deriveSecret(client, key.keyId()), 0, PublicKeyReplyEncoder.secretLength())
                        .putExchangeId(exchangeId, 0, exchangeId.length)
                : writer.begin(new QueryErrorEncoder()).code(ResultCode.BAD_SIGNATURE);
        return new UnsafeBuffer(writer.getBuffer(), 0, MessageWriter.getMessageLength(reply));
    }

    private static byte[] deriveSecret(ClientConnection client, int keyId) {
        return HexFormat.of()
                .parseHex(requireNonNull(client.keyDeriver).apply(keyId).secret());
    }

    /** Returns whether the command is an {@code OwnerRequest} that revokes a key. */
    static boolean isRevocation(DirectBuffer buffer, int offset, int length) {
        return length >= Messages.HEADER_BYTES + OwnerRequestDecoder.BLOCK_LENGTH
                && buffer.getByte(offset + Messages.HEADER_BYTES + OwnerRequestDecoder.actionEncodingOffset())
                        == OwnerAction.REVOKE_KEY.value();
    }
}
