package com.lucerna.exchange.client.history;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.config.ConfigChecks;
import com.lucerna.exchange.protocol.Candle;
import com.lucerna.exchange.protocol.CandleSeries;
import com.lucerna.exchange.protocol.HistoryKinds;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.HistoryKind;
import com.lucerna.exchange.protocol.sbe.HistoryQueryDecoder;
import com.lucerna.exchange.protocol.sbe.HistoryQueryEncoder;
import com.lucerna.exchange.protocol.sbe.HistoryRefusalReason;
import com.lucerna.exchange.protocol.sbe.HistoryRefusedDecoder;
import com.lucerna.exchange.protocol.sbe.HistoryReplyDecoder;
import com.lucerna.exchange.protocol.sbe.LedgerKind;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Selects rows of type {@code T}: by default all those of the session's account, the oldest first. Immutable. */
public final class HistoryQuery<T> {
    /** Orders in their last state, by the time at which they were placed. */
    public static final HistoryQuery<OrderState> ORDERS = createQuery(HistoryKind.ORDERS, HistoryQuery::decodeOrder);

    public static final HistoryQuery<AccountEvent.Fill> FILLS =
            createQuery(HistoryKind.FILLS, AccountEvent.Fill::decodeFill);

    public static final HistoryQuery<LedgerEntry> LEDGER = createQuery(HistoryKind.LEDGER, LedgerEntry::decodeRow);

    /** The margin that the account has added to its isolated positions or removed from them by command. */
    public static final HistoryQuery<AccountEvent.MarginChange> MARGIN_ADJUSTMENTS =
            createQuery(HistoryKind.MARGIN_ADJUSTMENTS, AccountEvent.MarginChange::decodeChange);

    /** The account's stream. Only {@link #withFirstId} and {@link #withOrderId} narrow it. */
    public static final HistoryQuery<AccountEvent> EVENTS = createQuery(HistoryKind.EVENTS, AccountEvent::decodeEvent);

    public static final HistoryQuery<PublicTrade> TRADES = createQuery(HistoryKind.TRADES, PublicTrade::decodeRow);

    /** Needs the admin scope. */
    public static final HistoryQuery<AuditedTrade> AUDITED_TRADES =
            createQuery(HistoryKind.AUDITED_TRADES, AuditedTrade::decodeRow);

    public static final HistoryQuery<FundingRate> FUNDING_RATES =
            createQuery(HistoryKind.FUNDING_RATES, FundingRate::decodeRow);

    private final byte[] message;
    private final AsyncSession.ReplyDecoder<T> rowDecoder;

    private HistoryQuery(byte[] message, AsyncSession.ReplyDecoder<T> rowDecoder) {
        this.message = message;
        this.rowDecoder = rowDecoder;
    }

    /** Selects candles by their start time. */
    public static HistoryQuery<Candle> createCandleQuery(int marketId, int intervalMinutes) {
        return createCandleQuery(marketId, CandleSeries.TRADES, intervalMinutes);
    }

    /** Selects the candles of {@code series} by their start time. */
    public static HistoryQuery<Candle> createCandleQuery(int marketId, CandleSeries series, int intervalMinutes) {
        // An interval that would reach into the series' byte becomes one that the archive rejects.
        int minutes = CandleSeries.decodeSeriesCode(intervalMinutes) == 0 ? intervalMinutes : 0;
        return createQuery(HistoryKind.CANDLES, Candle::decodeRow)
                .withMarket(marketId)
                .copyWith(query -> query.intervalMinutes(series.encodeInterval(minutes)));
    }

    private static <T> HistoryQuery<T> createQuery(HistoryKind kind, AsyncSession.ReplyDecoder<T> rowDecoder) {
        byte[] message = new byte[Messages.HEADER_BYTES + HistoryQueryEncoder.BLOCK_LENGTH];
        MessageWriter.beginMessage(new HistoryQueryEncoder(), new UnsafeBuffer(message), 0)
                .kind(kind)
                .accountId(HistoryKinds.OWN_ACCOUNT)
                .maxCount(HistoryKinds.MAX_PAGE_SIZE)
                .toTimeMs(Long.MAX_VALUE);
        return new HistoryQuery<>(message, rowDecoder);
    }

    /** Another account than the session's needs the admin scope. */
    public HistoryQuery<T> withAccount(int accountId) {
        return copyWith(query -> query.accountId(accountId));
    }

    /** 0 selects all markets. */
    public HistoryQuery<T> withMarket(int marketId) {
        ConfigChecks.checkRange("marketId", marketId, 0, HistoryQueryEncoder.marketIdMaxValue());
        return copyWith(query -> query.marketId(marketId));
    }

    /** Both times are inclusive. */
    public HistoryQuery<T> withPeriod(long fromTimeMs, long toTimeMs) {
        return copyWith(query -> query.fromTimeMs(fromTimeMs).toTimeMs(toTimeMs));
    }

