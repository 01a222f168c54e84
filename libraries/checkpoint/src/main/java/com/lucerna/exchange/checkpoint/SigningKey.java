package com.lucerna.exchange.checkpoint;

import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.NamedParameterSpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.random.RandomGenerator;

/** An Ed25519 private key, stored as its 32-byte seed (RFC 8032). Thread-safe. */
public final class SigningKey {
    public static final int SEED_LENGTH_BYTES = 32;

    private final byte[] seed;
    private final PrivateKey privateKey;
    private final VerifyingKey verifyingKey;

    public SigningKey(byte[] seed) {
        if (seed.length != SEED_LENGTH_BYTES) {
            throw new IllegalArgumentException("seed has length=" + seed.length + ", expected=" + SEED_LENGTH_BYTES);
        }
        this.seed = seed.clone();
        try {
            privateKey = Ed25519Provider.decodePrivateKey(seed);
            // The JCA derives a public key only while it generates a pair, from the bytes of its random source.
            KeyPairGenerator generator = KeyPairGenerator.getInstance(Ed25519Provider.ALGORITHM, "SunEC");
            generator.initialize(NamedParameterSpec.ED25519, new SeedSource(seed));
            verifyingKey = new VerifyingKey(
                    Ed25519Provider.encodePublicKey(generator.generateKeyPair().getPublic()));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Ed25519 key derivation is unavailable", e);
        }
    }

    /** Creates a key. Outside tests, {@code random} must be a {@link SecureRandom}. */
    public static SigningKey generateKey(RandomGenerator random) {
        byte[] seed = new byte[SEED_LENGTH_BYTES];
        random.nextBytes(seed);
        return new SigningKey(seed);
    }

    /** Parses the PKCS #8 file that {@link #toPem} and {@code openssl genpkey -algorithm ed25519} write. */
    public static SigningKey fromPem(String text) {
        byte[] encoded = Base64.getMimeDecoder().decode(text.replaceAll("-----[A-Z ]+-----", ""));
        byte[] seed = Arrays.copyOfRange(encoded, Math.max(0, encoded.length - SEED_LENGTH_BYTES), encoded.length);
        if (seed.length != SEED_LENGTH_BYTES || !Arrays.equals(encoded, Ed25519Provider.encodePrivateKey(seed))) {
            throw new IllegalArgumentException("the text is not an unencrypted Ed25519 private key in PEM encoding");
        }
        return new SigningKey(seed);
    }

    public String toPem() {
        return "-----BEGIN PRIVATE KEY-----\n"
                + Base64.getEncoder().encodeToString(Ed25519Provider.encodePrivateKey(seed))
                + "\n-----END PRIVATE KEY-----\n";
    }

    public byte[] getSeed() {
        return seed.clone();
    }

    public VerifyingKey getVerifyingKey() {
        return verifyingKey;
    }

    public Ed25519Signature signMessage(byte[] message) {
        try {
            Signature signer = Ed25519Provider.createSignature();
            signer.initSign(privateKey);
            signer.update(message);
            return new Ed25519Signature(signer.sign());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Ed25519 signing is unavailable", e);
        }
    }

    private static final class SeedSource extends SecureRandom {
        private static final long serialVersionUID = 1L;
        private final byte[] seed;

        SeedSource(byte[] seed) {
            this.seed = seed;
        }

        @Override
        public void nextBytes(byte[] destination) {
            System.arraycopy(seed, 0, destination, 0, destination.length);
        }
    }
}
