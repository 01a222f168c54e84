package com.lucerna.exchange.protocol;

import com.lucerna.exchange.protocol.MessageLayout.CodeField;
import com.lucerna.exchange.protocol.MessageLayout.Content;
import com.lucerna.exchange.protocol.MessageLayout.Part;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;

/**
 * The fast path of {@link MessageValidator}: the layouts of simple messages, such as orders, compiled to three word
 * comparisons. A match is valid in every version. Anything else takes the general path.
 */
final class RequestPatterns {
    private static final int HEADER = 0;
    private static final int MIN_LENGTH = 1;
    /** Extracts the data length from the four bytes before {@link #MIN_LENGTH}. */
    private static final int LENGTH_SHIFT = 2;
    /** Of the four bytes that hold all enums and bit sets. */
    private static final int CODES_OFFSET = 3;

    private static final int CODES_MASK = 4;
    /** For each of those bytes, 127 less its highest value. Adding it sets the top bit of a byte that is too high. */
    private static final int CODES_BIAS = 5;

    private static final int ROW_LENGTH = 8;
    private static final int TOP_BITS = 0x80808080;

    /** A row for each template id, which is zero unless the message is simple. */
    private static final int[] ROWS = new int[ROW_LENGTH << Byte.SIZE];

    static {
        for (int templateId = 0; templateId < 1 << Byte.SIZE; templateId++) {
            MessageLayout layout = MessageLayout.findLayout(templateId);
            if (layout != null && layout.getFirstVersion() == MessageVersions.FIRST) {
                compileLayout(layout);
            }
        }
    }

    private RequestPatterns() {}

    static boolean matchesRequest(MessageRole role, DirectBuffer buffer, int offset, int length) {
        if (length < Messages.HEADER_BYTES) {
            return false;
        }
        buffer.boundsCheck(offset, length);
        byte[] array = buffer.byteArray();
        long address = buffer.addressOffset() + offset;
        int header = UnsafeApi.getInt(array, address);
        int templateId = (header >>> Byte.SIZE) & 0xFF;
        int row = templateId * ROW_LENGTH;
        int minLength = ROWS[row + MIN_LENGTH];
        if (!role.includesTemplate(templateId) || header != ROWS[row + HEADER] || length < minLength) {
            return false;
        }
        long lastWord = Integer.toUnsignedLong(UnsafeApi.getInt(array, address + minLength - Integer.BYTES));
        int codes = UnsafeApi.getInt(array, address + ROWS[row + CODES_OFFSET]) & ROWS[row + CODES_MASK];
        return lastWord >>> ROWS[row + LENGTH_SHIFT] == length - minLength
                && ((codes | (codes + ROWS[row + CODES_BIAS])) & TOP_BITS) == 0;
    }

    private static void compileLayout(MessageLayout layout) {
        int blockLength = layout.block().getLength(MessageVersions.FIRST);
        int lengthBytes = 0;
        for (Part part : layout.block().parts()) {
            if (part.firstVersion() <= MessageVersions.FIRST) {
                if (lengthBytes > 0 || part.row() != null || part.content() != Content.BYTES) {
                    return;
                }
                lengthBytes = part.headerBytes();
            }
        }
        int minLength = Messages.HEADER_BYTES + blockLength + lengthBytes;
        CodeField[] fields = layout.block().codeFields();
        int codesOffset =
                fields.length == 0 ? 0 : Math.min(Messages.HEADER_BYTES + fields[0].offset, minLength - Integer.BYTES);
        int mask = 0;
        int bias = 0;
        for (CodeField field : fields) {
            int shift = (Messages.HEADER_BYTES + field.offset - codesOffset) * Byte.SIZE;
            if (field.offset >= blockLength) {
                break;
            } else if (shift >= Integer.SIZE) {
                return;
            }
            int maxValue = -1;
            while (maxValue < Byte.MAX_VALUE && field.isDefined(maxValue + 1, MessageVersions.FIRST)) {
                maxValue++;
            }
            mask |= 0xFF << shift;
            bias |= (Byte.MAX_VALUE - maxValue) << shift;
        }
        int row = layout.templateId() * ROW_LENGTH;
        ROWS[row + HEADER] = layout.packHeader(MessageVersions.FIRST);
        ROWS[row + MIN_LENGTH] = minLength;
        ROWS[row + LENGTH_SHIFT] = Integer.SIZE - lengthBytes * Byte.SIZE;
        ROWS[row + CODES_OFFSET] = codesOffset;
        ROWS[row + CODES_MASK] = mask;
        ROWS[row + CODES_BIAS] = bias;
    }
}
