package com.lucerna.exchange.storage;

import static java.util.Objects.requireNonNull;

import com.lucerna.exchange.consensus.DiskCondition;
import com.lucerna.exchange.storage.LogIndex.ChunkStart;
import com.lucerna.exchange.telemetry.Histogram;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.volume.Volume;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Group commit: each cycle makes everything that is waiting durable with one synced write. The partly filled last block
 * is written again with the next entries, so the log has no padding (journal/log-writes.md).
 */
final class LogWriter {
    /** A request to continue at {@code firstIndex} in a new segment, once the cache is written up to {@code position}. */
    record Rollover(long position, long firstIndex, long previousTerm, boolean isReset) {}

    record RaftState(long term, int votedFor, List<Long> branchIds) {}

    private final LogSettings settings;
    private final TailCache cache;
    private final LogIndex index;
    private final SegmentAllocator allocator;
    private final StateFile stateFile;
    private final long nonce;
    private final RecordFormat format = new RecordFormat();
    private final ByteBuffer bytes;
    private final UnsafeBuffer buffer;
    private final Histogram syncTimes;
    private final Histogram writeSizes;
    /** Holds one element for each truncation since the last write; each needs a new leader. */
    private final Queue<Rollover> rollovers = new ConcurrentLinkedQueue<>();

    private volatile RaftState requestedState;
    private volatile RaftState durableState;
    /** The cache position from which the disk counts as intact. */
    private volatile long intactPosition = Long.MAX_VALUE;

    private volatile StateFile.State state;
    private @Nullable Segment segment;
    private long position;
    private long nextIndex;
    private long lastTerm;
    private int checksum;
    /** The file offsets of the buffer's first byte, of the end of the records, and of the next index point. */
    private int bufferOffset;

    private int endOffset;
    private int nextChunkOffset;

    LogWriter(LogSettings settings, TailCache cache, SegmentAllocator allocator, RecoveredLog log, Metrics metrics) {
        this.settings = settings;
        this.cache = cache;
        this.index = log.index();
        this.allocator = allocator;
        this.stateFile = log.stateFile();
        this.state = log.state();
        this.nonce = log.nonce();
        this.requestedState = new RaftState(state.term(), state.votedFor(), state.branchIds());
        this.durableState = requestedState;
        this.bytes = Volume.allocateBuffer(settings.getTransferBufferBytes());
        this.buffer = new UnsafeBuffer(bytes);
        this.syncTimes = metrics.createHistogram("log_sync_ns", "Duration of a synced write of the log");
        this.writeSizes = metrics.createHistogram("log_write_bytes", "New bytes in a synced write of the log");
    }

    void requestRollover(long firstIndex, long previousTerm, boolean isReset) {
        rollovers.add(new Rollover(cache.getPublishedPosition(), firstIndex, previousTerm, isReset));
    }

    void requestState(RaftState raftState) {
        requestedState = raftState;
    }

    RaftState getRequestedState() {
        return requestedState;
    }

    boolean isStateDurable() {
        return requestedState.equals(durableState);
    }

    boolean isIntactDurable() {
        return state.condition() == DiskCondition.INTACT;
    }

    void requestIntact() {
        intactPosition = Math.min(intactPosition, cache.getPublishedPosition());
    }

    /** Makes at most one write of the state and one of entries. Returns their count. */
    int writePending() {
        // Reading the limit first makes every request that preceded an entry visible before that entry is written.
        long limit = cache.getPublishedPosition();
        int writeCount = writeState();
        Rollover rollover = rollovers.peek();
        boolean isRequested = rollover != null && rollover.position() == position;
        if (!isRequested && position == limit) {
            return writeCount;
        }
        if (!isRequested && fitsNextRecord(RecordFormat.MARKER_BYTES)) {
            writeRecords(null);
            return writeCount + 1;
        }
        Segment next = allocator.takeSegment();
        if (next == null) {
            return writeCount;
        }
        startSegment(
                next,
                isRequested ? rollovers.remove() : new Rollover(position, nextIndex, lastTerm, /* isReset= */ false));
        return writeCount + 1;
    }

