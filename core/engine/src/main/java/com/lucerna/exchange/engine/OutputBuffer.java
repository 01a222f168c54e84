package com.lucerna.exchange.engine;

import com.lucerna.exchange.protocol.OutputRecord;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A reusable, growing run of {@link OutputRecord}s: the first {@link #getLength()} bytes of {@link #getArray()} and of
 * {@link #getBuffer()}. Not thread-safe.
 */
public final class OutputBuffer {
    private static final long ARRAY_BASE_OFFSET = UnsafeApi.arrayBaseOffset(byte[].class);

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
    public int appendRecord(int route, int key, int messageLength) {
        int recordOffset = extendArray(OutputRecord.HEADER_BYTES + messageLength);
        OutputRecord.putHeader(buffer, recordOffset, route, key, messageLength);
        return recordOffset + OutputRecord.HEADER_BYTES;
    }

    /** Appends whole records from {@code byteCount} bytes of native memory at {@code address}. */
    public void appendRecords(long address, int byteCount) {
        int offset = extendArray(byteCount);
        UnsafeApi.copyMemory(null, address, array, ARRAY_BASE_OFFSET + offset, byteCount);
    }

    public void appendBytes(DirectBuffer source, int sourceOffset, int byteCount) {
        int offset = extendArray(byteCount);
        source.getBytes(sourceOffset, array, offset, byteCount);
    }

    /** Returns the previous length. */
    private int extendArray(int byteCount) {
        int offset = length;
        length = Math.addExact(offset, byteCount);
        if (length > array.length) {
            growArray();
        }
        return offset;
    }

    private void growArray() {
        array = Arrays.copyOf(array, Math.clamp(2L * array.length, length, Integer.MAX_VALUE - 8));
        buffer.wrap(array);
    }
}
