package com.lucerna.exchange.protocol;

import com.lucerna.exchange.protocol.sbe.GroupSizeEncodingDecoder;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The structure of one template in every version, which the build generates from the schemas.
 *
 * @param versionMask has a bit for each version that added the message or a field to it
 */
record MessageLayout(int templateId, int schemaId, int versionMask, Block block) {
    private static final @Nullable MessageLayout[] LAYOUTS_BY_TEMPLATE_ID = new MessageLayout[1 << Byte.SIZE];

    /** The latest header of each template that has only fixed-length fields, and otherwise a value that no header has. */
    private static final long[] FIXED_HEADERS_BY_TEMPLATE_ID = new long[1 << Byte.SIZE];

    static {
        Arrays.fill(FIXED_HEADERS_BY_TEMPLATE_ID, Long.MAX_VALUE);
        for (MessageLayout layout : SchemaLayouts.createLayouts()) {
            LAYOUTS_BY_TEMPLATE_ID[layout.templateId] = layout;
            if (layout.block.parts.length == 0) {
                FIXED_HEADERS_BY_TEMPLATE_ID[layout.templateId] = layout.packHeader(MessageVersions.LATEST);
            }
        }
    }

    /** Returns whether {@code header} is the latest one of a fixed-length template, whose fields fit in {@code length}. */
    static boolean isCompleteFixedMessage(int header, int length) {
        return FIXED_HEADERS_BY_TEMPLATE_ID[header >>> Byte.SIZE & 0xFF] == header
                && length >= Messages.HEADER_BYTES + (header & 0xFF);
    }

    static @Nullable MessageLayout findLayout(int templateId) {
        return LAYOUTS_BY_TEMPLATE_ID[templateId];
    }

    int getFirstVersion() {
        return Integer.numberOfTrailingZeros(versionMask);
    }

    /** Returns the header that a writer of {@code version} uses: it names the last version that changed the message. */
    int packHeader(int version) {
        int headerVersion = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(versionMask & ((2 << version) - 1));
        return block.getLength(version) | templateId << 8 | schemaId << 16 | headerVersion << 24;
    }

    /** The fixed-length fields of a message or of a group's row, and the parts that follow them. */
    @SuppressWarnings("ArrayRecordComponent")
    record Block(int[] lengthsByVersion, CodeField[] codeFields, Part[] parts) {
        /** For a version of a later release, returns the length of the fields that this release knows. */
        int getLength(int version) {
            return lengthsByVersion[Math.min(version, lengthsByVersion.length - 1)];
        }
    }

    /** What a variable-length field holds: its {@code semanticType} in the schema. */
    enum Content {
        BYTES,
        MESSAGE,
        OPTIONAL_MESSAGE,
        /** A list of {@link OutputRecord}s. */
        OUTPUT_RECORDS,
        /** Output records whose messages start with a sequence number. */
        EVENT_RECORDS
    }

    /** A group, which has a {@code row}, or a variable-length field. */
    record Part(int firstVersion, int headerBytes, @Nullable Block row, Content content) {
        static Part createGroup(int firstVersion, Block row) {
            return new Part(firstVersion, GroupSizeEncodingDecoder.ENCODED_LENGTH, row, Content.BYTES);
        }

        static Part createData(int firstVersion, int lengthBytes, Content content) {
            return new Part(firstVersion, lengthBytes, null, content);
        }

        long getDataLength(DirectBuffer buffer, int offset) {
            return switch (headerBytes) {
                case Byte.BYTES -> Byte.toUnsignedInt(buffer.getByte(offset));
                case Short.BYTES -> getUnsignedShort(buffer, offset);
                default -> Integer.toUnsignedLong(buffer.getInt(offset, ByteOrder.LITTLE_ENDIAN));
            };
        }

        static int getRowLength(DirectBuffer buffer, int offset) {
            return getUnsignedShort(buffer, offset + GroupSizeEncodingDecoder.blockLengthEncodingOffset());
        }

        static int getRowCount(DirectBuffer buffer, int offset) {
            return getUnsignedShort(buffer, offset + GroupSizeEncodingDecoder.numInGroupEncodingOffset());
        }

        private static int getUnsignedShort(DirectBuffer buffer, int offset) {
            return Short.toUnsignedInt(buffer.getShort(offset, ByteOrder.LITTLE_ENDIAN));
        }
    }

    /** A one-byte enum or bit set, with the version that defined each of its values. */
    static final class CodeField {
        private static final byte UNDEFINED = Byte.MAX_VALUE;

        final int offset;
        private final byte[] firstVersionsByValue = new byte[1 << Byte.SIZE];

        CodeField(int offset) {
            this.offset = offset;
            Arrays.fill(firstVersionsByValue, UNDEFINED);
        }

        CodeField defineValue(int value, int firstVersion) {
            firstVersionsByValue[value] = (byte) firstVersion;
            return this;
        }

        /** Defines the combination of this bit with each combination of the bits defined so far. */
        CodeField defineBit(int bitIndex, int firstVersion) {
            defineValue(0, 0);
            for (int value = 0; value < firstVersionsByValue.length; value++) {
                if ((value & (1 << bitIndex)) == 0) {
                    defineValue(value | (1 << bitIndex), Math.max(firstVersionsByValue[value], firstVersion));
                }
            }
            return this;
        }

        boolean isDefined(int value, int version) {
            return firstVersionsByValue[value] <= version;
        }
    }
}
