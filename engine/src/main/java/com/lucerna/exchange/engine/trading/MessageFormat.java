package com.lucerna.exchange.engine.trading;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountQueryDecoder;
import com.lucerna.exchange.protocol.sbe.AdministerDecoder;
import com.lucerna.exchange.protocol.sbe.AmendOrderDecoder;
import com.lucerna.exchange.protocol.sbe.BookQueryDecoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderDecoder;
import com.lucerna.exchange.protocol.sbe.DepositInputDecoder;
import com.lucerna.exchange.protocol.sbe.DepthQueryDecoder;
import com.lucerna.exchange.protocol.sbe.DisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.GroupSizeEncodingDecoder;
import com.lucerna.exchange.protocol.sbe.IssueKeyDecoder;
import com.lucerna.exchange.protocol.sbe.LoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.MarketsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.MassCancelDecoder;
import com.lucerna.exchange.protocol.sbe.OrderQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersQueryDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.ReportPricesDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.protocol.sbe.RevokeKeyDecoder;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.SetAccountDecoder;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchDecoder;
import com.lucerna.exchange.protocol.sbe.SetDisconnectGraceDecoder;
import com.lucerna.exchange.protocol.sbe.SetEpochScheduleDecoder;
import com.lucerna.exchange.protocol.sbe.SetMarketDecoder;
import com.lucerna.exchange.protocol.sbe.SetMarketModeDecoder;
import com.lucerna.exchange.protocol.sbe.SetWithdrawalsPausedDecoder;
import com.lucerna.exchange.protocol.sbe.SettleFundingDecoder;
import com.lucerna.exchange.protocol.sbe.ShardLostInputDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.SourceInputDecoder;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.protocol.sbe.WithdrawDecoder;
import org.agrona.UnsafeApi;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageFlyweight;
import org.jspecify.annotations.Nullable;

/** What makes a message of one template well formed. A decoder may read only messages that passed this check. */
final class MessageFormat {
    /** Where a message is allowed. */
    enum Role {
        INPUT,
        COMMAND,
        ADMIN_COMMAND,
        QUERY
    }

    /** What follows the fixed block. */
    private enum Tail {
        NONE,
        SHORT_TEXT,
        BYTES,
        GROUP
    }

    static final int MALFORMED = -1;

    private static final int GROUP_HEADER_BYTES = GroupSizeEncodingDecoder.ENCODED_LENGTH;
    private static final int MAX_FLAG = Flag.YES.value();
    private static final int ALL_ORDER_FLAGS = 0b111;
    private static final int ALL_SCOPES = 0b11111;
    private static final int TOP_BITS = 0x80808080;
    /** For an order's side, time in force, flags and self-trade mode, which are four adjacent bytes. */
    private static final int ORDER_ENUM_BIAS = ~TOP_BITS
            - (Side.SELL.value()
                    | TimeInForce.GTD.value() << 8
                    | ALL_ORDER_FLAGS << 16
                    | SelfTradeMode.CANCEL_BOTH.value() << 24);

    private static final @Nullable MessageFormat[] FORMAT_BY_TEMPLATE_ID = new MessageFormat[256];

    static {
        define(Role.INPUT, new SourceInputDecoder(), Tail.NONE);
        define(Role.INPUT, new LoginInputDecoder(), Tail.NONE)
                .limitByte(LoginInputDecoder.cancelOnDisconnectEncodingOffset(), MAX_FLAG);
        define(Role.INPUT, new RequestsInputDecoder(), Tail.BYTES);
        define(Role.INPUT, new DisconnectInputDecoder(), Tail.NONE)
                .limitByte(DisconnectInputDecoder.isCleanLogoutEncodingOffset(), MAX_FLAG);
        define(Role.INPUT, new DepositInputDecoder(), Tail.NONE);
        define(Role.INPUT, new ShardLostInputDecoder(), Tail.NONE);

        define(Role.COMMAND, new PlaceOrderDecoder(), Tail.SHORT_TEXT).limitOrderEnums();
        define(Role.COMMAND, new PlaceConditionalOrderDecoder(), Tail.SHORT_TEXT)
                .limitOrderEnums()
                .limitByte(
                        PlaceConditionalOrderDecoder.triggerKindEncodingOffset(), TriggerKind.MARK_AT_OR_BELOW.value());
        define(Role.COMMAND, new CancelOrderDecoder(), Tail.SHORT_TEXT);
        define(Role.COMMAND, new AmendOrderDecoder(), Tail.SHORT_TEXT);
        define(Role.COMMAND, new MassCancelDecoder(), Tail.NONE)
                .limitByte(MassCancelDecoder.sideEncodingOffset(), SideFilter.SELL.value());
        define(Role.COMMAND, new SetDeadManSwitchDecoder(), Tail.NONE);
        define(Role.COMMAND, new WithdrawDecoder(), Tail.NONE);
        define(Role.COMMAND, new ReportPricesDecoder(), Tail.GROUP).groupBlockLength =
                ReportPricesDecoder.PricesDecoder.sbeBlockLength();
        define(Role.COMMAND, new AdministerDecoder(), Tail.BYTES);

        define(Role.ADMIN_COMMAND, new SetAccountDecoder(), Tail.NONE);
        define(Role.ADMIN_COMMAND, new IssueKeyDecoder(), Tail.NONE)
                .limitByte(IssueKeyDecoder.scopesEncodingOffset(), ALL_SCOPES);
        define(Role.ADMIN_COMMAND, new RevokeKeyDecoder(), Tail.NONE);
        define(Role.ADMIN_COMMAND, new SetMarketDecoder(), Tail.GROUP).groupBlockLength =
                SetMarketDecoder.TiersDecoder.sbeBlockLength();
        define(Role.ADMIN_COMMAND, new SetMarketModeDecoder(), Tail.NONE)
                .limitByte(SetMarketModeDecoder.modeEncodingOffset(), MarketMode.HALTED.value());
        define(Role.ADMIN_COMMAND, new SetEpochScheduleDecoder(), Tail.NONE);
        define(Role.ADMIN_COMMAND, new SettleFundingDecoder(), Tail.NONE);
        define(Role.ADMIN_COMMAND, new SetWithdrawalsPausedDecoder(), Tail.NONE)
                .limitByte(SetWithdrawalsPausedDecoder.isPausedEncodingOffset(), MAX_FLAG);
        define(Role.ADMIN_COMMAND, new SetDisconnectGraceDecoder(), Tail.NONE);

        define(Role.QUERY, new AccountQueryDecoder(), Tail.NONE);
        define(Role.QUERY, new OrdersQueryDecoder(), Tail.BYTES);
        define(Role.QUERY, new OrderQueryDecoder(), Tail.SHORT_TEXT);
        define(Role.QUERY, new MarketsQueryDecoder(), Tail.NONE);
        define(Role.QUERY, new DepthQueryDecoder(), Tail.NONE);
        define(Role.QUERY, new BookQueryDecoder(), Tail.BYTES);
        define(Role.QUERY, new ExchangeQueryDecoder(), Tail.NONE);
    }

