package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.archive.index.IndexStore;
import com.lucerna.exchange.archive.index.IndexView;
import com.lucerna.exchange.archive.index.Row;
import com.lucerna.exchange.archive.index.RowKey;
import com.lucerna.exchange.archive.index.Table;
import com.lucerna.exchange.protocol.Candle;
import com.lucerna.exchange.protocol.CandleSeries;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.PriceEventDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sums the trades and price samples of a batch into the rows of {@link Table#CANDLES}. */
final class CandleWriter {
    private static final BigInteger PARTS_PER_BILLION = BigInteger.valueOf(1_000_000_000);

    private final Map<RowKey, Candle> minuteCandles = new LinkedHashMap<>();
    private final long[] openInterestLots;

    /** {@code openInterestLots} has the present value of each market, by id. */
    CandleWriter(long[] openInterestLots) {
        this.openInterestLots = openInterestLots;
    }

    void addTrade(TradeEventDecoder trade, long timeMs) {
        if (trade.kind() != FillKind.DELEVERAGE) {
            addCandle(CandleSeries.TRADES, trade.marketId(), timeMs, Candle.ofTrade(trade));
        }
    }

    /** The open interest is the sum of the long positions. */
    void addFill(FillEventDecoder fill) {
        long previousLots = fill.positionLots() - (fill.side() == Side.BUY ? fill.lots() : -fill.lots());
        openInterestLots[fill.marketId()] += Math.max(0, fill.positionLots()) - Math.max(0, previousLots);
    }

    void addPrices(PriceEventDecoder prices, long timeMs) {
        long indexTicks = prices.indexPriceTicks();
        if (indexTicks == 0) {
            return;
        }
        // A frozen mark can be any multiple of the index.
        long premiumPpb = BigInteger.valueOf(prices.markPriceTicks() - indexTicks)
                .multiply(PARTS_PER_BILLION)
                .divide(BigInteger.valueOf(indexTicks))
                .min(BigInteger.valueOf(Long.MAX_VALUE))
                .longValue();
        int marketId = prices.marketId();
        addCandle(CandleSeries.MARK_PRICE, marketId, timeMs, Candle.ofSample(timeMs, prices.markPriceTicks()));
        addCandle(CandleSeries.INDEX_PRICE, marketId, timeMs, Candle.ofSample(timeMs, indexTicks));
        addCandle(CandleSeries.PREMIUM, marketId, timeMs, Candle.ofSample(timeMs, premiumPpb));
        addCandle(CandleSeries.OPEN_INTEREST, marketId, timeMs, Candle.ofSample(timeMs, openInterestLots[marketId]));
    }

    private void addCandle(CandleSeries series, int marketId, long timeMs, Candle candle) {
        minuteCandles.merge(createKey(series.encodeInterval(1), marketId, timeMs), candle, Candle::mergeCandle);
    }

    /** Returns what the batch adds to each stored candle, and starts the next batch. */
    Map<RowKey, Candle> takeCandles() {
        Map<RowKey, Candle> candles = new HashMap<>();
        minuteCandles.forEach((key, candle) -> RowMessages.CANDLE_MINUTES.forEach(minutes -> candles.merge(
                createKey(CandleSeries.replaceMinutes(key.owner(), minutes), key.partition(), key.major()),
                candle,
                Candle::mergeCandle)));
        minuteCandles.clear();
        return candles;
    }

    static List<Row> mergeStoredCandles(IndexStore store, Map<RowKey, Candle> candles) {
        try (IndexView view = store.openView()) {
            return candles.entrySet().stream()
                    .map(added -> {
                        RowKey key = added.getKey();
                        Candle total = view.findRow(key)
                                .map(row -> Candle.decodeRow(row.bytes(), 0).mergeCandle(added.getValue()))
                                .orElse(added.getValue());
                        return new Row(key, 0, RowMessages.encodeCandle(total, key.major()));
                    })
                    .toList();
        }
    }

    private static RowKey createKey(int interval, int marketId, long timeMs) {
        long startTimeMs = Candle.computeStartTimeMs(timeMs, CandleSeries.decodeMinutes(interval));
        return new RowKey(Table.CANDLES, interval, marketId, startTimeMs, 0);
    }
}
