package com.lucerna.exchange.client;

import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.PublicKeyReplyDecoder;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;

/** An unrevoked API key that has a public key. */
public record PublicKeyState(String exchangeId, int keyId, int accountId, VerifyingKey publicKey) {
    public static CompletableFuture<PublicKeyState> readKey(AsyncSession session, int keyId) {
        return session.read(Queries.encodePublicKeyQuery(keyId), PublicKeyState::decodeReply);
    }

    private static PublicKeyState decodeReply(DirectBuffer buffer, int offset) {
        PublicKeyReplyDecoder reply = Messages.wrapDecoder(new PublicKeyReplyDecoder(), buffer, offset);
        byte[] publicKey = new byte[VerifyingKey.LENGTH_BYTES];
        reply.getPublicKey(publicKey, 0, publicKey.length);
        byte[] exchangeId = new byte[reply.exchangeIdLength()];
        reply.getExchangeId(exchangeId, 0, exchangeId.length);
        return new PublicKeyState(
                new String(exchangeId, StandardCharsets.UTF_8),
                reply.keyId(),
                reply.accountId(),
                new VerifyingKey(publicKey));
    }
}
