package com.lucerna.exchange.storage;

import com.lucerna.exchange.storage.LogIndex.UsedSegment;
import com.lucerna.exchange.volume.Volume;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Validates the records of a volume without changing it, and indexes the longest valid prefix. */
final class LogScanner {
    private static final int THREAD_COUNT = 4;

    /** A smaller segment is scanned in less time than it takes to hand it to a thread. */
    private static final int MIN_CONCURRENT_SEGMENT_BYTES = 1 << 20;

    private final LogIndex index = new LogIndex();
    private final TermTable terms = new TermTable();
    private final List<Segment> remainingSegments = new ArrayList<>();
    private final long salt;
    private final long supersededIndex;
    private final int chunkBytes;
    private final boolean isBulk;
    private final Queue<ByteBuffer> freeBuffers = new ConcurrentLinkedQueue<>();
    private final long bufferBytes;
    private final @Nullable String damage;

    /**
     * Scans {@code volume}.
     *
     * @param isBulk whether to read in large requests, which suits a volume that no operator is writing to
     * @param checkpointIndex the last entry whose validation may be left to a {@link DeferredValidator}, or 0
     */
    LogScanner(Volume volume, long salt, int chunkBytes, boolean isBulk, long checkpointIndex) {
        this(volume, salt, chunkBytes, isBulk, checkpointIndex, 0);
    }

    /** Up to {@code supersededIndex}, damage does not end the scan, but moves the start of the indexed entries behind it. */
    LogScanner(Volume volume, long salt, int chunkBytes, boolean isBulk, long checkpointIndex, long supersededIndex) {
        this.supersededIndex = supersededIndex;
        this.isBulk = isBulk;
        this.salt = salt;
        this.chunkBytes = chunkBytes;
        for (long sequence : Segment.listSequences(volume)) {
            remainingSegments.add(new Segment(sequence, volume.open(Segment.getName(sequence))));
        }
        long maxSizeBytes = remainingSegments.stream()
                .mapToLong(segment -> segment.sizeBytes)
                .max()
                .orElse(0);
        bufferBytes = Volume.alignUp(maxSizeBytes + 1);
        damage = scanSegments(checkpointIndex);
    }

    LogIndex getIndex() {
        return index;
    }

    TermTable getTerms() {
        return terms;
    }

    /** Returns the files after the valid prefix: unused ones, unless there is damage. */
    List<Segment> getRemainingSegments() {
        return remainingSegments;
    }

    /** Returns a description of the first invalid data that a torn final write does not explain, if any. */
    @Nullable
    String getDamage() {
        return damage;
    }

    private @Nullable String scanSegments(long checkpointIndex) {
        List<UsedSegment> segments = readHeaders();
        if (segments.isEmpty()) {
            return "no segment has a valid header";
        }
        List<SegmentScan> scans = scanUsedSegments(IntStream.range(0, segments.size())
                .filter(i -> !canDefer(segments, i, checkpointIndex))
                .mapToObj(segments::get)
                .toList());

        Iterator<SegmentScan> remainingScans = scans.iterator();
        for (int i = 0; i < segments.size(); i++) {
            SegmentHeader header = segments.get(i).header();
            if (!tryLink(header, i == 0)) {
                return "entries are missing before file=" + Segment.getName(header.sequence()) + " firstIndex="
                        + header.firstIndex();
            }
            index.removeReplacedChunks(header);
            index.addSegment(remainingSegments.removeFirst(), header);
            if (canDefer(segments, i, checkpointIndex)) {
                terms.extendLastTerm(segments.get(i + 1).header().firstIndex() - 1);
                index.deferSegment(segments.get(i), terms.getLastIndex());
            } else {
                addEntries(remainingScans.next());
            }
        }

        Segment last = segments.getLast().segment();
        if (scans.getLast().hasLostWrites()) {
            return "invalid record in file=" + Segment.getName(last.sequence) + " offset=" + last.usedBytes;
        }
        if (!remainingSegments.isEmpty() && remainingSegments.getFirst().sequence != last.sequence + 1) {
            return "missing file=" + Segment.getName(last.sequence + 1);
        }
        return checkUnusedSegments(takeBuffer(), last.sequence + 1);
    }

    /** Returns whether the checkpoint covers a segment, and the headers alone give the terms of its entries. */
    private static boolean canDefer(List<UsedSegment> segments, int segmentIndex, long checkpointIndex) {
        if (segmentIndex == segments.size() - 1) {
            return false;
        }
        SegmentHeader header = segments.get(segmentIndex).header();
        SegmentHeader next = segments.get(segmentIndex + 1).header();
        return !next.isReset()
                && next.previousTerm() == header.previousTerm()
                && next.firstIndex() > header.firstIndex()
                && next.firstIndex() <= checkpointIndex;
    }

