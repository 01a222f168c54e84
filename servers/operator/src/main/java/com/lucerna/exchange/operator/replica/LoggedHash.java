package com.lucerna.exchange.operator.replica;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The payload of an annotation, as three int64: a majority had this output hash after the entry at {@code index}. */
record LoggedHash(long index, long position, long hashPrefix) {
    static final int BYTES = 3 * Long.BYTES;

    static LoggedHash decode(DirectBuffer buffer) {
        return new LoggedHash(
                buffer.getLong(0, LITTLE_ENDIAN),
                buffer.getLong(Long.BYTES, LITTLE_ENDIAN),
                buffer.getLong(2 * Long.BYTES, LITTLE_ENDIAN));
    }

    void encode(MutableDirectBuffer buffer) {
        buffer.putLong(0, index, LITTLE_ENDIAN);
        buffer.putLong(Long.BYTES, position, LITTLE_ENDIAN);
        buffer.putLong(2 * Long.BYTES, hashPrefix, LITTLE_ENDIAN);
    }
}