    private int writeState() {
        boolean isIntact = position >= intactPosition && rollovers.isEmpty();
        RaftState raftState = requestedState;
        if (raftState.equals(durableState) && (!isIntact || state.condition() == DiskCondition.INTACT)) {
            return 0;
        }
        var written = new StateFile.State(
                isIntact ? DiskCondition.INTACT : state.condition(),
                state.salt(),
                raftState.term(),
                raftState.votedFor(),
                raftState.branchIds());
        stateFile.write(written);
        state = written;
        durableState = raftState;
        return 1;
    }

    /** Writes the header of a new segment together with its first entries. */
    private void startSegment(Segment next, Rollover rollover) {
        Segment previous = segment;
        var header = new SegmentHeader(
                next.sequence, rollover.firstIndex(), rollover.previousTerm(), rollover.isReset(), nonce);
        header.encode(bytes);
        index.removeReplacedChunks(header);
        segment = next;
        nextIndex = header.firstIndex();
        lastTerm = header.previousTerm();
        checksum = SegmentHeader.getChecksum(bytes);
        bufferOffset = 0;
        endOffset = SegmentHeader.BYTES;
        nextChunkOffset = 0;
        writeRecords(header);
        allocator.onSegmentStarted(previous);
    }

    private void writeRecords(@Nullable SegmentHeader newHeader) {
        Segment target = requireNonNull(segment);
        int startOffset = endOffset;
        for (int markerBytes = RecordFormat.MARKER_BYTES; canAddRecord(markerBytes, startOffset); markerBytes = 0) {
            if (markerBytes > 0) {
                bytes.clear().putInt(endOffset - bufferOffset, RecordFormat.MARKER);
                bytes.putLong(
                        endOffset - bufferOffset + Integer.BYTES,
                        RecordFormat.computeMarkerTag(state.salt(), target.sequence, endOffset));
                endOffset += markerBytes;
            }
            addRecord(target);
        }
        int length = endOffset - bufferOffset;
        int alignedLength = (int) Volume.alignUp(length);
        buffer.setMemory(length, alignedLength - length, (byte) 0);
        long startNs = System.nanoTime();
        target.file.write(bufferOffset, bytes.clear().limit(alignedLength));
        target.usedBytes = endOffset;
        if (newHeader != null) {
            index.addSegment(target, newHeader);
        }
        cache.setDurablePosition(position);
        syncTimes.recordValue(System.nanoTime() - startNs);
        writeSizes.recordValue(endOffset - startOffset);

        int fullBlockBytes = (int) Volume.alignDown(length);
        buffer.putBytes(0, buffer, fullBlockBytes, length - fullBlockBytes);
        bufferOffset += fullBlockBytes;
    }

    private boolean canAddRecord(int markerBytes, int startOffset) {
        if (position == cache.getPublishedPosition()) {
            return false;
        }
        Rollover rollover = rollovers.peek();
        return (rollover == null || rollover.position() > position)
                && requestedState.equals(durableState)
                && endOffset - startOffset < settings.getChunkBytes()
                && fitsNextRecord(markerBytes);
    }

    private boolean fitsNextRecord(int markerBytes) {
        int payloadLength =
                RecordFormat.getPayloadLength(cache.getBuffer(), cache.getOffset(cache.findRecord(position)));
        return endOffset + markerBytes + RecordFormat.HEADER_BYTES + payloadLength <= settings.segmentBytes();
    }

    private void addRecord(Segment target) {
        DirectBuffer source = cache.getBuffer();
        long recordPosition = cache.findRecord(position);
        int sourceOffset = cache.getOffset(recordPosition);
        int payloadLength = RecordFormat.getPayloadLength(source, sourceOffset);
        int recordBytes = RecordFormat.HEADER_BYTES + payloadLength;
        if (endOffset >= nextChunkOffset) {
            index.addChunk(new ChunkStart(nextIndex, target, endOffset, checksum));
            nextChunkOffset = endOffset + settings.getChunkBytes();
        }
        buffer.putBytes(endOffset - bufferOffset, source, sourceOffset, recordBytes);
        checksum = format.putChecksum(bytes, endOffset - bufferOffset, recordBytes, checksum);
        lastTerm = RecordFormat.getTerm(source, sourceOffset);
        nextIndex++;
        endOffset += recordBytes;
        position = recordPosition + TailCache.getAlignedBytes(payloadLength);
    }
}
