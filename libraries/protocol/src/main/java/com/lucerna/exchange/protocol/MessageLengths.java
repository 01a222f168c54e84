package com.lucerna.exchange.protocol;

import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.BalanceEventDecoder;
import com.lucerna.exchange.protocol.sbe.BookEventDecoder;
import com.lucerna.exchange.protocol.sbe.BookReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ClosingDecoder;
import com.lucerna.exchange.protocol.sbe.CommitNoticeDecoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyDecoder;
import com.lucerna.exchange.protocol.sbe.DrainingDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FundingEventDecoder;
import com.lucerna.exchange.protocol.sbe.GroupSizeEncodingDecoder;
import com.lucerna.exchange.protocol.sbe.HeartbeatDecoder;
import com.lucerna.exchange.protocol.sbe.HelloDecoder;
import com.lucerna.exchange.protocol.sbe.LinkReplyDecoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginReplyDecoder;
import com.lucerna.exchange.protocol.sbe.MarketsReplyDecoder;
import com.lucerna.exchange.protocol.sbe.OperatorStatusDecoder;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersReplyDecoder;
import com.lucerna.exchange.protocol.sbe.OutcomeUnknownDecoder;
import com.lucerna.exchange.protocol.sbe.OutputsDecoder;
import com.lucerna.exchange.protocol.sbe.PriceEventDecoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorDecoder;
import com.lucerna.exchange.protocol.sbe.ReadRefusedDecoder;
import com.lucerna.exchange.protocol.sbe.ReadReplyDecoder;
import com.lucerna.exchange.protocol.sbe.RefusedDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsIgnoredOutputDecoder;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.SessionEndedOutputDecoder;
import com.lucerna.exchange.protocol.sbe.StreamRecordsDecoder;
import com.lucerna.exchange.protocol.sbe.StreamStartDecoder;
import com.lucerna.exchange.protocol.sbe.SubscriptionReplyDecoder;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import com.lucerna.exchange.protocol.sbe.WitnessRequestDecoder;
import java.nio.ByteOrder;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * Checks every length in a message that a server sends to a gateway or a client, nested messages included, so that it
 * can be decoded without checks. An unknown template, a longer block and trailing bytes pass, because a later release
 * may add them.
 */
public final class MessageLengths {
    /** A message of the engine may be nested in a frame, and nothing in it. */
    private static final int MAX_DEPTH = 1;

    private static final Part SHORT_TEXT = new Data(Byte.BYTES);
    private static final Part CURSOR = new Data(Short.BYTES);
    private static final @Nullable Layout[] LAYOUTS_BY_TEMPLATE_ID = new Layout[1 << Byte.SIZE];

    /** A group or a variable-length field. */
    private interface Part {
        /** Checks the part at {@code offset}, and returns the offset after it. */
        int skipPart(DirectBuffer buffer, int offset, int endOffset, int depth);
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Layout(int schemaId, int blockLength, Part[] parts) {}

    static {
        List.of(
                        new HelloDecoder(),
                        new LoginReplyDecoder(),
                        new HeartbeatDecoder(),
                        new RefusedDecoder(),
                        new OutcomeUnknownDecoder(),
                        new ReadRefusedDecoder(),
                        new SubscriptionReplyDecoder(),
                        new DrainingDecoder(),
                        new ResultDecoder(),
                        new BookEventDecoder(),
                        new TradeEventDecoder(),
                        new PriceEventDecoder(),
                        new FundingEventDecoder(),
                        new FillEventDecoder(),
                        new BalanceEventDecoder(),
                        new QueryErrorDecoder(),
                        new ExchangeReplyDecoder(),
                        new OperatorStatusDecoder(),
                        new WitnessRequestDecoder(),
                        new CommitNoticeDecoder(),
                        new StreamStartDecoder(),
                        new LoginOutputDecoder(),
                        new RequestsIgnoredOutputDecoder(),
                        new SessionEndedOutputDecoder())
                .forEach(MessageLengths::addLayout);
        addLayout(new ClosingDecoder(), SHORT_TEXT);
        addLayout(new OrderEventDecoder(), SHORT_TEXT);
        addLayout(new AccountReplyDecoder(), new Group(AccountReplyDecoder.PositionsDecoder.sbeBlockLength()));
        addLayout(
                new OrdersReplyDecoder(),
                new Group(OrdersReplyDecoder.OrdersDecoder.sbeBlockLength(), SHORT_TEXT),
                CURSOR);
        addLayout(
                new MarketsReplyDecoder(),
                new Group(MarketsReplyDecoder.MarketsDecoder.sbeBlockLength()),
                new Group(MarketsReplyDecoder.TiersDecoder.sbeBlockLength()));
        addLayout(
                new DepthReplyDecoder(),
                new Group(DepthReplyDecoder.BidsDecoder.sbeBlockLength()),
                new Group(DepthReplyDecoder.AsksDecoder.sbeBlockLength()));
        addLayout(new BookReplyDecoder(), new Group(BookReplyDecoder.OrdersDecoder.sbeBlockLength()), CURSOR);
        addLayout(new ReadReplyDecoder(), new NestedMessage(/* isOptional= */ false));
        addLayout(new LinkReplyDecoder(), new NestedMessage(/* isOptional= */ true));
        addLayout(new OutputsDecoder(), new Records(Messages.HEADER_BYTES));
        // Every event starts with its sequence number.
        addLayout(new StreamRecordsDecoder(), new Records(Messages.HEADER_BYTES + Long.BYTES));
    }

