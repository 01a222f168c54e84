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

/** What makes a message of one template well formed. A decoder may read only messages that passed this check. */
final class MessageFormat {
    /** Where a message is allowed. */
    enum Role {
        INPUT(1),
        COMMAND(2),
        ADMIN_COMMAND(3),
        QUERY(4);

        private final int id;

        Role(int id) {
            this.id = id;
        }
    }

    /** What follows the fixed block. */
    private enum Tail {
        NONE(0, 0),
        SHORT_TEXT(1, 0xFF),
        BYTES(Short.BYTES, 0xFFFF),
        GROUP(GroupSizeEncodingDecoder.ENCODED_LENGTH, 0);

        private final int headerBytes;
        private final int lengthMask;

        Tail(int headerBytes, int lengthMask) {
            this.headerBytes = headerBytes;
            this.lengthMask = lengthMask;
        }
    }

    static final int MALFORMED = -1;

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

    // The columns of RULES.
    private static final int ROLE = 0;
    private static final int HEADER = 1;
    private static final int MIN_LENGTH = 2;
    private static final int TAIL_LENGTH_MASK = 3;
    private static final int GROUP_BLOCK_LENGTH = 4;
    /** All ones if the message is an order. */
    private static final int ORDER_ENUM_MASK = 5;
    /** One further byte with a limit: its offset times 256, plus its highest value. */
    private static final int BYTE_LIMIT = 6;

    private static final int ROW_LENGTH = 8;

    /** A row for each template id; that of an unknown one is zero. Unlike objects, it is read without any check. */
    private static final int[] RULES = new int[ROW_LENGTH << Byte.SIZE];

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
        define(Role.COMMAND, new ReportPricesDecoder(), Tail.GROUP)
                .setColumn(GROUP_BLOCK_LENGTH, ReportPricesDecoder.PricesDecoder.sbeBlockLength());
        define(Role.COMMAND, new AdministerDecoder(), Tail.BYTES);

        define(Role.ADMIN_COMMAND, new SetAccountDecoder(), Tail.NONE);
        define(Role.ADMIN_COMMAND, new IssueKeyDecoder(), Tail.NONE)
                .limitByte(IssueKeyDecoder.scopesEncodingOffset(), ALL_SCOPES);
        define(Role.ADMIN_COMMAND, new RevokeKeyDecoder(), Tail.NONE);
        define(Role.ADMIN_COMMAND, new SetMarketDecoder(), Tail.GROUP)
                .setColumn(GROUP_BLOCK_LENGTH, SetMarketDecoder.TiersDecoder.sbeBlockLength());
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

    /** The start of this template's row in {@link #RULES}. */
    private final int row;

    private MessageFormat(int templateId) {
        row = templateId * ROW_LENGTH;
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
        int row = templateId * ROW_LENGTH;
        boolean isWellFormed = RULES[row + ROLE] == role.id
                && RULES[row + HEADER] == WireFields.HEADER.get(message)
                && computeLength(row, message) == length
                && hasDefinedValues(row, message);
        return isWellFormed ? templateId : MALFORMED;
    }

    /** A read beyond the message's end stays within the input buffer's slack, and then the result exceeds its length. */
    private static int computeLength(int row, long message) {
        long tail = WireFields.getTail(message);
        int firstWord = UnsafeApi.getChar(tail);
        int groupBlockLength = RULES[row + GROUP_BLOCK_LENGTH];
        if (groupBlockLength == 0) {
            return RULES[row + MIN_LENGTH] + (firstWord & RULES[row + TAIL_LENGTH_MASK]);
        }
        return firstWord == groupBlockLength
                ? RULES[row + MIN_LENGTH] + groupBlockLength * UnsafeApi.getChar(tail + Short.BYTES)
                : MALFORMED;
    }

    private static boolean hasDefinedValues(int row, long message) {
        int orderEnums = UnsafeApi.getInt(message + WireFields.SIDE.offset()) & RULES[row + ORDER_ENUM_MASK];
        int limit = RULES[row + BYTE_LIMIT];
        // Adding 127 less its limit to a byte sets its top bit if it exceeds that limit.
        return ((orderEnums | (orderEnums + ORDER_ENUM_BIAS)) & TOP_BITS) == 0
                && (UnsafeApi.getByte(message + (limit >>> Byte.SIZE)) & 0xFF) <= (limit & 0xFF);
    }

    private static MessageFormat define(Role role, MessageDecoderFlyweight decoder, Tail tail) {
        return new MessageFormat(decoder.sbeTemplateId())
                .setColumn(ROLE, role.id)
                .setColumn(HEADER, packHeader(decoder))
                .setColumn(MIN_LENGTH, Messages.HEADER_BYTES + decoder.sbeBlockLength() + tail.headerBytes)
                .setColumn(TAIL_LENGTH_MASK, tail.lengthMask)
                .setColumn(BYTE_LIMIT, 0xFF);
    }

    private void limitByte(int blockOffset, int maxByteValue) {
        setColumn(BYTE_LIMIT, (Messages.HEADER_BYTES + blockOffset) << Byte.SIZE | maxByteValue);
    }

    private MessageFormat limitOrderEnums() {
        return setColumn(ORDER_ENUM_MASK, -1);
    }

    private MessageFormat setColumn(int column, int value) {
        RULES[row + column] = value;
        return this;
    }
}
