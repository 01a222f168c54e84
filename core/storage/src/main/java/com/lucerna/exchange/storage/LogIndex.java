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

    /** A segment that is not validated yet, and that must hold the entries through {@code lastIndex}. */
    record DeferredSegment(UsedSegment used, long lastIndex) {}

    private final List<UsedSegment> segments = new CopyOnWriteArrayList<>();
    private final ConcurrentNavigableMap<Long, ChunkStart> chunks = new ConcurrentSkipListMap<>();

    private final List<DeferredSegment> deferredSegments = new CopyOnWriteArrayList<>();
    private volatile long damagedIndex;

    /** Forgets the chunks that the segment with {@code header} replaces. */
    synchronized void removeReplacedChunks(SegmentHeader header) {
        long lastKeptIndex = header.isReset() ? 0 : header.firstIndex() - 1;
        chunks.tailMap(lastKeptIndex + 1).clear();
        deferredSegments.removeIf(deferred -> deferred.used().header().firstIndex() > lastKeptIndex);
        deferredSegments.replaceAll(
                deferred -> new DeferredSegment(deferred.used(), Math.min(deferred.lastIndex(), lastKeptIndex)));
        damagedIndex = Math.min(damagedIndex, lastKeptIndex);
    }

    /** Also adds a provisional first chunk, which ends the previous segment's last one. */
    void deferSegment(UsedSegment used, long lastIndex) {
        deferredSegments.add(new DeferredSegment(used, lastIndex));
        addChunk(new ChunkStart(used.header().firstIndex(), used.segment(), SegmentHeader.BYTES, 0));
    }

    /** Returns the first deferred segment with an entry at or after {@code index}. */
    @Nullable
    DeferredSegment findDeferredSegmentFrom(long index) {
        return deferredSegments.stream()
                .filter(deferred -> deferred.lastIndex() >= index)
                .findFirst()
                .orElse(null);
    }

    /** Indexes those entries of a deferred segment that are not replaced, and returns whether all of them are valid. */
    synchronized boolean completeDeferredSegment(SegmentScan scan) {
        DeferredSegment deferred = findDeferredSegmentFrom(scan.used().header().firstIndex());
        if (deferred == null || !deferred.used().equals(scan.used())) {
            return true;
        }
        deferredSegments.remove(deferred);
        scan.chunks().stream()
                .filter(chunk -> chunk.firstIndex() <= deferred.lastIndex())
                .forEach(this::addChunk);

        boolean isComplete = scan.terms().getLastIndex() >= deferred.lastIndex();
        damagedIndex = isComplete ? damagedIndex : Math.max(damagedIndex, deferred.lastIndex());
        return isComplete;
    }

    /** Returns the last index of the last deferred segment that was found damaged, or 0. */
    long getDamagedIndex() {
        return damagedIndex;
    }

    void addSegment(Segment segment, SegmentHeader header) {
        segments.add(new UsedSegment(segment, header));
    }

    void addChunk(ChunkStart chunk) {
        chunks.put(chunk.firstIndex(), chunk);
    }

    Segment removeOldestSegment() {
        Segment oldest = segments.removeFirst().segment();
        deferredSegments.removeIf(deferred -> deferred.used().segment().equals(oldest));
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
