package com.lucerna.exchange.client.request;

import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageListWriter;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * The requests of a session from the first one without an outcome to the last one submitted, with their encoded
 * commands, kept for resending. Sequence numbers in the window are consecutive.
 */
final class RequestWindow {
    enum State {
        UNSENT,
        SENT,
        /** Sent, and reported to the application as unknown. */
        UNKNOWN,
        FINISHED
    }

    private static final int INITIAL_CAPACITY = 4;
    private static final State[] STATES = State.values();
    private static final int FIELD_COUNT = 3;
    private static final int STATE_FIELD = 0;
    private static final int BYTE_POSITION_FIELD = 1;
    private static final int SUBMIT_TIME_FIELD = 2;
    private static final long STATE_MASK = 3;
    private static final long BATCH_START_BIT = 4;
    private static final int EXPIRY_SHIFT = 3;

    private final ExpandableArrayBuffer commandBytes = new ExpandableArrayBuffer();
    private long[] fields = new long[INITIAL_CAPACITY * FIELD_COUNT];
    private int capacity = INITIAL_CAPACITY;
    private long firstSequence;
    private long endSequence;
    /** Byte positions count all bytes ever appended; this one is at offset 0 of {@link #commandBytes}. */
    private long baseBytePosition;

    private long endBytePosition;

    void startAt(long sequence) {
        firstSequence = sequence;
        endSequence = sequence;
    }

    /** Appends a batch of commands, and returns the sequence number of the first. */
    long appendBatch(MessageListWriter commands, long expiresAtMs, long submitTimeMs) {
        while (getSize() + commands.getMessageCount() > capacity) {
            growFields();
        }
        compactBytes();
        commandBytes.putBytes(
                (int) (endBytePosition - baseBytePosition), commands.getBuffer(), 0, commands.getLength());
        long batchSequence = endSequence;
        for (int offset = 0;
                offset < commands.getLength();
                offset = MessageList.getNextItemOffset(commands.getBuffer(), offset)) {
            int index = getIndex(endSequence++);
            fields[index + STATE_FIELD] = expiresAtMs << EXPIRY_SHIFT | (offset == 0 ? BATCH_START_BIT : 0);
            fields[index + BYTE_POSITION_FIELD] = endBytePosition + offset;
            fields[index + SUBMIT_TIME_FIELD] = submitTimeMs;
        }
        endBytePosition += commands.getLength();
        return batchSequence;
    }

    /** Returns the state of any sequence number; those outside the window count as finished. */
    State getState(long sequence) {
        return sequence < firstSequence || sequence >= endSequence
                ? State.FINISHED
                : STATES[(int) (fields[getIndex(sequence) + STATE_FIELD] & STATE_MASK)];
    }

    void setState(long sequence, State state) {
        int index = getIndex(sequence) + STATE_FIELD;
        fields[index] = (fields[index] & ~STATE_MASK) | encodeState(state);
        while (firstSequence < endSequence && getState(firstSequence) == State.FINISHED) {
            firstSequence++;
        }
    }

    @SuppressWarnings("EnumOrdinal") // The value never leaves this class.
    private static int encodeState(State state) {
        return state.ordinal();
    }

    /** Returns the end of the run of unfinished requests of one batch that starts at {@code sequence}. */
    long findRunEnd(long sequence) {
        long runEnd = sequence + 1;
        while (getState(runEnd) != State.FINISHED && (fields[getIndex(runEnd) + STATE_FIELD] & BATCH_START_BIT) == 0) {
            runEnd++;
        }
        return runEnd;
    }

    long getExpiresAtMs(long sequence) {
        return fields[getIndex(sequence) + STATE_FIELD] >> EXPIRY_SHIFT;
    }

    long getSubmitTimeMs(long sequence) {
        return fields[getIndex(sequence) + SUBMIT_TIME_FIELD];
    }

    DirectBuffer getCommandBytes() {
        return commandBytes;
    }

    /** Returns the offset in {@link #getCommandBytes()} of a request's list item, or the end for the end sequence. */
    int getByteOffset(long sequence) {
        long position = sequence == endSequence ? endBytePosition : fields[getIndex(sequence) + BYTE_POSITION_FIELD];
        return (int) (position - baseBytePosition);
    }

    long getFirstSequence() {
        return firstSequence;
    }

    long getEndSequence() {
        return endSequence;
    }

    int getSize() {
        return (int) (endSequence - firstSequence);
    }

    private int getIndex(long sequence) {
        return (int) (sequence & (capacity - 1)) * FIELD_COUNT;
    }

    private void growFields() {
        long[] grownFields = new long[fields.length * 2];
        for (long sequence = firstSequence; sequence < endSequence; sequence++) {
            int grownIndex = (int) (sequence & (capacity * 2L - 1)) * FIELD_COUNT;
            System.arraycopy(fields, getIndex(sequence), grownFields, grownIndex, FIELD_COUNT);
        }
        fields = grownFields;
        capacity *= 2;
    }

    /** Moves the live bytes to the front once they are outweighed by finished ones, which is O(1) amortized. */
    private void compactBytes() {
        int firstOffset = getByteOffset(firstSequence);
        int liveLength = getByteOffset(endSequence) - firstOffset;
        if (firstOffset > liveLength) {
            System.arraycopy(commandBytes.byteArray(), firstOffset, commandBytes.byteArray(), 0, liveLength);
            baseBytePosition += firstOffset;
        }
    }
}
