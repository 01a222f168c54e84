package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.operator.execution.Pipeline;
import com.lucerna.exchange.operator.execution.Slot;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.sbe.LinkQueryDecoder;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.transport.Link;
import java.util.ArrayDeque;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Linearizable reads. A read executes after a batch that the leader appended after the read arrived, and after all
 * inputs that preceded it. Its reply is released when that state is verified, which proves that the leader still led.
 */
final class ReadQueue {
    private static final class Read {
        final ExpandableArrayBuffer query = new ExpandableArrayBuffer();
        int queryLength;

        @Nullable
        Link link;

        long readId;
        int accountId;
        long precedingInputBytes;
        long logIndex;
    }

    private final ArrayDeque<Read> awaitingEntry = new ArrayDeque<>();
    private final ArrayDeque<Read> awaitingCommit = new ArrayDeque<>();
    private final ArrayDeque<Read> pool = new ArrayDeque<>();
    private final FrameWriter writer = new FrameWriter();
    private final int capacity;

    ReadQueue(int capacity) {
        this.capacity = capacity;
    }

    /** Queues the read in {@code frame}, or returns false if the queue is full. */
    boolean addRead(Link link, LinkQueryDecoder request, Frame frame, long precedingInputBytes) {
        int queryLength = frame.getDataLength(Short.BYTES);
        if (awaitingEntry.size() + awaitingCommit.size() == capacity) {
            return false;
        }
        Read read = pool.isEmpty() ? new Read() : pool.removeLast();
        read.query.putBytes(0, frame.getBuffer(), frame.getDataOffset(Short.BYTES), queryLength);
        read.queryLength = queryLength;
        read.link = link;
        read.readId = request.readId();
        read.accountId = request.accountId();
        read.precedingInputBytes = precedingInputBytes;
        awaitingEntry.addLast(read);
        return true;
    }

    boolean needsEntry() {
        return !awaitingEntry.isEmpty();
    }

    /** Reports a new batch at {@code logIndex}, with which {@code appendedInputBytes} have been appended in all. */
    void onBatchAppended(long logIndex, long appendedInputBytes) {
        while (!awaitingEntry.isEmpty() && awaitingEntry.getFirst().precedingInputBytes <= appendedInputBytes) {
            Read read = awaitingEntry.removeFirst();
            read.logIndex = logIndex;
            awaitingCommit.addLast(read);
        }
    }

    /** Submits the reads whose entries have been submitted, and returns their count. */
    int submitReads(Pipeline pipeline, long submittedIndex, long term) {
        int readCount = 0;
        while (!awaitingCommit.isEmpty()
                && awaitingCommit.getFirst().logIndex <= submittedIndex
                && pipeline.canSubmit()) {
            Read read = awaitingCommit.removeFirst();
            Slot slot = pipeline.claimSlot(Slot.Kind.QUERY, submittedIndex, term);
            pipeline.putInput(slot, read.query, 0, read.queryLength);
            slot.queryLink = read.link;
            slot.readId = read.readId;
            slot.accountId = read.accountId;
            pipeline.markSubmitted(slot);
            recycleRead(read);
            readCount++;
        }
        return readCount;
    }

    /** Tells the gateways to repeat every queued read. */
    void refuseReads() {
        while (!awaitingCommit.isEmpty() || !awaitingEntry.isEmpty()) {
            Read read = awaitingCommit.isEmpty() ? awaitingEntry.removeFirst() : awaitingCommit.removeFirst();
            if (read.link != null) {
                writer.sendEmptyReply(read.link, read.readId);
            }
            recycleRead(read);
        }
    }

    private void recycleRead(Read read) {
        read.link = null;
        pool.addLast(read);
    }
}
