package com.lucerna.exchange.protocol;

import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** Flyweight over a received message, which checks every length before a decoder relies on it. */
public final class Frame {
    private DirectBuffer buffer = new UnsafeBuffer();
    private int offset;
    private int length;

    public Frame wrap(DirectBuffer buffer, int offset, int length) {
        if (length < Messages.HEADER_BYTES) {
            throw new MalformedFrameException("frame length=" + length + " is shorter than a message header");
        }
        this.buffer = buffer;
        this.offset = offset;
        this.length = length;
        return this;
    }

    public int getTemplateId() {
        return Messages.getTemplateId(buffer, offset);
    }

    public int getSchemaId() {
        return Messages.getSchemaId(buffer, offset);
    }

    /** Points {@code decoder} at the fixed-length fields of the message. */
    public <T extends MessageDecoderFlyweight> T decode(T decoder) {
        int blockLength = Messages.getBlockLength(buffer, offset);
        if (getSchemaId() != decoder.sbeSchemaId()
                || (blockLength < decoder.sbeBlockLength() && !isEarlierVersion(decoder, blockLength))
                || Messages.HEADER_BYTES + blockLength > length) {
            throw new MalformedFrameException("templateId=" + getTemplateId() + " has an invalid schemaId="
                    + getSchemaId() + " or blockLength=" + blockLength + " in frame length=" + length);
        }
        return Messages.wrapDecoder(decoder, buffer, offset);
    }

    private boolean isEarlierVersion(MessageDecoderFlyweight decoder, int blockLength) {
        MessageLayout layout = MessageLayout.findLayout(decoder.sbeTemplateId());
        int version = Messages.getVersion(buffer, offset);
        return layout != null
                && MessageVersions.isSupported(version)
                && blockLength == layout.block().getLength(version);
    }

    /** Returns the offset of the message's first variable-length field, whose length takes {@code lengthBytes}. */
    public int getDataOffset(int lengthBytes) {
        return offset + Messages.HEADER_BYTES + Messages.getBlockLength(buffer, offset) + lengthBytes;
    }

    /** Returns the length of that field. {@code lengthBytes} is 2 or 4. */
    public int getDataLength(int lengthBytes) {
        int dataOffset = getDataOffset(lengthBytes);
        int availableBytes = offset + length - dataOffset;
        if (availableBytes >= 0) {
            int dataLength = lengthBytes == Short.BYTES
                    ? buffer.getShort(dataOffset - lengthBytes, ByteOrder.LITTLE_ENDIAN) & 0xFFFF
                    : buffer.getInt(dataOffset - lengthBytes, ByteOrder.LITTLE_ENDIAN);
            if (dataLength >= 0 && dataLength <= availableBytes) {
                return dataLength;
            }
        }
        throw new MalformedFrameException("the data of templateId=" + getTemplateId() + " exceeds length=" + length);
    }

    public MalformedFrameException createUnexpectedError() {
        return new MalformedFrameException("unexpected schemaId=" + getSchemaId() + " templateId=" + getTemplateId());
    }

    public DirectBuffer getBuffer() {
        return buffer;
    }

    public int getOffset() {
        return offset;
    }

    public int getLength() {
        return length;
    }
}
