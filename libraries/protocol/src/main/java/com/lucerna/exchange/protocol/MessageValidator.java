package com.lucerna.exchange.protocol;

import com.lucerna.exchange.protocol.MessageLayout.Block;
import com.lucerna.exchange.protocol.MessageLayout.CodeField;
import com.lucerna.exchange.protocol.MessageLayout.Content;
import com.lucerna.exchange.protocol.MessageLayout.Part;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Checks a received message against its schema, so that a decoder can read it without further checks.
 *
 * <p>A request is checked exactly, because ignoring a part of it would execute something other than what was asked. A
 * server's frame may have an unknown template, longer blocks and trailing bytes, because a later release may add them.
 */
public final class MessageValidator {
    // The skip methods return the offset after an element, or one of these defects.
    private static final int BAD_LENGTH = -1;
    private static final int BAD_BLOCK_LENGTH = -2;
    private static final int BAD_VALUE = -3;
    private static final int BAD_TEMPLATE = -4;
    private static final int BAD_SCHEMA = -5;
    private static final int BAD_VERSION = -6;
    private static final int BAD_NESTING = -7;

    /** As {@code valueVersion}: accepts any value of an enum or a bit set. */
    private static final int ANY_VALUE = 0;

    private static final MessageValidator SERVER_FRAMES = new MessageValidator(false, ANY_VALUE, true);
    private static final MessageValidator NESTED_MESSAGES = new MessageValidator(false, ANY_VALUE, false);
    private static final MessageValidator[] REQUESTS_BY_VALUE_VERSION =
            new MessageValidator[MessageVersions.LATEST + 1];

    static {
        Arrays.setAll(REQUESTS_BY_VALUE_VERSION, version -> new MessageValidator(true, version, false));
    }

    private final boolean isExact;
    private final int valueVersion;
    private final boolean allowsNesting;

    private MessageValidator(boolean isExact, int valueVersion, boolean allowsNesting) {
        this.isExact = isExact;
        this.valueVersion = valueVersion;
        this.allowsNesting = allowsNesting;
    }

    /** Returns whether the bytes are exactly one message of {@code role} that uses nothing after {@code maxVersion}. */
    public static boolean isValidRequest(
            MessageRole role, int maxVersion, DirectBuffer buffer, int offset, int length) {
        return RequestPatterns.matchesRequest(role, buffer, offset, length)
                || skipRequest(role, maxVersion, buffer, offset, length) == offset + length;
    }

    /** Describes why a request is valid in no version of this release, or returns null if it is valid. */
    public static @Nullable String findRequestDefect(MessageRole role, DirectBuffer buffer, int offset, int length) {
        int result = skipRequest(role, MessageVersions.LATEST, buffer, offset, length);
        return result == offset + length ? null : describeDefect(result, buffer, offset, length);
    }

    /** Throws {@link MalformedFrameException} unless all fields, also of nested messages, lie within the frame. */
    public static void checkServerFrame(DirectBuffer buffer, int offset, int length) {
        int result = SERVER_FRAMES.skipMessage(buffer, offset, offset + length);
        if (result < 0) {
            throw new MalformedFrameException(describeDefect(result, buffer, offset, length));
        }
    }

    /** Returns whether a server's frame is a valid message without groups or variable fields. */
    public static boolean isCompleteFixedFrame(DirectBuffer buffer, int offset, int length) {
        return length >= Messages.HEADER_BYTES
                && MessageLayout.isCompleteFixedMessage(buffer.getInt(offset, ByteOrder.LITTLE_ENDIAN), length);
    }

    static int skipRequest(MessageRole role, int maxVersion, DirectBuffer buffer, int offset, int length) {
        if (length < Messages.HEADER_BYTES) {
            return BAD_LENGTH;
        }
        int templateId = Messages.getTemplateId(buffer, offset);
        MessageLayout layout = MessageLayout.findLayout(templateId);
        if (layout == null || !role.includesTemplate(templateId)) {
            return BAD_TEMPLATE;
        }
        int version = Messages.getVersion(buffer, offset);
        if (version < layout.getFirstVersion() || version > maxVersion) {
            return BAD_VERSION;
        }
        return REQUESTS_BY_VALUE_VERSION[role == MessageRole.CLIENT_FRAME ? ANY_VALUE : maxVersion].skipMessage(
                buffer, offset, offset + length);
    }

    private int skipMessage(DirectBuffer buffer, int offset, int endOffset) {
        if (endOffset - offset < Messages.HEADER_BYTES) {
            return BAD_LENGTH;
        }
        // Results and events, which are nearly all frames, need only this comparison.
        return !isExact && isCompleteFixedFrame(buffer, offset, endOffset - offset)
                ? endOffset
                : skipFields(buffer, offset, endOffset);
    }

    private int skipFields(DirectBuffer buffer, int offset, int endOffset) {
        MessageLayout layout = MessageLayout.findLayout(Messages.getTemplateId(buffer, offset));
        if (layout == null) {
            return endOffset;
        }
        if (Messages.getSchemaId(buffer, offset) != layout.schemaId()) {
            return BAD_SCHEMA;
        }
        return skipBlock(
                layout.block(),
                Messages.getBlockLength(buffer, offset),
                Messages.getVersion(buffer, offset),
                buffer,
                offset + Messages.HEADER_BYTES,
                endOffset);
    }

