package com.lucerna.exchange.engine.trading.wire;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.ClientOrderIds;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageRole;
import com.lucerna.exchange.protocol.MessageValidator;
import com.lucerna.exchange.protocol.Messages;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** An off-heap copy of the batch or query in progress, in which a message is passed as the address of its header. */
public final class InputBuffer {
    public static final int MALFORMED = -1;

    /** Lets the prefetcher read a block and a text that the end of a malformed list cuts off. */
    private static final int SLACK_BYTES = 512;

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
