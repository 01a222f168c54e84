package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.operator.sequencer.LogAppender;
import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.protocol.sbe.ExportRequestEncoder;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.transport.Link;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableRingBuffer;
import org.agrona.MutableDirectBuffer;

/** The entries received from one {@link LogExport} that green's leader has not yet appended to its own log. */
final class ImportStream implements ExpandableRingBuffer.MessageConsumer {
    private static final int MAX_ENTRIES_PER_CYCLE = 256;

    private final LogAppender appender;
    private final int windowBytes;
    private final ExpandableRingBuffer entries = new ExpandableRingBuffer(0, 1 << 30, false);
    private final LogEntry entry = new LogEntry();
    private final FrameWriter writer = new FrameWriter();
    private final ExportRequestEncoder requestEncoder = new ExportRequestEncoder();
    private long streamId;
    private long nextPosition;
    private long endPosition;
    private long receivedBytes;
    private long appendedBytes;
    private long grantedLimit;
    private boolean isContradicted;

    ImportStream(LogAppender appender, int windowBytes) {
        this.appender = appender;
        this.windowBytes = windowBytes;
    }

    void stopStream() {
        restartStream(0, 0);
    }

    /** Drops what is queued and starts a stream under a new id. It ignores the entries from {@code limitPosition} on. */
    void restartStream(long fromPosition, long limitPosition) {
        entries.consume((_, _, _, _) -> true, Integer.MAX_VALUE);
        streamId++;
        nextPosition = fromPosition;
        endPosition = limitPosition;
        receivedBytes = 0;
        appendedBytes = 0;
        grantedLimit = 0;
        isContradicted = false;
    }

    long getStreamId() {
        return streamId;
    }

    /** Returns the position of the next entry to be received. */
    long getNextPosition() {
        return nextPosition;
    }

    long getEndPosition() {
        return endPosition;
    }

    long getReceivedBytes() {
        return receivedBytes;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Returns whether the next entry cannot follow the imported ones, which a rollback in the source must have replaced. */
    boolean isContradicted() {
        return isContradicted;
    }

    boolean isGrantDue() {
        return appendedBytes + windowBytes - grantedLimit >= windowBytes / 4;
    }

    boolean isGrantExhausted() {
        return receivedBytes >= grantedLimit;
    }

    /** Raises the byte limit to {@code maxByteCount} beyond what has arrived, within the window. Returns whether it rose. */
    boolean tryGrantBytes(long maxByteCount) {
        long previousLimit = grantedLimit;
        grantedLimit = Math.clamp(receivedBytes + maxByteCount, previousLimit, appendedBytes + windowBytes);
        return grantedLimit > previousLimit;
    }

    /** Tells the source the stream's position and byte limit, or that it has stopped. */
    void sendRequest(Link link) {
        writer.send(
                link,
                writer.begin(requestEncoder)
                        .streamId(streamId)
                        .fromPosition(nextPosition)
                        .byteLimit(grantedLimit));
    }

    /** Queues the entries of one frame. */
    void addEntries(DirectBuffer buffer, int offset, int length) {
        int endOffset = offset + length;
        for (int itemOffset = offset, entryLength;
                itemOffset < endOffset && nextPosition < endPosition;
                itemOffset += Integer.BYTES + entryLength) {
            int availableBytes = endOffset - itemOffset - Integer.BYTES;
            entryLength = availableBytes < 0 ? 0 : buffer.getInt(itemOffset, ByteOrder.LITTLE_ENDIAN);
            if (entryLength < LogEntry.HEADER_BYTES || entryLength > availableBytes) {
                throw new MalformedFrameException("exported entry has an invalid length=" + entryLength);
            }
            long position = decodePosition(buffer, itemOffset + Integer.BYTES, entryLength);
            if (position != nextPosition || !entries.append(buffer, itemOffset + Integer.BYTES, entryLength)) {
                throw new MalformedFrameException(
                        "exported entry has position=" + position + " but expected position=" + nextPosition);
            }
            nextPosition++;
            receivedBytes += entryLength;
        }
    }

    /** An entry that cannot be decoded must not reach the log, where it would stop every operator at every start. */
    private long decodePosition(DirectBuffer buffer, int offset, int length) {
        try {
            EntryKind kind = entry.wrap(buffer, offset, length).getKind();
            if (entry.getPayloadLength() < kind.getMinPayloadBytes()) {
                throw new MalformedFrameException("exported entry of kind=" + kind + " has length=" + length);
            }
            return entry.getPosition();
        } catch (IllegalArgumentException e) {
            throw new MalformedFrameException("exported entry is invalid: " + e.getMessage());
        }
    }

    /** Appends queued entries as far as the log takes them, and returns a positive value if it appended any. */
    int appendEntries() {
        return entries.consume(this, MAX_ENTRIES_PER_CYCLE) > 0 ? 1 : 0;
    }

    @Override
    public boolean onMessage(MutableDirectBuffer buffer, int offset, int length, int headOffset) {
        isContradicted = !appender.getProjectedState().isContinuedBy(entry.wrap(buffer, offset, length));
        boolean isAppended = !isContradicted
                && appender.getOutstandingBytes() < windowBytes
                && appender.appendEncodedEntry(buffer, offset, length);
        appendedBytes += isAppended ? length : 0;
        return isAppended;
    }
}
