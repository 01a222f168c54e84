package com.lucerna.exchange.engine;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The constants that an exchange is created with. They are part of the state. Immutable. */
public final class Genesis {
    public static final int PUBLIC_KEY_LENGTH = 32;
    /** The longest exchange id, in UTF-8 bytes. */
    public static final int MAX_EXCHANGE_ID_LENGTH = 120;

    private final String exchangeId;
    private final byte[] adminPublicKey;
    private final long epochLengthMs;

    /** Creates a genesis; {@code adminPublicKey} is a raw Ed25519 key, and {@code epochLengthMs} is positive. */
    public Genesis(String exchangeId, byte[] adminPublicKey, long epochLengthMs) {
        if (adminPublicKey.length != PUBLIC_KEY_LENGTH) {
            throw new IllegalArgumentException(
                    "adminPublicKey.length=" + adminPublicKey.length + " is not " + PUBLIC_KEY_LENGTH);
        }
        if (exchangeId.getBytes(StandardCharsets.UTF_8).length > MAX_EXCHANGE_ID_LENGTH || exchangeId.contains("\0")) {
            throw new IllegalArgumentException(
                    "exchangeId=" + exchangeId + " has a NUL or more than " + MAX_EXCHANGE_ID_LENGTH + " bytes");
        }
        if (epochLengthMs <= 0) {
            throw new IllegalArgumentException("epochLengthMs=" + epochLengthMs + " is not positive");
        }
        this.exchangeId = exchangeId;
        this.adminPublicKey = adminPublicKey.clone();
        this.epochLengthMs = epochLengthMs;
    }

    public String getExchangeId() {
        return exchangeId;
    }

    public byte[] getAdminPublicKey() {
        return Arrays.copyOf(adminPublicKey, PUBLIC_KEY_LENGTH);
    }

    public long getEpochLengthMs() {
        return epochLengthMs;
    }
}
