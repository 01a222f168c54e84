package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.archive.history.GatewayFillImport;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.history.AccountEvent;
import com.lucerna.exchange.client.history.FundingRate;
import com.lucerna.exchange.client.history.HistoryPage;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.client.history.LedgerEntry;
import com.lucerna.exchange.client.history.PublicTrade;
import com.lucerna.exchange.protocol.HistoryKinds;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.LedgerKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every paging of every query, in either direction and across archives, gives exactly the unpaged rows or names the gap.
 * Each page has a random size, scan limit and archive.
 */
final class HistoryPagingTest {
    private static final int BATCH_COUNT = 400;
    private static final int ROUND_COUNT = 300;

    /** A page must be able to scan the stored candles of one candle. */
    private static final int MIN_CANDLE_SCAN_LIMIT = 65;

    @TempDir
    Path directory;

    private final Random random = new Random(0);
    private final List<ArchivedHistory> archives = new ArrayList<>();
    private int comparedRowCount;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("seedCount", 6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void givesTheUnpagedRowsOrNamesTheGap(long seed) throws IOException {
        random.setSeed(seed);
        try (var whole = new ArchivedHistory(directory.resolve("whole"), seed, BATCH_COUNT);
                var partial = new ArchivedHistory(directory.resolve("partial"), seed, BATCH_COUNT);
                var imported = new ArchivedHistory(directory.resolve("imported"), seed, BATCH_COUNT);
                var expired = new ArchivedHistory(directory.resolve("expired"), seed, BATCH_COUNT)) {
            whole.archiveEntries(0, whole.getEntryCount());
            archiveWithHoles(partial);
            archiveWithHoles(imported);
            GatewayFillImportTest.writeFills(imported, directory.resolve("fill-history"), imported.getEntryCount());
            new GatewayFillImport(directory, List.of(), imported.store).importFiles();
            expired.expiryTimeMs = whole.getTimeMs(100);
            expired.archiveEntries(0, expired.getEntryCount());

            for (int round = 0; round < ROUND_COUNT; round++) {
                archives.clear();
                archives.add(whole);
                for (ArchivedHistory other : List.of(partial, imported, expired)) {
                    if (random.nextInt(3) == 0) {
                        archives.add(other);
                    }
                }
                checkQueries(whole, selectItem(List.copyOf(whole.listAccountIds())));
            }
            assertThat(comparedRowCount).isGreaterThan(1_000);
        }
    }

    private void archiveWithHoles(ArchivedHistory history) throws IOException {
        int position = 0;
        for (; position < 250; position += 2 + random.nextInt(30)) {
            int lastPosition = position + 1 + random.nextInt(40);
            history.archiveEntries(position, lastPosition);
            position = lastPosition;
        }
        history.archiveEntries(position, history.getEntryCount());
    }

    private void checkQueries(ArchivedHistory whole, int accountId) {
        int marketId = 1 + random.nextInt(2);
        List<OrderState> orders = readUnpaged(accountId, HistoryQuery.ORDERS);
        OrderState order = orders.isEmpty() ? null : selectItem(orders);
        long orderId = order == null ? 0 : order.orderId();
        long tradeId = random.nextInt(200);

        checkTimedRows(
                accountId,
                selectVariant(
                        HistoryQuery.LEDGER, HistoryQuery.LEDGER.withLedgerKinds(selectKinds(LedgerKind.values()))),
                LedgerEntry::timeMs);
        checkTimedRows(
                accountId,
                selectVariant(
                        HistoryQuery.FILLS,
                        HistoryQuery.FILLS.withFillKinds(selectKinds(FillKind.values())),
                        HistoryQuery.FILLS.withOrderId(orderId),
                        HistoryQuery.FILLS.withMarket(marketId).withFirstId(tradeId)),
                AccountEvent.Fill::timeMs);
        checkTimedRows(
                accountId,
                selectVariant(
                        HistoryQuery.TRADES,
                        HistoryQuery.TRADES.withFillKinds(selectKinds(FillKind.values())),
                        HistoryQuery.TRADES.withMarket(marketId).withFirstId(tradeId)),
                PublicTrade::timeMs);
        checkTimedRows(
                accountId,
                selectVariant(HistoryQuery.AUDITED_TRADES),
                row -> row.trade().timeMs());
        checkTimedRows(accountId, selectVariant(HistoryQuery.FUNDING_RATES), FundingRate::timeMs);
        int minutes = selectItem(List.of(1, 3, 15, 120));
        checkPaging(
                accountId,
                selectVariant(HistoryQuery.createCandleQuery(marketId, minutes)),
                random.nextBoolean(),
                MIN_CANDLE_SCAN_LIMIT,
                (candle, gap) -> candle.startTimeMs() <= gap.toTimeMs()
                        && candle.startTimeMs() + minutes * 60_000L > gap.fromTimeMs());
        // A gap concerns all orders and events, which have no single time.
        checkPaging(
                accountId,
                selectVariant(
                        HistoryQuery.ORDERS,
                        HistoryQuery.ORDERS.withFirstId(orderId),
                        HistoryQuery.ORDERS.withClientOrderId(order == null ? "" : order.clientOrderId())),
                random.nextBoolean(),
                2,
                (_, _) -> true);
        checkPaging(
                accountId,
                selectVariant(HistoryQuery.EVENTS.withFirstId(
                        random.nextInt(whole.getEvents(accountId).size() + 2))),
                false,
                2,
                (_, _) -> true);
    }

    private <T> void checkTimedRows(int accountId, HistoryQuery<T> query, ToLongFunction<T> timeGetter) {
        checkPaging(
                accountId,
                query,
                random.nextBoolean(),
                2,
                (row, gap) -> timeGetter.applyAsLong(row) >= gap.fromTimeMs()
                        && timeGetter.applyAsLong(row) <= gap.toTimeMs());
    }

    /** Compares the rows that no named gap concerns. */
    private <T> void checkPaging(
            int accountId,
            HistoryQuery<T> query,
            boolean isDescending,
            int minScanLimit,
            BiPredicate<T, HistoryPage.Gap> isInGap) {
        List<T> rows = new ArrayList<>();
        List<HistoryPage.Gap> gaps = new ArrayList<>();
        for (HistoryQuery<T> next = isDescending ? query.withNewestFirst() : query; next != null; ) {
            HistoryPage<T> page = selectItem(archives)
                    .readPage(accountId, next.withPageSize(1 + random.nextInt(8)), minScanLimit + random.nextInt(8));
            rows.addAll(page.rows());
            gaps.addAll(page.gaps());
            next = page.nextQuery();
        }
        if (archives.size() == 1) {
            assertThat(gaps).isEmpty();
        }
        List<T> expected = new ArrayList<>(readUnpaged(accountId, query));
        for (HistoryPage.Gap gap : Set.copyOf(gaps)) {
            rows.removeIf(row -> isInGap.test(row, gap));
            expected.removeIf(row -> isInGap.test(row, gap));
        }
        assertThat(isDescending ? rows.reversed() : rows)
                .as("accountId=%d isDescending=%b archiveCount=%d", accountId, isDescending, archives.size())
                .isEqualTo(expected);
        comparedRowCount += expected.size();
    }

    private <T> List<T> readUnpaged(int accountId, HistoryQuery<T> query) {
        HistoryPage<T> page = archives.getFirst().readPage(accountId, query.withPageSize(HistoryKinds.MAX_PAGE_SIZE));
        assertThat(page.nextQuery()).isNull();
        return page.rows();
    }

    /** Returns one of {@code queries}, sometimes narrowed to a market or a period. */
    @SafeVarargs
    private <T> HistoryQuery<T> selectVariant(HistoryQuery<T>... queries) {
        HistoryQuery<T> query = queries[random.nextInt(queries.length)];
        query = random.nextInt(4) == 0 ? query.withMarket(1 + random.nextInt(2)) : query;
        long firstTimeMs = selectTimeMs();
        long secondTimeMs = selectTimeMs();
        return switch (random.nextInt(4)) {
            case 0 -> query.withPeriod(firstTimeMs, Long.MAX_VALUE);
            case 1 -> query.withPeriod(Math.min(firstTimeMs, secondTimeMs), Math.max(firstTimeMs, secondTimeMs));
            default -> query;
        };
    }

    private long selectTimeMs() {
        ArchivedHistory whole = archives.getFirst();
        return whole.getTimeMs(1 + random.nextInt(whole.getEntryCount())) + random.nextInt(-1, 2);
    }

    private <E extends Enum<E>> Set<E> selectKinds(E[] kinds) {
        return Arrays.stream(kinds)
                .filter(kind -> !kind.name().equals("NULL_VAL") && random.nextBoolean())
                .collect(Collectors.toSet());
    }

    private <T> T selectItem(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
