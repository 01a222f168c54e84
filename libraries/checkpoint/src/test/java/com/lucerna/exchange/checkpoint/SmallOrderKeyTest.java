package com.lucerna.exchange.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SmallOrderKeyTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "0000000000000000000000000000000000000000000000000000000000000000",
                "0000000000000000000000000000000000000000000000000000000000000080",
                "0100000000000000000000000000000000000000000000000000000000000000",
                "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
                "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
                "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
                "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",
                "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"
            })
    void refusesTheSignatureThatNeedsNoPrivateKey(String hex) {
        VerifyingKey key = VerifyingKey.fromString(hex);
        // The neutral point and the scalar 0 sign each message whose hash is a multiple of the key's order.
        byte[] signature = new byte[Ed25519Signature.LENGTH_BYTES];
        signature[0] = 1;
        List<byte[]> messages = IntStream.range(0, 128)
                .mapToObj(index -> new byte[] {(byte) index})
                .toList();

        assertThat(messages).anyMatch(message -> key.verifyWithAnyOrder(message, signature));
        assertThat(messages).noneMatch(message -> key.verifySignature(message, signature));
    }
}
