package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.HashIndex;
import com.lucerna.exchange.protocol.Limits;
import org.agrona.UnsafeApi;

/** Operations on a client order id in memory: 36 bytes, of which the unused ones are zero. */
public final class ClientOrderIds {
    private static final int LAST_WORD_OFFSET = 32;

    private ClientOrderIds() {}

    /** Copies {@code length} bytes and pads them. Returns false if they are too many or not printable ASCII. */
    public static boolean loadId(long source, int length, long target) {
        if (length > Limits.MAX_CLIENT_ORDER_ID_LENGTH) {
            return false;
        }
        for (int offset = 0; offset < LAST_WORD_OFFSET; offset += Long.BYTES) {
            UnsafeApi.putLong(target + offset, 0);
        }
        UnsafeApi.putInt(target + LAST_WORD_OFFSET, 0);
        int violations = 0;
        for (int i = 0; i < length; i++) {
            byte character = UnsafeApi.getByte(source + i);
            UnsafeApi.putByte(target + i, character);
            violations |= (character - 0x21) | (0x7E - character);
        }
        return violations >= 0;
    }

    public static void copyId(long source, long target) {
        for (int offset = 0; offset < LAST_WORD_OFFSET; offset += Long.BYTES) {
            UnsafeApi.putLong(target + offset, UnsafeApi.getLong(source + offset));
        }
        UnsafeApi.putInt(target + LAST_WORD_OFFSET, UnsafeApi.getInt(source + LAST_WORD_OFFSET));
    }

    public static int getLength(long id) {
        for (int offset = 0; offset < LAST_WORD_OFFSET; offset += Long.BYTES) {
            int zeroCount = Long.numberOfLeadingZeros(UnsafeApi.getLong(id + offset)) / Byte.SIZE;
            if (zeroCount > 0) {
                return offset + Long.BYTES - zeroCount;
            }
        }
        int zeroCount = Integer.numberOfLeadingZeros(UnsafeApi.getInt(id + LAST_WORD_OFFSET)) / Byte.SIZE;
        return Limits.MAX_CLIENT_ORDER_ID_LENGTH - zeroCount;
    }

    static boolean areEqual(long first, long second) {
        long difference = UnsafeApi.getInt(first + LAST_WORD_OFFSET) ^ UnsafeApi.getInt(second + LAST_WORD_OFFSET);
        for (int offset = 0; offset < LAST_WORD_OFFSET; offset += Long.BYTES) {
            difference |= UnsafeApi.getLong(first + offset) ^ UnsafeApi.getLong(second + offset);
        }
        return difference == 0;
    }

    static int computeHash(long seed, int accountId, long id) {
        long hash = HashIndex.mixKey(seed, (long) UnsafeApi.getInt(id + LAST_WORD_OFFSET) << Integer.SIZE | accountId);
        long word;
        for (int offset = 0; offset < LAST_WORD_OFFSET && (word = UnsafeApi.getLong(id + offset)) != 0; offset += 8) {
            hash = HashIndex.mixKey(hash, word);
        }
        return (int) hash;
    }
}
