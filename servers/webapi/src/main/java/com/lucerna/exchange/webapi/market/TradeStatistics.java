package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.webapi.call.Json;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.node.ObjectNode;

/** The trades of one market over the last 24 hours, in buckets of a minute. */
final class TradeStatistics {
    private static final long BUCKET_MS = TimeUnit.MINUTES.toMillis(1);
    private static final long WINDOW_MS = TimeUnit.DAYS.toMillis(1);
    private static final int PERCENT_SCALE = 3;

    private static final class Bucket {
        long startMs;
        long openTicks;
        long highTicks;
        long lowTicks = Long.MAX_VALUE;
        long lots;
        long tradeCount;
        /** Approximate, because a day's turnover is not bounded by the engine's limits. */
        double tickLots;

        void add(long high, long low, long addedLots, double addedTickLots, long addedTradeCount) {
            highTicks = Math.max(highTicks, high);
            lowTicks = Math.min(lowTicks, low);
            lots += addedLots;
            tickLots += addedTickLots;
            tradeCount += addedTradeCount;
        }
    }

    private final ArrayDeque<Bucket> buckets = new ArrayDeque<>();
    private long lastLots;

    void addTrade(long timeMs, long priceTicks, long lots) {
        if (buckets.isEmpty() || timeMs >= buckets.getLast().startMs + BUCKET_MS) {
            removeExpired(timeMs);
            buckets.add(new Bucket());
            buckets.getLast().startMs = timeMs;
            buckets.getLast().openTicks = priceTicks;
        }
        buckets.getLast().add(priceTicks, priceTicks, lots, (double) priceTicks * lots, 1);
        lastLots = lots;
    }

    ObjectNode formatTicker(Market market, long nowMs) {
        removeExpired(nowMs);
        long lastTicks = market.state().lastPriceTicks();
        long openTicks = buckets.isEmpty() ? lastTicks : buckets.getFirst().openTicks;
        var total = new Bucket();
        total.add(lastTicks, lastTicks, 0, 0, 0);
        buckets.forEach(bucket ->
                total.add(bucket.highTicks, bucket.lowTicks, bucket.lots, bucket.tickLots, bucket.tradeCount));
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
                .put("openTime", buckets.isEmpty() ? nowMs : buckets.getFirst().startMs)
                .put("closeTime", nowMs)
                .put("count", total.tradeCount);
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
                                    .toPlainString())
                    .put("lastQty", market.formatQuantity(lastLots));
        }
        return ticker;
    }

    private void removeExpired(long nowMs) {
        while (!buckets.isEmpty() && buckets.getFirst().startMs < nowMs - WINDOW_MS) {
            buckets.removeFirst();
        }
    }
}
