package com.lucerna.exchange.webapi.legacy;

import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.HelloDecoder;
import com.lucerna.exchange.protocol.sbe.LoginEncoder;
import com.lucerna.exchange.protocol.sbe.LoginReplyDecoder;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.session.CallTimeouts;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.agrona.DirectBuffer;

/**
 * Logs an API key in on a slot and disconnects at once. A session keeps the highest connection number that it has seen,
 * and a refusal reports it, so a slot is a replicated register whose value only rises.
 */
record LoginProbe(Network network, SessionOptions options, CallTimeouts timeouts, IntConsumer rateLimitListener) {
    /** Raises the slot's connection number to at least {@code connectionNumber}, and returns it. */
    CompletableFuture<Long> logIn(int slot, long connectionNumber) {
        var attempt =
                new Attempt(options.withSlot(slot), connectionNumber, rateLimitListener, new CompletableFuture<>());
        Link link = network.connect(options.gateways().getFirst(), LinkKind.CLIENT, attempt);
        return timeouts.limitWait(attempt.result()).whenComplete((_, _) -> link.close());
    }

    private record Attempt(
            SessionOptions options,
            long connectionNumber,
            IntConsumer rateLimitListener,
            CompletableFuture<Long> result)
            implements LinkListener {
        @Override
        public void onOpen(Link link) {
            // The gateway sends the first frame.
        }

        @Override
        public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
            switch (Messages.getTemplateId(buffer, offset)) {
                case HelloDecoder.TEMPLATE_ID ->
                    sendLogin(link, Messages.wrapDecoder(new HelloDecoder(), buffer, offset));
                case LoginReplyDecoder.TEMPLATE_ID ->
                    handleReply(Messages.wrapDecoder(new LoginReplyDecoder(), buffer, offset));
                default -> {}
            }
        }

        private void sendLogin(Link link, HelloDecoder hello) {
            byte[] challenge = new byte[HelloDecoder.challengeLength()];
            hello.getChallenge(challenge, 0, challenge.length);
            var writer = new MessageWriter();
            LoginEncoder login = writer.begin(new LoginEncoder())
                    .keyId(options.apiKey().keyId())
                    .slot(options.slot())
                    .cancelOnDisconnect(Flag.NO)
                    .connectionNumber(connectionNumber);
            byte[] proof = options.apiKey().computeLoginProof(challenge, writer.getBuffer(), 0);
            link.send(writer.getBuffer(), 0, MessageWriter.getMessageLength(login.putProof(proof, 0, proof.length)));
            link.flush();
        }

        private void handleReply(LoginReplyDecoder reply) {
            switch (reply.status()) {
                case ACCEPTED -> {
                    rateLimitListener.accept(reply.requestsPerSecond());
                    result.complete(connectionNumber);
                }
                case STALE_CONNECTION -> result.complete(reply.connectionNumber());
                case UNAVAILABLE -> failAttempt(ApiException.REFUSED, "UNAVAILABLE");
                default -> failAttempt(ApiException.BAD_API_KEY, reply.status().name());
            }
        }

        @Override
        public void onClose(Link link, String reason) {
            failAttempt(ApiException.REFUSED, reason);
        }

        private void failAttempt(int code, String reason) {
            result.completeExceptionally(
                    new ApiException(code, "The login on slot=" + options.slot() + " failed: " + reason));
        }
    }
}
