package com.lucerna.exchange.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.GeneralSecurityException;
import java.security.Signature;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SigningKeyTest {
    private final SigningKey key = SigningKey.generateKey(new SplittableRandom(1));
    private final byte[] message = {1, 2, 3};

    @Test
    void signsLikeTheJdkProvider() throws GeneralSecurityException {
        Signature signer = Signature.getInstance("Ed25519", "SunEC");
        signer.initSign(Ed25519Provider.decodePrivateKey(key.getSeed()));
        signer.update(message);
        assertThat(key.signMessage(message).toBytes()).isEqualTo(signer.sign());
    }

    @Test
    void verifiesOnlyTheSignedMessageUnderTheDerivedKey() {
        Ed25519Signature signature = key.signMessage(message);
        assertThat(new SigningKey(key.getSeed()).getVerifyingKey().verifySignature(message, signature))
                .isTrue();
        assertThat(key.getVerifyingKey().verifySignature(new byte[] {1, 2}, signature))
                .isFalse();
        assertThat(key.getVerifyingKey().verifySignature(message, new byte[63])).isFalse();
        var random = new SplittableRandom(2);
        for (int attempt = 0; attempt < 100; attempt++) {
            byte[] keyBytes = new byte[VerifyingKey.LENGTH_BYTES];
            random.nextBytes(keyBytes);
            assertThat(new VerifyingKey(keyBytes).verifySignature(message, signature))
                    .isFalse();
        }
    }

    @Test
    void certificateRoundTripsAndRejectsEveryTruncation() {
        var checkpoint =
                new Checkpoint("test", 1, 2, 3, 4, Digest.ZERO, Digest.computeSha256(message), Digest.ZERO, 5, 6);
        var certificate =
                new CheckpointCertificate(checkpoint, List.of(MemberSignature.signStatement(0, key, checkpoint)));
        var writer = new CanonicalWriter();
        certificate.writeTo(writer);
        byte[] bytes = writer.toBytes();
        assertThat(CheckpointCertificate.readFrom(new CanonicalReader(bytes))).isEqualTo(certificate);
        for (int length = 0; length < bytes.length; length++) {
            var reader = new CanonicalReader(Arrays.copyOf(bytes, length));
            assertThatThrownBy(() -> CheckpointCertificate.readFrom(reader))
                    .isInstanceOf(IllegalArgumentException.class);
        }
    }
}
