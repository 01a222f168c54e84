package com.lucerna.exchange.engine.trading.wire;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.ClientOrderIds;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageRole;
import com.lucerna.exchange.protocol.MessageValidator;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AmendOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** An off-heap copy of the batch or query in progress, in which a message is passed as the address of its header. */
public final class InputBuffer {
    public static final int MALFORMED = -1;

    /** Lets the prefetcher read a block and a text that the end of a malformed list cuts off. */
    private static final int SLACK_BYTES = 512;

    private static final int VERSION_SHIFT = 24;
    private static final int REQUESTS_HEADER = MessageWriter.getHeader(RequestsInputDecoder.TEMPLATE_ID);
    private static final int PLACE_HEADER = MessageWriter.getHeader(PlaceOrderDecoder.TEMPLATE_ID);
    private static final int CANCEL_HEADER = MessageWriter.getHeader(CancelOrderDecoder.TEMPLATE_ID);
    private static final int AMEND_HEADER = MessageWriter.getHeader(AmendOrderDecoder.TEMPLATE_ID);
    private static final int MAX_TIME_IN_FORCE = TimeInForce.GTD.value();
    private static final int MAX_SELF_TRADE_MODE = SelfTradeMode.CANCEL_BOTH.value();
    private static final int ORDER_FLAGS = 0b111;

    private final ExchangeState state;
    private final Region region;
    private final long clientOrderId;
    private final long address;
    private final UnsafeBuffer bytes = new UnsafeBuffer(0, 0);

    public InputBuffer(ExchangeState state) {
        this.state = state;
        region = state.store.createRegion("input buffer", 1L << Integer.SIZE);
        clientOrderId = region.appendBytes(SLACK_BYTES);
        address = region.appendBytes(SLACK_BYTES);
    }

    /** Copies the source range, and returns the address of the copy. */
    public long loadBytes(DirectBuffer source, int offset, int length) {
        region.ensureUsed(2L * SLACK_BYTES + length);
        bytes.wrap(address, length);
        source.getBytes(offset, bytes, 0, length);
        return address;
    }

    /** Returns the template id of a message that is well formed under the rules in force, or {@link #MALFORMED}. */
    public int classifyMessage(MessageRole role, long message, int length) {
        return isFrequentRequest(role, message, length)
                ? WireFields.TEMPLATE_ID.get(message)
                : classifyBySchema(role, message, length);
    }

    /** Accepts the valid messages of the order path with constants alone, as far as they are valid in every version. */
    private static boolean isFrequentRequest(MessageRole role, long message, int length) {
        int header = UnsafeApi.getInt(message);
        long tail = WireFields.getTail(message);
        long tailLength = message + length - tail;
        if (header >>> VERSION_SHIFT != MessageVersions.FIRST) {
            return false;
        }
        if (role == MessageRole.INPUT) {
            return header == REQUESTS_HEADER && tailLength == Short.BYTES + UnsafeApi.getChar(tail);
        }
        return role == MessageRole.COMMAND
                && tailLength == Byte.BYTES + (UnsafeApi.getByte(tail) & 0xFF)
                && (header == CANCEL_HEADER
                        || header == AMEND_HEADER
                        || (header == PLACE_HEADER && hasFirstVersionCodes(message)));
    }

    private static boolean hasFirstVersionCodes(long order) {
        return WireFields.SIDE.get(order) <= Sides.SELL
                && WireFields.TIME_IN_FORCE.get(order) <= MAX_TIME_IN_FORCE
                && WireFields.FLAGS.get(order) <= ORDER_FLAGS
                && WireFields.SELF_TRADE.get(order) <= MAX_SELF_TRADE_MODE;
    }

    private int classifyBySchema(MessageRole role, long message, int length) {
        int maxVersion = RulesVersion.getMessageVersion(state.getRulesVersion());
        return MessageValidator.isValidRequest(role, maxVersion, bytes, (int) (message - address), length)
                ? WireFields.TEMPLATE_ID.get(message)
                : MALFORMED;
    }

    /** Points {@code decoder} at a well-formed message, and returns it. */
    public <T extends MessageDecoderFlyweight> T wrapDecoder(T decoder, long message) {
        return Messages.wrapDecoder(decoder, bytes, (int) (message - address));
    }

    /** Returns the number of messages in the list at {@code list}, or -1 if its framing is broken. */
    public int countMessages(long list, int length) {
        // Like MessageList.countMessages, without its bounds checks: a length that the end cuts off lies in the slack.
        long end = list + length + MessageList.LENGTH_BYTES;
        long message = list + MessageList.LENGTH_BYTES;
        int messageCount = 0;
        for (;
                message < end && WireFields.ITEM_LENGTH.get(message) >= Messages.HEADER_BYTES;
                message = WireFields.getNextMessage(message)) {
            messageCount++;
        }
        return message == end ? messageCount : -1;
    }

    /** Like {@link #countMessages}, for the Bytes field that ends a well-formed message. */
    public int countNestedMessages(long message) {
        long tail = WireFields.getTail(message);
        return countMessages(tail + Short.BYTES, UnsafeApi.getChar(tail));
    }

    /**
     * Returns the address of a padded copy of the ShortText that ends a message, valid until the next call, or
     * {@link Table#NO_RECORD} if the text is empty or is not a valid client order id.
     */
    public long loadClientOrderId(long message) {
        long text = WireFields.getTail(message);
        int length = UnsafeApi.getByte(text) & 0xFF;
        return length > 0 && ClientOrderIds.loadId(text + 1, length, clientOrderId) ? clientOrderId : NO_RECORD;
    }
}
