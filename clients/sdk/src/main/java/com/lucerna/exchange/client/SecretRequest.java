package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.ClosingDecoder;
import com.lucerna.exchange.protocol.sbe.HelloDecoder;
import com.lucerna.exchange.protocol.sbe.PublicKeyReplyDecoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorDecoder;
import com.lucerna.exchange.protocol.sbe.ReadRefusedDecoder;
import com.lucerna.exchange.protocol.sbe.ReadReplyDecoder;
import com.lucerna.exchange.protocol.sbe.RequestSecretEncoder;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import java.net.InetSocketAddress;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.agrona.DirectBuffer;

/** One connection on which a key with a public key asks a gateway for its secret. */
final class SecretRequest implements LinkListener {
    private static final long TIMEOUT_MS = 3_000;

    private final int keyId;
    private final UnaryOperator<byte[]> signChallenge;
    private final CompletableFuture<ApiKey> result = new CompletableFuture<>();

    private SecretRequest(int keyId, UnaryOperator<byte[]> signChallenge) {
        this.keyId = keyId;
        this.signChallenge = signChallenge;
    }

    /** The future fails with {@code QueryRejected} if the exchange denies the key, and otherwise with {@code SessionFailed}. */
    static CompletableFuture<ApiKey> sendRequest(
            Network network, InetSocketAddress gateway, int keyId, UnaryOperator<byte[]> signChallenge) {
        var request = new SecretRequest(keyId, signChallenge);
        var _ = network.connect(gateway, LinkKind.CLIENT, request);
        CompletableFuture.delayedExecutor(TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .execute(() -> request.failRequest("no answer within timeoutMs=" + TIMEOUT_MS));
        return request.result;
    }

    @Override
    public void onOpen(Link link) {
        // The gateway speaks first.
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case HelloDecoder.TEMPLATE_ID -> {
                byte[] challenge = new byte[HelloDecoder.challengeLength()];
                Messages.wrapDecoder(new HelloDecoder(), buffer, offset).getChallenge(challenge, 0, challenge.length);
                byte[] signature = signChallenge.apply(challenge);
                var writer = new MessageWriter();
                RequestSecretEncoder request = writer.begin(new RequestSecretEncoder())
                        .keyId(keyId)
                        .putSignature(signature, 0, signature.length);
                link.send(writer.getBuffer(), 0, MessageWriter.getMessageLength(request));
                link.flush();
            }
            case ReadReplyDecoder.TEMPLATE_ID -> {
                ReadReplyDecoder reply = Messages.wrapDecoder(new ReadReplyDecoder(), buffer, offset);
                readReply(buffer, reply.limit() + ReadReplyDecoder.replyHeaderLength());
                link.close();
            }
            case ReadRefusedDecoder.TEMPLATE_ID -> {
                failRequest("refused: "
                        + Messages.wrapDecoder(new ReadRefusedDecoder(), buffer, offset)
                                .reason());
                link.close();
            }
            case ClosingDecoder.TEMPLATE_ID ->
                failRequest(Messages.wrapDecoder(new ClosingDecoder(), buffer, offset)
                        .message());
            default -> {}
        }
    }

    @Override
    public void onClose(Link link, String reason) {
        failRequest(reason);
    }

    private void readReply(DirectBuffer buffer, int offset) {
        if (Messages.getTemplateId(buffer, offset) == QueryErrorDecoder.TEMPLATE_ID) {
            result.completeExceptionally(
                    new ExchangeException.QueryRejected(Messages.wrapDecoder(new QueryErrorDecoder(), buffer, offset)
                            .code()));
            return;
        }
        byte[] secret = new byte[PublicKeyReplyDecoder.secretLength()];
        Messages.wrapDecoder(new PublicKeyReplyDecoder(), buffer, offset).getSecret(secret, 0, secret.length);
        result.complete(new ApiKey(keyId, HexFormat.of().formatHex(secret)));
    }

    private void failRequest(String reason) {
        result.completeExceptionally(new ExchangeException.SessionFailed(reason));
    }
}
