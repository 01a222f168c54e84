package com.lucerna.exchange.consensus;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.lucerna.exchange.consensus.codec.AppendRequestEncoder;
import com.lucerna.exchange.consensus.codec.MessageHeaderEncoder;
import org.agrona.ExpandableArrayBuffer;

/** Decides what to send to one follower in a duty cycle, and encodes the append requests. */
final class AppendSender {
    /** A request ends with the entry that reaches this size. */
    private static final int TARGET_REQUEST_BYTES = 64 << 10;

    private static final int ENTRIES_OFFSET = MessageHeaderEncoder.ENCODED_LENGTH + AppendRequestEncoder.BLOCK_LENGTH;

    private final NodeState state;
    private final RaftLog log;
    private final RaftTransport transport;
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer(1024);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final AppendRequestEncoder request = new AppendRequestEncoder();

    AppendSender(NodeState state, RaftTransport transport) {
        this.state = state;
        this.log = state.log;
        this.transport = transport;
    }

    /**
     * Sends {@code newBytes}, the size of the entries appended since the last call, plus at most one request of older
     * entries. So a follower that is catching up adds a bounded delay to the duty cycle. Returns the request count.
     */
    int sendRequests(FollowerProgress follower, long newBytes, int activeVoterMask) {
        if (follower.nextIndex <= log.getBaseIndex()) {
            follower.startProbing(log.getBaseIndex() + 1);
        }
        int requestCount = 0;
        long remainingBytes = newBytes + 1;
        while (remainingBytes > 0 && canSendEntries(follower) && follower.reader.tryRead(follower.nextIndex)) {
            remainingBytes -= sendEntries(follower, activeVoterMask);
            requestCount++;
        }
        if (requestCount == 0 && (state.getNowNs() >= follower.nextHeartbeatNs || hasCommitUpdate(follower))) {
            sendRequest(follower, follower.nextIndex - 1, 0, ENTRIES_OFFSET, activeVoterMask);
            requestCount++;
        }
        return requestCount;
    }

    private boolean canSendEntries(FollowerProgress follower) {
        return !follower.isProbing
                && (follower.isVoter || follower.nextIndex > follower.deferredIndex)
                && follower.nextIndex <= log.getLastIndex()
                && !follower.window.isFull();
    }

    /** Returns whether an empty request would let the follower commit further. */
    private boolean hasCommitUpdate(FollowerProgress follower) {
        if (follower.isProbing) {
            return false;
        }
        long sentIndex = follower.nextIndex - 1;
        long commitIndex = Math.min(state.getCommitIndex(), sentIndex);
        if (state.config.getMajority() == 2 && follower.isVoter) {
            return Math.min(log.getDurableIndex(), sentIndex) > follower.sentDurableIndex
                    || commitIndex > Math.max(follower.sentCommitIndex, follower.sentDurableIndex);
        }
        return commitIndex > follower.sentCommitIndex;
    }

    /** Sends a run of entries of one term, starting at the reader's entry, and returns their size in bytes. */
    private int sendEntries(FollowerProgress follower, int activeVoterMask) {
        LogReader reader = follower.reader;
        long previousIndex = follower.nextIndex - 1;
        long entryTerm = reader.getTerm();
        int length = ENTRIES_OFFSET;
        do {
            buffer.putInt(length, EntryHeader.encode(reader.getType(), reader.getLength()), LITTLE_ENDIAN);
            length += EntryHeader.BYTES;
            buffer.putBytes(length, reader.getBuffer(), reader.getOffset(), reader.getLength());
            length += reader.getLength();
            follower.nextIndex++;
        } while (length < TARGET_REQUEST_BYTES
                && follower.nextIndex <= log.getLastIndex()
                && reader.tryRead(follower.nextIndex)
                && reader.getTerm() == entryTerm);
        follower.window.addRequest(follower.nextIndex - 1, length);
        sendRequest(follower, previousIndex, entryTerm, length, activeVoterMask);
        return length - ENTRIES_OFFSET;
    }

    private void sendRequest(
            FollowerProgress follower, long previousIndex, long entryTerm, int length, int activeVoterMask) {
        boolean isHeartbeatDue = state.getNowNs() >= follower.nextHeartbeatNs;
        if (isHeartbeatDue) {
            follower.nextHeartbeatNs = state.getNowNs() + state.heartbeatIntervalNs;
        }
        long durableIndex = log.getDurableIndex();
        request.wrapAndApplyHeader(buffer, 0, header)
                .term(state.getTerm())
                .previousIndex(previousIndex)
                .previousTerm(log.getTerm(previousIndex))
                .entryTerm(entryTerm)
                .commitIndex(state.getCommitIndex())
                .durableIndex(durableIndex)
                .streamId(follower.streamId)
                .activeVoterMask((short) activeVoterMask)
                .isReplyRequired(Outbox.toFlag(isHeartbeatDue))
                .isAtBase(Outbox.toFlag(previousIndex == log.getBaseIndex()));
        transport.send(follower.nodeId, buffer, 0, length);
        if (!follower.isProbing) {
            follower.sentCommitIndex = Math.min(state.getCommitIndex(), follower.nextIndex - 1);
            follower.sentDurableIndex = Math.min(durableIndex, follower.nextIndex - 1);
        }
    }
}
