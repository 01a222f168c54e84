package com.lucerna.exchange.engine.trading.wire;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AmendOrderDecoder;
import com.lucerna.exchange.protocol.sbe.MessageHeaderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceStopOrderDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import org.agrona.UnsafeApi;

/**
 * The fields of the frequent inputs, at the generated decoders' offsets. Each takes the address of a message's header in
 * the {@link InputBuffer}, and has no bounds check of its own.
 */
public final class WireFields {
    private static final int BLOCK = Messages.HEADER_BYTES;

    /** The length that precedes a message in a list. */
    public static final Field.Uint16 ITEM_LENGTH = new Field.Uint16("length", -MessageList.LENGTH_BYTES);

    static final Field.Int32 HEADER = new Field.Int32("header", 0);
    static final Field.Uint8 BLOCK_LENGTH =
            new Field.Uint8("blockLength", MessageHeaderDecoder.blockLengthEncodingOffset());
    public static final Field.Uint8 TEMPLATE_ID =
            new Field.Uint8("templateId", MessageHeaderDecoder.templateIdEncodingOffset());

    // RequestsInput.
    public static final Field.Int32 SESSION_ID =
            new Field.Int32("sessionId", BLOCK + RequestsInputDecoder.sessionIdEncodingOffset());
    public static final Field.Int32 CONNECTION_ID =
            new Field.Int32("connectionId", BLOCK + RequestsInputDecoder.connectionIdEncodingOffset());
    public static final Field.Int64 FIRST_SEQUENCE =
            new Field.Int64("firstSequence", BLOCK + RequestsInputDecoder.firstSequenceEncodingOffset());
    public static final Field.Int32 SKIPPED_COUNT =
            new Field.Int32("skippedCount", BLOCK + RequestsInputDecoder.skippedCountEncodingOffset());
    static final Field.Uint16 UNCONFIRMED_COUNT =
            new Field.Uint16("unconfirmedCount", BLOCK + RequestsInputDecoder.unconfirmedCountEncodingOffset());
    public static final Field.Int64 EXPIRES_AT_MS =
            new Field.Int64("expiresAtMs", BLOCK + RequestsInputDecoder.expiresAtMsEncodingOffset());
    public static final int FIRST_COMMAND_OFFSET =
            BLOCK + RequestsInputDecoder.BLOCK_LENGTH + Short.BYTES + MessageList.LENGTH_BYTES;

    // PlaceOrder, and PlaceConditionalOrder, whose block starts with that of PlaceOrder.
    public static final Field.Uint16 MARKET_ID =
            new Field.Uint16("marketId", BLOCK + PlaceOrderDecoder.marketIdEncodingOffset());
    public static final Field.Uint8 SIDE = new Field.Uint8("side", BLOCK + PlaceOrderDecoder.sideEncodingOffset());
    public static final Field.Uint8 TIME_IN_FORCE =
            new Field.Uint8("timeInForce", BLOCK + PlaceOrderDecoder.timeInForceEncodingOffset());
    public static final Field.Uint8 FLAGS = new Field.Uint8("flags", BLOCK + PlaceOrderDecoder.flagsEncodingOffset());
    public static final Field.Uint8 SELF_TRADE =
            new Field.Uint8("selfTrade", BLOCK + PlaceOrderDecoder.selfTradeEncodingOffset());
    public static final Field.Int64 PRICE_TICKS =
            new Field.Int64("priceTicks", BLOCK + PlaceOrderDecoder.priceTicksEncodingOffset());
    public static final Field.Int64 QUANTITY_LOTS =
            new Field.Int64("quantityLots", BLOCK + PlaceOrderDecoder.quantityLotsEncodingOffset());
    public static final Field.Uint8 TRIGGER_KIND =
            new Field.Uint8("triggerKind", BLOCK + PlaceConditionalOrderDecoder.triggerKindEncodingOffset());
    public static final Field.Int64 TRIGGER_PRICE_TICKS = new Field.Int64(
            "triggerPriceTicks", BLOCK + PlaceConditionalOrderDecoder.triggerPriceTicksEncodingOffset());
    public static final Field.Int64 EXPIRE_TIME_MS =
            new Field.Int64("expireTimeMs", BLOCK + PlaceConditionalOrderDecoder.expireTimeMsEncodingOffset());

    // PlaceStopOrder, whose block starts with that of PlaceConditionalOrder.
    public static final Field.Uint8 STOP_FLAGS =
            new Field.Uint8("stopFlags", BLOCK + PlaceStopOrderDecoder.stopFlagsEncodingOffset());
    public static final Field.Int32 CALLBACK_PPM =
            new Field.Int32("callbackPpm", BLOCK + PlaceStopOrderDecoder.callbackPpmEncodingOffset());

    /** The first field of CancelOrder, AmendOrder and OrderQuery. */
    public static final Field.Int64 ORDER_ID =
            new Field.Int64("orderId", BLOCK + AmendOrderDecoder.orderIdEncodingOffset());

    public static final Field.Int64 AMEND_PRICE_TICKS =
            new Field.Int64("priceTicks", BLOCK + AmendOrderDecoder.priceTicksEncodingOffset());
    public static final Field.Int64 AMEND_QUANTITY_LOTS =
            new Field.Int64("quantityLots", BLOCK + AmendOrderDecoder.quantityLotsEncodingOffset());

    private WireFields() {}

    /** Returns the message after {@code message} in a list. */
    public static long getNextMessage(long message) {
        return message + ITEM_LENGTH.get(message) + MessageList.LENGTH_BYTES;
    }

    /** Returns the number up to which a RequestsInput confirms results. */
    public static long getConfirmedSequence(long frame) {
        return FIRST_SEQUENCE.get(frame) - 1 - UNCONFIRMED_COUNT.get(frame);
    }

    /** Returns the address of the group or variable-length field that follows the block. */
    public static long getTail(long message) {
        return message + BLOCK + BLOCK_LENGTH.get(message);
    }

    /** Returns whether the ShortText that follows the block has any bytes. */
    public static boolean hasText(long message) {
        return UnsafeApi.getByte(getTail(message)) != 0;
    }
}
