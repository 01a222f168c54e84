package com.lucerna.exchange.transport.tls;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A contiguous off-heap queue of bytes that grows on demand. Not thread-safe. */
public final class ByteQueue {
    private final UnsafeBuffer buffer = new UnsafeBuffer();
    private ByteBuffer view;
    private int readOffset;
    private int writeOffset;

    public ByteQueue(int capacityBytes) {
        view = ByteBuffer.allocateDirect(capacityBytes);
        buffer.wrap(view);
    }

    public DirectBuffer getBuffer() {
        return buffer;
    }

    public long getAddress() {
        return buffer.addressOffset();
    }

    int getCapacity() {
        return buffer.capacity();
    }

    public int getReadOffset() {
        return readOffset;
    }

    int getWriteOffset() {
        return writeOffset;
    }

    public int getSize() {
        return writeOffset - readOffset;
    }

    public boolean isEmpty() {
        return writeOffset == readOffset;
    }

    /** Returns a view of the queued bytes, valid until the next call on this queue. */
    ByteBuffer getReadView() {
        return view.limit(writeOffset).position(readOffset);
    }

    void commit(int byteCount) {
        writeOffset += byteCount;
    }

    public void consume(int byteCount) {
        readOffset += byteCount;
        if (readOffset == writeOffset) {
            clear();
        }
    }

    public void clear() {
        readOffset = 0;
        writeOffset = 0;
    }

    public void appendFrame(DirectBuffer source, int offset, int length) {
        reserve(Integer.BYTES + length);
        buffer.putInt(writeOffset, length, ByteOrder.LITTLE_ENDIAN);
        buffer.putBytes(writeOffset + Integer.BYTES, source, offset, length);
        writeOffset += Integer.BYTES + length;
    }

    public void appendBytes(DirectBuffer source, int offset, int length) {
        reserve(length);
        buffer.putBytes(writeOffset, source, offset, length);
        writeOffset += length;
    }

    /** Appends all bytes of {@code source} and empties it. */
    void moveFrom(ByteQueue source) {
        appendBytes(source.buffer, source.readOffset, source.getSize());
        source.clear();
    }

    /** Makes room for {@code byteCount} more bytes after the write offset. */
    void reserve(int byteCount) {
        if (getCapacity() - writeOffset >= byteCount) {
            return;
        }
        int size = getSize();
        // Compacting only when at least as many bytes were consumed keeps the cost per byte constant.
        if (size <= readOffset && getCapacity() - size >= byteCount) {
            buffer.putBytes(0, buffer, readOffset, size);
        } else {
            ByteBuffer grownView = ByteBuffer.allocateDirect(BitUtil.findNextPositivePowerOfTwo(2 * size + byteCount));
            grownView.put(getReadView());
            BufferUtil.free(view);
            view = grownView;
            buffer.wrap(grownView);
        }
        readOffset = 0;
        writeOffset = size;
    }

    /** Releases the memory. The queue must not be used afterwards. */
    void free() {
        buffer.wrap(0, 0);
        BufferUtil.free(view);
    }
}
