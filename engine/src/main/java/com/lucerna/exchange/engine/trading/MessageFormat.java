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
import java.nio.ByteOrder;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;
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
    /** Pairs of an offset in the message and the highest value that the byte there may have. */
    private int[] byteLimits = {};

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
    static int classifyMessage(Role role, UnsafeBuffer buffer, int offset, int length) {
        if (length < Messages.HEADER_BYTES) {
            return MALFORMED;
        }
        int header = buffer.getInt(offset, ByteOrder.LITTLE_ENDIAN);
        int templateId = (header >> 8) & 0xFF;
        MessageFormat format = FORMAT_BY_TEMPLATE_ID[templateId];
        boolean isWellFormed = format != null
                && format.role == role
                && format.header == header
                && format.hasExactLength(buffer, offset + format.fixedLength, length - format.fixedLength)
                && format.hasDefinedValues(buffer, offset);
        return isWellFormed ? templateId : MALFORMED;
    }

    private boolean hasExactLength(UnsafeBuffer buffer, int tailOffset, int tailLength) {
        if (tail == Tail.SHORT_TEXT) {
            return tailLength >= 1 && tailLength == 1 + (buffer.getByte(tailOffset) & 0xFF);
        }
        if (tail == Tail.BYTES) {
            return tailLength >= Short.BYTES && tailLength == Short.BYTES + getUint16(buffer, tailOffset);
        }
        if (tail == Tail.GROUP) {
            return tailLength >= GROUP_HEADER_BYTES
                    && getUint16(buffer, tailOffset) == groupBlockLength
                    && tailLength
                            == GROUP_HEADER_BYTES + groupBlockLength * getUint16(buffer, tailOffset + Short.BYTES);
        }
        return tailLength == 0;
    }

    private boolean hasDefinedValues(UnsafeBuffer buffer, int offset) {
        for (int i = 0; i < byteLimits.length; i += 2) {
            if ((buffer.getByte(offset + byteLimits[i]) & 0xFF) > byteLimits[i + 1]) {
                return false;
            }
        }
        return true;
    }

    private static int getUint16(UnsafeBuffer buffer, int offset) {
        return buffer.getChar(offset, ByteOrder.LITTLE_ENDIAN);
    }

    private static MessageFormat define(Role role, MessageDecoderFlyweight decoder, Tail tail) {
        MessageFormat format = new MessageFormat(role, decoder, tail);
        FORMAT_BY_TEMPLATE_ID[decoder.sbeTemplateId()] = format;
        return format;
    }

    private MessageFormat limitByte(int blockOffset, int maxValue) {
        byteLimits = Arrays.copyOf(byteLimits, byteLimits.length + 2);
        byteLimits[byteLimits.length - 2] = Messages.HEADER_BYTES + blockOffset;
        byteLimits[byteLimits.length - 1] = maxValue;
        return this;
    }

    /** The block of PlaceConditionalOrder starts with that of PlaceOrder. */
    private MessageFormat limitOrderEnums() {
        return limitByte(PlaceOrderDecoder.sideEncodingOffset(), Side.SELL.value())
                .limitByte(PlaceOrderDecoder.timeInForceEncodingOffset(), TimeInForce.GTD.value())
                .limitByte(PlaceOrderDecoder.flagsEncodingOffset(), ALL_ORDER_FLAGS)
                .limitByte(PlaceOrderDecoder.selfTradeEncodingOffset(), SelfTradeMode.CANCEL_BOTH.value());
    }
}