    private MessageLengths() {}

    private static void addLayout(MessageDecoderFlyweight decoder, Part... parts) {
        LAYOUTS_BY_TEMPLATE_ID[decoder.sbeTemplateId()] =
                new Layout(decoder.sbeSchemaId(), decoder.sbeBlockLength(), parts);
    }

    /** Throws {@link MalformedFrameException} unless every field of the frame lies within {@code length}. */
    public static void checkFrame(DirectBuffer buffer, int offset, int length) {
        checkMessage(buffer, offset, offset + length, 0);
    }

    private static void checkMessage(DirectBuffer buffer, int offset, int endOffset, int depth) {
        if (depth > MAX_DEPTH) {
            throw new MalformedFrameException("messages are nested to depth=" + depth);
        }
        int blockOffset = skipBytes(offset, Messages.HEADER_BYTES, endOffset);
        int templateId = Messages.getTemplateId(buffer, offset);
        Layout layout = LAYOUTS_BY_TEMPLATE_ID[templateId];
        if (layout != null) {
            int schemaId = Messages.getSchemaId(buffer, offset);
            int blockLength = Messages.getBlockLength(buffer, offset);
            if (schemaId != layout.schemaId() || blockLength < layout.blockLength()) {
                throw new MalformedFrameException("templateId=" + templateId + " has an invalid schemaId=" + schemaId
                        + " or blockLength=" + blockLength);
            }
            skipParts(layout.parts(), buffer, skipBytes(blockOffset, blockLength, endOffset), endOffset, depth);
        }
    }

    private static int skipParts(Part[] parts, DirectBuffer buffer, int offset, int endOffset, int depth) {
        int nextOffset = offset;
        for (Part part : parts) {
            nextOffset = part.skipPart(buffer, nextOffset, endOffset, depth);
        }
        return nextOffset;
    }

    private static int skipBytes(int offset, long byteCount, int endOffset) {
        if (byteCount > endOffset - offset) {
            throw new MalformedFrameException(
                    "a field has length=" + byteCount + " with remainingBytes=" + (endOffset - offset));
        }
        return offset + (int) byteCount;
    }

    private static int skipData(int lengthBytes, DirectBuffer buffer, int offset, int endOffset) {
        int dataOffset = skipBytes(offset, lengthBytes, endOffset);
        long length = switch (lengthBytes) {
            case Byte.BYTES -> Byte.toUnsignedInt(buffer.getByte(offset));
            case Short.BYTES -> getUnsignedShort(buffer, offset);
            default -> Integer.toUnsignedLong(buffer.getInt(offset, ByteOrder.LITTLE_ENDIAN));
        };
        return skipBytes(dataOffset, length, endOffset);
    }

    private static int getUnsignedShort(DirectBuffer buffer, int offset) {
        return Short.toUnsignedInt(buffer.getShort(offset, ByteOrder.LITTLE_ENDIAN));
    }

    private record Data(int lengthBytes) implements Part {
        @Override
        public int skipPart(DirectBuffer buffer, int offset, int endOffset, int depth) {
            return skipData(lengthBytes, buffer, offset, endOffset);
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Group(int minBlockLength, Part... rowParts) implements Part {
        @Override
        public int skipPart(DirectBuffer buffer, int offset, int endOffset, int depth) {
            int rowOffset = skipBytes(offset, GroupSizeEncodingDecoder.ENCODED_LENGTH, endOffset);
            int blockLength = getUnsignedShort(buffer, offset + GroupSizeEncodingDecoder.blockLengthEncodingOffset());
            int rowCount = getUnsignedShort(buffer, offset + GroupSizeEncodingDecoder.numInGroupEncodingOffset());
            if (blockLength < minBlockLength) {
                throw new MalformedFrameException(
                        "a group has blockLength=" + blockLength + ", expected at least " + minBlockLength);
            }
            if (rowParts.length == 0) {
                return skipBytes(rowOffset, (long) rowCount * blockLength, endOffset);
            }
            for (int row = 0; row < rowCount; row++) {
                rowOffset = skipParts(rowParts, buffer, skipBytes(rowOffset, blockLength, endOffset), endOffset, depth);
            }
            return rowOffset;
        }
    }

    private record NestedMessage(boolean isOptional) implements Part {
        @Override
        public int skipPart(DirectBuffer buffer, int offset, int endOffset, int depth) {
            int dataEnd = skipData(Integer.BYTES, buffer, offset, endOffset);
            if (!isOptional || dataEnd > offset + Integer.BYTES) {
                checkMessage(buffer, offset + Integer.BYTES, dataEnd, depth + 1);
            }
            return dataEnd;
        }
    }

    /** A list of {@link OutputRecord}s. */
    private record Records(int minMessageBytes) implements Part {
        @Override
        public int skipPart(DirectBuffer buffer, int offset, int endOffset, int depth) {
            int dataEnd = skipData(Integer.BYTES, buffer, offset, endOffset);
            int recordOffset = offset + Integer.BYTES;
            while (recordOffset < dataEnd) {
                int messageOffset = skipBytes(recordOffset, OutputRecord.HEADER_BYTES, dataEnd);
                int messageLength = OutputRecord.getMessageLength(buffer, recordOffset);
                if (messageLength < minMessageBytes) {
                    throw new MalformedFrameException("a record has messageLength=" + messageLength);
                }
                recordOffset = skipBytes(messageOffset, messageLength, dataEnd);
                checkMessage(buffer, messageOffset, recordOffset, depth + 1);
            }
            return dataEnd;
        }
    }
}
