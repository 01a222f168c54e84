package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.archive.index.IndexStore;
import com.lucerna.exchange.archive.index.IndexView;
import com.lucerna.exchange.archive.index.Row;
import com.lucerna.exchange.archive.index.RowKey;
import com.lucerna.exchange.archive.index.Table;
import com.lucerna.exchange.protocol.Candle;
import com.lucerna.exchange.protocol.CandleSeries;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AuditedTradeRowDecoder;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.HistoryKind;
import com.lucerna.exchange.protocol.sbe.HistoryQueryDecoder;
import com.lucerna.exchange.protocol.sbe.LedgerKind;
import com.lucerna.exchange.protocol.sbe.LedgerRowDecoder;
import com.lucerna.exchange.protocol.sbe.LedgerRowEncoder;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Answers one {@code HistoryQuery} from a view of the index. */
public final class HistoryReader {
    /** Bounds the work for one page, which may therefore be short although more follows. */
    public static final int MAX_SCANNED_ROWS = 10_000;

    private static final int MAX_GAP_COUNT = 1000;

    private final IndexView view;
    private final HistoryFilter filter;
    private final PageBuilder page;
    private final long retentionStartMs;
    private final long expiryTimeMs;
    private final OrderEventDecoder orderEvent = new OrderEventDecoder();

    /** The start of the period that the query covers, which {@code fromId} can raise. */
    private long fromTimeMs;

    /** Whether the cursor is another archive's, and has no defined position among this one's rows of that millisecond. */
    private boolean isCursorForeign;

    private HistoryReader(IndexView view, HistoryFilter filter, long minExpiryTimeMs, int scanLimit) {
        this.view = view;
        this.filter = filter;
        page = new PageBuilder(view, filter, scanLimit);
        IndexProgress progress = IndexProgress.readProgress(view);
        long cutoffMs = Math.max(minExpiryTimeMs, progress.expiryTimeMs());
        // A candle can start before the log's first entry.
        long firstRowTimeMs = filter.kind() == HistoryKind.CANDLES
                ? Candle.computeStartTimeMs(progress.firstTimeMs(), filter.getMinutes())
                : progress.firstTimeMs();
        retentionStartMs = cutoffMs <= firstRowTimeMs ? 0 : cutoffMs;
        expiryTimeMs = Math.max(retentionStartMs, filter.isForSamples() ? progress.samplesFromMs() : 0);
        fromTimeMs = filter.fromTimeMs();
    }

    /** Returns a {@code HistoryReply} or a {@code QueryError}. Rows before {@code expiryTimeMs} count as a gap. */
    public static DirectBuffer executeQuery(
            IndexStore store, HistoryQueryDecoder query, int accountId, long expiryTimeMs) {
        return executeQuery(store, query, accountId, expiryTimeMs, MAX_SCANNED_ROWS);
    }

    /** The page ends after {@code scanLimit} stored rows. */
    public static DirectBuffer executeQuery(
            IndexStore store, HistoryQueryDecoder query, int accountId, long expiryTimeMs, int scanLimit) {
        try (IndexView view = store.openView()) {
            return HistoryFilter.decodeQuery(query, accountId)
                    .map(filter -> new HistoryReader(view, filter, expiryTimeMs, scanLimit).readPage())
                    .orElseGet(() -> RowMessages.encodeMessage(
                            new QueryErrorEncoder(), error -> error.code(ResultCode.MALFORMED)));
        }
    }

    private DirectBuffer readPage() {
        switch (filter.kind()) {
            case ORDERS -> {
                skipToId(0, Math.max(filter.orderId(), filter.fromId()));
                new OrderReader(view, filter, page, expiryTimeMs).readOrders();
            }
            case FILLS -> readFills();
            case LEDGER -> readLedger();
            case MARGIN_ADJUSTMENTS -> scanCashChanges(List.of(CashClass.MARGIN_ADJUSTMENT), page::addRow);
            case EVENTS -> {
                if (filter.orderId() == 0) {
                    readEvents();
                } else {
                    readOrderEvents();
                }
            }
            case TRADES, AUDITED_TRADES -> readTrades();
            case FUNDING_RATES -> scanPublicRows(Table.FUNDING_RATES, page::addRow);
            default -> readCandles();
        }
        return page.encodeReply(listGaps(), retentionStartMs);
    }

