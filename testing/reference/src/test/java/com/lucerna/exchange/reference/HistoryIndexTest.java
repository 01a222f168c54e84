package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.lucerna.exchange.archive.history.IndexSaver;
import com.lucerna.exchange.archive.index.IndexView;
import com.lucerna.exchange.archive.index.Row;
import com.lucerna.exchange.archive.index.RowBatch;
import com.lucerna.exchange.archive.index.RowKey;
import com.lucerna.exchange.archive.index.Table;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.history.AccountEvent;
import com.lucerna.exchange.client.history.AuditedTrade;
import com.lucerna.exchange.client.history.HistoryPage;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.client.history.LedgerEntry;
import com.lucerna.exchange.client.history.PublicTrade;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Candle;
import com.lucerna.exchange.protocol.CandleSeries;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.HistoryKind;
import com.lucerna.exchange.protocol.sbe.LedgerKind;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.reference.ArchivedHistory.PriceSample;
import com.lucerna.exchange.replication.state.LogEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares an archive's history with the reference engine's events and balances, on seeded random histories. */
final class HistoryIndexTest {
    private static final int BATCH_COUNT = 400;

    @TempDir
    Path directory;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("seedCount", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesTheEventsAndTheCashAcrossARestartAndARebuild(long seed) throws IOException {
        try (var history = new ArchivedHistory(directory, seed, BATCH_COUNT)) {
            history.archiveEntries(0, 150);
            history.restartIndexer();
            history.archiveEntries(150, history.getEntryCount());
            checkWholeHistory(history);
            history.store.resetRows();
            history.restartIndexer();
            checkWholeHistory(history);
        }
    }

    @Test
    void rebuildsAnIndexOfAnotherHistory() throws IOException {
        try (var abandoned = new ArchivedHistory(directory, 1, BATCH_COUNT)) {
            abandoned.archiveEntries(0, 200);
        }
        try (var history = new ArchivedHistory(directory, 2, BATCH_COUNT)) {
            history.archiveEntries(0, history.getEntryCount());
            checkWholeHistory(history);
        }
    }

    @Test
    void dropsTheRowsOfAbandonedEntriesThatAHoleFollows() throws IOException {
        try (var history = new ArchivedHistory(directory, 3, BATCH_COUNT)) {
            history.archiveEntries(0, 250);
            history.writer.truncateLog(151);
            history.archiveEntries(300, history.getEntryCount());

            HistoryPage<PublicTrade> page = history.readPage(0, HistoryQuery.TRADES);
            assertThat(page.gaps()).singleElement().satisfies(gap -> {
                assertThat(gap.fromTimeMs()).isLessThanOrEqualTo(history.getTimeMs(150));
                assertThat(gap.toTimeMs()).isEqualTo(history.getTimeMs(300));
            });
        }
    }

    @Test
    void keepsTheRowsBeforeAnEntryWithOtherOutputs() throws IOException {
        try (var history = new ArchivedHistory(directory, 3, BATCH_COUNT)) {
            int failingPosition = history.fillsByPosition.floorKey(200L).intValue();
            int precedingPosition =
                    history.fillsByPosition.lowerKey((long) failingPosition).intValue();
            byte[] failingEntry = history.getEntry(failingPosition).copyBytes();
            LogEntry.putExpectedHashPrefix(new UnsafeBuffer(failingEntry), 0, 1);
            history.statePositions.add(0L);
            for (int position = 1; position < failingPosition; position++) {
                history.writer.appendEntry(history.getEntry(position));
            }
            history.writer.appendEntry(LogEntry.fromBytes(failingEntry));

            history.indexer.doWork();

            assertThat(history.indexer.findAlarm().orElseThrow()).contains("differs");
            assertThat(history.indexer.hasRowsAfter(precedingPosition - 1, history.getTimeMs(precedingPosition - 1)))
                    .isTrue();
            assertThat(history.indexer.hasRowsAfter(failingPosition - 1, history.getTimeMs(failingPosition - 1)))
                    .isFalse();
        }
    }

    @Test
    void repeatsAFailedWriteJustBeforeAHole() throws IOException {
        List<List<HistoryPage.Gap>> gaps = new ArrayList<>();
        for (int failingWriteCount : List.of(0, 1)) {
            try (var history = new ArchivedHistory(directory.resolve("failing-" + failingWriteCount), 3, BATCH_COUNT)) {
                history.archiveEntries(0, 100);
                history.statePositions.add(300L);
                for (int position : IntStream.concat(IntStream.rangeClosed(101, 120), IntStream.of(301))
                        .toArray()) {
                    history.writer.appendEntry(history.getEntry(position));
                }
                history.failingWriteCount = failingWriteCount;
                history.isAlarmExpected = true;
                history.indexer.doWork();
                assertThat(history.failingWriteCount).isZero();

                history.skipRetryDelay();
                history.appendEntries(301, history.getEntryCount());
                gaps.add(history.readPage(0, HistoryQuery.TRADES).gaps());
            }
        }

        assertThat(gaps.getLast()).hasSize(1).isEqualTo(gaps.getFirst());
    }

    @Test
    void reportsALateStartAndAHoleAndReopensEachLedger() throws IOException {
        try (var history = new ArchivedHistory(directory, 3, BATCH_COUNT)) {
            history.archiveEntries(100, 200);
            history.archiveEntries(300, history.getEntryCount());
            List<HistoryPage.Gap> gaps =
                    history.readPage(0, HistoryQuery.TRADES).gaps();
            assertThat(gaps)
                    .extracting(HistoryPage.Gap::toTimeMs)
                    .containsExactly(history.getTimeMs(100), history.getTimeMs(300));
            assertThat(gaps.getFirst().fromTimeMs()).isZero();
            assertThat(gaps.getLast().fromTimeMs()).isBetween(history.getTimeMs(190), history.getTimeMs(200));
            for (int accountId : history.listAccountIds()) {
                checkLedger(history, accountId);
                boolean isComplete =
                        history.readRows(accountId, HistoryQuery.EVENTS).equals(history.getEvents(accountId));
                assertThat(history.readPage(accountId, HistoryQuery.FILLS)
                                .gaps()
                                .isEmpty())
                        .isEqualTo(isComplete && accountId > Limits.FEE_ACCOUNT_ID);
                assertThat(history.readPage(
                                        accountId,
                                        HistoryQuery.FILLS.withPeriod(history.getTimeMs(300) + 1, Long.MAX_VALUE))
                                .gaps())
                        .isEmpty();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 3, 5})
    void answersForEachOrderExactlyOrReportsAGap(long seed) throws IOException {
        try (var whole = new ArchivedHistory(directory.resolve("whole"), seed, BATCH_COUNT);
                var partial = new ArchivedHistory(directory.resolve("partial"), seed, BATCH_COUNT)) {
            whole.archiveEntries(0, whole.getEntryCount());
            for (int position = 60; position < 300; position += 30) {
                partial.archiveEntries(position, position + 15);
            }
            partial.archiveEntries(300, partial.getEntryCount());
            for (int accountId : whole.listAccountIds()) {
                for (OrderState expected : whole.readRows(accountId, HistoryQuery.ORDERS)) {
                    for (HistoryQuery<?> kind : List.of(HistoryQuery.ORDERS, HistoryQuery.FILLS)) {
                        HistoryQuery<?> query = kind.withOrderId(expected.orderId());
                        if (partial.readPage(accountId, query).gaps().isEmpty()) {
                            assertThat(partial.readRows(accountId, query)).isEqualTo(whole.readRows(accountId, query));
                        }
                    }
                    for (OrderState order :
                            partial.readRows(accountId, HistoryQuery.ORDERS.withOrderId(expected.orderId()))) {
                        assertThat(order.createTimeMs()).isIn(0L, expected.createTimeMs());
                        assertThat(partial.readRows(
                                        accountId,
                                        HistoryQuery.ORDERS
                                                .withClientOrderId(order.clientOrderId())
                                                .withOrderId(order.orderId())))
                                .containsExactly(order);
                    }
                }
            }
        }
    }

    @Test
    void rebuildsTheHistoryUnderRulesThatTheReleaseNoLongerRuns() throws IOException {
        // Each release starts its rules 100 entries later, and cannot load a state from before the previous rules.
        for (int release = 0; release < 4; release++) {
            IoUtil.delete(directory.resolve("index").toFile(), false);
            try (var history = new ArchivedHistory(directory, 3, BATCH_COUNT, release)) {
                int firstPosition = 100 * release;
                history.statePositions.add(Math.max(0L, firstPosition - 90));
                history.appendEntries(firstPosition, firstPosition + 20);
                var snapshot =
                        new IndexSaver.SnapshotPoint(firstPosition + 10, history.getTimeMs(firstPosition + 10), true);
                new IndexSaver(history.store, () -> List.of(snapshot), () -> 0).saveIfDue();
                history.appendEntries(firstPosition + 20, release < 3 ? firstPosition + 100 : history.getEntryCount());
                history.writer.startSync();
                assertThat(directory.resolve("checkpoints").toFile().list()).hasSize(Math.min(2, release + 1));
                if (release == 3) {
                    checkWholeHistory(history);
                    history.store.resetRows();
                    history.restartIndexer();
                    checkWholeHistory(history);
                    new IndexSaver(history.store, () -> List.of(snapshot), () -> snapshot.timeMs() + 1).saveIfDue();
                    assertThat(directory.resolve("checkpoints")).isEmptyDirectory();
                }
            }
        }
    }

    @Test
    void showsNoOrderAsOpenThatAMassCancelHasVoided() throws IOException {
        int delayedCount = 0;
        for (long seed = 1; seed <= 3; seed++) {
            try (var history = new ArchivedHistory(directory.resolve("seed-" + seed), seed, BATCH_COUNT)) {
                history.statePositions.add(0L);
                for (int position = 1; position <= history.getEntryCount(); position++) {
                    history.appendEntries(position - 1, position);
                    for (Map.Entry<Integer, Long> expected :
                            history.getOpenOrderCounts(position).entrySet()) {
                        long openCount =
                                history
                                        .readPage(expected.getKey(), HistoryQuery.ORDERS.withPageSize(1000))
                                        .rows()
                                        .stream()
                                        .filter(order -> order.status() != OrderStatus.FILLED
                                                && order.status() != OrderStatus.CANCELLED)
                                        .count();
                        assertThat(history.indexer.getIndexedState().isCurrent(HistoryKind.ORDERS, expected.getKey()))
                                .isEqualTo(openCount == expected.getValue());
                        delayedCount += openCount == expected.getValue() ? 0 : 1;
                    }
                }
            }
        }
        assertThat(delayedCount).isPositive();
    }

    @Test
    void reportsADamagedSegmentAsAGapAndContinuesAtTheNextSnapshot() throws IOException {
        try (var history = new ArchivedHistory(directory, 3, BATCH_COUNT)) {
            history.archiveEntries(0, 100);
            history.writer.startSync();
            Files.write(directory.resolve("log-3/open.log"), new byte[8], StandardOpenOption.WRITE);
            history.archiveEntries(150, history.getEntryCount());
            history.isAlarmExpected = true;
            history.store.resetRows();
            history.restartIndexer();
            assertThat(history.indexer.findAlarm().orElseThrow()).contains("is damaged");
            assertThat(history.readPage(0, HistoryQuery.TRADES).gaps())
                    .containsExactly(new HistoryPage.Gap(0, history.getTimeMs(150)));
            history.listAccountIds().forEach(accountId -> checkLedger(history, accountId));
        }
    }

    @ParameterizedTest(name = "isGapInIndexCheckpoint={0}")
    @ValueSource(booleans = {false, true})
    void coversAHoleThatIsFilledLater(boolean isGapInIndexCheckpoint) throws IOException {
        try (var history = new ArchivedHistory(directory, 3, BATCH_COUNT, RulesVersion.CURRENT - 1)) {
            history.archiveEntries(0, 100);
            history.archiveEntries(200, history.getEntryCount());
            history.writer.startSync();
            history.store.flushRows();
            if (isGapInIndexCheckpoint) {
                history.store.saveCheckpoint(history.getTimeMs(200));
            }
        }
        try (var history = new ArchivedHistory(directory, 3, BATCH_COUNT)) {
            history.statePositions.addAll(List.of(0L, 200L));
            history.restartIndexer();
            assertThat(history.readPage(0, HistoryQuery.TRADES).gaps()).hasSize(1);

            history.fillHole(100, 200);

            checkWholeHistory(history);
        }
    }

    @Test
    void closesAHoleThatATruncationOfTheLogRemoves() throws IOException {
        try (var history = new ArchivedHistory(directory, 3, BATCH_COUNT)) {
            history.archiveEntries(0, 100);
            history.writer.appendEntry(history.getEntry(200));
            history.indexer.doWork();
            history.writer.truncateLog(90);
            history.appendEntries(89, history.getEntryCount());
            checkWholeHistory(history);
        }
    }

    /** After the interruption, the log continues at {@code nextPosition}: without a hole, or after the same or another one. */
    @ParameterizedTest
    @ValueSource(ints = {100, 150, 200, 250})
    void keepsOnlyTheValidRowsOfAnInterruptedGap(int nextPosition) throws IOException {
        try (var history = new ArchivedHistory(directory, 3, BATCH_COUNT)) {
            history.archiveEntries(0, 100);
            var markerKey = new RowKey(Table.IMPORTED_FILES, 0, 0, 1, 1);
            var gap = new Row(new RowKey(Table.GAPS, RowKey.PUBLIC, 0, history.getTimeMs(200), 200), 1);
            history.store.writeRows(new RowBatch(List.of(gap, new Row(markerKey, 0))));
            history.restartIndexer();

            history.archiveEntries(nextPosition, history.getEntryCount());

            assertThat(history.readPage(0, HistoryQuery.TRADES).gaps())
                    .extracting(HistoryPage.Gap::toTimeMs)
                    .isEqualTo(nextPosition == 100 ? List.of() : List.of(history.getTimeMs(nextPosition)));
            history.listAccountIds().forEach(accountId -> checkLedger(history, accountId));
            try (IndexView view = history.store.openView()) {
                assertThat(view.findRow(markerKey).isPresent())
                        .as("the index was kept")
                        .isEqualTo(nextPosition == 200);
            }
        }
    }

    @Test
    void reportsExpiredRowsAsAGapAlsoAfterTheRetentionGrows() throws IOException {
        try (var history = new ArchivedHistory(directory, 3, BATCH_COUNT)) {
            long expiryTimeMs = history.getTimeMs(200);
            history.expiryTimeMs = expiryTimeMs;
            history.archiveEntries(0, history.getEntryCount());
            history.expiryTimeMs = 0;
            HistoryPage<PublicTrade> page = history.readPage(0, HistoryQuery.TRADES);
            assertThat(page.gaps()).containsExactly(new HistoryPage.Gap(0, expiryTimeMs - 1, /* isExpired= */ true));
            assertThat(page.rows()).isNotEmpty().allMatch(trade -> trade.timeMs() >= expiryTimeMs);
        }
    }

    @Test
    void clockThatWasAheadHidesNoLaterRow() throws IOException {
        try (var history = new ArchivedHistory(directory, 3, BATCH_COUNT)) {
            history.expiryTimeMs = history.getTimeMs(200) + TimeUnit.DAYS.toMillis(335);
            history.archiveEntries(0, 200);
            history.expiryTimeMs = 0;
            history.restartIndexer();
            history.archiveEntries(200, history.getEntryCount());

            HistoryPage<PublicTrade> page = history.readPage(0, HistoryQuery.TRADES);
            assertThat(page.rows()).isNotEmpty();
            assertThat(page.gaps()).singleElement().matches(gap -> gap.toTimeMs() <= history.getTimeMs(200));
        }
    }

    private static void checkOrderUpdates(ArchivedHistory history, int accountId) {
        selectEvents(history, accountId, AccountEvent.OrderUpdate.class).stream()
                .collect(Collectors.groupingBy(AccountEvent.OrderUpdate::orderId))
                .forEach((orderId, updates) -> {
                    HistoryQuery<AccountEvent> query = HistoryQuery.EVENTS
                            .withMarket(
                                    orderId % 2 == 0 ? 0 : updates.getFirst().marketId())
                            .withOrderId(orderId);
                    assertThat(history.readRows(accountId, query)).isEqualTo(updates);
                });
    }

    private static void checkWholeHistory(ArchivedHistory history) {
        List<List<Long>> expectedParties = new ArrayList<>();
        for (int accountId : history.listAccountIds()) {
            assertThat(history.readRows(accountId, HistoryQuery.EVENTS)).isEqualTo(history.getEvents(accountId));
            assertThat(history.readPage(accountId, HistoryQuery.LEDGER).gaps()).isEmpty();
            List<AccountEvent.Fill> fills = selectEvents(history, accountId, AccountEvent.Fill.class);
            checkFills(history, accountId, fills);
            checkOrders(history, accountId);
            checkOrderUpdates(history, accountId);
            assertThat(history.readRows(accountId, HistoryQuery.ORDERS.withTrigger()))
                    .isEqualTo(history.readRows(accountId, HistoryQuery.ORDERS).stream()
                            .filter(order -> order.triggerPriceTicks() != 0)
                            .toList());
            checkLedger(history, accountId);
            fills.forEach(
                    fill -> expectedParties.add(List.of(fill.tradeId(), (long) accountId, fill.orderId(), fill.fee())));
        }
        List<AuditedTrade> trades = history.readBothWays(0, HistoryQuery.AUDITED_TRADES);
        assertThat(trades.stream()
                        .flatMap(each -> Stream.of(
                                List.of(
                                        each.trade().tradeId(),
                                        (long) each.makerAccountId(),
                                        each.trade().makerOrderId(),
                                        each.makerFee()),
                                List.of(
                                        each.trade().tradeId(),
                                        (long) each.takerAccountId(),
                                        each.trade().takerOrderId(),
                                        each.takerFee()))))
                .containsExactlyInAnyOrderElementsOf(expectedParties);
        assertThat(history.readBothWays(0, HistoryQuery.TRADES))
                .isEqualTo(trades.stream().map(AuditedTrade::trade).toList());
        for (int minutes : List.of(1, 5, 120, 10_080)) {
            checkCandles(
                    history,
                    trades.stream()
                            .map(AuditedTrade::trade)
                            .filter(trade -> trade.marketId() == 1 && trade.kind() != FillKind.DELEVERAGE)
                            .toList(),
                    minutes);
            checkSamples(history, CandleSeries.MARK_PRICE, minutes, PriceSample::markTicks);
            checkSamples(history, CandleSeries.INDEX_PRICE, minutes, PriceSample::indexTicks);
            checkSamples(history, CandleSeries.OPEN_INTEREST, minutes, PriceSample::openInterestLots);
            checkSamples(
                    history,
                    CandleSeries.PREMIUM,
                    minutes,
                    sample -> (sample.markTicks() - sample.indexTicks()) * 1_000_000_000 / sample.indexTicks());
        }
    }

    private static void checkFills(ArchivedHistory history, int accountId, List<AccountEvent.Fill> fills) {
        assertThat(history.readBothWays(accountId, HistoryQuery.FILLS)).isEqualTo(fills);
        if (fills.isEmpty()) {
            return;
        }
        AccountEvent.Fill middle = fills.get(fills.size() / 2);
        Map<HistoryQuery<AccountEvent.Fill>, Predicate<AccountEvent.Fill>> filters = Map.of(
                HistoryQuery.FILLS.withMarket(middle.marketId()).withFirstId(middle.tradeId()),
                        fill -> fill.marketId() == middle.marketId() && fill.tradeId() >= middle.tradeId(),
                HistoryQuery.FILLS.withPeriod(middle.timeMs(), middle.timeMs()),
                        fill -> fill.timeMs() == middle.timeMs(),
                HistoryQuery.FILLS.withOrderId(middle.orderId()),
                        fill -> middle.orderId() == 0 || fill.orderId() == middle.orderId(),
                HistoryQuery.FILLS.withFillKinds(Set.of(FillKind.LIQUIDATION, FillKind.MAKER)),
                        fill -> fill.kind() == FillKind.LIQUIDATION || fill.kind() == FillKind.MAKER);
        filters.forEach((query, filter) -> assertThat(history.readBothWays(accountId, query))
                .isEqualTo(fills.stream().filter(filter).toList()));
    }

    private static void checkOrders(ArchivedHistory history, int accountId) {
        Map<Long, AccountEvent.OrderUpdate> lastUpdates = new TreeMap<>();
        selectEvents(history, accountId, AccountEvent.OrderUpdate.class)
                .forEach(update -> lastUpdates.put(update.orderId(), update));
        List<OrderState> orders = history.readBothWays(accountId, HistoryQuery.ORDERS);
        assertThat(orders.stream()
                        .map(order -> tuple(
                                order.orderId(),
                                order.clientOrderId(),
                                order.status(),
                                order.priceTicks(),
                                order.filledLots())))
                .isEqualTo(lastUpdates.values().stream()
                        .map(order -> tuple(
                                order.orderId(),
                                order.clientOrderId(),
                                order.status(),
                                order.priceTicks(),
                                order.filledLots()))
                        .toList());
        for (OrderState order : orders) {
            assertThat(history.readRows(
                            accountId,
                            HistoryQuery.ORDERS
                                    .withOrderId(order.orderId())
                                    .withPeriod(order.createTimeMs(), order.createTimeMs())))
                    .containsExactly(order);
            if (!order.clientOrderId().isEmpty()) {
                assertThat(history.readRows(accountId, HistoryQuery.ORDERS.withClientOrderId(order.clientOrderId())))
                        .isEqualTo(orders.stream()
                                .filter(other -> other.clientOrderId().equals(order.clientOrderId()))
                                .toList());
            }
        }
    }

    private static void checkLedger(ArchivedHistory history, int accountId) {
        List<LedgerEntry> entries = history.readBothWays(accountId, HistoryQuery.LEDGER);
        long cash = 0;
        for (LedgerEntry entry : entries) {
            cash = entry.kind() == LedgerKind.OPENING_BALANCE ? entry.cash() : cash + entry.amount();
            assertThat(entry.cash()).as("%s of accountId=%d", entry, accountId).isEqualTo(cash);
        }
        assertThat(cash).as("the cash of accountId=%d", accountId).isEqualTo(history.getCash(accountId));
        Set<LedgerKind> kinds = Set.of(LedgerKind.FUNDING, LedgerKind.REALIZED_PNL, LedgerKind.DEPOSIT);
        assertThat(history.readBothWays(accountId, HistoryQuery.LEDGER.withLedgerKinds(kinds)))
                .isEqualTo(entries.stream()
                        .filter(entry -> kinds.contains(entry.kind()))
                        .toList());
    }

    private static void checkSamples(
            ArchivedHistory history, CandleSeries series, int minutes, ToLongFunction<PriceSample> valueGetter) {
        Map<Long, Candle> expected = new TreeMap<>();
        int marketId = history.priceSamples.getLast().marketId();
        for (PriceSample sample : history.priceSamples.stream()
                .filter(each -> each.marketId() == marketId)
                .toList()) {
            long startMs = Candle.computeStartTimeMs(sample.timeMs(), minutes);
            expected.merge(startMs, Candle.ofSample(startMs, valueGetter.applyAsLong(sample)), Candle::mergeCandle);
        }
        assertThat(history.readBothWays(0, HistoryQuery.createCandleQuery(marketId, series, minutes)))
                .as("series=%s", series)
                .isNotEmpty()
                .containsExactlyElementsOf(expected.values());
    }

    private static void checkCandles(ArchivedHistory history, List<PublicTrade> trades, int minutes) {
        List<Candle> candles = history.readBothWays(0, HistoryQuery.createCandleQuery(1, minutes));
        assertThat(candles.stream().mapToLong(Candle::tradeCount).sum()).isEqualTo(trades.size());
        for (Candle candle : candles) {
            List<PublicTrade> included = trades.stream()
                    .filter(trade -> Math.floorDiv(trade.timeMs() - candle.startTimeMs(), minutes * 60_000L) == 0)
                    .toList();
            assertThat(List.of(candle.firstTradeId(), candle.lastTradeId()))
                    .containsExactly(
                            included.getFirst().tradeId(), included.getLast().tradeId());
            List<Long> prices = included.stream().map(PublicTrade::priceTicks).toList();
            assertThat(List.of(
                            candle.openTicks(),
                            candle.highTicks(),
                            candle.lowTicks(),
                            candle.closeTicks(),
                            candle.lots()))
                    .containsExactly(
                            prices.getFirst(),
                            Collections.max(prices),
                            Collections.min(prices),
                            prices.getLast(),
                            included.stream().mapToLong(PublicTrade::lots).sum());
        }
    }

    private static <T> List<T> selectEvents(ArchivedHistory history, int accountId, Class<T> type) {
        return history.getEvents(accountId).stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }
}
