package com.lucerna.exchange.operator.replica;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.consensus.LogReader;
import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.operator.link.PeerLinks;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.protocol.sbe.BackfillEntriesDecoder;
import com.lucerna.exchange.protocol.sbe.BackfillRequestEncoder;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.NanoClock;

/**
 * Reads the committed entries before this operator's log from a peer's {@link BackfillServer}, in ascending order. They are
 * executed and not stored, so that an operator which has lost its oldest log files gets a state without a new checkpoint.
 */
public final class LogBackfill implements LogReader {
    /** Before each entry: its term (int64), the code of its type (int32) and its length (int32). */
    static final int HEADER_BYTES = 16;

    static final int TYPE_OFFSET = Long.BYTES;
    static final int LENGTH_OFFSET = TYPE_OFFSET + Integer.BYTES;
    private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final RaftLog log;
    private final PeerLinks peers;
    private final PeerLogs peerLogs;
    private final NanoClock clock;
    private final BackfillRequestEncoder requestEncoder = new BackfillRequestEncoder();
    private final BackfillEntriesDecoder entriesDecoder = new BackfillEntriesDecoder();
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private int endOffset;
    private int entryOffset;
    private long entryIndex;
    private long requestedIndex;
    private long requestNs;

    public LogBackfill(RaftLog log, PeerLinks peers, PeerLogs peerLogs, NanoClock clock) {
        this.log = log;
        this.peers = peers;
        this.peerLogs = peerLogs;
        this.clock = clock;
    }

    boolean isBeforeLog(long index) {
        return index <= log.getBaseIndex();
    }

    @Override
    public boolean tryRead(long index) {
        while (entryOffset < endOffset && entryIndex < index) {
            entryOffset += HEADER_BYTES + getLength();
            entryIndex++;
        }
        if (entryOffset < endOffset && entryIndex == index) {
            return true;
        }
        long nowNs = clock.nanoTime();
        int peerId = peerLogs.findBackfillSource(log.getBaseIndex(), nowNs);
        if (peerId != RaftNode.NO_NODE && (index != requestedIndex || nowNs - requestNs >= RETRY_INTERVAL_NS)) {
            requestedIndex = index;
            requestNs = nowNs;
            peers.sendMessage(peerId, peers.beginMessage(requestEncoder).firstIndex(index));
        }
        return false;
    }

    public void receiveEntries(Frame frame) {
        if (frame.decode(entriesDecoder).firstIndex() != requestedIndex) {
            return;
        }
        int length = frame.getDataLength(Integer.BYTES);
        endOffset = 0;
        buffer.putBytes(0, frame.getBuffer(), frame.getDataOffset(Integer.BYTES), length);
        for (int offset = 0; offset < length; ) {
            int remainingBytes = length - offset - HEADER_BYTES;
            int entryLength = remainingBytes < 0 ? -1 : buffer.getInt(offset + LENGTH_OFFSET, LITTLE_ENDIAN);
            if (entryLength < 0 || entryLength > remainingBytes) {
                throw new MalformedFrameException("the backfilled entry at offset=" + offset + " has length="
                        + entryLength + " with remainingBytes=" + remainingBytes);
            }
            offset += HEADER_BYTES + entryLength;
        }
        entryIndex = requestedIndex;
        entryOffset = 0;
        endOffset = length;
        requestedIndex = 0;
    }

    @Override
    public long getTerm() {
        return buffer.getLong(entryOffset, LITTLE_ENDIAN);
    }

    @Override
    public EntryType getType() {
        return EntryType.fromCode(buffer.getInt(entryOffset + TYPE_OFFSET, LITTLE_ENDIAN));
    }

    @Override
    public DirectBuffer getBuffer() {
        return buffer;
    }

    @Override
    public int getOffset() {
        return entryOffset + HEADER_BYTES;
    }

    @Override
    public int getLength() {
        return buffer.getInt(entryOffset + LENGTH_OFFSET, LITTLE_ENDIAN);
    }

    /** Forgets the entries that it has received. */
    @Override
    public void close() {
        endOffset = 0;
        requestedIndex = 0;
    }
}
