package com.lucerna.exchange.replication.state;

import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The rejected form of a batch is the same entry, in which every request has expired. So each request gets the stored result
 * EXPIRED, which also answers its resends, and every reader of the log executes the entry like any other.
 */
public final class RejectedBatch {
    private static final long PAST_TIME_MS = 1;
    private static final int EXPIRY_OFFSET = Messages.HEADER_BYTES + RequestsInputDecoder.expiresAtMsEncodingOffset();

    private RejectedBatch() {}

    /** Returns the bytes of {@code entry} in its rejected form. */
    public static byte[] expireRequests(LogEntry entry) {
        var rejected = new UnsafeBuffer(entry.copyBytes());
        if (entry.getKind() == EntryKind.BATCH) {
            listLiveRequests(rejected, LogEntry.HEADER_BYTES, entry.getPayloadLength())
                    .forEach(offset -> rejected.putLong(offset + EXPIRY_OFFSET, PAST_TIME_MS, ByteOrder.LITTLE_ENDIAN));
        }
        return rejected.byteArray();
    }

    /** Returns the offset of each {@code RequestsInput} in a batch's inputs that a rejection would change. */
    public static List<Integer> listLiveRequests(DirectBuffer inputs, int offset, int length) {
        List<Integer> messageOffsets = new ArrayList<>();
        for (int itemOffset = offset, nextOffset; itemOffset < offset + length; itemOffset = nextOffset) {
            nextOffset = MessageList.getNextItemOffset(inputs, itemOffset);
            int messageOffset = itemOffset + MessageList.LENGTH_BYTES;
            if (messageOffset + EXPIRY_OFFSET + Long.BYTES <= nextOffset
                    && Messages.getTemplateId(inputs, messageOffset) == RequestsInputDecoder.TEMPLATE_ID
                    && inputs.getLong(messageOffset + EXPIRY_OFFSET, ByteOrder.LITTLE_ENDIAN) != PAST_TIME_MS) {
                messageOffsets.add(messageOffset);
            }
        }
        return messageOffsets;
    }
}
