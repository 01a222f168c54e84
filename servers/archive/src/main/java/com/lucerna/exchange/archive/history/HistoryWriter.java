package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.archive.index.IndexStore;
import com.lucerna.exchange.archive.index.IndexView;
import com.lucerna.exchange.archive.index.Row;
import com.lucerna.exchange.archive.index.RowBatch;
import com.lucerna.exchange.archive.index.RowKey;
import com.lucerna.exchange.archive.index.Table;
import com.lucerna.exchange.protocol.Candle;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.AuditedTradeRowEncoder;
import com.lucerna.exchange.protocol.sbe.BalanceEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FundingEventDecoder;
import com.lucerna.exchange.protocol.sbe.LedgerKind;
import com.lucerna.exchange.protocol.sbe.LedgerRowEncoder;
import com.lucerna.exchange.protocol.sbe.MarginEventDecoder;
import com.lucerna.exchange.protocol.sbe.MarginReason;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.PriceEventDecoder;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import com.lucerna.exchange.replication.state.ClusterState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Turns output records into rows of the index. One thread at a time calls it. */
final class HistoryWriter {
    /** A fill yields two ledger rows, which take its ordinal and the next. */
    static final int ORDINAL_STEP = 2;

    /** Bounds the heap that the rows of a gap take, whatever the number of accounts. */
    private static final int MAX_GAP_ROWS_PER_BATCH = 20_000;

    private final IndexStore store;
    private final LongSupplier expiryTimeSupplier;
    private final List<Row> rows = new ArrayList<>();
    private final EventRuns eventRuns = new EventRuns(rows);
    private final OrderTimes orderTimes = new OrderTimes();
    private final CandleWriter candleWriter;
    private final long samplesFromMs;
    private final PriceEventDecoder prices = new PriceEventDecoder();
    private final Map<Integer, Long> lastTradeTimesMs = new HashMap<>();
    private final OrderEventDecoder order = new OrderEventDecoder();
    private final FillEventDecoder fill = new FillEventDecoder();
    private final BalanceEventDecoder balance = new BalanceEventDecoder();
    private final TradeEventDecoder trade = new TradeEventDecoder();

    /** Points at the row of the last {@code TradeEvent}, which the two fills that follow it complete. */
    private final AuditedTradeRowEncoder lastTrade = new AuditedTradeRowEncoder();

    private final byte[] clientOrderId = new byte[256];

    /** The cash of the insurance fund and of the fee account, by account id, after their last ledger row. */
    private final long[] systemCash = new long[2];

    private long position;
    private long timeMs;
    private long hashPrefix;
    private long nextOrdinal;
    private long lastOrderId;
    private long lastOrderTimeMs;
    private long expiryTimeMs;
    private long firstTimeMs;

    /** Continues after {@code progress}, from the state that {@code accounts} reads. */
    HistoryWriter(IndexStore store, IndexProgress progress, AccountReader accounts, LongSupplier expiryTimeSupplier) {
        this.store = store;
        this.expiryTimeSupplier = expiryTimeSupplier;
        position = progress.position();
        timeMs = progress.timeMs();
        hashPrefix = progress.hashPrefix();
        nextOrdinal = progress.nextOrdinal();
        lastOrderId = progress.lastOrderId();
        lastOrderTimeMs = progress.lastOrderTimeMs();
        expiryTimeMs = progress.expiryTimeMs();
        firstTimeMs = progress.firstTimeMs();
        samplesFromMs = progress.samplesFromMs();
        candleWriter = new CandleWriter(accounts.readOpenInterestLots());
        Arrays.setAll(systemCash, accounts::getCash);
    }

