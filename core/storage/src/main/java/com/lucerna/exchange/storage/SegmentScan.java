package com.lucerna.exchange.storage;

import com.lucerna.exchange.storage.LogIndex.ChunkStart;
import com.lucerna.exchange.storage.LogIndex.UsedSegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The valid entries of one segment. Its checksum chain starts at its header, so segments can be scanned concurrently.
 *
 * @param terms starts at the entry before the segment's first
 * @param hasLostWrites whether a write follows an invalid record; it is determined only for the last segment
 */
record SegmentScan(UsedSegment used, TermTable terms, List<ChunkStart> chunks, int usedBytes, boolean hasLostWrites) {

    /** Scans the first {@code length} bytes of {@code buffer}, which are the segment's file. */
    static SegmentScan scanEntries(
            UsedSegment used, ByteBuffer buffer, int length, int chunkBytes, IntPredicate hasLostWritesAfter) {
        return scanEntries(used, buffer, length, chunkBytes, hasLostWritesAfter, 0);
    }

    /** Restarts {@link #terms} after a damaged entry, if the entry after it is valid and not after {@code supersededIndex}. */
    static SegmentScan scanEntries(
            UsedSegment used,
            ByteBuffer buffer,
            int length,
            int chunkBytes,
            IntPredicate hasLostWritesAfter,
            long supersededIndex) {
        var terms = new TermTable();
        terms.reset(used.header().firstIndex() - 1, used.header().previousTerm());
        List<ChunkStart> chunks = new ArrayList<>();

        var cursor = new RecordCursor(buffer, SegmentHeader.BYTES, length, SegmentHeader.getChecksum(buffer));
        int nextChunkOffset = 0;
        while (true) {
            int previousChecksum = cursor.getChecksum();
            if (cursor.tryAdvance()) {
                int offset = cursor.getEntryOffset();
                terms.append(RecordFormat.getTerm(cursor.getBuffer(), offset));
                if (offset >= nextChunkOffset) {
                    chunks.add(new ChunkStart(terms.getLastIndex(), used.segment(), offset, previousChecksum));
                    nextChunkOffset = offset + chunkBytes;
                }
            } else if (terms.getLastIndex() + 2 <= supersededIndex && cursor.trySkipDamagedEntry()) {
                terms.reset(
                        terms.getLastIndex() + 2, RecordFormat.getTerm(cursor.getBuffer(), cursor.getEntryOffset()));
                chunks.clear();
                nextChunkOffset = 0;
            } else {
                break;
            }
        }
        int usedBytes = cursor.getEndOffset();
        return new SegmentScan(used, terms, chunks, usedBytes, hasLostWritesAfter.test(usedBytes));
    }
}
