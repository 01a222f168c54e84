package com.lucerna.exchange.operator.feed;

import com.lucerna.exchange.protocol.OutputRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A ring of recent stream records. Each is stored after the address of its stream's previous record and its input
 * position, so a replay touches only the records of its stream. Addresses only grow; the ring is overwritten one block
 * at a time.
 */
final class StreamHistory {
    static final int CHUNK_RECORD_COUNT = 4096;

    private static final int BLOCK_COUNT = 16;
    private static final int POSITION_OFFSET = 8;
    private static final int RECORD_OFFSET = 16;

    private final UnsafeBuffer ring;
    private final int blockBytes;
    private final long[] lastPositionOfBlock = new long[BLOCK_COUNT];
    private final int maxReplayRecordCount;
    private long endAddress;
    private long blockEndAddress;
    private long firstValidAddress;
    /** The ring holds every record of the positions after this one. */
    private long completeAfterPosition;

    StreamHistory(int capacityBytes, int maxReplayRecordCount) {
        ring = new UnsafeBuffer(ByteBuffer.allocateDirect(capacityBytes));
        blockBytes = capacityBytes / BLOCK_COUNT;
        blockEndAddress = blockBytes;
        this.maxReplayRecordCount = maxReplayRecordCount;
    }

    /** Forgets all records; the next ones follow {@code position}. The caller discards its streams. */
    void restartAfter(long position) {
        firstValidAddress = endAddress;
        completeAfterPosition = position;
        Arrays.fill(lastPositionOfBlock, 0);
    }

    /** Appends an output record, of a route with sequence numbers or not, as the newest of {@code stream}. */
    void appendRecord(Stream stream, long position, DirectBuffer source, int offset, int length) {
        int storedBytes = BitUtil.align(RECORD_OFFSET + length, Long.BYTES);
        if (endAddress + storedBytes > blockEndAddress) {
            startBlock(position);
        }
        // A page of fills is identified by positions, so a chunk never ends within one.
        if (stream.openChunkSize >= CHUNK_RECORD_COUNT && position != stream.lastPosition) {
            closeChunk(stream);
        }
        int ringOffset = getRingOffset(endAddress);
        ring.putLong(ringOffset, stream.lastAddress);
        ring.putLong(ringOffset + POSITION_OFFSET, position);
        ring.putBytes(ringOffset + RECORD_OFFSET, source, offset, length);
        stream.lastAddress = endAddress;
        stream.lastPosition = position;
        endAddress += storedBytes;
        stream.openChunkSize++;
    }

    boolean hasRecord(Stream stream) {
        return stream.lastAddress >= firstValidAddress;
    }

    private void closeChunk(Stream stream) {
        if (stream.chunkEnds == null) {
            stream.chunkEnds = new LongArrayQueue();
        }
        stream.chunkEnds.addLong(stream.lastAddress);
        stream.openChunkSize = 0;
        while (!stream.chunkEnds.isEmpty() && stream.chunkEnds.peekLong() < firstValidAddress) {
            stream.chunkEnds.pollLong();
        }
    }

    private void startBlock(long position) {
        lastPositionOfBlock[getRingOffset(blockEndAddress - 1) / blockBytes] = position;
        endAddress = blockEndAddress;
        blockEndAddress += blockBytes;
        long overwrittenPosition = lastPositionOfBlock[getRingOffset(endAddress) / blockBytes];
        completeAfterPosition = Math.max(completeAfterPosition, overwrittenPosition);
        firstValidAddress = Math.max(firstValidAddress, blockEndAddress - ring.capacity());
    }

    /**
     * Collects, newest first, the addresses of the records from {@code fromSequence} or, if that is 0, after {@code
     * afterPosition}. Returns false if some may be missing. A page ends with the oldest chunk that the subscriber lacks.
     *
     * @param afterPosition a position through which the subscriber holds the stream; 0 if it holds nothing
     */
    boolean collectReplay(
            Stream stream, long fromSequence, long afterPosition, boolean isPage, LongArrayList addresses) {
        boolean hasRecords = stream.lastAddress != Stream.NO_RECORD;
        if (hasRecords && isHeld(stream.lastSequence, stream.lastPosition, fromSequence, afterPosition)) {
            return true;
        }
        if (!isPage) {
            // The oldest page shows whether records are missing, at a fraction of the cost of them all.
            if (!collectReplay(stream, fromSequence, afterPosition, /* isPage= */ true, addresses)) {
                return false;
            }
            addresses.clear();
        }
        long lastAddress = isPage ? findChunkEnd(stream, fromSequence, afterPosition, 0) : stream.lastAddress;
        for (long address = lastAddress; address >= firstValidAddress; address = getPreviousAddress(address)) {
            long sequence = getSequence(address);
            if (isHeld(sequence, getPosition(address), fromSequence, afterPosition)) {
                return true;
            }
            addresses.addLong(address);
            if (sequence == fromSequence) {
                return true;
            }
        }
        boolean isSequenceMissing = fromSequence > 0 && hasRecords;
        return !isSequenceMissing && completeAfterPosition <= afterPosition;
    }

    /** Returns whether the subscriber lacks more than {@code maxReplayRecordCount} records, within one chunk. */
    boolean isReplayLong(Stream stream, long fromSequence, long afterPosition) {
        if (fromSequence > 0) {
            return stream.lastSequence - fromSequence >= (long) maxReplayRecordCount + CHUNK_RECORD_COUNT;
        }
        int maxChunkCount = Math.ceilDiv(maxReplayRecordCount, CHUNK_RECORD_COUNT);
        return findChunkEnd(stream, fromSequence, afterPosition, maxChunkCount) != stream.lastAddress;
    }

    /** Returns the end of the chunk at {@code chunkIndex} among those that the subscriber lacks, or else the newest record. */
    private long findChunkEnd(Stream stream, long fromSequence, long afterPosition, int chunkIndex) {
        if (stream.chunkEnds != null) {
            int index = 0;
            for (var ends = stream.chunkEnds.iterator(); ends.hasNext(); ) {
                long end = ends.nextValue();
                if (end >= firstValidAddress
                        && !isHeld(getSequence(end), getPosition(end), fromSequence, afterPosition)
                        && index++ == chunkIndex) {
                    return end;
                }
            }
        }
        return stream.lastAddress;
    }

    private static boolean isHeld(long sequence, long position, long fromSequence, long afterPosition) {
        return fromSequence > 0 ? sequence < fromSequence : position <= afterPosition;
    }

    long getSequence(long address) {
        return OutputRecord.getSequence(ring, getRingOffset(address) + RECORD_OFFSET);
    }

    long getPosition(long address) {
        return ring.getLong(getRingOffset(address) + POSITION_OFFSET);
    }

    void copyRecord(long address, FeedLink target) {
        int recordOffset = getRingOffset(address) + RECORD_OFFSET;
        target.appendRecord(ring, recordOffset, OutputRecord.getRecordLength(ring, recordOffset));
    }

    private long getPreviousAddress(long address) {
        return ring.getLong(getRingOffset(address));
    }

    private int getRingOffset(long address) {
        return (int) address & (ring.capacity() - 1);
    }
}