    /** An order can change at any time after it was placed, so later gaps concern a query for orders too. */
    private List<Row> listGaps() {
        long toTimeMs = switch (filter.kind()) {
            case ORDERS -> Long.MAX_VALUE;
            case CANDLES -> computePeriodEndMs(filter.toTimeMs());
            default -> filter.toTimeMs();
        };
        int owner = filter.accountId();
        List<Row> gaps = new ArrayList<>();
        if (fromTimeMs < expiryTimeMs) {
            gaps.add(new Row(new RowKey(Table.GAPS, owner, 0, expiryTimeMs - 1, 0), 0));
        }
        view.scanRows(
                new RowKey(Table.GAPS, owner, 0, Math.max(fromTimeMs, expiryTimeMs), 0), List.of(0), false, stored -> {
                    Row gap = filter.kind() == HistoryKind.FILLS ? GatewayFillImport.narrowGap(view, stored) : stored;
                    if (gap.number() <= toTimeMs
                            && gap.key().major() >= Math.max(fromTimeMs, gap.number())
                            && (filter.kind() != HistoryKind.EVENTS
                                    || OpeningBalances.readLastSequence(view, gap) >= filter.fromId())) {
                        gaps.add(
                                gaps.size() < MAX_GAP_COUNT
                                        ? gap
                                        : new Row(gap.key(), gaps.removeLast().number()));
                    }
                    return gap.number() <= toTimeMs;
                });
        long cursorTimeMs = filter.cursorMajor();
        if (isCursorForeign
                && gaps.stream()
                        .noneMatch(
                                gap -> gap.number() <= cursorTimeMs && gap.key().major() >= cursorTimeMs)) {
            gaps.add(new Row(new RowKey(Table.GAPS, owner, 0, cursorTimeMs, 0), cursorTimeMs));
            gaps.sort(Comparator.comparing(Row::key));
        }
        return gaps;
    }

    private void readFills() {
        skipToId(filter.marketId(), filter.fromId());
        skipToId(0, filter.orderId());
        Consumer<Row> visitor = row -> {
            FillEventDecoder fill = Messages.wrapDecoder(new FillEventDecoder(), row.bytes(), 0);
            if (fill.tradeId() >= filter.fromId()
                    && filter.hasMarket(fill.marketId())
                    && filter.hasKind(fill.kindRaw())
                    && fill.timeMs() >= Math.max(fromTimeMs, expiryTimeMs)
                    && fill.timeMs() <= filter.toTimeMs()) {
                page.addRow(row);
            }
        };
        if (filter.orderId() == 0) {
            Stream<CashClass> classes = Arrays.stream(FillKind.values())
                    .filter(kind -> filter.hasKind(kind.value()))
                    .map(CashClass::classifyFill)
                    .distinct();
            scanCashChanges(
                    Stream.concat(classes, Stream.of(CashClass.IMPORTED_FILL)).toList(), visitor);
        } else {
            page.scanRange(
                    Table.ORDER_FILLS, filter.accountId(), List.of(0), filter.orderId(), filter.orderId(), visitor);
        }
    }

    private void readTrades() {
        skipToId(filter.marketId(), filter.fromId());
        scanPublicRows(Table.TRADES, row -> {
            var trade = new UnsafeBuffer();
            Messages.wrapDecoder(new AuditedTradeRowDecoder(), row.bytes(), 0).wrapTrade(trade);
            TradeEventDecoder event = Messages.wrapDecoder(new TradeEventDecoder(), trade, 0);
            if (event.sequence() >= filter.fromId() && filter.hasKind(event.kindRaw())) {
                page.addMessage(row.key(), filter.kind() == HistoryKind.AUDITED_TRADES ? row.bytes() : trade);
            }
        });
    }

    /** Raises the start of the period to a time at or before that of {@code id}. */
    private void skipToId(int partition, long id) {
        if (id != 0) {
            view.findNearestRow(new RowKey(Table.ID_TIMES, RowKey.PUBLIC, partition, id, 0), true)
                    .ifPresent(row -> fromTimeMs = Math.max(fromTimeMs, row.number()));
        }
    }