    /** Sets the lowest order id, event sequence number or, in one market, trade id. */
    public HistoryQuery<T> withFirstId(long id) {
        return copyWith(query -> query.fromId(id));
    }

    /** Selects one order, its fills, or its {@link AccountEvent.OrderUpdate}s. */
    public HistoryQuery<T> withOrderId(long orderId) {
        return copyWith(query -> query.orderId(orderId));
    }

    /** Selects the orders that had this id, which an account may reuse. */
    public HistoryQuery<T> withClientOrderId(String clientOrderId) {
        ConfigChecks.checkPattern("clientOrderId", clientOrderId, "[ -~]{0," + Limits.MAX_CLIENT_ORDER_ID_LENGTH + "}");
        return copyWith(query -> query.clientOrderId(clientOrderId));
    }

    public HistoryQuery<T> withLedgerKinds(Set<LedgerKind> kinds) {
        return copyWith(query -> query.kindMask(
                kinds.stream().mapToInt(kind -> 1 << kind.value()).sum()));
    }

    public HistoryQuery<T> withFillKinds(Set<FillKind> kinds) {
        return copyWith(query -> query.kindMask(
                kinds.stream().mapToInt(kind -> 1 << kind.value()).sum()));
    }

    /** Selects the orders with a trigger. */
    public HistoryQuery<T> withTrigger() {
        return copyWith(query ->
                query.kindMask(1 << TriggerKind.MARK_AT_OR_ABOVE.value() | 1 << TriggerKind.MARK_AT_OR_BELOW.value()));
    }

    public HistoryQuery<T> withNewestFirst() {
        return copyWith(query -> query.isDescending(Flag.YES));
    }

    public HistoryQuery<T> withPageSize(int rowCount) {
        ConfigChecks.checkRange("rowCount", rowCount, 1, HistoryKinds.MAX_PAGE_SIZE);
        return copyWith(query -> query.maxCount(rowCount));
    }

    /** Reads one page, which includes all that was acknowledged before this call. Call it on the session's thread. */
    public CompletableFuture<HistoryPage<T>> readPage(AsyncSession session) {
        return session.read(message, this::decodeReply).thenApply(Supplier::get);
    }

    private HistoryQuery<T> copyWith(Consumer<HistoryQueryEncoder> fieldSetter) {
        byte[] copy = message.clone();
        fieldSetter.accept(new HistoryQueryEncoder().wrap(new UnsafeBuffer(copy), Messages.HEADER_BYTES));
        return new HistoryQuery<>(copy, rowDecoder);
    }

    /** A refusal is thrown by the supplier, because a decoder that throws ends the session. */
    private Supplier<HistoryPage<T>> decodeReply(DirectBuffer buffer, int offset) {
        if (Messages.getTemplateId(buffer, offset) == HistoryRefusedDecoder.TEMPLATE_ID) {
            boolean hasArchive = Messages.wrapDecoder(new HistoryRefusedDecoder(), buffer, offset)
                            .reason()
                    != HistoryRefusalReason.NO_ARCHIVE;
            return () -> {
                throw new ExchangeException.Refused(hasArchive ? Refusal.ARCHIVE_UNAVAILABLE : Refusal.NO_ARCHIVE, 0);
            };
        }
        HistoryPage<T> page = decodePage(buffer, offset);
        return () -> page;
    }

    public HistoryKind getKind() {
        return Messages.wrapDecoder(new HistoryQueryDecoder(), new UnsafeBuffer(message), 0)
                .kind();
    }

    /** Returns the argument of {@code ExchangeSession.read}. */
    public byte[] encodeMessage() {
        return message.clone();
    }

    /** Decodes the {@code HistoryReply} to this query. */
    public HistoryPage<T> decodePage(DirectBuffer buffer, int offset) {
        HistoryReplyDecoder reply = Messages.wrapDecoder(new HistoryReplyDecoder(), buffer, offset);
        List<HistoryPage.Gap> gaps = new ArrayList<>();
        reply.gaps()
                .forEach(gap ->
                        gaps.add(new HistoryPage.Gap(gap.fromTimeMs(), gap.toTimeMs(), gap.isExpired() == Flag.YES)));
        var list = new UnsafeBuffer();
        reply.wrapRows(list);
        List<T> rows = new ArrayList<>();
        for (int itemOffset = 0;
                itemOffset < list.capacity();
                itemOffset = MessageList.getNextItemOffset(list, itemOffset)) {
            rows.add(rowDecoder.decodeReply(list, itemOffset + MessageList.LENGTH_BYTES));
        }
        HistoryQuery<T> nextQuery = reply.cursorMajor() == 0
                ? null
                : copyWith(query -> query.cursorMajor(reply.cursorMajor()).cursorMinor(reply.cursorMinor()));
        return new HistoryPage<>(rows, gaps, nextQuery);
    }

    private static OrderState decodeOrder(DirectBuffer buffer, int offset) {
        List<OrderState> orders = new ArrayList<>();
        OrderState.decodePage(buffer, offset, orders);
        return orders.getFirst();
    }
}
