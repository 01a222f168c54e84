package com.lucerna.exchange.storage;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The segments that have a durable header, and a sparse index of their entries. Thread-safe. */
final class LogIndex {
    /** A segment in use, in the order of sequence numbers. */
    record UsedSegment(Segment segment, SegmentHeader header) {}

    /** The location of the first entry of a chunk. A chunk lies within one segment. */
    record ChunkStart(long firstIndex, Segment segment, int fileOffset, int previousChecksum) {}

    private final List<UsedSegment> segments = new CopyOnWriteArrayList<>();
    private final ConcurrentNavigableMap<Long, ChunkStart> chunks = new ConcurrentSkipListMap<>();

    /** Forgets the chunks that the segment with {@code header} replaces. */
    void removeReplacedChunks(SegmentHeader header) {
        chunks.tailMap(header.isReset() ? Long.MIN_VALUE : header.firstIndex()).clear();
    }

    void addSegment(Segment segment, SegmentHeader header) {
        segments.add(new UsedSegment(segment, header));
    }

    void addChunk(ChunkStart chunk) {
        chunks.put(chunk.firstIndex(), chunk);
    }

    Segment removeOldestSegment() {
        Segment oldest = segments.removeFirst().segment();
        for (ChunkStart chunk : chunks.values()) {
            if (chunk.segment().sequence > oldest.sequence) {
                break;
            }
            chunks.remove(chunk.firstIndex(), chunk);
        }
        return oldest;
    }

    List<UsedSegment> getSegments() {
        return List.copyOf(segments);
    }

    int getSegmentCount() {
        return segments.size();
    }

    @Nullable
    ChunkStart findChunk(long index) {
        return getValue(chunks.floorEntry(index));
    }

    @Nullable
    ChunkStart findNextChunk(long index) {
        return getValue(chunks.higherEntry(index));
    }

    private static @Nullable ChunkStart getValue(Map.@Nullable Entry<Long, ChunkStart> entry) {
        return entry == null ? null : entry.getValue();
    }
}