    private void readLedger() {
        List<CashClass> classes = Arrays.stream(LedgerKind.values())
                .filter(kind -> filter.hasKind(kind.value()))
                .flatMap(kind -> CashClass.listClasses(kind).stream())
                .distinct()
                .toList();
        scanCashChanges(classes, row -> {
            if (Messages.getTemplateId(row.bytes(), 0) == FillEventDecoder.TEMPLATE_ID) {
                addFillPart(row, filter.isDescending());
                addFillPart(row, !filter.isDescending());
            } else if (filter.hasKind(
                    Messages.wrapDecoder(new LedgerRowDecoder(), row.bytes(), 0).kindRaw())) {
                page.addRow(row);
            }
        });
    }

    /** A fill first realizes its profit or loss, and then pays its fee. */
    private void addFillPart(Row row, boolean isFee) {
        FillEventDecoder fill = Messages.wrapDecoder(new FillEventDecoder(), row.bytes(), 0);
        LedgerKind feeKind = fill.kind() == FillKind.LIQUIDATION ? LedgerKind.LIQUIDATION_PENALTY : LedgerKind.FEE;
        LedgerKind kind = isFee ? feeKind : LedgerKind.REALIZED_PNL;
        long amount = isFee ? -fill.fee() : fill.realizedPnl();
        if (amount != 0 && filter.hasKind(kind.value())) {
            page.addMessage(
                    row.key().withOrder(row.key().major(), row.key().minor() + (isFee ? 1 : 0)),
                    RowMessages.encodeMessage(
                            new LedgerRowEncoder(),
                            part -> part.sequence(fill.sequence())
                                    .marketId(fill.marketId())
                                    .kind(kind)
                                    .amount(amount)
                                    .cash(fill.cash() + (isFee ? 0 : fill.fee()))
                                    .timeMs(fill.timeMs())
                                    .tradeId(fill.tradeId())));
        }
    }

    private void readEvents() {
        // The event fromId is no older than any run that starts at or before it.
        var key = new RowKey(Table.EVENTS, filter.accountId(), 0, filter.fromId(), 0);
        findRun(filter.fromId())
                .filter(run -> EventRuns.getFirstSequence(run) <= filter.fromId())
                .or(() -> view.findNearestRow(key, true))
                .ifPresent(run -> fromTimeMs = run.number());
        page.scanRange(Table.EVENTS, filter.accountId(), List.of(0), filter.fromId(), Long.MAX_VALUE, this::addEvents);
    }

    /** Scans the account's events from the order's placement to its last event, so that an amend needs no row of its own. */
    private void readOrderEvents() {
        skipToId(0, filter.orderId());
        List<Integer> marketIds = filter.marketId() == 0
                ? view.listPartitions(Table.ORDERS, filter.accountId())
                : List.of(filter.marketId());
        marketIds.stream()
                .flatMap(id ->
                        view.findRow(new RowKey(Table.ORDERS, filter.accountId(), id, filter.orderId(), 0)).stream())
                .findFirst()
                .flatMap(order -> findRun(
                        Messages.wrapDecoder(orderEvent, order.bytes(), 0).sequence()))
                .map(run -> run.key().major())
                .ifPresent(lastSequence -> page.scanRange(
                        Table.EVENTS,
                        filter.accountId(),
                        List.of(0),
                        Math.max(filter.fromId(), findSequenceBeforePeriod(lastSequence)),
                        lastSequence,
                        this::addEvents));
    }

