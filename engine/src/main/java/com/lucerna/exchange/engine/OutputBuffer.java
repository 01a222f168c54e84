package com.lucerna.exchange.engine;

import java.nio.ByteOrder;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A reusable, growing run of output records: uint16 length of the message, uint8 route, uint8 flags, uint32 key, and the
 * SBE message. The records are the first {@link #getLength()} bytes of {@link #getArray()} and of {@link #getBuffer()}.
 * Not thread-safe.
 */
public final class OutputBuffer {
    public static final int RECORD_HEADER_LENGTH = 8;

    private byte[] array;
    private final UnsafeBuffer buffer;
    private int length;

    public OutputBuffer(int initialCapacity) {
        array = new byte[initialCapacity];
        buffer = new UnsafeBuffer(array);
    }

    /** Returns the backing array, which is replaced when the buffer grows. */
    public byte[] getArray() {
        return array;
    }

    /** Returns a view of the backing array. The instance never changes. */
    public UnsafeBuffer getBuffer() {
        return buffer;
    }

    public int getLength() {
        return length;
    }

    public void clear() {
        length = 0;
    }

    /** Appends a record's header and returns the offset at which the caller writes all {@code messageLength} bytes. */
    public int appendRecord(int route, int flags, int key, int messageLength) {
        int recordOffset = length;
        length = Math.addExact(recordOffset, RECORD_HEADER_LENGTH + messageLength);
        if (length > array.length) {
            growArray();
        }
        long header = messageLength | (long) route << 16 | (long) flags << 24 | (long) key << 32;
        buffer.putLong(recordOffset, header, ByteOrder.LITTLE_ENDIAN);
        return recordOffset + RECORD_HEADER_LENGTH;
    }

    private void growArray() {
        array = Arrays.copyOf(array, Math.clamp(2L * array.length, length, Integer.MAX_VALUE - 8));
        buffer.wrap(array);
    }
}
