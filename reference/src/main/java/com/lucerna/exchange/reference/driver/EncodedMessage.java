package com.lucerna.exchange.reference.driver;

import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountQueryDecoder;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.AdministerDecoder;
import com.lucerna.exchange.protocol.sbe.AmendOrderDecoder;
import com.lucerna.exchange.protocol.sbe.BalanceEventDecoder;
import com.lucerna.exchange.protocol.sbe.BookEventDecoder;
import com.lucerna.exchange.protocol.sbe.BookQueryDecoder;
import com.lucerna.exchange.protocol.sbe.BookReplyDecoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderDecoder;
import com.lucerna.exchange.protocol.sbe.DepositInputDecoder;
import com.lucerna.exchange.protocol.sbe.DepthQueryDecoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyDecoder;
import com.lucerna.exchange.protocol.sbe.DisconnectInputDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FundingEventDecoder;
import com.lucerna.exchange.protocol.sbe.IssueKeyDecoder;
import com.lucerna.exchange.protocol.sbe.LoginInputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.MarketsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.MarketsReplyDecoder;
import com.lucerna.exchange.protocol.sbe.MassCancelDecoder;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersReplyDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PriceEventDecoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorDecoder;
import com.lucerna.exchange.protocol.sbe.ReportPricesDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsIgnoredOutputDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.RevokeKeyDecoder;
import com.lucerna.exchange.protocol.sbe.SessionEndedOutputDecoder;
import com.lucerna.exchange.protocol.sbe.SetAccountDecoder;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchDecoder;
import com.lucerna.exchange.protocol.sbe.SetDisconnectGraceDecoder;
import com.lucerna.exchange.protocol.sbe.SetEpochScheduleDecoder;
import com.lucerna.exchange.protocol.sbe.SetMarketDecoder;
import com.lucerna.exchange.protocol.sbe.SetMarketModeDecoder;
import com.lucerna.exchange.protocol.sbe.SetWithdrawalsPausedDecoder;
import com.lucerna.exchange.protocol.sbe.SettleFundingDecoder;
import com.lucerna.exchange.protocol.sbe.ShardLostInputDecoder;
import com.lucerna.exchange.protocol.sbe.SourceInputDecoder;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import com.lucerna.exchange.protocol.sbe.WithdrawDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/** The bytes of one SBE message, header included. They need not be well formed. Immutable. */
public final class EncodedMessage {
    private static final Map<Integer, Supplier<MessageDecoderFlyweight>> DECODER_FACTORIES =
            Stream.<Supplier<MessageDecoderFlyweight>>of(
                            PlaceOrderDecoder::new,
                            PlaceConditionalOrderDecoder::new,
                            CancelOrderDecoder::new,
                            AmendOrderDecoder::new,
                            MassCancelDecoder::new,
                            SetDeadManSwitchDecoder::new,
                            WithdrawDecoder::new,
                            ReportPricesDecoder::new,
                            AdministerDecoder::new,
                            SetAccountDecoder::new,
                            IssueKeyDecoder::new,
                            RevokeKeyDecoder::new,
                            SetMarketDecoder::new,
                            SetMarketModeDecoder::new,
                            SetEpochScheduleDecoder::new,
                            SettleFundingDecoder::new,
                            SetWithdrawalsPausedDecoder::new,
                            SetDisconnectGraceDecoder::new,
                            ResultDecoder::new,
                            BookEventDecoder::new,
                            TradeEventDecoder::new,
                            PriceEventDecoder::new,
                            FundingEventDecoder::new,
                            OrderEventDecoder::new,
                            FillEventDecoder::new,
                            BalanceEventDecoder::new,
                            AccountQueryDecoder::new,
                            OrdersQueryDecoder::new,
                            OrderQueryDecoder::new,
                            MarketsQueryDecoder::new,
                            DepthQueryDecoder::new,
                            BookQueryDecoder::new,
                            ExchangeQueryDecoder::new,
                            QueryErrorDecoder::new,
                            AccountReplyDecoder::new,
                            OrdersReplyDecoder::new,
                            MarketsReplyDecoder::new,
                            DepthReplyDecoder::new,
                            BookReplyDecoder::new,
                            ExchangeReplyDecoder::new,
                            SourceInputDecoder::new,
                            LoginInputDecoder::new,
                            RequestsInputDecoder::new,
                            DisconnectInputDecoder::new,
                            DepositInputDecoder::new,
                            ShardLostInputDecoder::new,
                            LoginOutputDecoder::new,
                            RequestsIgnoredOutputDecoder::new,
                            SessionEndedOutputDecoder::new)
                    .collect(Collectors.toUnmodifiableMap(
                            factory -> factory.get().sbeTemplateId(), Function.identity()));

