package com.lucerna.exchange.protocol;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** The bytes that the administrator signs for an {@code Administer} command. */
public final class AdminSignatureInput {
    private static final byte[] DOMAIN = "lucerna-admin-v1".getBytes(StandardCharsets.US_ASCII);

    private AdminSignatureInput() {}

    /** Returns the domain, the uint8 length and UTF-8 bytes of the exchange id, the int64 sequence, and the list. */
    public static byte[] encode(String exchangeId, long adminSequence, byte[] commands) {
        byte[] exchangeIdBytes = exchangeId.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(DOMAIN.length + 1 + exchangeIdBytes.length + Long.BYTES + commands.length)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(DOMAIN)
                .put((byte) exchangeIdBytes.length)
                .put(exchangeIdBytes)
                .putLong(adminSequence)
                .put(commands)
                .array();
    }
}
