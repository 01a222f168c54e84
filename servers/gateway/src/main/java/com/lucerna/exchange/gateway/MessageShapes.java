package com.lucerna.exchange.gateway;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountQueryDecoder;
import com.lucerna.exchange.protocol.sbe.BookQueryDecoder;
import com.lucerna.exchange.protocol.sbe.DepthQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryDecoder;
import com.lucerna.exchange.protocol.sbe.HeartbeatDecoder;
import com.lucerna.exchange.protocol.sbe.LoginDecoder;
import com.lucerna.exchange.protocol.sbe.LogoutDecoder;
import com.lucerna.exchange.protocol.sbe.MarketsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrderQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ReadDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsDecoder;
import com.lucerna.exchange.protocol.sbe.SubscribeDecoder;
import com.lucerna.exchange.protocol.sbe.UnsubscribeDecoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/** Checks that an untrusted message has exactly the header and length of its template, so that it is safe to decode. */
final class MessageShapes {
    static final MessageShapes CLIENT_FRAMES = new MessageShapes(
            new Shape(new LoginDecoder(), 0),
            new Shape(new RequestsDecoder(), RequestsDecoder.commandsHeaderLength()),
            new Shape(new ReadDecoder(), ReadDecoder.queryHeaderLength()),
            new Shape(new SubscribeDecoder(), 0),
            new Shape(new UnsubscribeDecoder(), 0),
            new Shape(new LogoutDecoder(), 0),
            new Shape(new HeartbeatDecoder(), 0));

    static final MessageShapes QUERIES = new MessageShapes(
            new Shape(new AccountQueryDecoder(), 0),
            new Shape(new OrdersQueryDecoder(), OrdersQueryDecoder.cursorHeaderLength()),
            new Shape(new OrderQueryDecoder(), OrderQueryDecoder.clientOrderIdHeaderLength()),
            new Shape(new MarketsQueryDecoder(), 0),
            new Shape(new DepthQueryDecoder(), 0),
            new Shape(new BookQueryDecoder(), BookQueryDecoder.cursorHeaderLength()),
            new Shape(new ExchangeQueryDecoder(), 0));

    /** {@code lengthFieldBytes} is the size of the length of the variable field, or 0 if there is none. */
    private record Shape(int templateId, int schemaId, int version, int blockLength, int lengthFieldBytes) {
        Shape(MessageDecoderFlyweight decoder, int lengthFieldBytes) {
            this(
                    decoder.sbeTemplateId(),
                    decoder.sbeSchemaId(),
                    decoder.sbeSchemaVersion(),
                    decoder.sbeBlockLength(),
                    lengthFieldBytes);
        }
    }

    private final @Nullable Shape[] shapesByTemplateId = new Shape[1 << Byte.SIZE];

    private MessageShapes(Shape... shapes) {
        for (Shape shape : shapes) {
            shapesByTemplateId[shape.templateId()] = shape;
        }
    }

    /** Returns a description of the message's first defect, or null if it has none. */
    @Nullable
    String findDefect(DirectBuffer buffer, int offset, int length) {
        if (length < Messages.HEADER_BYTES) {
            return "length=" + length + " is shorter than a message header";
        }
        int templateId = Messages.getTemplateId(buffer, offset);
        Shape shape = shapesByTemplateId[templateId];
        if (shape == null) {
            return "templateId=" + templateId + " is not accepted here";
        }
        if (Messages.getSchemaId(buffer, offset) != shape.schemaId()) {
            return describeMismatch(templateId, "schemaId", Messages.getSchemaId(buffer, offset), shape.schemaId());
        }
        if (Messages.getVersion(buffer, offset) != shape.version()) {
            return describeMismatch(templateId, "version", Messages.getVersion(buffer, offset), shape.version());
        }
        int blockLength = Messages.getBlockLength(buffer, offset);
        if (blockLength != shape.blockLength()) {
            return describeMismatch(templateId, "blockLength", blockLength, shape.blockLength());
        }
        int blockEnd = Messages.HEADER_BYTES + blockLength;
        int expectedLength = blockEnd + shape.lengthFieldBytes();
        if (length >= expectedLength) {
            expectedLength += switch (shape.lengthFieldBytes()) {
                case Byte.BYTES -> Byte.toUnsignedInt(buffer.getByte(offset + blockEnd));
                case Short.BYTES -> Short.toUnsignedInt(buffer.getShort(offset + blockEnd, ByteOrder.LITTLE_ENDIAN));
                default -> 0;
            };
        }
        return length == expectedLength ? null : describeMismatch(templateId, "length", length, expectedLength);
    }

    private static String describeMismatch(int templateId, String name, int actual, int expected) {
        return "templateId=" + templateId + " has " + name + "=" + actual + ", expected=" + expected;
    }
}