    private final byte[] bytes;

    public EncodedMessage(byte[] bytes) {
        this.bytes = bytes.clone();
    }

    /** Returns the message that {@code setFields} writes through {@code encoder}. Unset fields of the block are zero. */
    public static <T extends MessageEncoderFlyweight> EncodedMessage encodeMessage(T encoder, Consumer<T> setFields) {
        setFields.accept(new MessageWriter().begin(encoder));
        return copyFromEncoder(encoder);
    }

    public static EncodedMessage copyFromEncoder(MessageEncoderFlyweight encoder) {
        byte[] bytes = new byte[MessageWriter.getMessageLength(encoder)];
        encoder.buffer().getBytes(encoder.offset() - Messages.HEADER_BYTES, bytes);
        return new EncodedMessage(bytes);
    }

    /** Returns the messages of a message list, or nothing if its framing is broken. */
    public static Optional<List<EncodedMessage>> splitList(byte[] list) {
        var buffer = new UnsafeBuffer(list);
        if (MessageList.countMessages(buffer, 0, list.length) < 0) {
            return Optional.empty();
        }
        List<EncodedMessage> messages = new ArrayList<>();
        for (int offset = 0; offset < list.length; offset = MessageList.getNextItemOffset(buffer, offset)) {
            messages.add(new EncodedMessage(Arrays.copyOfRange(
                    list, offset + MessageList.LENGTH_BYTES, MessageList.getNextItemOffset(buffer, offset))));
        }
        return Optional.of(messages);
    }

    public static byte[] joinList(List<EncodedMessage> messages) {
        var writer = new MessageListWriter();
        messages.forEach(message -> writer.append(message.getBuffer(), 0, message.getLength()));
        return writer.toByteArray();
    }

    public byte[] toByteArray() {
        return bytes.clone();
    }

    public DirectBuffer getBuffer() {
        return new UnsafeBuffer(bytes);
    }

    public int getLength() {
        return bytes.length;
    }

    /** Returns a new decoder that points at the message, or null if the template id is not one of the engine's. */
    public @Nullable MessageDecoderFlyweight createDecoder() {
        Supplier<MessageDecoderFlyweight> factory = DECODER_FACTORIES.get(Messages.getTemplateId(getBuffer(), 0));
        return factory == null ? null : Messages.wrapDecoder(factory.get(), getBuffer(), 0);
    }

    /** Returns a new decoder of {@code type}, or throws {@link IllegalStateException} for any other message. */
    public <T extends MessageDecoderFlyweight> T decodeAs(Class<T> type) {
        MessageDecoderFlyweight decoder = createDecoder();
        if (decoder == null || !type.isInstance(decoder)) {
            throw new IllegalStateException("expected type=" + type.getSimpleName() + " but found message=" + this);
        }
        return type.cast(decoder);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof EncodedMessage message && Arrays.equals(bytes, message.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    /** Returns the type and the fields, or hexadecimal digits if the message cannot be decoded. */
    @Override
    public String toString() {
        try {
            MessageDecoderFlyweight decoder = createDecoder();
            return decoder == null
                    ? HexFormat.of().formatHex(bytes)
                    : decoder.toString().replaceFirst("\\(sbeTemplateId.*?\\):", " ");
        } catch (IndexOutOfBoundsException | IllegalArgumentException _) {
            return HexFormat.of().formatHex(bytes);
        }
    }
}
