package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.client.history.HistoryPage;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.protocol.Candle;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.webapi.call.Futures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The last 24 hours of trades of every market. They come from the feed of all fills, and what that feed missed, before the
 * gateway's start or in a gap, from the archive's candles.
 */
final class Tickers {
    private static final long MINUTE_MS = TimeUnit.MINUTES.toMillis(1);
    private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);

    /** Bounds the archive's load, and the replies that queue before those of clients. */
    private static final int MAX_CONCURRENT_READS = 8;

    private static final long RETRY_DELAY_MS = 1_000;
    private static final long REPAIR_PERIOD_MS = 5_000;

    /** {@code endMs} is exclusive. */
    private record Period(long startMs, long endMs) {}

    private final Int2ObjectHashMap<TradeStatistics> statistics = new Int2ObjectHashMap<>();
    private final Set<Integer> incompleteMarketIds = new TreeSet<>();

    /** The periods that the feed has missed, and no archive has supplied. */
    private final NavigableMap<Integer, List<Period>> missingPeriodsByMarketId = new TreeMap<>();

    private final AsyncSession session;
    private final MarketCatalog catalog;

    /** The feed has every fill from this minute on; 0 until a backfill has read the log time after the last gap. */
    private long completeFromMs;

    /** The time of the feed's last fill before the gaps that the present backfill covers. */
    private long missingFromMs;

    /** The window's start without an archive: the feed has had no gap since. 0 if no gap has followed a fill. */
    private long contiguousFromMs;

    /** The input position through which the feed has delivered every fill, or reported a gap. */
    private long feedPosition = -1;

    /** The input position at the feed's latest start. The feed replays earlier fills until it has reached that position. */
    private long replayEndPosition = Long.MAX_VALUE;

    private long startCount;
    private long lastFillTimeMs;
    private boolean hasGapAfterLastFill;
    private long gapCount;

    private boolean isBackfilling;
    private boolean isAttemptRunning;

    /** False from a refusal that names no archive until the next page of candles. */
    private boolean hasArchive = true;

    Tickers(AsyncSession session, MarketCatalog catalog) {
        this.session = session;
        this.catalog = catalog;
        session.scheduleTask(REPAIR_PERIOD_MS, () -> repairMarkets(0));
    }

    /** Returns nothing while the statistics may lack trades that an archive or the feed's replay has. */
    Optional<TradeStatistics> findStatistics(int marketId) {
        if (!hasArchive) {
            getStatistics(marketId)
                    .limitWindow(
                            contiguousFromMs,
                            completeFromMs == 0 ? Long.MAX_VALUE : Math.max(completeFromMs, contiguousFromMs));
        }
        boolean isAwaitingArchive =
                hasArchive && isBackfilling && (completeFromMs == 0 || incompleteMarketIds.contains(marketId));
        return feedPosition >= replayEndPosition && !isAwaitingArchive
                ? Optional.of(getStatistics(marketId))
                : Optional.empty();
    }

    void handleFeedStart() {
        replayEndPosition = Long.MAX_VALUE;
        readReplayEnd(++startCount);
    }

    private void readReplayEnd(long expectedStartCount) {
        var _ = session.getFirstLogin()
                .thenCompose(_ -> session.readStatistics())
                .whenComplete((exchange, failure) -> {
                    if (startCount != expectedStartCount) {
                        return;
                    }
                    if (failure == null) {
                        replayEndPosition = exchange.position();
                    } else {
                        session.scheduleTask(RETRY_DELAY_MS, () -> readReplayEnd(expectedStartCount));
                    }
                });
    }

    void recordFeedPosition(long position) {
        feedPosition = position;
    }

    private TradeStatistics getStatistics(int marketId) {
        return statistics.computeIfAbsent(marketId, _ -> new TradeStatistics());
    }

    void addFill(FillEventDecoder fill) {
        lastFillTimeMs = fill.timeMs();
        if (hasGapAfterLastFill) {
            hasGapAfterLastFill = false;
            contiguousFromMs = lastFillTimeMs + 1;
        }
        if (fill.kind() != FillKind.DELEVERAGE) {
            getStatistics(fill.marketId()).addTrade(fill.tradeId(), fill.timeMs(), fill.priceTicks(), fill.lots());
        }
    }

    /** Reads the archive's candles, and repeats that for each market until it has every trade that the feed has missed. */
    void startBackfill() {
        gapCount++;
        completeFromMs = 0;
        statistics.values().forEach(TradeStatistics::forgetLastTrade);
        if (lastFillTimeMs > 0) {
            hasGapAfterLastFill = true;
            contiguousFromMs = lastFillTimeMs + 1;
        }
        if (!isBackfilling) {
            missingFromMs = lastFillTimeMs;
            isBackfilling = true;
        }
        if (!isAttemptRunning) {
            runBackfill();
        }
    }

    private void runBackfill() {
        isAttemptRunning = true;
        long startGapCount = gapCount;
        var _ = session.getFirstLogin()
                .thenCompose(_ -> session.readStatistics())
                .thenCompose(exchange -> catalog.readMarkets()
                        .thenCompose(markets -> gapCount == startGapCount
                                ? readMarkets(markets, exchange.timeMs())
                                : CompletableFuture.completedFuture(RETRY_DELAY_MS)))
                .exceptionally(this::handleFailure)
                .thenAccept(delayMs -> {
                    isAttemptRunning = false;
                    isBackfilling = completeFromMs == 0 || !incompleteMarketIds.isEmpty();
                    if (isBackfilling) {
                        scheduleAttempt(gapCount == startGapCount ? delayMs : RETRY_DELAY_MS);
                    }
                });
    }

    /** A gap within {@code delayMs} cancels this attempt, because {@link #startBackfill} starts another. */
    private void scheduleAttempt(long delayMs) {
        long expectedGapCount = gapCount;
        session.scheduleTask(Math.clamp(delayMs, RETRY_DELAY_MS, MINUTE_MS), () -> {
            if (gapCount == expectedGapCount) {
                runBackfill();
            }
        });
    }

    /** Returns the delay of the next attempt, in milliseconds. */
    private long handleFailure(Throwable failure) {
        if (Futures.isRefusal(failure, Refusal.NO_ARCHIVE)) {
            hasArchive = false;
        }
        return hasArchive ? RETRY_DELAY_MS : MINUTE_MS;
    }

    /** Returns the milliseconds from {@code logTimeMs} until the last minute that the feed lacks has a final candle. */
    private CompletableFuture<Long> readMarkets(List<Market> markets, long logTimeMs) {
        long endMs = logTimeMs / MINUTE_MS * MINUTE_MS;
        if (completeFromMs == 0) {
            completeFromMs = endMs + MINUTE_MS;
            var missedPeriod = new Period(missingFromMs, completeFromMs);
            for (Market market : markets) {
                incompleteMarketIds.add(market.getId());
                missingPeriodsByMarketId.merge(
                        market.getId(),
                        List.of(missedPeriod),
                        (earlier, _) -> Stream.concat(
                                        earlier.stream().filter(period -> period.startMs() < missingFromMs),
                                        Stream.of(missedPeriod))
                                .toList());
            }
        }
        var readChains = new CompletableFuture<?>[MAX_CONCURRENT_READS];
        Arrays.fill(readChains, CompletableFuture.allOf());
        int readCount = 0;
        for (int marketId : List.copyOf(incompleteMarketIds)) {
            int chainIndex = readCount++ % MAX_CONCURRENT_READS;
            readChains[chainIndex] = readChains[chainIndex]
                    .thenCompose(_ -> readMarket(marketId, endMs))
                    .thenAccept(isFinal -> {
                        if (isFinal) {
                            incompleteMarketIds.remove(marketId);
                        }
                    });
        }
        return CompletableFuture.allOf(readChains).thenApply(_ -> completeFromMs - logTimeMs);
    }

    /** Reads the markets with a missing period again, from {@code minMarketId} on. All have the same gaps, so it stops at one that stays partial. */
    private void repairMarkets(int minMarketId) {
        Integer marketId = missingPeriodsByMarketId.ceilingKey(minMarketId);
        CompletableFuture<Boolean> repair = marketId == null || isBackfilling
                ? CompletableFuture.completedFuture(false)
                : session.readStatistics()
                        .thenCompose(exchange -> readMarket(marketId, exchange.timeMs() / MINUTE_MS * MINUTE_MS))
                        .handle((_, _) -> !missingPeriodsByMarketId.containsKey(marketId));
        var _ = repair.thenAccept(isRepaired -> session.scheduleTask(
                isRepaired ? 0 : REPAIR_PERIOD_MS,
                () -> repairMarkets(isRepaired && marketId != null ? marketId + 1 : 0)));
    }

    /** Takes a market's candles of the day before {@code endMs}, and returns whether all that the feed has missed were final. */
    private CompletableFuture<Boolean> readMarket(int marketId, long endMs) {
        List<Period> missingPeriods = missingPeriodsByMarketId.getOrDefault(marketId, List.of());
        long missingEndMs = computeEndMs(missingPeriods);
        List<HistoryPage.Gap> gaps = new ArrayList<>();
        HistoryQuery<Candle> query = HistoryQuery.createCandleQuery(marketId, 1)
                .withPeriod(endMs - DAY_MS, Math.max(endMs, missingEndMs) - 1);
        return readCandles(marketId, query, endMs, gaps).thenApply(isFinal -> {
            // The feed may have missed another period during the read.
            if (isFinal && missingPeriods.equals(missingPeriodsByMarketId.get(marketId))) {
                excludeGaps(marketId, missingPeriods, gaps);
            }
            return isFinal;
        });
    }

    /** A candle from {@code endMs} on is not final, and its overlap with the feed is unknown. Adds each page's gaps to {@code gaps}. */
    private CompletableFuture<Boolean> readCandles(
            int marketId, HistoryQuery<Candle> query, long endMs, List<HistoryPage.Gap> gaps) {
        return query.readPage(session).thenCompose(page -> {
            hasArchive = true;
            gaps.addAll(page.gaps());
            for (Candle candle : page.rows()) {
                if (candle.startTimeMs() >= endMs) {
                    return CompletableFuture.completedFuture(false);
                }
                getStatistics(marketId).replaceMinute(candle);
            }
            HistoryQuery<Candle> nextQuery = page.nextQuery();
            return nextQuery == null
                    ? CompletableFuture.completedFuture(true)
                    : readCandles(marketId, nextQuery, endMs, gaps);
        });
    }

    /** A ticker never spans a period that both the archive and the feed lack. */
    private void excludeGaps(int marketId, List<Period> missingPeriods, List<HistoryPage.Gap> gaps) {
        List<Period> remainingPeriods = missingPeriods.stream()
                .flatMap(period -> gaps.stream()
                        .map(gap -> new Period(
                                Math.max(gap.fromTimeMs(), period.startMs()),
                                Math.min(gap.toTimeMs() + 1, period.endMs()))))
                .filter(period -> period.startMs() < period.endMs())
                .distinct()
                .toList();
        missingPeriodsByMarketId.compute(marketId, (_, _) -> remainingPeriods.isEmpty() ? null : remainingPeriods);
        long startMs = computeEndMs(remainingPeriods);
        getStatistics(marketId).limitWindow(startMs, startMs);
    }

    private static long computeEndMs(List<Period> periods) {
        return periods.stream().mapToLong(Period::endMs).max().orElse(0);
    }
}
