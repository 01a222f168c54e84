package com.lucerna.exchange.protocol;

import com.lucerna.exchange.protocol.sbe.CandleRowDecoder;
import com.lucerna.exchange.protocol.sbe.CandleRowEncoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/** The trades of one market in one period. {@code tickLots} is the sum of price times size. */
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
        long tradeCount) {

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
        long price = trade.priceTicks();
        long buyLots = trade.takerSide() == Side.BUY ? trade.lots() : 0;
        return new Candle(
                trade.timeMs(),
                price,
                price,
                price,
                price,
                trade.lots(),
                price * trade.lots(),
                buyLots,
                price * buyLots,
                1);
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
                candle.tradeCount());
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
                        tradeCount + other.tradeCount);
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
                .tradeCount(tradeCount);
    }

    private static long addSaturating(long left, long right) {
        return left + Math.min(right, Long.MAX_VALUE - left);
    }
}
