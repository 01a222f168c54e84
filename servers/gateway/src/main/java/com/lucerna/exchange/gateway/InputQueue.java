package com.lucerna.exchange.gateway;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.DisconnectInputEncoder;
import java.nio.ByteBuffer;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * The inputs of a shard that may still have to be sent, in the order of forwarding, in an off-heap ring. An entry is
 * addressed by its byte position, which never repeats.
 *
 * <p>Entry layout: int32 message length, int16 state, int16 command count, int64 receive time, int64 position of the
 * same connection's next entry, then the message, padded to 8 bytes. An entry is contiguous: one that starts near the
 * end of the ring extends into a spare area behind it.
 */
final class InputQueue {
    static final long NO_ENTRY = -1;

    /** Complete: never sent again. */
    static final short DONE = 0;
    /** Requests whose results a connected client awaits. */
    static final short AWAITING_RESULTS = 1;

    static final short AWAITING_LOGIN = 2;
    /** An input whose outputs nobody awaits. A barrier confirms that it was executed. */
    static final short AWAITING_BARRIER = 3;
    /** As {@link #AWAITING_BARRIER}, and no later entry is sent before the confirmation. */
    static final short FENCE = 4;

    private static final int STATE_OFFSET = 4;
    private static final int COMMAND_COUNT_OFFSET = 6;
    private static final int TIME_OFFSET = 8;
    private static final int NEXT_OFFSET = 16;
    private static final int HEADER_BYTES = 24;
    private static final int MAX_ENTRY_BYTES = Limits.MAX_COMMAND_LIST_BYTES + 128;

    /** The logins that may await the engine beyond {@code max_connections}. Each can cause one more disconnect. */
    static final int MAX_EXCESS_LOGIN_COUNT = 64;

    static final int DISCONNECT_ENTRY_BYTES =
            getEntryBytes(Messages.HEADER_BYTES + DisconnectInputEncoder.BLOCK_LENGTH);

    private final UnsafeBuffer buffer;
    private final int capacity;
    private final int admissionLimitBytes;
    private long headPosition;
    private long tailPosition;

    InputQueue(GatewaySettings settings) {
        capacity = settings.inputQueueBytes();
        buffer = new UnsafeBuffer(ByteBuffer.allocateDirect(capacity + MAX_ENTRY_BYTES));
        int disconnectCount = settings.maxConnections() + MAX_EXCESS_LOGIN_COUNT;
        admissionLimitBytes = capacity - disconnectCount * DISCONNECT_ENTRY_BYTES - 2 * MAX_ENTRY_BYTES;
    }

    private static int getEntryBytes(int messageLength) {
        return BitUtil.align(HEADER_BYTES + messageLength, Long.BYTES);
    }

    /** Returns whether one more client frame fits, with room left for a disconnect of every connection. */
    boolean hasRoom() {
        return getUsedBytes() <= admissionLimitBytes;
    }

    boolean isHalfFull() {
        return getUsedBytes() >= capacity / 2;
    }

    boolean isEmpty() {
        return headPosition == tailPosition;
    }

    long getUsedBytes() {
        return tailPosition - headPosition;
    }

    long getHeadPosition() {
        return headPosition;
    }

    long getTailPosition() {
        return tailPosition;
    }

    /** Starts an entry at the tail, which {@link #commit} completes. */
    <T extends MessageEncoderFlyweight> T begin(T encoder) {
        return MessageWriter.beginMessage(encoder, buffer, getMessageOffset(tailPosition));
    }

    /** Returns {@code encoder} over the message at {@code position}, to overwrite its fixed fields. */
    <T extends MessageEncoderFlyweight> T wrapEntry(T encoder, long position) {
        encoder.wrap(buffer, getMessageOffset(position) + Messages.HEADER_BYTES);
        return encoder;
    }

    /** Appends the entry started by {@link #begin}, and returns its position. */
    long commit(MessageEncoderFlyweight encoder, short state, int commandCount, long nowNs) {
        long position = tailPosition;
        int offset = getOffset(position);
        int messageLength = MessageWriter.getMessageLength(encoder);
        buffer.putInt(offset, messageLength);
        buffer.putShort(offset + STATE_OFFSET, state);
        buffer.putShort(offset + COMMAND_COUNT_OFFSET, (short) commandCount);
        buffer.putLong(offset + TIME_OFFSET, nowNs);
        buffer.putLong(offset + NEXT_OFFSET, NO_ENTRY);
        tailPosition += getEntryBytes(messageLength);
        if (getUsedBytes() > capacity) {
            throw new IllegalStateException("usedBytes=" + getUsedBytes() + " exceeds capacity=" + capacity);
        }
        return position;
    }

    /** Frees the complete entries at the head. An empty queue restarts at offset 0, which is still in the cache. */
    void releaseDoneEntries() {
        while (headPosition < tailPosition && getState(headPosition) == DONE) {
            headPosition = getNextPosition(headPosition);
        }
        if (headPosition == tailPosition) {
            headPosition = BitUtil.align(headPosition, (long) capacity);
            tailPosition = headPosition;
        }
    }

    long getNextPosition(long position) {
        return position + getEntryBytes(getMessageLength(position));
    }

    DirectBuffer getBuffer() {
        return buffer;
    }

    int getMessageOffset(long position) {
        return getOffset(position) + HEADER_BYTES;
    }

    int getMessageLength(long position) {
        return buffer.getInt(getOffset(position));
    }

    short getState(long position) {
        return buffer.getShort(getOffset(position) + STATE_OFFSET);
    }

    boolean awaitsOutput(long position) {
        short state = getState(position);
        return state == AWAITING_RESULTS || state == AWAITING_LOGIN;
    }

    void setState(long position, short state) {
        buffer.putShort(getOffset(position) + STATE_OFFSET, state);
    }

    int getCommandCount(long position) {
        return buffer.getShort(getOffset(position) + COMMAND_COUNT_OFFSET);
    }

    long getReceiveTimeNs(long position) {
        return buffer.getLong(getOffset(position) + TIME_OFFSET);
    }

    long getNextOfConnection(long position) {
        return buffer.getLong(getOffset(position) + NEXT_OFFSET);
    }

    void setNextOfConnection(long position, long nextPosition) {
        buffer.putLong(getOffset(position) + NEXT_OFFSET, nextPosition);
    }

    private int getOffset(long position) {
        return (int) (position & (capacity - 1));
    }
}
