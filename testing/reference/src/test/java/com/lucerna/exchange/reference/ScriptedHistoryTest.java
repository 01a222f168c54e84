package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.archive.index.IndexStore;
import com.lucerna.exchange.archive.index.IndexView;
import com.lucerna.exchange.archive.index.Row;
import com.lucerna.exchange.archive.index.RowBatch;
import com.lucerna.exchange.archive.index.RowKey;
import com.lucerna.exchange.archive.index.Table;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.history.HistoryPage;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.client.history.LedgerEntry;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.LedgerKind;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An archive's history of inputs that the random histories do not reach. */
final class ScriptedHistoryTest {
    private static final int TRADER = 2;
    private static final int COUNTERPARTY = 3;

    @TempDir
    Path directory;

    @Test
    void readsAFeeAtTheScanLimitOfAPageInBothDirections() throws IOException {
        try (var history = new ArchivedHistory(directory, RulesVersion.CURRENT, driver -> {
            executeTakerFill(driver);
            // 10,000 maker fills without a fee make the taker fill the first row after the scan limit.
            driver.sendCommand(TRADER, new OrderRequest(1, Side.BUY, 10_000, 10_000).encodeCommand());
            for (int frameIndex = 0; frameIndex < 50; frameIndex++) {
                driver.advanceTime(1_000);
                driver.executeInputs(driver.encodeNextRequests(
                        COUNTERPARTY,
                        Collections.nCopies(200, new OrderRequest(1, Side.SELL, 1, 10_000).encodeCommand())));
            }
        })) {
            history.archiveEntries(0, history.getEntryCount());
            List<LedgerEntry> ledger = history.readRows(TRADER, HistoryQuery.LEDGER);
            assertThat(ledger).extracting(LedgerEntry::kind).containsExactly(LedgerKind.DEPOSIT, LedgerKind.FEE);

            assertThat(history.readRows(TRADER, HistoryQuery.LEDGER.withNewestFirst()))
                    .as("the ledger, newest first")
                    .isEqualTo(ledger.reversed());
        }
    }

    @Test
    void rebuildsTheNotionalOfAnOrderFilledUnderRulesVersion2() throws IOException {
        try (var history = new ArchivedHistory(directory, RulesVersion.V2, ScriptedHistoryTest::executeTakerFill)) {
            history.recordHandoff(RulesVersion.V3);
            history.archiveEntries(0, history.getEntryCount() - 4);
            history.appendEntries(history.getEntryCount() - 4, history.getEntryCount());
            assertThat(history.readRows(TRADER, HistoryQuery.ORDERS))
                    .extracting(OrderState::filledNotional)
                    .containsExactly(500_000_000L);

            history.store.resetRows();
            history.restartIndexer();

            List<OrderState> orders = history.readRows(TRADER, HistoryQuery.ORDERS);
            assertThat(orders).extracting(OrderState::filledLots).containsExactly(5L);
            assertThat(orders.getFirst().filledNotional())
                    .as("filledNotional after the rebuild")
                    .isEqualTo(500_000_000L);
        }
    }

    @Test
    void reportsOnlyTheHolesThatHideAnEventOfTheQuery() throws IOException {
        try (var history = new ArchivedHistory(directory, RulesVersion.CURRENT, driver -> {
            executeTakerFill(driver);
            IntStream.range(0, 6).forEach(_ -> driver.advanceTime(10));
        })) {
            // All events are in the first hole.
            int lastPosition = history.getEntryCount();
            history.archiveEntries(0, 1);
            history.archiveEntries(lastPosition - 5, lastPosition - 4);
            history.archiveEntries(lastPosition - 2, lastPosition);
            long lastSequence = history.getEvents(TRADER).getLast().sequence();

            assertThat(history.readPage(TRADER, HistoryQuery.TRADES).gaps()).hasSize(2);
            assertThat(history.readPage(TRADER, HistoryQuery.LEDGER).gaps())
                    .extracting(HistoryPage.Gap::toTimeMs)
                    .containsExactly(history.getTimeMs(lastPosition - 5));
            assertThat(history.readPage(TRADER, HistoryQuery.EVENTS.withFirstId(lastSequence))
                            .gaps())
                    .hasSize(1);
            assertThat(history.readPage(TRADER, HistoryQuery.EVENTS.withFirstId(lastSequence + 1))
                            .gaps())
                    .isEmpty();
        }
    }

