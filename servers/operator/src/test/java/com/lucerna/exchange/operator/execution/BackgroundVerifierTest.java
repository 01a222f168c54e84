package com.lucerna.exchange.operator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.sbe.OwnerRequestEncoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputEncoder;
import com.lucerna.exchange.protocol.sbe.SourceInputEncoder;
import com.lucerna.exchange.protocol.sbe.WithdrawEncoder;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class BackgroundVerifierTest {
    private static final SigningKey KEY = SigningKey.generateKey(new SplittableRandom(1));

    private final BackgroundVerifier verifier = new BackgroundVerifier();

    @Test
    void findsRequestsInEveryFrameAndAnswersOnlyForTheSameBytes() {
        verifier.startThreads();
        byte[] text = "lucerna-owner-v1 40000000 7 withdraw 5 test".getBytes(StandardCharsets.UTF_8);
        byte[] signature = KEY.signMessage(text).toBytes();
        byte[] publicKey = KEY.getVerifyingKey().toBytes();
        var inputs = new MessageListWriter();
        inputs.end(inputs.begin(new SourceInputEncoder()));
        for (long amount : new long[] {5, 6}) {
            var commands = new MessageListWriter();
            commands.end(commands.begin(new WithdrawEncoder()));
            commands.end(commands.begin(new OwnerRequestEncoder())
                    .ownerId(40_000_000)
                    .nonce(7)
                    .amount(amount)
                    .putOwnerKey(publicKey, 0, publicKey.length)
                    .putSignature(signature, 0, signature.length)
                    .clientTransferId(""));
            inputs.end(inputs.begin(new RequestsInputEncoder())
                    .putCommands(commands.getBuffer(), 0, commands.getLength()));
        }
        for (int length = 0; length <= inputs.getLength(); length++) {
            verifier.scanInputs("test", new UnsafeBuffer(inputs.getBuffer(), 0, length), 0, length);
        }

        assertThat(verifier.getTaskCount()).isEqualTo(2);
        assertThat(verifier.verifySignature(new byte[publicKey.length], text, signature))
                .isFalse();
        assertThat(verifier.verifySignature(publicKey, text, signature)).isTrue();
        assertThat(verifier.verifySignature(
                        publicKey,
                        "lucerna-owner-v1 40000000 7 withdraw 6 test".getBytes(StandardCharsets.UTF_8),
                        signature))
                .isFalse();
        assertThat(verifier.getTaskCount()).isZero();
        assertThat(verifier.verifySignature(publicKey, text, signature)).isTrue();
    }
}