    /** Returns a sequence number such that the runs that end before it precede {@code fromTimeMs}. A run's time may be unknown. */
    private long findSequenceBeforePeriod(long maxSequence) {
        long low = 0;
        long high = maxSequence;
        while (low < high) {
            long middle = (low + high + 1) / 2;
            long timeMs = findRun(middle).map(Row::number).orElse(0L);
            if (timeMs != 0 && timeMs < fromTimeMs) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** Returns the first run that ends at or after {@code sequence}. */
    private Optional<Row> findRun(long sequence) {
        return view.findNearestRow(new RowKey(Table.EVENTS, filter.accountId(), 0, sequence, 0), false);
    }

    private boolean isEventSelected(DirectBuffer events, int offset) {
        return filter.orderId() == 0
                || (Messages.getTemplateId(events, offset) == OrderEventDecoder.TEMPLATE_ID
                        && Messages.wrapDecoder(orderEvent, events, offset).orderId() == filter.orderId());
    }

    private void addEvents(Row row) {
        DirectBuffer events = row.bytes();
        long sequence = EventRuns.getFirstSequence(row) - 1;
        for (int offset = 0; offset < events.capacity(); offset = MessageList.getNextItemOffset(events, offset)) {
            if (++sequence >= filter.fromId() && isEventSelected(events, offset + MessageList.LENGTH_BYTES)) {
                page.addMessage(
                        row.key().withOrder(sequence, 0),
                        new UnsafeBuffer(
                                events,
                                offset + MessageList.LENGTH_BYTES,
                                MessageList.getMessageLength(events, offset)));
            }
        }
    }

    /** Returns the candles that start in the query's period, each with all of its trades. */
    private void readCandles() {
        int minutes = filter.getMinutes();
        long minTimeMs = Math.max(fromTimeMs, expiryTimeMs);
        var periods = new LinkedHashMap<RowKey, Candle>();
        page.scanRange(
                Table.CANDLES,
                CandleSeries.replaceMinutes(filter.interval(), filter.getStoredMinutes()),
                List.of(filter.marketId()),
                minTimeMs == 0 ? 0 : computePeriodEndMs(minTimeMs - 1) + 1,
                computePeriodEndMs(filter.toTimeMs()),
                row -> {
                    long timeMs = row.key().major();
                    RowKey key = row.key()
                            .withOrder(
                                    filter.isDescending()
                                            ? computePeriodEndMs(timeMs)
                                            : Candle.computeStartTimeMs(timeMs, minutes),
                                    0);
                    periods.merge(key, Candle.decodeRow(row.bytes(), 0), Candle::mergeCandle);
                    if (periods.size() > filter.maxCount()) {
                        page.endPage(key);
                    }
                });
        if (page.hasEnded()) {
            page.endPage(periods.pollLastEntry().getKey());
        }
        periods.forEach((key, candle) -> page.addMessage(
                key, RowMessages.encodeCandle(candle, Candle.computeStartTimeMs(key.major(), minutes))));
    }

    private long computePeriodEndMs(long timeMs) {
        return Candle.computeStartTimeMs(Math.min(timeMs, Long.MAX_VALUE / 2), filter.getMinutes())
                + TimeUnit.MINUTES.toMillis(filter.getMinutes())
                - 1;
    }

    private void scanCashChanges(List<CashClass> classes, Consumer<Row> visitor) {
        List<Integer> partitions = classes.stream()
                .map(each -> each.getPartition(filter.marketId()))
                .toList();
        scanPeriod(Table.CASH_CHANGES, filter.accountId(), partitions, visitor);
        isCursorForeign = filter.cursorMajor() != 0 && !hasCursorRow(partitions);
    }

    /**
     * Archives give the rows of a millisecond the same ordinals, except at the end of a gap and for imported fills. Neither
     * need be a gap for the account, so only a cursor that names no stored row reveals the difference.
     */
    private boolean hasCursorRow(List<Integer> partitions) {
        long ordinal = filter.cursorMinor()
                - (filter.kind() == HistoryKind.LEDGER ? filter.cursorMinor() % HistoryWriter.ORDINAL_STEP : 0);
        var key = new RowKey(Table.CASH_CHANGES, filter.accountId(), 0, filter.cursorMajor(), ordinal);
        return partitions.stream()
                .anyMatch(
                        partition -> view.findRow(key.withPartition(partition)).isPresent());
    }

    private void scanPublicRows(Table table, Consumer<Row> visitor) {
        scanPeriod(
                table,
                RowKey.PUBLIC,
                filter.marketId() != 0 ? List.of(filter.marketId()) : view.listPartitions(table, RowKey.PUBLIC),
                visitor);
    }

    private void scanPeriod(Table table, int owner, List<Integer> partitions, Consumer<Row> visitor) {
        page.scanRange(table, owner, partitions, Math.max(fromTimeMs, expiryTimeMs), filter.toTimeMs(), visitor);
    }
}
