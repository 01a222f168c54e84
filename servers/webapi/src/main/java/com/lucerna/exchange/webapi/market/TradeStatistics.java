package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.protocol.Candle;
import com.lucerna.exchange.webapi.call.Json;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.node.ObjectNode;

/** The trades of one market over the last 24 hours, in buckets of a minute. */
final class TradeStatistics {
    private static final long BUCKET_MS = TimeUnit.MINUTES.toMillis(1);
    private static final long WINDOW_MS = TimeUnit.DAYS.toMillis(1);
    private static final int PERCENT_SCALE = 3;

    static final class Bucket {
        final long openTicks;
        final boolean isComplete;
        long highTicks;
        long lowTicks = Long.MAX_VALUE;
        long lots;
        long tradeCount;
        /** Approximate, because a day's turnover is not bounded by the engine's limits. */
        double tickLots;

        Bucket(long openTicks, boolean isComplete) {
            this.openTicks = openTicks;
            this.isComplete = isComplete;
        }

        void add(long high, long low, long addedLots, double addedTickLots, long addedTradeCount) {
            highTicks = Math.max(highTicks, high);
            lowTicks = Math.min(lowTicks, low);
            lots += addedLots;
            tickLots += addedTickLots;
            tradeCount += addedTradeCount;
        }
    }

    private final NavigableMap<Long, Bucket> buckets = new TreeMap<>();
    private long lastTradeId;

    /** 0 while the last trade may be one that the feed has not brought. */
    private long lastLots;

    /** Some trades before this time are unknown, so no earlier bucket counts. */
    private long startMs;

    private long completeFromMs;

    /** Ignores a trade that it has seen, because each has two fills and a resumed feed repeats some. */
    void addTrade(long tradeId, long timeMs, long priceTicks, long lots) {
        if (tradeId <= lastTradeId) {
            return;
        }
        lastTradeId = tradeId;
        lastLots = lots;
        removeExpired(timeMs);
        Bucket bucket = buckets.computeIfAbsent(timeMs / BUCKET_MS * BUCKET_MS, _ -> new Bucket(priceTicks, false));
        if (!bucket.isComplete) {
            bucket.add(priceTicks, priceTicks, lots, (double) priceTicks * lots, 1);
        }
    }

    void forgetLastTrade() {
        lastLots = 0;
    }

    /** Starts the window no earlier than {@code windowStartMs}. A window that should start before {@code completeTimeMs} is partial. */
    void limitWindow(long windowStartMs, long completeTimeMs) {
        startMs = windowStartMs;
        completeFromMs = completeTimeMs;
    }

    private long getWindowStartMs(long nowMs) {
        return Math.max(startMs, nowMs - WINDOW_MS);
    }

    /** Takes the archive's candle of a minute that has ended, unless the feed has brought more of its trades. */
    void replaceMinute(Candle candle) {
        var bucket = new Bucket(candle.openTicks(), true);
        bucket.add(
                candle.highTicks(), candle.lowTicks(), candle.lots(), (double) candle.tickLots(), candle.tradeCount());
        buckets.merge(
                candle.startTimeMs(),
                bucket,
                (previous, _) -> previous.tradeCount > bucket.tradeCount ? previous : bucket);
    }

    Bucket sumBuckets(long nowMs, long lastTicks) {
        NavigableMap<Long, Bucket> window = buckets.tailMap(getWindowStartMs(nowMs), true);
        var total =
                new Bucket(window.isEmpty() ? lastTicks : window.firstEntry().getValue().openTicks, true);
        total.add(lastTicks, lastTicks, 0, 0, 0);
        window.values()
                .forEach(bucket ->
                        total.add(bucket.highTicks, bucket.lowTicks, bucket.lots, bucket.tickLots, bucket.tradeCount));
        return total;
    }

    ObjectNode formatTicker(Market market, long nowMs) {
        long lastTicks = market.state().lastPriceTicks();
        Bucket total = sumBuckets(nowMs, lastTicks);
        long openTicks = total.openTicks;
        BigDecimal turnover =
                BigDecimal.valueOf(total.tickLots).multiply(Decimals.toCashAmount(market.computeNotional(1, 1)));
        ObjectNode ticker = Json.createObject()
                .put("symbol", market.getSymbol())
                .put("lastPrice", market.formatPrice(lastTicks))
                .put("openPrice", market.formatPrice(openTicks))
                .put("highPrice", market.formatPrice(total.highTicks))
                .put("lowPrice", market.formatPrice(total.lowTicks))
                .put("priceChange", market.formatPrice(lastTicks - openTicks))
                .put("volume", market.formatQuantity(total.lots))
                .put("quoteVolume", turnover.toPlainString())
                .put("openTime", Objects.requireNonNullElse(buckets.ceilingKey(getWindowStartMs(nowMs)), nowMs))
                .put("closeTime", nowMs)
                .put("count", total.tradeCount);
        if (completeFromMs > nowMs - WINDOW_MS) {
            ticker.put("isPartial", true);
        }
        if (openTicks > 0) {
            ticker.put(
                    "priceChangePercent",
                    BigDecimal.valueOf(100 * (lastTicks - openTicks))
                            .divide(BigDecimal.valueOf(openTicks), PERCENT_SCALE, RoundingMode.HALF_EVEN)
                            .toPlainString());
        }
        if (total.lots > 0) {
            ticker.put(
                    "weightedAvgPrice",
                    turnover.divide(market.getParameters().toQuantity(total.lots), MathContext.DECIMAL64)
                            .toPlainString());
        }
        if (total.lots > 0 && lastLots > 0) {
            ticker.put("lastQty", market.formatQuantity(lastLots));
        }
        return ticker;
    }

    private void removeExpired(long nowMs) {
        while (!buckets.isEmpty() && buckets.firstKey() < nowMs - WINDOW_MS) {
            buckets.pollFirstEntry();
        }
    }
}
