package com.lucerna.exchange.operator.replica;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.lucerna.exchange.consensus.LogReader;
import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.operator.link.PeerLinks;
import com.lucerna.exchange.protocol.sbe.BackfillEntriesEncoder;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Answers each request of a peer's {@link LogBackfill} with one run of committed entries. */
public final class BackfillServer {
    /** A reply ends with the entry that reaches this size. */
    private static final int TARGET_REPLY_BYTES = 64 << 10;

    private final RaftNode raft;
    private final RaftLog log;
    private final PeerLinks peers;
    private final BackfillEntriesEncoder entriesEncoder = new BackfillEntriesEncoder();
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();

    /** For each peer, the index that it waits for, or 0. */
    private final long[] requestedIndexes;

    private final @Nullable LogReader[] readers;

    public BackfillServer(int operatorCount, RaftNode raft, RaftLog log, PeerLinks peers) {
        this.raft = raft;
        this.log = log;
        this.peers = peers;
        requestedIndexes = new long[operatorCount];
        readers = new LogReader[operatorCount];
    }

    public void recordRequest(int peerId, long firstIndex) {
        requestedIndexes[peerId] = firstIndex;
    }

    /** Returns the number of replies. A request for an entry that this log lacks gets none. */
    public int serveRequests() {
        int replyCount = 0;
        for (int peerId = 0; peerId < requestedIndexes.length; peerId++) {
            replyCount += requestedIndexes[peerId] != 0 && trySendEntries(peerId) ? 1 : 0;
        }
        return replyCount;
    }

    private boolean trySendEntries(int peerId) {
        long firstIndex = requestedIndexes[peerId];
        long lastIndex = Math.min(raft.getCommitIndex(), log.getLastIndex());
        if (firstIndex <= log.getBaseIndex() || firstIndex > lastIndex) {
            requestedIndexes[peerId] = 0;
            return false;
        }
        LogReader reader = readers[peerId];
        if (reader == null) {
            reader = log.openReader();
            readers[peerId] = reader;
        }
        int length = 0;
        for (long index = firstIndex;
                index <= lastIndex && length < TARGET_REPLY_BYTES && reader.tryRead(index);
                index++) {
            buffer.putLong(length, reader.getTerm(), LITTLE_ENDIAN);
            buffer.putInt(length + LogBackfill.TYPE_OFFSET, reader.getType().getCode(), LITTLE_ENDIAN);
            buffer.putInt(length + LogBackfill.LENGTH_OFFSET, reader.getLength(), LITTLE_ENDIAN);
            length += LogBackfill.HEADER_BYTES;
            buffer.putBytes(length, reader.getBuffer(), reader.getOffset(), reader.getLength());
            length += reader.getLength();
        }
        if (length > 0) {
            requestedIndexes[peerId] = 0;
            peers.sendMessage(
                    peerId,
                    peers.beginMessage(entriesEncoder).firstIndex(firstIndex).putEntries(buffer, 0, length));
        }
        return length > 0;
    }
}
