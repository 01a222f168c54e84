package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.history.HistoryPage;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.protocol.Candle;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import java.util.List;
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

    /** Spaces the reads, which share the budget of public calls. */
    private static final long PAGE_INTERVAL_MS = 10;

    private final Int2ObjectHashMap<TradeStatistics> statistics = new Int2ObjectHashMap<>();
    private final AsyncSession session;
    private final MarketCatalog catalog;

    /** The feed has every fill from this minute on; 0 until a backfill has read the log time after the last gap. */
    private long completeFromMs;

    /** The time of the feed's last fill before the gaps that the present backfill covers. */
    private long missingFromMs;

    private long lastFillTimeMs;
    private boolean isBackfilling;

    Tickers(AsyncSession session, MarketCatalog catalog) {
        this.session = session;
        this.catalog = catalog;
    }

    TradeStatistics getStatistics(int marketId) {
        return statistics.computeIfAbsent(marketId, _ -> new TradeStatistics());
    }

    void addFill(FillEventDecoder fill) {
        lastFillTimeMs = fill.timeMs();
        if (fill.kind() != FillKind.DELEVERAGE) {
            getStatistics(fill.marketId()).addTrade(fill.tradeId(), fill.timeMs(), fill.priceTicks(), fill.lots());
        }
    }

    /** Reads the past minutes now, and again each minute until a backfill has covered the present one. */
    void startBackfill() {
        completeFromMs = 0;
        statistics.values().forEach(TradeStatistics::forgetLastTrade);
        if (!isBackfilling) {
            missingFromMs = lastFillTimeMs;
            isBackfilling = true;
            runBackfill();
        }
    }

    private void runBackfill() {
        var _ = session.getFirstLogin()
                .thenCompose(_ -> session.readStatistics())
                .thenCompose(exchange -> {
                    long endMs = exchange.timeMs() / MINUTE_MS * MINUTE_MS;
                    completeFromMs = completeFromMs == 0 ? endMs + MINUTE_MS : completeFromMs;
                    return catalog.readMarkets()
                            .thenCompose(markets -> readMarkets(markets, endMs))
                            .thenApply(_ -> completeFromMs != 0 && endMs >= completeFromMs);
                })
                .exceptionally(_ -> false)
                .thenAccept(isComplete -> {
                    isBackfilling = !isComplete;
                    if (isBackfilling) {
                        session.scheduleTask(MINUTE_MS, this::runBackfill);
                    }
                });
    }

    private CompletableFuture<Boolean> readMarkets(List<Market> markets, long endMs) {
        CompletableFuture<Boolean> reads = CompletableFuture.completedFuture(true);
        for (Market market : markets) {
            reads = reads.thenCompose(_ -> readCandles(
                    market.getId(),
                    HistoryQuery.createCandleQuery(market.getId(), 1).withPeriod(endMs - DAY_MS, endMs - 1)));
        }
        return reads;
    }

    private CompletableFuture<Boolean> readCandles(int marketId, HistoryQuery<Candle> query) {
        var delay = new CompletableFuture<Boolean>();
        session.scheduleTask(PAGE_INTERVAL_MS, () -> delay.complete(true));
        return delay.thenCompose(_ -> query.readPage(session)).thenCompose(page -> {
            page.rows().forEach(getStatistics(marketId)::replaceMinute);
            page.gaps().forEach(gap -> excludeGap(getStatistics(marketId), gap));
            HistoryQuery<Candle> nextQuery = page.nextQuery();
            return nextQuery == null ? delay : readCandles(marketId, nextQuery);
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
