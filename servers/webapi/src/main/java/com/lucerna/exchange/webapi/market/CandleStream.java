package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.protocol.Candle;
import com.lucerna.exchange.webapi.stream.EventRings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.agrona.concurrent.EpochClock;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The present candle of one market and interval: the archive's last one, plus the trades of the feed that follow it. Each
 * period ends with exactly one final event, which equals the archive's candle.
 */
final class CandleStream {
    /** A longer step of the log time ends the stream, so that one step costs bounded work. */
    private static final int MAX_PERIODS_PER_STEP = 1_000;

    final Broadcast broadcast;
    final Market market;
    final CandleInterval interval;
    private final EpochClock clock;

    /** The trades since the archive was asked. Null before that and after its answer. */
    private @Nullable List<Candle> earlyTrades;

    /** Null until the market's first trade. */
    private @Nullable Candle candle;

    private boolean isLoaded;
    private boolean isChanged;
    private long lastTradeId;

    CandleStream(Market market, CandleInterval interval, EventRings rings, EpochClock clock) {
        broadcast = new Broadcast(rings);
        this.clock = clock;
        this.market = market;
        this.interval = interval;
    }

    void beginLoad() {
        earlyTrades = new ArrayList<>();
    }

    /** Takes the archive's last candle, from a read that began after the log time was {@code timeMs}. */
    void finishLoad(Optional<Candle> stored, long timeMs) {
        long startMs = interval.computeStartMs(timeMs);
        candle = stored.map(last -> last.startTimeMs() < startMs ? Candle.ofSample(startMs, last.closeTicks()) : last)
                .orElse(null);
        lastTradeId = stored.map(Candle::lastTradeId).orElse(0L);
        isLoaded = true;
        isChanged = true;
        List<Candle> trades = earlyTrades;
        earlyTrades = null;
        if (trades != null) {
            trades.forEach(this::addTrade);
        }
    }

    /** Ignores a trade that it has, because each has two fills and the archive may be ahead of the feed. */
    void addTrade(Candle trade) {
        if (earlyTrades != null) {
            earlyTrades.add(trade);
        }
        if (!isLoaded
                || trade.lastTradeId() <= lastTradeId
                || (candle != null && trade.startTimeMs() < candle.startTimeMs())) {
            return;
        }
        lastTradeId = trade.lastTradeId();
        closePeriods(trade.startTimeMs());
        candle = candle == null || candle.tradeCount() == 0 ? trade : candle.mergeCandle(trade);
        isChanged = true;
    }

    /** Publishes what has changed. The feed has delivered every trade before {@code timeMs}. */
    void advanceTo(long timeMs) {
        if (!isLoaded) {
            return;
        }
        broadcast.recordProgress();
        closePeriods(timeMs);
        if (isChanged && candle != null) {
            publishCandle(candle, /* isFinal= */ false);
        }
        isChanged = false;
    }

    private void closePeriods(long timeMs) {
        if (candle != null && timeMs - candle.startTimeMs() > MAX_PERIODS_PER_STEP * interval.getLengthMs()) {
            broadcast.endStream("the exchange's clock has stepped");
            candle = null;
        }
        while (candle != null && computeEndMs(candle) <= timeMs) {
            publishCandle(candle, /* isFinal= */ true);
            candle = Candle.ofSample(computeEndMs(candle), candle.closeTicks());
        }
    }

    private long computeEndMs(Candle current) {
        return interval.computeStartMs(current.startTimeMs()) + interval.getLengthMs();
    }

    private void publishCandle(Candle current, boolean isFinal) {
        long endMs = computeEndMs(current);
        ObjectNode event = StateEvents.startEvent("kline", market, clock.time());
        event.putObject("k")
                .put("t", endMs - interval.getLengthMs())
                .put("T", endMs - 1)
                .put("s", market.getSymbol())
                .put("i", interval.name())
                .put("f", current.firstTradeId() == 0 ? -1 : current.firstTradeId())
                .put("L", current.lastTradeId() == 0 ? -1 : current.lastTradeId())
                .put("o", market.formatPrice(current.openTicks()))
                .put("c", market.formatPrice(current.closeTicks()))
                .put("h", market.formatPrice(current.highTicks()))
                .put("l", market.formatPrice(current.lowTicks()))
                .put("v", market.formatQuantity(current.lots()))
                .put("n", current.tradeCount())
                .put("x", isFinal)
                .put("q", market.formatTurnover(current.tickLots()))
                .put("V", market.formatQuantity(current.takerBuyLots()))
                .put("Q", market.formatTurnover(current.takerBuyTickLots()))
                .put("B", "0");
        broadcast.publishEvent(event);
    }
}