    /** Returns the segments before the first that is missing or has no valid header. */
    private List<UsedSegment> readHeaders() {
        List<UsedSegment> segments = new ArrayList<>();
        for (Segment segment : remainingSegments) {
            SegmentHeader header = readHeader(segment);
            if (header == null || segment.sequence != remainingSegments.getFirst().sequence + segments.size()) {
                break;
            }
            segments.add(new UsedSegment(segment, header));
        }
        return segments;
    }

    private List<SegmentScan> scanUsedSegments(List<UsedSegment> segments) {
        Function<UsedSegment, SegmentScan> scanner = used -> scanSegment(used, used.equals(segments.getLast()));
        return isBulk && bufferBytes > MIN_CONCURRENT_SEGMENT_BYTES
                ? segments.stream()
                        .gather(Gatherers.mapConcurrent(THREAD_COUNT, scanner))
                        .toList()
                : segments.stream().map(scanner).toList();
    }

    private SegmentScan scanSegment(UsedSegment used, boolean isLast) {
        Segment segment = used.segment();
        ByteBuffer buffer = takeBuffer();
        int length = isBulk ? segment.file.readBulk(0, buffer.clear()) : segment.file.read(0, buffer.clear());
        // For every segment but the last, the next header states how many entries it must hold.
        SegmentScan scan = SegmentScan.scanEntries(
                used,
                buffer.clear(),
                length,
                chunkBytes,
                endOffset -> isLast && hasMarkerAfter(segment, buffer, endOffset, length),
                supersededIndex);
        freeBuffers.add(buffer);
        return scan;
    }

    private ByteBuffer takeBuffer() {
        ByteBuffer buffer = freeBuffers.poll();
        return buffer != null
                ? buffer
                : Volume.allocateBuffer(Math.toIntExact(bufferBytes)).order(ByteOrder.LITTLE_ENDIAN);
    }

    private @Nullable String checkUnusedSegments(ByteBuffer buffer, long firstSequence) {
        long expectedSequence = firstSequence;
        for (Segment segment : remainingSegments) {
            boolean isUsed = segment.sequence == firstSequence
                    ? hasMarkerAfter(segment, buffer, SegmentHeader.BYTES, segment.file.read(0, buffer.clear()))
                    : readHeader(segment) != null;
            if (isUsed) {
                return "invalid header in file=" + Segment.getName(firstSequence);
            }
            if (segment.sequence != expectedSequence) {
                return "missing file=" + Segment.getName(expectedSequence);
            }
            expectedSequence++;
        }
        return null;
    }

    private static @Nullable SegmentHeader readHeader(Segment segment) {
        return SegmentHeader.readHeader(segment.file, segment.sequence);
    }

    /** Applies the header's truncation or reset. Returns false if it does not continue the entries found so far. */
    private boolean tryLink(SegmentHeader header, boolean isFirst) {
        long previousIndex = header.firstIndex() - 1;
        if (isFirst || header.isReset() || previousIndex < terms.getBaseIndex()) {
            terms.reset(previousIndex, header.previousTerm());
        } else if (previousIndex <= terms.getLastIndex() && terms.getTerm(previousIndex) == header.previousTerm()) {
            terms.truncate(previousIndex);
        } else if (supersededIndex > 0 && previousIndex <= supersededIndex) {
            terms.reset(previousIndex, header.previousTerm());
        } else {
            return false;
        }
        return true;
    }

    private void addEntries(SegmentScan scan) {
        long baseIndex = scan.terms().getBaseIndex();
        if (baseIndex >= scan.used().header().firstIndex()) {
            terms.reset(baseIndex, scan.terms().getTerm(baseIndex));
        }
        scan.chunks().forEach(index::addChunk);
        terms.appendTable(scan.terms());
        scan.used().segment().usedBytes = scan.usedBytes();
    }

    private boolean hasMarkerAfter(Segment segment, ByteBuffer buffer, int validEndOffset, int length) {
        for (int offset = validEndOffset + 1; offset + RecordFormat.MARKER_BYTES <= length; offset++) {
            if (buffer.getInt(offset) == RecordFormat.MARKER
                    && buffer.getLong(offset + Integer.BYTES)
                            == RecordFormat.computeMarkerTag(salt, segment.sequence, offset)) {
                return true;
            }
        }
        return false;
    }
}
