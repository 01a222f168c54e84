package com.lucerna.exchange.reference.driver;

import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.SignatureVerifier;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/** A genesis whose "signature" is the SHA-512 of the message: fast, sensitive to every signed byte, and forgeable. */
public final class TestGenesis {
    public static final Genesis GENESIS = new Genesis("test-exchange", new byte[Genesis.PUBLIC_KEY_LENGTH], 600_000);
    public static final SignatureVerifier VERIFIER =
            (_, message, signature) -> Arrays.equals(signMessage(message), signature);

    private TestGenesis() {}

    static byte[] signMessage(byte[] message) {
        try {
            return MessageDigest.getInstance("SHA-512").digest(message);
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("algorithm=SHA-512 is not available", exception);
        }
    }
}
