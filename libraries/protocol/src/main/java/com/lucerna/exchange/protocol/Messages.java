package com.lucerna.exchange.protocol;

import com.lucerna.exchange.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** Reads the header that starts every message: uint8 blockLength, templateId, schemaId and version. */
public final class Messages {
    public static final int HEADER_BYTES = MessageHeaderDecoder.ENCODED_LENGTH;

    private Messages() {}

    public static int getBlockLength(DirectBuffer buffer, int messageOffset) {
        return buffer.getByte(messageOffset + MessageHeaderDecoder.blockLengthEncodingOffset()) & 0xFF;
    }

    public static int getTemplateId(DirectBuffer buffer, int messageOffset) {
        return buffer.getByte(messageOffset + MessageHeaderDecoder.templateIdEncodingOffset()) & 0xFF;
    }

    public static int getSchemaId(DirectBuffer buffer, int messageOffset) {
        return buffer.getByte(messageOffset + MessageHeaderDecoder.schemaIdEncodingOffset()) & 0xFF;
    }

    public static int getVersion(DirectBuffer buffer, int messageOffset) {
        return buffer.getByte(messageOffset + MessageHeaderDecoder.versionEncodingOffset()) & 0xFF;
    }

    /** Returns the name of a field in its schema, or "unknown". */
    public static String getFieldName(int templateId, int fieldId) {
        return SchemaLayouts.getFieldName(templateId, fieldId);
    }

    /** Points {@code decoder} at the message, without validation, and returns it. */
    public static <T extends MessageDecoderFlyweight> T wrapDecoder(T decoder, DirectBuffer buffer, int messageOffset) {
        decoder.wrap(
                buffer,
                messageOffset + HEADER_BYTES,
                getBlockLength(buffer, messageOffset),
                getVersion(buffer, messageOffset));
        return decoder;
    }
}
