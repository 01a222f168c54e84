package com.lucerna.exchange.engine;

/** Checks the Ed25519 signatures of the administrator and of owners. It must be a pure function, and must not throw. */
@FunctionalInterface
public interface SignatureVerifier {
    /** Returns whether {@code signature} (64 bytes) signs {@code message} under the raw {@code publicKey} (32 bytes). */
    boolean verifySignature(byte[] publicKey, byte[] message, byte[] signature);
}
