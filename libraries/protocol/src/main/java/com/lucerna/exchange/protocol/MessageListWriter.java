package com.lucerna.exchange.protocol;

import java.nio.ByteOrder;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Builds a {@link MessageList} in a reused buffer: {@code begin(encoder)}, set its fields, {@code end(encoder)}. */
public final class MessageListWriter {
    private static final int MAX_MESSAGE_BYTES = 0xFFFF;

    private final MutableDirectBuffer buffer = new ExpandableArrayBuffer();
    private int length;
    private int messageCount;

    /** Starts a message with a zeroed block, and returns its encoder. */
    public <T extends MessageEncoderFlyweight> T begin(T encoder) {
        return MessageWriter.beginMessage(encoder, buffer, length + MessageList.LENGTH_BYTES);
    }

    /** Appends the message started by {@link #begin}. Its groups and variable-length fields must all be written. */
    public void end(MessageEncoderFlyweight encoder) {
        commitMessage(Messages.HEADER_BYTES + encoder.encodedLength());
    }

    /** Appends a copy of an encoded message. */
    public void append(DirectBuffer source, int offset, int messageLength) {
        buffer.putBytes(length + MessageList.LENGTH_BYTES, source, offset, messageLength);
        commitMessage(messageLength);
    }

    private void commitMessage(int messageLength) {
        if (messageLength > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("messageLength=" + messageLength + " exceeds " + MAX_MESSAGE_BYTES);
        }
        buffer.putShort(length, (short) messageLength, ByteOrder.LITTLE_ENDIAN);
        length += MessageList.LENGTH_BYTES + messageLength;
        messageCount++;
    }

    /** Returns the buffer that holds the list, from offset 0. */
    public DirectBuffer getBuffer() {
        return buffer;
    }

    public int getLength() {
        return length;
    }

    public int getMessageCount() {
        return messageCount;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer.byteArray(), length);
    }

    public void clear() {
        length = 0;
        messageCount = 0;
    }
}
