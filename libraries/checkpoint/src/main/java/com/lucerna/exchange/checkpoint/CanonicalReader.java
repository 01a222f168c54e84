package com.lucerna.exchange.checkpoint;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Reads what {@link CanonicalWriter} wrote. Malformed input throws {@link IllegalArgumentException}. */
public final class CanonicalReader {
    private final ByteBuffer buffer;

    public CanonicalReader(byte[] bytes) {
        buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    public boolean hasRemaining() {
        return buffer.hasRemaining();
    }

    public int readInt() {
        checkRemaining(Integer.BYTES);
        return buffer.getInt();
    }

    public long readLong() {
        checkRemaining(Long.BYTES);
        return buffer.getLong();
    }

    public String readString() {
        return new String(readBytes(), StandardCharsets.UTF_8);
    }

    /** Returns the string that names a format and its version, and throws unless it is one of {@code expectedTags}. */
    public String readTag(String... expectedTags) {
        String tag = readString();
        if (!List.of(expectedTags).contains(tag)) {
            throw new IllegalArgumentException("unsupported format tag=" + tag.substring(0, Math.min(tag.length(), 64))
                    + ", expected=" + String.join(" or ", expectedTags));
        }
        return tag;
    }

    public byte[] readBytes() {
        return readFixed(readInt());
    }

    public byte[] readFixed(int length) {
        checkRemaining(length);
        byte[] value = new byte[length];
        buffer.get(value);
        return value;
    }

    public Digest readDigest() {
        return new Digest(readFixed(Digest.LENGTH_BYTES));
    }

    public <T> List<T> readList(Function<CanonicalReader, T> elementReader) {
        int elementCount = readInt();
        checkRemaining(elementCount);
        List<T> elements = new ArrayList<>();
        for (int index = 0; index < elementCount; index++) {
            elements.add(elementReader.apply(this));
        }
        return elements;
    }

    private void checkRemaining(int length) {
        if (length < 0 || length > buffer.remaining()) {
            throw new IllegalArgumentException("length=" + length + " is outside [0, " + buffer.remaining() + "]");
        }
    }
}
