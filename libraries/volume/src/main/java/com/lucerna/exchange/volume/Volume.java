package com.lucerna.exchange.volume;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.agrona.BufferUtil;

/**
 * A flat directory of files. Every method blocks, is durable when it returns, may be called from any thread, and
 * reports an I/O error as an {@link java.io.UncheckedIOException}.
 */
public interface Volume {
    /** The alignment of the position, length and buffer address of every write. */
    int BLOCK_BYTES = 4096;

    /** Creates an empty file, replacing any file of that name. */
    VolumeFile create(String name);

    /** Opens an existing file. */
    VolumeFile open(String name);

    /** Atomically renames a file, replacing any file named {@code targetName}. Open handles stay valid. */
    void rename(String sourceName, String targetName);

    /** Deletes a file if it exists. */
    void delete(String name);

    /** Returns the names of all files in ascending order. */
    List<String> listNames();

    long getFreeBytes();

    /** Returns the text that a log on this volume tags its new segments with; see {@link OwnerTag}. */
    default String getOwnerId() {
        return "";
    }

    /** Excludes other processes until the returned action is run or this process ends. Throws if one holds the lock. */
    default Runnable acquireLock() {
        return () -> {};
    }

    /** Allocates a zeroed little-endian direct buffer that is aligned for {@link VolumeFile#write}. */
    static ByteBuffer allocateBuffer(int capacityBytes) {
        return BufferUtil.allocateDirectAligned(capacityBytes, BLOCK_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Rounds {@code byteCount} up to a multiple of {@link #BLOCK_BYTES}. */
    static long alignUp(long byteCount) {
        return alignDown(byteCount + BLOCK_BYTES - 1);
    }

    /** Rounds {@code byteCount} down to a multiple of {@link #BLOCK_BYTES}. */
    static long alignDown(long byteCount) {
        return byteCount & -BLOCK_BYTES;
    }
}
