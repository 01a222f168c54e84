package com.lucerna.exchange.checkpoint;

import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.InvalidKeySpecException;
import java.util.HexFormat;

/** An Ed25519 public key in the encoding of RFC 8032. Thread-safe. */
public final class VerifyingKey extends FixedBytes {
    public static final int LENGTH_BYTES = 32;

    public VerifyingKey(byte[] bytes) {
        super("public key", bytes, LENGTH_BYTES);
    }

    public static VerifyingKey fromString(String hex) {
        return new VerifyingKey(HexFormat.of().parseHex(hex));
    }

    public boolean verifySignature(byte[] message, Ed25519Signature signature) {
        return verifySignature(message, signature.toBytes());
    }

    /** Returns false, and does not throw, for a malformed signature or key. */
    public boolean verifySignature(byte[] message, byte[] signature) {
        try {
            Signature verifier = Ed25519Provider.createSignature();
            verifier.initVerify(Ed25519Provider.decodePublicKey(toBytes()));
            verifier.update(message);
            return signature.length == Ed25519Signature.LENGTH_BYTES && verifier.verify(signature);
        } catch (SignatureException | InvalidKeyException | InvalidKeySpecException _) {
            return false;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Ed25519 verification is unavailable", e);
        }
    }
}