    private int skipBlock(Block block, int blockLength, int version, DirectBuffer buffer, int offset, int endOffset) {
        if (!isValidBlockLength(block, blockLength, version)) {
            return BAD_BLOCK_LENGTH;
        }
        if (blockLength > endOffset - offset) {
            return BAD_LENGTH;
        }
        if (valueVersion != ANY_VALUE) {
            for (CodeField field : block.codeFields()) {
                if (field.offset < blockLength
                        && !field.isDefined(buffer.getByte(offset + field.offset) & 0xFF, valueVersion)) {
                    return BAD_VALUE;
                }
            }
        }
        int nextOffset = offset + blockLength;
        for (Part part : block.parts()) {
            if (nextOffset >= 0 && part.firstVersion() <= version) {
                nextOffset = skipPart(part, version, buffer, nextOffset, endOffset);
            }
        }
        return nextOffset;
    }

    private boolean isValidBlockLength(Block block, int blockLength, int version) {
        int expectedLength = block.getLength(version);
        return blockLength == expectedLength || (blockLength > expectedLength && !isExact);
    }

    private int skipPart(Part part, int version, DirectBuffer buffer, int offset, int endOffset) {
        int bodyOffset = offset + part.headerBytes();
        if (bodyOffset > endOffset) {
            return BAD_LENGTH;
        }
        Block row = part.row();
        if (row == null) {
            int dataEnd = skipBytes(bodyOffset, part.getDataLength(buffer, offset), endOffset);
            return dataEnd < 0 || part.content() == Content.BYTES
                    ? dataEnd
                    : skipNestedMessages(part.content(), buffer, bodyOffset, dataEnd);
        }
        int rowLength = Part.getRowLength(buffer, offset);
        int rowCount = Part.getRowCount(buffer, offset);
        if (!isValidBlockLength(row, rowLength, version)) {
            return BAD_BLOCK_LENGTH;
        }
        if (row.parts().length == 0 && (valueVersion == ANY_VALUE || row.codeFields().length == 0)) {
            return skipBytes(bodyOffset, (long) rowCount * rowLength, endOffset);
        }
        int rowOffset = bodyOffset;
        for (int rowIndex = 0; rowIndex < rowCount && rowOffset >= 0; rowIndex++) {
            rowOffset = skipBlock(row, rowLength, version, buffer, rowOffset, endOffset);
        }
        return rowOffset;
    }

    private int skipNestedMessages(Content content, DirectBuffer buffer, int offset, int endOffset) {
        if (!allowsNesting) {
            return BAD_NESTING;
        }
        int result = switch (content) {
            case OUTPUT_RECORDS -> skipRecords(Messages.HEADER_BYTES, buffer, offset, endOffset);
            case EVENT_RECORDS -> skipRecords(Messages.HEADER_BYTES + Long.BYTES, buffer, offset, endOffset);
            default ->
                offset == endOffset && content == Content.OPTIONAL_MESSAGE
                        ? endOffset
                        : NESTED_MESSAGES.skipMessage(buffer, offset, endOffset);
        };
        return result < 0 ? result : endOffset;
    }

    private static int skipRecords(int minMessageBytes, DirectBuffer buffer, int offset, int endOffset) {
        for (int recordOffset = offset; recordOffset < endOffset; ) {
            int messageOffset = recordOffset + OutputRecord.HEADER_BYTES;
            if (messageOffset > endOffset) {
                return BAD_LENGTH;
            }
            int messageLength = OutputRecord.getMessageLength(buffer, recordOffset);
            if (messageLength < minMessageBytes || messageLength > endOffset - messageOffset) {
                return BAD_LENGTH;
            }
            recordOffset = messageOffset + messageLength;
            int result = NESTED_MESSAGES.skipMessage(buffer, messageOffset, recordOffset);
            if (result < 0) {
                return result;
            }
        }
        return endOffset;
    }

    private static int skipBytes(int offset, long byteCount, int endOffset) {
        return byteCount > endOffset - offset ? BAD_LENGTH : offset + (int) byteCount;
    }

    private static String describeDefect(int defect, DirectBuffer buffer, int offset, int length) {
        if (length < Messages.HEADER_BYTES) {
            return "length=" + length + " is shorter than a message header";
        }
        String description = switch (defect) {
            case BAD_TEMPLATE -> "is not accepted here";
            case BAD_SCHEMA -> "has or contains an invalid schemaId";
            case BAD_VERSION -> "has an unsupported version";
            case BAD_BLOCK_LENGTH -> "has or contains a blockLength that is invalid for its version";
            case BAD_VALUE -> "has an undefined enum value or flag";
            case BAD_NESTING -> "nests messages more than one level deep";
            default -> "has a length that differs from that of its fields";
        };
        return "templateId=" + Messages.getTemplateId(buffer, offset) + " " + description + ": schemaId="
                + Messages.getSchemaId(buffer, offset) + " version=" + Messages.getVersion(buffer, offset)
                + " blockLength=" + Messages.getBlockLength(buffer, offset) + " length=" + length;
    }
}
