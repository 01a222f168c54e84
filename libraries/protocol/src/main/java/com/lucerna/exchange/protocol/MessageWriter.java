package com.lucerna.exchange.protocol;

import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes one message at a time at offset 0 of a reused buffer. */
public final class MessageWriter {
    private final MutableDirectBuffer buffer = new ExpandableArrayBuffer();

    /** Writes the header and a zeroed block at {@code messageOffset}, and returns {@code encoder} pointing at it. */
    public static <T extends MessageEncoderFlyweight> T beginMessage(
            T encoder, MutableDirectBuffer buffer, int messageOffset) {
        int header = encoder.sbeBlockLength()
                | encoder.sbeTemplateId() << 8
                | encoder.sbeSchemaId() << 16
                | encoder.sbeSchemaVersion() << 24;
        buffer.putInt(messageOffset, header, ByteOrder.LITTLE_ENDIAN);
        buffer.setMemory(messageOffset + Messages.HEADER_BYTES, encoder.sbeBlockLength(), (byte) 0);
        encoder.wrap(buffer, messageOffset + Messages.HEADER_BYTES);
        return encoder;
    }

    /** Returns the length of a finished message, header included. */
    public static int getMessageLength(MessageEncoderFlyweight encoder) {
        return Messages.HEADER_BYTES + encoder.encodedLength();
    }

    public <T extends MessageEncoderFlyweight> T begin(T encoder) {
        return beginMessage(encoder, buffer, 0);
    }

    public DirectBuffer getBuffer() {
        return buffer;
    }
}
