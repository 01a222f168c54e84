package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.HashIndex;
import com.lucerna.exchange.protocol.Limits;
import org.agrona.UnsafeApi;

/** Operations on a client order id in memory: 36 bytes, of which the unused ones are zero. */
public final class ClientOrderIds {
    private static final int LAST_WORD_OFFSET = 32;
    private static final long EACH_BYTE = 0x0101010101010101L;

    private ClientOrderIds() {}

    /**
     * Copies {@code length} bytes and pads them to 40; it reads 40 too. Returns false if they are too many or are not all
     * from 0x21 to 0x7E.
     */
    public static boolean loadId(long source, int length, long target) {
        long violations = 0;
        for (int offset = 0; offset <= LAST_WORD_OFFSET; offset += Long.BYTES) {
            int halfBitCount = Math.max(0, Math.min(length - offset, Long.BYTES)) * (Byte.SIZE / 2);
            long mask = ~(-1L << halfBitCount << halfBitCount);
            long word = UnsafeApi.getLong(source + offset) & mask;
            UnsafeApi.putLong(target + offset, word);
            // The top bit of a byte is set in one of the three terms unless the byte is in range.
            violations |= (word | (word + EACH_BYTE) | ~(word + (0x80 - 0x21) * EACH_BYTE)) & mask;
        }
        return length <= Limits.MAX_CLIENT_ORDER_ID_LENGTH && (violations & (EACH_BYTE << 7)) == 0;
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