    private final Role role;
    private final Tail tail;
    private final int header;
    private final int fixedLength;
    private int groupBlockLength;
    /** All ones if the message is an order. */
    private int orderEnumMask;
    // One further byte with a limit.
    private int limitOffset;
    private int maxValue = 0xFF;

    private MessageFormat(Role role, MessageDecoderFlyweight decoder, Tail tail) {
        this.role = role;
        this.tail = tail;
        header = packHeader(decoder);
        fixedLength = Messages.HEADER_BYTES + decoder.sbeBlockLength();
    }

    /** Returns a message's header as a little-endian integer. */
    static int packHeader(MessageFlyweight message) {
        return message.sbeBlockLength()
                | message.sbeTemplateId() << 8
                | message.sbeSchemaId() << 16
                | message.sbeSchemaVersion() << 24;
    }

    /** Returns the template id of a well-formed message with this role, and otherwise {@link #MALFORMED}. */
    static int classifyMessage(Role role, long message, int length) {
        // A message shorter than its header fails the length check.
        int templateId = WireFields.TEMPLATE_ID.get(message);
        MessageFormat format = FORMAT_BY_TEMPLATE_ID[templateId];
        boolean isWellFormed = format != null
                && format.role == role
                && format.header == WireFields.HEADER.get(message)
                && format.hasExactLength(message + format.fixedLength, length - format.fixedLength)
                && format.hasDefinedValues(message);
        return isWellFormed ? templateId : MALFORMED;
    }

    /** A read beyond the message's end stays within the input buffer's slack, and then the lengths differ. */
    private boolean hasExactLength(long tailAddress, int tailLength) {
        if (tail == Tail.SHORT_TEXT) {
            return tailLength == 1 + (UnsafeApi.getByte(tailAddress) & 0xFF);
        }
        if (tail == Tail.BYTES) {
            return tailLength == Short.BYTES + UnsafeApi.getChar(tailAddress);
        }
        if (tail == Tail.GROUP) {
            return UnsafeApi.getChar(tailAddress) == groupBlockLength
                    && tailLength
                            == GROUP_HEADER_BYTES + groupBlockLength * UnsafeApi.getChar(tailAddress + Short.BYTES);
        }
        return tailLength == 0;
    }

    private boolean hasDefinedValues(long message) {
        int orderEnums = UnsafeApi.getInt(message + WireFields.SIDE.offset()) & orderEnumMask;
        // Adding 127 less its limit to a byte sets its top bit if it exceeds that limit.
        return ((orderEnums | (orderEnums + ORDER_ENUM_BIAS)) & TOP_BITS) == 0
                && (UnsafeApi.getByte(message + limitOffset) & 0xFF) <= maxValue;
    }

    private static MessageFormat define(Role role, MessageDecoderFlyweight decoder, Tail tail) {
        MessageFormat format = new MessageFormat(role, decoder, tail);
        FORMAT_BY_TEMPLATE_ID[decoder.sbeTemplateId()] = format;
        return format;
    }

    private void limitByte(int blockOffset, int maxByteValue) {
        limitOffset = Messages.HEADER_BYTES + blockOffset;
        maxValue = maxByteValue;
    }

    private MessageFormat limitOrderEnums() {
        orderEnumMask = -1;
        return this;
    }
}
