package com.lucerna.exchange.client.stream;

import com.lucerna.exchange.protocol.MessageValidator;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountQueryDecoder;
import com.lucerna.exchange.protocol.sbe.BookEventDecoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyDecoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/** Reads the fields that stream events share. */
public final class StreamEvents {
    private static final int SEQUENCE_OFFSET = Messages.HEADER_BYTES;
    /** Every market event, and {@code DepthReply}, has its market id after the sequence number. */
    private static final int MARKET_ID_OFFSET = SEQUENCE_OFFSET + Long.BYTES;

    private StreamEvents() {}

    public static long getSequence(DirectBuffer buffer, int offset) {
        return buffer.getLong(offset + SEQUENCE_OFFSET, ByteOrder.LITTLE_ENDIAN);
    }

    public static int getMarketId(DirectBuffer buffer, int offset) {
        return buffer.getShort(offset + MARKET_ID_OFFSET, ByteOrder.LITTLE_ENDIAN) & 0xFFFF;
    }

    static boolean isCompleteMarketEvent(DirectBuffer buffer, int offset, int length) {
        if (!MessageValidator.isCompleteFixedFrame(buffer, offset, length)) {
            return false;
        }
        int templateId = Messages.getTemplateId(buffer, offset);
        return templateId >= BookEventDecoder.TEMPLATE_ID && templateId < OrderEventDecoder.TEMPLATE_ID;
    }

    /** Returns the first field of a {@code SubscriptionReply} or a {@code StreamHeartbeat}. */
    public static FeedKind getFeed(DirectBuffer buffer, int offset) {
        return FeedKind.get(buffer.getByte(offset + Messages.HEADER_BYTES));
    }

    /** Returns whether the template is an event of {@code ACCOUNT} or {@code FILLS}. */
    public static boolean isPrivateEvent(int templateId) {
        return templateId >= OrderEventDecoder.TEMPLATE_ID && templateId < AccountQueryDecoder.TEMPLATE_ID;
    }

    public static boolean isEvent(int templateId) {
        return (templateId >= BookEventDecoder.TEMPLATE_ID && templateId < AccountQueryDecoder.TEMPLATE_ID)
                || templateId == DepthReplyDecoder.TEMPLATE_ID;
    }
}
