package com.lucerna.exchange.storage;

import com.lucerna.exchange.storage.LogIndex.ChunkStart;
import com.lucerna.exchange.volume.Volume;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates every record of a volume without changing it, and indexes the longest valid prefix. */
final class LogScanner {
    private final LogIndex index = new LogIndex();
    private final TermTable terms = new TermTable();
    private final List<Segment> remainingSegments = new ArrayList<>();
    private final long salt;
    private final int chunkBytes;
    private final boolean isBulk;
    private @Nullable String damage;

    /** With {@code isBulk} it reads in large requests, which suits a volume that no operator is writing to. */
    LogScanner(Volume volume, long salt, int chunkBytes, boolean isBulk) {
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
        try (Arena arena = Arena.ofConfined()) {
            ByteBuffer buffer = arena.allocate(Volume.alignUp(maxSizeBytes + 1), Volume.BLOCK_BYTES)
                    .asByteBuffer()
                    .order(ByteOrder.LITTLE_ENDIAN);
            damage = scanSegments(buffer);
        }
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

    private @Nullable String scanSegments(ByteBuffer buffer) {
        Segment previous = null;
        boolean hasLostWrites = false;
        while (!remainingSegments.isEmpty()) {
            Segment segment = remainingSegments.getFirst();
            if (previous != null && segment.sequence != previous.sequence + 1) {
                return "missing file=" + Segment.getName(previous.sequence + 1);
            }
            SegmentHeader header = readHeader(segment);
            if (header == null) {
                break;
            }
            if (!tryLink(header, previous == null)) {
                return "entries are missing before file=" + Segment.getName(segment.sequence) + " firstIndex="
                        + header.firstIndex();
            }
            remainingSegments.removeFirst();
            int length = isBulk ? segment.file.readBulk(0, buffer.clear()) : segment.file.read(0, buffer.clear());
            scanEntries(segment, header, buffer.clear(), length);
            // For every segment but the last, the next header states how many entries it must hold.
            boolean isLast = remainingSegments.isEmpty() || readHeader(remainingSegments.getFirst()) == null;
            hasLostWrites = isLast && hasMarkerAfter(segment, buffer, segment.usedBytes, length);
            previous = segment;
        }
        if (previous == null) {
            return "no segment has a valid header";
        }
        if (hasLostWrites) {
            return "invalid record in file=" + Segment.getName(previous.sequence) + " offset=" + previous.usedBytes;
        }
        return checkUnusedSegments(buffer, previous.sequence + 1);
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
        } else {
            return false;
        }
        return true;
    }

    private void scanEntries(Segment segment, SegmentHeader header, ByteBuffer buffer, int length) {
        index.removeReplacedChunks(header);
        index.addSegment(segment, header);
        var cursor = new RecordCursor(buffer, SegmentHeader.BYTES, length, SegmentHeader.getChecksum(buffer));
        int nextChunkOffset = 0;
        for (int previousChecksum = cursor.getChecksum();
                cursor.tryAdvance();
                previousChecksum = cursor.getChecksum()) {
            int offset = cursor.getEntryOffset();
            terms.append(RecordFormat.getTerm(cursor.getBuffer(), offset));
            if (offset >= nextChunkOffset) {
                index.addChunk(new ChunkStart(terms.getLastIndex(), segment, offset, previousChecksum));
                nextChunkOffset = offset + chunkBytes;
            }
        }
        segment.usedBytes = cursor.getEndOffset();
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
