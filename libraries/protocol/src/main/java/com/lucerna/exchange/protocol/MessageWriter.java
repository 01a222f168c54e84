package com.lucerna.exchange.protocol;

import java.nio.ByteOrder;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes one message at a time at offset 0 of a reused buffer. */
public final class MessageWriter {
    private static final int[] HEADERS_BY_TEMPLATE_ID = IntStream.range(0, 1 << Byte.SIZE)
            .mapToObj(MessageLayout::findLayout)
            .mapToInt(layout -> layout == null ? 0 : layout.packHeader(MessageVersions.LATEST))
            .toArray();

    private final MutableDirectBuffer buffer = new ExpandableArrayBuffer();

    /**
     * Returns a template's header as a little-endian integer. Its version is the last one that changed this message,
     * not that of the schema, so that a change to one message leaves the bytes of all others as they were.
     */
    public static int getHeader(int templateId) {
        return HEADERS_BY_TEMPLATE_ID[templateId];
    }

    /** Returns the header of a template without the fields that were added after {@code version}. */
    public static int getEarlierHeader(int templateId, int version) {
        return Objects.requireNonNull(MessageLayout.findLayout(templateId)).packHeader(version);
    }

    /** Writes the header and a zeroed block at {@code messageOffset}, and returns {@code encoder} pointing at it. */
    public static <T extends MessageEncoderFlyweight> T beginMessage(
            T encoder, MutableDirectBuffer buffer, int messageOffset) {
        buffer.putInt(messageOffset, getHeader(encoder.sbeTemplateId()), ByteOrder.LITTLE_ENDIAN);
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
