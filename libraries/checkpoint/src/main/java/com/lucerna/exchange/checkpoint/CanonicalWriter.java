package com.lucerna.exchange.checkpoint;

import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.agrona.ExpandableArrayBuffer;

/** Writes the canonical encoding that is signed: little-endian integers, and an int32 length before strings and lists. */
public final class CanonicalWriter {
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private int length;

    public CanonicalWriter writeInt(int value) {
        buffer.putInt(length, value, ByteOrder.LITTLE_ENDIAN);
        length += Integer.BYTES;
        return this;
    }

    public CanonicalWriter writeLong(long value) {
        buffer.putLong(length, value, ByteOrder.LITTLE_ENDIAN);
        length += Long.BYTES;
        return this;
    }

    public CanonicalWriter writeString(String value) {
        return writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    /** Writes an int32 length and the bytes. */
    public CanonicalWriter writeBytes(byte[] value) {
        return writeInt(value.length).appendBytes(value);
    }

    public CanonicalWriter writeFixed(FixedBytes value) {
        return appendBytes(value.toBytes());
    }

    public <T> CanonicalWriter writeList(List<T> elements, BiConsumer<T, CanonicalWriter> elementWriter) {
        writeInt(elements.size());
        elements.forEach(element -> elementWriter.accept(element, this));
        return this;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(buffer.byteArray(), length);
    }

    CanonicalWriter appendBytes(byte[] value) {
        buffer.putBytes(length, value);
        length += value.length;
        return this;
    }
}
