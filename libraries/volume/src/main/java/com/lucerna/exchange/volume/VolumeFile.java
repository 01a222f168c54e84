package com.lucerna.exchange.volume;

import java.nio.ByteBuffer;

/**
 * An open file of a {@link Volume}. Several threads may use it at once. Do not interrupt a thread that is in one of
 * these calls, because that closes the file.
 */
public interface VolumeFile extends AutoCloseable {
    /**
     * Writes and syncs the remaining bytes of {@code source}, extending the file if necessary. {@code position} and the
     * source's position and length must be multiples of {@link Volume#BLOCK_BYTES}, and the source must come from
     * {@link Volume#allocateBuffer}. A crash during the call leaves each 512-byte sector either old or new.
     */
    void write(long position, ByteBuffer source);

    /**
     * As {@link #write}, but the bytes need not be durable before the next {@link #truncate}. It spares the device a flush
     * and, when it extends the file, a journal commit. Only one thread may call it, and not after a rename.
     */
    default void writeUnsynced(long position, ByteBuffer source) {
        write(position, source);
    }

    /**
     * Reads until {@code target} is full or the file ends, and returns the byte count. Any position, length and buffer
     * is allowed; a read that is aligned like a write avoids a copy.
     */
    int read(long position, ByteBuffer target);

    /** As {@link #read}, but in large requests, which are faster and would delay a concurrent write of the log. */
    default int readBulk(long position, ByteBuffer target) {
        return read(position, target);
    }

    long getSizeBytes();

    /** Shortens the file to {@code sizeBytes}, which need not be aligned, and syncs it. */
    void truncate(long sizeBytes);

    @Override
    void close();
}