    @Test
    void reportsExpiryOnlyToAQueryForExpiredEvents() throws IOException {
        try (var history = new ArchivedHistory(directory, RulesVersion.CURRENT, driver -> {
            executeTakerFill(driver);
            driver.advanceTime(10);
            driver.sendCommand(TRADER, new OrderRequest(1, Side.BUY, 1, 10_000).encodeCommand());
        })) {
            int lastPosition = history.getEntryCount();
            history.archiveEntries(0, lastPosition - 1);
            history.appendEntries(lastPosition - 1, lastPosition);
            history.expiryTimeMs = history.getTimeMs(lastPosition);
            long lastSequence = history.getEvents(TRADER).getLast().sequence();

            assertThat(history.readPage(TRADER, HistoryQuery.EVENTS.withFirstId(lastSequence - 1))
                            .gaps())
                    .hasSize(1);
            assertThat(history.readPage(TRADER, HistoryQuery.EVENTS.withFirstId(lastSequence))
                            .gaps())
                    .isEmpty();
        }
    }

    @Test
    void findsARecentlyFilledOrderAfterTheRowsOfItsPlacementHaveExpired() throws IOException {
        try (var history = new ArchivedHistory(directory, RulesVersion.CURRENT, driver -> {
            executeTakerFill(driver);
            var bid = new OrderRequest(1, Side.BUY, 1, 10_000);
            bid.clientOrderId = "old-bid";
            driver.sendCommand(TRADER, bid.encodeCommand());
            driver.advanceTime(IndexStore.RETENTION_MARGIN_MS + 1);
            driver.sendCommand(TRADER, Commands.encodePriceReport(Map.of(1, 10_000L)));
            driver.sendCommand(COUNTERPARTY, new OrderRequest(1, Side.SELL, 1, 10_000).encodeCommand());
        })) {
            int fillPosition = history.getEntryCount();
            history.archiveEntries(0, fillPosition - 1);
            // A compaction deletes the expired rows while the indexer runs.
            history.expiryTimeMs = history.getTimeMs(fillPosition);
            history.store.resetRows();
            history.appendEntries(fillPosition - 1, fillPosition);

            assertThat(history.readRows(TRADER, HistoryQuery.ORDERS.withClientOrderId("old-bid")))
                    .extracting(OrderState::filledLots)
                    .containsExactly(1L);
            HistoryPage<OrderState> beforePlacement =
                    history.readPage(TRADER, HistoryQuery.ORDERS.withPeriod(0, history.getTimeMs(1) - 1));
            assertThat(beforePlacement.rows()).isEmpty();
            assertThat(beforePlacement.gaps()).hasSize(1);
        }
    }

    @Test
    void reportsNoGapBeforeTheFirstEntryHasExpired() throws IOException {
        try (var history =
                new ArchivedHistory(directory, RulesVersion.CURRENT, ScriptedHistoryTest::executeTakerFill)) {
            history.archiveEntries(0, history.getEntryCount());
            assertThat(history.readPage(TRADER, HistoryQuery.FILLS).gaps()).isEmpty();

            history.expiryTimeMs = history.getTimeMs(1) - 1;

            assertThat(history.readPage(TRADER, HistoryQuery.FILLS).gaps())
                    .as("gaps before any expiry")
                    .isEmpty();

            history.restartIndexer();
            assertThat(history.readPage(TRADER, HistoryQuery.FILLS).gaps()).isEmpty();
            history.expiryTimeMs = history.getTimeMs(1) + 1;
            assertThat(history.readPage(TRADER, HistoryQuery.FILLS).gaps())
                    .singleElement()
                    .matches(gap -> gap.isExpired());
        }
    }

