package com.lucerna.exchange.replication.snapshot;

import com.lucerna.exchange.volume.Volume;
import com.lucerna.exchange.volume.VolumeFile;
import java.nio.ByteBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Copies between heap buffers and files through one aligned buffer, which bounds each disk request. Not thread-safe. */
public final class BlockIo {
    private final int maxRequestBytes;
    private ByteBuffer block = ByteBuffer.allocate(0);

    public BlockIo(int maxRequestKib) {
        maxRequestBytes = (int) Volume.alignUp(maxRequestKib * 1024L);
    }

    /** Reads a chunk to the start of {@code target}, and returns whether it is complete and has its hash. */
    public boolean readVerifiedChunk(VolumeFile file, ChunkDescriptor chunk, ExpandableArrayBuffer target) {
        return readBytes(file, chunk.fileOffset(), chunk.length(), target) && chunk.verifyChunk(target);
    }

    /** Reads {@code length} bytes to the start of {@code target}, and returns false if the file ends before that. */
    boolean readBytes(VolumeFile file, long position, int length, ExpandableArrayBuffer target) {
        for (int offset = 0; offset < length; offset += maxRequestBytes) {
            int requestLength = Math.min(maxRequestBytes, length - offset);
            ByteBuffer buffer = prepareBlock(requestLength);
            if (file.read(position + offset, buffer) < requestLength) {
                return false;
            }
            target.putBytes(offset, buffer, 0, requestLength);
        }
        return true;
    }

    /** Writes and syncs {@code length} bytes at an aligned {@code position}, padded with zeros to a whole block. */
    void writeBytes(VolumeFile file, long position, byte[] source, int length) {
        for (int offset = 0; offset < length; offset += maxRequestBytes) {
            file.write(position + offset, fillBlock(source, offset, length));
        }
    }

    /** As {@link #writeBytes} for all of {@code source}, which need not be durable before the file is truncated. */
    void writeUnsynced(VolumeFile file, long position, byte[] source) {
        for (int offset = 0; offset < source.length; offset += maxRequestBytes) {
            file.writeUnsynced(position + offset, fillBlock(source, offset, source.length));
        }
    }

    /** Makes one unsynced request for the bytes of {@code chunk} from {@code offset}, and returns their count. */
    public int writeChunkBlock(VolumeFile file, ChunkDescriptor chunk, byte[] source, int offset) {
        file.writeUnsynced(chunk.fileOffset() + offset, fillBlock(source, offset, chunk.length()));
        return Math.min(maxRequestBytes, chunk.length() - offset);
    }

    private ByteBuffer fillBlock(byte[] source, int offset, int endOffset) {
        int requestLength = Math.min(maxRequestBytes, endOffset - offset);
        ByteBuffer buffer = prepareBlock(requestLength).put(source, offset, requestLength);
        while (buffer.hasRemaining()) {
            buffer.put((byte) 0);
        }
        return buffer.flip();
    }

    private ByteBuffer prepareBlock(int length) {
        int alignedLength = (int) Volume.alignUp(length);
        if (block.capacity() < alignedLength) {
            block = Volume.allocateBuffer(Math.min(maxRequestBytes, Math.max(alignedLength, 2 * block.capacity())));
        }
        return block.clear().limit(alignedLength);
    }
}
