package com.lucerna.exchange.gateway;

import static java.util.Objects.requireNonNull;

import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.CreateKeyEncoder;
import com.lucerna.exchange.protocol.sbe.CreateSubAccountEncoder;
import com.lucerna.exchange.protocol.sbe.KeyReplyDecoder;
import com.lucerna.exchange.protocol.sbe.KeyReplyEncoder;
import com.lucerna.exchange.protocol.sbe.OwnerReplyDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerReplyEncoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ScopesDecoder;
import java.util.HexFormat;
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
        for (int item = listOffset; item < endOffset; item = MessageList.getNextItemOffset(buffer, item)) {
            int templateId = Messages.getTemplateId(buffer, item + MessageList.LENGTH_BYTES);
            int blockOffset = item + MessageList.LENGTH_BYTES + Messages.HEADER_BYTES;
            int blockLength = MessageList.getMessageLength(buffer, item) - Messages.HEADER_BYTES;
            if (templateId == CreateKeyEncoder.TEMPLATE_ID && blockLength == CreateKeyEncoder.BLOCK_LENGTH) {
                new CreateKeyEncoder().wrap(buffer, blockOffset).minId(history.firstKeyId());
            } else if (templateId == CreateSubAccountEncoder.TEMPLATE_ID
                    && blockLength == CreateSubAccountEncoder.BLOCK_LENGTH) {
                new CreateSubAccountEncoder()
                        .wrap(buffer, blockOffset)
                        .minId(history.firstAccountId() <= Limits.MAX_ACCOUNT_ID ? history.firstAccountId() : 0);
            }
        }
    }

    /** Returns what the client gets in place of the engine's reply at {@code offset}, or null if it gets that reply. */
    static @Nullable DirectBuffer rewriteReply(ClientConnection client, DirectBuffer buffer, int offset) {
        return switch (Messages.getTemplateId(buffer, offset)) {
            case KeyReplyDecoder.TEMPLATE_ID -> completeKeyReply(client, buffer, offset);
            case OwnerReplyDecoder.TEMPLATE_ID -> ScopesDecoder.read(client.scopes) ? null : selectFees(buffer, offset);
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
            byte[] secret = HexFormat.of()
                    .parseHex(ApiKey.derive(requireNonNull(client.masterSecret).get(), key.keyId())
                            .secret());
            reply = writer.begin(new KeyReplyEncoder())
                    .keyId(key.keyId())
                    .creatorKeyId(client.keyId)
                    .putSecret(secret, 0, secret.length);
        } else {
            reply = writer.begin(new QueryErrorEncoder()).code(ResultCode.NOT_PERMITTED);
        }
        return new UnsafeBuffer(writer.getBuffer(), 0, MessageWriter.getMessageLength(reply));
    }

    /** Returns the {@code OwnerReply} at {@code offset} with only its fees, which need no read scope. */
    private static DirectBuffer selectFees(DirectBuffer buffer, int offset) {
        OwnerReplyDecoder owner = Messages.wrapDecoder(new OwnerReplyDecoder(), buffer, offset);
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
}
