package com.lucerna.exchange.checkpoint;

import java.util.HexFormat;

/** An Ed25519 signature in the encoding of RFC 8032. */
public final class Ed25519Signature extends FixedBytes {
    public static final int LENGTH_BYTES = 64;

    public Ed25519Signature(byte[] bytes) {
        super("signature", bytes, LENGTH_BYTES);
    }

    public static Ed25519Signature fromString(String hex) {
        return new Ed25519Signature(HexFormat.of().parseHex(hex));
    }
}
