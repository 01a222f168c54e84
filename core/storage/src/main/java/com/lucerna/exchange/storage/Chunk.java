package com.lucerna.exchange.storage;

import com.lucerna.exchange.storage.LogIndex.ChunkStart;
import com.lucerna.exchange.volume.Volume;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** Consecutive entries that were read from disk and validated. One thread uses it at a time. */
final class Chunk {
    private final ByteBuffer bytes;
    private final UnsafeBuffer buffer;
    private final IntArrayList entryOffsets = new IntArrayList();
    private long firstIndex;

    Chunk(LogSettings settings) {
        bytes = Volume.allocateBuffer(settings.getTransferBufferBytes());
        buffer = new UnsafeBuffer(bytes);
    }

    /**
     * Reads the chunk that holds {@code index}, without the entries after {@code maxIndex}. The chunk ends early at an
     * invalid record, so the caller checks {@link #contains}.
     */
    void load(LogIndex logIndex, long index, long maxIndex) {
        clear();
        ChunkStart start = logIndex.findChunk(index);
        if (start == null) {
            return;
        }
        ChunkStart next = logIndex.findNextChunk(index);
        long lastIndex = next == null ? maxIndex : Math.min(maxIndex, next.firstIndex() - 1);
        int endOffset =
                next != null && next.segment().equals(start.segment()) ? next.fileOffset() : start.segment().usedBytes;
        long position = Volume.alignDown(start.fileOffset());
        bytes.clear().limit(Math.clamp(Volume.alignUp(endOffset) - position, 0, bytes.capacity()));
        int length = start.segment().file.read(position, bytes);
        var cursor = new RecordCursor(bytes, (int) (start.fileOffset() - position), length, start.previousChecksum());
        firstIndex = start.firstIndex();
        while (getEndIndex() <= lastIndex && cursor.tryAdvance()) {
            entryOffsets.addInt(cursor.getEntryOffset());
        }
    }

    void clear() {
        entryOffsets.clear();
    }

    boolean contains(long index) {
        return index >= firstIndex && index < getEndIndex();
    }

    /** Returns the index after the last entry. */
    long getEndIndex() {
        return firstIndex + entryOffsets.size();
    }

    DirectBuffer getBuffer() {
        return buffer;
    }

    int getRecordOffset(long index) {
        return entryOffsets.getInt((int) (index - firstIndex));
    }
}