    /**
     * Records that the entries up to {@code state} are missing, for each account whose sequence number has moved. The public
     * row is in the first batch and the progress in the last, and a repetition writes the same rows.
     */
    void writeGap(ClusterState state, long stateHashPrefix, AccountReader accounts) {
        long startTimeMs = timeMs;
        advanceTo(state.getPosition(), state.getTimeMs(), stateHashPrefix);
        rows.add(new Row(new RowKey(Table.GAPS, RowKey.PUBLIC, 0, timeMs, position), startTimeMs));
        rows.add(new Row(new RowKey(Table.ID_TIMES, RowKey.PUBLIC, 0, lastOrderId + 1, 0), 0));
        lastOrderId = accounts.getLastOrderId();
        nextOrdinal += GatewayFillImport.ORDINAL_LIMIT;
        // One ordinal for all accounts keeps the later ones independent of where this archive's gap starts.
        long ordinal = takeOrdinal();
        try (IndexView view = store.openView()) {
            for (int accountId = 0; accountId >= 0; accountId = accounts.findAccountId(accountId + 1)) {
                AccountReplyDecoder account = accounts.findAccount(accountId);
                if (account != null && (accountId < systemCash.length || hasMissingEvents(view, account))) {
                    rows.add(new Row(new RowKey(Table.GAPS, accountId, 0, timeMs, position), startTimeMs));
                    addLedgerRow(
                            accountId, 0, LedgerKind.OPENING_BALANCE, account.sequence(), 0, account.cash(), ordinal);
                }
                if (rows.size() >= MAX_GAP_ROWS_PER_BATCH) {
                    store.writeRows(new RowBatch(rows));
                    rows.clear();
                }
            }
        }
        finishRows().run();
    }

    /** Returns the key of the public row of an interrupted {@link #writeGap}. */
    static Optional<RowKey> findUnfinishedGap(IndexStore store) {
        try (IndexView view = store.openView()) {
            long position = IndexProgress.readProgress(view).position();
            return findLastGap(view, RowKey.PUBLIC).map(Row::key).filter(end -> end.minor() > position);
        }
    }

    private static Optional<Row> findLastGap(IndexView view, int owner) {
        return view.findNearestRow(new RowKey(Table.GAPS, owner, 0, Long.MAX_VALUE, 0), true);
    }

    /** The account's last event is either indexed, or in an earlier gap, or in this one. */
    private static boolean hasMissingEvents(IndexView view, AccountReplyDecoder account) {
        return account.sequence() > 0
                && view.findRow(new RowKey(Table.EVENTS, account.accountId(), 0, account.sequence(), 0))
                        .isEmpty()
                && findLastGap(view, account.accountId())
                        .filter(gap -> OpeningBalances.readLastSequence(view, gap) == account.sequence())
                        .isEmpty();
    }

    /** Returns the write of the batch's rows. Another thread may run these writes, in order. */
    Runnable prepareBatch(OutputBatch batch) {
        DirectBuffer outputs = batch.outputs.getBuffer();
        int offset = 0;
        for (OutputBatch.Step step : batch.steps) {
            firstTimeMs = position == 0 ? step.timeMs() : firstTimeMs;
            advanceTo(step.position(), step.timeMs(), step.hashPrefix());
            for (; offset < step.endOffset(); offset += OutputRecord.getRecordLength(outputs, offset)) {
                addRecord(outputs, offset);
            }
            addCollectedCash(Limits.INSURANCE_ACCOUNT_ID, step.insuranceCash());
            addCollectedCash(Limits.FEE_ACCOUNT_ID, step.feeCash());
        }
        batch.marketUnits.forEach((marketId, unit) ->
                rows.add(new Row(new RowKey(Table.MARKET_UNITS, RowKey.PUBLIC, marketId, 0, 0), unit)));
        eventRuns.flushRuns();
        return finishRows();
    }

    private void advanceTo(long newPosition, long newTimeMs, long newHashPrefix) {
        nextOrdinal = newTimeMs == timeMs ? nextOrdinal : 0;
        position = newPosition;
        timeMs = newTimeMs;
        hashPrefix = newHashPrefix;
    }

