package com.lucerna.exchange.checkpoint;

import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.InvalidKeySpecException;
import java.util.HexFormat;
import java.util.Set;

/** An Ed25519 public key in the encoding of RFC 8032. Thread-safe. */
public final class VerifyingKey extends FixedBytes {
    public static final int LENGTH_BYTES = 32;

    /** The y coordinates of the points of order 1, 2, 4 and 8, with the two that exceed the modulus. */
    private static final Set<String> SMALL_ORDER_COORDINATES = Set.of(
            "0000000000000000000000000000000000000000000000000000000000000000",
            "0100000000000000000000000000000000000000000000000000000000000000",
            "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
            "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
            "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
            "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
            "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f");

    public VerifyingKey(byte[] bytes) {
        super("public key", bytes, LENGTH_BYTES);
    }

    public static VerifyingKey fromString(String hex) {
        return new VerifyingKey(HexFormat.of().parseHex(hex));
    }

    public boolean verifySignature(byte[] message, Ed25519Signature signature) {
        return verifySignature(message, signature.toBytes());
    }

    /** Returns whether anyone can sign for this key, which has no private key. */
    public boolean hasSmallOrder() {
        byte[] coordinate = toBytes();
        coordinate[LENGTH_BYTES - 1] &= 0x7f;
        return SMALL_ORDER_COORDINATES.contains(HexFormat.of().formatHex(coordinate));
    }

    /** Returns false, and does not throw, for a malformed signature, and for a key that is malformed or of small order. */
    public boolean verifySignature(byte[] message, byte[] signature) {
        return !hasSmallOrder() && verifyWithAnyOrder(message, signature);
    }

    /** For the engine, which must replay the requests that earlier gateways admitted from keys of small order. */
    public boolean verifyWithAnyOrder(byte[] message, byte[] signature) {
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
