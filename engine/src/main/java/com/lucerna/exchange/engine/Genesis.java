package com.lucerna.exchange.engine;

import java.util.Arrays;

/** The constants that an exchange is created with. They are part of the state. Immutable. */
public final class Genesis {
    public static final int PUBLIC_KEY_LENGTH = 32;

    private final long exchangeId;
    private final byte[] adminPublicKey;
    private final long epochLengthMs;

    /** Creates a genesis; {@code adminPublicKey} is a raw Ed25519 key, and {@code epochLengthMs} is positive. */
    public Genesis(long exchangeId, byte[] adminPublicKey, long epochLengthMs) {
        if (adminPublicKey.length != PUBLIC_KEY_LENGTH) {
            throw new IllegalArgumentException(
                    "adminPublicKey.length=" + adminPublicKey.length + " is not " + PUBLIC_KEY_LENGTH);
        }
        if (epochLengthMs <= 0) {
            throw new IllegalArgumentException("epochLengthMs=" + epochLengthMs + " is not positive");
        }
        this.exchangeId = exchangeId;
        this.adminPublicKey = adminPublicKey.clone();
        this.epochLengthMs = epochLengthMs;
    }

    public long getExchangeId() {
        return exchangeId;
    }

    public byte[] getAdminPublicKey() {
        return Arrays.copyOf(adminPublicKey, PUBLIC_KEY_LENGTH);
    }

    public long getEpochLengthMs() {
        return epochLengthMs;
    }
}