    private Runnable finishRows() {
        // A wall clock that is ahead cannot have deleted rows that are written later.
        expiryTimeMs = Math.min(Math.max(expiryTimeMs, expiryTimeSupplier.getAsLong()), timeMs + 1);
        rows.add(new IndexProgress(
                        position,
                        timeMs,
                        hashPrefix,
                        nextOrdinal,
                        lastOrderId,
                        lastOrderTimeMs,
                        expiryTimeMs,
                        samplesFromMs,
                        firstTimeMs)
                .encodeRow());
        var batch = new RowBatch(rows);
        rows.clear();
        Map<RowKey, Candle> candles = candleWriter.takeCandles();
        return () -> store.writeRows(batch, new RowBatch(CandleWriter.mergeStoredCandles(store, candles)));
    }

    private void addRecord(DirectBuffer outputs, int offset) {
        int key = OutputRecord.getKey(outputs, offset);
        if (OutputRecord.getRoute(outputs, offset) == OutputRecord.ROUTE_ACCOUNT) {
            eventRuns.addEvent(key, OutputRecord.getSequence(outputs, offset), timeMs, wrapMessage(outputs, offset));
        }
        switch (OutputRecord.getTemplateId(outputs, offset)) {
            case OrderEventDecoder.TEMPLATE_ID -> addOrderRows(key, wrapMessage(outputs, offset));
            case FillEventDecoder.TEMPLATE_ID -> addFillRows(key, wrapMessage(outputs, offset));
            case BalanceEventDecoder.TEMPLATE_ID -> addBalanceRow(key, wrapMessage(outputs, offset));
            case MarginEventDecoder.TEMPLATE_ID -> addMarginRows(key, wrapMessage(outputs, offset));
            case TradeEventDecoder.TEMPLATE_ID -> addTradeRows(key, wrapMessage(outputs, offset));
            case FundingEventDecoder.TEMPLATE_ID ->
                addMarketRow(Table.FUNDING_RATES, key, wrapMessage(outputs, offset));
            case PriceEventDecoder.TEMPLATE_ID ->
                candleWriter.addPrices(Messages.wrapDecoder(prices, wrapMessage(outputs, offset), 0), timeMs);
            default -> {}
        }
    }

    private static DirectBuffer wrapMessage(DirectBuffer outputs, int recordOffset) {
        return new UnsafeBuffer(
                outputs,
                recordOffset + OutputRecord.HEADER_BYTES,
                OutputRecord.getMessageLength(outputs, recordOffset));
    }

    private void addOrderRows(int accountId, DirectBuffer message) {
        long orderId = Messages.wrapDecoder(order, message, 0).orderId();

        boolean isFirstEvent = orderId > lastOrderId;
        if (isFirstEvent) {
            if (timeMs != lastOrderTimeMs) {
                rows.add(new Row(new RowKey(Table.ID_TIMES, RowKey.PUBLIC, 0, orderId, 0), timeMs));
                rows.add(new Row(new RowKey(Table.FIRST_ORDER_IDS, RowKey.PUBLIC, 0, timeMs, 0), orderId));
                orderTimes.addPlacement(orderId, timeMs);
            }
            lastOrderId = orderId;
            lastOrderTimeMs = timeMs;
        }
        long packedTimes = orderTimes.packTimes(orderId, timeMs);
        rows.add(new Row(new RowKey(Table.ORDERS, accountId, order.marketId(), orderId, 0), packedTimes, message));
        // The reference must last for the retention of this event. Only one that this writer added recently does.
        if (order.clientOrderIdLength() > 0 && (isFirstEvent || !OrderTimes.isRecentlyPlaced(packedTimes))) {
            int hash = RowMessages.hashClientOrderId(
                    clientOrderId, order.getClientOrderId(clientOrderId, 0, clientOrderId.length));
            rows.add(new Row(new RowKey(Table.CLIENT_ORDER_IDS, accountId, hash, orderId, 0), order.marketId()));
        }
    }

