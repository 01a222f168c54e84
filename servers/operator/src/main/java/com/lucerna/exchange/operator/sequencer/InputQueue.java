package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.ClockInputEncoder;
import com.lucerna.exchange.protocol.sbe.OutageInputEncoder;
import com.lucerna.exchange.protocol.sbe.SilentGatewaysInputEncoder;
import com.lucerna.exchange.protocol.sbe.SteadyTimeInputEncoder;
import com.lucerna.exchange.protocol.sbe.WorkBudgetInputEncoder;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayQueue;

/**
 * The inputs that await a log entry, as whole message lists. An entry is formed in place: its header overwrites bytes
 * of the previous entry, which the log has copied.
 */
final class InputQueue {
    private static final int PREFIX_BYTES = LogEntry.HEADER_BYTES
            + 6 * (MessageList.LENGTH_BYTES + Messages.HEADER_BYTES)
            + SteadyTimeInputEncoder.BLOCK_LENGTH
            + ClockInputEncoder.BLOCK_LENGTH
            + OutageInputEncoder.BLOCK_LENGTH
            + SilentGatewaysInputEncoder.BLOCK_LENGTH
            + WorkBudgetInputEncoder.BLOCK_LENGTH;

    /** The largest entry: one list of the largest size, or shorter lists that together are no larger. */
    static final int MAX_ENTRY_BYTES = PREFIX_BYTES + InputValidator.MAX_INPUTS_BYTES;

    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    /** The lengths of the entries that are closed; the inputs after them form the open one. */
    private final IntArrayQueue closedLengths = new IntArrayQueue();

    private final int maxBatchBytes;
    private int startOffset = PREFIX_BYTES;
    private int endOffset = PREFIX_BYTES;
    private int openLength;
    private long addedBytes;

    InputQueue(int maxBatchBytes) {
        this.maxBatchBytes = maxBatchBytes;
    }

    void addInputs(DirectBuffer source, int offset, int length) {
        if (openLength + length > InputValidator.MAX_INPUTS_BYTES) {
            closeEntry();
        }
        int queuedBytes = getQueuedBytes();
        if (startOffset - PREFIX_BYTES > queuedBytes) {
            buffer.putBytes(PREFIX_BYTES, buffer.byteArray(), startOffset, queuedBytes);
            startOffset = PREFIX_BYTES;
            endOffset = startOffset + queuedBytes;
        }
        buffer.putBytes(endOffset, source, offset, length);
        endOffset += length;
        addedBytes += length;
        openLength += length;
        if (openLength >= maxBatchBytes) {
            closeEntry();
        }
    }

    private void closeEntry() {
        closedLengths.addInt(openLength);
        openLength = 0;
    }

    /**
     * Appends the oldest inputs, or none if the queue is empty, as one batch. Returns false if the log is full.
     *
     * @param clockInput a list that precedes them: at most the {@link BatchClock}'s inputs, an {@code OutageInput}, a {@code MemoryPressureInput}, a {@code SilentGatewaysInput} and a {@code WorkBudgetInput}
     */
    boolean appendBatch(LogAppender appender, long timeMs, MessageListWriter clockInput) {
        int length = getNextBatchBytes();
        int payloadOffset = startOffset - clockInput.getLength();
        buffer.putBytes(payloadOffset, clockInput.getBuffer(), 0, clockInput.getLength());
        int entryOffset = payloadOffset - LogEntry.HEADER_BYTES;
        if (!appender.appendEntry(EntryKind.BATCH, timeMs, buffer, entryOffset, startOffset + length - entryOffset)) {
            return false;
        }
        startOffset += length;
        if (closedLengths.isEmpty()) {
            openLength = 0;
        } else {
            closedLengths.pollInt();
        }
        return true;
    }

    int getNextBatchBytes() {
        return closedLengths.isEmpty() ? openLength : closedLengths.peekInt();
    }

    boolean hasFullBatch() {
        return !closedLengths.isEmpty();
    }

    int getQueuedBytes() {
        return endOffset - startOffset;
    }

    /** Returns the total of bytes ever added. */
    long getAddedBytes() {
        return addedBytes;
    }

    /** Returns the total of bytes that were appended or dropped. */
    long getRemovedBytes() {
        return addedBytes - getQueuedBytes();
    }

    void clear() {
        closedLengths.clear();
        startOffset = endOffset;
        openLength = 0;
    }
}
