package com.lucerna.exchange.replication.link;

import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.transport.Link;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Accumulates, in place, the final {@code LongBytes} field of a message whose fixed fields are set last. */
public final class DataFrameBuilder<T extends MessageEncoderFlyweight> {
    /** The data length at which a frame should be sent. */
    private static final int FULL_DATA_BYTES = 256 << 10;

    private final MutableDirectBuffer buffer = new ExpandableArrayBuffer();
    private final T encoder;
    private final int dataOffset;
    private int endOffset;

    public DataFrameBuilder(T encoder) {
        this.encoder = MessageWriter.beginMessage(encoder, buffer, 0);
        dataOffset = Messages.HEADER_BYTES + encoder.sbeBlockLength() + Integer.BYTES;
        endOffset = dataOffset;
    }

    /** Returns the encoder of the fixed fields, which keep their values from frame to frame. */
    public T getEncoder() {
        return encoder;
    }

    /** Appends a copy and returns its offset in {@link #getBuffer()}. */
    public int appendBytes(DirectBuffer source, int offset, int length) {
        int copyOffset = endOffset;
        buffer.putBytes(copyOffset, source, offset, length);
        endOffset += length;
        return copyOffset;
    }

    public void appendInt(int value) {
        buffer.putInt(endOffset, value, ByteOrder.LITTLE_ENDIAN);
        endOffset += Integer.BYTES;
    }

    public MutableDirectBuffer getBuffer() {
        return buffer;
    }

    public boolean isEmpty() {
        return endOffset == dataOffset;
    }

    public boolean isFull() {
        return endOffset - dataOffset >= FULL_DATA_BYTES;
    }

    /** Sends the frame, even without data, and starts the next. */
    public void sendFrame(Link link) {
        buffer.putInt(dataOffset - Integer.BYTES, endOffset - dataOffset, ByteOrder.LITTLE_ENDIAN);
        link.send(buffer, 0, endOffset);
        endOffset = dataOffset;
    }
}
