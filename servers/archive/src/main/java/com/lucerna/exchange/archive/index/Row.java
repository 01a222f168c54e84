package com.lucerna.exchange.archive.index;

import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A key and its value, which is a number and some bytes; {@link Table} gives their meaning. */
public record Row(RowKey key, long number, DirectBuffer bytes) {
    private static final DirectBuffer NO_BYTES = new UnsafeBuffer(new byte[0]);

    public Row(RowKey key, long number) {
        this(key, number, NO_BYTES);
    }

    byte[] encodeValue() {
        byte[] value = new byte[Long.BYTES + bytes.capacity()];
        ByteBuffer.wrap(value).putLong(number);
        bytes.getBytes(0, value, Long.BYTES, bytes.capacity());
        return value;
    }

    static Row decodeRow(RowKey key, byte[] value) {
        return new Row(
                key, ByteBuffer.wrap(value).getLong(), new UnsafeBuffer(value, Long.BYTES, value.length - Long.BYTES));
    }
}