    private void addFillRows(int accountId, DirectBuffer message) {
        Messages.wrapDecoder(fill, message, 0);
        candleWriter.addFill(fill);
        noteOwnEvent(accountId, fill.realizedPnl() - fill.fee(), fill.cash());
        rows.addAll(CashClass.classifyFill(fill.kind())
                .createRows(accountId, fill.marketId(), timeMs, takeOrdinal(), message));
        if (fill.marketId() != trade.marketId() || fill.tradeId() != trade.sequence()) {
            throw new IllegalStateException("the fill of tradeId=" + fill.tradeId() + " does not follow its trade");
        } else if (fill.side() == trade.takerSide()) {
            lastTrade.takerAccountId(accountId).takerFee(fill.fee());
        } else {
            lastTrade.makerAccountId(accountId).makerFee(fill.fee());
        }
        if (fill.orderId() != 0) {
            rows.add(new Row(new RowKey(Table.ORDER_FILLS, accountId, 0, fill.orderId(), fill.sequence()), 0, message));
        }
    }

    private void addBalanceRow(int accountId, DirectBuffer message) {
        Messages.wrapDecoder(balance, message, 0);
        noteOwnEvent(accountId, balance.amount(), balance.cash());
        addLedgerRow(
                accountId,
                balance.marketId(),
                LedgerKind.valueOf(balance.reason().name()),
                balance.sequence(),
                balance.amount(),
                balance.cash(),
                takeOrdinal());
    }

    private void addMarginRows(int accountId, DirectBuffer message) {
        MarginEventDecoder event = Messages.wrapDecoder(new MarginEventDecoder(), message, 0);
        if (event.reason() == MarginReason.REQUESTED) {
            rows.addAll(CashClass.MARGIN_ADJUSTMENT.createRows(
                    accountId, event.marketId(), timeMs, takeOrdinal(), message));
        }
    }

    private void noteOwnEvent(int accountId, long amount, long cash) {
        if (accountId < systemCash.length) {
            addCollectedCash(accountId, cash - amount);
            systemCash[accountId] = cash;
        }
    }

    /** The two system accounts take the other side of fees, penalties and insurance without events of their own. */
    private void addCollectedCash(int accountId, long cash) {
        if (cash != systemCash[accountId]) {
            addLedgerRow(accountId, 0, LedgerKind.COLLECTED, 0, cash - systemCash[accountId], cash, takeOrdinal());
            systemCash[accountId] = cash;
        }
    }

    private void addLedgerRow(
            int accountId, int marketId, LedgerKind kind, long sequence, long amount, long cash, long ordinal) {
        DirectBuffer message = RowMessages.encodeMessage(
                new LedgerRowEncoder(),
                row -> row.sequence(sequence)
                        .marketId(marketId)
                        .kind(kind)
                        .amount(amount)
                        .cash(cash)
                        .timeMs(timeMs));
        rows.addAll(CashClass.listClasses(kind).getFirst().createRows(accountId, marketId, timeMs, ordinal, message));
    }

    private void addTradeRows(int marketId, DirectBuffer message) {
        Messages.wrapDecoder(trade, message, 0);
        addMarketRow(
                Table.TRADES,
                marketId,
                RowMessages.encodeMessage(lastTrade, row -> row.putTrade(message, 0, message.capacity())));
        if (!Objects.equals(lastTradeTimesMs.put(marketId, timeMs), timeMs)) {
            rows.add(new Row(new RowKey(Table.ID_TIMES, RowKey.PUBLIC, marketId, trade.sequence(), 0), timeMs));
        }
        candleWriter.addTrade(trade, timeMs);
    }

    private void addMarketRow(Table table, int marketId, DirectBuffer message) {
        rows.add(new Row(new RowKey(table, RowKey.PUBLIC, marketId, timeMs, takeOrdinal()), 0, message));
    }

    private long takeOrdinal() {
        nextOrdinal += ORDINAL_STEP;
        return nextOrdinal - ORDINAL_STEP;
    }
}
