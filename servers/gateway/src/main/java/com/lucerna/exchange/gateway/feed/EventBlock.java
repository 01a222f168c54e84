package com.lucerna.exchange.gateway.feed;

import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** Events in the framing of a client connection. They are framed once, and copied to each subscriber in one piece. */
public final class EventBlock {
    private static final int INITIAL_BYTES = 256;

    private final MutableDirectBuffer frames = new ExpandableArrayBuffer(INITIAL_BYTES);
    private int length;
    private int eventCount;

    void appendEvent(DirectBuffer buffer, int offset, int eventLength) {
        frames.putInt(length, eventLength, ByteOrder.LITTLE_ENDIAN);
        frames.putBytes(length + Integer.BYTES, buffer, offset, eventLength);
        length += Integer.BYTES + eventLength;
        eventCount++;
    }

    void appendBlock(EventBlock other) {
        frames.putBytes(length, other.frames, 0, other.length);
        length += other.length;
        eventCount += other.eventCount;
    }

    void clear() {
        length = 0;
        eventCount = 0;
    }

    public DirectBuffer getBuffer() {
        return frames;
    }

    public int getLength() {
        return length;
    }

    public int getEventCount() {
        return eventCount;
    }

    /** Returns the offset of the frame at {@code eventIndex}, in time proportional to that index. */
    public int findFrameOffset(int eventIndex) {
        int offset = 0;
        for (int index = 0; index < eventIndex; index++) {
            offset += Integer.BYTES + getEventLength(offset);
        }
        return offset;
    }

    int getEventLength(int frameOffset) {
        return frames.getInt(frameOffset, ByteOrder.LITTLE_ENDIAN);
    }
}
