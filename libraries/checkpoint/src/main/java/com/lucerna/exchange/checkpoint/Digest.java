package com.lucerna.exchange.checkpoint;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** A SHA-256 value. */
public final class Digest extends FixedBytes {
    public static final int LENGTH_BYTES = 32;
    public static final Digest ZERO = new Digest(new byte[LENGTH_BYTES]);

    public Digest(byte[] bytes) {
        super("digest", bytes, LENGTH_BYTES);
    }

    public static Digest fromString(String hex) {
        return new Digest(HexFormat.of().parseHex(hex));
    }

    public static Digest computeSha256(byte[] data) {
        return new Digest(createSha256().digest(data));
    }

    public static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK has no SHA-256 implementation", e);
        }
    }
}
