package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.client.history.HistoryPage;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.protocol.Candle;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.webapi.call.Futures;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

    private final Int2ObjectHashMap<TradeStatistics> statistics = new Int2ObjectHashMap<>();
    private final Set<Integer> incompleteMarketIds = new TreeSet<>();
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

    /** A gateway's list of archives is fixed at its start. */
    private boolean hasArchive = true;

    Tickers(AsyncSession session, MarketCatalog catalog) {
        this.session = session;
        this.catalog = catalog;
    }

    /** Returns nothing while the statistics may lack trades that an archive or the feed's replay has. */
    Optional<TradeStatistics> findStatistics(int marketId) {
        if (!hasArchive) {
            getStatistics(marketId).limitWindow(contiguousFromMs);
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
            markets.forEach(market -> incompleteMarketIds.add(market.getId()));
        }
        var readChains = new CompletableFuture<?>[MAX_CONCURRENT_READS];
        Arrays.fill(readChains, CompletableFuture.allOf());
        int readCount = 0;
        for (int marketId : List.copyOf(incompleteMarketIds)) {
            HistoryQuery<Candle> query = HistoryQuery.createCandleQuery(marketId, 1)
                    .withPeriod(endMs - DAY_MS, Math.max(endMs, completeFromMs) - 1);
            int chainIndex = readCount++ % MAX_CONCURRENT_READS;
            readChains[chainIndex] = readChains[chainIndex].thenCompose(_ -> readCandles(marketId, query, endMs));
        }
        return CompletableFuture.allOf(readChains).thenApply(_ -> completeFromMs - logTimeMs);
    }

    /** A candle from {@code endMs} on is not final, and its overlap with the feed is unknown, so its market stays incomplete. */
    private CompletableFuture<Boolean> readCandles(int marketId, HistoryQuery<Candle> query, long endMs) {
        return query.readPage(session).thenCompose(page -> {
            page.gaps().forEach(gap -> excludeGap(getStatistics(marketId), gap));
            for (Candle candle : page.rows()) {
                if (candle.startTimeMs() >= endMs) {
                    return CompletableFuture.completedFuture(false);
                }
                getStatistics(marketId).replaceMinute(candle);
            }
            HistoryQuery<Candle> nextQuery = page.nextQuery();
            if (nextQuery != null) {
                return readCandles(marketId, nextQuery, endMs);
            }
            incompleteMarketIds.remove(marketId);
            return CompletableFuture.completedFuture(true);
        });
    }

    /** A ticker never spans a period that both the archive and the feed lack. */
    private void excludeGap(TradeStatistics market, HistoryPage.Gap gap) {
        long endMs = Math.min(gap.toTimeMs() + 1, completeFromMs);
        if (Math.max(gap.fromTimeMs(), missingFromMs) < endMs) {
            market.limitWindow(endMs);
        }
    }
}
