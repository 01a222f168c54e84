package com.lucerna.exchange.protocol;

import com.lucerna.exchange.protocol.sbe.CandleRowDecoder;
import com.lucerna.exchange.protocol.sbe.CandleRowEncoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * The trades or {@linkplain CandleSeries samples} of one market in one period. {@code tickLots} is the sum of price times
 * size. A trade id is 0 if there is no trade, or an earlier release indexed it.
 */
public record Candle(
        long startTimeMs,
        long openTicks,
        long highTicks,
        long lowTicks,
        long closeTicks,
        long lots,
        long tickLots,
        long takerBuyLots,
        long takerBuyTickLots,
        long tradeCount,
        long firstTradeId,
        long lastTradeId) {

    private static final long MINUTE_MS = 60_000;
    private static final int WEEK_MINUTES = 7 * 1440;
    private static final long FIRST_MONDAY_MS = TimeUnit.DAYS.toMillis(4);

    /** Periods count from the Unix epoch, except weeks, which start on Mondays. */
    public static long computeStartTimeMs(long timeMs, int minutes) {
        return Math.max(
                0,
                timeMs - Math.floorMod(timeMs - (minutes == WEEK_MINUTES ? FIRST_MONDAY_MS : 0), minutes * MINUTE_MS));
    }

    public static Candle ofTrade(TradeEventDecoder trade) {
        return ofTrade(
                trade.sequence(), trade.timeMs(), trade.priceTicks(), trade.lots(), trade.takerSide() == Side.BUY);
    }

    public static Candle ofTrade(long tradeId, long timeMs, long priceTicks, long lots, boolean isTakerBuy) {
        long buyLots = isTakerBuy ? lots : 0;
        return new Candle(
                timeMs,
                priceTicks,
                priceTicks,
                priceTicks,
                priceTicks,
                lots,
                priceTicks * lots,
                buyLots,
                priceTicks * buyLots,
                1,
                tradeId,
                tradeId);
    }

    /** Returns a candle of one value and no volume. */
    public static Candle ofSample(long timeMs, long value) {
        return new Candle(timeMs, value, value, value, value, 0, 0, 0, 0, 0, 0, 0);
    }

    public static Candle decodeRow(DirectBuffer buffer, int offset) {
        CandleRowDecoder candle = Messages.wrapDecoder(new CandleRowDecoder(), buffer, offset);
        return new Candle(
                candle.startTimeMs(),
                candle.openTicks(),
                candle.highTicks(),
                candle.lowTicks(),
                candle.closeTicks(),
                candle.lots(),
                candle.tickLots(),
                candle.takerBuyLots(),
                candle.takerBuyTickLots(),
                candle.tradeCount(),
                candle.firstTradeId(),
                candle.lastTradeId());
    }

    /** Of two candles with the same start time, {@code other} is the later. */
    public Candle mergeCandle(Candle other) {
        return other.startTimeMs < startTimeMs
                ? other.mergeCandle(this)
                : new Candle(
                        startTimeMs,
                        openTicks,
                        Math.max(highTicks, other.highTicks),
                        Math.min(lowTicks, other.lowTicks),
                        other.closeTicks,
                        lots + other.lots,
                        addSaturating(tickLots, other.tickLots),
                        takerBuyLots + other.takerBuyLots,
                        addSaturating(takerBuyTickLots, other.takerBuyTickLots),
                        tradeCount + other.tradeCount,
                        firstTradeId,
                        other.lastTradeId);
    }

    public void encodeRow(CandleRowEncoder row, long periodStartMs) {
        row.startTimeMs(periodStartMs)
                .openTicks(openTicks)
                .highTicks(highTicks)
                .lowTicks(lowTicks)
                .closeTicks(closeTicks)
                .lots(lots)
                .tickLots(tickLots)
                .takerBuyLots(takerBuyLots)
                .takerBuyTickLots(takerBuyTickLots)
                .tradeCount(tradeCount)
                .firstTradeId(firstTradeId)
                .lastTradeId(lastTradeId);
    }

    private static long addSaturating(long left, long right) {
        return left + Math.min(right, Long.MAX_VALUE - left);
    }
}