    @Test
    void reportsNoGapInCandlesBeforeTheFirstEntryHasExpired() throws IOException {
        try (var history =
                new ArchivedHistory(directory, RulesVersion.CURRENT, ScriptedHistoryTest::executeTakerFill)) {
            history.archiveEntries(0, history.getEntryCount());
            var query = HistoryQuery.createCandleQuery(/* marketId= */ 1, /* intervalMinutes= */ 1);
            assertThat(history.readPage(0, query).gaps()).isEmpty();

            history.expiryTimeMs = history.getTimeMs(1) - Duration.ofDays(365).toMillis();

            assertThat(history.readPage(0, query).rows()).hasSize(1);
            assertThat(history.readPage(0, query).gaps())
                    .as("gaps of the candles")
                    .isEmpty();
        }
    }

    @Test
    void reportsNoGapBeforeTheFirstEntryHasExpiredInAnIndexOfAnEarlierRelease() throws IOException {
        try (var history =
                new ArchivedHistory(directory, RulesVersion.CURRENT, ScriptedHistoryTest::executeTakerFill)) {
            history.archiveEntries(0, history.getEntryCount() - 1);
            Row progress;
            try (IndexView view = history.store.openView()) {
                progress = view.findRow(new RowKey(Table.PROGRESS, 0, 0, 0, 0)).orElseThrow();
            }
            history.store.writeRows(new RowBatch(List.of(new Row(
                    progress.key(), progress.number(), new UnsafeBuffer(progress.bytes(), 0, 7 * Long.BYTES)))));
            history.expiryTimeMs = history.getTimeMs(1) - 1;

            history.restartIndexer();
            history.archiveEntries(history.getEntryCount() - 1, history.getEntryCount());

            assertThat(history.readPage(TRADER, HistoryQuery.FILLS).gaps()).isEmpty();
        }
    }

    @Test
    void reportsThePriceAtWhichATrailingStopFired() throws IOException {
        try (var history = new ArchivedHistory(directory, RulesVersion.CURRENT, driver -> {
            executeTakerFill(driver);
            var stop = new OrderRequest(1, Side.SELL, 5, 0);
            stop.isStop = true;
            stop.isMarket = true;
            stop.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
            stop.callbackPpm = 20_000;
            stop.clientOrderId = "trailing";
            driver.sendCommand(TRADER, stop.encodeCommand());
            driver.sendCommand(TRADER, Commands.encodePriceReport(Map.of(1, 10_400L)));
            driver.sendCommand(COUNTERPARTY, new OrderRequest(1, Side.BUY, 5, 10_100).encodeCommand());
            driver.sendCommand(TRADER, Commands.encodePriceReport(Map.of(1, 10_100L)));
            driver.drainPendingWork();
        })) {
            history.archiveEntries(0, history.getEntryCount());
            List<OrderState> stops = history.readRows(TRADER, HistoryQuery.ORDERS.withClientOrderId("trailing"));
            assertThat(stops).extracting(OrderState::filledLots).containsExactly(5L);

            assertThat(stops.getFirst().computeFiringPriceTicks())
                    .as("archived firing price")
                    .isEqualTo(10_192);
        }
    }

    /** The trader buys 5 lots at 100 in a market that has only a taker fee. */
    private static void executeTakerFill(ExchangeDriver driver) {
        var market = new MarketParameters(1);
        market.takerFeePpm = 500;
        driver.createTraders(List.of(TRADER, COUNTERPARTY), 1_000_000_000_000L);
        driver.administerExchange(market.encodeCommand());
        driver.sendCommand(TRADER, Commands.encodePriceReport(Map.of(1, 10_000L)));
        driver.sendCommand(COUNTERPARTY, new OrderRequest(1, Side.SELL, 5, 10_000).encodeCommand());
        driver.sendCommand(TRADER, new OrderRequest(1, Side.BUY, 5, 10_000).encodeCommand());
    }
}
