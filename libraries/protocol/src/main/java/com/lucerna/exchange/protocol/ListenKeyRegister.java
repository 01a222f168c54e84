package com.lucerna.exchange.protocol;

/**
 * The state of a listen key under rules versions 2 to 4, which is the connection number of one slot of its API key.
 *
 * @param expiryMs Unix time, of which the number keeps whole seconds, or 0 after a deletion
 */
public record ListenKeyRegister(int generation, long expiryMs) {
    public static final int SLOT = Limits.FIRST_MARKET_DATA_SLOT - 1;
    public static final ListenKeyRegister UNUSED = new ListenKeyRegister(0, 0);

    /** Exceeds the Unix microseconds up to which a restored exchange refuses logins. */
    private static final long UNUSED_NUMBER = 1L << 62;

    private static final int MAX_GENERATION = (1 << 30) - 1;
    private static final long MAX_EXPIRY_S = 0xFFFF_FFFFL;

    public static ListenKeyRegister decodeNumber(long connectionNumber) {
        long fields = Math.max(connectionNumber, UNUSED_NUMBER) - UNUSED_NUMBER;
        return new ListenKeyRegister((int) (fields >> Integer.SIZE), (fields & MAX_EXPIRY_S) * 1_000);
    }

    public long encodeNumber() {
        return UNUSED_NUMBER
                + ((long) Math.clamp(generation, 0, MAX_GENERATION) << Integer.SIZE)
                + Math.clamp(expiryMs / 1_000, 0, MAX_EXPIRY_S);
    }
}
