package com.lucerna.exchange.protocol;

import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/** The layout of a message list: each message follows its uint16 length. */
public final class MessageList {
    public static final int LENGTH_BYTES = Short.BYTES;

    private MessageList() {}

    /** Returns the length of the message that starts at {@code itemOffset + LENGTH_BYTES}. */
    public static int getMessageLength(DirectBuffer buffer, int itemOffset) {
        return buffer.getShort(itemOffset, ByteOrder.LITTLE_ENDIAN) & 0xFFFF;
    }

    public static int getNextItemOffset(DirectBuffer buffer, int itemOffset) {
        return itemOffset + LENGTH_BYTES + getMessageLength(buffer, itemOffset);
    }

    /** Returns the number of messages, or -1 unless the items fill the range exactly and each holds a header. */
    public static int countMessages(DirectBuffer buffer, int offset, int length) {
        int endOffset = offset + length;
        int itemOffset = offset;
        int messageCount = 0;
        while (itemOffset < endOffset) {
            if (endOffset - itemOffset < LENGTH_BYTES || getMessageLength(buffer, itemOffset) < Messages.HEADER_BYTES) {
                return -1;
            }
            itemOffset = getNextItemOffset(buffer, itemOffset);
            messageCount++;
        }
        return itemOffset == endOffset ? messageCount : -1;
    }
}
